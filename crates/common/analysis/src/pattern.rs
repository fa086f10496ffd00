//! Java's regular expressions, as far as an automaton can match them.
//!
//! They are translated for the `regex` crate, which never backtracks. Back-references, possessive
//! repeats and look-around are refused, except for a `(?=…)` that ends the pattern. That is matched
//! as part of the pattern, after an empty group that marks the true end.

use std::fmt::Write;
use std::ops::Range;

use regex::{Captures, Regex, RegexBuilder};

use crate::Result;
use crate::options::Options;

/// The memory for one compiled pattern.
const MAX_COMPILED_BYTES: usize = 1 << 20;

/// Java's classes that hold only ASCII, where the `regex` crate's hold all of Unicode.
const POSIX_CLASSES: [&str; 12] = [
    "Lower", "Upper", "Alpha", "Digit", "Alnum", "Punct", "Graph", "Print", "Blank", "Cntrl",
    "XDigit", "Space",
];

pub struct Pattern {
    regex: Regex,
    /// The group that marks where a look-ahead starts.
    end_group: Option<usize>,
}

/// One match of a pattern.
pub struct Found<'a> {
    /// Its place in the text.
    pub bytes: Range<usize>,
    groups: Captures<'a>,
}

impl Found<'_> {
    /// The place of a group, if that took part. Group 0 is the whole match.
    pub fn group(&self, nth: usize) -> Option<Range<usize>> {
        if nth == 0 { Some(self.bytes.clone()) } else { Some(self.groups.get(nth)?.range()) }
    }
}

const END_GROUP: &str = "end_of_match";

/// What replaces a match: `$1` and `${name}` stand for its groups.
pub struct Replacement(Vec<Piece>);

enum Piece {
    Char(char),
    Group(usize),
}

impl Pattern {
    /// Compiles `source` with the `flags` among the options.
    pub fn new(source: &str, options: &Options) -> Result<Pattern> {
        let mut letters = String::new();
        let mut is_unicode = source.starts_with("(?U)");
        for flag in options.text("flags")?.unwrap_or_default().split('|').map(str::trim) {
            match flag.to_ascii_uppercase().as_str() {
                "" | "UNICODE_CASE" => {}
                "CASE_INSENSITIVE" => letters.push_str("(?i)"),
                "MULTILINE" => letters.push_str("(?mR)"),
                "DOTALL" => letters.push_str("(?s)"),
                "COMMENTS" => letters.push_str("(?x)"),
                "UNICODE_CHAR_CLASS" | "UNICODE_CHARACTER_CLASS" => is_unicode = true,
                _ => refuse!("[{}] does not support the flag [{flag}]", options.name),
            }
        }
        Self::compile(source, [&letters, ""], is_unicode)
    }

    /// `around` goes before and after the translated `source`.
    fn compile(source: &str, around: [&str; 2], is_unicode: bool) -> Result<Pattern> {
        let Some(translated) = translate(source.trim_start_matches("(?U)"), is_unicode) else {
            refuse!(
                "the pattern [{source}] has a possessive repeat or [(?U)], which is not supported"
            )
        };
        let mut builder = RegexBuilder::new(&around.join(&translated));
        match builder.size_limit(MAX_COMPILED_BYTES).crlf(true).build() {
            Ok(regex) => {
                let end_group = regex.capture_names().position(|name| name == Some(END_GROUP));
                Ok(Pattern { regex, end_group })
            }
            Err(error) => {
                let error = error.to_string();
                let reason = error.rsplit("error: ").next().unwrap_or_default();
                refuse!("the pattern [{source}] cannot be used: {reason}")
            }
        }
    }

    /// How many groups it has, counting the whole match.
    pub fn groups(&self) -> usize {
        self.end_group.unwrap_or(self.regex.captures_len())
    }

    /// As in Java, an empty match may directly follow another match.
    pub fn matches<'a>(&'a self, text: &'a str) -> impl Iterator<Item = Found<'a>> {
        let mut from = Some(0);
        std::iter::from_fn(move || {
            let groups = self.regex.captures_at(text, from.take()?)?;
            let start = groups.get_match().start();
            let end =
                self.end_group.and_then(|it| groups.get(it)).unwrap_or(groups.get_match()).end();
            from = match start == end {
                true => text[end..].chars().next().map(|c| end + c.len_utf8()),
                false => Some(end),
            };
            Some(Found { bytes: start..end, groups })
        })
    }
}

/// A regular expression in Java's syntax that a whole text must match.
pub struct AnchoredPattern(Pattern);

impl AnchoredPattern {
    /// Compiles `source`.
    pub fn new(source: &str) -> Result<Self> {
        if Pattern::compile(source, ["", ""], false)?.end_group.is_some() {
            refuse!("the pattern [{source}] looks ahead, which is not supported here");
        }
        Pattern::compile(source, [r"\A(?:", r")\z"], source.starts_with("(?U)")).map(Self)
    }

