//! A field: where its values come from, their type, and how they are stored.

use serde::{Deserialize, Serialize};

use crate::{Column, ColumnId, ColumnType, Scope, VectorType};

/// Something that a request can search, sort or aggregate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    /// Its whole name, such as `title.keyword` or `attrs.colour`.
    pub name: String,
    /// The type of its values.
    pub kind: FieldType,
    /// Where its values come from, in order.
    pub origins: Vec<Origin>,
    /// The nested path that it is under, if any. What is said of a row then holds for each child.
    pub scope: Scope,
    /// Whether a row can have several values.
    pub is_multi_valued: bool,
    /// Whether `_source` reads the field's column back from it. [`Mapping::new`](crate::Mapping::new)
    /// decides.
    pub is_source: bool,
    /// What else the mapping says about it.
    pub options: FieldOptions,
}

/// A place in a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The column.
    pub column: ColumnId,
    /// The names that lead into a JSON value, joined by dots. It is empty for the whole value.
    pub path: String,
}

/// A field's index in its mapping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FieldId(pub u16);

/// The type of a field's values.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FieldType {
    /// Split into words, and scored.
    Text,
    /// Matched, sorted and counted whole.
    Keyword,
    /// A 64-bit integer.
    Long,
    /// A 32-bit integer.
    Integer,
    /// A 16-bit integer.
    Short,
    /// A 64-bit float.
    Double,
    /// A 32-bit float. It is stored and printed as the double that equals it.
    Float,
    /// An exact decimal of up to 38 digits.
    ScaledFloat {
        /// The digits after the point.
        scale: u8,
        /// As the mapping gave it. Only `scale` rounds. If the column declares its digits, those are indexed.
        scaling_factor: f64,
    },
    /// True or false.
    Boolean,
    /// An instant, to the microsecond.
    Date,
    /// The JSON text of a column that no other field holds unchanged. It is stored as a text without
    /// words, and no request can name it. One with no origin is a
    /// [token counter](FieldOptions::token_counter).
    Source,
    /// A [place](crate::GeoPoint), stored as one integer.
    GeoPoint,
    /// A fixed number of 32-bit floats.
    Vector(VectorType),
}

/// The options of a field, besides its type.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FieldOptions {
    /// The name of the analyser that makes a text's terms.
    pub analyzer: Option<String>,
    /// That of the analyser for a query's text.
    pub search_analyzer: Option<String>,
    /// That of the analyser for a phrase.
    pub search_quote_analyzer: Option<String>,
    /// The positions between two texts of a row, if not the analyser's.
    pub position_gap: Option<u32>,
    /// If the analyser stacks tokens, a row's length leaves those out and BM25's mean length does
    /// not. This later, hidden field then has the count of all of them as its length.
    pub token_counter: Option<FieldId>,
    /// In a `search_as_you_type` field, how many words each term has: 1 in the field itself, and 2 to
    /// 4 in the fields that follow it. In any other field it is 0.
    pub shingle_size: u8,
    /// How a date is written inside JSON, and in requests unless they say otherwise.
    pub format: Option<String>,
    /// The name of the normalizer of a keyword.
    pub normalizer: Option<String>,
    /// A keyword with more UTF-16 units is left out.
    pub ignore_above: Option<u32>,
    /// `"index": false`. A text then has no terms. Other types can still be searched.
    pub is_unindexed: bool,
    /// `"norms": false` on a text. It is allowed only where a row's length moves no score anyway.
    pub omits_norms: bool,
    /// Whether `stored_fields` shows it.
    pub is_stored: bool,
    /// The fields that also have this one's origins.
    pub copy_to: Vec<String>,
    /// Whether the mapping says that the field may ignore its column's collation.
    pub is_bytewise: bool,
    /// The name under which the settings have `bm25`.
    pub similarity: Option<String>,
    /// How it is scored.
    pub bm25: Bm25Parameters,
}

