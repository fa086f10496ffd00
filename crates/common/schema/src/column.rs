//! SQL's types, and all that depends on them: which [`Value`] carries one, which field types can
//! index it, and whether it can be a key.
//!
//! A database only has to name its columns' types in these terms, and to read their values.

use serde::{Deserialize, Serialize};

use crate::scalar_text::{print_uuid, read_uuid, respell_address};
use crate::{FieldType, KeyType, Value};

/// One column of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Its type, or that of its elements.
    pub kind: ColumnType,
    /// Whether it is an array.
    pub is_array: bool,
}

/// A column's index in its mapping, and so in every [`Row`](crate::Row).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnId(pub u16);

/// The SQL types, as far as an index tells them apart. A domain counts as its base type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnType {
    /// A type that cannot be indexed.
    Unsupported,
    /// `bigint`.
    BigInt,
    /// `integer`.
    Integer,
    /// `smallint`.
    SmallInt,
    /// `double precision`.
    Double,
    /// `real`.
    Real,
    /// A `numeric` whose values all fit 38 digits.
    Numeric {
        /// Digits after the point.
        scale: u8,
    },
    /// A `numeric` of more digits, or of no declared precision.
    WideNumeric,
    /// `text` and `varchar`.
    Text,
    /// `char(n)`, without its padding.
    Char,
    /// `citext`.
    Citext,
    /// `uuid`.
    Uuid,
    /// Any enum, by its labels.
    Enum,
    /// `inet`.
    Inet,
    /// `cidr`.
    Cidr,
    /// `boolean`.
    Boolean,
    /// `timestamptz`.
    Timestamptz,
    /// `timestamp`, taken as UTC.
    Timestamp,
    /// `date`, taken as midnight in UTC.
    Date,
    /// `json`.
    Json,
    /// `jsonb`.
    Jsonb,
    /// `point`, taken as a longitude and a latitude.
    Point,
    /// pgvector's `vector`.
    Vector {
        /// The declared dimension, or 0 if there is none.
        dimension: u16,
    },
}

impl ColumnId {
    /// The id as an array index.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl Column {
    /// A column that is not an array.
    pub fn new(name: impl Into<String>, kind: ColumnType) -> Column {
        Column { name: name.into(), kind, is_array: false }
    }

    /// A column that is an array of `kind`.
    pub fn array(name: impl Into<String>, kind: ColumnType) -> Column {
        Column { is_array: true, ..Column::new(name, kind) }
    }

    /// How it is written in a key, if it can be part of one.
    pub fn key_type(&self) -> Option<KeyType> {
        self.kind.key_type().filter(|_| !self.is_array)
    }

    /// The [field types](ColumnType::field_types) that can index it. An array of fractions can be `[lon, lat]`.
    pub fn field_types(&self, scaling_factor: Option<f64>) -> Vec<FieldType> {
        let mut types = self.kind.field_types(scaling_factor);
        if self.is_array && types.contains(&FieldType::Double) && !self.kind.is_json() {
            types.push(FieldType::GeoPoint);
        }
        types
    }

    /// Whether a row may have `value` in this column.
    pub fn holds(&self, value: &Value) -> bool {
        use ColumnType::*;
        match (value, self.is_array) {
            (Value::Null, _) => true,
            (Value::Texts(_), is_array) => is_array && self.kind.is_string(),
            (Value::Json(_), true) => !self.kind.is_string(),
            (_, true) => false,
            (Value::Json(_), _) => {
                matches!(self.kind, WideNumeric | Json | Jsonb | Point | Vector { .. })
            }
            (Value::Bool(_), _) => self.kind == Boolean,
            (Value::Int(_), _) => matches!(self.kind, BigInt | Integer | SmallInt),
            (Value::Double(_), _) => matches!(self.kind, Double | Real),
            (Value::Decimal(_), _) => matches!(self.kind, Numeric { .. }),
            (Value::Date(_), _) => matches!(self.kind, Timestamptz | Timestamp | Date),
            (Value::Text(_), _) => self.kind.is_string(),
        }
    }

    /// Whether the column's values can be read back, unchanged, from a field of this type.
    pub(crate) fn is_recoverable_from(&self, field: FieldType) -> bool {
        match self.kind {
            _ if matches!(field, FieldType::GeoPoint | FieldType::Vector(_)) => false,
            kind if self.is_array => kind.is_string() && field == FieldType::Keyword,
            ColumnType::WideNumeric | ColumnType::Json | ColumnType::Jsonb => false,
            ColumnType::Numeric { scale } => {
                matches!(field, FieldType::ScaledFloat { scale: same, .. } if same == scale)
            }
            ColumnType::BigInt | ColumnType::Integer | ColumnType::SmallInt => field.is_integer(),
            _ => true,
        }
    }
}

impl ColumnType {
    /// The types that can be indexed, for messages.
    pub const NAMES: &str = "text, varchar, char, citext, uuid, enums, inet, cidr, smallint, \
        integer, bigint, real, double precision, numeric, boolean, timestamptz, timestamp, date, \
        point, vector, json and jsonb, with their arrays and domains";
    /// The types that a primary key's columns can have, for messages.
    pub const KEY_NAMES: &str = "smallint, integer, bigint, text, varchar, char, citext, uuid, an \
        enum, inet, cidr, boolean, timestamptz, timestamp or date";

