//! One value of the table, and whether a value of `_source` is exactly the same.
//!
//! The table is read in PostgreSQL's binary format, and JSON numbers keep their digits, so nothing
//! is rounded on the way to the comparison.

use std::error::Error;
use std::fmt;

use serde_json::Value;
use tokio_postgres::types::{FromSql, Kind, Type};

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
    /// Like a double.
    Real(f32),
    /// Equal if each element is.
    Array(Vec<TableValue>),
    /// Equal whatever the order within its arrays, which SQL leaves open for a view's subquery.
    Gathered(Box<TableValue>),
}

impl TableValue {
    /// What to select from PostgreSQL for a column. Numbers and times are read as they are stored,
    /// and for the others PostgreSQL's own JSON is what `_source` must have.
    pub fn selection(column: &str, kind: &Type) -> String {
        let is_array = matches!(kind.kind(), Kind::Array(_));
        // An index has an array of several dimensions as one list.
        let flat = || {
            format!(
                "(CASE WHEN array_ndims({column}) > 1 THEN ARRAY(SELECT unnest({column})) ELSE {column} END)"
            )
        };
        let column = if is_array { flat() } else { column.to_owned() };
        match *element_type(kind) {
            Type::BOOL
            | Type::INT2
            | Type::INT4
            | Type::INT8
            | Type::FLOAT4
            | Type::FLOAT8
            | Type::NUMERIC
            | Type::TIMESTAMPTZ
            | Type::TIMESTAMP
            | Type::POINT
            | Type::DATE
            | Type::TEXT
            | Type::VARCHAR => column,
            Type::BPCHAR => format!("{column}::text{}", if is_array { "[]" } else { "" }),
            _ if !is_array
                && element_type(kind).name() == "vector"
                && *element_type(kind).kind() == Kind::Simple =>
            {
                format!("{column}::real[]")
            }
            _ => format!("to_json({column})"),
        }
    }

    /// Several values, printed as an array.
    pub fn list(values: &[TableValue]) -> String {
        format!("[{}]", Vec::from_iter(values.iter().map(TableValue::to_string)).join(","))
    }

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
            (TableValue::Real(value), Value::Number(found)) => {
                found.as_str().parse().is_ok_and(|found: f32| found.to_bits() == value.to_bits())
            }
            (TableValue::Real(value), found) => TableValue::Double((*value).into()).equals(found),
            (TableValue::Array(values), Value::Array(found)) => {
                values.len() == found.len() && values.iter().zip(found).all(|(a, b)| a.equals(b))
            }
            (TableValue::Gathered(value), found) => {
                value.equals(found) || value.equals_in_any_order(found)
            }
            _ => false,
        }
    }

    fn equals_in_any_order(&self, found: &Value) -> bool {
        match (self, found) {
            (TableValue::Plain(value), found) => sorted(value) == sorted(found),
            (TableValue::Array(values), Value::Array(found)) if values.len() == found.len() => {
                let mut unmatched = Vec::from_iter(found);
                values.iter().all(|value| {
                    let at = unmatched.iter().position(|it| value.equals_in_any_order(it));
                    at.map(|at| unmatched.swap_remove(at)).is_some()
                })
            }
            _ => self.equals(found),
        }
    }
}

