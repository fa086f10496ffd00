//! Batches of misses.

use std::ops::Range;

use smallvec::SmallVec;

use super::bytes::{Bytes, PagedBytes};
use super::reader::FileReader;
use super::state::Priority;
use crate::error::ReadError;
use crate::simd::{prefetch, prefetch_address};

/// Room is made for this many blocks at a time.
const BLOCKS_PER_LOAD: usize = 256;
/// A set loads at most one part in this many of the cache. More would be evicted again before they
/// were used.
const CAPACITY_DIVISOR: usize = 32;

/// Blocks that will soon be read. If they are loaded together, the disk reads them all in the time of
/// one.
#[derive(Default)]
pub(crate) struct BlockSet<'a> {
    absent: SmallVec<[AbsentBlock<'a>; 8]>,
}

#[derive(Clone, Copy)]
struct AbsentBlock<'a> {
    reader: &'a FileReader<'a>,
    block: usize,
    priority: Priority,
}

impl<'a> BlockSet<'a> {
    /// Adds a range. If it is in memory, its start is prefetched into the CPU's cache instead.
    #[inline(always)]
    pub fn add(&mut self, bytes: &Bytes<'a>, range: Range<usize>) {
        let Some(paged) = &bytes.paged else {
            let bytes = bytes.plain.get(range.start..).unwrap_or(bytes.plain);
            return if range.len() > 8 { prefetch::<2>(bytes) } else { prefetch::<1>(bytes) };
        };
        self.add_paged(paged, range);
    }

    fn add_paged(&mut self, paged: &PagedBytes<'a>, range: Range<usize>) {
        let Some((bytes, blocks)) = paged.locate(range) else { return };
        let (reader, priority) = (paged.reader, paged.priority());
        prefetch_address(reader.file.slots.address(bytes.start));
        for block in blocks.filter(|&block| !reader.touch(block, priority)) {
            self.absent.push(AbsentBlock { reader, block, priority });
        }
    }

    /// Loads the blocks that are absent, and empties the set. It pins none of them.
    #[inline]
    pub fn load(&mut self) -> Result<(), ReadError> {
        if self.absent.is_empty() { Ok(()) } else { self.load_absent() }
    }

    fn load_absent(&mut self) -> Result<(), ReadError> {
        let mut absent = std::mem::take(&mut self.absent);
        let cache = absent[0].reader.file.cache;
        if cache.is_text_cheap_to_reread() {
            absent.retain(|it| it.priority != Priority::Text);
        }
        absent.truncate(cache.capacity_blocks() / CAPACITY_DIVISOR);
        absent.sort_unstable_by_key(|it| (it.reader.file.id, it.block));
        let of_each_file = absent.chunk_by(|a, b| a.reader.file.id == b.reader.file.id);
        if cache.is_disk_bound() {
            // The disk works on the other files while we wait for the first.
            for AbsentBlock { reader, block, .. } in of_each_file.clone().skip(1).flatten() {
                reader.file.disk.start_reading(reader.file.disk.bytes_of(&(*block..block + 1)));
            }
        }
        for batch in of_each_file.flat_map(|blocks| blocks.chunks(BLOCKS_PER_LOAD)) {
            batch[0].reader.release();
            batch[0].reader.file.load(batch.iter().map(|it| it.block))?;
            batch.iter().for_each(|it| _ = it.reader.touch(it.block, it.priority));
        }
        Ok(())
    }
}
