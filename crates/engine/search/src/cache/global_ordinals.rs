//! Global ordinals: one number for a keyword in all parts of an index.
//!
//! An ordinal means nothing outside its part, and finding its text costs several times what
//! counting it does. So each text that has been counted gets a global ordinal, and each part a
//! table from its own ordinals to those:
//!
//! ```text
//!   a segment   acme bolt crux        the tail   crux dart
//!                 2    ?    1                      1    3        global: 1 crux, 2 acme, 3 dart
//! ```
//!
//! Unlike Lucene's, the tables are filled as terms appear, so a new segment, or a new term in the
//! tail, costs no search more than reading those texts once. The price is that global ordinals are
//! not in the order of their texts. They are never reused, so cached states can be keyed by them.

use std::hash::BuildHasher;
use std::sync::atomic::{self, AtomicU64, AtomicUsize};

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use parking_lot::{RwLock, RwLockReadGuard};
use snapdex_schema::Result;
use snapdex_segment::{Ordinal, Part, PartId, TermDictionary, bounds_of, look_up};

use crate::deadline::Deadline;

/// What a part's table has for an ordinal that has not appeared yet.
const UNKNOWN: u32 = u32::MAX;

/// The global ordinal that stands for NULL.
pub(crate) const NULL_ORDINAL: u32 = 0;

/// Texts are copied under a lock, where a search cannot be stopped. So the lock is released, and
/// the work is counted, after about this many bytes.
const MAX_BYTES_PER_LOCK: usize = 256 << 10;

/// A term that has no global ordinal yet: its place in its part's table, its text, and where the
/// global ordinal is wanted.
type TermWithoutOrdinal<'a> = (usize, &'a [u8], &'a mut u32);

/// The global ordinals of one keyword field.
pub(crate) struct GlobalOrdinals {
    /// Unique among all the global ordinals of this process.
    pub(super) serial: u64,
    /// Whether parts get tables, which pay only if other searches will use them.
    has_tables: bool,
    contents: RwLock<GlobalOrdinalTables>,
    size_bytes: AtomicUsize,
}

#[derive(Default)]
struct GlobalOrdinalTables {
    texts: GlobalOrdinalTexts,
    hasher: RandomState,
    globals: HashTable<u32>,
    /// For each part, the global ordinal of NULL and then of each ordinal, and last an [`UNKNOWN`].
    tables: HashMap<PartId, Vec<u32>>,
    table_bytes: usize,
}

/// The text of each global ordinal.
pub(crate) struct GlobalOrdinalTexts {
    /// A text's first eight bytes, which settle most comparisons, and where it ends.
    entries: Vec<(u64, usize)>,
    bytes: Vec<u8>,
}

impl GlobalOrdinals {
    pub(super) fn new(has_tables: bool) -> Self {
        static SERIALS: AtomicU64 = AtomicU64::new(0);
        GlobalOrdinals {
            serial: SERIALS.fetch_add(1, atomic::Ordering::Relaxed),
            has_tables,
            contents: RwLock::default(),
            size_bytes: AtomicUsize::new(size_of::<GlobalOrdinals>()),
        }
    }

    /// The global ordinal of a text, which no row need have.
    pub fn intern(&self, text: &str) -> u32 {
        let known = self.contents.read().find(text.as_bytes());
        known.unwrap_or_else(|| {
            let mut contents = self.contents.write();
            let global = contents.intern(text.as_bytes());
            self.size_bytes.store(contents.size_bytes(), atomic::Ordering::Relaxed);
            global
        })
    }

