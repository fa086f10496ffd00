//! Writing zeros ahead of the log, so that an fsync has no file system metadata to write.
//!
//! The engine preallocates its files, but the file system marks such extents as unwritten. Each
//! small write then changes that mark too, so its fsync waits for a second disk write or for the
//! journal. Writing zeros in advance clears the mark for many writes at once.
//!
//! Zeros are written only where the file already reads as zeros, so they change nothing after a
//! crash.

use std::io::{self, Seek, SeekFrom, Write};

use raft_engine::env::WriteExt;

const STRIDE_BYTES: u64 = 256 << 10;
/// A larger write shares the cost among many entries, and zeros would only double its bytes.
const SMALL_WRITE_BYTES: usize = 32 << 10;

/// A writer that only ever adds to the end of what it has written.
pub struct ZeroFillWriter<W> {
    plain: W,
    reserved_to: u64,
    zeroed_to: u64,
}

impl<W: Write + Seek> ZeroFillWriter<W> {
    pub fn new(plain: W) -> Self {
        ZeroFillWriter { plain, reserved_to: 0, zeroed_to: 0 }
    }

    fn zero(&mut self, from: u64, to: u64) -> io::Result<()> {
        self.plain.seek(SeekFrom::Start(from))?;
        self.plain.write_all(&vec![0; to.saturating_sub(from) as usize])
    }
}

impl<W: Write + Seek> Write for ZeroFillWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let start = self.plain.stream_position()?;
        let end = start + bytes.len() as u64;
        if bytes.len() <= SMALL_WRITE_BYTES && end > self.zeroed_to {
            self.zeroed_to = self.reserved_to.min(end + STRIDE_BYTES);
            // If the disk has failed or is full, the write that matters will say so.
            let _ = self.zero(end, self.zeroed_to);
            self.plain.seek(SeekFrom::Start(start))?;
        }
        self.plain.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.plain.flush()
    }
}

impl<W: Seek> Seek for ZeroFillWriter<W> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.plain.seek(to)
    }
}

impl<W: WriteExt> WriteExt for ZeroFillWriter<W> {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        (self.reserved_to, self.zeroed_to) = (0, 0);
        self.plain.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.plain.allocate(offset, size)?;
        self.reserved_to = (offset + size) as u64;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// What is reserved is filled with ones here, so that the zeros show.
        #[test]
        fn zeros_go_only_between_the_data_and_the_end_of_what_is_reserved(
            reserved in 0..600_000_usize,
            sizes in prop::collection::vec(1..2 * SMALL_WRITE_BYTES, 0..20),
        ) {
            let (mut writer, mut data) = (ZeroFillWriter::new(Cursor::new(vec![1; reserved])), Vec::new());
            writer.reserved_to = reserved as u64;
            for (size, byte) in [100].into_iter().chain(sizes).zip(2..) {
                data.resize(data.len() + size, byte);
                writer.write_all(&data[data.len() - size..]).unwrap();
                let file = writer.plain.get_ref();
                prop_assert!(file.starts_with(&data) && file.len() == reserved.max(data.len()));
                let is_zeroed = writer.zeroed_to as usize <= data.len() || file[data.len()] == 0;
                prop_assert!(is_zeroed && (byte > 2 || file.get(100) != Some(&1)));
            }
        }
    }
}
