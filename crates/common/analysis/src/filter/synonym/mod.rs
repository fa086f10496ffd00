//! `synonym_graph` and `synonym`. The longest rule that starts at a token wins.
//!
//! The first gives each synonym its own path through a graph. The second is older, and lays the
//! words of a synonym over the tokens that follow, so it can match phrases that nobody wrote.

mod rules;

use std::collections::VecDeque;
use std::sync::Arc;

use self::rules::Rules;
use super::{Filter, InRules, TokenFilter};
use crate::Result;
use crate::options::Options;
use crate::token::{StreamEnd, Token, Tokens};

const KIND: &str = "SYNONYM";

struct Synonyms {
    rules: Rules,
    growth: usize,
    is_graph: bool,
}

/// `analyze` is the analyser up to this filter, which the rules' words pass through too.
pub fn new(
    is_graph: bool,
    options: &Options,
    analyze: impl Fn(&str) -> Vec<Token>,
) -> Result<Filter> {
    let (rules, growth) = Rules::new(options, analyze)?;
    Ok(Arc::new(Synonyms { rules, growth, is_graph }))
}

impl Synonyms {
    /// The input in pieces: the tokens that a rule matches, or else a single token.
    fn matches<'a>(
        &'a self,
        input: Tokens<'a>,
    ) -> impl Iterator<Item = (Vec<Token>, Option<&'a Rules>)> {
        let mut input = input.fuse();
        let mut ahead = VecDeque::<Token>::new();
        std::iter::from_fn(move || {
            let mut node = &self.rules;
            let mut longest = (1, None);
            for place in 0.. {
                if place == ahead.len() {
                    ahead.extend(input.next());
                }
                let Some(next) = ahead.get(place).and_then(|it| node.after(&it.term)) else {
                    break;
                };
                node = next;
                if !node.synonyms.is_empty() {
                    longest = (place + 1, Some(node));
                }
                if !node.has_longer() {
                    break;
                }
            }
            (!ahead.is_empty()).then(|| (ahead.drain(..longest.0).collect(), longest.1))
        })
    }

    fn as_graph<'a>(&'a self, input: Tokens<'a>) -> Tokens<'a> {
        // How far the end of the last token lies after its start.
        let mut last_length = 1;
        Box::new(self.matches(input).flat_map(move |(tokens, rule)| {
            let tokens = match rule {
                Some(rule) => side_paths(tokens, rule, last_length),
                None => tokens,
            };
            last_length = tokens.last().map_or(1, |last| last.length);
            tokens
        }))
    }

    fn as_stacks<'a>(&'a self, input: Tokens<'a>) -> Tokens<'a> {
        // For each coming position, the synonyms' words, each with the end and length that it has
        // if it is a whole synonym.
        let mut coming = VecDeque::<Vec<(&str, Option<(usize, u32)>)>>::new();
        let mut offsets = 0..0;
        Box::new(self.matches(input).map(Some).chain([None]).flat_map(move |found| {
            let (tokens, rule) = found.unwrap_or_default();
            let keeps_original = rule.is_none_or(|rule| rule.keeps_original);
            for synonym in rule.iter().flat_map(|rule| &rule.synonyms) {
                coming.resize(coming.len().max(synonym.len()), Vec::new());
                let length = if keeps_original { tokens.len() as u32 } else { 1 };
                let whole = tokens.last().filter(|_| synonym.len() == 1);
                let whole = whole.map(|last| (last.offsets.end, length));
                coming.iter_mut().zip(synonym).for_each(|(stack, word)| stack.push((word, whole)));
            }
            let positions = if tokens.is_empty() { coming.len() } else { tokens.len() };
            let mut tokens = tokens.into_iter();
            let mut out = Vec::new();
            for _ in 0..positions {
                let known = out.len();
                if let Some(token) = tokens.next() {
                    offsets = token.offsets.clone();
                    out.extend(keeps_original.then_some(token));
                }
                for (word, whole) in coming.pop_front().unwrap_or_default() {
                    let (end, length) = whole.unwrap_or((offsets.end, 1));
                    let increment = (out.len() == known).into();
                    out.push(Token {
                        increment,
                        length,
                        ..Token::new(word, offsets.start..end, KIND)
                    });
                }
            }
            out
        }))
    }
}

/// The paths that replace some matched tokens. They start `increment` positions on.
fn side_paths(matched: Vec<Token>, rule: &Rules, increment: u32) -> Vec<Token> {
    let offsets = matched[0].offsets.start..matched[matched.len() - 1].offsets.end;
    let tokens = |words: &Vec<String>| -> Vec<Token> {
        words.iter().map(|word| Token::new(word, offsets.clone(), KIND)).collect()
    };
    let mut paths: Vec<_> = rule.synonyms.iter().map(tokens).collect();
    paths.extend(rule.keeps_original.then_some(matched));

    // Every path leads from position 0 to `end`, and has the positions inside it to itself.
    let end = 1 + paths.iter().map(|path| path.len() as u32 - 1).sum::<u32>();
    let mut placed = Vec::new();
    let mut taken = 0;
    for path in paths {
        let mut from = 0;
        let words = path.len();
        for (nth, token) in (1..).zip(path) {
            taken += u32::from(nth < words);
            let to = if nth < words { taken } else { end };
            placed.push((from, Token { length: to - from, ..token }));
            from = to;
        }
    }
    placed.sort_by_key(|&(position, _)| position);
    let mut last = None;
    let with_increment = |(position, token): (u32, Token)| Token {
        increment: last.replace(position).map_or(increment, |last| position - last),
        ..token
    };
    placed.into_iter().map(with_increment).collect()
}

impl TokenFilter for Synonyms {
    fn apply<'a>(&'a self, input: Tokens<'a>, _: &'a StreamEnd) -> Tokens<'a> {
        if self.is_graph { self.as_graph(input) } else { self.as_stacks(input) }
    }

    fn growth(&self) -> usize {
        self.growth
    }

    fn stacks(&self) -> bool {
        true
    }

    fn in_rules(&self) -> InRules {
        if self.is_graph { InRules::Same } else { InRules::Skipped }
    }
}