    /// Replaces `globals` with the global ordinals of some ordinals of a part, which has these
    /// terms.
    pub fn translate<'a>(
        &self,
        part: &Part,
        terms: impl FnOnce() -> TermDictionary<'a>,
        ordinals: &[Ordinal],
        globals: &mut Vec<u32>,
        deadline: &Deadline,
    ) -> Result<()> {
        /// With fewer ordinals, a plain loop is quicker than a vector kernel.
        const MIN_VECTORISED: usize = 256;
        let contents = self.contents.read();
        let table = contents.tables.get(&part.address()).map_or(&[UNKNOWN][..], Vec::as_slice);
        let places = ordinals.iter().map(|&ordinal| place(ordinal));
        if ordinals.len() < MIN_VECTORISED {
            globals.clear();
            globals.extend(places.map(|place| table.get(place).copied().unwrap_or(UNKNOWN)));
        } else {
            look_up(table, &Vec::from_iter(places.map(|place| place as u32)), globals);
        }
        drop(contents);
        if let Some((_, UNKNOWN)) = bounds_of(globals) {
            self.add_unknown_terms(part, &terms(), ordinals, globals, deadline)?;
        }
        Ok(())
    }

    #[cold]
    fn add_unknown_terms(
        &self,
        part: &Part,
        terms: &TermDictionary,
        ordinals: &[Ordinal],
        globals: &mut [u32],
        deadline: &Deadline,
    ) -> Result<()> {
        // A text is seldom in the CPU cache. It is loaded before the lock is taken, so that other
        // searches do not wait for it.
        let unknown = ordinals.iter().zip(&*globals).filter(|&(_, &global)| global == UNKNOWN);
        terms.prefetch_texts(unknown.map(|(&at, _)| at).filter(|&at| at != Ordinal::NULL))?;
        let new = ordinals.iter().zip(globals).filter(|(_, global)| **global == UNKNOWN);
        let text = |at| if at == Ordinal::NULL { Ok(&[][..]) } else { terms.bytes(at) };
        let new = new.map(|(&at, global)| Ok((place(at), text(at)?, global)));
        let mut new = new.collect::<Result<Vec<_>>>()?;

        let mut rest = &mut new[..];
        while !rest.is_empty() {
            let (len, size_bytes) = first_batch(rest.iter().map(|&(_, text, _)| text));
            let batch;
            (batch, rest) = rest.split_at_mut(len);
            self.add_terms(part, terms, batch);
            deadline.spend_bytes(size_bytes)?;
        }
        Ok(())
    }

    fn add_terms(&self, part: &Part, terms: &TermDictionary, new: &mut [TermWithoutOrdinal]) {
        let mut contents = self.contents.write();
        if !self.has_tables {
            for &mut (place, text, &mut ref mut global) in new {
                *global = if place == 0 { NULL_ORDINAL } else { contents.intern(text) };
            }
            return self.size_bytes.store(contents.size_bytes(), atomic::Ordering::Relaxed);
        }
        let mut table = contents.take_table(part, terms.len() as usize + 2);

        for &mut (place, text, &mut ref mut global) in new {
            let Some(known) = table[..=terms.len() as usize].get_mut(place) else {
                *global = NULL_ORDINAL;
                continue;
            };
            if *known == UNKNOWN {
                *known = contents.intern(text);
            }
            *global = *known;
        }
        contents.table_bytes += size_of::<u32>() * table.capacity();
        contents.tables.insert(part.id(), table);
        self.size_bytes.store(contents.size_bytes(), atomic::Ordering::Relaxed);
    }

    /// The texts. No new term can be counted while they are held.
    pub fn texts(&self) -> impl std::ops::Deref<Target = GlobalOrdinalTexts> {
        RwLockReadGuard::map(self.contents.read(), |contents| &contents.texts)
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes.load(atomic::Ordering::Relaxed)
    }
}

impl GlobalOrdinalTables {
    /// Takes a part's table out of the map, and grows it to at least `places` elements.
    fn take_table(&mut self, part: &Part, places: usize) -> Vec<u32> {
        let mut table = self.tables.remove(&part.address()).unwrap_or_else(|| {
            self.tables.retain(|part, _| part.exists());
            self.table_bytes =
                size_of::<u32>() * self.tables.values().map(Vec::capacity).sum::<usize>();
            Vec::new()
        });
        self.table_bytes -= size_of::<u32>() * table.capacity();
        table.resize(places.max(table.len()), UNKNOWN);
        table[0] = NULL_ORDINAL;
        table
    }

    fn find(&self, text: &[u8]) -> Option<u32> {
        self.globals
            .find(self.hasher.hash_one(text), |&global| self.texts.get(global) == text)
            .copied()
    }

    fn intern(&mut self, text: &[u8]) -> u32 {
        let GlobalOrdinalTables { texts, hasher, globals, .. } = self;
        let hash = |&global: &u32| hasher.hash_one(texts.get(global));
        let entry = globals.entry(hasher.hash_one(text), |&global| texts.get(global) == text, hash);
        *entry.or_insert_with(|| texts.push(text)).get()
    }

    fn size_bytes(&self) -> usize {
        let entries = size_of::<(u64, usize)>() * self.texts.entries.capacity();
        let texts = entries + self.texts.bytes.capacity();
        size_of::<GlobalOrdinals>() + texts + self.globals.allocation_size() + self.table_bytes
    }
}

impl Default for GlobalOrdinalTexts {
    fn default() -> Self {
        GlobalOrdinalTexts { entries: vec![(0, 0)], bytes: Vec::new() }
    }
}

impl GlobalOrdinalTexts {
    #[inline]
    pub fn get(&self, global: u32) -> &[u8] {
        let start = self.entries[global.saturating_sub(1) as usize].1;
        &self.bytes[start..self.entries[global as usize].1]
    }

    /// A number that orders as the text does, but for ties.
    #[inline]
    pub fn head(&self, global: u32) -> u64 {
        self.entries[global as usize].0
    }

    fn push(&mut self, text: &[u8]) -> u32 {
        let head = std::array::from_fn(|at| text.get(at).copied().unwrap_or(0));
        self.bytes.extend_from_slice(text);
        self.entries.push((u64::from_be_bytes(head), self.bytes.len()));
        self.entries.len() as u32 - 1
    }
}

/// How many of the first texts may be copied under one lock, and their size. The first always may.
pub(crate) fn first_batch<'a>(texts: impl Iterator<Item = &'a [u8]>) -> (usize, usize) {
    let mut len = 0;
    let mut size_bytes = 0;
    for text in texts {
        len += 1;
        size_bytes += text.len();
        if size_bytes >= MAX_BYTES_PER_LOCK {
            break;
        }
    }
    (len, size_bytes)
}

/// Where an ordinal is in a table. [`Ordinal::NULL`] comes first.
#[inline]
fn place(ordinal: Ordinal) -> usize {
    ordinal.0.wrapping_add(1) as usize
}
