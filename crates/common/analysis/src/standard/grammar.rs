//! The standard tokenizer's grammar, as an automaton over [classes](super::classes) of characters.
//!
//! Words follow Unicode's word boundaries (UAX #29), and emoji its sequences (UTS #51). As in
//! Lucene, a run of Thai, Lao, Khmer, Myanmar or Tai is one token, since cutting it would take a
//! dictionary, and each ideograph and hiragana is a token. The longest match wins, and then the
//! first rule.

use std::ops::Range;
use std::sync::LazyLock;

use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::util::primitives::StateID;
use regex_automata::util::start;
use regex_automata::{Anchored, MatchKind};

use super::classes::class_of;

/// The names of the rules, which are the types of their tokens.
const TYPES: [&str; 8] = [
    "<EMOJI>",
    "<NUM>",
    "<HANGUL>",
    "<KATAKANA>",
    "<ALPHANUM>",
    "<SOUTHEAST_ASIAN>",
    "<IDEOGRAPHIC>",
    "<HIRAGANA>",
];

fn rules() -> [String; TYPES.len()] {
    // Marks and format characters stay with the character before them (WB4).
    let marked = |classes: &str| format!("(?:[{classes}][xSotTzCvV]*)");
    let [letter, hebrew, digit, kana, joiner] = ["aghE", "h", "nd", "k", "u"].map(marked);
    let [in_word, in_number, apostrophe, quote] = ["lpq", "mpq", "q", "Q"].map(marked);

    let letters = format!("{letter}(?:(?:{joiner}*|{in_word}){letter})*");
    let digits = format!("{digit}(?:(?:{joiner}*|{in_number}){digit})*");
    let quoted = format!("{hebrew}(?:{apostrophe}|{quote}{hebrew})");
    let run = format!("(?:{kana}+|(?:{quoted}|{digits}|{letters})+)");

    // In an emoji, a variation selector has its own place.
    let plain = |classes: &str| format!("(?:[{classes}][xSotTzC]*)");
    let [picture, body, skin, key, keycap] = ["eEb", "b", "o", "dc", "C"].map(plain);
    let emoji = format!("(?:z*{picture}V?|(?:z*{body})?{skin})");
    [
        format!("{emoji}(?:(?:z{emoji})*|t+T)|{key}V?{keycap}|{}{{2}}", marked("f")),
        format!("{joiner}*{digits}{joiner}*"),
        format!("{}+", marked("g")),
        format!("{kana}+"),
        format!("{joiner}*{run}(?:{joiner}+{run})*{joiner}*"),
        format!("{}+", marked("sS")),
        marked("i"),
        marked("r"),
    ]
}

static AUTOMATON: LazyLock<(dense::DFA<Vec<u32>>, StateID)> = LazyLock::new(|| {
    let config = dense::Config::new().match_kind(MatchKind::All).start_kind(StartKind::Anchored);
    let automaton = dense::Builder::new().configure(config).build_many(&rules());
    let automaton = automaton.expect("the rules are valid");
    let start = automaton.start_state(&start::Config::new().anchored(Anchored::Yes));
    (automaton, start.expect("the automaton is anchored"))
});

/// The bytes and the type of each token. A token has at most `max_units` UTF-16 units: the scanner
/// looks no further, and starts afresh after the longest match that it saw.
pub fn scan(text: &str, max_units: usize) -> impl Iterator<Item = (Range<usize>, &'static str)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        loop {
            let start = end;
            let first = text[start..].chars().next()?;
            if let Some((bytes, kind)) = longest_match(&text[start..], max_units) {
                end += bytes;
                return Some((start..end, kind));
            }
            end += first.len_utf8();
        }
    })
}

fn longest_match(text: &str, max_units: usize) -> Option<(usize, &'static str)> {
    let (automaton, first_state) = &*AUTOMATON;
    let mut state = *first_state;
    let mut units = 0;
    let mut longest = None;
    for (at, c) in text.char_indices() {
        units += c.len_utf16();
        state = automaton.next_state(state, class_of(c));
        if units > max_units || automaton.is_dead_state(state) {
            break;
        }
        let ended = automaton.next_eoi_state(state);
        if automaton.is_match_state(ended) {
            longest = Some((at + c.len_utf8(), ended));
        }
    }
    let (bytes, ended) = longest?;
    let rules = (0..automaton.match_len(ended)).map(|nth| automaton.match_pattern(ended, nth));
    Some((bytes, TYPES[rules.min()?.as_usize()]))
}
