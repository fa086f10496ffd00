//! What a node remembers from one search to the next.
//!
//! A [`Glossary`] gives a keyword one number in all of an index's parts, so that nothing is added up
//! by its text. All else is a *note*, which saves a later search some work:
//!
//! | note | keeps | and a search then only |
//! |---|---|---|
//! | [`Memo`] | what was counted for a query | counts the matches that have come or gone |
//! | [`Recall`] | what a query matches in a segment | strikes out the hidden |
//! | `scoring::census` | how many visible docs have a word | looks up the docs that have changed |
//! | `scoring::champions` | the docs that score best for a word | scores those |
//!
//! Glossaries and notes are each bounded in bytes. Nothing here is ever invalidated. It all describes
//! docs, which never change, and none of it knows what a snapshot is.

mod glossary;
mod kept;
mod key;
mod memo;
mod notes;
mod recall;

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quick_cache::sync::{Cache as Table, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use snapdex_query::Request;
use snapdex_schema::FieldId;

pub(crate) use self::glossary::{Glossary, place};
pub use self::key::of_query as query_key;
pub(crate) use self::memo::Memo;
pub(crate) use self::recall::Recall;

/// About what a glossary takes for each of its terms.
const TERM_BYTES: usize = 64;
/// About what a note takes.
const NOTE_BYTES: usize = 2 << 10;
/// The notes are spread over a lock for each so many bytes, which is also the largest entry.
const LOCK_BYTES: usize = 32 << 20;

/// The sizes at which the caches act. They change speed and memory, never an answer.
#[derive(Clone, Copy, Debug)]
pub struct CacheLimits {
    /// What all glossaries together may take.
    pub glossary_bytes: usize,
    /// What all notes together may take.
    pub note_bytes: usize,
    /// Fewer matches than this are dealt with sooner than a note of them is found and corrected.
    pub least_matches: u64,
    /// How many of a facet's groups are kept, beyond those that were asked for.
    pub spare_groups: usize,
}

impl Default for CacheLimits {
    fn default() -> Self {
        CacheLimits {
            glossary_bytes: 256 << 20,
            note_bytes: 256 << 20,
            least_matches: 512,
            spare_groups: 128,
        }
    }
}

/// One node's caches, for all its indexes.
pub struct Caches {
    limits: CacheLimits,
    glossaries: Arc<Glossaries>,
    notes: Table<u64, Weighed<dyn Any + Send + Sync>, ByBytes>,
    hits: AtomicU64,
    misses: AtomicU64,
}

/// How the caches are doing.
#[derive(Clone, Copy, Debug)]
pub struct CacheReport {
    /// How many aggregations were answered from earlier counts.
    pub hits: u64,
    /// How many could have been, but were counted in full.
    pub misses: u64,
    /// What the notes take.
    pub note_bytes: u64,
    /// What the glossaries take.
    pub glossary_bytes: u64,
}

/// The caches, as a search of one index sees them.
#[derive(Clone, Copy)]
pub struct Cache<'a> {
    caches: &'a Caches,
    index: u64,
    /// Whether notes are used and made.
    keeps: bool,
}

impl Caches {
    /// Empty caches.
    pub fn new(limits: CacheLimits) -> Self {
        Caches {
            limits,
            glossaries: table(64, limits.glossary_bytes, 1).into(),
            notes: table(
                limits.note_bytes / NOTE_BYTES,
                limits.note_bytes,
                limits.note_bytes / LOCK_BYTES,
            ),
            hits: AtomicU64::new(0),
            misses: AtomicU64::new(0),
        }
    }

    /// For a search of the index with this number. If two had one number, they would only be slower.
    pub fn of_index(&self, index: u64, keeps: bool) -> Cache<'_> {
        Cache { caches: self, index, keeps }
    }

    /// The figures so far.
    pub fn report(&self) -> CacheReport {
        CacheReport {
            hits: self.hits.load(Ordering::Relaxed),
            misses: self.misses.load(Ordering::Relaxed),
            note_bytes: self.notes.weight(),
            glossary_bytes: self.glossaries.weight(),
        }
    }
}

impl Cache<'_> {
    /// The same, for a request that may forbid notes.
    pub(crate) fn for_request(self, request: &Request) -> Self {
        Cache { keeps: self.keeps && request.uses_cache, ..self }
    }

    /// Whether anything is to be counted in slots. With no room for glossaries nothing is, which gives
    /// tests the general way to compare with.
    pub(crate) fn has_slots(&self) -> bool {
        self.caches.limits.glossary_bytes > 0
    }

    /// A field's glossary, unless so many terms would not fit.
    pub(crate) fn glossary(&self, field: FieldId, terms: usize) -> Option<Loan> {
        let (glossaries, key) = (&self.caches.glossaries, (self.index, field));
        (terms < self.caches.limits.glossary_bytes / TERM_BYTES).then(|| {
            let (glossary, weighed_bytes) = glossaries.get(&key).unwrap_or_default();
            Loan { glossary, weighed_bytes, key, glossaries: glossaries.clone() }
        })
    }
}

type Glossaries = Table<(u64, FieldId), Weighed<Glossary>, ByBytes>;

/// A glossary in use. It grows meanwhile, so it is weighed again when it comes back. If it no longer
/// fits, the next search begins a new one.
pub(crate) struct Loan {
    glossary: Arc<Glossary>,
    weighed_bytes: usize,
    key: (u64, FieldId),
    glossaries: Arc<Glossaries>,
}

impl std::ops::Deref for Loan {
    type Target = Glossary;

    fn deref(&self) -> &Glossary {
        &self.glossary
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let size_bytes = self.glossary.size_bytes();
        if size_bytes.abs_diff(self.weighed_bytes) > self.weighed_bytes / 16 {
            self.glossaries.insert(self.key, (self.glossary.clone(), size_bytes));
        }
    }
}

/// A value, and how many bytes it took when it was put in.
type Weighed<T> = (Arc<T>, usize);

#[derive(Clone)]
struct ByBytes;

impl<K, T: ?Sized> Weighter<K, Weighed<T>> for ByBytes {
    fn weight(&self, _: &K, &(_, size_bytes): &Weighed<T>) -> u64 {
        size_bytes.max(1) as u64
    }
}

fn table<K: Eq + std::hash::Hash, T: ?Sized>(
    entries: usize,
    size_bytes: usize,
    locks: usize,
) -> Table<K, Weighed<T>, ByBytes> {
    let options = (OptionsBuilder::new().shards(locks.max(1)))
        .estimated_items_capacity(entries.max(1))
        .weight_capacity(size_bytes as u64)
        .build()
        .expect("both capacities are given");
    Table::with_options(
        options,
        ByBytes,
        DefaultHashBuilder::default(),
        DefaultLifecycle::default(),
    )
}
