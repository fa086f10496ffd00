//! SQL's types, and all that depends on them: which [`Value`] carries one, which field types can
//! index it, and whether it can be a key.
//!
//! A database only has to name its columns' types in these terms, and to read their values.

use serde::{Deserialize, Serialize};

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
    /// A `numeric` whose values all fit 38 digits.
    Numeric {
        /// Digits after the point.
        scale: u8,
    },
    /// `text` and `varchar`.
    Text,
    /// `boolean`.
    Boolean,
    /// `timestamptz`.
    Timestamptz,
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
        use ColumnType::*;
        match self.kind {
            _ if self.is_array => None,
            BigInt | Integer | SmallInt => Some(KeyType::Int),
            Text => Some(KeyType::Text),
            Unsupported | Double | Numeric { .. } | Boolean | Timestamptz => None,
        }
    }

    /// Whether a row may have `value` in this column.
    pub fn holds(&self, value: &Value) -> bool {
        use ColumnType::*;
        match (value, self.is_array) {
            (Value::Null, _) => true,
            (Value::Texts(_), true) => self.kind == Text,
            (Value::Json(_), true) => self.kind != Text,
            (_, true) | (Value::Texts(_) | Value::Json(_), false) => false,
            (Value::Bool(_), _) => self.kind == Boolean,
            (Value::Int(_), _) => matches!(self.kind, BigInt | Integer | SmallInt),
            (Value::Double(_), _) => self.kind == Double,
            (Value::Decimal(_), _) => matches!(self.kind, Numeric { .. }),
            (Value::Date(_), _) => self.kind == Timestamptz,
            (Value::Text(_), _) => self.kind == Text,
        }
    }

    /// Whether the column's values can be read back, unchanged, from a field of this type.
    pub(crate) fn is_recoverable_from(&self, field: FieldType) -> bool {
        match self.kind {
            ColumnType::Text if self.is_array => field == FieldType::Keyword,
            _ if self.is_array => false,
            ColumnType::Numeric { scale } => {
                matches!(field, FieldType::ScaledFloat { scale: same, .. } if same == scale)
            }
            _ => true,
        }
    }
}

impl ColumnType {
    /// The type of a `numeric(precision, scale)`.
    pub fn numeric(precision: u32, scale: u32) -> ColumnType {
        match (precision, scale) {
            (..=38, ..=38) => ColumnType::Numeric { scale: scale as u8 },
            _ => ColumnType::Unsupported,
        }
    }

    /// The field types that can index it. `scaling_factor` is the mapping's, if it gives one.
    ///
    /// An index that rounded could not give the database's answer, so these lose nothing.
    pub fn field_types(self, scaling_factor: Option<f64>) -> Vec<FieldType> {
        match self {
            ColumnType::Unsupported => Vec::new(),
            ColumnType::BigInt => vec![FieldType::Long],
            ColumnType::Integer | ColumnType::SmallInt => vec![FieldType::Integer, FieldType::Long],
            ColumnType::Double => vec![FieldType::Double],
            ColumnType::Numeric { scale } => {
                let scaling_factor = scaling_factor.unwrap_or(10_f64.powi(scale.into()));
                vec![FieldType::ScaledFloat { scale, scaling_factor }]
            }
            ColumnType::Text => vec![FieldType::Text, FieldType::Keyword],
            ColumnType::Boolean => vec![FieldType::Boolean],
            ColumnType::Timestamptz => vec![FieldType::Date],
        }
    }

    /// The type whose values are just those of a field type.
    pub(crate) fn of_field(field: FieldType) -> ColumnType {
        match field {
            FieldType::Text | FieldType::Keyword | FieldType::Source => ColumnType::Text,
            FieldType::Long => ColumnType::BigInt,
            FieldType::Integer => ColumnType::Integer,
            FieldType::Double => ColumnType::Double,
            FieldType::ScaledFloat { scale, .. } => ColumnType::Numeric { scale },
            FieldType::Boolean => ColumnType::Boolean,
            FieldType::Date => ColumnType::Timestamptz,
        }
    }
}
