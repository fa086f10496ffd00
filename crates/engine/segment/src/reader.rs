//! Read access to a part, like Lucene's `LeafReader`.
//!
//! Opening a column costs a few nanoseconds and allocates nothing. The result is a small `Copy`
//! value to keep for the length of a loop. Opening a structure that the field's type does not have
//! gives a column of NULLs, or an empty dictionary.
//!
//! Any read of a segment may have to go to the disk, and so may fail. A slice that a read returns,
//! such as a term's text or postings, keeps its blocks in memory until the reader is dropped. So a
//! reader is for one piece of work, and what reads a great many texts has them lent to a function.

use snapdex_schema::{
    ColumnId, FieldId, FieldStorage, FieldType, Key, Mapping, NestedId, Row, Scope, Value,
};

use crate::block_cache::{BlockSet, Priority};
use crate::column::{
    BlockJoin, KeyColumn, KeywordColumn, LengthColumn, NumberLists, NumericColumn, StoredText,
    VectorColumn, ZoneMap,
};
use crate::error::ReadError;
use crate::field_values::{FieldValueReader, TermTexts, ValueStorage};
use crate::ids::Doc;
use crate::segment::{Segment, SegmentReader};
use crate::tail::Tail;
use crate::terms::{RangePostings, TermDictionary};

/// An open part. It holds no lock, and every reader of one [`Part`](crate::Part) sees the same.
pub struct PartReader<'a> {
    mapping: &'a Mapping,
    source: PartRef<'a>,
    scope: Scope,
    /// If it reads rows, a reader for each nested path.
    children: Vec<PartReader<'a>>,
}

