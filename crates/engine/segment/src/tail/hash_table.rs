//! A hash table that one thread adds to while others read it, without locks.
//!
//! It uses linear probing, and nothing is ever removed. A slot is one atomic word, which holds a
//! number and half of its key's hash. The caller stores and compares the keys.
//!
//! A table that fills up is replaced by a larger copy. States of the tail that were published
//! earlier keep the old one, which has all that they can see.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

const MIN_SLOTS: usize = 16;
const EMPTY: u64 = 0;

/// Numbers by hash. Clones share their slots, and only the tail's newest state may add to them.
#[derive(Clone, Default)]
pub(super) struct AtomicHashTable {
    /// None, or a power of two, of which at most half are used.
    slots: Option<Arc<[AtomicU64]>>,
    len: usize,
}

impl AtomicHashTable {
    /// The number with this hash that `is_it` accepts, which may have been added after this clone
    /// was made.
    #[inline]
    pub fn find(&self, hash: u32, is_it: impl FnMut(u32) -> bool) -> Option<u32> {
        probe(self.slots.as_deref()?, hash, is_it).1
    }

    /// Adds a number, in the place of the one that `is_it` accepts if there is one. Readers see it
    /// at once, so everything that they may look up by it must have been written already.
    pub fn insert(&mut self, hash: u32, number: u32, is_it: impl FnMut(u32) -> bool) {
        if 2 * self.len >= self.slots().len() {
            self.grow();
        }
        let (slot, replaced) = probe(self.slots(), hash, is_it);
        slot.store(u64::from(hash) << 32 | u64::from(number + 1), Release);
        self.len += usize::from(replaced.is_none());
    }

    /// Prefetches the first slot for a hash.
    #[inline]
    pub fn prefetch(&self, hash: u32) {
        let slots = self.slots();
        let slot = slots.get(hash as usize & slots.len().wrapping_sub(1));
        std::hint::black_box(slot.map(|slot| slot.load(Relaxed)));
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(self.slots())
    }

    #[inline]
    fn slots(&self) -> &[AtomicU64] {
        self.slots.as_deref().unwrap_or_default()
    }

    #[cold]
    fn grow(&mut self) {
        let len = MIN_SLOTS.max(2 * self.slots().len());
        let slots: Arc<[_]> = (0..len).map(|_| AtomicU64::new(EMPTY)).collect();
        for entry in self.slots().iter().map(|slot| slot.load(Relaxed)).filter(|&it| it != EMPTY) {
            probe(&slots, (entry >> 32) as u32, |_| false).0.store(entry, Relaxed);
        }
        self.slots = Some(slots);
    }
}

/// The slot of the number that `is_it` accepts, or else the empty slot in which it would go.
#[inline]
fn probe(
    slots: &[AtomicU64],
    hash: u32,
    mut is_it: impl FnMut(u32) -> bool,
) -> (&AtomicU64, Option<u32>) {
    let mut at = hash as usize;
    loop {
        let slot = &slots[at & (slots.len() - 1)];
        let entry = slot.load(Acquire);
        if entry == EMPTY {
            return (slot, None);
        }
        let number = entry as u32 - 1;
        if (entry >> 32) as u32 == hash && is_it(number) {
            return (slot, Some(number));
        }
        at += 1;
    }
}
