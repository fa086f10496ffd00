//! The standard tokenizer, and the standard analyser, which lower-cases its tokens.
//!
//! Most text is ASCII and most fields use this analyser, so that case has a loop of its own.

mod ascii;
mod classes;
mod grammar;

pub use self::grammar::scan;
use crate::unicode::lower;

/// A longer word is cut into pieces.
pub const MAX_TOKEN_UNITS: usize = 255;

/// Calls `each` with the standard analyser's terms in order, so that the n-th call is position n.
pub fn words(text: &str, each: impl FnMut(&str)) {
    if text.is_ascii() { ascii::ascii_words(text, each) } else { unicode_words(text, each) }
}

fn unicode_words(text: &str, mut each: impl FnMut(&str)) {
    let mut word = String::new();
    for (bytes, _) in scan(text, MAX_TOKEN_UNITS) {
        word.clear();
        word.extend(text[bytes].chars().map(lower));
        each(&word);
    }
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
        assert_eq!(split("ÉTÉ İz ΟΔΟΣ 東京 ★ 👍!"), ["été", "iz", "οδοσ", "東", "京", "★", "👍"]);
    }

    #[test]
    fn only_what_lucene_keeps_is_a_word() {
        assert_eq!(split("½ price 20 m² ① Ⅳ \u{903} ١٢ #️⃣"), ["price", "20", "m", "ⅳ", "١٢", "#️⃣"]);
    }

    #[test]
    fn scripts_without_spaces_stay_in_runs() {
        for word in
            ["แมว", "น้ำแข็ง", "ພາສາລາວ", "ភាសាខ្មែរ", "မြန်မာ", "ᥖᥭᥰ", "ᦅᧄᦺᦑ", "한국어", "カメラ"]
        {
            assert_eq!(split(&format!("{word} {word}")), [word, word]);
        }
        assert_eq!(split("iPhoneราคา๑๒บาท ねこ"), ["iphone", "ราคา", "๑๒", "บาท", "ね", "こ"]);
    }

    #[test]
    fn an_emoji_sequence_is_one_word() {
        assert_eq!(split("👩‍👩‍👧👍🏽🇹🇭🇱🇦🇰a❤️"), ["👩‍👩‍👧", "👍🏽", "🇹🇭", "🇱🇦", "a", "❤️"]);
    }

    #[test]
    fn cuts_long_words() {
        for letter in ["a", "é"] {
            assert_eq!(split(&letter.repeat(300)), [letter.repeat(255), letter.repeat(45)]);
        }
        assert_eq!(split(&"𝐚".repeat(130)), ["𝐚".repeat(127), "𝐚".repeat(3)]);
        assert_eq!(split(&format!("{}.b", "a".repeat(255))), ["a".repeat(255), "b".into()]);
    }

    proptest! {
        #[test]
        fn the_ascii_loop_agrees_with_unicode(
            text in "[aZ09_.,:;'\" -]{0,40}|[\\x00-\\x7f]{0,60}|(a{250}|_{250})[a1_.,]{0,20}",
        ) {
            let mut expected = Vec::new();
            unicode_words(&text, |word| expected.push(word.to_owned()));
            prop_assert_eq!(split(&text), expected);
        }
    }
}
