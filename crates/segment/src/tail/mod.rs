//! The newest versions, in memory, searchable from the moment that they are pushed.
//!
//! The tail is a real index, with postings and columns, so searching it costs by the match and not
//! by the row. It only grows, and a doc or an ordinal never changes its meaning. That is why a
//! view needs no copy of it: docs that came later are simply not in the view.
//!
//! One lock guards it all. A waiting appender shuts a gate in front of it, so that a stream of
//! searches cannot starve the writes. That would deadlock a thread which reads twice with an appender
//! arriving in between, so a thread that is already reading any tail goes round the gate.
//!
//! Either side spins for a moment before it sleeps. Most appends are over in tens of microseconds,
//! while a thread that has slept often wakes on a busy core, and waits there for milliseconds.

mod fields;

use std::cell::Cell;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use parking_lot::{RecursiveRwLock, RecursiveRwLockReadGuard, RwLock};
use smallvec::SmallVec;
use snapdex_schema::{Mapping, Row, Value};

use self::fields::{GrowingField, GrowingKeys};
use crate::ids::Doc;
use crate::terms::GrowingTerms;

/// How many rows have their terms looked up together.
const ROWS_AT_ONCE: usize = 3;
/// These take one or two tenths of a millisecond.
const SPINS: u32 = 4000;

/// An append-only part, for one appender and many concurrent readers.
pub struct Tail {
    mapping: Arc<Mapping>,
    gate: RwLock<()>,
    contents: RecursiveRwLock<Contents>,
    len: AtomicU32,
    size_bytes: AtomicUsize,
}

pub(crate) struct Contents {
    pub keys: GrowingKeys,
    pub fields: Vec<GrowingField>,
}

impl Contents {
    /// Takes side by side the cache misses that pushing `rows` would take one by one.
    fn warm(&self, rows: &[&Row]) {
        let mut probes = SmallVec::<[_; 64]>::new();
        for row in rows {
            let fields = self.fields.iter().zip(&row.values);
            fields.for_each(|(field, value)| field.probe(value, &mut probes));
        }
        GrowingTerms::warm(&probes);
    }

    fn push(&mut self, row: &Row) {
        let doc = self.keys.push(&row.key);
        for (place, field) in self.fields.iter_mut().enumerate() {
            field.push(doc, row.values.get(place).unwrap_or(&Value::Null));
        }
    }
}

impl Tail {
    /// An empty tail.
    pub fn new(mapping: Arc<Mapping>) -> Tail {
        let fields =
            mapping.fields.iter().map(|field| GrowingField::new(field.kind, mapping.source));
        let contents =
            Contents { keys: GrowingKeys::new(mapping.key_type), fields: fields.collect() };
        Tail {
            mapping,
            gate: RwLock::new(()),
            contents: RecursiveRwLock::new(contents),
            len: AtomicU32::new(0),
            size_bytes: AtomicUsize::new(0),
        }
    }

    /// Appends a version. It waits for the [`Reader`](crate::Reader)s that are open, so this thread
    /// must hold none. A row that the mapping does not [fit](Mapping::fits) is garbled, but harmless.
    pub fn push(&self, row: &Row) -> Doc {
        self.extend([row])
    }

    /// Appends several versions, and waits only once. They are numbered from the doc returned.
    pub fn extend<'a>(&self, rows: impl IntoIterator<Item = &'a Row>) -> Doc {
        let _shut = self.gate.write();
        let mut contents =
            spin(|| self.contents.try_write()).unwrap_or_else(|| self.contents.write());
        let first = Doc(contents.keys.len());
        let mut rows = rows.into_iter();
        while let few = SmallVec::<[_; ROWS_AT_ONCE]>::from_iter(rows.by_ref().take(ROWS_AT_ONCE))
            && !few.is_empty()
        {
            contents.warm(&few);
            few.iter().for_each(|row| contents.push(row));
        }
        let fields: usize = contents.fields.iter().map(GrowingField::size_bytes).sum();
        self.size_bytes.store(contents.keys.size_bytes() + fields, Ordering::Relaxed);
        self.len.store(contents.keys.len(), Ordering::Release);
        first
    }

    /// How many versions it holds.
    pub fn len(&self) -> u32 {
        self.len.load(Ordering::Acquire)
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes.load(Ordering::Relaxed)
    }

    /// Whether this thread has a reader of any tail open, and so keeps an appender waiting.
    pub fn is_held_by_this_thread() -> bool {
        GUARDS_HELD.get() > 0
    }

    pub(crate) fn mapping(&self) -> &Arc<Mapping> {
        &self.mapping
    }

    pub(crate) fn read(&self) -> Guard<'_> {
        let is_first = GUARDS_HELD.replace(GUARDS_HELD.get() + 1) == 0;
        let _passing =
            is_first.then(|| spin(|| self.gate.try_read()).unwrap_or_else(|| self.gate.read()));
        Guard(self.contents.read())
    }
}

/// Tries for a lock for about as long as it is usually held.
fn spin<T>(attempt: impl Fn() -> Option<T>) -> Option<T> {
    (0..SPINS).find_map(|_| {
        attempt().or_else(|| {
            std::hint::spin_loop();
            None
        })
    })
}

thread_local! {
    static GUARDS_HELD: Cell<usize> = const { Cell::new(0) };
}

/// Keeps appends out for as long as it lives. It cannot leave its thread.
pub(crate) struct Guard<'a>(RecursiveRwLockReadGuard<'a, Contents>);

impl Deref for Guard<'_> {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.0
    }
}

impl Drop for Guard<'_> {
    fn drop(&mut self) {
        GUARDS_HELD.set(GUARDS_HELD.get() - 1);
    }
}
