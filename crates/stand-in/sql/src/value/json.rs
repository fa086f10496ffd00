//! Minimal `json` and `jsonb`: enough to pass in a request and extract parts of a response. Both
//! are stored as text. The text of a `jsonb` is in PostgreSQL's normal form.

use std::collections::HashMap;

use serde_json::Value as Json;
use serde_json::value::RawValue;

use super::Value;
use crate::error::{Error, Result, SqlState};
use crate::scheduling::count_work;

/// Each value takes a few hundred bytes while a document is normalised.
const MAX_JSONB_VALUES: usize = 2_000_000;

pub(super) fn check(text: &str) -> Result<()> {
    serde_json::from_str::<&RawValue>(text).map(drop).map_err(malformed)
}

pub(super) fn normalise(text: &str) -> Result<String> {
    if text.len() > MAX_JSONB_VALUES && count_values(text) > MAX_JSONB_VALUES {
        return Err(SqlState::PROGRAM_LIMIT_EXCEEDED
            .because(format!("a jsonb may hold at most {MAX_JSONB_VALUES} values; use json")));
    }
    Ok(normal_form(&serde_json::from_str(text).map_err(malformed)?))
}

/// About how many values a document has: one for each comma or opening bracket outside a string.
fn count_values(text: &str) -> usize {
    let mut bytes = text.bytes();
    let mut is_in_string = false;
    let mut count = 0;
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b',' | b'[' | b'{' if !is_in_string => count += 1,
            _ => {}
        }
    }
    count
}

/// The recursion is safe, because the JSON parser has limited the depth.
fn normal_form(json: &Json) -> String {
    match json {
        Json::Array(items) => {
            format!("[{}]", items.iter().map(normal_form).collect::<Vec<_>>().join(", "))
        }
        Json::Object(members) => {
            let mut members: Vec<_> = members.iter().collect();
            members.sort_by_key(|(name, _)| (name.len(), *name));
            let member = |(name, value): (&String, _)| {
                format!("{}: {}", Json::from(name.as_str()), normal_form(value))
            };
            format!("{{{}}}", members.into_iter().map(member).collect::<Vec<_>>().join(", "))
        }
        scalar => scalar.to_string(),
    }
}

/// An object's member or an array's element, as JSON. Negative indexes count from the end.
pub(crate) fn child<'a>(json: &'a str, step: &Value) -> Option<&'a str> {
    let child = match step {
        Value::Int(index) => {
            let items: Vec<&RawValue> = serde_json::from_str(json).ok()?;
            let index = if *index < 0 { index + items.len() as i64 } else { *index };
            *items.get(usize::try_from(index).ok()?)?
        }
        _ => *serde_json::from_str::<HashMap<String, &RawValue>>(json).ok()?.get(step.text())?,
    };
    Some(child.get())
}

/// Follows a path of text steps. In an array, a numeric step is an index.
pub(crate) fn descendant<'a>(mut json: &'a str, path: &[Value]) -> Result<Option<&'a str>> {
    for step in path {
        // Each step reads all of what is left.
        count_work(json.len())?;
        let next = match step.text().parse() {
            Ok(index) if json.trim_start().starts_with('[') => child(json, &Value::Int(index)),
            _ => child(json, step),
        };
        let Some(next) = next else { return Ok(None) };
        json = next;
    }
    Ok(Some(json))
}

/// A string without its quotes, NULL for `null`, and anything else unchanged.
pub(crate) fn unquote(json: &str) -> Value {
    serde_json::from_str::<Option<String>>(json).map_or_else(|_| json.into(), Value::from)
}

fn malformed(error: serde_json::Error) -> Error {
    SqlState::INVALID_TEXT_REPRESENTATION
        .because(format!("invalid input syntax for type json: {error}"))
}
