//! How a value of SQL and a value of a response are compared.

use anyhow::{Context, Result, ensure};
use serde_json::Value;

/// The few types that all columns are compared in.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// Integers and decimals, as `numeric`.
    Exact,
    Double,
    /// As 0 and 1.
    Boolean,
    /// As `numeric` milliseconds, with the infinities at the ends of 64 bits of microseconds.
    Date,
    /// As text in the order of its bytes.
    Keyword,
}

/// One value, as a request and as SQL write it.
pub struct Literal {
    pub json: Value,
    pub sql: String,
}

impl Kind {
    /// SQL that converts a column's value to the type that it is compared in.
    pub fn cast(self, value: &str) -> String {
        match self {
            Kind::Exact => format!("({value})::numeric"),
            Kind::Double => format!("({value})::float8"),
            Kind::Boolean => format!("({value})::integer::numeric"),
            Kind::Date => format!(
                "(CASE {value} WHEN 'infinity' THEN 9223372036854775.807 WHEN '-infinity' THEN -9223372036854775.808 \
                 ELSE extract(epoch FROM {value}) * 1000 END)"
            ),
            Kind::Keyword => format!("(({value})::text COLLATE \"C\")"),
        }
    }

    /// Fails unless a response has exactly the value that SQL printed.
    pub fn expect(self, what: &str, expected: &Option<String>, found: &Value) -> Result<()> {
        let is_same = match (expected, text_of(found)) {
            (Some(expected), Some(found)) => match self {
                Kind::Keyword => *expected == found,
                Kind::Double => is_same_double(expected.parse()?, found.parse()?),
                Kind::Exact | Kind::Boolean | Kind::Date => digits(expected)? == digits(&found)?,
            },
            (expected, found) => expected.is_none() && found.is_none(),
        };
        ensure!(is_same, "{what} is {found}, and SQL has {expected:?}");
        Ok(())
    }
}

/// Fails unless a double is within `tolerance` of the expected one.
pub fn expect_near(what: &str, expected: f64, tolerance: f64, found: &Value) -> Result<()> {
    let number: f64 = text_of(found).with_context(|| format!("{what} is null"))?.parse()?;
    let is_near = expected.is_finite() && (number - expected).abs() <= tolerance;
    ensure!(is_near || is_same_double(expected, number), "{what} is {found}, and not {expected}");
    Ok(())
}

pub fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn text_of(value: &Value) -> Option<String> {
    match value {
        Value::Null => None,
        Value::String(text) => Some(text.clone()),
        Value::Bool(flag) => Some(u8::from(*flag).to_string()),
        other => Some(other.to_string()),
    }
}

fn is_same_double(first: f64, second: f64) -> bool {
    first == second || (first.is_nan() && second.is_nan())
}

/// A decimal's sign, significant digits and exponent, which are the same however it is written.
fn digits(number: &str) -> Result<(bool, String, i64)> {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let all = format!("{}{fraction}", whole.trim_start_matches('-'));
    let significant = all.trim_matches('0');
    if significant.is_empty() {
        return Ok((false, String::new(), 0));
    }
    let zeros = all.len() - all.trim_end_matches('0').len();
    let exponent = exponent.parse::<i64>()? + zeros as i64 - fraction.len() as i64;
    Ok((number.starts_with('-'), significant.into(), exponent))
}
