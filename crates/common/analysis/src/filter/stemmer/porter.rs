//! Porter's stemmer ("An algorithm for suffix stripping", 1980), with the three changes that its
//! author made later: `bli` for `abli`, `logi`, and short words left alone. Snowball's `porter`
//! lacks those, and Lucene's has them.

use super::word::Word;

const STEP_2: &[(&str, &str)] = &[
    ("ational", "ate"),
    ("tional", "tion"),
    ("enci", "ence"),
    ("anci", "ance"),
    ("izer", "ize"),
    ("bli", "ble"),
    ("alli", "al"),
    ("entli", "ent"),
    ("eli", "e"),
    ("ousli", "ous"),
    ("ization", "ize"),
    ("ation", "ate"),
    ("ator", "ate"),
    ("alism", "al"),
    ("iveness", "ive"),
    ("fulness", "ful"),
    ("ousness", "ous"),
    ("aliti", "al"),
    ("iviti", "ive"),
    ("biliti", "ble"),
    ("logi", "log"),
];

const STEP_3: &[(&str, &str)] = &[
    ("icate", "ic"),
    ("ative", ""),
    ("alize", "al"),
    ("iciti", "ic"),
    ("ical", "ic"),
    ("ful", ""),
    ("ness", ""),
];

const STEP_4: &[&str] = &[
    "al", "ance", "ence", "er", "ic", "able", "ible", "ant", "ement", "ment", "ent", "ion", "ou",
    "ism", "ate", "iti", "ous", "ive", "ize",
];

pub fn stem(word: &mut Word) {
    if word.len() <= 2 {
        return;
    }
    word.replace_first(&[(0, "sses", "ss"), (0, "ies", "i"), (0, "ss", "ss"), (0, "s", "")]);
    drop_participle(word);
    if word.ends("y") && has_vowel(word, 1) {
        word.replace(0, "y", "i");
    }
    for step in [STEP_2, STEP_3] {
        let rule = step.iter().find(|(suffix, _)| word.ends(suffix));
        if let Some((suffix, with)) = rule.filter(|(suffix, _)| measure(word, suffix.len()) > 0) {
            word.replace(0, suffix, with);
        }
    }
    if let Some(&suffix) = STEP_4.iter().find(|suffix| word.ends(suffix))
        && (suffix != "ion" || matches!(word.back(4), 's' | 't'))
        && measure(word, suffix.len()) > 1
    {
        word.replace(0, suffix, "");
    }
    if word.ends("e") && measure(word, 1) > usize::from(ends_short(word, 1)) {
        word.pop();
    }
    if word.ends("ll") && measure(word, 0) > 1 {
        word.pop();
    }
}

fn drop_participle(word: &mut Word) {
    if word.ends("eed") {
        if measure(word, 3) > 0 {
            word.pop();
        }
        return;
    }
    let has = |suffix: &&str| word.ends(suffix) && has_vowel(word, suffix.len());
    let Some(suffix) = ["ed", "ing"].into_iter().find(has) else { return };
    word.replace(0, suffix, "");
    let is_doubled = word.back(1) == word.back(2) && word.back(1) != '\0';
    if word.ends("at") || word.ends("bl") || word.ends("iz") {
        word.replace(0, "", "e");
    } else if is_doubled && vowels(word, 0).last() == Some(false) {
        if !matches!(word.back(1), 'l' | 's' | 'z') {
            word.pop();
        }
    } else if measure(word, 0) == 1 && ends_short(word, 0) {
        word.replace(0, "", "e");
    }
}

/// Whether each letter before the last `suffix` is a vowel. A `y` is one after a consonant.
fn vowels(word: &Word, suffix: usize) -> impl Iterator<Item = bool> {
    (0..word.len() - suffix).scan(true, |is_vowel, place| {
        let letter = word.at(place);
        *is_vowel = matches!(letter, 'a' | 'e' | 'i' | 'o' | 'u') || (letter == 'y' && !*is_vowel);
        Some(*is_vowel)
    })
}

fn has_vowel(word: &Word, suffix: usize) -> bool {
    vowels(word, suffix).any(|is_vowel| is_vowel)
}

/// How often a consonant follows a vowel.
fn measure(word: &Word, suffix: usize) -> usize {
    let mut last = false;
    vowels(word, suffix)
        .filter(|&is_vowel| std::mem::replace(&mut last, is_vowel) && !is_vowel)
        .count()
}

/// Whether the stem ends in a consonant, a vowel, and a consonant other than `w`, `x` and `y`.
fn ends_short(word: &Word, suffix: usize) -> bool {
    let last_three = vowels(word, suffix).skip((word.len() - suffix).saturating_sub(3));
    last_three.eq([false, true, false]) && !matches!(word.back(suffix + 1), 'w' | 'x' | 'y')
}
