//! How much memory a copy of a query takes.

use super::{Expansion, Query, Scalar, Spans};

/// A term that has been looked up, or a neighbour's key, with the query that holds it.
const FOUND_BYTES: usize = 128;

impl Query {
    /// About how many bytes a copy takes, once its expansions have been rewritten. Lists of values and
    /// of keys, patterns and vectors are shared.
    pub(crate) fn copy_bytes(&self) -> usize {
        let own = match self {
            Query::Word { word, .. } => word.len(),
            Query::Phrase { words, .. } => words.iter().map(|it| term_bytes(it)).sum(),
            Query::Spans { spans, .. } => spans_bytes(spans),
            Query::Range { range, .. } => range.from.iter().chain(&range.to).map(bound_bytes).sum(),
            Query::Expansion(expansion) => match &**expansion {
                Expansion::Fuzzy { fuzzy, max_terms, .. } => {
                    max_terms * (FOUND_BYTES + fuzzy.word.len())
                }
                Expansion::PhrasePrefix { spans, max_terms, .. } => {
                    let prefixes = spans.steps.last().map_or(0, Vec::len);
                    spans_bytes(spans) + prefixes * max_terms * FOUND_BYTES
                }
                Expansion::Neighbours { query, k } => k * FOUND_BYTES + query.filter.copy_bytes(),
                Expansion::Blended { terms, .. } => terms.iter().map(|it| term_bytes(&it.1)).sum(),
            },
            Query::All
            | Query::None
            | Query::Terms { .. }
            | Query::Ids(_)
            | Query::Pattern { .. }
            | Query::Exists(_)
            | Query::Geo { .. }
            | Query::Constant { .. }
            | Query::FunctionScore(_)
            | Query::Nested(_)
            | Query::Vector(_)
            | Query::Bool(_)
            | Query::DisMax { .. } => 0,
        };
        size_of::<Query>() + own + self.children().map(Query::copy_bytes).sum::<usize>()
    }
}

fn term_bytes(term: &str) -> usize {
    size_of::<String>() + term.len()
}

fn spans_bytes(spans: &Spans) -> usize {
    let of_paths = spans.steps.iter().flatten().flatten().map(|(_, term)| term);
    of_paths.chain(&spans.scored).map(|it| term_bytes(it)).sum()
}

fn bound_bytes(bound: &Scalar) -> usize {
    if let Scalar::Text(text) = bound { text.len() } else { 0 }
}
