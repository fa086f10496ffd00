//! Finds the terms of a dictionary that an automaton accepts, like Lucene's `Terms.intersect`.
//!
//! In a sorted dictionary, a term resumes from the states of the prefix that it shares with the term
//! before. When the automaton rejects a prefix, all the terms that start so are skipped.

use super::TermDictionary;
use crate::column::partition_point;
use crate::error::ReadError;
use crate::ids::Ordinal;

/// The caller hears of the progress after about this many bytes of terms.
const BYTES_PER_BATCH: usize = 16 << 10;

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

impl TermDictionary<'_> {
    /// The accepted terms from `first` on, by ascending ordinal. `progress` is given the number of
    /// bytes read since its last call, and can end a long scan by returning an error.
    pub fn intersect<E: From<ReadError>>(
        &self,
        automaton: &impl TermAutomaton,
        first: Ordinal,
        mut progress: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<Vec<Ordinal>, E> {
        let mut accepted = Vec::new();
        // Each byte that the automaton has taken of the last term, and the state after it.
        let mut path = Vec::new();
        let mut read_bytes = 0;
        let mut next = first;
        while next.0 < self.len() {
            let outcome = self.with_bytes(next, |term| {
                path.truncate(shared_length(&path, term));
                let mut state = path.last().map_or_else(|| automaton.start(), |last| last.1);
                for &byte in &term[path.len()..] {
                    state = automaton.step(state, byte).ok_or(byte)?;
                    path.push((byte, state));
                }
                Ok(automaton.accepts(state))
            })?;
            if outcome == Ok(true) {
                accepted.push(next);
            }
            next = match outcome {
                Err(rejected) if self.is_sorted() => self.end_of_run(next, |term| {
                    term.get(path.len()) == Some(&rejected)
                        && shared_length(&path, term) == path.len()
                })?,
                _ => Ordinal(next.0 + 1),
            };
            read_bytes += path.len() + 1;
            if read_bytes >= BYTES_PER_BATCH {
                progress(std::mem::take(&mut read_bytes))?;
            }
        }
        progress(read_bytes)?;
        Ok(accepted)
    }

    /// The first term after the run that starts at `first`. Most runs are short, so it gallops.
    fn end_of_run(
        &self,
        first: Ordinal,
        is_in_run: impl Fn(&[u8]) -> bool,
    ) -> Result<Ordinal, ReadError> {
        let is_in_run = |at: usize| self.with_bytes(Ordinal(at as u32), &is_in_run);
        let len = self.len() as usize;
        let mut inside = first.index();
        let mut stride = 1;
        while inside + stride < len && is_in_run(inside + stride)? {
            inside += stride;
            stride *= 2;
        }
        Ok(Ordinal(partition_point(inside + 1..len.min(inside + stride), is_in_run)? as u32))
    }
}

#[inline]
fn shared_length<State>(path: &[(u8, State)], term: &[u8]) -> usize {
    path.iter().zip(term).take_while(|(step, byte)| step.0 == **byte).count()
}
