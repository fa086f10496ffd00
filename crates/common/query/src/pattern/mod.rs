//! Patterns that a whole term must match: wildcards, regular expressions, and texts in any case.
//!
//! Each becomes a deterministic automaton over UTF-8. So matching takes linear time, and a sorted
//! dictionary can skip all the terms that start with what the automaton has rejected.

mod regexp;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::nfa::thompson;
use regex_automata::util::primitives::StateID;
use regex_automata::util::start;
use regex_automata::{Anchored, MatchKind};
use regex_syntax::hir::{Hir, HirKind};
use snapdex_schema::Result;

pub(crate) use self::regexp::RegexpFlags;
use crate::limits::{MAX_AUTOMATON_BYTES, MAX_TERM_PATTERN_CHARS};

/// A set of terms. Cloning one is cheap.
#[derive(Clone)]
pub struct TermPattern(Arc<Compiled>);

struct Compiled {
    /// A term must match them all. They are in the syntax of the `regex` crate.
    regexes: Vec<String>,
    dfa: dense::DFA<Vec<u32>>,
    start: StateID,
    inner_literal: Option<Box<[u8]>>,
}

/// Where a [`TermPattern`]'s automaton is after some bytes.
#[derive(Clone, Copy)]
pub struct PatternState(StateID);

/// A piece of a wildcard pattern.
pub(crate) enum WildcardPart {
    Text(String),
    /// `?`
    AnyCharacter,
    /// `*`
    AnyText,
}

/// Reads a pattern in which `\` makes the next character stand for itself.
pub(crate) fn wildcard_parts(pattern: &str) -> Vec<WildcardPart> {
    let mut parts = Vec::new();
    let mut characters = pattern.chars();
    while let Some(next) = characters.next() {
        let literal = if next == '\\' { characters.next().unwrap_or(next) } else { next };
        match (next, parts.last_mut()) {
            ('*', Some(WildcardPart::AnyText)) => {}
            ('*', _) => parts.push(WildcardPart::AnyText),
            ('?', _) => parts.push(WildcardPart::AnyCharacter),
            (_, Some(WildcardPart::Text(text))) => text.push(literal),
            _ => parts.push(WildcardPart::Text(literal.into())),
        }
    }
    parts
}

/// The longest literal of a sequence in which a repetition without limit comes before any literal.
fn inner_literal(syntax: &Hir) -> Option<Box<[u8]>> {
    let HirKind::Concat(items) = syntax.kind() else { return None };
    let is_endless = |it: &Hir| matches!(it.kind(), HirKind::Repetition(it) if it.max.is_none());
    let (before, after) = items.split_at(items.iter().position(is_endless)?);
    let literal =
        |it: &Hir| if let HirKind::Literal(it) = it.kind() { Some(it.0.clone()) } else { None };
    let longest = after.iter().filter_map(literal).max_by_key(|it| it.len());
    longest.filter(|_| before.iter().all(|it| literal(it).is_none()))
}

impl TermPattern {
    /// A regular expression in Lucene's syntax.
    pub fn regexp(pattern: &str) -> Result<TermPattern> {
        Self::regexp_with(pattern, RegexpFlags::DEFAULT, false)
    }

    pub(crate) fn regexp_with(pattern: &str, flags: RegexpFlags, any_case: bool) -> Result<Self> {
        check_length(pattern)?;
        Self::compile(pattern, &regexp::translate(pattern, flags, any_case)?, any_case)
    }

    pub(crate) fn wildcard(parts: &[WildcardPart], any_case: bool) -> Result<TermPattern> {
        let written = |literal: fn(&str) -> String, any_character: &str, any_text: &str| {
            let each = parts.iter().map(|part| match part {
                WildcardPart::Text(text) => literal(text),
                WildcardPart::AnyCharacter => any_character.to_owned(),
                WildcardPart::AnyText => any_text.to_owned(),
            });
            each.collect::<String>()
        };
        let given = written(str::to_owned, "?", "*");
        check_length(&given)?;
        Self::compile(&given, &[written(regex_syntax::escape, ".", ".*")], any_case)
    }

