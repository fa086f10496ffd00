//! Pins: which blocks each reader may hold slices of. They are hazard pointers (Michael, 2004).
//!
//! A count of pins for each block would be written by every core. Instead each reader has a record
//! of its own, which only the evicting thread looks at. A file is divided into [`STRIPES`] equal
//! stripes, and a record has a bit for each.
//!
//! A reader first sets the bit and then loads the block's state. The evicting thread first makes the
//! state busy and then loads the bits. All four steps are sequentially consistent, so either the
//! reader sees that the block is not present, or the evicting thread sees the pin and spares it.

use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};

use parking_lot::Mutex;

pub(super) const STRIPES: usize = 64 * WORDS;
const WORDS: usize = 16;

/// Set in a record's file id if its reader has pinned all of the file.
const WHOLE: u64 = 1 << 63;

/// Every record. They are reused and never freed.
static RECORDS: Mutex<Vec<&'static Record>> = Mutex::new(Vec::new());
/// The records that ended threads have left.
static ORPHANS: Mutex<Vec<&'static Record>> = Mutex::new(Vec::new());

thread_local! {
    static SPARE: SpareRecords = const { SpareRecords(RefCell::new(Vec::new())) };
}

#[derive(Default)]
#[repr(align(128))]
struct Record {
    /// The id of the file that is being read, or 0.
    file: AtomicU64,
    hits: AtomicU64,
    /// The stripes that are pinned.
    pinned: [AtomicU64; WORDS],
    /// Those of them that stay pinned until the reader ends. No other thread looks at this.
    held: [AtomicU64; WORDS],
}

struct SpareRecords(RefCell<Vec<&'static Record>>);

/// One reader's pins in one file. Dropping it releases them.
pub(super) struct Pins {
    record: &'static Record,
    /// Only one thread at a time may write the record.
    not_sync: PhantomData<Cell<()>>,
}

/// The stripes of one file that any reader had pinned at some time.
pub(super) struct PinnedStripes([u64; WORDS]);

impl Pins {
    /// Pins all of a file, until that is [given up](Self::give_up_whole).
    #[inline]
    pub fn of_whole(file: u64) -> Pins {
        let spare = SPARE.try_with(|spare| spare.0.borrow_mut().pop());
        let record = spare.ok().flatten().unwrap_or_else(new_record);
        record.file.store(file | WHOLE, SeqCst);
        Pins { record, not_sync: PhantomData }
    }

    #[inline]
    pub fn give_up_whole(&self) {
        self.record.file.store(self.record.file.load(Relaxed) & !WHOLE, Release);
    }

    /// Whether some stripes are all pinned.
    #[inline]
    pub fn has(&self, stripes: RangeInclusive<usize>) -> bool {
        masks(stripes).all(|(at, mask)| self.record.pinned[at].load(Relaxed) & mask == mask)
    }

    /// Whether one stripe is pinned.
    #[inline]
    pub fn has_one(&self, stripe: usize) -> bool {
        self.record.pinned[stripe / 64 % WORDS].load(Relaxed) >> (stripe % 64) & 1 == 1
    }

    /// Pins some stripes until the next [`release`](Self::release).
    #[inline]
    pub fn pin(&self, stripes: RangeInclusive<usize>) {
        masks(stripes).for_each(|(at, mask)| _ = self.record.pinned[at].fetch_or(mask, SeqCst));
    }

    /// Keeps some pinned stripes from being released.
    #[inline]
    pub fn hold(&self, stripes: RangeInclusive<usize>) {
        for (at, mask) in masks(stripes) {
            let word = &self.record.held[at];
            word.store(word.load(Relaxed) | mask, Relaxed);
        }
    }

    /// Unpins the stripes that are not held.
    pub fn release(&self) {
        for (pinned, held) in self.record.pinned.iter().zip(&self.record.held) {
            pinned.store(held.load(Relaxed), Release);
        }
    }

    #[inline]
    pub fn count_hit(&self) {
        self.record.hits.store(self.record.hits.load(Relaxed) + 1, Relaxed);
    }
}

impl Drop for Pins {
    #[inline]
    fn drop(&mut self) {
        let record = self.record;
        if record.file.load(Relaxed) & WHOLE == 0 {
            record.held.iter().for_each(|word| word.store(0, Relaxed));
            record.pinned.iter().for_each(|word| word.store(0, Release));
        }
        record.file.store(0, Release);
        if SPARE.try_with(|spare| spare.0.borrow_mut().push(record)).is_err() {
            ORPHANS.lock().push(record);
        }
    }
}

impl Drop for SpareRecords {
    fn drop(&mut self) {
        ORPHANS.lock().append(self.0.get_mut());
    }
}

impl PinnedStripes {
    pub fn of(file: u64) -> PinnedStripes {
        let mut words = [0; WORDS];
        for record in RECORDS.lock().iter() {
            let id = record.file.load(SeqCst);
            if id == file | WHOLE {
                return PinnedStripes([u64::MAX; WORDS]);
            }
            if id == file {
                words.iter_mut().zip(&record.pinned).for_each(|(all, it)| *all |= it.load(SeqCst));
            }
        }
        PinnedStripes(words)
    }

    pub fn contains(&self, stripe: usize) -> bool {
        self.0[stripe / 64] >> (stripe % 64) & 1 == 1
    }
}

pub(super) fn total_hits() -> u64 {
    RECORDS.lock().iter().map(|record| record.hits.load(Relaxed)).sum()
}

#[cold]
fn new_record() -> &'static Record {
    let orphan = ORPHANS.lock().pop();
    orphan.unwrap_or_else(|| {
        let record = Box::leak(Box::default());
        RECORDS.lock().push(record);
        record
    })
}

/// The index of each word that has bits for some stripes, and those bits.
#[inline]
fn masks(stripes: RangeInclusive<usize>) -> impl Iterator<Item = (usize, u64)> {
    let (first, last) = stripes.into_inner();
    (first / 64..last / 64 + 1).map(move |at| {
        let from_first = u64::MAX << first.saturating_sub(64 * at);
        (at, from_first & u64::MAX >> (64 * at + 63).saturating_sub(last))
    })
}