    /// Whether it matches all of `text`.
    pub fn matches(&self, text: &str) -> bool {
        self.0.regex.is_match(text)
    }
}

fn translate(source: &str, is_unicode: bool) -> Option<String> {
    let mut out = String::new();
    let mut chars = source.chars();
    let mut class_depth = 0_usize;
    let mut follows_repeat = false;
    while let Some(c) = chars.next() {
        match c {
            '\\' => translate_escape(&mut chars, is_unicode, &mut out),
            '+' if follows_repeat => return None,
            '(' if chars.as_str().starts_with("?U") => return None,
            '(' if class_depth == 0 && is_last_look_ahead(chars.as_str()) => {
                chars.nth(1);
                out.push_str(&format!("(?<{END_GROUP}>)(?:"));
            }
            // These would be operations on sets.
            '~' => out.push_str(r"\~"),
            '-' if class_depth > 0 && chars.as_str().starts_with('-') => out.push_str(r"\-"),
            _ => out.push(c),
        }
        class_depth = (class_depth + usize::from(c == '[')).saturating_sub(usize::from(c == ']'));
        follows_repeat = class_depth == 0 && matches!(c, '*' | '+' | '?' | '}');
    }
    Some(out)
}

/// Whether the text after a `(` is a look-ahead that has no group in it, and ends the pattern.
fn is_last_look_ahead(rest: &str) -> bool {
    let inner = rest.strip_prefix("?=").and_then(|rest| rest.strip_suffix(')'));
    inner.is_some_and(|inner| !inner.contains(['(', ')']))
}

fn translate_escape(chars: &mut std::str::Chars, is_unicode: bool, out: &mut String) {
    let Some(c) = chars.next() else { return out.push('\\') };
    let not = if c.is_ascii_uppercase() { "^" } else { "" };
    let braced = chars.as_str().strip_prefix('{').and_then(|rest| rest.split_once('}'));
    let written = match (c, braced) {
        ('w' | 'W', _) if !is_unicode => write!(out, "[{not}[:word:]]"),
        ('d' | 'D', _) if !is_unicode => write!(out, "[{not}[:digit:]]"),
        ('s' | 'S', _) if !is_unicode => write!(out, "[{not}[:space:]]"),
        ('b' | 'B', _) if !is_unicode => write!(out, r"(?-u:\{c})"),
        ('p' | 'P', Some((name, rest))) => {
            *chars = rest.chars();
            if !is_unicode && POSIX_CLASSES.contains(&name) {
                write!(out, "[{not}[:{}:]]", name.to_ascii_lowercase())
            } else {
                write!(out, r"\{c}{{{name}}}")
            }
        }
        ('Q', _) => {
            let (quoted, rest) = chars.as_str().split_once(r"\E").unwrap_or((chars.as_str(), ""));
            *chars = rest.chars();
            write!(out, "{}", regex::escape(quoted))
        }
        _ if c.is_ascii_alphanumeric() => write!(out, r"\{c}"),
        _ => write!(out, r"\x{{{:x}}}", u32::from(c)),
    };
    written.expect("a string takes any text");
}

impl Replacement {
    /// The `replacement` among the options.
    pub fn new(pattern: &Pattern, options: &Options) -> Result<Replacement> {
        let source = options.text("replacement")?.unwrap_or_default();
        let mut pieces = Vec::new();
        let mut chars = source.chars();
        while let Some(c) = chars.next() {
            let piece = match c {
                '\\' => chars.next().map(Piece::Char),
                '$' => group(pattern, chars.as_str()).map(|(group, rest)| {
                    chars = rest.chars();
                    Piece::Group(group)
                }),
                _ => Some(Piece::Char(c)),
            };
            let Some(piece) = piece else {
                refuse!("the replacement [{source}] names no group after a [$], or ends in [\\]")
            };
            pieces.push(piece);
        }
        Ok(Replacement(pieces))
    }

    /// The most that replacing every match multiplies a text's length by, about.
    pub fn growth(&self) -> usize {
        self.0.len() + 1
    }

    pub fn append(&self, text: &str, found: &Found, out: &mut String) {
        for piece in &self.0 {
            match *piece {
                Piece::Char(c) => out.push(c),
                Piece::Group(group) => out.push_str(&text[found.group(group).unwrap_or(0..0)]),
            }
        }
    }
}

/// The group that a text starts by naming, and the rest. A number takes as many digits as it can.
fn group<'a>(pattern: &Pattern, text: &'a str) -> Option<(usize, &'a str)> {
    if let Some((name, rest)) = text.strip_prefix('{').and_then(|rest| rest.split_once('}')) {
        return Some((pattern.regex.capture_names().position(|it| it == Some(name))?, rest));
    }
    let digits = text.bytes().take_while(u8::is_ascii_digit).count().min(4);
    let numbers = (1..=digits).filter_map(|len| Some((text[..len].parse().ok()?, &text[len..])));
    numbers.take_while(|&(group, _)| group < pattern.groups()).last()
}
