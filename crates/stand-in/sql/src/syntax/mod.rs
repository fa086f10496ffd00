//! Parsing SQL text into statements.
//!
//! The `sqlparser` crate parses queries, writes and DDL. Session commands and COPY are parsed here
//! from its tokens, because it accepts only some of PostgreSQL's syntax for them.

mod command;
mod copy;
mod depth_limit;
mod token_cursor;
mod work_limit;

use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Word};

pub(crate) use command::{SessionCommand, SettingAssignment};
pub(crate) use copy::{CopyFormat, CopyIn, CsvOptions};
pub(crate) use depth_limit::SyntaxTree;
pub(crate) use token_cursor::{name, qualified_name};

use crate::error::{self, Result, SqlState};
use crate::memory_accounting::MemoryCharge;
use token_cursor::{TokenCursor, unexpected};

/// Tokens and trees take up to a few hundred times the space of their text.
pub(crate) const MAX_TEXT_BYTES: usize = 16 << 20;
const MAX_TOKENS: usize = 4_000_000;

/// A tree takes about 13 kB, however short its statement is. So a script keeps only this many.
const MAX_KEPT_TREES: usize = 16;

/// How the statements that `sqlparser` may read begin. Some of its others contain statements, which
/// it reads with no check on the stack.
const PARSED: [&str; 10] = [
    "select",
    "values",
    "with",
    "insert",
    "update",
    "delete",
    "create table",
    "create unlogged table",
    "create index",
    "drop table",
];

/// The first keywords of PostgreSQL's other statements.
const UNSUPPORTED: &str = "alter call checkpoint close cluster comment create declare do drop \
    execute explain fetch grant import listen load lock merge move notify prepare reassign refresh \
    reindex revoke security table truncate unlisten";

pub(crate) enum Statement {
    Command(SessionCommand),
    CopyIn(CopyIn),
    Tree(Box<SyntaxTree<ast::Statement>>),
}

/// A statement whose syntax is known to be valid.
pub(crate) enum CheckedStatement {
    Parsed(Statement),
    Tokens(Vec<TokenWithSpan>),
}

impl CheckedStatement {
    pub fn into_statement(self) -> Result<Statement> {
        match self {
            CheckedStatement::Parsed(statement) => Ok(statement),
            CheckedStatement::Tokens(tokens) => statement(tokens),
        }
    }
}

/// Reads any number of statements, and charges them to `memory`. If one is malformed, none is
/// returned.
pub(crate) fn parse(text: &str, memory: &mut MemoryCharge) -> Result<Vec<CheckedStatement>> {
    let mut statements = Vec::new();
    let (tokens, _tokens_memory) = tokenize(text)?;
    let mut tokens = tokens.into_iter();
    while tokens.len() > 0 {
        memory.hold_result(|| {
            let one: Vec<_> = tokens.by_ref().take_while(|t| t.token != Token::SemiColon).collect();
            if one.is_empty() {
                return Ok(());
            }
            statements.push(if statements.len() < MAX_KEPT_TREES {
                CheckedStatement::Parsed(statement(one)?)
            } else {
                statement(one.clone()).map(|_| CheckedStatement::Tokens(one))?
            });
            Ok(())
        })?;
    }
    Ok(statements)
}

/// Reads one expression, such as a column's default.
pub(crate) fn parse_expression(text: &str) -> Result<SyntaxTree<ast::Expr>> {
    let (tokens, _memory) = tokenize(text)?;
    SyntaxTree::parse(tokens, |parser| parser.parse_expr())
}

fn statement(tokens: Vec<TokenWithSpan>) -> Result<Statement> {
    let mut cursor = TokenCursor::new(&tokens);
    let first = cursor.peek();
    if *first == Token::LParen || PARSED.iter().any(|start| cursor.eat(start)) {
        let tree = SyntaxTree::parse(tokens, |parser| parser.parse_statement())?;
        return Ok(Statement::Tree(Box::new(tree)));
    }
    if let Some(first) = UNSUPPORTED.split(' ').find(|first| cursor.eat(first)) {
        let kind = if matches!(first, "create" | "drop") { "this kind of " } else { "" };
        return Err(error::unsupported(format!("{kind}{}", first.to_uppercase())));
    }
    let statement = if cursor.eat("copy") {
        Statement::CopyIn(CopyIn::read(&mut cursor)?)
    } else if let Some(command) = SessionCommand::read(&mut cursor)? {
        Statement::Command(command)
    } else {
        return Err(unexpected(first));
    };
    cursor.expect_end().map(|()| statement)
}

