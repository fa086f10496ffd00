//! Finds the terms of a dictionary that an automaton accepts, like Lucene's `Terms.intersect`.
//!
//! The automaton follows a segment's [trie](super::trie) as far as that goes, and then reads the terms
//! below each leaf that it has reached. In a long run of sorted terms, it skips all those that start
//! with a prefix that it has rejected.

use std::ops::Range;

use memchr::memmem::Finder;

use super::TermDictionary;
use super::trie::{TermTrie, end_of_run};
use crate::column::partition_point;
use crate::error::ReadError;
use crate::ids::Ordinal;

/// With fewer terms left in a run, reading them is quicker than skipping some.
const MIN_TERMS_TO_SKIP: usize = 16;
/// The cache misses of this many runs overlap.
const RUNS_PER_BATCH: usize = 32;

/// A deterministic automaton over the UTF-8 of terms.
pub trait TermAutomaton {
    /// Where it is after some bytes.
    type State: Copy;

    /// The state before a term's first byte.
    fn start(&self) -> Self::State;

    /// The state after one more byte, or `None` if it accepts no term that starts so.
    fn step(&self, state: Self::State, byte: u8) -> Option<Self::State>;

    /// Whether it accepts a term that ends in this state.
    fn accepts(&self, state: Self::State) -> bool;
}

/// Consecutive terms whose first `depth` bytes lead to one state.
struct Run<State> {
    terms: Range<u32>,
    depth: usize,
    state: State,
}

impl TermDictionary<'_> {
    /// The accepted terms among some ordinals, by ascending ordinal. `progress` is told about how many
    /// steps the automaton takes, and can end a long scan by returning an error.
    pub fn intersect<E: From<ReadError>>(
        &self,
        automaton: &impl TermAutomaton,
        among: Range<u32>,
        mut progress: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<Vec<Ordinal>, E> {
        let runs = match self.trie()? {
            Some(trie) => follow(automaton, trie, among, &mut progress)?,
            None => vec![Run { terms: among, depth: 0, state: automaton.start() }],
        };
        let mut accepted = Vec::new();
        for runs in runs.chunks(RUNS_PER_BATCH) {
            self.prefetch_texts(
                runs.iter().map(|run| Ordinal(run.terms.start)).filter(|it| it.0 < self.len()),
            )?;
            for run in runs {
                self.read_run(automaton, run, &mut accepted, &mut progress)?;
            }
        }
        accepted.sort();
        Ok(accepted)
    }

    /// Like [`intersect`](Self::intersect) over all terms, for an automaton that accepts only terms
    /// with a `literal` somewhere in them. The terms lie end to end, so one substring search finds those.
    pub fn intersect_containing<E: From<ReadError>>(
        &self,
        automaton: &impl TermAutomaton,
        literal: &[u8],
        mut progress: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<Vec<Ordinal>, E> {
        const TERMS_PER_SEARCH: usize = 1024;
        let finder = Finder::new(literal);
        let spans = &self.texts.spans;
        let mut accepted = Vec::new();
        for mut next in (0..self.len() as usize).step_by(TERMS_PER_SEARCH) {
            let end = (next + TERMS_PER_SEARCH).min(self.len() as usize);
            let bytes = spans.start(next)?..spans.start(end)?;
            progress(bytes.len() / 16)?;
            let search = |text: &[u8]| Vec::from_iter(finder.find_iter(text));
            for offset in self.texts.bytes.with(bytes.clone(), search)? {
                // An occurrence that spans several terms may hide one that lies within the last.
                let found = bytes.start + offset;
                let first = partition_point(next..end, |at| spans.end(at).map(|it| it <= found))?;
                next = first;
                while next < end && spans.start(next)? < found + literal.len() {
                    next += 1;
                }
                let run =
                    Run { terms: first as u32..next as u32, depth: 0, state: automaton.start() };
                self.read_run(automaton, &run, &mut accepted, &mut progress)?;
            }
        }
        Ok(accepted)
    }

    fn read_run<A: TermAutomaton, E: From<ReadError>>(
        &self,
        automaton: &A,
        run: &Run<A::State>,
        accepted: &mut Vec<Ordinal>,
        progress: &mut impl FnMut(usize) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut terms = run.terms.clone();
        let mut rejected = Vec::new();
        while !terms.is_empty() {
            let may_skip = terms.len() >= MIN_TERMS_TO_SKIP && self.is_sorted();
            rejected.clear();
            let steps = self.with_bytes(Ordinal(terms.start), |term| {
                let mut state = run.state;
                for (at, &byte) in term.iter().enumerate().skip(run.depth) {
                    let Some(next) = automaton.step(state, byte) else {
                        if may_skip {
                            rejected.extend_from_slice(&term[..=at]);
                        }
                        return at;
                    };
                    state = next;
                }
                accepted.extend(automaton.accepts(state).then_some(Ordinal(terms.start)));
                term.len()
            })?;
            progress(steps)?;
            terms.start = match rejected.is_empty() {
                true => terms.start + 1,
                false => end_of_run(&self.texts, terms.clone(), |it| it.starts_with(&rejected))?,
            };
        }
        Ok(())
    }
}

/// The runs of terms that are left when the automaton has gone through the trie. It goes level by
/// level, so it reads the nodes in the order in which they are stored.
fn follow<A: TermAutomaton, E>(
    automaton: &A,
    trie: &TermTrie,
    among: Range<u32>,
    progress: &mut impl FnMut(usize) -> Result<(), E>,
) -> Result<Vec<Run<A::State>>, E> {
    let mut runs = Vec::new();
    let mut level = vec![(0, automaton.start())];
    let mut next_level = Vec::new();
    let mut depth = 0;
    while !level.is_empty() {
        progress(level.len())?;
        for (node, state) in level.drain(..) {
            let children = trie.children(node);
            let mut terms = trie.nodes[node].terms.clone();
            if terms.start >= among.end {
                break;
            }
            // If the node has children, only a term that ends at the node comes before theirs.
            terms.end = trie.nodes[children.clone()].first().map_or(terms.end, |it| it.terms.start);
            let terms = terms.start.max(among.start)..terms.end.min(among.end);
            if !terms.is_empty() {
                runs.push(Run { terms, depth, state });
            }
            // Which children pass cannot be predicted, so each is written and perhaps overwritten.
            let mut kept = next_level.len();
            next_level.resize(kept + children.len(), (0, state));
            for (child, &label) in children.clone().zip(&trie.labels[children]) {
                let next = automaton.step(state, label);
                next_level[kept] = (child, next.unwrap_or(state));
                kept += usize::from(next.is_some());
            }
            next_level.truncate(kept);
        }
        std::mem::swap(&mut level, &mut next_level);
        depth += 1;
    }
    Ok(runs)
}
