//! Writing a large file without starving the log of disk time or space.
//!
//! It also limits CPU use. All stores have the same log, so their checkpoints are due at the same
//! time, and each would use a whole core for seconds. So while entries are being applied, the
//! writer pauses for longer than it works. A low-priority thread would cause priority inversion,
//! because the writer holds tables' latches.

use std::fs::File;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use snapdex_disk::DiskMonitor;
use tokio::sync::watch;

/// Flushing this often keeps the log's own fsyncs from queueing behind a gigabyte of ours.
const SYNC_EVERY_BYTES: usize = 8 << 20;
/// The writer pauses after working this long, if an entry was applied meanwhile.
const WORK_TIME: Duration = Duration::from_millis(2);
const PAUSE_TIME: Duration = Duration::from_millis(8);

/// A file that is written slowly. It ends with its checksum, for the scrubber.
pub struct ThrottledFile {
    file: File,
    disk: DiskMonitor,
    /// The number of bytes that are still expected. The disk monitor keeps this much space free.
    expected_bytes: u64,
    unsynced_bytes: usize,
    sum: crc32fast::Hasher,
    /// The last entry applied.
    applied: watch::Receiver<u64>,
    work_began: Instant,
}

impl ThrottledFile {
    pub fn new(
        file: File,
        disk: DiskMonitor,
        expected_bytes: u64,
        applied: watch::Receiver<u64>,
    ) -> ThrottledFile {
        let sum = Default::default();
        let work_began = Instant::now();
        ThrottledFile { file, disk, expected_bytes, unsynced_bytes: 0, sum, applied, work_began }
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.file.write_all(&self.sum.finalize().to_le_bytes())?;
        self.file.sync_all()
    }

    fn pause_if_due(&mut self) {
        if self.work_began.elapsed() >= WORK_TIME {
            if self.applied.has_changed().unwrap_or(false) {
                self.applied.mark_unchanged();
                std::thread::sleep(PAUSE_TIME);
            }
            self.work_began = Instant::now();
        }
    }
}

impl Write for ThrottledFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.pause_if_due();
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
