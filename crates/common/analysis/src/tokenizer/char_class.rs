//! The characters that a tokenizer keeps.

use std::ops::Range;
use std::sync::LazyLock;

use crate::Result;
use crate::options::{Options, unescape};
use crate::unicode::{CharSet, digit_value, is_letter, is_space};

/// The characters that pass one of the tests or are listed, or else all the others.
#[derive(Default)]
pub struct CharClass {
    tests: Vec<fn(char) -> bool>,
    listed: Vec<char>,
    is_negated: bool,
}

impl CharClass {
    pub fn letters() -> CharClass {
        CharClass { tests: vec![is_letter], ..CharClass::default() }
    }

    pub fn not_space() -> CharClass {
        CharClass { tests: vec![is_space], listed: Vec::new(), is_negated: true }
    }

    /// What the `token_chars` of an n-gram tokenizer name, which is everything by default.
    pub fn token_chars(options: &Options) -> Result<CharClass> {
        let names = options.words("token_chars")?;
        let custom = options.text("custom_token_chars")?;
        let mut class = CharClass { is_negated: names.is_empty(), ..CharClass::default() };
        for name in names {
            match (name.to_ascii_lowercase().trim(), custom) {
                ("custom", Some(custom)) => class.listed = custom.chars().collect(),
                (name, _) => class.tests.push(named(name, options)?),
            }
        }
        class.listed.sort_unstable();
        Ok(class)
    }

    /// All but the `tokenize_on_chars`.
    pub fn not_separators(options: &Options) -> Result<CharClass> {
        let mut class = CharClass { is_negated: true, ..CharClass::default() };
        for item in options.words("tokenize_on_chars")? {
            let escaped = || unescape(&item).filter(|_| item.starts_with('\\'))?.parse().ok();
            match item.parse().ok().or_else(escaped) {
                Some(c) => class.listed.push(c),
                None => class.tests.push(named(&item, options)?),
            }
        }
        class.listed.sort_unstable();
        Ok(class)
    }

    fn contains(&self, c: char) -> bool {
        let is_named = self.tests.iter().any(|test| test(c));
        (is_named || self.listed.binary_search(&c).is_ok()) != self.is_negated
    }

    /// The bytes of each run of these characters. A run ends once it has `max_units` UTF-16 units.
    pub fn runs(&self, text: &str, max_units: usize) -> impl Iterator<Item = Range<usize>> {
        let mut chars = text.char_indices();
        std::iter::from_fn(move || {
            let (start, first) = chars.find(|&(_, c)| self.contains(c))?;
            let mut end = start + first.len_utf8();
            let mut units = first.len_utf16();
            while units < max_units
                && let Some((_, c)) = chars.next().filter(|&(_, c)| self.contains(c))
            {
                end += c.len_utf8();
                units += c.len_utf16();
            }
            Some(start..end)
        })
    }
}

fn named(name: &str, options: &Options) -> Result<fn(char) -> bool> {
    static PUNCTUATION: LazyLock<CharSet> = LazyLock::new(|| CharSet::new(r"\p{P}"));
    static SYMBOLS: LazyLock<CharSet> = LazyLock::new(|| CharSet::new(r"\p{S}"));
    Ok(match name {
        "letter" => is_letter,
        "digit" => |c| digit_value(c).is_some(),
        "whitespace" => is_space,
        "punctuation" => |c| PUNCTUATION.contains(c),
        "symbol" => |c| SYMBOLS.contains(c),
        _ => refuse!("[{}] does not support the class of characters [{name}]", options.name),
    })
}
