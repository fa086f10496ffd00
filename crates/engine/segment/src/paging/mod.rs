//! How a segment's bytes get from its file into memory.
//!
//! **Every byte that is read was verified after it last came from the disk.** A mapping of the file
//! cannot promise that, because the kernel may drop a page and read it again unchecked. So the bytes
//! are copied into the process's own memory, within a [limit](limit_segment_memory):
//!
//! | a segment is | if, when it is opened, | and then |
//! |---|---|---|
//! | *resident* | the resident ones still fit three quarters of the limit | It is copied and verified once, and its file is never read again. |
//! | *paged* | they do not | Each block is copied and verified when it is touched, and shares the rest of the limit in the [`block_cache`]. |
//!
//! Either way a reader gets one plain slice, and a read cannot return an error. So a segment with a
//! block that cannot be read correctly, a *lost* block, is first marked and then reads as zeros.
//! Whoever has read a segment must check that it [is intact](crate::are_intact) before using the
//! result. `journal/verified-reads.md` has the designs that were rejected.

mod block_cache;
mod block_source;
mod fault_handler;

use std::cell::Cell;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use memmap2::{Advice, Mmap, MmapMut};
use nix::sys::resource::{UsageWho, getrusage};

pub(crate) use self::block_cache::prefetch_pages;
pub use self::block_source::is_any_block_lost;
use self::block_source::{BlockSource, block_bytes};
use crate::error::SegmentError;

/// A file that ends with the CRC-32 of the rest has this CRC-32 as a whole.
const CRC_RESIDUE: u32 = 0x2144_df1c;
/// A file is verified in chunks that stay in the CPU's cache. This is a whole number of blocks.
const CHUNK_BYTES: usize = 256 << 10;
/// A thread asks the kernel whether it has been reading from the disk once in this many calls.
const CALLS_PER_CHECK: u32 = 64;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static RESIDENT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Sets how much memory the segments of this process may take together. There is no limit at first,
/// and a segment that is already resident stays so. It affects speed, and never an answer.
pub fn limit_segment_memory(max_bytes: usize) {
    LIMIT_BYTES.store(max_bytes, Relaxed);
}

/// What the resident segments leave of the limit.
fn block_cache_bytes() -> usize {
    LIMIT_BYTES.load(Relaxed).saturating_sub(RESIDENT_BYTES.load(Relaxed))
}

/// The contents of a file that ends with the CRC-32 of the rest.
pub(crate) struct VerifiedBytes {
    memory: Mmap,
    /// The file's size. The memory may be longer.
    len: usize,
    backing: Backing,
}

enum Backing {
    Resident { _reservation: ResidentBytes },
    Paged(Arc<BlockSource>),
}

/// The bytes of one resident segment, which count towards the limit for as long as this lives.
struct ResidentBytes(usize);

impl VerifiedBytes {
    /// Reads all of `file`, which is at `path`, and verifies its checksum.
    pub fn read(path: &Path, file: &File) -> Result<VerifiedBytes, SegmentError> {
        let read = || {
            let len = usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?;
            match ResidentBytes::reserve(len) {
                Some(reservation) => VerifiedBytes::resident(file, reservation),
                None => VerifiedBytes::paged(file, len),
            }
        };
        read().map_err(|error| {
            if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) {
                SegmentError::damaged(path, "fails its checksum")
            } else if error.raw_os_error() == Some(nix::libc::EIO) {
                SegmentError::damaged(path, "cannot be read")
            } else {
                SegmentError::io(path)(error)
            }
        })
    }

    fn resident(mut file: &File, reservation: ResidentBytes) -> io::Result<VerifiedBytes> {
        block_cache::make_room()?;
        let mut memory = MmapMut::map_anon(reservation.0)?;
        // Matches are scattered, so with small pages most of them would miss the TLB.
        let _ = memory.advise(Advice::HugePage);
        let mut checksum = crc32fast::Hasher::new();
        for chunk in memory.chunks_mut(CHUNK_BYTES) {
            file.read_exact(chunk)?;
            checksum.update(chunk);
        }
        expect_residue(checksum)?;
        let len = memory.len();
        let backing = Backing::Resident { _reservation: reservation };
        Ok(VerifiedBytes { memory: memory.make_read_only()?, len, backing })
    }

    /// The blocks' checksums are not in the file. They are computed here, from the very bytes that
    /// the file's checksum vouches for.
    fn paged(mut file: &File, len: usize) -> io::Result<VerifiedBytes> {
        let mut checksum = crc32fast::Hasher::new();
        let mut block_checksums = Vec::new();
        let mut buffer = vec![0; CHUNK_BYTES];
        for start in (0..len).step_by(CHUNK_BYTES) {
            let chunk = &mut buffer[..CHUNK_BYTES.min(len - start)];
            file.read_exact(chunk)?;
            checksum.update(chunk);
            block_checksums.extend(chunk.chunks(block_bytes()).map(crc32fast::hash));
        }
        expect_residue(checksum)?;
        let source = Arc::new(BlockSource::new(file.try_clone()?, len, block_checksums));
        fault_handler::install()?;
        let memory = block_cache::add(source.clone())?;
        Ok(VerifiedBytes { memory, len, backing: Backing::Paged(source) })
    }

    /// Whether a block could not be read correctly, so that the bytes may have turned to zeros.
    pub fn has_lost_a_block(&self) -> bool {
        matches!(&self.backing, Backing::Paged(source) if source.has_lost_a_block())
    }
}

impl Deref for VerifiedBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.memory[..self.len]
    }
}

impl Drop for VerifiedBytes {
    fn drop(&mut self) {
        if let Backing::Paged(_) = self.backing {
            block_cache::remove(&self.memory);
        }
    }
}

impl ResidentBytes {
    fn reserve(bytes: usize) -> Option<ResidentBytes> {
        let max_bytes = LIMIT_BYTES.load(Relaxed) / 4 * 3;
        let add = |total: usize| total.checked_add(bytes).filter(|&total| total <= max_bytes);
        RESIDENT_BYTES.fetch_update(Relaxed, Relaxed, add).ok().map(|_| ResidentBytes(bytes))
    }
}

impl Drop for ResidentBytes {
    fn drop(&mut self) {
        RESIDENT_BYTES.fetch_sub(self.0, Relaxed);
    }
}

fn expect_residue(checksum: crc32fast::Hasher) -> io::Result<()> {
    if checksum.finalize() == CRC_RESIDUE { Ok(()) } else { Err(ErrorKind::InvalidData.into()) }
}

/// Whether this thread has lately had to read from the disk. Only then is it worth a system call to
/// [prefetch](prefetch_pages) what may well be in memory.
pub(crate) fn is_paging() -> bool {
    #[derive(Clone, Copy)]
    struct PagingCheck {
        calls_left: u32,
        blocks_read: i64,
        is_paging: bool,
    }
    thread_local! {
        static LAST: Cell<PagingCheck> =
            const { Cell::new(PagingCheck { calls_left: 0, blocks_read: 0, is_paging: false }) };
    }
    let mut check = LAST.get();
    if check.calls_left == 0 {
        let blocks_read = getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |usage| usage.block_reads());
        let is_paging = blocks_read != check.blocks_read;
        check = PagingCheck { calls_left: CALLS_PER_CHECK, blocks_read, is_paging };
    }
    LAST.set(PagingCheck { calls_left: check.calls_left - 1, ..check });
    check.is_paging
}

#[cfg(test)]
mod tests;
