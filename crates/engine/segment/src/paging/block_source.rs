//! Reads single blocks of a paged segment from its file, and verifies them.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::unistd::{SysconfVar, sysconf};

/// Smaller blocks would take a scan more faults, and larger ones a lookup more reading.
const MIN_BLOCK_BYTES: usize = 16 << 10;

/// How many open files have lost a block.
static FILES_WITH_LOST_BLOCKS: AtomicUsize = AtomicUsize::new(0);

/// Whether any segment that is still open has lost a block, and so reads as zeros. A reader that keeps
/// its segments open can ask this where it does not know which ones it has read.
pub fn is_any_block_lost() -> bool {
    FILES_WITH_LOST_BLOCKS.load(SeqCst) > 0
}

/// The size of a block, which is a whole number of pages.
pub(super) fn block_bytes() -> usize {
    static BYTES: LazyLock<usize> = LazyLock::new(|| {
        let page_bytes = sysconf(SysconfVar::PAGE_SIZE).ok().flatten().unwrap_or(0);
        MIN_BLOCK_BYTES.max(page_bytes as usize)
    });
    *BYTES
}

/// A file, and the CRC-32 of each of its blocks.
pub(super) struct BlockSource {
    file: File,
    len: usize,
    checksums: Box<[u32]>,
    has_lost_a_block: AtomicBool,
}

impl BlockSource {
    pub fn new(file: File, len: usize, checksums: Vec<u32>) -> BlockSource {
        assert_eq!(checksums.len(), len.div_ceil(block_bytes()), "each block has a checksum");
        BlockSource { file, len, checksums: checksums.into(), has_lost_a_block: false.into() }
    }

    pub fn blocks(&self) -> usize {
        self.checksums.len()
    }

    /// Where some blocks are in the file. The last block may be short.
    fn bytes_of(&self, blocks: Range<usize>) -> Range<usize> {
        blocks.start * block_bytes()..self.len.min(blocks.end * block_bytes())
    }

    /// A block's verified bytes. If there are none to be had, the file is marked.
    pub fn read(&self, block: usize) -> Option<Vec<u8>> {
        let place = self.bytes_of(block..block + 1);
        let mut bytes = vec![0; place.len()];
        let mut try_read = || {
            self.file.read_exact_at(&mut bytes, place.start as u64).is_ok()
                && crc32fast::hash(&bytes) == self.checksums[block]
        };
        if try_read() {
            return Some(bytes);
        }
        // The disk may have misread it only once. The page cache then has the wrong bytes, perhaps
        // in a larger page that it would not drop for the block alone.
        self.advise(0..self.len, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        if try_read() {
            return Some(bytes);
        }
        // The count rises first, so whoever sees the mark or the zeros also sees the count.
        FILES_WITH_LOST_BLOCKS.fetch_add(1, SeqCst);
        if self.has_lost_a_block.swap(true, SeqCst) {
            FILES_WITH_LOST_BLOCKS.fetch_sub(1, SeqCst);
        }
        None
    }

    /// Starts to read some blocks into the page cache, and does not wait.
    pub fn prefetch(&self, blocks: Range<usize>) {
        self.advise(self.bytes_of(blocks), PosixFadviseAdvice::POSIX_FADV_WILLNEED);
    }

    pub fn has_lost_a_block(&self) -> bool {
        self.has_lost_a_block.load(SeqCst)
    }

    fn advise(&self, bytes: Range<usize>, advice: PosixFadviseAdvice) {
        let _ = posix_fadvise(&self.file, bytes.start as _, bytes.len() as _, advice);
    }
}

impl Drop for BlockSource {
    fn drop(&mut self) {
        if self.has_lost_a_block() {
            FILES_WITH_LOST_BLOCKS.fetch_sub(1, SeqCst);
        }
    }
}
