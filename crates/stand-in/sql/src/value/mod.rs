//! The values that expressions compute.
//!
//! A [`Value`] is only a representation: all integers and times are an `Int`, and all strings and
//! JSON are a `Text`. The [`Type`] is determined when a statement is bound, and is stored in the
//! plan. So the operands of an operation always have the expected representation, and the accessors
//! here need not fail.

mod binary;
mod cast;
mod datum_conversion;
mod float;
mod interval;
pub(crate) mod json;
pub(crate) mod numeric;
mod text;
pub(crate) mod time;
mod types;
mod white_space;

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use smol_str::SmolStr;
use snapdex_rows::bigdecimal::BigDecimal;

pub(crate) use binary::WireFormat;
pub(crate) use interval::Interval;
pub(crate) use text::{parse_bool, utf8};
pub(crate) use types::{CoercionContext, Type, TypeModifier};

use crate::error::{Result, SqlState};
use crate::scheduling::count_work;

const MAX_ROW_BYTES: usize = 256 << 20;
/// A client may claim any length for an array, so we reserve space for no more items than this.
const MAX_RESERVED_VALUES: usize = 4096;

/// One value, cheap to clone. Equality and order are those of sorting and grouping: NULL equals
/// NULL and comes last, and NaN equals NaN and follows every number.
#[derive(Clone, Debug, Default)]
pub(crate) enum Value {
    #[default]
    Null,
    Bool(bool),
    Int(i64),
    Float(f64),
    Numeric(Arc<BigDecimal>),
    Text(SmolStr),
    Interval(Interval),
    Array(Arc<[Value]>),
}

impl Value {
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    /// SQL's three truth values.
    pub fn truth(&self) -> Option<bool> {
        if let Value::Bool(value) = self { Some(*value) } else { None }
    }

    pub fn int(&self) -> i64 {
        if let Value::Int(value) = self { *value } else { 0 }
    }

    pub fn float(&self) -> f64 {
        if let Value::Float(value) = self { *value } else { 0.0 }
    }

    pub fn numeric(&self) -> &BigDecimal {
        static ZERO: LazyLock<BigDecimal> = LazyLock::new(BigDecimal::default);
        if let Value::Numeric(value) = self { value } else { &ZERO }
    }

    pub fn text(&self) -> &str {
        if let Value::Text(value) = self { value } else { "" }
    }

    pub fn interval(&self) -> Interval {
        if let Value::Interval(value) = self { *value } else { Interval::default() }
    }

    pub fn items(&self) -> &[Value] {
        if let Value::Array(items) = self { items } else { &[] }
    }

    /// Whether nothing can tell the two apart. 1.0 and 1.00 are equal, but not identical.
    pub fn is_identical(&self, other: &Value) -> bool {
        self == other
            && match (self, other) {
                (Value::Float(a), Value::Float(b)) => a.is_nan() || a.to_bits() == b.to_bits(),
                (Value::Numeric(a), Value::Numeric(b)) => {
                    a.fractional_digit_count() == b.fractional_digit_count()
                }
                (Value::Interval(a), Value::Interval(b)) => {
                    (a.months, a.days) == (b.months, b.days)
                }
                (Value::Array(a), Value::Array(b)) => {
                    a.iter().zip(&**b).all(|(a, b)| a.is_identical(b))
                }
                _ => true,
            }
    }

    /// Compares two values, and counts that as work.
    pub fn compare(&self, other: &Value) -> Result<Ordering> {
        count_work(self.compared_bytes(other)).map(|()| self.cmp(other))
    }

    /// The work of comparing two values, at most.
    pub fn compared_bytes(&self, other: &Value) -> usize {
        match (self, other) {
            (Value::Text(a), Value::Text(b)) => a.len().min(b.len()),
            (Value::Numeric(_), Value::Numeric(_)) => self.size_bytes() + other.size_bytes(),
            (Value::Array(a), Value::Array(b)) => {
                a.iter().zip(&**b).map(|(a, b)| size_of::<Value>() + a.compared_bytes(b)).sum()
            }
            _ => 0,
        }
    }

    /// The approximate memory that the value uses, for memory accounting.
    pub fn size_bytes(&self) -> usize {
        size_of::<Value>()
            + match self {
                // A byte for each digit covers both the number and its text.
                Value::Numeric(number) => {
                    let (units, scale) = number.as_bigint_and_scale();
                    2 * size_of::<BigDecimal>()
                        + (units.bits() / 3).max(scale.unsigned_abs()) as usize
                }
                Value::Text(text) if text.is_heap_allocated() => text.len(),
                Value::Array(items) => items.iter().map(Value::size_bytes).sum(),
                _ => 0,
            }
    }
}

/// Collects the values of a row or an array, and stops as soon as they are too large.
pub(crate) fn collect_values(values: impl Iterator<Item = Result<Value>>) -> Result<Vec<Value>> {
    let mut collected = Vec::with_capacity(values.size_hint().0.min(MAX_RESERVED_VALUES));
    let mut bytes = 0;
    for value in values {
        let value = value?;
        bytes += value.size_bytes();
        if bytes > MAX_ROW_BYTES {
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED
                .because(format!("a row or an array may take at most {MAX_ROW_BYTES} bytes")));
        }
        collected.push(value);
    }
    count_work(bytes).map(|()| collected)
}

impl Ord for Value {
    fn cmp(&self, other: &Value) -> Ordering {
        match (self, other) {
            (Value::Bool(a), Value::Bool(b)) => a.cmp(b),
            (Value::Int(a), Value::Int(b)) => a.cmp(b),
            (Value::Float(a), Value::Float(b)) => {
                a.partial_cmp(b).unwrap_or_else(|| a.is_nan().cmp(&b.is_nan()))
            }
            (Value::Numeric(a), Value::Numeric(b)) => numeric::compare(a, b),
            (Value::Text(a), Value::Text(b)) => a.cmp(b),
            (Value::Interval(a), Value::Interval(b)) => a.nominal_micros().cmp(&b.nominal_micros()),
            (Value::Array(a), Value::Array(b)) => a.cmp(b),
            _ => self.is_null().cmp(&other.is_null()),
        }
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Value) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Value) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Value::Null => state.write_u8(2),
            Value::Bool(value) => value.hash(state),
            Value::Int(value) => value.hash(state),
            Value::Float(value) if value.is_nan() => state.write_u8(3),
            // Adding zero turns -0 into 0.
            Value::Float(value) => (value + 0.0).to_bits().hash(state),
            Value::Numeric(value) => value.hash(state),
            Value::Text(value) => value.hash(state),
            Value::Interval(value) => value.nominal_micros().hash(state),
            Value::Array(items) => items.hash(state),
        }
    }
}

macro_rules! value_from {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Value {
            fn from(value: $source) -> Value {
                Value::$variant(value.into())
            }
        }
    )*};
}

value_from!(
    bool => Bool, i64 => Int, f64 => Float, BigDecimal => Numeric, &str => Text, String => Text,
    Interval => Interval, Vec<Value> => Array
);

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Value {
        value.map_or(Value::Null, Into::into)
    }
}

/// Takes the bytes of a number off the front of a binary value.
fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N]> {
    let short = || SqlState::PROTOCOL_VIOLATION.because("insufficient data left in message");
    let first;
    (first, *bytes) = bytes.split_first_chunk().ok_or_else(short)?;
    Ok(*first)
}
