//! Values, and the types of the columns that hold them.

use std::fmt;

use bigdecimal::ToPrimitive;
use bigdecimal::{BigDecimal, RoundingMode, Zero};
use serde::{Deserialize, Serialize};
use snapdex_schema::{Key, Value};

use crate::{Result, SqlState};

/// One value. `==` compares structurally. SQL's comparison rules are in the SQL layer.
#[derive(Clone, Debug, PartialEq)]
pub enum Datum {
    /// NULL, of any type.
    Null,
    /// A `boolean`.
    Bool(bool),
    /// A `bigint` or an `integer`.
    Int(i64),
    /// A `double precision`.
    Double(f64),
    /// A `numeric`, which remembers its scale.
    Numeric(BigDecimal),
    /// A `text`.
    Text(String),
    /// A `timestamptz`, in microseconds since 1970 UTC.
    Timestamp(i64),
    /// A `text[]` of one dimension.
    TextArray(Vec<Option<String>>),
}

/// The type of a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    /// `bigint`.
    BigInt,
    /// `integer`.
    Integer,
    /// `double precision`.
    Double,
    /// `numeric(p,s)`, or a bare `numeric`.
    Numeric(Option<PrecisionAndScale>),
    /// `text`.
    Text,
    /// `boolean`.
    Boolean,
    /// `timestamptz`.
    Timestamptz,
    /// `text[]`.
    TextArray,
    /// `json`, which is stored as its text.
    Json,
}

/// The `(p,s)` of a `numeric`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PrecisionAndScale {
    /// The total number of digits.
    pub precision: u16,
    /// Digits after the point.
    pub scale: u16,
}

impl Datum {
    /// The primary key with this value, if it is of a type that keys have.
    pub fn into_key(self) -> Option<Key> {
        match self {
            Datum::Int(key) => Some(Key::Int(key)),
            Datum::Text(key) => Some(Key::Text(key)),
            _ => None,
        }
    }
}

impl ColumnType {
    /// Whether `datum` is NULL or of this type, whatever its size.
    pub fn holds(self, datum: &Datum) -> bool {
        match datum {
            Datum::Null => true,
            Datum::Bool(_) => self == Self::Boolean,
            Datum::Int(_) => matches!(self, Self::BigInt | Self::Integer),
            Datum::Double(_) => self == Self::Double,
            Datum::Numeric(_) => matches!(self, Self::Numeric(_)),
            Datum::Text(_) => matches!(self, Self::Text | Self::Json),
            Datum::Timestamp(_) => self == Self::Timestamptz,
            Datum::TextArray(_) => self == Self::TextArray,
        }
    }

    /// Rounds `datum` as a column of this type stores it, or fails if it does not fit.
    pub fn fit(self, datum: &mut Datum) -> Result<()> {
        if !self.holds(datum) {
            return Err(SqlState::DATATYPE_MISMATCH.because(format!("value is not of type {self}")));
        }
        match (self, datum) {
            (Self::Integer, Datum::Int(value)) if i32::try_from(*value).is_err() => {
                Err(SqlState::NUMERIC_VALUE_OUT_OF_RANGE.because("integer out of range"))
            }
            (Self::Numeric(Some(digits)), Datum::Numeric(value)) => digits.fit(value),
            _ => Ok(()),
        }
    }
}

impl PrecisionAndScale {
    fn fit(self, value: &mut BigDecimal) -> Result<()> {
        let PrecisionAndScale { precision, scale } = self;
        *value = value.with_scale_round(scale.into(), RoundingMode::HalfUp);
        if value.is_zero() || value.digits() <= precision.into() {
            return Ok(());
        }
        let whole = i32::from(precision) - i32::from(scale);
        Err(SqlState::NUMERIC_VALUE_OUT_OF_RANGE.because("numeric field overflow").with_detail(
            format!(
                "A field with precision {precision}, scale {scale} must round to an absolute \
                 value less than 10^{whole}."
            ),
        ))
    }
}

impl fmt::Display for ColumnType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::BigInt => "bigint",
            Self::Integer => "integer",
            Self::Double => "double precision",
            Self::Numeric(None) => "numeric",
            Self::Numeric(Some(PrecisionAndScale { precision, scale })) => {
                return write!(f, "numeric({precision},{scale})");
            }
            Self::Text => "text",
            Self::Boolean => "boolean",
            Self::Timestamptz => "timestamp with time zone",
            Self::TextArray => "text[]",
            Self::Json => "json",
        })
    }
}

impl From<Datum> for Value {
    #[inline]
    fn from(datum: Datum) -> Value {
        match datum {
            Datum::Null => Value::Null,
            Datum::Bool(value) => Value::Bool(value),
            Datum::Int(value) => Value::Int(value),
            Datum::Double(value) => Value::Double(value),
            // The value has its column's scale. Only a routing value can overflow an `i128`, and
            // any shard is valid for such a value.
            Datum::Numeric(value) => {
                value.into_bigint_and_scale().0.to_i128().map_or(Value::Null, Value::Decimal)
            }
            Datum::Text(text) => Value::Text(text),
            Datum::Timestamp(micros) => Value::Date(micros),
            Datum::TextArray(texts) => Value::Texts(texts),
        }
    }
}