    fn compile(given: &str, regexes: &[String], any_case: bool) -> Result<TermPattern> {
        let flags = if any_case { "si" } else { "s" };
        let regexes = Vec::from_iter(regexes.iter().map(|regex| format!("(?{flags}:{regex})")));
        let Some(syntax) =
            regexes.iter().map(|it| regex_syntax::parse(it).ok()).collect::<Option<Vec<_>>>()
        else {
            refuse!("[{given}] is not a valid regular expression");
        };
        let limit = Some(MAX_AUTOMATON_BYTES);
        let nfa_options = thompson::Config::new()
            .nfa_size_limit(limit)
            .which_captures(thompson::WhichCaptures::None);
        let dfa_options = dense::Config::new()
            .start_kind(StartKind::Anchored)
            .match_kind(MatchKind::All)
            .accelerate(false)
            .dfa_size_limit(limit)
            .determinize_size_limit(limit);
        let nfa =
            thompson::Compiler::new().configure(nfa_options).build_many_from_hir(&syntax).ok();
        let determinize =
            |it| dense::Builder::new().configure(dfa_options).build_from_nfa(&it).ok();
        let Some(dfa) = nfa.and_then(determinize) else {
            refuse!(
                "the pattern [{given}] is too complex: its automaton would pass the limit of {} KiB",
                MAX_AUTOMATON_BYTES >> 10
            );
        };
        let start = dfa.start_state(&start::Config::new().anchored(Anchored::Yes));
        let start = start.expect("the automaton was built for anchored searches");
        let inner_literal = syntax.iter().find_map(inner_literal);
        Ok(TermPattern(Arc::new(Compiled { regexes, dfa, start, inner_literal })))
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.0.dfa.memory_usage()
    }

    /// Bytes that every term of the set contains, if the pattern has some and no fixed start.
    pub fn inner_literal(&self) -> Option<&[u8]> {
        self.0.inner_literal.as_deref()
    }

    /// Whether a term is in the set.
    pub fn matches(&self, term: &str) -> bool {
        let end = term.bytes().try_fold(self.start(), |state, byte| self.step(state, byte));
        end.is_some_and(|state| self.accepts(state))
    }

    /// The state before a term's first byte.
    pub fn start(&self) -> PatternState {
        PatternState(self.0.start)
    }

    /// The state after one more byte. If there is none, no term that starts so is in the set.
    #[inline]
    pub fn step(&self, state: PatternState, byte: u8) -> Option<PatternState> {
        let next = self.0.dfa.next_state(state.0, byte);
        (!self.0.dfa.is_dead_state(next)).then_some(PatternState(next))
    }

    /// Whether a term that ends in this state is in the set.
    #[inline]
    pub fn accepts(&self, state: PatternState) -> bool {
        let dfa = &self.0.dfa;
        let end = dfa.next_eoi_state(state.0);
        dfa.is_match_state(end) && dfa.match_len(end) == dfa.pattern_len()
    }
}

fn check_length(pattern: &str) -> Result<()> {
    let length = pattern.chars().count();
    if length > MAX_TERM_PATTERN_CHARS {
        refuse!("a pattern has {length} characters, and the limit is {MAX_TERM_PATTERN_CHARS}");
    }
    Ok(())
}

/// Appends what matches one character, inside a class or outside.
fn push_literal(regex: &mut String, character: char) {
    regex_syntax::escape_into(character.encode_utf8(&mut [0; 4]), regex);
}

impl PartialEq for TermPattern {
    fn eq(&self, other: &Self) -> bool {
        self.0.regexes == other.0.regexes
    }
}

impl Eq for TermPattern {}

impl Hash for TermPattern {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.regexes.hash(state);
    }
}

impl fmt::Debug for TermPattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.regexes.fmt(f)
    }
}
