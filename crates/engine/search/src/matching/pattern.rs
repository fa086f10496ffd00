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
    terms.intersect(&PatternAutomaton(pattern), 0..terms.len(), |steps| deadline.spend(steps))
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
