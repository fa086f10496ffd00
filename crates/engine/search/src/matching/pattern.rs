//! Finds the terms of a part that fit a pattern.

use snapdex_query::{PatternState, TermPattern};
use snapdex_schema::Result;
use snapdex_segment::{Ordinal, TermAutomaton, TermDictionary};

use crate::deadline::Deadline;

pub(super) fn fitting_terms(
    terms: &TermDictionary,
    pattern: &TermPattern,
    deadline: &Deadline,
) -> Result<Vec<Ordinal>> {
    let automaton = &PatternAutomaton(pattern);
    let progress = |steps| deadline.spend(steps);
    // One byte is in too many terms.
    match pattern.inner_literal().filter(|literal| literal.len() > 1) {
        Some(literal) => terms.intersect_containing(automaton, literal, progress),
        None => terms.intersect(automaton, 0..terms.len(), progress),
    }
}

struct PatternAutomaton<'a>(&'a TermPattern);

impl TermAutomaton for PatternAutomaton<'_> {
    type State = PatternState;

    fn start(&self) -> PatternState {
        self.0.start()
    }

    #[inline]
    fn step(&self, state: PatternState, byte: u8) -> Option<PatternState> {
        self.0.step(state, byte)
    }

    #[inline]
    fn accepts(&self, state: PatternState) -> bool {
        self.0.accepts(state)
    }
}
