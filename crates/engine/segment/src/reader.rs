//! Everything that a search can ask of a part.
//!
//! Asking for a column costs some nanoseconds and allocates nothing, and what comes back is a small
//! `Copy` value to keep for the length of a loop. Asking a field for what its type does not have
//! gives a column of NULLs, or no terms.

use snapdex_schema::{FieldId, FieldType, Key, Mapping, Row, Value};

use crate::cells::{Cells, Kind};
use crate::column::{Keys, Keywords, Lengths, Numbers, Stored, ZoneMap};
use crate::ids::Doc;
use crate::segment::Segment;
use crate::tail::Tail;
use crate::terms::{Bands, Terms};

/// An open part. It holds no lock, and every reader of one [`Part`](crate::Part) sees the same.
pub struct Reader<'a> {
    mapping: &'a Mapping,
    source: Source<'a>,
}

enum Source<'a> {
    Tail(&'a Tail),
    Segment(&'a Segment),
}

impl<'a> Reader<'a> {
    pub(crate) fn of_tail(tail: &'a Tail) -> Self {
        Reader { mapping: tail.mapping(), source: Source::Tail(tail) }
    }

    pub(crate) fn of_segment(segment: &'a Segment) -> Self {
        Reader { mapping: segment.mapping(), source: Source::Segment(segment) }
    }

    /// How many docs there are.
    pub fn len(&self) -> u32 {
        match &self.source {
            Source::Tail(tail) => tail.len(),
            Source::Segment(segment) => segment.len(),
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether docs are in the order of the mapping's `sort` (NULLs last, and by their numbers or
    /// bytes), and then of their keys. A segment's are, and a tail's are not.
    pub fn is_sorted(&self) -> bool {
        matches!(self.source, Source::Segment(_))
    }

    /// The terms and postings of a text or keyword field.
    pub fn terms(&self, field: FieldId) -> Terms<'_> {
        match &self.source {
            _ if is_numeric(self.kind(field)) => Terms::none(),
            Source::Tail(tail) => tail.field(field).terms(),
            Source::Segment(segment) => segment.terms(field),
        }
    }

    /// The lengths of a text or keyword field.
    pub fn lengths(&self, field: FieldId) -> Lengths<'_> {
        match &self.source {
            _ if is_numeric(self.kind(field)) => Lengths::default(),
            Source::Tail(tail) => tail.field(field).lengths(),
            Source::Segment(segment) => segment.lengths(field),
        }
    }

    /// The values of a keyword field.
    pub fn keywords(&self, field: FieldId) -> Keywords<'_> {
        match &self.source {
            _ if !matches!(self.kind(field), FieldType::Keyword { .. }) => Keywords::none(),
            Source::Tail(tail) => tail.field(field).keywords(),
            Source::Segment(segment) => segment.keywords(field),
        }
    }

    /// The bounds of a keyword field's ordinals in each zone. Only a segment keeps them.
    pub fn ordinal_zone_map(&self, field: FieldId) -> Option<ZoneMap<'_>> {
        if let Source::Segment(it) = &self.source { it.ordinal_zone_map(field) } else { None }
    }

    /// The values of any other field.
    pub fn numbers(&self, field: FieldId) -> Numbers<'_> {
        match &self.source {
            _ if !is_numeric(self.kind(field)) => Numbers::default(),
            Source::Tail(tail) => tail.field(field).numbers(),
            Source::Segment(segment) => segment.numbers(field),
        }
    }

    /// A numeric field's docs by value, if the part lists them.
    pub fn bands(&self, field: FieldId) -> Option<Bands<'_>> {
        if let Source::Segment(segment) = &self.source { segment.bands(field) } else { None }
    }

    /// The primary keys.
    pub fn keys(&self) -> Keys<'_> {
        match &self.source {
            Source::Tail(tail) => tail.keys(),
            Source::Segment(segment) => segment.keys(),
        }
    }

    /// Visits every doc with this key, in no particular order.
    pub fn find(&self, key: &Key, each: impl FnMut(Doc)) {
        match &self.source {
            Source::Tail(tail) => tail.find(key.into()).for_each(each),
            Source::Segment(segment) => segment.find(key.into(), each),
        }
    }

    /// Starts on the cache miss that [finding](Self::find) `key` will begin with.
    pub fn warm(&self, key: &Key) {
        if let Source::Segment(segment) = &self.source {
            segment.warm(key);
        }
    }

    /// The row that was pushed. If the mapping has no `source`, its text fields are NULL.
    pub fn row(&self, doc: Doc) -> Row {
        let values = self.mapping.iter().map(|(field, _)| self.value(field, doc)).collect();
        Row { key: self.keys().get(doc).to_key(), values }
    }

    /// One value of [`row`](Self::row).
    pub fn value(&self, field: FieldId, doc: Doc) -> Value {
        self.cells(field).value(doc)
    }

    /// A field's values as they were written.
    pub fn cells(&self, field: FieldId) -> Cells<'_> {
        Cells(match self.kind(field) {
            FieldType::Text if self.mapping.source => {
                Kind::Text(self.lengths(field), self.stored(field))
            }
            FieldType::Text => Kind::Text(Lengths::default(), Stored::default()),
            FieldType::Keyword { array: false } => {
                Kind::Keyword(self.keywords(field), self.terms(field))
            }
            FieldType::Keyword { array: true } => {
                Kind::Array(self.lengths(field), self.keywords(field), self.terms(field))
            }
            kind @ (FieldType::Long
            | FieldType::Integer
            | FieldType::Double
            | FieldType::ScaledFloat { .. }
            | FieldType::Boolean
            | FieldType::Date) => Kind::Numbers(self.numbers(field), kind),
        })
    }

    pub(crate) fn stored(&self, field: FieldId) -> Stored<'_> {
        match &self.source {
            Source::Tail(tail) => tail.field(field).stored(),
            Source::Segment(segment) => segment.stored(field),
        }
    }

    /// The fields that have terms.
    pub(crate) fn term_fields(&self) -> impl Iterator<Item = FieldId> {
        self.mapping.iter().filter(|(_, field)| !is_numeric(field.kind)).map(|(id, _)| id)
    }

    fn kind(&self, field: FieldId) -> FieldType {
        self.mapping.field(field).kind
    }
}

fn is_numeric(kind: FieldType) -> bool {
    !matches!(kind, FieldType::Text | FieldType::Keyword { .. })
}
