//! Tokens, and streams of them.

use std::cell::Cell;
use std::ops::Range;

/// A term at one place in a text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    /// What is indexed or searched for.
    pub term: String,
    /// How many positions it lies after the token before it. At 0 it is stacked on that token, as
    /// a synonym is. Above 1 there is a gap, as a stop word leaves.
    pub increment: u32,
    /// How many positions it spans. Above 1, the tokens form a [graph](crate::graph).
    pub length: u32,
    /// Where it is in the original text, in UTF-16 units as OpenSearch counts.
    pub offsets: Range<usize>,
    /// Its type, such as `<ALPHANUM>`.
    pub kind: &'static str,
    /// Whether stemmers leave it alone.
    pub is_keyword: bool,
}

impl Token {
    /// A token at the next position.
    pub(crate) fn new(term: impl Into<String>, offsets: Range<usize>, kind: &'static str) -> Token {
        Token { term: term.into(), increment: 1, length: 1, offsets, kind, is_keyword: false }
    }

    /// A copy with another term and increment.
    pub(crate) fn with(&self, term: impl Into<String>, increment: u32) -> Token {
        Token { term: term.into(), increment, offsets: self.offsets.clone(), ..*self }
    }

    /// Whether the term is as long as the text that it came from, so that its parts have offsets.
    pub(crate) fn fills_offsets(&self) -> bool {
        self.offsets.len() == crate::unicode::units(&self.term)
    }
}

/// A stream of tokens.
pub(crate) type Tokens<'a> = Box<dyn Iterator<Item = Token> + 'a>;

/// What is known of a stream once it has ended.
#[derive(Default)]
pub(crate) struct StreamEnd {
    /// The positions of the tokens that were removed after the last one.
    pub gap: Cell<u32>,
    /// The offset of the text's end.
    pub offset: usize,
}
