//! Properties of characters, as Java has them.

use std::sync::LazyLock;

use regex_syntax::hir::{Class, HirKind};

/// A set of characters.
pub struct CharSet(Vec<(char, char)>);

impl CharSet {
    /// The characters of a class in the syntax of the `regex` crate. It must have more than one.
    pub fn new(class: &str) -> CharSet {
        let class = regex_syntax::parse(class).expect("the class is valid");
        let HirKind::Class(Class::Unicode(class)) = class.kind() else {
            unreachable!("{class} is not a class")
        };
        CharSet(class.iter().map(|range| (range.start(), range.end())).collect())
    }

    pub fn contains(&self, c: char) -> bool {
        self.range_of(c).is_some()
    }

    fn range_of(&self, c: char) -> Option<(char, char)> {
        let place = self.0.partition_point(|&(_, last)| last < c);
        self.0.get(place).copied().filter(|&(first, _)| first <= c)
    }

    pub fn iter(&self) -> impl Iterator<Item = char> {
        self.0.iter().flat_map(|&(first, last)| first..=last)
    }
}

/// Java's `Character.toLowerCase`, which ignores the context and always gives one character.
pub fn lower(c: char) -> char {
    c.to_lowercase().next().unwrap_or(c)
}

/// Java's `Character.toUpperCase`, which always gives one character.
pub fn upper(c: char) -> char {
    let later = |by| char::from_u32(u32::from(c) + by).unwrap_or(c);
    match c {
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => later(8),
        'ᾳ' | 'ῃ' | 'ῳ' => later(9),
        _ if c.to_uppercase().len() == 1 => c.to_uppercase().next().unwrap_or(c),
        _ => c,
    }
}

pub fn make_lower(text: &mut String) {
    if text.is_ascii() {
        text.make_ascii_lowercase();
    } else {
        *text = text.chars().map(lower).collect();
    }
}

/// Java's `Character.isWhitespace`, which leaves out the spaces that do not break a line.
pub fn is_space(c: char) -> bool {
    let is_excepted = matches!(c, '\u{85}' | '\u{a0}' | '\u{2007}' | '\u{202f}');
    (c.is_whitespace() && !is_excepted) || ('\u{1c}'..='\u{1f}').contains(&c)
}

pub fn is_letter(c: char) -> bool {
    static LETTERS: LazyLock<CharSet> = LazyLock::new(|| CharSet::new(r"\p{L}"));
    if c.is_ascii() { c.is_ascii_alphabetic() } else { LETTERS.contains(c) }
}

/// The value of a decimal digit in any script.
pub fn digit_value(c: char) -> Option<u32> {
    static DIGITS: LazyLock<CharSet> = LazyLock::new(|| CharSet::new(r"\p{Nd}"));
    // Unicode keeps each script's digits together, from 0 to 9.
    DIGITS.range_of(c).map(|(zero, _)| (u32::from(c) - u32::from(zero)) % 10)
}

/// The length of a text in UTF-16.
pub fn units(text: &str) -> usize {
    if text.is_ascii() { text.len() } else { text.chars().map(char::len_utf16).sum() }
}

/// Turns a text's byte offsets into UTF-16 offsets. Each costs its distance from the one before.
pub struct UnitCounter<'a> {
    text: &'a str,
    byte: usize,
    unit: usize,
}

impl<'a> UnitCounter<'a> {
    pub fn new(text: &'a str) -> Self {
        UnitCounter { text, byte: 0, unit: 0 }
    }

    pub fn at(&mut self, byte: usize) -> usize {
        if byte >= self.byte {
            self.unit += units(&self.text[self.byte..byte]);
        } else {
            self.unit -= units(&self.text[byte..self.byte]);
        }
        self.byte = byte;
        self.unit
    }
}
