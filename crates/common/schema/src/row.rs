//! A table's row, reduced to the columns that an index maps.

use serde::{Deserialize, Serialize};

use crate::Key;

/// One column's value, with all the precision that the database has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    /// SQL's NULL, in a column of any type.
    Null,
    /// A `boolean`.
    Bool(bool),
    /// An integer of any width.
    Int(i64),
    /// A float of any width, which may be infinite or NaN.
    Double(f64),
    /// A `numeric`, in units of its column's last digit: 12.50 in `numeric(8,2)` is 1250.
    Decimal(i128),
    /// An instant, in microseconds since 1970 UTC.
    Date(i64),
    /// A text.
    Text(String),
    /// An array of texts, with its order, repeats and NULLs.
    Texts(Vec<Option<String>>),
    /// Any other value, as the JSON text that `_source` shows.
    Json(String),
}

/// The contents of one version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// The primary key.
    pub key: Key,
    /// One value for each column of the mapping, in its order.
    pub values: Vec<Value>,
}

impl Value {
    /// The units that stand for a `numeric`'s NaN. As in PostgreSQL, it lies above every number.
    pub const DECIMAL_NAN: i128 = i128::MAX - 1;
    /// The microseconds that stand for `infinity`.
    pub const DATE_INFINITY: i64 = i64::MAX;
    /// The microseconds that stand for `-infinity`.
    pub const DATE_NEG_INFINITY: i64 = i64::MIN;

    /// Whether these microseconds are an instant, and not one of the infinities.
    #[inline]
    pub fn is_finite_date(micros: i64) -> bool {
        micros != Value::DATE_INFINITY && micros != Value::DATE_NEG_INFINITY
    }

    /// About how much memory the value takes.
    pub fn size_bytes(&self) -> usize {
        size_of::<Value>() + self.content_bytes()
    }

    /// The part of that which its texts take.
    pub fn content_bytes(&self) -> usize {
        match self {
            Value::Text(text) | Value::Json(text) => text.len(),
            Value::Texts(texts) => texts
                .iter()
                .map(|text| size_of::<String>() + text.as_ref().map_or(0, String::len))
                .sum(),
            _ => 0,
        }
    }
}

impl Row {
    /// About how much memory the row takes, for bounding queues.
    pub fn size_bytes(&self) -> usize {
        self.key.size_bytes() + self.values.iter().map(Value::size_bytes).sum::<usize>()
    }
}
