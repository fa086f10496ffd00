//! Reads options from JSON objects, with errors that name the wrong option.
//!
//! An object is opened with the list of all that it may hold, so no option is ever ignored by
//! accident. As in OpenSearch, numbers and flags may be quoted, one item may stand for a list, and
//! few options of a search may be `null`. A value that has gone missing must not widen it.

use serde_json::{Map, Value};
use snapdex_schema::Result;

use crate::limits::{MAX_PATTERN_BYTES, MAX_REPEATED_BYTES};

const FEW_MEMBERS: usize = 16;

/// A JSON object whose members have been checked against a list of known options.
#[derive(Clone, Copy)]
pub struct JsonOptions<'a> {
    owner: &'a str,
    members: &'a Map<String, Value>,
}

impl<'a> JsonOptions<'a> {
    /// Opens the options of `owner`. `known` has their names, with spaces in between. A name that ends
    /// in `?` may be `null`, which is then the same as leaving it out.
    pub fn new(owner: &'a str, value: &'a Value, known: &str) -> Result<Self> {
        Self::of(owner, object(owner, value)?, known)
    }

    /// Like [`JsonOptions::new`], for what is known to be an object.
    pub fn of(owner: &'a str, members: &'a Map<String, Value>, known: &str) -> Result<Self> {
        Self::checked(owner, members, &[known])
    }

    /// Like [`JsonOptions::new`], with several lists of names.
    pub fn among(owner: &'a str, value: &'a Value, known: &[&str]) -> Result<Self> {
        Self::checked(owner, object(owner, value)?, known)
    }

    /// Like [`JsonOptions::among`], for what is known to be an object.
    pub fn checked(
        owner: &'a str,
        members: &'a Map<String, Value>,
        known: &[&str],
    ) -> Result<Self> {
        Self::open(owner, members, known, false)
    }

    /// Opens a part of an index's definition. Any option may be `null` there, as stored ones are.
    pub fn in_definition(owner: &'a str, value: &'a Value, known: &str) -> Result<Self> {
        Self::of_definition(owner, object(owner, value)?, known)
    }

    /// Like [`JsonOptions::in_definition`], for what is known to be an object.
    pub fn of_definition(
        owner: &'a str,
        members: &'a Map<String, Value>,
        known: &str,
    ) -> Result<Self> {
        Self::open(owner, members, &[known], true)
    }

    fn open(
        owner: &'a str,
        members: &'a Map<String, Value>,
        known: &[&str],
        takes_any_null: bool,
    ) -> Result<Self> {
        for (name, value) in members {
            let mut names = known.iter().flat_map(|names| names.split_ascii_whitespace());
            let Some(listed) = names.find(|it| it.strip_suffix('?').unwrap_or(it) == name) else {
                refuse!("[{owner}] does not support [{name}]");
            };
            if value.is_null() && !takes_any_null && !listed.ends_with('?') {
                return refuse_null(name);
            }
        }
        Ok(JsonOptions { owner, members })
    }

    pub fn get(self, name: &str) -> Option<&'a Value> {
        member(self.members, name)
    }

    pub fn require(self, name: &str) -> Result<&'a Value> {
        let Some(value) = self.get(name) else { refuse!("[{}] needs [{name}]", self.owner) };
        Ok(value)
    }

    /// The option as one of the readers below takes it, if it is there.
    pub fn read<T>(
        self,
        name: &str,
        reader: impl FnOnce(&str, &'a Value) -> Result<T>,
    ) -> Result<Option<T>> {
        self.get(name).map(|value| reader(name, value)).transpose()
    }

    /// A flag that is off unless given.
    pub fn flag(self, name: &str) -> Result<bool> {
        Ok(self.read(name, flag)?.unwrap_or(false))
    }

    /// The items of a list that is empty unless given.
    pub fn list(self, name: &str) -> &'a [Value] {
        self.get(name).map_or(&[], list)
    }

    /// Accepts an option only with the value that makes it do nothing.
    pub fn only(self, name: &str, neutral: &str) -> Result<()> {
        match self.read(name, text)? {
            Some(given) if given != neutral => {
                refuse!("[{}] supports [{name}] only as [{neutral}], not [{given}]", self.owner)
            }
            _ => Ok(()),
        }
    }
}

/// Refuses an object that has a member which is `null`.
pub fn expect_no_null(members: &Map<String, Value>) -> Result<()> {
    members.iter().find(|(_, value)| value.is_null()).map_or(Ok(()), |(name, _)| refuse_null(name))
}

/// The same for the objects at any depth.
pub fn expect_no_null_within(value: &Value) -> Result<()> {
    match value {
        Value::Object(members) => {
            expect_no_null(members)?;
            members.values().try_for_each(expect_no_null_within)
        }
        Value::Array(items) => items.iter().try_for_each(expect_no_null_within),
        _ => Ok(()),
    }
}