/// The parameters of BM25.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bm25Parameters {
    /// How slowly the score levels off as a term is repeated.
    pub k1: f32,
    /// How much a row's length matters.
    pub b: f32,
}

impl Default for Bm25Parameters {
    fn default() -> Self {
        Bm25Parameters { k1: 1.2, b: 0.75 }
    }
}

impl Bm25Parameters {
    /// Whether they are within the ranges for which the bounds on scores hold.
    pub fn is_valid(self) -> bool {
        let is_within = |value: f32, most| value.is_sign_positive() && value <= most;
        is_within(self.k1, 1000.0) && is_within(self.b, 1.0)
    }
}

/// How a field's values are stored. Code that depends only on this needs no change for a new field
/// type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FieldStorage {
    /// Postings of the analysed terms, with frequencies and positions.
    Text,
    /// Postings of whole values, and a column of their ordinals. A row's several numbers are stored
    /// so too, each as a [packed](crate::packing) term.
    Keyword {
        /// Whether a row can have several values.
        array: bool,
    },
    /// A numeric column of exact integers, in the type's own unit.
    Integer,
    /// At most one vector for each row.
    Vector,
    /// A numeric column of doubles.
    Double,
}

impl FieldId {
    /// The id as an array index.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl Origin {
    /// The whole of a column.
    pub fn of(column: ColumnId) -> Origin {
        Origin { column, path: String::new() }
    }
}

impl Field {
    /// A field with one value in each row, default options, and no origin yet.
    pub fn new(name: impl Into<String>, kind: FieldType) -> Field {
        Field {
            name: name.into(),
            kind,
            origins: Vec::new(),
            scope: None,
            is_multi_valued: false,
            is_source: false,
            options: FieldOptions::default(),
        }
    }

    /// The same, with several values in a row.
    pub fn multi_valued(self) -> Field {
        Field { is_multi_valued: true, ..self }
    }

    /// How its values are stored.
    #[inline]
    pub fn storage(&self) -> FieldStorage {
        match self.kind {
            FieldType::Text | FieldType::Source => FieldStorage::Text,
            _ if self.is_multi_valued => FieldStorage::Keyword { array: true },
            FieldType::Keyword => FieldStorage::Keyword { array: false },
            FieldType::Vector(_) => FieldStorage::Vector,
            FieldType::Double | FieldType::Float => FieldStorage::Double,
            FieldType::Long
            | FieldType::Integer
            | FieldType::Short
            | FieldType::ScaledFloat { .. }
            | FieldType::Boolean
            | FieldType::GeoPoint
            | FieldType::Date => FieldStorage::Integer,
        }
    }

    /// Whether it only [counts the tokens](FieldOptions::token_counter) of another field.
    #[inline]
    pub fn is_token_counter(&self) -> bool {
        self.kind == FieldType::Source && self.origins.is_empty()
    }

    /// Whether a row can have several numbers in it.
    #[inline]
    pub fn is_number_list(&self) -> bool {
        self.is_multi_valued && !self.kind.is_string()
    }

    /// The column that it reads, if it reads the whole of one and nothing else.
    #[inline]
    pub fn whole_column(&self) -> Option<ColumnId> {
        match self.origins.as_slice() {
            [Origin { column, path }] if path.is_empty() => Some(*column),
            _ => None,
        }
    }

    /// A field that holds nothing, and says that `_source` leaves out the members at this origin.
    pub fn hidden_member(pattern: &str, origin: Origin) -> Field {
        assert!(!origin.path.is_empty(), "a whole column is not a member");
        Field { origins: vec![origin], ..Field::new(pattern, FieldType::Source) }
    }

    pub(crate) fn is_hidden_member(&self) -> bool {
        self.kind == FieldType::Source && self.origins.iter().any(|it| !it.path.is_empty())
    }

