//! Identifiers, and a cursor over tokens for the statements that are parsed by hand.

use sqlparser::ast::{Ident, ObjectName};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::error::{self, Error, Result};

const MAX_NAME_BYTES: usize = 63;

/// The unread tokens of one statement.
pub(super) struct TokenCursor<'a>(&'a [TokenWithSpan]);

impl<'a> TokenCursor<'a> {
    pub fn new(tokens: &'a [TokenWithSpan]) -> TokenCursor<'a> {
        TokenCursor(tokens)
    }

    pub fn peek(&self) -> &'a Token {
        self.0.first().map_or(&Token::EOF, |token| &token.token)
    }

    pub fn next(&mut self) -> &'a Token {
        self.0.split_off_first().map_or(&Token::EOF, |token| &token.token)
    }

    /// Consumes the space-separated keywords of `phrase`, if they all come next.
    pub fn eat(&mut self, phrase: &str) -> bool {
        let mut rest = TokenCursor(self.0);
        let is_next = phrase.split(' ').all(|keyword| {
            matches!(rest.next(), Token::Word(word)
                if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(keyword))
        });
        if is_next {
            *self = rest;
        }
        is_next
    }

    pub fn eat_token(&mut self, token: &Token) -> bool {
        self.peek() == token && self.next() == token
    }

    pub fn expect(&mut self, token: &Token) -> Result<()> {
        if self.eat_token(token) { Ok(()) } else { Err(unexpected(self.peek())) }
    }

    pub fn expect_end(&mut self) -> Result<()> {
        self.expect(&Token::EOF)
    }

    pub fn skip_rest(&mut self) {
        self.0 = &[];
    }

    pub fn name(&mut self) -> Result<String> {
        match self.next() {
            Token::Word(word) => Ok(fold(&word.value, word.quote_style)),
            token => Err(unexpected(token)),
        }
    }

    /// A string, a number or a name, as text.
    pub fn value(&mut self) -> Result<String> {
        let sign = if self.eat_token(&Token::Minus) { "-" } else { "" };
        match self.next() {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => Ok(text.clone()),
            Token::DollarQuotedString(text) => Ok(text.value.clone()),
            Token::Number(digits, _) => Ok(format!("{sign}{digits}")),
            Token::Word(word) => Ok(fold(&word.value, word.quote_style)),
            token => Err(unexpected(token)),
        }
    }

    /// One or more items with `separator` between them.
    pub fn list<T>(
        &mut self,
        separator: &Token,
        mut item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat_token(separator) {
            items.push(item(self)?);
        }
        Ok(items)
    }
}

pub(super) fn unexpected(token: &Token) -> Error {
    match token {
        Token::EOF => error::syntax("syntax error at end of input"),
        Token::CopyData { .. } => error::unsupported("a line after COPY in the same query"),
        token => error::syntax(format!("syntax error at or near \"{token}\"")),
    }
}

/// The name for an identifier, folded to lower case unless it is quoted.
pub(crate) fn name(ident: &Ident) -> String {
    fold(&ident.value, ident.quote_style)
}

/// The parts of a name such as `snapdex.search`.
pub(crate) fn qualified_name(object: &ObjectName) -> Vec<String> {
    object.0.iter().map(|part| part.as_ident().map(name).unwrap_or_default()).collect()
}

fn fold(text: &str, quote: Option<char>) -> String {
    let text = &text[..text.floor_char_boundary(MAX_NAME_BYTES)];
    if quote.is_some() { text.to_owned() } else { text.to_ascii_lowercase() }
}
