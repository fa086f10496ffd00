//! Finds the tokens that take part in a phrase, by the rules of Lucene's span queries.

use crate::clauses::{Path, Phrase};

/// One place at which a text has a path.
struct Span {
    start: u64,
    end: u64,
    /// Each is a pattern, and an index among that pattern's positions.
    tokens: Vec<(usize, usize)>,
}

/// Calls `mark` with each token of each match. `positions` has those of each pattern, ascending.
pub fn find(phrase: &Phrase, positions: &[Vec<u64>], mark: &mut dyn FnMut(usize, usize)) {
    let spans = |paths: &Vec<Path>| {
        let mut spans: Vec<_> = paths.iter().flat_map(|path| spans_of(path, positions)).collect();
        spans.sort_by_key(|span| (span.start, span.end));
        spans
    };
    let steps: Vec<_> = phrase.steps.iter().map(spans).collect();
    let mut rests: Vec<&[Span]> = steps.iter().map(Vec::as_slice).collect();
    while let Some((first, gaps)) = next_window(&mut rests, phrase.is_ordered) {
        if gaps <= u64::from(phrase.slop) {
            let tokens = rests.iter().flat_map(|rest| &rest[0].tokens);
            tokens.for_each(|&(pattern, at)| mark(pattern, at));
        }
        rests[first] = &rests[first][1..];
    }
}

/// Lines up one span of each step. Returns the step that starts first, and the positions in between.
fn next_window(rests: &mut [&[Span]], is_ordered: bool) -> Option<(usize, u64)> {
    let (mut end, mut covered) = (0, 0);
    for rest in &mut *rests {
        if is_ordered {
            *rest = &rest[rest.partition_point(|span| span.start < end)..];
        }
        let span = rest.first()?;
        end = end.max(span.end);
        covered += span.end - span.start;
    }
    let first = (0..rests.len()).min_by_key(|&step| (rests[step][0].start, rests[step][0].end))?;
    Some((first, (end - rests[first][0].start).saturating_sub(covered)))
}

fn spans_of(path: &Path, positions: &[Vec<u64>]) -> impl Iterator<Item = Span> {
    let (lead, first) = path[0];
    positions[first].iter().enumerate().filter_map(move |(at, position)| {
        let start = position.checked_sub(lead.into())?;
        let mut tokens = vec![(first, at)];
        for &(offset, pattern) in &path[1..] {
            let at = positions[pattern].binary_search(&(start + u64::from(offset))).ok()?;
            tokens.push((pattern, at));
        }
        Some(Span { start, end: start + u64::from(path[path.len() - 1].0) + 1, tokens })
    })
}
