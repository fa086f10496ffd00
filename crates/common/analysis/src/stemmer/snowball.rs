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

/// The algorithm keeps three letters of a word, but in Rust it counts bytes. So an ASCII letter of
/// the same class stands in for a longer one among the first two.
fn dutch(word: &str) -> Cow<'_, str> {
    let head: Vec<char> = word.chars().take(2).collect();
    if head.iter().all(char::is_ascii) {
        return snowball::dutch(word);
    }
    // The algorithm itself takes the accents off these.
    let stand_in = |c: char| match c {
        'è' => Some('o'),
        _ => (!c.is_ascii() && !"äëïöüáéíóú".contains(c)).then_some('Q'),
    };
    let masked = head.iter().map(|&c| stand_in(c).unwrap_or(c)).chain(word.chars().skip(2));
    let masked: String = masked.collect();
    let original =
        |(place, c)| head.get(place).copied().filter(|&it| stand_in(it).is_some()).unwrap_or(c);
    snowball::dutch(&masked).chars().enumerate().map(original).collect()
}
