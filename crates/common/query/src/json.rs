//! Parses JSON from a client.
//!
//! `serde_json`'s own tree keeps the last of two equal keys, so a second `must` would silently
//! replace the first. Its depth limit can also be bypassed with a key that it reserves for itself.
//! This parser builds the same tree, and rejects both.

use std::cell::Cell;
use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use snapdex_schema::Result;

use crate::limits::{MAX_BODY_BYTES, MAX_DEPTH, MAX_JSON_VALUES};

/// `serde_json` hands over a number with all its digits as an object with this one key.
const NUMBER_KEY: &str = "$serde_json::private::Number";

const MEMBER_DEPTH: usize = 2;
const USUAL_MEMBERS: usize = 7;

/// The object that `text` holds. Blank text is an empty one.
pub fn read_object(text: &str) -> Result<Map<String, Value>> {
    if text.len() > MAX_BODY_BYTES {
        refuse!("the body has {} bytes, and the limit is {MAX_BODY_BYTES}", text.len());
    }
    if text.trim().is_empty() {
        return Ok(Map::new());
    }
    let mut input = serde_json::Deserializer::from_str(text);
    let value = LimitedValueVisitor { depth: 1, values: &Cell::new(0) }.deserialize(&mut input);
    match value.and_then(|value| input.end().map(|()| value)) {
        Ok(Value::Object(members)) => Ok(members),
        Ok(_) => refuse!("the body must be a JSON object"),
        Err(error) => refuse!("the body is not acceptable JSON: {error}"),
    }
}

/// Like [`read_object`], but a member named in `names` is left unparsed, and is `null` in the
/// object. Returns `None` on any error.
pub fn read_object_around<'a>(text: &'a str, names: &[&str]) -> Option<PartlyParsedObject<'a>> {
    let mut input = serde_json::Deserializer::from_str(text);
    let read =
        (text.len() <= MAX_BODY_BYTES).then(|| input.deserialize_map(SkipMembersVisitor(names)))?;
    read.ok().filter(|_| input.end().is_ok())
}

/// Parses the member that [`read_object_around`] left unparsed.
pub fn read_member(text: &str) -> Option<Value> {
    LimitedValueVisitor { depth: MEMBER_DEPTH, values: &Cell::new(0) }
        .deserialize(&mut serde_json::Deserializer::from_str(text))
        .ok()
}

type PartlyParsedObject<'a> = (Map<String, Value>, Option<&'a RawValue>);

struct SkipMembersVisitor<'a>(&'a [&'a str]);

impl<'de> Visitor<'de> for SkipMembersVisitor<'_> {
    type Value = PartlyParsedObject<'de>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(
        self,
        mut input: A,
    ) -> Result<PartlyParsedObject<'de>, A::Error> {
        let mut members = Map::with_capacity(USUAL_MEMBERS);
        let mut unread = None;
        let values = &Cell::new(1);
        while let Some(name) = input.next_key::<String>()? {
            check_key(&name, &members)?;
            let value = if self.0.contains(&name.as_str()) {
                if unread.replace(input.next_value()?).is_some() {
                    return Err(Error::custom("two members are to be left unread"));
                }
                Value::Null
            } else {
                input.next_value_seed(LimitedValueVisitor { depth: MEMBER_DEPTH, values })?
            };
            members.insert(name, value);
        }
        Ok((members, unread))
    }
}

fn check_key<E: Error>(name: &str, members: &Map<String, Value>) -> Result<(), E> {
    if name.starts_with("$serde_json") || members.contains_key(name) {
        return Err(E::custom(format!("the key [{name}] is repeated or reserved")));
    }
    Ok(())
}

#[derive(Clone, Copy)]
struct LimitedValueVisitor<'a> {
    depth: usize,
    /// How many values of the body have been read.
    values: &'a Cell<usize>,
}

impl LimitedValueVisitor<'_> {
    fn inside<E: Error>(self) -> Result<Self, E> {
        if self.depth > MAX_DEPTH {
            return Err(E::custom(format!("it passes the depth limit of {MAX_DEPTH}")));
        }
        Ok(LimitedValueVisitor { depth: self.depth + 1, ..self })
    }
}

impl<'de> DeserializeSeed<'de> for LimitedValueVisitor<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<Value, D::Error> {
        self.values.update(|values| values + 1);
        if self.values.get() > MAX_JSON_VALUES {
            return Err(Error::custom(format!("it passes the limit of {MAX_JSON_VALUES} values")));
        }
        input.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for LimitedValueVisitor<'_> {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Value, A::Error> {
        let inside = self.inside()?;
        let mut items = Vec::new();
        while let Some(item) = input.next_element_seed(inside)? {
            items.push(item);
        }
        Ok(items.into())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut input: A) -> Result<Value, A::Error> {
        let mut members = Map::new();
        while let Some(name) = input.next_key::<String>()? {
            if name == NUMBER_KEY && members.is_empty() {
                let digits = input.next_value::<String>()?;
                return digits.parse().map(Value::Number).map_err(Error::custom);
            }
            check_key(&name, &members)?;
            members.insert(name, input.next_value_seed(self.inside()?)?);
        }
        self.inside().map(|_| members.into())
    }
}
