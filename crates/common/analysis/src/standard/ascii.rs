//! The standard analyser for ASCII, where the grammar shrinks to a few lines.

use super::{MAX_TOKEN_UNITS, unicode_words};

pub fn ascii_words(text: &str, mut each: impl FnMut(&str)) {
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
        if word.len() > MAX_TOKEN_UNITS {
            unicode_words(word, &mut each);
            continue;
        }
        if word.bytes().any(|byte| byte.is_ascii_uppercase()) {
            word.clone_into(&mut lower);
            lower.make_ascii_lowercase();
            word = &lower;
        }
        each(word);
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
