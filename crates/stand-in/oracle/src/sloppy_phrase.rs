//! How often a row has a phrase with `slop`, as `query/README.md` says.

use std::collections::{BTreeSet, VecDeque};

use snapdex_query::Spans;

/// One word of a phrase, which stands on the first of its remaining positions.
struct Word<'a> {
    offset: i64,
    /// Its terms, and those of the words that it has any in common with.
    related_terms: BTreeSet<&'a String>,
    positions: VecDeque<i64>,
}

/// `row` has each term after its position, in order.
pub fn frequency(spans: &Spans, row: &[(u64, String)]) -> f32 {
    let mut words: Vec<Word> = Vec::new();
    let mut offset = 0;
    for step in &spans.steps {
        offset += 1 + i64::from(step[0][0].0);
        let terms: BTreeSet<_> = step.iter().map(|path| &path[0].1).collect();
        let positions = row.iter().flat_map(|(position, term)| {
            step.iter().filter(move |path| path[0].1 == *term).map(|_| *position as i64)
        });
        words.push(Word { offset, related_terms: terms.clone(), positions: positions.collect() });
        let is_related = |word: &&mut Word| !word.related_terms.is_disjoint(&terms);
        let related: Vec<_> = words.iter_mut().filter(is_related).collect();
        let all: BTreeSet<_> = related.iter().flat_map(|word| word.related_terms.clone()).collect();
        related.into_iter().for_each(|word| word.related_terms = all.clone());
    }

    let mut frequency = 0.0;
    while let Some(mut others) = starts(&mut words) {
        let first = (0..words.len()).min_by_key(|&word| others[word]).expect("there are words");
        let own = others.remove(first);
        let second = others.into_iter().min().unwrap_or(own);
        let mut shortest = i64::MAX;
        while let Some(starts) = starts(&mut words).filter(|starts| starts[first] <= second) {
            shortest = shortest.min(starts.iter().fold(own, |a, &b| a.max(b)) - starts[first]);
            words[first].positions.pop_front();
        }
        if shortest <= spans.slop.into() {
            frequency += 1.0 / (1.0 + shortest as f32);
        }
    }
    frequency
}

/// Moves related words off each other, and returns where each would have the phrase start.
fn starts(words: &mut [Word]) -> Option<Vec<i64>> {
    loop {
        let starts = words.iter().map(|word| Some(word.positions.front()? - word.offset));
        let starts = starts.collect::<Option<_>>()?;
        let place = |word: usize| (words[word].positions[0], &words[word].related_terms);
        match (0..words.len()).find(|&word| (0..word).any(|other| place(other) == place(word))) {
            Some(later) => words[later].positions.pop_front(),
            None => return Some(starts),
        };
    }
}
