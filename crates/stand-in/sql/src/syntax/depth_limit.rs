//! Limiting the depth of syntax trees, so that they cannot overflow the stack.
//!
//! The parser limits its own recursion, but it reads `1+1+…` in a loop, and builds a tree as deep
//! as the chain is long. Even dropping such a tree is recursive. So the depth is first estimated
//! from the tokens. A statement that could be very deep is rejected. One that could be fairly deep
//! is parsed and dropped on a separate, larger stack.

use std::ops::Deref;

use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::token_cursor::unexpected;
use super::work_limit::{LimitedDialect, malformed};
use crate::error::{self, Result};

const MAX_DEPTH: usize = 50_000;
const MAX_NESTING: usize = 200;
/// A tree of this depth is safe on any thread's stack.
const SHALLOW: usize = 100;
/// Enough for the largest stack frame of the tree's recursive functions. Unused pages cost nothing.
const STACK_BYTES_PER_LEVEL: usize = 16 << 10;
/// The parser's outermost frames are larger, but they do not recur.
const STACK_BASE_BYTES: usize = 4 << 20;

/// A syntax tree that is safe to drop. Code that walks it must limit its own recursion.
pub(crate) struct SyntaxTree<T> {
    /// Empty only while it is dropped.
    root: Option<T>,
    depth: usize,
}

impl<T> SyntaxTree<T> {
    pub(super) fn parse(
        tokens: Vec<TokenWithSpan>,
        rule: fn(&mut Parser) -> Result<T, ParserError>,
    ) -> Result<SyntaxTree<T>> {
        let depth = greatest_depth(&tokens).ok_or_else(error::too_complex)?;
        let dialect = LimitedDialect::for_tokens(tokens.len());
        let parser = Parser::new(&dialect).with_recursion_limit(MAX_NESTING);
        let mut parser = parser.with_tokens_with_locations(tokens);
        let parsed = with_stack_for(depth, || rule(&mut parser));
        let tree = parsed.map(|root| SyntaxTree { root: Some(root), depth });
        dialect.check()?;
        let tree = tree.map_err(malformed)?;
        match &parser.peek_token_ref().token {
            Token::EOF => Ok(tree),
            token => Err(unexpected(token)),
        }
    }
}

impl<T> Deref for SyntaxTree<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.root.as_ref().expect("a tree has its root until it is dropped")
    }
}

impl<T> Drop for SyntaxTree<T> {
    fn drop(&mut self) {
        with_stack_for(self.depth, || self.root = None);
    }
}

fn with_stack_for<T>(depth: usize, work: impl FnOnce() -> T) -> T {
    if depth <= SHALLOW {
        work()
    } else {
        stacker::grow(STACK_BASE_BYTES + depth * STACK_BYTES_PER_LEVEL, work)
    }
}

/// The depth estimate for the tokens between one pair of brackets.
#[derive(Default)]
struct BracketDepthEstimate {
    /// The greatest depth of the items before the last comma.
    earlier_items: usize,
    /// The number of tokens in the current item. Each could add a level.
    tokens: usize,
    /// The greatest depth of the brackets within the current item.
    brackets: usize,
    /// The number of UNION, INTERSECT and EXCEPT operators. Their chains continue across commas.
    set_operators: usize,
}

impl BracketDepthEstimate {
    fn end_item(&mut self) {
        self.earlier_items = self.earlier_items.max(self.tokens + self.brackets);
        (self.tokens, self.brackets) = (0, 0);
    }

    fn depth(&self) -> usize {
        self.earlier_items.max(self.tokens + self.brackets) + self.set_operators
    }
}

/// An upper bound on the depth of the tree for these tokens, or `None` if it exceeds the limits.
fn greatest_depth(tokens: &[TokenWithSpan]) -> Option<usize> {
    let mut level = BracketDepthEstimate::default();
    let mut outer = Vec::new();
    for token in tokens {
        level.tokens += 1;
        match &token.token {
            Token::Comma => level.end_item(),
            Token::LParen | Token::LBracket if outer.len() == MAX_NESTING => return None,
            Token::LParen | Token::LBracket => outer.push(std::mem::take(&mut level)),
            Token::RParen | Token::RBracket => {
                let depth = level.depth();
                level = outer.pop().unwrap_or_default();
                level.brackets = level.brackets.max(depth);
            }
            Token::Word(word) => {
                use Keyword::{EXCEPT, INTERSECT, MINUS, UNION};
                level.set_operators +=
                    usize::from(matches!(word.keyword, UNION | INTERSECT | EXCEPT | MINUS));
            }
            _ => {}
        }
    }
    let depth = level.depth() + outer.iter().map(BracketDepthEstimate::depth).sum::<usize>();
    (depth <= MAX_DEPTH).then_some(depth)
}
