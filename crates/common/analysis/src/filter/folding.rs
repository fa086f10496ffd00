//! Filters that give different spellings of a letter the same one.

use std::sync::{Arc, LazyLock};

use foldhash::HashMap;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::compose;

use super::{Filter, InRules, TokenFilter, each_term};
use crate::Result;
use crate::options::{Options, data_lines};
use crate::token::{StreamEnd, Tokens};
use crate::unicode::{CharSet, digit_value, lower, make_lower, upper};

pub fn lowercase(options: &Options) -> Result<Filter> {
    Ok(each_term(match options.text("language")? {
        None => make_lower,
        Some("turkish") => turkish_lowercase,
        Some(other) => refuse!("[{}] does not support the language [{other}]", options.name),
    }))
}

/// An `I` has no dot in lower case, unless it has a combining one.
fn turkish_lowercase(term: &mut String) {
    static MARKS: LazyLock<CharSet> = LazyLock::new(|| CharSet::new(r"\p{Mn}"));
    const DOT: char = '\u{307}';
    let mut out = String::new();
    let mut chars = term.chars().peekable();
    while let Some(c) = chars.next() {
        if c != 'I' {
            out.push(lower(c));
            continue;
        }
        let marks: String = std::iter::from_fn(|| chars.next_if(|&c| MARKS.contains(c))).collect();
        out.push(if marks.contains(DOT) { 'i' } else { 'ı' });
        out.extend(marks.chars().filter(|&mark| mark != DOT));
    }
    *term = out;
}

pub fn uppercase(term: &mut String) {
    *term = term.chars().map(upper).collect();
}

pub fn decimal_digit(term: &mut String) {
    let digit = |c| char::from_digit(digit_value(c)?, 10);
    *term = term.chars().map(|c| digit(c).unwrap_or(c)).collect();
}

pub fn ascii(options: &Options) -> Result<Filter> {
    let keeps_original = options.flag("preserve_original", false)?;
    Ok(if keeps_original { Arc::new(FoldedAndOriginal) } else { each_term(fold_to_ascii) })
}

fn fold_to_ascii(term: &mut String) {
    static FOLDS: LazyLock<HashMap<char, &str>> = LazyLock::new(|| {
        let lines = data_lines(include_str!("../../data/ascii_folding.txt"));
        let lines = lines.filter_map(|line| line.split_once(' '));
        lines.flat_map(|(ascii, chars)| chars.chars().map(move |c| (c, ascii))).collect()
    });
    if term.is_ascii() {
        return;
    }
    for c in std::mem::take(term).chars() {
        match FOLDS.get(&c) {
            Some(ascii) => term.push_str(ascii),
            None => term.push(c),
        }
    }
}

struct FoldedAndOriginal;

impl TokenFilter for FoldedAndOriginal {
    fn apply<'a>(&'a self, input: Tokens<'a>, _: &'a StreamEnd) -> Tokens<'a> {
        Box::new(input.flat_map(|mut token| {
            let original = (!token.term.is_ascii()).then(|| token.with(token.term.clone(), 0));
            fold_to_ascii(&mut token.term);
            let original = original.filter(|original| original.term != token.term);
            std::iter::once(token).chain(original)
        }))
    }

    fn growth(&self) -> usize {
        2
    }

    fn stacks(&self) -> bool {
        true
    }

    fn in_rules(&self) -> InRules {
        InRules::Replaced(each_term(fold_to_ascii))
    }
}

/// Full-width ASCII and half-width katakana get their ordinary forms.
pub fn cjk_width(term: &mut String) {
    if term.is_ascii() {
        return;
    }
    for c in std::mem::take(term).chars() {
        if !matches!(c, '\u{ff01}'..='\u{ff5e}' | '\u{ff65}'..='\u{ff9f}') {
            term.push(c);
            continue;
        }
        let mut plain = std::iter::once(c).nfkc().next().unwrap_or(c);
        let kana = term.chars().next_back().filter(|before| ('ウ'..='ヽ').contains(before));
        if let Some(voiced) = kana.and_then(|kana| compose(kana, plain)) {
            term.pop();
            plain = voiced;
        }
        term.push(plain);
    }
}

/// `ä` and `ae` become `a`, and likewise for `o` and `u`. `ß` becomes `ss`.
pub fn german(term: &mut String) {
    let mut follows_vowel = false;
    let mut absorbs_e = false;
    for c in std::mem::take(term).chars() {
        match c {
            'e' if absorbs_e => {}
            'ä' => term.push('a'),
            'ö' => term.push('o'),
            'ü' => term.push('u'),
            'ß' => term.push_str("ss"),
            _ => term.push(c),
        }
        // The `ue` of `Bauer` and `Quelle` is no umlaut.
        absorbs_e = matches!(c, 'a' | 'o') || (c == 'u' && !follows_vowel);
        follows_vowel = "aeiouqyäöü".contains(c);
    }
}

/// Drops short vowels and stretching, and merges the forms of alef, yeh and heh.
pub fn arabic(term: &mut String) {
    let normal = |c| match c {
        '\u{622}' | '\u{623}' | '\u{625}' => Some('\u{627}'),
        '\u{649}' => Some('\u{64a}'),
        '\u{629}' => Some('\u{647}'),
        '\u{640}' | '\u{64b}'..='\u{652}' => None,
        _ => Some(c),
    };
    *term = term.chars().filter_map(normal).collect();
}

/// A comma below becomes a cedilla.
pub fn romanian(term: &mut String) {
    let normal = |c| match c {
        'Ș' => 'Ş',
        'ș' => 'ş',
        'Ț' => 'Ţ',
        'ț' => 'ţ',
        _ => c,
    };
    *term = term.chars().map(normal).collect();
}
