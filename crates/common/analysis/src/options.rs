//! The options of one part of an analyser.
//!
//! An option that nothing reads is refused, so none is ignored by accident. As in all of
//! OpenSearch's settings, numbers and flags may be quoted, and a string may stand for a list.

use std::cell::RefCell;

use foldhash::HashSet;
use serde_json::{Map, Value};

use crate::Result;

pub struct Options<'a> {
    /// What errors call the part.
    pub name: &'a str,
    members: Option<&'a Map<String, Value>>,
    read: RefCell<Vec<&'static str>>,
}

impl<'a> Options<'a> {
    /// The options of a part that is only named, and so has its defaults.
    pub fn none(name: &'a str) -> Self {
        Options { name, members: None, read: RefCell::default() }
    }

    pub fn new(name: &'a str, value: &'a Value) -> Result<Self> {
        let Value::Object(members) = value else { refuse!("[{name}] must be an object") };
        Ok(Options { members: Some(members), ..Options::none(name) })
    }

    /// Whether the part is only named. A few of those have other defaults than their types.
    pub fn is_only_named(&self) -> bool {
        self.members.is_none()
    }

    pub fn get(&self, option: &'static str) -> Option<&'a Value> {
        self.read.borrow_mut().push(option);
        self.members?.get(option).filter(|value| !value.is_null())
    }

    pub fn text(&self, option: &'static str) -> Result<Option<&'a str>> {
        self.get(option).map(|value| self.scalar(option, value)).transpose()
    }

    pub fn require(&self, option: &'static str) -> Result<&'a str> {
        let Some(text) = self.text(option)? else { refuse!("[{}] needs [{option}]", self.name) };
        Ok(text)
    }

    pub fn flag(&self, option: &'static str, default: bool) -> Result<bool> {
        let Some(given) = self.text(option)? else { return Ok(default) };
        let Ok(flag) = given.parse() else {
            refuse!("[{option}] of [{}] must be true or false, not [{given}]", self.name)
        };
        Ok(flag)
    }

    /// Accepts a flag only with its default.
    pub fn only(&self, option: &'static str, default: bool) -> Result<()> {
        if self.flag(option, default)? != default {
            refuse!("[{}] supports [{option}] only as [{default}]", self.name);
        }
        Ok(())
    }

    /// A whole number that is at least `least`.
    pub fn count(&self, option: &'static str, least: usize, default: usize) -> Result<usize> {
        const MOST: usize = i32::MAX as usize;
        match self.text(option)?.map_or(Ok(default), str::parse) {
            Ok(count) if (least..=MOST).contains(&count) => Ok(count),
            _ => refuse!("[{option}] of [{}] must be from {least} to {MOST}", self.name),
        }
    }

    pub fn list(&self, option: &'static str) -> Result<Option<Vec<&'a str>>> {
        let Some(value) = self.get(option) else { return Ok(None) };
        let items = match value.as_array() {
            Some(items) => items.iter().map(|item| self.scalar(option, item)).collect(),
            None => Ok(self.scalar(option, value)?.split(',').map(str::trim).collect()),
        };
        items.map(Some)
    }

    /// A list of rules that must be given. Blank ones and comments are left out.
    pub fn rules(&self, option: &'static str) -> Result<Vec<&'a str>> {
        let Some(mut rules) = self.list(option)? else {
            self.finish()?;
            refuse!("[{}] needs [{option}]", self.name)
        };
        rules.retain(|rule| !rule.trim().is_empty() && !rule.starts_with('#'));
        Ok(rules)
    }

    pub fn words(&self, option: &'static str) -> Result<HashSet<String>> {
        Ok(self.list(option)?.into_iter().flatten().map(str::to_owned).collect())
    }

    /// Refuses any option that has not been read.
    pub fn finish(&self) -> Result<()> {
        let read = self.read.borrow();
        let mut given = self.members.into_iter().flat_map(Map::keys);
        match given.find(|option| !read.contains(&option.as_str())) {
            Some(option) if option.ends_with("_path") => {
                refuse!("[{}] does not support [{option}]; put the list in the settings", self.name)
            }
            Some(option) => refuse!("[{}] does not support [{option}]", self.name),
            None => Ok(()),
        }
    }

    fn scalar(&self, option: &str, value: &'a Value) -> Result<&'a str> {
        match value {
            Value::String(text) => Ok(text),
            Value::Number(number) => Ok(number.as_str()),
            Value::Bool(flag) => Ok(if *flag { "true" } else { "false" }),
            _ => refuse!("[{option}] of [{}] must be a string, a number or a boolean", self.name),
        }
    }
}

/// The two sides of a rule such as `a => b`, trimmed, with Java's escapes undone.
pub fn sides(rule: &str) -> Result<(String, String)> {
    let sides = rule.rsplit_once("=>").and_then(|(from, to)| unescape(from).zip(unescape(to)));
    match sides {
        Some((from, to)) if !from.is_empty() => Ok((from, to)),
        _ => refuse!("the rule [{rule}] must have the form [a => b]"),
    }
}

/// `None` if an escape is incomplete.
pub fn unescape(text: &str) -> Option<String> {
    let mut units = Vec::new();
    let mut chars = text.trim_matches(|c| c <= ' ').chars();
    while let Some(mut c) = chars.next() {
        if c == '\\' {
            c = match chars.next()? {
                'n' => '\n',
                't' => '\t',
                'r' => '\r',
                'b' => '\u{8}',
                'f' => '\u{c}',
                'u' => {
                    let (digits, rest) = chars.as_str().split_at_checked(4)?;
                    units.push(u16::from_str_radix(digits, 16).ok()?);
                    chars = rest.chars();
                    continue;
                }
                other => other,
            };
        }
        units.extend_from_slice(c.encode_utf16(&mut [0; 2]));
    }
    String::from_utf16(&units).ok()
}

/// The lines of a file in `data/`, without its credits.
pub fn data_lines(file: &'static str) -> impl Iterator<Item = &'static str> {
    file.lines().skip_while(|line| line.starts_with("# "))
}
