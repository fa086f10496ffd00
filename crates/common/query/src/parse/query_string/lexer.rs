//! Cuts the text of a `query_string` into tokens.

const WHITESPACE: [char; 5] = [' ', '\t', '\n', '\r', '\u{3000}'];

/// Each text is as it was written, with its backslashes.
#[derive(Clone, Copy, PartialEq)]
pub enum Token<'a> {
    And,
    Or,
    /// `NOT`, `!` or `-`.
    Not,
    Plus,
    Open,
    Close,
    Colon,
    Word(&'a str),
    /// A `+`, `-` or `!` that stands alone, and is searched for.
    Sign(&'a str),
    /// Without its `*`.
    Prefix(&'a str),
    Wildcard(&'a str),
    Regexp(&'a str),
    Quoted(&'a str),
    /// Each end, and whether it is included.
    Range([(&'a str, bool); 2]),
    Boost(f64),
    /// What follows a `~`.
    Tilde(&'a str),
}

/// The tokens of a text, or else the rest of it from where none can start.
pub fn tokens(text: &str) -> Result<Vec<Token<'_>>, &str> {
    let mut tokens = Vec::new();
    let mut rest = text.trim_start_matches(WHITESPACE);
    while !rest.is_empty() {
        let (token, after) = next_token(rest).ok_or(rest)?;
        tokens.push(token);
        rest = after.trim_start_matches(WHITESPACE);
    }
    Ok(tokens)
}

fn next_token(text: &str) -> Option<(Token<'_>, &str)> {
    let first = text.chars().next()?;
    let rest = &text[first.len_utf8()..];
    Some(match first {
        '+' | '-' | '!' if rest.starts_with(WHITESPACE) => (Token::Sign(&text[..1]), rest),
        '+' => (Token::Plus, rest),
        '-' | '!' => (Token::Not, rest),
        '(' => (Token::Open, rest),
        ')' => (Token::Close, rest),
        ':' => (Token::Colon, rest),
        '"' => enclosed(rest, first).map(|(inside, after)| (Token::Quoted(inside), after))?,
        '/' => enclosed(rest, first).map(|(inside, after)| (Token::Regexp(inside), after))?,
        '[' | '{' => range(rest, first == '[')?,
        '^' => {
            let after = rest.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
            (Token::Boost(rest[..rest.len() - after.len()].parse().ok()?), after)
        }
        '~' => {
            let (number, after) = split_before(rest, |it| ends_a_word(it) || is_wildcard(it))?;
            (Token::Tilde(number), after)
        }
        ']' | '}' => return None,
        _ => split_before(text, ends_a_word).map(|(text, after)| (word(text), after))?,
    })
}

fn word(text: &str) -> Token<'_> {
    match (text, split_before(text, is_wildcard)) {
        ("AND" | "&&", _) => Token::And,
        ("OR" | "||", _) => Token::Or,
        ("NOT", _) => Token::Not,
        (_, Some((_, ""))) => Token::Word(text),
        (_, Some((start, "*"))) if !start.is_empty() => Token::Prefix(start),
        _ => Token::Wildcard(text),
    }
}

fn range(text: &str, includes_start: bool) -> Option<(Token<'_>, &str)> {
    fn piece(text: &str) -> Option<(&str, &str)> {
        let text = text.trim_start_matches(WHITESPACE);
        let bare = || Some(text.split_at(text.find([' ', ']', '}'])?));
        let piece = text.strip_prefix('"').map_or_else(bare, |quoted| enclosed(quoted, '"'));
        piece.filter(|(piece, _)| !piece.is_empty())
    }
    let (start, rest) = piece(text)?;
    let (_, rest) = piece(rest).filter(|(word, _)| *word == "TO")?;
    let (end, rest) = piece(rest)?;
    let rest = rest.trim_start_matches(WHITESPACE);
    let ends = [(start, includes_start), (end, rest.starts_with(']'))];
    Some((Token::Range(ends), rest.strip_prefix([']', '}'])?))
}

/// The text before and after the closing character.
fn enclosed(text: &str, closing: char) -> Option<(&str, &str)> {
    let (inside, after) = split_before(text, |it| it == closing)?;
    Some((inside, after.strip_prefix(closing)?))
}

/// Splits a text before the first such character that is not escaped, or at its end. It fails if
/// the text ends in the middle of an escape.
fn split_before(text: &str, is_end: impl Fn(char) -> bool) -> Option<(&str, &str)> {
    let mut characters = text.char_indices();
    while let Some((at, character)) = characters.next() {
        if character == '\\' {
            characters.next()?;
        } else if is_end(character) {
            return Some(text.split_at(at));
        }
    }
    Some((text, ""))
}

fn ends_a_word(character: char) -> bool {
    WHITESPACE.contains(&character) || "!():^[]\"{}~/".contains(character)
}

fn is_wildcard(character: char) -> bool {
    matches!(character, '*' | '?')
}

/// A token's text without its backslashes. `\u` and four digits are a UTF-16 unit.
pub fn unescape(text: &str) -> String {
    let mut units = Vec::new();
    let mut rest = text;
    while let Some((before, escaped)) = rest.split_once('\\') {
        units.extend(before.encode_utf16());
        let digits = escaped.strip_prefix('u').and_then(|it| it.get(..4));
        let unit = digits.and_then(|it| u16::from_str_radix(it, 16).ok());
        let length = if unit.is_some() { 5 } else { escaped.ceil_char_boundary(1) };
        match unit {
            Some(unit) => units.push(unit),
            None => units.extend(escaped[..length].encode_utf16()),
        }
        rest = &escaped[length..];
    }
    String::from_utf16_lossy(&units) + rest
}