fn refuse_null<T>(name: &str) -> Result<T> {
    refuse!("[{name}] is null; give it a value, or leave it out")
}

/// An object's member, unless it is `null`. Among a few, looking at each is quicker than hashing.
pub fn member<'a>(members: &'a Map<String, Value>, name: &str) -> Option<&'a Value> {
    let found = match members.len() {
        ..=FEW_MEMBERS => members.iter().find(|(other, _)| *other == name).map(|(_, value)| value),
        _ => members.get(name),
    };
    found.filter(|value| !value.is_null())
}

pub fn object<'a>(name: &str, value: &'a Value) -> Result<&'a Map<String, Value>> {
    let Value::Object(members) = value else { refuse!("[{name}] must be an object") };
    Ok(members)
}

/// The name and value of an object's only member.
pub fn single<'a>(name: &str, value: &'a Value) -> Result<(&'a str, &'a Value)> {
    let members = object(name, value)?;
    match members.iter().next() {
        Some((name, value)) if members.len() == 1 => Ok((name, value)),
        _ => {
            let names: Vec<&str> = members.keys().take(8).map(String::as_str).collect();
            refuse!("[{name}] must have exactly one member, and has [{}]", names.join(", "))
        }
    }
}

pub fn array<'a>(name: &str, value: &'a Value) -> Result<&'a [Value]> {
    let Value::Array(items) = value else { refuse!("[{name}] must be an array") };
    Ok(items)
}

/// An array's items, or else the value as the only item.
pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

/// A string, or a number or boolean as it was written.
pub fn text<'a>(name: &str, value: &'a Value) -> Result<&'a str> {
    match value {
        Value::String(text) => Ok(text),
        Value::Number(number) => Ok(number.as_str()),
        Value::Bool(true) => Ok("true"),
        Value::Bool(false) => Ok("false"),
        _ => refuse!("[{name}] must be a string, a number or a boolean"),
    }
}

/// Text that a response may repeat very often, and which must therefore be short.
pub fn repeated<'a>(name: &str, text: &'a str) -> Result<&'a str> {
    if text.len() > MAX_REPEATED_BYTES {
        refuse!("[{name}] has {} bytes, and the limit is {MAX_REPEATED_BYTES}", text.len());
    }
    Ok(text)
}

pub fn flag(name: &str, value: &Value) -> Result<bool> {
    choice(name, value, &[("true", true), ("false", false)])
}

/// Whether `asc` or `desc` is the latter.
pub fn descending(name: &str, value: &Value) -> Result<bool> {
    choice(name, value, &[("asc", false), ("desc", true)])
}

/// The meaning of one of a few words, in either case.
pub fn choice<T: Copy>(name: &str, value: &Value, choices: &[(&str, T)]) -> Result<T> {
    let given = text(name, value)?;
    match choices.iter().find(|(word, _)| word.eq_ignore_ascii_case(given)) {
        Some(&(_, meaning)) => Ok(meaning),
        None => {
            let words: Vec<&str> = choices.iter().map(|&(word, _)| word).collect();
            refuse!("[{name}] does not support [{given}]; use one of [{}]", words.join(", "))
        }
    }
}

/// A whole number that is not negative, and small enough to add to.
pub fn count(name: &str, value: &Value) -> Result<usize> {
    let number = finite(name, value)?;
    if number.fract() != 0.0 || !(0.0..=f64::from(i32::MAX)).contains(&number) {
        refuse!("[{name}] must be a whole number from 0 to {}, not [{value}]", i32::MAX);
    }
    Ok(number as usize)
}

pub fn finite(name: &str, value: &Value) -> Result<f64> {
    match text(name, value)?.parse::<f64>() {
        Ok(number) if number.is_finite() => Ok(number),
        _ => refuse!("[{name}] must be a finite number, not [{value}]"),
    }
}

/// Whether `name` fits `pattern`, in which `*` stands for any text.
pub fn fits(pattern: &str, name: &str) -> bool {
    let Some((head, tail)) = pattern.split_once('*') else { return pattern == name };
    let (middle, tail) = tail.rsplit_once('*').unwrap_or(("", tail));
    let inner = name.strip_prefix(head).and_then(|rest| rest.strip_suffix(tail));
    inner
        .and_then(|inner| {
            middle.split('*').try_fold(inner, |rest, piece| Some(rest.split_once(piece)?.1))
        })
        .is_some()
}

/// Refuses a pattern that would take long to [match](fits) against every field.
pub fn check_pattern(pattern: &str) -> Result<()> {
    if pattern.len() > MAX_PATTERN_BYTES && pattern.contains('*') {
        refuse!("a pattern has {} bytes, and the limit is {MAX_PATTERN_BYTES}", pattern.len());
    }
    Ok(())
}
