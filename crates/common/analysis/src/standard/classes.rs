//! The class of each character in the standard tokenizer's grammar.
//!
//! Lucene's tokenizer is built from Unicode 12.1, so newer characters are no part of any word. The
//! tables here are of a later version, and the exceptions undo what Unicode has changed since.

use std::sync::LazyLock;

use crate::unicode::CharSet;

/// The class of a character that no rule mentions.
pub const OTHER: u8 = b' ';

/// Each class is named by a letter. Where two have a character, the later one wins.
const CLASSES: &[(u8, &str)] = &[
    (b'i', r"\p{Han}"),
    (b'r', r"\p{Hiragana}"),
    // Line_Break=Complex_Context: the scripts that are written without spaces.
    (
        b's',
        r"[[[\p{Thai}\p{Lao}\p{Myanmar}\p{Khmer}\p{Tai_Le}\p{New_Tai_Lue}\p{Tai_Tham}\p{Tai_Viet}\p{Ahom}]&&[\p{L}\p{M}]--\x{1a7f}]\x{109e}\x{109f}\x{19de}\x{19df}\x{1aa0}-\x{1aad}\x{aa77}-\x{aa79}\x{aade}\x{aadf}\x{1173a}\x{1173b}\x{1173f}]",
    ),
    (b'a', r"[\p{WB=ALetter}]"),
    (b'g', r"[\p{WB=ALetter}&&\p{Hangul}]"),
    (b'h', r"\p{WB=Hebrew_Letter}"),
    (b'k', r"\p{WB=Katakana}"),
    (b'n', r"\p{WB=Numeric}"),
    (b'd', r"[0-9]"),
    (b'c', r"[#*]"),
    (b'u', r"\p{WB=ExtendNumLet}"),
    (b'l', r"\p{WB=MidLetter}"),
    (b'm', r"\p{WB=MidNum}"),
    (b'p', r"\p{WB=MidNumLet}"),
    (b'f', r"\p{WB=Regional_Indicator}"),
    (b'x', r"[\p{WB=Extend}\p{WB=Format}]"),
    (b'o', r"\p{Emoji_Modifier}"),
    (b't', r"[\x{e0020}-\x{e007e}]"),
    // The exceptions.
    (OTHER, r"[\x{2e5}-\x{2eb}\x{55a}\x{55f}\x{58a}\x{a708}-\x{a716}\x{16fe2}]"),
    (b'x', r"[\x{600}-\x{605}\x{6dd}\x{70f}\x{8e2}\x{110bd}\x{110cd}]"),
    (b'm', r"[\x{fe10}\x{fe14}]"),
];

const SINGLE_CHARACTERS: &[(u8, char)] = &[
    (b's', '\u{19da}'),
    (b'q', '\''),
    (b'Q', '"'),
    (b'z', '\u{200d}'),
    (b'C', '\u{20e3}'),
    (b'v', '\u{fe0e}'),
    (b'V', '\u{fe0f}'),
    (b'T', '\u{e007f}'),
];

/// No character from here on has a class.
const END: usize = 0xe0200;

static TABLE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut table = vec![OTHER; END];
    for &(class, members) in CLASSES {
        for c in CharSet::new(&format!(r"[{members}&&\p{{Age=12.1}}]")).iter() {
            let known = &mut table[c as usize];
            // Some characters have two roles, and so a class of their own.
            *known = if (*known, class) == (b's', b'x') { b'S' } else { class };
        }
    }
    // Code points are set aside for pictographs before they are assigned.
    for c in CharSet::new(r"[\p{Extended_Pictographic}\x{1fb00}-\x{1fbff}]").iter() {
        table[c as usize] = if table[c as usize] == b'a' { b'E' } else { b'e' };
    }
    for c in CharSet::new(r"[\p{Emoji_Modifier_Base}&&\p{Age=12.1}]").iter() {
        table[c as usize] = b'b';
    }
    for &(class, c) in SINGLE_CHARACTERS {
        table[c as usize] = class;
    }
    table
});

/// The class of a character.
pub fn class_of(c: char) -> u8 {
    TABLE.get(c as usize).copied().unwrap_or(OTHER)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A new release of the tables, or of Rust, can change a character's class or its lower case.
    /// Add exceptions until it does not, or raise [`crate::VERSION`].
    #[test]
    fn no_character_has_changed() {
        let lowered: String = (char::MIN..=char::MAX).map(crate::unicode::lower).collect();
        let checksums = (crc32fast::hash(&TABLE), crc32fast::hash(lowered.as_bytes()));
        assert_eq!((crate::VERSION, checksums), (1, (2_822_969_509, 2_949_188_709)));
    }
}
