//! Printing JSON. It is built from pieces of text, since the digits of every number are specified.

use std::fmt::{self, Display};

use snapdex_query::{Format, HistogramInterval, Scalar};
use snapdex_schema::{FieldType, Value};

pub const NULL: &str = "null";

/// An object's members so far.
#[derive(Clone, Default)]
pub struct JsonObject(Vec<String>);

impl JsonObject {
    /// Adds a member whose value is JSON already.
    pub fn with(mut self, name: &str, json: impl Display) -> JsonObject {
        self.0.push(format!("{}:{json}", string(name)));
        self
    }

    pub fn followed_by(self, more: JsonObject) -> JsonObject {
        JsonObject([self.0, more.0].concat())
    }

    pub fn with_some(self, name: &str, json: Option<impl Display>) -> JsonObject {
        json.into_iter().fold(self, |object, json| object.with(name, json))
    }
}

impl Display for JsonObject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{{{}}}", self.0.join(","))
    }
}

pub fn array(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<String> = items.into_iter().map(|item| item.to_string()).collect();
    format!("[{}]", items.join(","))
}

pub fn string(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

pub fn double(value: f64) -> String {
    match value {
        f64::INFINITY => string("Infinity"),
        f64::NEG_INFINITY => string("-Infinity"),
        _ if value.is_nan() => string("NaN"),
        _ => format!("{value:?}"),
    }
}

/// A whole number of a field's units, with the point in its place.
pub fn exact(units: impl Display, kind: FieldType) -> String {
    let units = units.to_string();
    let scale = usize::from(kind.printed_scale());
    let sign = if units.starts_with('-') { "-" } else { "" };
    let digits = format!("{:0>1$}", &units[sign.len()..], scale + 1);
    let (whole, mut decimals) = digits.split_at(digits.len() - scale);
    if kind == FieldType::Date {
        decimals = decimals.trim_end_matches('0');
    }
    format!("{sign}{whole}{}{decimals}", if decimals.is_empty() { "" } else { "." })
}

/// A sort value or a bucket's key.
pub fn scalar(value: &Scalar, kind: FieldType) -> String {
    match value {
        Scalar::Int(Value::DECIMAL_NAN) => string("NaN"),
        Scalar::Int(units) => exact(units, kind),
        Scalar::Double(value) => double(*value),
        Scalar::Text(text) => string(text),
    }
}

/// The key of a bucket that may be a histogram's.
pub fn key(key: &Scalar, kind: FieldType, steps: Option<&HistogramInterval>) -> String {
    match (steps, key) {
        (Some(HistogramInterval::Exact(steps)), &Scalar::Int(units)) => steps.print_key(units),
        _ => scalar(key, kind),
    }
}

/// The `_as_string` that goes with a printed number, if there is to be one.
pub fn as_string(number: &str, format: &Option<Format>) -> Option<String> {
    let format = format.as_ref().filter(|_| number != NULL)?;
    Some(string(&format.print(number.trim_matches('"'))))
}
