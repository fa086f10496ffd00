//! A table's row, reduced to the columns that an index maps.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A primary key. Keys order in their own type: numbers by value, text bytewise.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    /// A `bigint` key.
    Int(i64),
    /// A `text` key.
    Text(String),
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Key::Int(key) => key.fmt(f),
            Key::Text(key) => key.fmt(f),
        }
    }
}

/// One column's value, with all the precision that the database has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    /// SQL's NULL, in a field of any type.
    Null,
    /// A `boolean`.
    Bool(bool),
    /// A `long` or an `integer`.
    Int(i64),
    /// A `double`, which may be infinite or NaN.
    Double(f64),
    /// A `scaled_float`, in units of its column's last digit: 12.50 in `numeric(8,2)` is 1250.
    Decimal(i128),
    /// A `date`, in microseconds since 1970 UTC.
    Date(i64),
    /// A `text`, or a `keyword` from a `text` column.
    Text(String),
    /// A `keyword` from a `text[]` column, with its order, repeats and NULLs.
    Texts(Vec<Option<String>>),
}

/// The contents of one version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// The primary key.
    pub key: Key,
    /// One value for each field of the mapping, in its order.
    pub values: Vec<Value>,
}

impl Value {
    /// About how much memory the value takes.
    pub fn size_bytes(&self) -> usize {
        size_of::<Value>()
            + match self {
                Value::Text(text) => text.len(),
                Value::Texts(texts) => texts
                    .iter()
                    .map(|text| size_of::<String>() + text.as_ref().map_or(0, String::len))
                    .sum(),
                _ => 0,
            }
    }
}

impl Key {
    /// About how much memory the key takes, for bounding queues.
    pub fn size_bytes(&self) -> usize {
        size_of::<Key>() + if let Key::Text(text) = self { text.len() } else { 0 }
    }
}

impl Row {
    /// About how much memory the row takes, for bounding queues.
    pub fn size_bytes(&self) -> usize {
        self.key.size_bytes() + self.values.iter().map(Value::size_bytes).sum::<usize>()
    }
}
