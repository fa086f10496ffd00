//! PostgreSQL's text format of values. It is used for literals, COPY, casts and the wire protocol.

use std::borrow::Cow;
use std::fmt::{self, Write};
use std::num::IntErrorKind;

use jiff::tz::TimeZone;

use super::float::{parse_float, write_float};
use super::white_space::is_space;
use super::{Interval, Type, Value, collect_values, json, numeric, time};
use crate::error::{self, Result, SqlState};

/// Checks that bytes from a client are UTF-8 without a zero byte, as PostgreSQL's `text` requires.
pub(crate) fn utf8(bytes: &[u8]) -> Result<&str> {
    let text = str::from_utf8(bytes).ok().filter(|_| memchr::memchr(0, bytes).is_none());
    text.ok_or_else(|| {
        SqlState::CHARACTER_NOT_IN_REPERTOIRE.because("invalid byte sequence for encoding \"UTF8\"")
    })
}

impl Value {
    pub fn parse(text: &str, kind: Type, zone: &TimeZone) -> Result<Value> {
        Ok(match kind {
            Type::Unknown | Type::Text | Type::Varchar | Type::Void => text.into(),
            Type::Bool => parse_bool(text).ok_or_else(|| error::invalid_text(kind, text))?.into(),
            Type::Int2 | Type::Int4 | Type::Int8 => parse_integer(text, kind)?,
            Type::Float4 | Type::Float8 => parse_float(text, kind)?.into(),
            Type::Numeric => numeric::parse(text)?.into(),
            Type::Date | Type::Timestamp | Type::Timestamptz => {
                Value::Int(time::parse(text, kind, zone)?)
            }
            Type::Interval => Value::Interval(Interval::parse(text)?),
            Type::Json => json::check(text).map(|()| text.into())?,
            Type::Jsonb => json::normalise(text)?.into(),
            Type::Array(element) => parse_array(text, *element, zone)?,
        })
    }

    pub fn to_text(&self, kind: Type, zone: &TimeZone) -> String {
        let mut text = String::new();
        let _cannot_fail = self.write_text(kind, zone, &mut text);
        text
    }

    pub fn write_text(&self, kind: Type, zone: &TimeZone, out: &mut impl Write) -> fmt::Result {
        match self {
            Value::Null => Ok(()),
            Value::Bool(value) => out.write_char(if *value { 't' } else { 'f' }),
            Value::Int(micros) if kind.is_time() => time::write(*micros, kind, zone, out),
            Value::Int(value) => out.write_str(itoa::Buffer::new().format(*value)),
            Value::Float(value) if value.is_infinite() => {
                out.write_str(if *value < 0.0 { "-Infinity" } else { "Infinity" })
            }
            Value::Float(value) if kind == Type::Float4 => write_float(*value as f32, 6, out),
            Value::Float(value) => write_float(*value, 15, out),
            Value::Numeric(value) => value.write_plain_string(out),
            Value::Text(value) => out.write_str(value),
            Value::Interval(value) => write!(out, "{value}"),
            Value::Array(items) => write_array(items, kind.element().unwrap_or(kind), zone, out),
        }
    }
}

pub(crate) fn parse_bool(text: &str) -> Option<bool> {
    let text = text.trim_ascii();
    let begins = |word: &str| word.get(..text.len()).is_some_and(|w| w.eq_ignore_ascii_case(text));
    match (["true", "yes", "on", "1"].map(begins), ["false", "no", "off", "0"].map(begins)) {
        (yes, no) if yes.contains(&true) == no.contains(&true) => None,
        (yes, _) => Some(yes.contains(&true)),
    }
}

fn parse_integer(text: &str, kind: Type) -> Result<Value> {
    match text.trim_ascii().parse::<i64>().map_err(|error| *error.kind()) {
        Ok(value) => Value::integer(Some(value), kind),
        Err(IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => Value::integer(None, kind),
        Err(_) => Err(error::invalid_text(kind, text)),
    }
}

fn parse_array(text: &str, element: Type, zone: &TimeZone) -> Result<Value> {
    let malformed = || {
        SqlState::INVALID_TEXT_REPRESENTATION
            .because(format!("malformed array literal: \"{text}\""))
    };
    let inner =
        text.trim_matches(is_space).strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
    let mut rest = inner.ok_or_else(malformed)?.trim_start_matches(is_space);
    if rest.starts_with('{') {
        return Err(error::unsupported("an array of more than one dimension"));
    }
    let mut is_first = true;
    let mut item = |rest: &mut &str| {
        if !std::mem::take(&mut is_first) {
            *rest = rest.strip_prefix(',').ok_or_else(malformed)?.trim_start_matches(is_space);
        }
        match take_element(rest).ok_or_else(malformed)? {
            Cow::Borrowed(bare) if bare.eq_ignore_ascii_case("null") => Ok(Value::Null),
            item => Value::parse(&item, element, zone),
        }
    };
    Ok(collect_values(std::iter::from_fn(|| (!rest.is_empty()).then(|| item(&mut rest))))?.into())
}

/// Takes one element and the space after it. It is borrowed only if it had no quote or backslash.
fn take_element<'a>(rest: &mut &'a str) -> Option<Cow<'a, str>> {
    let end = rest.find([',', '"', '\\', '{', '}']).unwrap_or(rest.len());
    if end == rest.len() || rest[end..].starts_with(',') {
        let bare = rest[..end].trim_end_matches(is_space);
        *rest = &rest[end..];
        return (!bare.is_empty()).then_some(Cow::Borrowed(bare));
    }
    let is_quoted = rest.starts_with('"');
    let mut chars = rest[usize::from(is_quoted)..].chars();
    let mut item = String::new();
    // Space at the end counts only if it is quoted or escaped.
    let mut length = 0;
    while is_quoted || !(chars.as_str().is_empty() || chars.as_str().starts_with(',')) {
        match chars.next()? {
            '\\' => item.push(chars.next()?),
            '"' if is_quoted => break,
            '"' | '{' | '}' if !is_quoted => return None,
            space if is_space(space) && !is_quoted => {
                item.push(space);
                continue;
            }
            other => item.push(other),
        }
        length = item.len();
    }
    item.truncate(length);
    *rest = chars.as_str().trim_start_matches(is_space);
    Some(Cow::Owned(item))
}

fn write_array(items: &[Value], kind: Type, zone: &TimeZone, out: &mut impl Write) -> fmt::Result {
    let is_special = |c: char| is_space(c) || "{}\",\\".contains(c);
    out.write_char('{')?;
    for (at, item) in items.iter().enumerate() {
        if at > 0 {
            out.write_char(',')?;
        }
        let text = item.to_text(kind, zone);
        if item.is_null() {
            out.write_str("NULL")?;
        } else if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special)
        {
            write!(out, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))?;
        } else {
            out.write_str(&text)?;
        }
    }
    out.write_char('}')
}
