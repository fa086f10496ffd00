//! Eviction: the CLOCK algorithm with counters, as in PostgreSQL, for each of two tiers.
//!
//! A hand goes round the blocks of all files. It takes one credit from each block of its tier, and
//! evicts those that have none. The lower tier's hand moves for as long as that tier has more than
//! its share of the cache. So stored text and merges use whatever the index leaves free, but cannot
//! take more than that share from it, and do not even make its blocks older.

use std::cell::LazyCell;
use std::ops::{Range, RangeInclusive};

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};

use super::cached_file::CachedFile;
use super::pins::PinnedStripes;
use super::slots::CHUNK_BLOCKS;
use super::state::{ABSENT, BUSY, INDEX_TIER, LOWER_TIER};
use super::{BLOCK_BYTES, BlockCache};

/// The lower tier keeps one part in this many of the cache.
const LOWER_TIER_DIVISOR: usize = 16;

/// Blocks are evicted in batches of one part in this many of the cache, within these limits.
const BATCH_DIVISOR: usize = 64;
const MIN_BATCH_BLOCKS: usize = (64 << 10) / BLOCK_BYTES;
const MAX_BATCH_BLOCKS: usize = (1 << 20) / BLOCK_BYTES;

/// A hand moves by at most this many blocks between two looks at the pins.
const STEP_BLOCKS: usize = 8 * CHUNK_BLOCKS;

/// A huge page takes as long to make as a hundred misses do. So a chunk that has cooled once must be
/// hot for many turns before it gets another.
const RAISES_AFTER_SPLIT: i32 = 256 * CHUNK_BLOCKS as i32;

pub(super) struct Clock {
    /// For the lower tier and for the index, the id of a file and a block in it.
    hands: [(u64, usize); 2],
    /// How many blocks were left when all that could be evicted had been. It is not worth looking
    /// again until a batch has been added to them.
    pinned_blocks: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tier {
    Lower,
    Index,
}

impl Clock {
    pub const fn new() -> Clock {
        Clock { hands: [(0, 0); 2], pinned_blocks: 0 }
    }
}

impl Tier {
    fn states(self) -> RangeInclusive<u8> {
        if self == Tier::Lower { LOWER_TIER } else { INDEX_TIER }
    }
}

impl BlockCache {
    /// Evicts enough for this many blocks to be added, unless too many are pinned.
    pub(super) fn make_room(&self, blocks: usize) {
        if self.fits_everything() {
            return;
        }
        let capacity = self.capacity_blocks();
        let batch = (capacity / BATCH_DIVISOR).clamp(MIN_BATCH_BLOCKS, MAX_BATCH_BLOCKS);
        let needed = || self.used_blocks.load(Relaxed) + blocks;
        // One thread starts a batch early, so that the others seldom have to wait for it.
        let clock = match needed() {
            needed if needed > capacity => Some(self.clock.lock()),
            needed if needed + batch > capacity => self.clock.try_lock(),
            _ => None,
        };
        if let Some(mut clock) = clock
            && needed() + batch > capacity
        {
            clock.pinned_blocks = clock.pinned_blocks.min(needed() - blocks);
            if clock.pinned_blocks == 0 || needed() > clock.pinned_blocks + batch {
                self.evict_down_to(&mut clock, capacity.saturating_sub(blocks + 2 * batch));
            }
        }
    }

    /// Evicts what is beyond the capacity.
    pub(super) fn shrink(&self) {
        if self.used_blocks.load(Relaxed) > self.capacity_blocks() {
            self.evict_down_to(&mut self.clock.lock(), self.capacity_blocks());
        }
    }

    fn evict_down_to(&self, clock: &mut Clock, target: usize) {
        // That many turns take every block that is neither pinned nor read again meanwhile.
        let turns = INDEX_TIER.len() + 1;
        let mut steps_left = [turns * self.file_blocks.load(Relaxed); 2];
        clock.pinned_blocks = 0;
        while let used = self.used_blocks.load(Relaxed)
            && used > target
        {
            let lower = used.saturating_sub(self.index_blocks.load(Relaxed));
            let tier = match steps_left {
                [0, 0] => {
                    clock.pinned_blocks = used;
                    return;
                }
                [_, 0] => Tier::Lower,
                [(1..), _] if lower > target / LOWER_TIER_DIVISOR => Tier::Lower,
                _ => Tier::Index,
            };
            let wanted = MAX_BATCH_BLOCKS.min(used - target);
            let steps = self.advance(&mut clock.hands[tier as usize], tier, wanted);
            steps_left[tier as usize] = steps_left[tier as usize].saturating_sub(steps.max(1));
        }
    }

    /// Moves a hand within one file, and returns by how many blocks.
    fn advance(&self, hand: &mut (u64, usize), tier: Tier, wanted: usize) -> usize {
        let Some(file) = self.file_from(hand.0) else { return usize::MAX };
        let first = if file.id == hand.0 { hand.1 } else { 0 };
        let end = file.sweep(first, tier, wanted);
        *hand = if end < file.states.len() { (file.id, end) } else { (file.id + 1, 0) };
        end - first
    }

