//! Translates Lucene's regular expressions into the syntax of the `regex` crate.
//!
//! Lucene has no anchors and no lazy repeats, and reads an operator as itself wherever an
//! expression must start.

use snapdex_schema::Result;

use super::push_literal;
use crate::limits::{MAX_DEPTH, MAX_FOLDED_CHARS};

/// Which of Lucene's optional operators are special.
#[derive(Clone, Copy)]
pub(crate) struct RegexpFlags([bool; OPERATORS.len()]);

const OPERATORS: [(&str, char); 5] = [
    ("ANYSTRING", '@'),
    ("EMPTY", '#'),
    ("INTERSECTION", '&'),
    ("INTERVAL", '<'),
    ("COMPLEMENT", '~'),
];

impl RegexpFlags {
    pub const DEFAULT: RegexpFlags = RegexpFlags([true, true, true, true, false]);

    /// Reads names that are joined by `|`.
    pub fn parse(names: &str) -> Result<RegexpFlags> {
        let mut flags = [false; OPERATORS.len()];
        for name in names.to_ascii_uppercase().split('|') {
            match OPERATORS.iter().position(|operator| operator.0 == name) {
                Some(place) => flags[place] = true,
                None if name == "ALL" || names.is_empty() => {
                    flags.iter_mut().zip(Self::DEFAULT.0).for_each(|(flag, on)| *flag |= on);
                }
                None if name == "NONE" || name.is_empty() => {}
                None => refuse!("[flags] does not support [{name}]"),
            }
        }
        Ok(RegexpFlags(flags))
    }

    fn has(self, operator: char) -> bool {
        OPERATORS.iter().zip(self.0).any(|(it, is_on)| is_on && it.1 == operator)
    }
}

/// A term must match each of the results. There are several if the pattern has `&`.
pub(super) fn translate(pattern: &str, flags: RegexpFlags, any_case: bool) -> Result<Vec<String>> {
    let mut translator = Translator {
        pattern,
        rest: pattern,
        flags,
        regex: String::new(),
        operands: Vec::new(),
        class_chars: 0,
    };
    if !pattern.is_empty() {
        translator.alternatives(0)?;
    }
    if !translator.rest.is_empty() {
        refuse!("the regular expression [{pattern}] closes a bracket that is not open");
    }
    if any_case && translator.class_chars > MAX_FOLDED_CHARS {
        refuse!(
            "with [case_insensitive], the classes of a regular expression pass the limit of \
             {MAX_FOLDED_CHARS} characters"
        );
    }
    translator.operands.push(translator.regex);
    Ok(translator.operands)
}

struct Translator<'a> {
    pattern: &'a str,
    rest: &'a str,
    flags: RegexpFlags,
    regex: String,
    /// What came before each `&`.
    operands: Vec<String>,
    /// About how many characters the classes list, before any `^` of their own.
    class_chars: usize,
}

impl<'a> Translator<'a> {
    fn alternatives(&mut self, depth: usize) -> Result<()> {
        if depth > MAX_DEPTH {
            refuse!("a regular expression has brackets deeper than the limit of {MAX_DEPTH}");
        }
        let mut has_alternatives = false;
        let mut has_intersection = false;
        loop {
            self.repeated(depth)?;
            if has_intersection && (has_alternatives || depth > 0) {
                refuse!(
                    "the regular expression [{}] cannot have [&] in brackets or beside [|]",
                    self.pattern
                );
            }
            if self.rest.is_empty() || self.rest.starts_with(')') {
                return Ok(());
            } else if self.eat('|') {
                has_alternatives = true;
                self.regex.push('|');
            } else if self.flags.has('&') && self.eat('&') {
                has_intersection = true;
                self.operands.push(std::mem::take(&mut self.regex));
            }
        }
    }

    fn repeated(&mut self, depth: usize) -> Result<()> {
        let start = self.regex.len();
        self.atom(depth)?;
        while self.rest.starts_with(['?', '*', '+', '{']) {
            let repeat = match self.next()? {
                '{' => format!("{{{}}}", self.until('}')?),
                operator => operator.to_string(),
            };
            self.regex.insert_str(start, "(?:");
            self.regex.push(')');
            self.regex.push_str(&repeat);
        }
        Ok(())
    }

    fn atom(&mut self, depth: usize) -> Result<()> {
        if self.named_class() {
            return Ok(());
        }
        match self.next()? {
            '.' => self.regex.push('.'),
            '@' if self.flags.has('@') => self.regex.push_str(".*"),
            '#' if self.flags.has('#') => self.regex.push_str("[0&&1]"),
            operator @ ('<' | '~') if self.flags.has(operator) => self.unsupported(operator)?,
            '"' => regex_syntax::escape_into(self.until('"')?, &mut self.regex),
            '[' => self.class()?,
            '(' => {
                self.regex.push_str("(?:");
                if !self.rest.starts_with(')') {
                    self.alternatives(depth + 1)?;
                }
                self.until(')')?;
                self.regex.push(')');
            }
            first => _ = self.literal(first)?,
        }
        Ok(())
    }

    fn class(&mut self) -> Result<()> {
        let opening = if self.eat('^') { "[^" } else { "[" };
        self.regex.push_str(opening);
        loop {
            let start = self.regex.len();
            if !self.named_class() {
                let least = self.next().and_then(|first| self.literal(first))?;
                if self.eat('-') {
                    self.regex.push('-');
                    let greatest = self.next().and_then(|first| self.literal(first))?;
                    self.class_chars += (least..=greatest).count();
                }
            } else if self.regex[start..].starts_with("[^") {
                self.class_chars += char::MAX as usize;
            }
            if self.eat(']') {
                self.regex.push(']');
                return Ok(());
            }
        }
    }

    /// Translates a class such as `\d`, if one comes next. In Lucene they cover only ASCII.
    fn named_class(&mut self) -> bool {
        let [b'\\', name, ..] = self.rest.as_bytes() else { return false };
        let members = match name.to_ascii_lowercase() {
            b'd' => "0-9",
            b's' => r" \t\n\r",
            b'w' => "0-9A-Za-z_",
            _ => return false,
        };
        let not = if name.is_ascii_uppercase() { "^" } else { "" };
        self.regex.push_str(&format!("[{not}{members}]"));
        self.rest = &self.rest[2..];
        true
    }

    fn literal(&mut self, first: char) -> Result<char> {
        let character = if first == '\\' { self.next()? } else { first };
        if first == '\\' && character.is_ascii_alphabetic() {
            refuse!("the regular expression [{}] has no class [\\{character}]", self.pattern);
        }
        push_literal(&mut self.regex, character);
        Ok(character)
    }

    fn unsupported(&self, operator: char) -> Result<()> {
        refuse!(
            "the operator [{operator}] in the regular expression [{}] is not supported; write \
             [\\{operator}] for the character",
            self.pattern
        )
    }

    fn eat(&mut self, wanted: char) -> bool {
        self.rest.strip_prefix(wanted).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Result<char> {
        let Some(next) = self.rest.chars().next() else {
            refuse!("the regular expression [{}] ends too soon", self.pattern);
        };
        self.rest = &self.rest[next.len_utf8()..];
        Ok(next)
    }

    fn until(&mut self, end: char) -> Result<&'a str> {
        let Some((inside, rest)) = self.rest.split_once(end) else {
            refuse!("the regular expression [{}] lacks a closing [{end}]", self.pattern);
        };
        self.rest = rest;
        Ok(inside)
    }
}
