//! `COPY … FROM STDIN` and its options, in both the current syntax and the one before PostgreSQL
//! 9.0.

use sqlparser::tokenizer::Token;

use super::token_cursor::{TokenCursor, unexpected};
use crate::error::{self, Result, SqlState};
use crate::value::parse_bool;

pub(crate) struct CopyIn {
    pub table: Vec<String>,
    /// An empty list means all columns.
    pub columns: Vec<String>,
    pub format: CopyFormat,
}

/// The format of COPY's input.
#[derive(Clone)]
pub(crate) struct CopyFormat {
    pub delimiter: u8,
    pub null: String,
    pub has_header: bool,
    /// `None` means PostgreSQL's text format.
    pub csv: Option<CsvOptions>,
}

#[derive(Clone, Copy)]
pub(crate) struct CsvOptions {
    pub quote: u8,
    pub escape: u8,
}

const OPTIONS: [&str; 8] =
    ["format", "delimiter", "null", "header", "quote", "escape", "encoding", "freeze"];

/// Options as they were given.
struct CopyOptions(Vec<(String, String)>);

impl CopyIn {
    /// Reads what follows the word COPY.
    pub(super) fn read(cursor: &mut TokenCursor) -> Result<CopyIn> {
        error::refuse([(cursor.peek() == &Token::LParen, "COPY TO")])?;
        let table = cursor.list(&Token::Period, TokenCursor::name)?;
        let mut columns = Vec::new();
        if cursor.eat_token(&Token::LParen) {
            columns = cursor.list(&Token::Comma, TokenCursor::name)?;
            cursor.expect(&Token::RParen)?;
        }
        if !cursor.eat("from stdin") {
            error::refuse([
                (cursor.eat("to"), "COPY TO"),
                (cursor.eat("from"), "COPY from a file"),
            ])?;
            return Err(unexpected(cursor.peek()));
        }
        let _ = cursor.eat("with");
        let options = CopyOptions::read(cursor)?;
        error::refuse([(cursor.eat("where"), "COPY with WHERE")])?;
        Ok(CopyIn { table, columns, format: options.format()? })
    }
}

impl CopyOptions {
    fn read(cursor: &mut TokenCursor) -> Result<CopyOptions> {
        let mut options = Vec::new();
        if cursor.eat_token(&Token::LParen) {
            options = cursor.list(&Token::Comma, |cursor| {
                let name = Self::name(cursor)?;
                let is_bare = matches!(cursor.peek(), Token::Comma | Token::RParen);
                Ok((name, if is_bare { "true".into() } else { cursor.value()? }))
            })?;
            cursor.expect(&Token::RParen)?;
            return Ok(CopyOptions(options));
        }
        while cursor.peek() != &Token::EOF {
            if let Some(format) = ["csv", "binary"].into_iter().find(|format| cursor.eat(format)) {
                options.push(("format".into(), format.into()));
                continue;
            }
            let name = Self::name(cursor)?;
            let _ = cursor.eat("as");
            let is_bare = matches!(&*name, "header" | "freeze");
            options.push((name, if is_bare { "true".into() } else { cursor.value()? }));
        }
        Ok(CopyOptions(options))
    }

    fn name(cursor: &mut TokenCursor) -> Result<String> {
        match cursor.name()? {
            name if OPTIONS.contains(&&*name) => Ok(name),
            name if name.starts_with("force") || name == "where" => {
                Err(error::unsupported(format!("COPY with {}", name.to_uppercase())))
            }
            name => Err(error::syntax(format!("option \"{name}\" not recognized"))),
        }
    }

    fn get(&self, name: &str) -> Result<Option<&str>> {
        let mut values = self.0.iter().filter(|option| option.0 == name);
        match (values.next(), values.next()) {
            (first, None) => Ok(first.map(|(_, value)| value.as_str())),
            _ => Err(error::syntax("conflicting or redundant options")),
        }
    }

    fn byte(&self, name: &str) -> Result<Option<u8>> {
        match self.get(name)?.map(str::as_bytes) {
            None => Ok(None),
            Some([b'\n' | b'\r']) => Err(SqlState::INVALID_PARAMETER_VALUE
                .because(format!("COPY {name} cannot be newline or carriage return"))),
            Some([byte]) => Ok(Some(*byte)),
            Some(_) => Err(SqlState::FEATURE_NOT_SUPPORTED
                .because(format!("COPY {name} must be a single one-byte character"))),
        }
    }

    fn format(&self) -> Result<CopyFormat> {
        let invalid = |message: &str| Err(SqlState::INVALID_PARAMETER_VALUE.because(message));
        let quote = self.byte("quote")?;
        let escape = self.byte("escape")?;
        let csv = match self.get("format")?.unwrap_or("text") {
            "csv" => {
                let quote = quote.unwrap_or(b'"');
                Some(CsvOptions { quote, escape: escape.unwrap_or(quote) })
            }
            "text" if quote.or(escape).is_none() => None,
            "text" => return Err(error::unsupported("a quote or escape outside CSV mode")),
            "binary" => return Err(error::unsupported("COPY in binary format")),
            other => return invalid(&format!("COPY format \"{other}\" not recognized")),
        };
        let is_utf8 = |name: &str| name.replace('-', "").eq_ignore_ascii_case("utf8");
        let header = self.get("header")?.unwrap_or("false");
        error::refuse([
            (!self.get("encoding")?.is_none_or(is_utf8), "an encoding other than UTF8"),
            (header == "match", "HEADER MATCH"),
        ])?;
        let delimiter = self.byte("delimiter")?.unwrap_or(if csv.is_some() { b',' } else { b'\t' });
        if delimiter == csv.map_or(b'\\', |csv| csv.quote) {
            return invalid("COPY delimiter cannot be the character that quotes or escapes");
        }
        Ok(CopyFormat {
            delimiter,
            null: self.get("null")?.unwrap_or(if csv.is_some() { "" } else { "\\N" }).into(),
            has_header: parse_bool(header)
                .ok_or_else(|| error::syntax("header requires a Boolean value"))?,
            csv,
        })
    }
}
