//! An index's settings and mapping, already checked against its table.

use serde::{Deserialize, Serialize};

use crate::{Key, Row, Value};

/// Everything that `snapdex.create_index` was told. It never changes within a generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexDefinition {
    /// The index's name, which is its table's.
    pub name: String,
    /// How many shards the rows are spread over.
    pub shards: u16,
    /// Copies of each shard beyond the first.
    pub replicas: u16,
    /// The column whose value picks the shard. It need not be mapped.
    pub routing_column: String,
    /// Whether nodes cache the counts of a query, and update them incrementally for later searches.
    pub caches_counts: bool,
    /// What is indexed.
    pub mapping: Mapping,
}

impl IndexDefinition {
    /// A Raft group can have 64 members, and a move needs room for one more than the copies.
    pub const MAX_REPLICAS: u16 = 62;

    /// How many copies each shard should have, given nodes enough. A definition that an earlier
    /// release accepted may ask for more than the limit.
    pub fn copies(&self) -> usize {
        usize::from(self.replicas.min(Self::MAX_REPLICAS)) + 1
    }
}

/// The columns that an index holds, and how.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mapping {
    /// The primary key's column. It may be a field too.
    pub key_column: String,
    /// The primary key's type.
    pub key_type: KeyType,
    /// The mapped columns.
    pub fields: Vec<Field>,
    /// Whether hits can carry `_source`.
    pub source: bool,
    /// The order of versions within a segment. It changes speed, never an answer.
    pub sort: Vec<IndexSort>,
}

/// The type of a primary key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyType {
    /// `bigint`.
    Int,
    /// `text`.
    Text,
}

/// One mapped column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    /// The column's name.
    pub name: String,
    /// How it is indexed.
    pub kind: FieldType,
}

/// A field's index in its mapping, and so in every [`Row`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FieldId(pub u16);

impl FieldId {
    /// The id as an array index.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// How a column is indexed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FieldType {
    /// Split into words, and scored.
    Text,
    /// Matched, sorted and counted whole.
    Keyword {
        /// Whether the column is `text[]`.
        array: bool,
    },
    /// A 64-bit integer.
    Long,
    /// A 32-bit integer.
    Integer,
    /// A 64-bit float.
    Double,
    /// An exact decimal of up to 38 digits.
    ScaledFloat {
        /// The column's digits after the point.
        scale: u8,
        /// As the mapping gave it. It rounds nothing: the column's own digits are indexed.
        scaling_factor: f64,
    },
    /// True or false.
    Boolean,
    /// An instant, to the microsecond.
    Date,
}

/// How the values of a [`FieldType`] are stored. Code that depends only on this needs no change
/// for a new field type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FieldStorage {
    /// Postings of the analysed terms, with frequencies and positions.
    Text,
    /// Postings of whole values, and a column of their ordinals.
    Keyword {
        /// Whether a row can have several values.
        array: bool,
    },
    /// A numeric column of exact integers, in the type's own unit.
    Integer,
    /// A numeric column of doubles.
    Double,
}

/// One key of the order within a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSort {
    /// A field with at most one value a row, and not `text`.
    pub field: FieldId,
    /// Whether the largest value comes first.
    pub descending: bool,
}

impl Mapping {
    /// The field with this id.
    pub fn field(&self, id: FieldId) -> &Field {
        &self.fields[id.index()]
    }

    /// Every field, with its id.
    pub fn iter(&self) -> impl Iterator<Item = (FieldId, &Field)> {
        (0..).map(FieldId).zip(&self.fields)
    }

    /// The id of the field with this name.
    pub fn find(&self, name: &str) -> Option<FieldId> {
        self.iter().find(|(_, field)| field.name == name).map(|(id, _)| id)
    }

    /// Whether `row` has this mapping's key type and a value of the right type for each field.
    pub fn fits(&self, row: &Row) -> bool {
        matches!(
            (self.key_type, &row.key),
            (KeyType::Int, Key::Int(_)) | (KeyType::Text, Key::Text(_))
        ) && row.values.len() == self.fields.len()
            && self.fields.iter().zip(&row.values).all(|(field, value)| field.kind.holds(value))
    }
}

impl FieldType {
    /// The type's name in a mapping.
    pub fn name(self) -> &'static str {
        match self {
            FieldType::Text => "text",
            FieldType::Keyword { .. } => "keyword",
            FieldType::Long => "long",
            FieldType::Integer => "integer",
            FieldType::Double => "double",
            FieldType::ScaledFloat { .. } => "scaled_float",
            FieldType::Boolean => "boolean",
            FieldType::Date => "date",
        }
    }

    /// How the type's values are stored.
    #[inline]
    pub fn storage(self) -> FieldStorage {
        match self {
            FieldType::Text => FieldStorage::Text,
            FieldType::Keyword { array } => FieldStorage::Keyword { array },
            FieldType::Double => FieldStorage::Double,
            FieldType::Long
            | FieldType::Integer
            | FieldType::ScaledFloat { .. }
            | FieldType::Boolean
            | FieldType::Date => FieldStorage::Integer,
        }
    }

    /// Whether the type's values are strings, which have terms, and not numbers.
    #[inline]
    pub fn is_string(self) -> bool {
        matches!(self.storage(), FieldStorage::Text | FieldStorage::Keyword { .. })
    }

    /// How many digits of the stored integer a response prints after the decimal point. A date is
    /// stored in microseconds and printed in milliseconds.
    #[inline]
    pub fn printed_scale(self) -> u8 {
        match self {
            FieldType::ScaledFloat { scale, .. } => scale,
            FieldType::Date => 3,
            FieldType::Text
            | FieldType::Keyword { .. }
            | FieldType::Long
            | FieldType::Integer
            | FieldType::Double
            | FieldType::Boolean => 0,
        }
    }

    fn holds(self, value: &Value) -> bool {
        use FieldType::*;
        match value {
            Value::Null => true,
            Value::Bool(_) => self == Boolean,
            Value::Int(_) => matches!(self, Long | Integer),
            Value::Double(_) => self == Double,
            Value::Decimal(_) => matches!(self, ScaledFloat { .. }),
            Value::Date(_) => self == Date,
            Value::Text(_) => matches!(self, Text | Keyword { array: false }),
            Value::Texts(_) => matches!(self, Keyword { array: true }),
        }
    }
}
