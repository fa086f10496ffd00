//! Reads blocks from a file, and verifies them.

use std::cell::Cell;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::libc;

use super::{BLOCK_BYTES, FileHandle};
use crate::error::ReadError;

/// A file has a CRC-32 for each run of this many bytes.
pub(crate) const CHECKSUM_BLOCK_BYTES: usize = 4096;

/// Runs a wait for the disk.
type DiskWaitHook = fn(&mut dyn FnMut());

thread_local! {
    static DISK_WAIT_HOOK: Cell<DiskWaitHook> = const { Cell::new(|wait| wait()) };
}

/// Has this thread call `hook` to run each of its waits for the disk, so that it can give up its
/// core meanwhile. The hook must call its argument once. The thread may hold locks, so the hook must
/// not wait for another thread.
pub fn set_disk_wait_hook(hook: fn(&mut dyn FnMut())) {
    DISK_WAIT_HOOK.set(hook);
}

pub(super) fn wait_for_disk<T>(wait: impl FnOnce() -> T) -> T {
    let mut wait = Some(wait);
    let mut result = None;
    DISK_WAIT_HOOK.get()(&mut || result = wait.take().map(|wait| wait()));
    result.expect("the hook calls its argument once")
}

/// The start of a file, and its checksums.
pub(crate) struct BlockFile {
    file: Arc<FileHandle>,
    len: usize,
    checksums: Box<[u32]>,
}

impl BlockFile {
    /// The checksums are those of the file's first `len` bytes.
    pub fn new(file: Arc<FileHandle>, len: usize, checksums: Box<[u32]>) -> BlockFile {
        assert_eq!(checksums.len(), len.div_ceil(CHECKSUM_BLOCK_BYTES), "each has a checksum");
        BlockFile { file, len, checksums }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// Where some blocks are in the file. The last block may be short.
    pub(super) fn bytes_of(&self, blocks: &Range<usize>) -> Range<usize> {
        blocks.start * BLOCK_BYTES..self.len.min(blocks.end * BLOCK_BYTES)
    }

    /// Fills `buffer` from `start` on, and says whether that could be done without waiting for the
    /// disk and gave the right bytes.
    pub(super) fn read_without_waiting(&self, start: usize, buffer: &mut [u8]) -> bool {
        let vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        let Ok(open) = self.file.open() else { return false };
        let file = open.as_raw_fd();
        // SAFETY: the kernel writes only to the buffer, which is borrowed for the call.
        let read = unsafe { libc::preadv2(file, &vector, 1, start as _, libc::RWF_NOWAIT) };
        read == buffer.len() as isize && self.verify(start, buffer)
    }

    /// Fills `buffer` with the verified bytes from `start` on.
    pub(super) fn read(&self, start: usize, buffer: &mut [u8]) -> Result<(), ReadError> {
        let file = self.file.open().map_err(|_| ReadError)?;
        let mut try_read =
            || file.read_exact_at(buffer, start as u64).is_ok() && self.verify(start, buffer);
        if try_read() {
            return Ok(());
        }
        // The disk may have misread it only once. The page cache then has the wrong bytes, perhaps
        // in a larger page that it would not drop for these blocks alone.
        self.advise(0..self.len, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        if try_read() { Ok(()) } else { Err(ReadError) }
    }

    /// Starts to read some bytes into the page cache, and does not wait.
    pub(super) fn start_reading(&self, bytes: Range<usize>) {
        self.advise(bytes, PosixFadviseAdvice::POSIX_FADV_WILLNEED);
    }

    fn verify(&self, start: usize, bytes: &[u8]) -> bool {
        let first = start / CHECKSUM_BLOCK_BYTES;
        let mut blocks = bytes.chunks(CHECKSUM_BLOCK_BYTES).zip(first..);
        blocks.all(|(block, at)| crc32fast::hash(block) == self.checksums[at])
    }

    fn advise(&self, bytes: Range<usize>, advice: PosixFadviseAdvice) {
        if let Ok(file) = self.file.open() {
            let _ = posix_fadvise(&file, bytes.start as _, bytes.len() as _, advice);
        }
    }
}
