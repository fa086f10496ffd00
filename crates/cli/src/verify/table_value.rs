//! One value of the table, and whether a value of `_source` is exactly the same.
//!
//! The table is read in PostgreSQL's binary format, and JSON numbers keep their digits, so nothing
//! is rounded on the way to the comparison.

use std::error::Error;
use std::fmt;

use serde_json::Value;
use tokio_postgres::types::{FromSql, Type};

/// The time from 1970, the epoch of `_source`, to 2000, the epoch of PostgreSQL.
const POSTGRES_EPOCH_MICROS: i64 = 946_684_800_000_000;

#[derive(Debug)]
pub enum TableValue {
    /// A value that has only one JSON representation.
    Plain(Value),
    /// Equal if it has the same bits. JSON writes NaN and the infinities as strings.
    Double(f64),
    /// Equal if it has the same digits, ignoring trailing zeros after the point.
    Decimal(String),
}

impl TableValue {
    pub fn equals(&self, found: &Value) -> bool {
        match (self, found) {
            (TableValue::Plain(value), found) => value == found,
            (TableValue::Double(value), Value::Number(found)) => {
                same_double(*value, found.as_str())
            }
            (TableValue::Double(value), Value::String(found)) => {
                !value.is_finite() && same_double(*value, found)
            }
            (TableValue::Decimal(digits), Value::Number(found)) => {
                trim(digits) == trim(found.as_str())
            }
            _ => false,
        }
    }
}

impl fmt::Display for TableValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            TableValue::Plain(value) => value.fmt(f),
            TableValue::Double(value) => write!(f, "{value:?}"),
            TableValue::Decimal(digits) => trim(digits).fmt(f),
        }
    }
}

impl FromSql<'_> for TableValue {
    fn from_sql(kind: &Type, raw: &[u8]) -> Result<TableValue, Box<dyn Error + Send + Sync>> {
        Ok(match *kind {
            Type::BOOL => TableValue::Plain(bool::from_sql(kind, raw)?.into()),
            Type::INT2 => TableValue::Plain(i16::from_sql(kind, raw)?.into()),
            Type::INT4 => TableValue::Plain(i32::from_sql(kind, raw)?.into()),
            Type::INT8 => TableValue::Plain(i64::from_sql(kind, raw)?.into()),
            Type::TEXT | Type::VARCHAR => TableValue::Plain(String::from_sql(kind, raw)?.into()),
            Type::TEXT_ARRAY | Type::VARCHAR_ARRAY => {
                TableValue::Plain(Vec::<Option<String>>::from_sql(kind, raw)?.into())
            }
            Type::TIMESTAMPTZ => TableValue::Plain(date(i64::from_sql(kind, raw)?).into()),
            Type::FLOAT8 => TableValue::Double(f64::from_sql(kind, raw)?),
            Type::NUMERIC => {
                TableValue::Decimal(decimal(raw).ok_or("a numeric is not a finite number")?)
            }
            _ => return Err(format!("values of type {kind} cannot be compared").into()),
        })
    }

    fn from_sql_null(_: &Type) -> Result<TableValue, Box<dyn Error + Send + Sync>> {
        Ok(TableValue::Plain(Value::Null))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

fn same_double(value: f64, text: &str) -> bool {
    text.parse().is_ok_and(|found: f64| {
        found.to_bits() == value.to_bits() || (found.is_nan() && value.is_nan())
    })
}

fn date(postgres_micros: i64) -> String {
    snapdex_query::iso_8601(postgres_micros.saturating_add(POSTGRES_EPOCH_MICROS))
}

/// Formats a binary `numeric`. It has a header and then groups of four digits, the first of which
/// is `weight` groups before the point.
fn decimal(raw: &[u8]) -> Option<String> {
    let words: Vec<_> = raw.as_chunks().0.iter().map(|&word| i16::from_be_bytes(word)).collect();
    let [_, weight, sign @ (0 | 0x4000), _, ref groups @ ..] = words[..] else { return None };
    let weight = i32::from(weight);
    let group = |at: i32| {
        let group = usize::try_from(at).ok().and_then(|at| groups.get(at));
        format!("{:04}", group.unwrap_or(&0))
    };
    let whole: String = (0..=weight).map(group).collect();
    let whole =
        Some(whole.trim_start_matches('0')).filter(|whole| !whole.is_empty()).unwrap_or("0");
    let fraction: String = (weight + 1..groups.len() as i32).map(group).collect();
    Some(format!("{}{whole}.{fraction}", if sign == 0 { "" } else { "-" }))
}

fn trim(digits: &str) -> &str {
    if digits.contains('.') { digits.trim_end_matches('0').trim_end_matches('.') } else { digits }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn equals(cell: &TableValue, json: &str) -> bool {
        cell.equals(&serde_json::from_str(json).unwrap())
    }

    fn numeric(weight: i16, sign: i16, groups: &[i16]) -> TableValue {
        let words = [&[groups.len() as i16, weight, sign, 0], groups].concat();
        let raw: Vec<_> = words.iter().flat_map(|word| word.to_be_bytes()).collect();
        TableValue::from_sql(&Type::NUMERIC, &raw).unwrap()
    }

    #[test]
    fn decimals_keep_every_digit() {
        assert!(equals(&numeric(0, 0, &[]), "0.00"));
        assert!(equals(&numeric(0, 0x4000, &[12, 5000]), "-12.50"));
        assert!(equals(&numeric(-2, 0, &[7]), "0.00000007"));
        assert!(equals(&numeric(2, 0, &[1]), "100000000"));
        assert!(!equals(&numeric(0, 0, &[10]), "1"));
        assert!(!equals(&numeric(5, 0, &[1, 0, 0, 0, 0, 1]), "100000000000000000000"));
    }

    #[test]
    fn doubles_keep_every_bit() {
        assert!(equals(&TableValue::Double(1e21), "1.0E21"));
        assert!(equals(&TableValue::Double(f64::NAN), r#""NaN""#));
        assert!(equals(&TableValue::Double(f64::NEG_INFINITY), r#""-Infinity""#));
        assert!(!equals(&TableValue::Double(0.1 + 0.2), "0.3"));
        assert!(!equals(&TableValue::Double(1.0), "null"));
    }
}
