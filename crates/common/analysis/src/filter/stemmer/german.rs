//! Snowball's German stemmer as Lucene 10 has it, between two of Snowball's releases. It reads
//! `ae`, `oe` and `ue` as umlauts, and keeps the `em` of `system`.

use super::word::Word;

pub fn stem(word: &mut Word) {
    spell(word);
    let first = region_after(word, 0);
    let (r1, r2) = (first.max(3), region_after(word, first));

    match ending(word, &["ern", "em", "er", "en", "es", "e", "s"], r1) {
        Some("em") if word.ends("system") => {}
        Some("s") if !"bdfghklmnrt".contains(word.back(2)) => {}
        Some(suffix) => {
            word.replace(0, suffix, "");
            if matches!(suffix, "e" | "en" | "es") {
                word.replace(0, "niss", "nis");
            }
        }
        None => {}
    }

    if !drop_ending(word, &["est", "en", "er"], r1)
        && !word.ends("est")
        && "bdfghklmnt".contains(word.back(3))
        && word.len() > 5
    {
        drop_ending(word, &["st"], r1);
    }

    if drop_ending(word, &["end", "ung"], r2) {
        if !word.ends("eig") {
            drop_ending(word, &["ig"], r2);
        }
    } else if drop_ending(word, &["lich", "heit"], r2) {
        drop_ending(word, &["er", "en"], r1);
    } else if drop_ending(word, &["keit"], r2) {
        drop_ending(word, &["lich", "ig"], r2);
    } else if !["eig", "eik", "eisch"].iter().any(|suffix| word.ends(suffix)) {
        drop_ending(word, &["ig", "ik", "isch"], r2);
    }

    word.strip_accents("äöü");
    for unit in word.iter_mut().filter(|unit| [b'U', b'Y'].map(u16::from).contains(unit)) {
        *unit += u16::from(b'a' - b'A');
    }
}

fn is_vowel(letter: char) -> bool {
    "aeiouyäöü".contains(letter)
}

/// Writes `u` and `y` as capitals where they are consonants, and each umlaut as one letter.
fn spell(word: &mut Word) {
    for place in 1..word.len() {
        let is_between_vowels = is_vowel(word.at(place - 1)) && is_vowel(word.at(place + 1));
        if matches!(word.at(place), 'u' | 'y') && is_between_vowels {
            word[place] -= u16::from(b'a' - b'A');
        }
    }
    let umlauts = |piece: &str| piece.replace("ae", "ä").replace("oe", "ö").replace("ue", "ü");
    let text = String::from_utf16_lossy(word).replace('ß', "ss");
    **word = text.split("qu").map(umlauts).collect::<Vec<_>>().join("qu").encode_utf16().collect();
}

/// The place after the first consonant that follows a vowel, from `start` on.
fn region_after(word: &Word, start: usize) -> usize {
    let ends_syllable = |&place: &usize| is_vowel(word.at(place - 1)) && !is_vowel(word.at(place));
    (start + 1..word.len()).find(ends_syllable).map_or(word.len(), |place| place + 1)
}

/// The first of the suffixes that the word has, if it lies in the region that starts at `region`.
fn ending<'a>(word: &Word, suffixes: &[&'a str], region: usize) -> Option<&'a str> {
    let suffix = suffixes.iter().find(|suffix| word.ends(suffix))?;
    (word.len() - suffix.len() >= region).then_some(suffix)
}

fn drop_ending(word: &mut Word, suffixes: &[&str], region: usize) -> bool {
    ending(word, suffixes, region).is_some_and(|suffix| word.replace(0, suffix, ""))
}