    /// Whether any of its values come from a `json` or `jsonb` column.
    pub(crate) fn reads_json(&self, columns: &[Column]) -> bool {
        self.origins
            .iter()
            .any(|it| columns.get(it.column.index()).is_some_and(|it| it.kind.is_json()))
    }

    /// Whether it makes values of its type from whatever JSON holds, and leaves out the rest.
    pub(crate) fn coerces(&self, columns: &[Column]) -> bool {
        !matches!(self.kind, FieldType::Source | FieldType::Vector(_)) && self.reads_json(columns)
    }

    /// Whether it is a `double` that reads a column of reals.
    pub(crate) fn widens_reals(&self, columns: &[Column]) -> bool {
        let is_real = |column: ColumnId| columns[column.index()].kind == ColumnType::Real;
        self.kind == FieldType::Double && self.whole_column().is_some_and(is_real)
    }

    /// The type as which its values' texts are read. A `real` is printed with fewer digits than the
    /// double that equals it.
    pub(crate) fn read_as(&self, columns: &[Column]) -> FieldType {
        if self.widens_reals(columns) { FieldType::Float } else { self.kind }
    }
}

impl FieldOptions {
    /// Whether the field may hold other values than its column does, or fewer. An analyser does not
    /// count, since a text is stored beside its words.
    pub fn changes_values(&self) -> bool {
        self.normalizer.is_some() || self.ignore_above.is_some()
    }
}

impl FieldType {
    /// The type's name in a mapping.
    pub fn name(self) -> &'static str {
        match self {
            FieldType::Text => "text",
            FieldType::Keyword => "keyword",
            FieldType::Long => "long",
            FieldType::Integer => "integer",
            FieldType::Short => "short",
            FieldType::Double => "double",
            FieldType::Float => "float",
            FieldType::ScaledFloat { .. } => "scaled_float",
            FieldType::Boolean => "boolean",
            FieldType::Date => "date",
            FieldType::GeoPoint => "geo_point",
            FieldType::Vector(_) => "knn_vector",
            FieldType::Source => "_source",
        }
    }

    /// Whether the type's values are strings, and not numbers.
    #[inline]
    pub fn is_string(self) -> bool {
        matches!(self, FieldType::Text | FieldType::Keyword | FieldType::Source)
    }

    /// Whether the type's values are doubles. All other numbers are exact.
    #[inline]
    pub fn is_double(self) -> bool {
        matches!(self, FieldType::Double | FieldType::Float)
    }

    /// Whether the type's values are whole numbers.
    #[inline]
    pub fn is_integer(self) -> bool {
        matches!(self, FieldType::Long | FieldType::Integer | FieldType::Short)
    }

    /// Whether it is a type of whole numbers that has this one.
    pub(crate) fn holds_integer(self, number: i128) -> bool {
        match self {
            FieldType::Long => i64::try_from(number).is_ok(),
            FieldType::Integer => i32::try_from(number).is_ok(),
            FieldType::Short => i16::try_from(number).is_ok(),
            _ => false,
        }
    }

    /// Whether its stored values can be compared with, and added to, those of another type.
    pub fn has_same_units_as(self, other: FieldType) -> bool {
        (self.name() == other.name() && self.printed_scale() == other.printed_scale())
            || (self.is_integer() && other.is_integer())
    }

    /// How many digits of the stored integer a response prints after the decimal point. A date is
    /// stored in microseconds and printed in milliseconds.
    #[inline]
    pub fn printed_scale(self) -> u8 {
        match self {
            FieldType::ScaledFloat { scale, .. } => scale,
            FieldType::Date => 3,
            FieldType::Text
            | FieldType::Keyword
            | FieldType::Long
            | FieldType::Integer
            | FieldType::Short
            | FieldType::Double
            | FieldType::Float
            | FieldType::Boolean
            | FieldType::GeoPoint
            | FieldType::Vector(_)
            | FieldType::Source => 0,
        }
    }
}
