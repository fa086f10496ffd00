//! Finds the terms of a part that are near a word, with a Levenshtein automaton (Schulz and Mihov,
//! 2002).
//!
//! Which terms are near does not depend on the snapshot, so they are cached, visible or not. A tail
//! only gains terms, so its entry is brought up to date by reading the new ones.

use std::cell::OnceCell;
use std::sync::{Arc, OnceLock};

use levenshtein_automata::{DFA, Distance, LevenshteinAutomatonBuilder, SINK_STATE};
use snapdex_query::Fuzzy;
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Ordinal, PartId, TermAutomaton, View};

use crate::cache::IndexCacheHandle;
use crate::matching::QueryCompiler;

/// The automaton follows only this many characters, which already rule out nearly every term.
const MAX_AUTOMATON_CHARS: usize = 16;
/// Comparing a word with fewer terms than this is quicker than building its automaton.
const MIN_TERMS_FOR_AUTOMATON: usize = 256;

/// Matches one word. Its automaton is built only if some part needs it.
pub(super) struct FuzzyMatcher {
    fuzzy: Fuzzy,
    automaton: OnceCell<DFA>,
}

/// The terms that are near a word, among the first `terms_read` of a part.
pub(super) struct NearTerms {
    part: PartId,
    field: FieldId,
    fuzzy: Fuzzy,
    terms_read: u32,
    /// Each with its number of edits, by ascending ordinal.
    near: Vec<(Ordinal, u8)>,
}

impl FuzzyMatcher {
    pub fn new(fuzzy: Fuzzy) -> Self {
        FuzzyMatcher { fuzzy, automaton: OnceCell::new() }
    }

    /// The near terms among at least the first `end` of a part.
    pub fn near_terms(
        &self,
        field: FieldId,
        end: u32,
        (part, view): (QueryCompiler, &View),
        cache: IndexCacheHandle,
    ) -> Result<Arc<NearTerms>> {
        let fuzzy = &self.fuzzy;
        let terms = part.reader.terms(field);
        let key = (view.part().address(), field, fuzzy);
        let slot = cache.slot(key, u64::MAX);
        let fits = |it: &NearTerms| (it.part.address(), it.field, &it.fuzzy) == key;
        let (unread, mut near) = match slot.as_ref().and_then(|slot| slot.find(fits)) {
            Some(cached) if cached.terms_read >= end => return Ok(cached),
            Some(cached) => (cached.terms_read..end, cached.near.clone()),
            None => (0..end, Vec::new()),
        };
        let candidates = if unread.len() < MIN_TERMS_FOR_AUTOMATON && self.automaton.get().is_none()
        {
            unread.map(Ordinal).collect()
        } else {
            let (prefix, rest) = fuzzy.word.split_at(fuzzy.prefix_bytes);
            let rest = self.automaton.get_or_init(|| automaton(fuzzy, rest));
            let automaton = FuzzyAutomaton { prefix: prefix.as_bytes(), rest };
            terms.intersect(&automaton, unread, |steps| part.deadline.spend(steps))?
        };
        for ordinal in candidates {
            let text = terms.text(ordinal)?;
            part.deadline.spend(text.len())?;
            near.extend(self.edits_to(&text).map(|edits| (ordinal, edits)));
        }
        let heap_bytes = fuzzy.word.len() + size_of_val(&near[..]);
        let part = view.part().id();
        let entry =
            Arc::new(NearTerms { part, field, fuzzy: fuzzy.clone(), terms_read: end, near });
        slot.inspect(|slot| slot.insert(entry.clone(), heap_bytes));
        Ok(entry)
    }

    /// An automaton of the whole word counts edits many times faster than comparing the texts does.
    fn edits_to(&self, term: &str) -> Option<u8> {
        let (prefix, rest) = self.fuzzy.word.split_at(self.fuzzy.prefix_bytes);
        let Some(automaton) = self.automaton.get().filter(|_| rest.len() <= MAX_AUTOMATON_CHARS)
        else {
            return self.fuzzy.edits_to(term);
        };
        match automaton.eval(term.strip_prefix(prefix)?) {
            Distance::Exact(edits) => Some(edits),
            Distance::AtLeast(_) => None,
        }
    }
}

impl NearTerms {
    /// Those among the first `end` terms. The entry may even be of a later state of a tail.
    pub fn before(&self, end: u32) -> impl Iterator<Item = (Ordinal, u8)> {
        self.near.iter().copied().take_while(move |(ordinal, _)| ordinal.0 < end)
    }
}

/// An automaton that accepts at least the texts that are near `word`.
fn automaton(fuzzy: &Fuzzy, word: &str) -> DFA {
    static BUILDERS: [OnceLock<LevenshteinAutomatonBuilder>; 6] = [const { OnceLock::new() }; 6];
    let builder = BUILDERS[usize::from(2 * fuzzy.max_edits) + usize::from(fuzzy.transpositions)]
        .get_or_init(|| LevenshteinAutomatonBuilder::new(fuzzy.max_edits, fuzzy.transpositions));
    match word.char_indices().nth(MAX_AUTOMATON_CHARS) {
        Some((end, _)) => builder.build_prefix_dfa(&word[..end]),
        None => builder.build_dfa(word),
    }
}

struct FuzzyAutomaton<'a> {
    prefix: &'a [u8],
    rest: &'a DFA,
}

impl TermAutomaton for FuzzyAutomaton<'_> {
    /// How much of the prefix has been read, and the state of the rest.
    type State = (u32, u32);

    fn start(&self) -> Self::State {
        (0, self.rest.initial_state())
    }

    #[inline]
    fn step(&self, (read, state): Self::State, byte: u8) -> Option<Self::State> {
        match self.prefix.get(read as usize) {
            Some(&expected) => (byte == expected).then_some((read + 1, state)),
            None => Some((read, self.rest.transition(state, byte))).filter(|it| it.1 != SINK_STATE),
        }
    }

    #[inline]
    fn accepts(&self, (_, state): Self::State) -> bool {
        matches!(self.rest.distance(state), Distance::Exact(_))
    }
}
