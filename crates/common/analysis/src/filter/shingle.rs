//! `shingle`, which joins neighbouring tokens. A gap counts as tokens of a filler.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use super::{InRules, TokenFilter};
use crate::Result;
use crate::options::Options;
use crate::token::{StreamEnd, Token, Tokens};

pub struct Shingle {
    sizes: RangeInclusive<usize>,
    keeps_unigrams: bool,
    /// Whether a text that is too short for any shingle keeps its tokens.
    keeps_short_texts: bool,
    separator: String,
    filler: String,
}

/// A token, and whether it is a filler.
type Slot = (Token, bool);

impl Shingle {
    pub fn new(options: &Options) -> Result<Shingle> {
        let least = options.count("min_shingle_size", 2, 2)?;
        Ok(Shingle {
            sizes: least..=options.count("max_shingle_size", least, 2)?,
            keeps_unigrams: options.flag("output_unigrams", true)?,
            keeps_short_texts: options.flag("output_unigrams_if_no_shingles", false)?,
            separator: options.text("token_separator")?.unwrap_or(" ").to_owned(),
            filler: options.text("filler_token")?.unwrap_or("_").to_owned(),
        })
    }

    fn slots<'a>(&'a self, input: Tokens<'a>, end: &'a StreamEnd) -> impl Iterator<Item = Slot> {
        input.map(Some).chain([None]).flat_map(move |token| {
            let (gap, offset) = match &token {
                Some(token) => (token.increment.saturating_sub(1), token.offsets.start),
                None => (end.gap.get(), end.offset),
            };
            let filler = move |_| (Token::new(&self.filler, offset..offset, "word"), true);
            let fillers = (0..(gap as usize).min(self.sizes.end() - 1)).map(filler);
            fillers.chain(token.map(|token| (token, false)))
        })
    }

    /// The tokens that start with the first of `window`.
    fn starting(&self, window: &VecDeque<Slot>, with_unigram: bool) -> Vec<Token> {
        let (first, _) = &window[0];
        let mut tokens = Vec::new();
        let mut term = String::new();
        let mut has_word = false;
        for (size, (last, is_filler)) in (1..).zip(window) {
            if size > 1 {
                term.push_str(&self.separator);
            }
            term.push_str(&last.term);
            has_word |= !is_filler;
            if has_word && (self.sizes.contains(&size) || (size == 1 && with_unigram)) {
                let least = if self.keeps_unigrams { 1 } else { *self.sizes.start() };
                tokens.push(Token {
                    length: size.saturating_sub(least) as u32 + 1,
                    offsets: first.offsets.start..last.offsets.end,
                    kind: if size > 1 { "shingle" } else { first.kind },
                    ..first.with(&term, tokens.is_empty().into())
                });
            }
        }
        tokens
    }
}

impl TokenFilter for Shingle {
    fn apply<'a>(&'a self, input: Tokens<'a>, end: &'a StreamEnd) -> Tokens<'a> {
        let mut slots = self.slots(input, end).fuse();
        let mut window = VecDeque::new();
        let mut with_unigrams = None;
        let stacks = std::iter::from_fn(move || {
            window.pop_front();
            window.extend(slots.by_ref().take(self.sizes.end() - window.len()));
            let is_short = self.keeps_short_texts && window.len() < *self.sizes.start();
            let with_unigram = *with_unigrams.get_or_insert(self.keeps_unigrams || is_short);
            (!window.is_empty()).then(|| self.starting(&window, with_unigram))
        });
        // Lucene stops at a filler that starts no shingle, even if a word follows it.
        Box::new(stacks.take_while(|stack| !stack.is_empty()).flatten())
    }

    fn growth(&self) -> usize {
        let per_token = 1 + (self.separator.len() + self.filler.len()) / 2;
        (super::ngram::gram_growth(&self.sizes, false) + 1).saturating_mul(per_token)
    }

    fn stacks(&self) -> bool {
        self.keeps_unigrams || self.sizes.start() != self.sizes.end()
    }

    fn disables_graph(&self) -> bool {
        self.stacks()
    }

    fn in_rules(&self) -> InRules {
        InRules::Refused
    }
}
