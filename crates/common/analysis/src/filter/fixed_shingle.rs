//! The shingles of a `search_as_you_type` field, which all have one size.
//!
//! Unlike `shingle`, it follows each path through stacked tokens, and a gap is an empty word.

use super::TokenFilter;
use crate::token::{StreamEnd, Token, Tokens};

/// The most shingles that start with one token.
const MAX_PATHS: usize = 64;

pub struct FixedShingle {
    pub size: usize,
    pub input_stacks: bool,
}

impl FixedShingle {
    /// Adds the shingles that continue `start`, which has `words` words and ends with `rest[0]`.
    fn extend(
        &self,
        start: Token,
        words: usize,
        rest: &[Token],
        end: &StreamEnd,
        all: &mut Vec<Token>,
    ) {
        let missing = self.size - words;
        let padded = || Token { term: start.term.clone() + &" ".repeat(missing), ..start.clone() };
        let mut distance = 0_u32;
        let next = rest[1..].iter().position(|token| {
            distance = distance.saturating_add(token.increment);
            distance >= rest[0].length
        });
        let Some(next) = next.filter(|_| missing > 0) else {
            all.extend((end.gap.get() as usize >= missing).then(padded));
            return;
        };
        let rest = &rest[1 + next..];
        let stacked = rest[1..].iter().take_while(|token| token.increment == 0).count();
        for (place, token) in rest.iter().enumerate().take(1 + stacked) {
            let step = token.increment.max(1) as usize;
            let before = all.len();
            if before == MAX_PATHS {
                return;
            } else if step > missing {
                all.push(padded());
            } else {
                let term = [start.term.as_str(), &" ".repeat(step), &token.term].concat();
                let offsets = start.offsets.start..token.offsets.end;
                self.extend(
                    Token::new(term, offsets, start.kind),
                    words + step,
                    &rest[place..],
                    end,
                    all,
                );
            }
            // The text ends too soon, and trying every path to there would take long.
            if all.len() == before && token.length == 1 {
                return;
            }
        }
    }
}

impl TokenFilter for FixedShingle {
    fn apply<'a>(&'a self, input: Tokens<'a>, end: &'a StreamEnd) -> Tokens<'a> {
        let tokens = Vec::from_iter(input);
        Box::new((0..tokens.len()).flat_map(move |first| {
            let Token { term, offsets, increment, .. } = &tokens[first];
            let mut shingles = Vec::new();
            let start = Token::new(term, offsets.clone(), "shingle");
            self.extend(start, 1, &tokens[first..], end, &mut shingles);
            for (place, shingle) in shingles.iter_mut().enumerate() {
                shingle.increment = if place == 0 { *increment } else { 0 };
            }
            shingles
        }))
    }

    fn growth(&self) -> usize {
        self.size * if self.input_stacks { MAX_PATHS } else { 2 }
    }

    fn stacks(&self) -> bool {
        self.input_stacks
    }
}