impl fmt::Display for TableValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            TableValue::Plain(value) => value.fmt(f),
            TableValue::Double(value) => write!(f, "{value:?}"),
            TableValue::Decimal(digits) => trim(digits).fmt(f),
            TableValue::Real(value) => write!(f, "{value:?}"),
            TableValue::Array(values) => TableValue::list(values).fmt(f),
            TableValue::Gathered(value) => value.fmt(f),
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
            Type::TIMESTAMPTZ | Type::TIMESTAMP => date(i64::from_sql(kind, raw)?, i64::MAX, 1),
            Type::DATE => date(i32::from_sql(kind, raw)?.into(), i32::MAX.into(), 86_400_000_000),
            Type::FLOAT8 => TableValue::Double(f64::from_sql(kind, raw)?),
            Type::FLOAT4 => TableValue::Real(f32::from_sql(kind, raw)?),
            Type::NUMERIC => numeric(raw).ok_or("a numeric is malformed")?,
            Type::POINT => {
                let (x, y) = raw.split_at(raw.len() / 2);
                TableValue::Plain(
                    serde_json::json!({"lat": f64::from_sql(kind, y)?, "lon": f64::from_sql(kind, x)?}),
                )
            }
            Type::JSON => TableValue::Plain(serde_json::from_slice(raw)?),
            _ => match kind.kind() {
                Kind::Array(_) => TableValue::Array(Vec::from_sql(kind, raw)?),
                Kind::Domain(base) => TableValue::from_sql(base, raw)?,
                _ => return Err(format!("values of type {kind} cannot be compared").into()),
            },
        })
    }

    fn from_sql_null(_: &Type) -> Result<TableValue, Box<dyn Error + Send + Sync>> {
        Ok(TableValue::Plain(Value::Null))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

/// The value with all its arrays and objects sorted.
fn sorted(value: &Value) -> Value {
    match value {
        Value::Array(elements) => {
            let mut elements = Vec::from_iter(elements.iter().map(sorted));
            elements.sort_by_cached_key(Value::to_string);
            elements.into()
        }
        Value::Object(members) => {
            let mut object = Value::from_iter(members.iter().map(|(name, it)| (name, sorted(it))));
            object.sort_all_objects();
            object
        }
        _ => value.clone(),
    }
}

fn same_double(value: f64, text: &str) -> bool {
    text.parse().is_ok_and(|found: f64| {
        found.to_bits() == value.to_bits() || (found.is_nan() && value.is_nan())
    })
}

fn element_type(kind: &Type) -> &Type {
    if let Kind::Array(inner) | Kind::Domain(inner) = kind.kind() {
        element_type(inner)
    } else {
        kind
    }
}

/// A count of units since 2000, in a type whose two ends stand for the infinities.
fn date(units: i64, greatest: i64, unit_micros: i64) -> TableValue {
    let micros = units.saturating_mul(unit_micros).saturating_add(POSTGRES_EPOCH_MICROS);
    TableValue::Plain(match units {
        _ if units == greatest => "infinity".into(),
        _ if units == !greatest => "-infinity".into(),
        _ => snapdex_query::iso_8601(micros).into(),
    })
}

/// Reads a binary `numeric`. It has a header and then groups of four digits, the first of which
/// is `weight` groups before the point.
fn numeric(raw: &[u8]) -> Option<TableValue> {
    let words: Vec<_> = raw.as_chunks().0.iter().map(|&word| i16::from_be_bytes(word)).collect();
    let [_, weight, sign, _, ref groups @ ..] = words[..] else { return None };
    match sign as u16 {
        0xc000 => return Some(TableValue::Plain("NaN".into())),
        0xd000 => return Some(TableValue::Plain("Infinity".into())),
        0xf000 => return Some(TableValue::Plain("-Infinity".into())),
        _ => {}
    }
    let weight = i32::from(weight);
    let group = |at: i32| {
        let group = usize::try_from(at).ok().and_then(|at| groups.get(at));
        format!("{:04}", group.unwrap_or(&0))
    };
    let whole: String = (0..=weight).map(group).collect();
    let whole =
        Some(whole.trim_start_matches('0')).filter(|whole| !whole.is_empty()).unwrap_or("0");
    let fraction: String = (weight + 1..groups.len() as i32).map(group).collect();
    Some(TableValue::Decimal(format!("{}{whole}.{fraction}", if sign == 0 { "" } else { "-" })))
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
    fn gathered_arrays_may_differ_only_in_order() {
        let json = TableValue::Plain(serde_json::json!([1, 1, 2]));
        let array = TableValue::Array([1, 1, 2].map(|it| TableValue::Plain(it.into())).into());
        for value in [json, array] {
            assert!(!equals(&value, "[2, 1, 1]"));
            let gathered = TableValue::Gathered(value.into());
            assert!(equals(&gathered, "[2, 1, 1]") && !equals(&gathered, "[2, 2, 1]"));
        }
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
