//! Properties of characters, as Java has them.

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

    pub fn iter(&self) -> impl Iterator<Item = char> {
        self.0.iter().flat_map(|&(first, last)| first..=last)
    }
}

/// Java's `Character.toLowerCase`, which ignores the context and always gives one character.
pub fn lower(c: char) -> char {
    c.to_lowercase().next().unwrap_or(c)
}
