//! Estimates the memory that a replica needs to index a row.
//!
//! A row's terms go into a tail in one step, and a term that is new there takes far more than its
//! text. So a row of n-grams, or of words that all differ, takes many times its own size.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::ops::ControlFlow;

use crate::{Document, FieldStorage, Mapping};

/// A replica holds a row as a message, in its log, decoded, in its tail, and in a segment's buffer.
const COPIES_OF_ROW: usize = 5;
/// These include the arrays that are outgrown meanwhile, and the sorting when the tail is sealed.
const BYTES_PER_OCCURRENCE: usize = 24;
const BYTES_PER_TERM: usize = 160;
const COPIES_OF_TERM: usize = 4;

impl Mapping {
    /// About the most that any of its analysers multiplies a text's length by.
    pub fn text_growth(&self) -> usize {
        self.iter().filter_map(|(id, _)| Some(self.analyzer(id)?.growth())).fold(1, usize::max)
    }

    /// The most that indexing can take for each byte of a row.
    pub fn max_indexing_bytes_per_byte(&self) -> usize {
        let growths = self.iter().map(|(id, field)| match self.analyzer(id) {
            Some(analyzer) => analyzer.growth(),
            None => usize::from(matches!(field.storage(), FieldStorage::Keyword { .. })),
        });
        let token_bytes = BYTES_PER_OCCURRENCE + BYTES_PER_TERM + COPIES_OF_TERM;
        COPIES_OF_ROW + growths.sum::<usize>() * token_bytes
    }
}

impl Document<'_> {
    /// The most that indexing one row, or one document of a view, may take of a node's memory.
    pub fn max_indexing_bytes(node_bytes: usize) -> usize {
        node_bytes / 2
    }

    /// What indexing the row would take. This analyses it, but stops beyond `most_bytes`.
    pub fn indexing_bytes(&self, most_bytes: usize) -> usize {
        let mut bytes = self.row.size_bytes() * COPIES_OF_ROW;
        let hasher = RandomState::new();
        for (id, _) in self.mapping.iter() {
            let mut seen = HashSet::new();
            let mut add = |term: &str| {
                bytes += BYTES_PER_OCCURRENCE;
                if seen.insert(hasher.hash_one(term)) {
                    bytes += BYTES_PER_TERM + COPIES_OF_TERM * term.len();
                }
                if bytes > most_bytes { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            };
            let values = self.values(id);
            let _ = values.texts().try_for_each(|text| {
                let Some(analyzer) = self.mapping.analyzer(id) else { return add(text) };
                let mut flow = ControlFlow::Continue(());
                analyzer.each_token(text, &mut |token| {
                    flow = add(&token.term);
                    flow
                });
                flow
            });
            // Each number of a list is a term too.
            bytes += values.numbers().len() * (BYTES_PER_OCCURRENCE + BYTES_PER_TERM);
        }
        bytes
    }
}