    /// The type of a `numeric(precision, scale)`. A negative scale rounds to tens, hundreds and so on.
    pub fn numeric(precision: i32, scale: i32) -> ColumnType {
        match (precision - scale.min(0), scale.max(0)) {
            (..=38, scale @ ..=38) => ColumnType::Numeric { scale: scale as u8 },
            _ => ColumnType::WideNumeric,
        }
    }

    /// Whether a [`Value::Text`] carries it.
    pub fn is_string(self) -> bool {
        use ColumnType::*;
        matches!(self, Text | Char | Citext | Uuid | Enum | Inet | Cidr)
    }

    /// Whether fields can read paths into it.
    pub fn is_json(self) -> bool {
        matches!(self, ColumnType::Json | ColumnType::Jsonb)
    }

    /// How it is written in a key, if it can be part of one.
    pub fn key_type(self) -> Option<KeyType> {
        use ColumnType::*;
        Some(match self {
            BigInt | Integer | SmallInt => KeyType::Int,
            Text | Char | Citext | Enum | Inet | Cidr => KeyType::Text,
            Uuid => KeyType::Uuid,
            Boolean => KeyType::Boolean,
            Timestamptz => KeyType::Timestamptz,
            Timestamp => KeyType::Timestamp,
            Date => KeyType::Date,
            Unsupported
            | Double
            | Real
            | Numeric { .. }
            | WideNumeric
            | Json
            | Jsonb
            | Point
            | Vector { .. } => {
                return None;
            }
        })
    }

    /// The field types that can index it, beginning with the one that is inferred. `scaling_factor`
    /// is the mapping's, if it gives one.
    ///
    /// An index that rounded could not give the database's answer, so these lose nothing, except
    /// where a decimal or a `bigint` becomes a `double`.
    pub fn field_types(self, scaling_factor: Option<f64>) -> Vec<FieldType> {
        use FieldType::*;
        let scaled = |scale: u8| ScaledFloat {
            scale,
            scaling_factor: scaling_factor.unwrap_or(10_f64.powi(scale.into())),
        };
        let by_factor = || scaled(digits_of(scaling_factor.unwrap_or(1.0)));
        match self {
            // A vector needs a space, which only a mapping can give.
            ColumnType::Unsupported | ColumnType::Vector { .. } => Vec::new(),
            ColumnType::BigInt => vec![Long, Double],
            ColumnType::Integer => vec![Integer, Long, Double],
            ColumnType::SmallInt => vec![Short, Integer, Long, Double],
            ColumnType::Double => vec![Double],
            ColumnType::Real => vec![Float, Double],
            ColumnType::Numeric { scale } => vec![scaled(scale), Double],
            ColumnType::WideNumeric => vec![Double, by_factor()],
            ColumnType::Text | ColumnType::Citext => vec![Text, Keyword, GeoPoint],
            ColumnType::Point => vec![GeoPoint],
            ColumnType::Char => vec![Keyword, Text],
            ColumnType::Uuid | ColumnType::Enum | ColumnType::Inet | ColumnType::Cidr => {
                vec![Keyword]
            }
            ColumnType::Boolean => vec![Boolean],
            ColumnType::Timestamptz | ColumnType::Timestamp | ColumnType::Date => vec![Date],
            ColumnType::Json | ColumnType::Jsonb => {
                vec![
                    Keyword,
                    Text,
                    Long,
                    Integer,
                    Short,
                    Double,
                    Float,
                    by_factor(),
                    Boolean,
                    Date,
                    GeoPoint,
                ]
            }
        }
    }

    /// A text that SQL takes as equal to one of the type's values, spelt as that value is.
    pub fn canonical(self, text: String) -> String {
        match self {
            ColumnType::Char => text.trim_end_matches(' ').to_owned(),
            ColumnType::Uuid => read_uuid(&text).map_or(text, print_uuid),
            ColumnType::Inet | ColumnType::Cidr => {
                respell_address(&text, self == ColumnType::Cidr).unwrap_or(text)
            }
            _ => text,
        }
    }

    /// The type whose values are just those of a field type.
    pub(crate) fn of_field(field: FieldType) -> ColumnType {
        match field {
            FieldType::Text | FieldType::Keyword | FieldType::Source => ColumnType::Text,
            FieldType::Long => ColumnType::BigInt,
            FieldType::Integer => ColumnType::Integer,
            FieldType::Short => ColumnType::SmallInt,
            FieldType::Double => ColumnType::Double,
            FieldType::Float => ColumnType::Real,
            FieldType::ScaledFloat { scale, .. } => ColumnType::Numeric { scale },
            FieldType::Boolean => ColumnType::Boolean,
            FieldType::GeoPoint => ColumnType::Point,
            FieldType::Vector(it) => ColumnType::Vector { dimension: it.dimension },
            FieldType::Date => ColumnType::Timestamptz,
        }
    }
}

/// How many digits after the point the multiples of `1 / scaling_factor` need.
fn digits_of(scaling_factor: f64) -> u8 {
    let exact = (0..=15).find(|&digits| 10_f64.powi(digits.into()) % scaling_factor == 0.0);
    exact.unwrap_or(scaling_factor.log10().ceil().clamp(0.0, 38.0) as u8)
}
