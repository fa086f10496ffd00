//! `pattern_capture`, which stacks the groups of some patterns' matches on each term.

use std::ops::Range;

use super::{InRules, TokenFilter};
use crate::Result;
use crate::options::Options;
use crate::pattern::Pattern;
use crate::token::{StreamEnd, Token, Tokens};

const MAX_PATTERNS: usize = 32;

pub struct PatternCapture {
    patterns: Vec<Pattern>,
    keeps_original: bool,
}

impl PatternCapture {
    pub fn new(options: &Options) -> Result<PatternCapture> {
        let sources = options.list("patterns")?.unwrap_or_default();
        if !(1..=MAX_PATTERNS).contains(&sources.len()) {
            refuse!("[{}] needs from 1 to {MAX_PATTERNS} [patterns]", options.name);
        }
        let patterns = sources.iter().map(|source| Pattern::new(source, options));
        Ok(PatternCapture {
            patterns: patterns.collect::<Result<_>>()?,
            keeps_original: options.flag("preserve_original", true)?,
        })
    }

    fn capture(&self, token: Token) -> Vec<Token> {
        let term = &token.term;
        let is_new = |bytes: &Range<usize>| {
            !bytes.is_empty() && (!self.keeps_original || bytes.len() < term.len())
        };
        let groups_of = |pattern| {
            let groups = Pattern::matches(pattern, term).flat_map(move |found| {
                (1..pattern.groups()).filter_map(move |nth| found.group(nth))
            });
            groups.filter(is_new).peekable()
        };
        let mut groups: Vec<_> = self.patterns.iter().map(groups_of).collect();
        let mut tokens = Vec::from_iter(self.keeps_original.then(|| token.clone()));
        // The patterns take turns, by the starts of their groups.
        while let Some((_, first)) = (groups.iter_mut())
            .filter_map(|groups| Some((groups.peek()?.start, groups)))
            .min_by_key(|&(start, _)| start)
        {
            let increment = if tokens.is_empty() { token.increment } else { 0 };
            tokens.extend(first.next().map(|bytes| token.with(&term[bytes], increment)));
        }
        tokens.extend(tokens.is_empty().then(|| token.clone()));
        tokens
    }
}

impl TokenFilter for PatternCapture {
    fn apply<'a>(&'a self, input: Tokens<'a>, _: &'a StreamEnd) -> Tokens<'a> {
        Box::new(input.flat_map(|token| self.capture(token)))
    }

    fn growth(&self) -> usize {
        1 + self.patterns.iter().map(|pattern| pattern.groups() - 1).sum::<usize>()
    }

    fn stacks(&self) -> bool {
        true
    }

    fn in_rules(&self) -> InRules {
        InRules::Same
    }
}
