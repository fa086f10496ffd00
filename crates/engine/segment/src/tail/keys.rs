//! The tail's primary keys, and a chain from each key's newest doc back through its older ones.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use snapdex_schema::{Key, PrimaryKey};

use super::append_vec::{AppendVec, Appender, ReclamationEpoch};
use super::columns::{GrowingInts, GrowingStringArray};
use super::hash_table::AtomicHashTable;
use crate::column::{KeyColumn, KeyRef};
use crate::ids::Doc;

pub(super) struct GrowingKeys {
    column: GrowingKeyColumn,
    hasher: RandomState,
    /// For each doc, the one before it with the same key.
    older: AppendVec<Option<Doc>>,
}

enum GrowingKeyColumn {
    Int(GrowingInts<8>),
    Text(GrowingStringArray),
}

impl GrowingKeys {
    pub fn new(key: &PrimaryKey) -> Self {
        let column = match key.is_integer() {
            true => GrowingKeyColumn::Int(GrowingInts::default()),
            false => GrowingKeyColumn::Text(GrowingStringArray::default()),
        };
        GrowingKeys { column, hasher: RandomState::default(), older: AppendVec::default() }
    }

    /// Adds the key of the next doc, which becomes that key's entry in `newest`.
    pub fn push(&self, newest: &mut AtomicHashTable, doc: Doc, key: &Key, appender: &mut Appender) {
        match (&self.column, key) {
            (GrowingKeyColumn::Int(ints), Key::Int(key)) => ints.push(*key, appender),
            (GrowingKeyColumn::Text(texts), Key::Text(key)) => texts.push(key.as_bytes(), appender),
            (GrowingKeyColumn::Int(ints), Key::Text(_)) => ints.push(0, appender),
            (GrowingKeyColumn::Text(texts), Key::Int(_)) => texts.push(b"", appender),
        }
        let key =
            self.keys(doc.index() + 1, appender.epoch()).get(doc).expect("a tail reads no file");
        let older = self.newest_doc(newest, key, appender.epoch());
        self.older.push(older, appender);
        newest.insert(self.hash(key), doc.0, |other| Some(Doc(other)) == older);
    }

    /// How many docs there are by now.
    pub fn len(&self, epoch: &ReclamationEpoch) -> usize {
        self.older.read(epoch).len()
    }

    /// The keys of the first `docs` docs.
    #[inline]
    pub fn keys<'a>(&'a self, docs: usize, epoch: &'a ReclamationEpoch) -> KeyColumn<'a> {
        match &self.column {
            GrowingKeyColumn::Int(ints) => KeyColumn::ints(ints.ints(docs, epoch), None),
            GrowingKeyColumn::Text(texts) => KeyColumn::texts(texts.strings(docs, epoch)),
        }
    }

    /// The docs with this key, newest first. They may begin with docs that are newer than `newest`.
    pub fn find<'a>(
        &'a self,
        newest: &AtomicHashTable,
        key: KeyRef<'_>,
        epoch: &'a ReclamationEpoch,
    ) -> impl Iterator<Item = Doc> + use<'a> {
        let first = self.newest_doc(newest, key, epoch);
        // This is read after the table, so it reaches as far as any doc that was found there.
        let older = self.older.read(epoch);
        std::iter::successors(first, |doc| older[doc.index()])
    }

    fn newest_doc(
        &self,
        newest: &AtomicHashTable,
        key: KeyRef<'_>,
        epoch: &ReclamationEpoch,
    ) -> Option<Doc> {
        let has_key = |doc: u32| self.keys(doc as usize + 1, epoch).get(Doc(doc)) == Ok(key);
        newest.find(self.hash(key), has_key).map(Doc)
    }

    fn hash(&self, key: KeyRef<'_>) -> u32 {
        self.hasher.hash_one(key) as u32
    }
}
