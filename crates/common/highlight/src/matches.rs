//! Finds the tokens of a field's values that the clauses match.

use std::borrow::Cow;
use std::ops::ControlFlow;

use foldhash::{HashMap, HashSet};
use snapdex_query::HighlightOptions;
use snapdex_schema::{FieldId, Mapping, Result};

use crate::clauses::Clauses;
use crate::phrases;
use crate::progress::Progress;

const BYTES_PER_MATCH: usize = 4 * size_of::<Match>();

/// A token that is to be marked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Match {
    /// Which of the field's values has it.
    pub value: usize,
    pub start: usize,
    pub end: usize,
    /// Matches with the same number count as one term when fragments are scored.
    pub term: usize,
    /// How many times it counts in its fragment.
    pub weight: usize,
}

/// The matches, in the order of the text.
pub fn find(
    texts: &[Cow<str>],
    clauses: &Clauses,
    mapping: &Mapping,
    field: FieldId,
    options: &HighlightOptions,
    check: &dyn Fn(usize) -> Result<()>,
) -> Result<Vec<Match>> {
    // For each pattern, its tokens and their positions.
    let mut tokens = vec![Vec::new(); clauses.len()];
    let mut positions = vec![Vec::new(); clauses.len()];
    let mut other_terms: HashMap<String, usize> = HashMap::default();
    let progress = &Progress::begin(check)?;
    let mut add = |text: &str, position: u64, value, start, end| {
        for pattern in clauses.matching(text) {
            let new = clauses.len() + other_terms.len();
            let term = clauses.exact(text);
            let term = term.unwrap_or_else(|| *other_terms.entry(text.into()).or_insert(new));
            tokens[pattern].push(Match { value, start, end, term, weight: 1 });
            positions[pattern].push(position);
            progress.hold(BYTES_PER_MATCH);
        }
    };

    let (mut position, mut offset) = (0, 0);
    let mut outcome = Ok(());
    for (value, text) in texts.iter().enumerate() {
        let units = text.encode_utf16().count();
        if let Some(analyzer) = mapping.analyzer(field) {
            let gap = analyzer.each_token(text, &mut |token| {
                outcome = progress.spend(clauses.len());
                if outcome.is_err() || offset + token.offsets.start > options.max_offset {
                    return ControlFlow::Break(());
                }
                position += u64::from(token.increment);
                add(
                    &token.term,
                    position,
                    value,
                    token.offsets.start,
                    token.offsets.end.min(units),
                );
                ControlFlow::Continue(())
            });
            outcome.clone()?;
            position += u64::from(gap) + u64::from(mapping.position_gap(field));
        } else if offset <= options.max_offset {
            progress.spend(clauses.len())?;
            add(text, value as u64, value, 0, units);
        }
        offset += units + 1;
    }

    let mut marked = HashSet::default();
    for phrase in &clauses.phrases {
        phrases::find(phrase, &positions, progress, &mut marked)?;
    }
    let mut matches = Vec::from_iter(marked.into_iter().map(|(pattern, at)| tokens[pattern][at]));
    for repeats in clauses.anywhere.chunk_by(usize::eq) {
        let (term, weight) = (repeats[0], repeats.len());
        matches.extend(tokens[term].iter().map(|&token| Match { term, weight, ..token }));
    }
    matches.retain(|it| it.start < it.end);
    matches.sort();
    matches.dedup();
    Ok(matches)
}
