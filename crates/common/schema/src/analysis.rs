//! The analyser, which splits `text` into words. These become the terms of the index.
//!
//! Text is cut at Unicode's word boundaries (UAX #29). The pieces that hold a letter, a digit or an
//! emoji are words, and are lower-cased one character at a time, as Lucene's `StandardAnalyzer`
//! does. Most text is ASCII, where the rules shrink to a few lines, so that case has its own loop.

use unicode_properties::{GeneralCategory, UnicodeEmoji, UnicodeGeneralCategory};
use unicode_segmentation::UnicodeSegmentation;

/// A longer word is cut into pieces of this length.
const MAX_WORD_CHARS: usize = 255;

/// Calls `each` with the words of `text` in order, so that the n-th call is position n.
pub fn words(text: &str, each: impl FnMut(&str)) {
    if text.is_ascii() { ascii_words(text, each) } else { unicode_words(text, each) }
}

fn unicode_words(text: &str, mut each: impl FnMut(&str)) {
    let mut word = String::new();
    for piece in text.split_word_bounds().filter(|piece| is_word(piece)) {
        let mut chars = piece.chars().map(|c| c.to_lowercase().next().unwrap_or(c)).peekable();
        while chars.peek().is_some() {
            word.clear();
            word.extend(chars.by_ref().take(MAX_WORD_CHARS));
            each(&word);
        }
    }
}

/// Fractions, raised digits and marks with no letter under them make no word, though Unicode calls
/// them numeric or alphabetic.
fn is_word(piece: &str) -> bool {
    use GeneralCategory::{NonspacingMark, OtherNumber, SpacingMark};
    const KEYCAP: char = '\u{20e3}';
    let makes_word = |c: char| match c {
        _ if c.is_ascii() => c.is_ascii_alphanumeric(),
        KEYCAP => piece.starts_with(['#', '*']),
        _ if matches!(c.general_category(), OtherNumber | NonspacingMark | SpacingMark) => false,
        _ => c.is_alphanumeric() || c.is_emoji_char(),
    };
    piece.chars().any(makes_word)
}

fn ascii_words(text: &str, mut each: impl FnMut(&str)) {
    let bytes = text.as_bytes();
    let mut lower = String::new();
    let mut start = 0;
    while start < bytes.len() {
        let end = ascii_word_end(bytes, start);
        let mut word = &text[start..end];
        start = end + 1;
        if word.bytes().all(|byte| byte == b'_') {
            continue;
        }
        if word.bytes().any(|byte| byte.is_ascii_uppercase()) {
            word.clone_into(&mut lower);
            lower.make_ascii_lowercase();
            word = &lower;
        }
        for from in (0..word.len()).step_by(MAX_WORD_CHARS) {
            each(&word[from..word.len().min(from + MAX_WORD_CHARS)]);
        }
    }
}

/// The place of the first byte from `start` on that is no part of a word.
fn ascii_word_end(bytes: &[u8], start: usize) -> usize {
    let continues = |at: usize| {
        let between = |class: fn(&u8) -> bool| {
            at > start && class(&bytes[at - 1]) && bytes.get(at + 1).is_some_and(class)
        };
        match bytes[at] {
            b'a'..=b'z' | b'A'..=b'Z' | b'0'..=b'9' | b'_' => true,
            b'.' | b'\'' => between(u8::is_ascii_alphabetic) || between(u8::is_ascii_digit),
            b':' => between(u8::is_ascii_alphabetic),
            b',' | b';' => between(u8::is_ascii_digit),
            _ => false,
        }
    };
    (start..bytes.len()).find(|&at| !continues(at)).unwrap_or(bytes.len())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn split(text: &str) -> Vec<String> {
        let mut found = Vec::new();
        words(text, |word| found.push(word.to_owned()));
        found
    }

    #[test]
    fn splits_at_word_boundaries_and_lowers_case() {
        assert_eq!(
            split("Levi's 501, W32/L34 - 1,299.50 at A.P.C. __ snake_case"),
            ["levi's", "501", "w32", "l34", "1,299.50", "at", "a.p.c", "snake_case"]
        );
        assert_eq!(split("ÉTÉ İz ΟΔΟΣ 東京 ★ 👍!"), ["été", "iz", "οδοσ", "東", "京", "👍"]);
    }

    #[test]
    fn only_what_lucene_keeps_is_a_word() {
        assert_eq!(split("½ price 20 m² ① Ⅳ \u{903} ١٢ #️⃣"), ["price", "20", "m", "ⅳ", "١٢", "#️⃣"]);
    }

    #[test]
    fn cuts_long_words() {
        for letter in ["a", "é"] {
            assert_eq!(split(&letter.repeat(300)), [letter.repeat(255), letter.repeat(45)]);
        }
    }

    proptest! {
        #[test]
        fn the_ascii_loop_agrees_with_unicode(text in "[aZ09_.,:;'\" -]{0,40}|[\\x00-\\x7f]{0,60}") {
            let mut expected = Vec::new();
            unicode_words(&text, |word| expected.push(word.to_owned()));
            prop_assert_eq!(split(&text), expected);
        }
    }
}
