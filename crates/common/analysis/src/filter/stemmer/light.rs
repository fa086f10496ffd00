//! Light stemmers, which remove little more than the endings of number and gender.
//!
//! The European ones are Jacques Savoy's ("Light stemming approaches for the French, Portuguese,
//! German and Hungarian languages", 2006). The English one is Harman's S-stemmer (1991), and the
//! Arabic one is Larkey's Light10 (2007). Each rule has the length that a word must exceed, a
//! suffix, and what replaces it. The lengths are Lucene's.

use super::word::Word;
use crate::unicode::is_letter;

const ACCENTED_VOWELS: &str = "àáâäòóôöèéêëùúûüìíîï";

pub fn minimal_english(word: &mut Word) {
    if ["us", "ss", "aes", "oes", "ees"].iter().any(|suffix| word.ends(suffix)) {
        return;
    }
    if !word.ends("ies") {
        word.replace(2, "s", "");
    } else if !matches!(word.back(4), 'a' | 'e') {
        word.replace(3, "ies", "y");
    }
}

pub fn french(word: &mut Word) {
    word.replace_first(&[(5, "eaux", "eau"), (5, "aux", "al"), (5, "x", "")]);
    word.replace(3, "x", "");
    word.replace(3, "s", "");
    drop_french_suffix(word);
    if word.len() > 4 {
        word.strip_accents("àáâôèéêùûîç");
        word.dedup_by(|a, b| a == b && char::from_u32((*a).into()).is_some_and(is_letter));
    }
    word.replace(4, "ie", "");
    if word.len() > 4 {
        drop_endings(word, &["r", "e", "e"]);
    }
}

fn drop_french_suffix(word: &mut Word) {
    if word.replace_first(&[(9, "issement", "ir"), (8, "issant", "ir")]) {
        return;
    }
    if word.replace(6, "ement", "e") {
        word.replace(3, "ive", "if");
        return;
    }
    if word.replace_first(&[
        (11, "ficatrice", "fier"),
        (10, "ficateur", "fier"),
        (9, "catrice", "quer"),
        (8, "cateur", "quer"),
        (8, "atrice", "er"),
        (7, "ateur", "er"),
    ]) {
        return;
    }
    word.replace(6, "trice", "teur");
    if word.replace_first(&[
        (5, "ième", ""),
        (7, "teuse", "ter"),
        (6, "teur", "ter"),
        (5, "euse", "eu"),
        (8, "ère", "er"),
        (7, "ive", "if"),
        (4, "folle", "fou"),
        (4, "molle", "mou"),
        (9, "nnelle", "n"),
        (9, "nnel", "n"),
    ]) {
        return;
    }
    word.replace(4, "ète", "et");
    word.replace(8, "ique", "");
    if word.replace(9, "isation", "") {
        word.replace(5, "ual", "uel");
        return;
    }
    word.replace_first(&[
        (8, "esse", "e"),
        (7, "inage", "in"),
        (9, "isateur", ""),
        (8, "ation", ""),
        (8, "ition", ""),
    ]);
}

pub fn minimal_french(word: &mut Word) {
    if word.len() > 5 && !word.replace_first(&[(0, "aux", "al"), (0, "x", "")]) {
        drop_endings(word, &["s", "r", "e", "é"]);
    }
}

/// Drops each of the endings in turn, and then one of a doubled letter.
fn drop_endings(word: &mut Word, endings: &[&str]) {
    for ending in endings {
        word.replace(0, ending, "");
    }
    if word.back(1) == word.back(2) && is_letter(word.back(1)) {
        word.pop();
    }
}

pub fn german(word: &mut Word) {
    let takes_s = |letter| "bdfghklmnt".contains(letter);
    word.strip_accents("äàáâöòóôïìíîüùúû");
    let plurals =
        [(5, "ern", ""), (4, "em", ""), (4, "en", ""), (4, "er", ""), (4, "es", ""), (3, "e", "")];
    if !word.replace_first(&plurals) && takes_s(word.back(2)) {
        word.replace(3, "s", "");
    }
    if !word.replace_first(&[(5, "est", ""), (4, "er", ""), (4, "en", "")]) && takes_s(word.back(3))
    {
        word.replace(4, "st", "");
    }
}

pub fn italian(word: &mut Word) {
    if word.len() > 5 {
        word.strip_accents(ACCENTED_VOWELS);
        let endings = ["ie", "he", "hi", "ii", "ia", "io", "e", "i", "a", "o"];
        word.replace_first(&endings.map(|ending| (0, ending, "")));
    }
}

pub fn spanish(word: &mut Word) {
    if word.len() > 4 {
        word.strip_accents(ACCENTED_VOWELS);
        if !word.replace_first(&[(0, "eses", "es"), (0, "ces", "z")]) {
            word.replace_first(&["os", "as", "es", "o", "a", "e"].map(|ending| (0, ending, "")));
        }
    }
}

pub fn portuguese(word: &mut Word) {
    if word.len() < 4 {
        return;
    }
    word.replace_first(&[
        (4, "res", "r"),
        (4, "ses", "s"),
        (4, "les", "l"),
        (4, "zes", "z"),
        (3, "ns", "m"),
        (4, "eis", "el"),
        (4, "éis", "el"),
        (4, "ais", "al"),
        (4, "óis", "ol"),
        (4, "is", "il"),
        (3, "ões", "ão"),
        (3, "ães", "ão"),
        (6, "mente", ""),
        (3, "s", ""),
    ]);
    // The other feminine endings only turn an `a` into an `o`, which the next step drops.
    word.replace_first(&[(6, "ona", "ão"), (6, "ora", "or"), (6, "esa", "ês")]);
    word.replace_first(&[(4, "e", ""), (4, "a", ""), (4, "o", "")]);
    word.strip_accents(ACCENTED_VOWELS);
    word.strip_accents("ãõç");
}

pub fn arabic(word: &mut Word) {
    const PREFIXES: [&str; 7] = ["ال", "وال", "بال", "كال", "فال", "لل", "و"];
    const SUFFIXES: [&str; 10] = ["ها", "ان", "ات", "ون", "ين", "يه", "ية", "ه", "ة", "ي"];
    let letters = |affix: &str| affix.chars().count();
    let starts = |prefix: &&str| {
        word.len() >= (letters(prefix) + 2).max(4)
            && prefix.chars().enumerate().all(|(place, letter)| word.at(place) == letter)
    };
    let prefix = PREFIXES.into_iter().find(starts).map_or(0, letters);
    word.drain(..prefix);
    for suffix in SUFFIXES {
        word.replace(letters(suffix) + 1, suffix, "");
    }
}
