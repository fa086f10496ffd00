//! Finds the tokens that take part in a phrase, by the rules of Lucene's span queries.

use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashSet};
use snapdex_schema::Result;

use crate::clauses::{Path, Phrase};
use crate::progress::Progress;

/// One place at which a text has a path.
struct Span {
    start: u64,
    end: u64,
    /// Each is a pattern, and an index among that pattern's positions.
    tokens: Vec<(usize, usize)>,
}

/// Adds the tokens of each match to `marked`. `positions` has those of each pattern, ascending.
pub fn find(
    phrase: &Phrase,
    positions: &[Vec<u64>],
    progress: &Progress,
    marked: &mut HashSet<(usize, usize)>,
) -> Result<()> {
    // The repeats of a word share its spans.
    let mut of_step = HashMap::default();
    for paths in &phrase.steps {
        let Entry::Vacant(entry) = of_step.entry(paths) else { continue };
        let spans = entry.insert(Vec::new());
        for path in paths {
            progress.spend(positions[path[0].1].len() * path.len())?;
            spans.extend(spans_of(path, positions));
        }
        spans.sort_by_key(|span| (span.start, span.end));
    }
    let mut rests = Vec::from_iter(phrase.steps.iter().map(|paths| of_step[paths].as_slice()));
    while let Some((first, gaps)) = next_window(&mut rests, phrase.is_ordered) {
        progress.spend(rests.len())?;
        if gaps <= u64::from(phrase.slop) {
            marked.extend(rests.iter().flat_map(|rest| &rest[0].tokens));
        }
        rests[first] = &rests[first][1..];
    }
    Ok(())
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
