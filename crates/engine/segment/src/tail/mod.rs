//! The tail: an in-memory part with the newest versions, which are searchable as soon as they are
//! pushed.
//!
//! The tail is a real index, with postings and columns, so the cost of a search depends on its
//! matches and not on the number of rows. The tail only grows, and a doc or an ordinal never
//! changes its meaning.
//!
//! A [`Tail`] value is one *state* of it, and never changes unless its owner appends through it.
//! Its length, its columns' widths and bounds, its terms and their postings are all fixed, so a
//! search that asks twice gets the same answer twice. Yet states share nearly all of their memory:
//!
//! ```text
//!   an older state ─────────────┐         ┌── the newest state
//!                               ▼         ▼
//!   arrays, shared by all    ▪▪▪▪▪▪▪▪▪▪▪▪▪▪░░░░ ◄── the appender writes only here
//! ```
//!
//! This is the single-writer design of Twitter's Earlybird (Busch et al., ICDE 2012). The arrays
//! are [append-only](append_vec), and each state has its own copy of the few values that a later
//! row could change. Readers take no lock and write nothing, so appends and searches never wait for
//! each other.

mod append_vec;
mod block_join;
mod columns;
mod fields;
mod hash_table;
mod keys;
mod terms;

use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;
use snapdex_schema::{Document, FieldId, FieldStorage, Mapping, NestedId, Row, Scope};

use self::append_vec::{Appender, ReclamationEpoch};
use self::block_join::GrowingBlockJoin;
use self::fields::{GrowingField, TailField, TailFieldSummary};
use self::hash_table::AtomicHashTable;
use self::keys::GrowingKeys;
pub(crate) use self::terms::TailTerms;
use self::terms::TermPrefetch;
use crate::column::{BlockJoin, KeyColumn, KeyRef};
use crate::ids::Doc;

/// How many rows have their terms looked up together.
const ROWS_AT_ONCE: usize = 3;

/// One fixed state of an append-only part. Appending through a clone does not change it.
#[derive(Clone)]
pub struct Tail {
    shared: Arc<SharedTailArrays>,
    contents: TailContents,
    epoch: Arc<ReclamationEpoch>,
}

/// What all the states of one tail have in common.
pub(crate) struct SharedTailArrays {
    mapping: Arc<Mapping>,
    keys: GrowingKeys,
    fields: Vec<GrowingField>,
    joins: Vec<GrowingBlockJoin>,
    /// The newest state. Only appenders take this lock, and it makes sure that there is one at a
    /// time.
    newest: Mutex<(TailContents, Arc<ReclamationEpoch>)>,
}

/// How much of the shared arrays a state has, and what is true of that much.
#[derive(Clone)]
struct TailContents {
    docs: u32,
    /// How many children there are at each nested path.
    children: Vec<u32>,
    /// Each key's newest doc.
    keys: AtomicHashTable,
    fields: Vec<TailFieldSummary>,
    array_bytes: usize,
}

impl Tail {
    /// An empty tail.
    pub fn new(mapping: Arc<Mapping>) -> Tail {
        let fields = vec![TailFieldSummary::default(); mapping.fields.len()];
        let contents = TailContents {
            docs: 0,
            children: vec![0; mapping.nested.len()],
            keys: AtomicHashTable::default(),
            fields,
            array_bytes: 0,
        };
        let epoch = Arc::<ReclamationEpoch>::default();
        let fields = mapping.iter().map(|(id, _)| GrowingField::new(&mapping, id));
        let shared = SharedTailArrays {
            keys: GrowingKeys::new(&mapping.key),
            fields: fields.collect(),
            joins: mapping.paths().map(|_| GrowingBlockJoin::default()).collect(),
            newest: Mutex::new((contents.clone(), epoch.clone())),
            mapping,
        };
        Tail { shared: Arc::new(shared), contents, epoch }
    }

    /// Appends a version. A row that the mapping does not [fit](Mapping::fits) is garbled, but
    /// harmless.
    pub fn push(&mut self, row: &Row) -> Doc {
        self.extend([row])
    }