fn tokenize(text: &str) -> Result<(Vec<TokenWithSpan>, MemoryCharge)> {
    let too_long = || {
        SqlState::PROGRAM_LIMIT_EXCEEDED.because(format!(
            "a query may have at most {MAX_TEXT_BYTES} bytes and {MAX_TOKENS} tokens; \
             send the data as parameters, or with COPY"
        ))
    };
    if text.len() > MAX_TEXT_BYTES {
        return Err(too_long());
    }
    let (mut tokens, memory) = work_limit::tokenize_charged(text)?;
    let has_junk = |pair: &[TokenWithSpan]| match (&pair[0].token, &pair[1].token) {
        (Token::Number(..), Token::Word(word)) => word.quote_style.is_none(),
        _ => false,
    };
    if tokens.windows(2).any(has_junk) {
        return Err(error::syntax("trailing junk after numeric literal"));
    }
    // The tokenizer takes the lines after `COPY … FROM STDIN;` for rows, as psql would.
    let is_blank = |token: &Token| match token {
        Token::CopyData { data, .. } => data.trim().is_empty(),
        token => matches!(token, Token::Whitespace(_)),
    };
    tokens.retain(|token| !is_blank(&token.token));
    if tokens.len() > MAX_TOKENS { Err(too_long()) } else { Ok((normalise_tokens(tokens), memory)) }
}

/// Rewrites the tokens that the parser would read differently from PostgreSQL.
fn normalise_tokens(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut normalised = Vec::<TokenWithSpan>::with_capacity(tokens.len());
    for TokenWithSpan { token, span } in tokens {
        let is_qualified = normalised.last().is_some_and(|last| last.token == Token::Period);
        let is_limit = normalised.last().is_some_and(|last| {
            matches!(last.token, Token::Word(Word { keyword: Keyword::LIMIT, .. }))
        });
        let mut push = |token| normalised.push(TokenWithSpan { token, span });
        match &token {
            // In `pg_catalog.floor(…)`, the parser would try the keyword's own syntax first, and so
            // read the arguments twice.
            Token::Word(Word { keyword, value, quote_style: None })
                if is_qualified || matches!(keyword, Keyword::TOP | Keyword::DIRECTORY) =>
            {
                let value = value.clone();
                let keyword = Keyword::NoKeyword;
                push(Token::Word(Word { value, quote_style: None, keyword }));
            }
            Token::Word(Word { value, quote_style: None, .. })
                if value.eq_ignore_ascii_case("isnull") =>
            {
                ["IS", "NULL"].map(Token::make_keyword).into_iter().for_each(push);
            }
            // The parser would forget that there was a `LIMIT`.
            Token::Word(Word { keyword: Keyword::ALL, .. }) if is_limit => {
                push(Token::make_keyword("NULL"));
            }
            // The sign in `a>=-1` belongs to the number.
            Token::CustomBinaryOperator(text) if let Some(tokens) = split_signs(text) => {
                tokens.for_each(push);
            }
            // The parser would take it for `=`, but PostgreSQL has no such operator.
            Token::DoubleEq => push(Token::CustomBinaryOperator("==".into())),
            _ => push(token),
        }
    }
    normalised
}

fn split_signs(operator: &str) -> Option<impl Iterator<Item = Token>> {
    let head = operator.trim_end_matches(['+', '-']);
    let first = match head {
        "" => None,
        "<" => Some(Token::Lt),
        ">" => Some(Token::Gt),
        "<=" => Some(Token::LtEq),
        ">=" => Some(Token::GtEq),
        "<>" => Some(Token::Neq),
        _ => return None,
    };
    let sign = |sign| if sign == '-' { Token::Minus } else { Token::Plus };
    Some(first.into_iter().chain(operator[head.len()..].chars().map(sign)))
}

#[cfg(test)]
mod tests {
    use sqlparser::dialect::PostgreSqlDialect;
    use sqlparser::tokenizer::Tokenizer;

    use super::*;

    #[test]
    fn the_parser_may_not_backtrack_for_long() {
        // Without `normalise_tokens`, each level doubles the work.
        let text = format!("SELECT {}1{}", "a.floor(".repeat(18), ")".repeat(18));
        let tokens = Tokenizer::new(&PostgreSqlDialect {}, &text).tokenize_with_location().unwrap();
        assert_eq!(statement(tokens).err().unwrap().state, SqlState::STATEMENT_TOO_COMPLEX);
    }
}
