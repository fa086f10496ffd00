//! A word that a stemmer is shortening.

use std::ops::{Deref, DerefMut};

use crate::unicode::units;

/// Rules count its letters in UTF-16, as Lucene's do. They only ever cut between known letters.
pub struct Word(Vec<u16>);

impl Word {
    pub fn change(term: &mut String, rules: fn(&mut Word)) {
        let mut word = Word(term.encode_utf16().collect());
        rules(&mut word);
        term.clear();
        term.extend(char::decode_utf16(word.0).map(|c| c.unwrap_or(char::REPLACEMENT_CHARACTER)));
    }

    /// The letter at a place. Half of a pair of units is none that a rule names.
    pub fn at(&self, place: usize) -> char {
        self.get(place).and_then(|&unit| char::from_u32(unit.into())).unwrap_or('\0')
    }

    /// The n-th letter from the end, counting from 1.
    pub fn back(&self, nth: usize) -> char {
        self.at(self.len().wrapping_sub(nth))
    }

    pub fn ends(&self, suffix: &str) -> bool {
        let mut letters = self.iter().rev();
        suffix
            .chars()
            .rev()
            .all(|c| letters.next().is_some_and(|&it| u32::from(it) == u32::from(c)))
    }

    /// Replaces a suffix, if the word has it and is longer than `longer_than`.
    pub fn replace(&mut self, longer_than: usize, suffix: &str, with: &str) -> bool {
        let applies = self.len() > longer_than && self.ends(suffix);
        if applies {
            self.0.truncate(self.0.len() - units(suffix));
            self.0.extend(with.encode_utf16());
        }
        applies
    }

    /// Applies the first of some rules for [`Word::replace`] that can be.
    pub fn replace_first(&mut self, rules: &[(usize, &str, &str)]) -> bool {
        rules.iter().any(|&(longer_than, suffix, with)| self.replace(longer_than, suffix, with))
    }

    /// Takes the accents off these letters.
    pub fn strip_accents(&mut self, accented: &str) {
        for unit in self.0.iter_mut().filter(|unit| **unit > 0x7f) {
            let letter = char::from_u32((*unit).into()).filter(|&c| accented.contains(c));
            letter.into_iter().for_each(|letter| {
                unicode_normalization::char::decompose_canonical(letter, |part| {
                    *unit = if part.is_ascii() { part as u16 } else { *unit };
                });
            });
        }
    }
}

impl Deref for Word {
    type Target = Vec<u16>;

    fn deref(&self) -> &Vec<u16> {
        &self.0
    }
}

impl DerefMut for Word {
    fn deref_mut(&mut self) -> &mut Vec<u16> {
        &mut self.0
    }
}