    /// Appends several versions, which are numbered from the doc returned. This becomes the tail's
    /// newest state, so it also gains whatever was appended through its clones.
    pub fn extend<'a>(&mut self, rows: impl IntoIterator<Item = &'a Row>) -> Doc {
        let first;
        (first, *self) = self.extended(rows);
        first
    }

    /// Appends versions, and returns the first one's doc and the new state.
    pub(crate) fn extended<'a>(&self, rows: impl IntoIterator<Item = &'a Row>) -> (Doc, Tail) {
        let mut newest = self.shared.newest.lock();
        let (contents, epoch) = &mut *newest;
        let first = Doc(contents.docs);
        let mut appender = Appender::new(epoch);
        let mut rows = rows.into_iter();
        while let few = SmallVec::<[_; ROWS_AT_ONCE]>::from_iter(rows.by_ref().take(ROWS_AT_ONCE))
            && !few.is_empty()
        {
            self.shared.prefetch(contents, &few, appender.epoch());
            few.iter().for_each(|row| self.shared.push(contents, row, &mut appender));
        }
        contents.array_bytes += appender.added_bytes();
        if let Some(next) = appender.finish() {
            *epoch = next;
        }
        (
            first,
            Tail { shared: self.shared.clone(), contents: contents.clone(), epoch: epoch.clone() },
        )
    }

    /// How many versions it holds.
    #[inline]
    pub fn len(&self) -> u32 {
        self.contents.docs
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        let TailContents { keys, fields, array_bytes, .. } = &self.contents;
        array_bytes
            + keys.size_bytes()
            + fields.iter().map(TailFieldSummary::size_bytes).sum::<usize>()
    }

    /// What identifies the tail, whichever state this is.
    pub(crate) fn shared(&self) -> &Arc<SharedTailArrays> {
        &self.shared
    }

    pub(crate) fn mapping(&self) -> &Arc<Mapping> {
        &self.shared.mapping
    }

    #[inline]
    pub(crate) fn field(&self, field: FieldId) -> TailField<'_> {
        let state = &self.contents.fields[field.index()];
        let docs = self.len_in(self.shared.mapping.field(field).scope);
        self.shared.fields[field.index()].at(state, docs, &self.epoch)
    }

    #[inline]
    pub(crate) fn len_in(&self, scope: Scope) -> u32 {
        scope.map_or(self.len(), |path| self.contents.children[path.index()])
    }

    pub(crate) fn join(&self, path: NestedId) -> BlockJoin<'_> {
        self.shared.joins[path.index()].at(self.len(), self.len_in(Some(path)), &self.epoch)
    }

    #[inline]
    pub(crate) fn keys(&self) -> KeyColumn<'_> {
        self.shared.keys.keys(self.len() as usize, &self.epoch)
    }

    /// The docs with this key, newest first.
    pub(crate) fn find(&self, key: KeyRef<'_>) -> impl Iterator<Item = Doc> {
        let docs = self.shared.keys.find(&self.contents.keys, key, &self.epoch);
        docs.skip_while(|doc| doc.0 >= self.len())
    }

    /// Whether only a later state has this doc.
    pub(crate) fn is_before(&self, doc: Doc) -> bool {
        (self.len() as usize..self.shared.keys.len(&self.epoch)).contains(&doc.index())
    }
}

impl SharedTailArrays {
    /// Prefetches what pushing `rows` will read, so that the cache misses overlap.
    fn prefetch(&self, contents: &TailContents, rows: &[&Row], epoch: &ReclamationEpoch) {
        let mut probes = SmallVec::<[_; 64]>::new();
        for row in rows {
            let fields = self.fields.iter().zip(&contents.fields).zip(&self.mapping.fields);
            for ((field, state), mapped) in fields {
                if let Some(value) = mapped.whole_column().and_then(|it| row.values.get(it.index()))
                {
                    field.at(state, contents.docs, epoch).probe(value, &mut probes);
                }
            }
        }
        TermPrefetch::prefetch(&probes);
    }

    fn push(&self, contents: &mut TailContents, row: &Row, appender: &mut Appender) {
        let doc = Doc(contents.docs);
        self.keys.push(&mut contents.keys, doc, &row.key, appender);
        let document = Document::new(&self.mapping, row);
        self.push_fields(&mut contents.fields, doc, &document, appender);
        for (path, children) in self.mapping.paths().zip(&mut contents.children) {
            for child in document.children(path) {
                self.push_fields(&mut contents.fields, Doc(*children), &child, appender);
                *children += 1;
            }
            self.joins[path.index()].push(doc, *children, appender);
        }
        contents.docs += 1;
    }

    fn push_fields(
        &self,
        states: &mut [TailFieldSummary],
        doc: Doc,
        document: &Document,
        appender: &mut Appender,
    ) {
        let scope = document.scope();
        for ((id, mapped), (field, state)) in
            self.mapping.iter().zip(self.fields.iter().zip(states))
        {
            if mapped.is_token_counter() || mapped.scope != scope {
                continue;
            }
            if mapped.storage() == FieldStorage::Vector {
                field.push_vector(state, document.vector(id).as_deref(), appender);
                continue;
            }
            let tokens = field.push(state, doc, &document.values(id), appender);
            if let Some(counter) = mapped.options.token_counter {
                self.fields[counter.index()].push_count(tokens, appender);
            }
        }
    }
}
