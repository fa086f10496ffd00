//! Conversions between the values of expressions and the datums that tables store.

use std::sync::Arc;

use snapdex_rows::{ColumnType, Datum, PrecisionAndScale};

use super::{Type, TypeModifier, Value};

impl Type {
    pub fn of_column(column: ColumnType) -> (Type, TypeModifier) {
        let kind = match column {
            ColumnType::Numeric(Some(PrecisionAndScale { precision, scale })) => {
                return (Type::Numeric, TypeModifier::Digits { precision, scale });
            }
            ColumnType::Numeric(None) => Type::Numeric,
            ColumnType::BigInt => Type::Int8,
            ColumnType::Integer => Type::Int4,
            ColumnType::Double => Type::Float8,
            ColumnType::Text => Type::Text,
            ColumnType::Json => Type::Json,
            ColumnType::Boolean => Type::Bool,
            ColumnType::Timestamptz => Type::Timestamptz,
            ColumnType::TextArray => Type::TEXT_ARRAY,
        };
        (kind, TypeModifier::None)
    }

    /// The column type that stores this type, if there is one.
    pub fn column(self, modifier: TypeModifier) -> Option<ColumnType> {
        Some(match (self, modifier) {
            (Type::Numeric, TypeModifier::Digits { precision, scale }) => {
                ColumnType::Numeric(Some(PrecisionAndScale { precision, scale }))
            }
            (Type::Numeric, _) => ColumnType::Numeric(None),
            (Type::Int8, _) => ColumnType::BigInt,
            (Type::Int4, _) => ColumnType::Integer,
            (Type::Float8, _) => ColumnType::Double,
            (Type::Text | Type::Varchar, TypeModifier::None) => ColumnType::Text,
            (Type::Json, _) => ColumnType::Json,
            (Type::Bool, _) => ColumnType::Boolean,
            (Type::Timestamptz, _) => ColumnType::Timestamptz,
            (Type::Array(Type::Text), _) => ColumnType::TextArray,
            _ => return None,
        })
    }
}

impl From<Datum> for Value {
    fn from(datum: Datum) -> Value {
        match datum {
            Datum::Null => Value::Null,
            Datum::Bool(value) => value.into(),
            Datum::Int(value) | Datum::Timestamp(value) => value.into(),
            Datum::Double(value) => value.into(),
            Datum::Numeric(value) => value.into(),
            Datum::Text(value) => value.into(),
            Datum::TextArray(items) => Value::Array(items.into_iter().map(Value::from).collect()),
        }
    }
}

impl Value {
    /// Converts a value, which must already have the type of `column`, to its stored form.
    pub fn into_datum(self, column: ColumnType) -> Datum {
        match self {
            Value::Null | Value::Interval(_) => Datum::Null,
            Value::Bool(value) => Datum::Bool(value),
            Value::Int(micros) if column == ColumnType::Timestamptz => Datum::Timestamp(micros),
            Value::Int(value) => Datum::Int(value),
            Value::Float(value) => Datum::Double(value),
            Value::Numeric(value) => Datum::Numeric(Arc::unwrap_or_clone(value)),
            Value::Text(value) => Datum::Text(value.into()),
            Value::Array(items) => {
                let text = |item: &Value| (!item.is_null()).then(|| item.text().to_owned());
                Datum::TextArray(items.iter().map(text).collect())
            }
        }
    }
}
