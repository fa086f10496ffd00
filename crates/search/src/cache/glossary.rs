//! One number for a keyword, in whichever part it turns up.
//!
//! An ordinal means nothing outside its part, and finding its text costs several times what counting
//! it does. So each text that has been counted gets a *slot*, and each part a table from its ordinals
//! to their slots:
//!
//! ```text
//!   a segment   acme bolt crux        the tail   crux dart
//!                 2    ?    1                      1    3        slots: 1 crux, 2 acme, 3 dart
//! ```
//!
//! The tables are filled as ordinals turn up, so a new segment, or a new term in the tail, costs no
//! search more than reading those texts once. Slots are never reused or reordered, and can be kept
//! for as long as the glossary is. Common terms turn up first, so their slots lie together.

use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::sync::atomic::{self, AtomicU64, AtomicUsize};

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use parking_lot::{RwLock, RwLockReadGuard};
use snapdex_segment::{Ordinal, Part, PartId, Terms, vectorised};

/// What a part's table has for an ordinal that has not turned up yet.
const UNKNOWN: u32 = u32::MAX;

/// The slots of one keyword field. Slot 0 stands for NULL.
pub(crate) struct Glossary {
    /// No other glossary has this.
    pub serial: u64,
    contents: RwLock<Contents>,
    size_bytes: AtomicUsize,
}

#[derive(Default)]
struct Contents {
    texts: Texts,
    hasher: RandomState,
    slots: HashTable<u32>,
    /// For each part, the slot of NULL and then of each ordinal, and last an [`UNKNOWN`].
    tables: HashMap<PartId, Vec<u32>>,
    table_bytes: usize,
}

/// The text of each slot.
pub(crate) struct Texts {
    /// A text's first eight bytes, which settle most comparisons, and where it ends.
    entries: Vec<(u64, usize)>,
    bytes: Vec<u8>,
}

impl Default for Glossary {
    fn default() -> Self {
        static SERIALS: AtomicU64 = AtomicU64::new(0);
        Glossary {
            serial: SERIALS.fetch_add(1, atomic::Ordering::Relaxed),
            contents: RwLock::default(),
            size_bytes: AtomicUsize::new(size_of::<Glossary>()),
        }
    }
}

impl Glossary {
    /// Replaces `slots` with those of some ordinals of a part, which has these terms.
    pub fn slots<'a>(
        &self,
        part: &Part,
        terms: impl FnOnce() -> Terms<'a>,
        ordinals: &[Ordinal],
        slots: &mut Vec<u32>,
    ) {
        slots.resize(ordinals.len(), UNKNOWN);
        let contents = self.contents.read();
        let table = contents.tables.get(&part.address()).map_or(&[UNKNOWN][..], Vec::as_slice);
        let highest = vectorised(
            #[inline(always)]
            || look_up(table, ordinals, slots),
        );
        drop(contents);
        if highest == UNKNOWN {
            self.learn(part, &terms(), ordinals, slots);
        }
    }

    #[cold]
    fn learn(&self, part: &Part, terms: &Terms, ordinals: &[Ordinal], slots: &mut [u32]) {
        // A text is seldom in the processor's cache, and nobody should wait while it is fetched.
        let new = ordinals.iter().zip(slots).filter(|(_, slot)| **slot == UNKNOWN);
        let text = |at| if at == Ordinal::NULL { &[][..] } else { terms.bytes(at) };
        let new: Vec<_> = new.map(|(&at, slot)| (place(at), text(at), slot)).collect();
        std::hint::black_box(new.iter().fold(0, |all, new| all | new.1.first().unwrap_or(&0)));

        let mut contents = self.contents.write();
        let mut table = contents.take_table(part, terms.len() as usize + 2);
        for (place, text, slot) in new {
            let Some(known) = table[..=terms.len() as usize].get_mut(place) else {
                *slot = 0;
                continue;
            };
            if *known == UNKNOWN {
                *known = contents.intern(text);
            }
            *slot = *known;
        }
        contents.table_bytes += size_of::<u32>() * table.capacity();
        contents.tables.insert(part.id(), table);
        self.size_bytes.store(contents.size_bytes(), atomic::Ordering::Relaxed);
    }

    /// The texts. No new term can be counted while they are held.
    pub fn texts(&self) -> impl std::ops::Deref<Target = Texts> {
        RwLockReadGuard::map(self.contents.read(), |contents| &contents.texts)
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.size_bytes.load(atomic::Ordering::Relaxed)
    }
}

impl Contents {
    /// Takes out a part's table, with at least so many places.
    fn take_table(&mut self, part: &Part, places: usize) -> Vec<u32> {
        let mut table = self.tables.remove(&part.address()).unwrap_or_else(|| {
            self.tables.retain(|part, _| part.exists());
            self.table_bytes =
                size_of::<u32>() * self.tables.values().map(Vec::capacity).sum::<usize>();
            Vec::new()
        });
        self.table_bytes -= size_of::<u32>() * table.capacity();
        table.resize(places.max(table.len()), UNKNOWN);
        table[0] = 0;
        table
    }

    fn intern(&mut self, text: &[u8]) -> u32 {
        let Contents { texts, hasher, slots, .. } = self;
        let hash = |&slot: &u32| hasher.hash_one(texts.get(slot));
        let entry = slots.entry(hasher.hash_one(text), |&slot| texts.get(slot) == text, hash);
        *entry.or_insert_with(|| texts.push(text)).get()
    }

    fn size_bytes(&self) -> usize {
        let entries = size_of::<(u64, usize)>() * self.texts.entries.capacity();
        let texts = entries + self.texts.bytes.capacity();
        size_of::<Glossary>() + texts + self.slots.allocation_size() + self.table_bytes
    }
}

impl Default for Texts {
    fn default() -> Self {
        Texts { entries: vec![(0, 0)], bytes: Vec::new() }
    }
}

impl Texts {
    /// How many slots there are.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get(&self, slot: u32) -> &[u8] {
        let start = self.entries[slot.saturating_sub(1) as usize].1;
        &self.bytes[start..self.entries[slot as usize].1]
    }

    /// A number that orders as the slot's text does, but for ties.
    #[inline]
    pub fn head(&self, slot: u32) -> u64 {
        self.entries[slot as usize].0
    }

    /// Orders two slots, which come after their [`head`](Self::head)s.
    #[inline]
    pub fn compare(&self, a: &(u64, u32), b: &(u64, u32)) -> Ordering {
        a.0.cmp(&b.0).then_with(|| self.get(a.1).cmp(self.get(b.1)))
    }

    fn push(&mut self, text: &[u8]) -> u32 {
        let head = std::array::from_fn(|at| text.get(at).copied().unwrap_or(0));
        self.bytes.extend_from_slice(text);
        self.entries.push((u64::from_be_bytes(head), self.bytes.len()));
        self.entries.len() as u32 - 1
    }
}

/// Fills `slots` from a table whose last place stands for all later ones, and gives the highest.
#[inline(always)]
fn look_up(table: &[u32], ordinals: &[Ordinal], slots: &mut [u32]) -> u32 {
    let Some(last) = table.len().checked_sub(1) else { return UNKNOWN };
    let mut highest = 0;
    for (slot, &ordinal) in slots.iter_mut().zip(ordinals) {
        *slot = table[place(ordinal).min(last)];
        highest = highest.max(*slot);
    }
    highest
}

/// Where an ordinal is in a table. [`Ordinal::NULL`] comes first.
#[inline]
pub(crate) fn place(ordinal: Ordinal) -> usize {
    ordinal.0.wrapping_add(1) as usize
}
