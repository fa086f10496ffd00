//! A large file, written so as to leave the log its share of the disk's time and room.

use std::fs::File;
use std::io::{self, Write};

use snapdex_disk::Disk;

/// Flushing this often keeps the log's own fsyncs from queueing behind a gigabyte of ours.
const SYNC_EVERY_BYTES: usize = 8 << 20;

/// It ends with its checksum, for the scrubber.
pub struct PacedFile {
    file: File,
    disk: Disk,
    /// How much more it is expected to take, which the disk keeps free.
    expected_bytes: u64,
    unsynced_bytes: usize,
    sum: crc32fast::Hasher,
}

impl PacedFile {
    pub fn new(file: File, disk: Disk, expected_bytes: u64) -> PacedFile {
        PacedFile { file, disk, expected_bytes, unsynced_bytes: 0, sum: Default::default() }
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.file.write_all(&self.sum.finalize().to_le_bytes())?;
        self.file.sync_all()
    }
}

impl Write for PacedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.flush()?;
        }
        if bytes.len() as u64 > self.disk.room_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let written = self.file.write(bytes)?;
        self.unsynced_bytes += written;
        self.sum.update(&bytes[..written]);
        self.expected_bytes = self.expected_bytes.saturating_sub(written as u64);
        self.disk.keep_free(self.expected_bytes);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.file.sync_data()
    }
}