enum PartRef<'a> {
    Tail(&'a Tail),
    Segment(SegmentReader<'a>),
}

impl<'a> PartReader<'a> {
    pub(crate) fn of_tail(tail: &'a Tail, scope: Scope) -> Self {
        PartReader {
            mapping: tail.mapping(),
            source: PartRef::Tail(tail),
            scope,
            children: Vec::new(),
        }
    }

    #[inline]
    pub(crate) fn of_segment(segment: &'a Segment, scope: Scope, max_priority: Priority) -> Self {
        let source = PartRef::Segment(SegmentReader::new(segment, max_priority));
        PartReader { mapping: segment.mapping(), source, scope, children: Vec::new() }
    }

    #[inline]
    pub(crate) fn with_children(self, children: Vec<PartReader<'a>>) -> Self {
        PartReader { children, ..self }
    }

    /// The reader whose docs are the children at a path. This one must read rows. Either can open
    /// any field, whose docs are always those of the field's own scope.
    pub fn children(&self, path: NestedId) -> &PartReader<'a> {
        &self.children[path.index()]
    }

    /// Which children at a path belong to which row.
    pub fn join(&self, path: NestedId) -> BlockJoin<'_> {
        match &self.source {
            PartRef::Tail(tail) => tail.join(path),
            PartRef::Segment(segment) => segment.join(path),
        }
    }

    /// How many docs there are.
    pub fn len(&self) -> u32 {
        match &self.source {
            PartRef::Tail(tail) => tail.len_in(self.scope),
            PartRef::Segment(reader) => reader.segment.len_in(self.scope),
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether docs are in the order of the mapping's `sort` (NULLs last, and by their numbers or
    /// bytes), and then of their keys. A segment's are, and a tail's are not.
    pub fn is_sorted(&self) -> bool {
        matches!(self.source, PartRef::Segment(_))
    }

    /// The terms and postings of a text or keyword field.
    pub fn terms(&self, field: FieldId) -> TermDictionary<'_> {
        match &self.source {
            _ if !self.has_terms(field) => TermDictionary::none(),
            PartRef::Tail(tail) => TermDictionary::growing(tail.field(field).terms()),
            PartRef::Segment(segment) => segment.terms(field),
        }
    }

    /// The lengths of a text or keyword field.
    pub fn lengths(&self, field: FieldId) -> LengthColumn<'_> {
        match &self.source {
            _ if !self.has_terms(field) => LengthColumn::default(),
            PartRef::Tail(tail) => tail.field(field).lengths(),
            PartRef::Segment(segment) => segment.lengths(field),
        }
    }

    /// The values of a keyword field.
    pub fn keywords(&self, field: FieldId) -> KeywordColumn<'_> {
        match &self.source {
            _ if !matches!(self.mapping.field(field).storage(), FieldStorage::Keyword { .. }) => {
                KeywordColumn::none()
            }
            PartRef::Tail(tail) => tail.field(field).keywords(),
            PartRef::Segment(segment) => segment.keywords(field),
        }
    }

    /// The bounds of a keyword field's ordinals in each zone. Only a segment keeps them.
    pub fn ordinal_zone_map(&self, field: FieldId) -> Option<ZoneMap<'_>> {
        if let PartRef::Segment(it) = &self.source { it.ordinal_zone_map(field) } else { None }
    }

    /// Whether a doc of this part may have several values in a field.
    pub fn has_lists(&self, field: FieldId) -> bool {
        let mapped = self.mapping.field(field);
        mapped.is_multi_valued
            && match &self.source {
                _ if mapped.kind.is_string() => self.keywords(field).is_array(),
                PartRef::Tail(tail) => tail.field(field).has_lists(),
                PartRef::Segment(segment) => !segment.has_numbers(field),
            }
    }

    /// The values of a field of numbers, if it [has lists](Self::has_lists) in this part.
    pub fn number_lists(&self, field: FieldId) -> Option<NumberLists<'_>> {
        let open = || NumberLists { keywords: self.keywords(field), terms: self.terms(field) };
        (self.mapping.field(field).is_number_list() && self.has_lists(field)).then(open)
    }

    /// The values of any other field.
    pub fn numbers(&self, field: FieldId) -> NumericColumn<'_> {
        match &self.source {
            _ if self.kind(field).is_string() || self.has_lists(field) => NumericColumn::default(),
            PartRef::Tail(tail) => tail.field(field).numbers(),
            PartRef::Segment(segment) => segment.numbers(field),
        }
    }

    /// The values of a field, which must be a `knn_vector`.
    pub fn vectors(&self, field: FieldId) -> VectorColumn<'_> {
        match &self.source {
            PartRef::Tail(tail) => tail.field(field).vectors(),
            PartRef::Segment(segment) => segment.vectors(field),
        }
    }

    /// A numeric field's range postings, if the part has them.
    pub fn bands(&self, field: FieldId) -> Option<RangePostings<'_>> {
        if let PartRef::Segment(segment) = &self.source { segment.bands(field) } else { None }
    }

    /// The primary keys.
    pub fn keys(&self) -> KeyColumn<'_> {
        match &self.source {
            PartRef::Tail(tail) => tail.keys(),
            PartRef::Segment(segment) => segment.keys(),
        }
    }

    /// Visits every doc with this key, in no particular order.
    pub fn find(&self, key: &Key, each: impl FnMut(Doc)) -> Result<(), ReadError> {
        let key = key.into();
        match &self.source {
            PartRef::Tail(tail) => tail.find(key).for_each(each),
            PartRef::Segment(segment) => {
                let has_key = |doc| segment.keys().with(doc, |other| other == key);
                segment.key_table().find(key, has_key, each)?;
            }
        }
        Ok(())
    }

    /// Fetches together what [finding](Self::find) each of some keys will read first.
    pub fn prefetch_keys<'k>(&self, keys: impl Iterator<Item = &'k Key>) -> Result<(), ReadError> {
        let PartRef::Segment(segment) = &self.source else { return Ok(()) };
        let table = segment.key_table();
        let mut blocks = BlockSet::default();
        keys.for_each(|key| table.prefetch(key.into(), &mut blocks));
        blocks.load()
    }

    /// Fetches together the keys of some docs, if any may have to be loaded.
    pub fn prefetch_keys_of(&self, docs: impl Iterator<Item = Doc>) -> Result<(), ReadError> {
        let mut blocks = BlockSet::default();
        if let PartRef::Segment(segment) = &self.source
            && segment.is_paged()
        {
            let keys = segment.keys();
            docs.for_each(|doc| keys.prefetch(doc, &mut blocks));
        }
        blocks.load()
    }

    /// The row that was pushed. A column that no field stores is NULL, and one that is stored only
    /// for `_source` is its JSON text.
    pub fn row(&self, doc: Doc) -> Result<Row, ReadError> {
        let value = |column| self.mapping.source_field(column).map(|field| self.value(field, doc));
        let columns = (0..self.mapping.columns.len() as u16).map(ColumnId);
        let values = columns.map(|column| value(column).unwrap_or(Ok(Value::Null)));
        Ok(Row { key: self.keys().key(doc)?, values: values.collect::<Result<_, _>>()? })
    }

    /// One doc's value in a field.
    pub fn value(&self, field: FieldId, doc: Doc) -> Result<Value, ReadError> {
        self.cells(field).value(doc)
    }

    /// A field's values as they were written.
    pub fn cells(&self, field: FieldId) -> FieldValueReader<'_> {
        FieldValueReader(match self.mapping.field(field).storage() {
            FieldStorage::Text if self.mapping.stores_text(field) => {
                ValueStorage::Text(self.lengths(field), self.stored(field))
            }
            FieldStorage::Text | FieldStorage::Vector => {
                ValueStorage::Text(LengthColumn::default(), StoredText::default())
            }
            FieldStorage::Keyword { array: false } => {
                ValueStorage::Keyword(self.keywords(field), self.term_texts(field))
            }
            FieldStorage::Keyword { array: true } => ValueStorage::Array(
                self.lengths(field),
                self.keywords(field),
                self.term_texts(field),
            ),
            FieldStorage::Integer | FieldStorage::Double => {
                ValueStorage::Numbers(self.numbers(field), self.kind(field))
            }
        })
    }

    fn term_texts(&self, field: FieldId) -> TermTexts<'_> {
        match &self.source {
            PartRef::Tail(tail) => {
                let terms = tail.field(field).terms();
                TermTexts { len: terms.len(), texts: terms.texts() }
            }
            PartRef::Segment(segment) => segment.term_texts(field),
        }
    }

    pub(crate) fn stored(&self, field: FieldId) -> StoredText<'_> {
        match &self.source {
            PartRef::Tail(tail) => tail.field(field).stored(),
            PartRef::Segment(segment) => segment.stored(field),
        }
    }

    /// The fields that have terms.
    pub(crate) fn term_fields(&self) -> impl Iterator<Item = FieldId> {
        self.mapping.fields_in(self.scope).filter(|&id| self.has_terms(id))
    }

    fn has_terms(&self, field: FieldId) -> bool {
        let field = self.mapping.field(field);
        field.kind.is_string() || field.is_multi_valued
    }

    fn kind(&self, field: FieldId) -> FieldType {
        self.mapping.field(field).kind
    }
}
