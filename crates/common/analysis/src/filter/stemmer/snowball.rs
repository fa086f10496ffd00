//! Snowball's stemmers.

use std::borrow::Cow;

use tantivy_stemmers::algorithms as snowball;

use super::word::Word;
use super::{german, stemming};
use crate::Result;
use crate::filter::Filter;

/// `name` is in lower case, and `given` is as the user wrote it.
pub fn filter(name: &str, given: &str) -> Result<Filter> {
    let stem: fn(&str) -> Cow<str> = match name {
        "armenian" => snowball::armenian_mkrtchyan,
        "basque" => snowball::basque,
        "catalan" => snowball::catalan,
        "danish" => snowball::danish,
        "dutch" => dutch,
        "english" => snowball::english_porter_2,
        "estonian" => snowball::estonian_freienthal,
        "finnish" => snowball::finnish,
        "french" => snowball::french,
        "german" | "german2" => return Ok(stemming(|term| Word::change(term, german::stem))),
        "hungarian" => snowball::hungarian,
        "irish" => snowball::irish_gaelic,
        "italian" => snowball::italian,
        "lithuanian" => snowball::lithuanian_jocas,
        "norwegian" => snowball::norwegian_bokmal,
        "porter" => snowball::english_porter,
        "portuguese" => snowball::portuguese,
        "romanian" => snowball::romanian,
        "russian" => snowball::russian,
        "spanish" => snowball::spanish,
        "swedish" => snowball::swedish,
        "turkish" => snowball::turkish_cilden,
        _ => refuse!("the stemmer [{given}] is not supported"),
    };
    Ok(stemming(move |term| {
        // Each change that a stemmer makes copies the word, so a long one takes quadratic time.
        if term.len() <= MAX_STEMMED_BYTES
            && let Cow::Owned(stem) = stem(term)
        {
            *term = stem;
        }
    }))
}

/// Lucene refuses a longer term.
const MAX_STEMMED_BYTES: usize = 32_766;

/// The algorithm keeps three letters of a word, but in Rust it counts bytes. That matters if a word
/// starts with a vowel and a consonant, so an ASCII letter stands in for either.
fn dutch(word: &str) -> Cow<'_, str> {
    // The algorithm itself takes the accents off the other vowels.
    let stand_in = |(place, c): (usize, char)| match place {
        0 if c == 'è' => Some('o'),
        1 if !c.is_ascii() && !"äëïöüáéíóúè".contains(c) => Some('Q'),
        _ => None,
    };
    let letters = || word.chars().enumerate();
    if letters().take(2).all(|letter| stand_in(letter).is_none()) {
        return snowball::dutch(word);
    }
    let masked: String = letters().map(|letter| stand_in(letter).unwrap_or(letter.1)).collect();
    let unmasked = |(c, letter): (char, (usize, char))| stand_in(letter).map_or(c, |_| letter.1);
    snowball::dutch(&masked).chars().zip(letters()).map(unmasked).collect()
}