    /// The first file with at least this id, or else the first of all.
    fn file_from(&self, id: u64) -> Option<Arc<CachedFile>> {
        let files = self.files.lock();
        files.range(id..).chain(&*files).map(|(_, file)| file).find_map(Weak::upgrade)
    }
}

impl CachedFile {
    /// Ages a tier's blocks from `first` on, until about `wanted` of them have been evicted, and
    /// returns where it stopped.
    fn sweep(&self, first: usize, tier: Tier, wanted: usize) -> usize {
        if self.is_whole.load(Relaxed) {
            // Its readers have left no trace of what is hot. They have until the next turn to do so.
            self.is_whole.store(false, SeqCst);
            return self.states.len();
        }
        let index_blocks = self.index_blocks.load(Relaxed);
        let others = if tier == Tier::Index { 0 } else { self.used_blocks.load(Relaxed) };
        if index_blocks == others {
            return self.states.len();
        }
        let states = tier.states();
        let no_credit = *states.start();
        let pinned = LazyCell::new(|| PinnedStripes::of(self.id));
        // The chunk that was last asked about, and the answer.
        let mut last_chunk = None;
        let mut is_spared = |block: usize| {
            let chunk = block / CHUNK_BLOCKS;
            last_chunk.take_if(|(last, _)| *last != chunk);
            let judge = || (chunk, tier == Tier::Index && self.is_worth_its_huge_page(chunk));
            last_chunk.get_or_insert_with(judge).1 || self.is_in(block, &pinned)
        };
        let mut victims = Vec::new();
        let mut end = first;
        while end < self.states.len().min(first + STEP_BLOCKS) && victims.len() < wanted {
            let block = end;
            end += 1;
            let state = &self.states[block];
            let old = state.load(Relaxed);
            let change = |new| state.compare_exchange(old, new, SeqCst, Relaxed).is_ok();
            if old == no_credit && !is_spared(block) && change(BUSY) {
                victims.push(block);
            } else if old > no_credit && states.contains(&old) {
                change(old - 1);
            }
        }
        if !victims.is_empty() {
            self.evict(victims, tier);
        }
        end
    }

    /// Whether a chunk's cold blocks should stay, for the sake of its hot ones.
    fn is_worth_its_huge_page(&self, chunk: usize) -> bool {
        self.chunks[chunk].is_huge.load(Relaxed)
            && self.count_above(chunk, *INDEX_TIER.start()) > CHUNK_BLOCKS / 2
    }

    /// Frees those of some busy blocks that no reader has pinned, and gives the others back.
    fn evict(&self, mut victims: Vec<usize>, tier: Tier) {
        // Only this look at the pins counts, because it comes after the blocks were made busy.
        let pinned = PinnedStripes::of(self.id);
        for block in victims.extract_if(.., |block| self.is_in(*block, &pinned)) {
            self.states[block].store(*tier.states().start(), SeqCst);
        }
        self.used_blocks.fetch_sub(victims.len(), SeqCst);
        self.cache.used_blocks.fetch_sub(victims.len(), Relaxed);
        self.cache.evicted_blocks.fetch_add(victims.len() as u64, Relaxed);
        if tier == Tier::Index {
            self.index_blocks.fetch_sub(victims.len(), Relaxed);
            self.cache.index_blocks.fetch_sub(victims.len(), Relaxed);
        }

        // Each range costs the kernel time, so one covers all the victims that have only empty slots
        // between them.
        let mut runs: Vec<Range<usize>> = Vec::new();
        for block in victims {
            let chunk = &self.chunks[block / CHUNK_BLOCKS];
            if chunk.is_huge.swap(false, Relaxed) {
                self.slots.split_huge_page(block);
                chunk
                    .raises
                    .store(if tier == Tier::Index { -RAISES_AFTER_SPLIT } else { 0 }, Relaxed);
            }
            match runs.last_mut() {
                Some(run) if self.claim_absent(run.end..block) => run.end = block + 1,
                _ => runs.push(block..block + 1),
            }
        }
        // SAFETY: each block was absent, or was not pinned after it became busy. So no slice covers
        // it, and none will until it has been filled again.
        unsafe { self.slots.free(&runs) };
        runs.into_iter().flatten().for_each(|block| self.states[block].store(ABSENT, SeqCst));
    }

    /// Makes some blocks busy if they are all absent.
    fn claim_absent(&self, blocks: Range<usize>) -> bool {
        let states = &self.states[blocks];
        if states.len() > CHUNK_BLOCKS || states.iter().any(|it| it.load(Relaxed) != ABSENT) {
            return false;
        }
        let claimed = states.iter().map(|it| it.compare_exchange(ABSENT, BUSY, SeqCst, Relaxed));
        let claimed = claimed.take_while(Result::is_ok).count();
        if claimed < states.len() {
            states[..claimed].iter().for_each(|state| state.store(ABSENT, SeqCst));
        }
        claimed == states.len()
    }

    fn is_in(&self, block: usize, stripes: &PinnedStripes) -> bool {
        stripes.contains(block >> self.stripe_shift)
    }
}
