//! Queries that depend on which terms or vectors the visible rows have.
//!
//! Like Lucene's `MultiTermQuery`, each is rewritten to plain queries before any row is matched.
//! `query/README.md` specifies the rewriting.

use std::hash::{Hash, Hasher};

use snapdex_schema::FieldId;

use super::{Spans, VectorQuery};

/// A query that is rewritten once its terms have been looked up in the whole index.
#[derive(Clone, Debug, PartialEq)]
pub enum Expansion {
    /// Any of the terms that are closest to a word. All have the idf of the commonest.
    Fuzzy {
        /// A `text` or `keyword` field.
        field: FieldId,
        /// Whether it is the latter, whose matches all have a frequency and a length of 1.
        is_keyword: bool,
        /// The word.
        fuzzy: Fuzzy,
        /// How many terms are kept.
        max_terms: usize,
        /// The product of the boosts above it.
        boost: f32,
    },
    /// A phrase whose last word is only the start of a term.
    PhrasePrefix {
        /// A `text` field.
        field: FieldId,
        /// The last term of each path of the last step is a prefix. `scored` has the other terms.
        spans: Spans,
        /// How many terms are kept for each prefix.
        max_terms: usize,
        /// The product of the boosts above it.
        boost: f32,
    },
    /// The nearest matches of a query. Of two that are as near, the one with the lower key is kept.
    Neighbours {
        /// Its filter has no expansions.
        query: VectorQuery,
        /// How many are kept, at least 1.
        k: usize,
    },
    /// A `dis_max` of terms in several `text` fields, which all get nearly the same idf.
    Blended {
        /// Each term, with its field and the product of the boosts above it.
        terms: Vec<(FieldId, String, f32)>,
        /// The fraction of the other terms' scores that is added to the best.
        tie_breaker: f32,
    },
}

/// Hashes what decides the matches, and so no boost.
impl Hash for Expansion {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::mem::discriminant(self).hash(state);
        match self {
            Self::Fuzzy { field, fuzzy, max_terms, .. } => (field, fuzzy, max_terms).hash(state),
            Self::PhrasePrefix { field, spans, max_terms, .. } => {
                (field, spans, max_terms).hash(state)
            }
            Self::Neighbours { query, k } => (query, k).hash(state),
            Self::Blended { terms, .. } => {
                terms.len().hash(state);
                terms.iter().for_each(|(field, term, _)| (field, term).hash(state));
            }
        }
    }
}

/// The terms that are a few edits away from a word.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fuzzy {
    /// The analysed word.
    pub word: String,
    /// From 0 to 2.
    pub max_edits: u8,
    /// This much of the word's start must not be edited.
    pub prefix_bytes: usize,
    /// Whether swapping two neighbouring characters is one edit, rather than two.
    pub transpositions: bool,
}

impl Fuzzy {
    /// `prefix_length` is in characters.
    pub fn new(word: String, max_edits: u8, prefix_length: usize, transpositions: bool) -> Fuzzy {
        let prefix_bytes = word.chars().take(prefix_length).map(char::len_utf8).sum();
        Fuzzy { word, max_edits, prefix_bytes, transpositions }
    }

    /// One less the edits per character of the shorter text, if a term is near enough. It can be
    /// negative.
    pub fn similarity_to(&self, term: &str) -> Option<f32> {
        self.edits_to(term).map(|edits| self.similarity_at(edits, term))
    }

    /// The same, for a term that is known to be so many edits away.
    pub fn similarity_at(&self, edits: u8, term: &str) -> f32 {
        let shorter = self.word.chars().count().min(term.chars().count());
        if edits == 0 { 1.0 } else { 1.0 - f32::from(edits) / shorter as f32 }
    }

    /// How many edits turn the word into a term, unless that is too many.
    pub fn edits_to(&self, term: &str) -> Option<u8> {
        let (prefix, word) = self.word.split_at(self.prefix_bytes);
        let term = term.strip_prefix(prefix)?;
        if word.chars().count().abs_diff(term.chars().count()) > self.max_edits.into() {
            return None;
        }
        // Each character that the word lacks takes an edit, which rules most terms out cheaply.
        let bit = |letter: char| 1u64 << (u32::from(letter) % 64);
        let letters = word.chars().fold(0, |letters, letter| letters | bit(letter));
        if term.chars().filter(|&it| letters & bit(it) == 0).count() > self.max_edits.into() {
            return None;
        }
        let distance = if self.transpositions { strsim::osa_distance } else { strsim::levenshtein };
        u8::try_from(distance(word, term)).ok().filter(|&edits| edits <= self.max_edits)
    }
}
