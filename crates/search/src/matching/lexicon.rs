//! Where some words are in one part.
//!
//! A scored word is needed to match, to count its docs and to score, and looking it up is a chain of
//! cache misses. So it is looked up once.

use smallvec::SmallVec;
use snapdex_schema::FieldId;
use snapdex_segment::{Ordinal, Reader};

/// Some words, and their ordinals in one part.
#[derive(Default)]
pub(crate) struct Lexicon<'a> {
    /// Ascending.
    words: &'a [(FieldId, &'a str)],
    ordinals: SmallVec<[Option<Ordinal>; 4]>,
}

impl<'a> Lexicon<'a> {
    pub fn new(words: &'a [(FieldId, &'a str)], reader: &Reader) -> Self {
        let ordinals = words.iter().map(|&(field, word)| reader.terms(field).find(word));
        Lexicon { words, ordinals: ordinals.collect() }
    }

    /// The ordinal of any word of the part.
    pub fn find(&self, reader: &Reader, field: FieldId, word: &str) -> Option<Ordinal> {
        match self.words.binary_search(&(field, word)) {
            Ok(place) => self.ordinals[place],
            Err(_) => reader.terms(field).find(word),
        }
    }
}
