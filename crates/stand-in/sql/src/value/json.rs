//! Minimal `json` and `jsonb`: enough to pass in a request and extract parts of a response. Both
//! are stored as text. The text of a `jsonb` is in PostgreSQL's normal form.

use std::collections::HashMap;

use serde_json::Value as Json;
use serde_json::value::RawValue;

use super::white_space::is_space;
use super::{Value, numeric};
use crate::error::{self, Error, Result, SqlState};
use crate::scheduling::count_work;

/// Each value takes a few hundred bytes while a document is normalised.
const MAX_JSONB_VALUES: usize = 2_000_000;
const WORK_BYTES_PER_JSONB_VALUE: usize = 64;
/// A number's normal form has no exponent, so it can be far longer than its input.
const MAX_JSONB_BYTES: usize = 64 << 20;

pub(super) fn check(text: &str) -> Result<()> {
    serde_json::from_str::<&RawValue>(text).map(drop).map_err(malformed)
}

pub(super) fn normalise(text: &str) -> Result<String> {
    let values = count_values(text);
    if values > MAX_JSONB_VALUES {
        return Err(too_large());
    }
    count_work(values * WORK_BYTES_PER_JSONB_VALUE)?;
    check_escapes(text)?;
    // The JSON parser takes an object with such a key for a value of its own.
    error::refuse([(text.contains("$serde_json::private::"), "this key in a jsonb")])?;
    let mut normal = String::new();
    write_normal_form(&serde_json::from_str(text).map_err(malformed)?, &mut normal)?;
    count_work(normal.len()).map(|()| normal)
}

/// Fails if a valid document has an escape that stands for no character of a text. As in
/// PostgreSQL, a `json` may hold one, but cannot then be taken apart.
pub(crate) fn check_escapes(json: &str) -> Result<()> {
    let mut rest = json;
    let mut units = Vec::new();
    while let Some((_, escape)) = rest.split_once('\\') {
        let code = |digits: &str| u16::from_str_radix(digits.get(..4)?, 16).ok();
        let unit = escape.strip_prefix('u').and_then(code);
        units.extend(unit);
        rest = escape.get(if unit.is_some() { 5 } else { 1 }..).unwrap_or_default();
        if rest.starts_with("\\u") {
            continue;
        }
        for character in char::decode_utf16(units.drain(..)) {
            if character.map_err(malformed)? == '\0' {
                return Err(SqlState::UNTRANSLATABLE_CHARACTER
                    .because("\\u0000 cannot be converted to text"));
            }
        }
    }
    Ok(())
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
fn write_normal_form(json: &Json, out: &mut String) -> Result<()> {
    match json {
        Json::Array(items) => {
            out.push('[');
            for (at, item) in items.iter().enumerate() {
                out.push_str(if at > 0 { ", " } else { "" });
                write_normal_form(item, out)?;
            }
            out.push(']');
        }
        Json::Object(members) => {
            let mut members: Vec<_> = members.iter().collect();
            members.sort_by_key(|(name, _)| (name.len(), *name));
            out.push('{');
            for (at, (name, value)) in members.into_iter().enumerate() {
                out.push_str(if at > 0 { ", " } else { "" });
                out.push_str(&format!("{}: ", Json::from(name.as_str())));
                write_normal_form(value, out)?;
            }
            out.push('}');
        }
        Json::Number(number) => out.push_str(&numeric::parse(number.as_str())?.to_plain_string()),
        scalar => out.push_str(&scalar.to_string()),
    }
    if out.len() > MAX_JSONB_BYTES { Err(too_large()) } else { Ok(()) }
}

/// Like [`child`], but as in PostgreSQL, a scalar `jsonb` acts as an array of one element.
pub(crate) fn jsonb_child<'a>(jsonb: &'a str, step: &Value) -> Option<&'a str> {
    let is_itself = matches!(step, Value::Int(0 | -1)) && !jsonb.starts_with(['[', '{']);
    if is_itself { Some(jsonb) } else { child(jsonb, step) }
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
    let is_padded = path.is_empty() && json.trim_ascii() != json;
    error::refuse([(is_padded, "an empty path into a json that has space around it")])?;
    for step in path {
        // Each step reads all of what is left.
        count_work(json.len())?;
        let next = match step.text().trim_start_matches(is_space).parse() {
            _ if step.is_null() => None,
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

fn too_large() -> Error {
    SqlState::PROGRAM_LIMIT_EXCEEDED.because(format!(
        "a jsonb may have at most {MAX_JSONB_VALUES} values and {MAX_JSONB_BYTES} bytes; use json"
    ))
}

fn malformed(error: impl std::fmt::Display) -> Error {
    SqlState::INVALID_TEXT_REPRESENTATION
        .because(format!("invalid input syntax for type json: {error}"))
}
