//! Random texts, and random analysers for them.

use serde_json::{Value, json};
use snapdex_tests::random::Random;

pub const ANALYZERS: &str = "standard simple whitespace keyword stop pattern snowball arabic \
    armenian basque catalan cjk danish dutch english estonian finnish french german hungarian \
    italian lithuanian norwegian portuguese romanian russian spanish swedish turkish";

/// Few enough that searches find them side by side.
pub const COMMON_WORDS: &str = "the of a ny New york city usa united states boots boot running Wi-Fi \
    wifi tv big screen Café cafe dog's PowerShot500 3.30mm & 東京都 <b>";

/// Words of many scripts and languages, and ones that have been hard to cut.
pub const RARE_WORDS: &str = "แมว น้ำแข็ง ๑๒ ພາສາລາວ ភាសាខ្មែរ မြန်မာ ᥖᥭᥰ ᦅᧄᦺᦑ 한국어 カメラ ｶﾞｷ ねこ ＡＢ１ \
    👍🏽 👩‍👩‍👧 🇹🇭 #️⃣ ★ ™ 𝐚b1 צה\"ל ٣٤ والكتابات مُدرسة किताब ΟΔΟΣ İI ² ª ß Straße Häuser Aepfel \
    Betriebssystem Freundlichkeit l'été qu'avions chevaux finissement dell'acqua ragazzi luces \
    corações professora красными ёлками kirjoissa husene böckerna házakban kitapları'nda țările \
    kinderen fiets generously relational ponies hopping O'Neil's 1,5 3.14 1-2-3 a-1-b _x_ -- /a/b a&b";

const MARKUP: &str = "<b>|</b>|<p>|</P >|<br/>|<a href=\"x>y\">|<!-- c -->|<script>x<y</script>|\
    &amp;|&nbsp;|&eacute;|&#x1F44D;|&bad;|<|<3|<!DOCTYPE html>|<![CDATA[a<b>]]>|<?xml a?>";

/// Single characters that the standard tokenizer's rules name.
const CHARACTERS: &str =
    "aZ1#_.,:;'\" אבก่ລកカー゛ね東한\u{301}\u{200d}\u{ad}\u{fe0e}\u{fe0f}\u{20e3}👍🏽☝🇹ℹ©";

const PATTERNS: [&str; 9] = [
    r"(\W+)",
    r"(\d+)",
    r"([aeiou])",
    r"^(\w)",
    r"(\p{L})(\p{Lu})",
    r"([^\w&]+)",
    r"(\p{Punct})",
    r"([\s\-_])",
    r"(\d+\.\d*[1-9])0+(?=\D|$)",
];

const NAMED_FILTERS: &str = "lowercase lowercase uppercase asciifolding cjk_width decimal_digit \
    german_normalization apostrophe reverse trim stop stop unique remove_duplicates stemmer snowball \
    porter_stem keyword_repeat ngram edge_ngram shingle cjk_bigram word_delimiter \
    word_delimiter_graph";

const STEMMERS: &str = "english porter2 minimal_english possessive_english french light_french \
    minimal_french german light_german italian light_italian spanish light_spanish portuguese \
    light_portuguese irish arabic";

const DELIMITER_FLAGS: &str = "generate_word_parts generate_number_parts catenate_words \
    catenate_numbers catenate_all preserve_original split_on_case_change split_on_numerics \
    stem_english_possessive";

pub const SYNONYMS: [&str; 6] = [
    "ny, new york",
    "usa, united states",
    "tv => big screen, telly",
    "new york city => nyc",
    "boots, shoes",
    "wifi, wi fi",
];

pub fn one_of(names: &'static str, random: &mut Random) -> &'static str {
    random.pick(&Vec::from_iter(names.split_whitespace()))
}

/// Up to `most` of these words.
pub fn words(words: &'static str, most: usize, random: &mut Random) -> String {
    Vec::from_iter((0..=random.below(most)).map(|_| one_of(words, random))).join(" ")
}

/// A text of anything, for `_analyze`.
pub fn text(random: &mut Random) -> String {
    let piece = |random: &mut Random| match random.below(10) {
        0 => random.pick(&Vec::from_iter(MARKUP.split('|'))).to_owned(),
        1 => (0..6).map(|_| random.pick(&Vec::from_iter(CHARACTERS.chars()))).collect(),
        2..6 => words(COMMON_WORDS, 3, random),
        _ => words(RARE_WORDS, 2, random),
    };
    (0..random.below(7))
        .map(|_| piece(random) + random.pick(&["", " ", " ", " ", ", ", "-"]))
        .collect()
}

/// The `char_filter`, `tokenizer` and `filter` of any analyser.
pub fn analyzer(random: &mut Random) -> Value {
    let char_filters = Vec::from_iter((0..random.pick(&[0, 0, 1, 2])).map(|_| char_filter(random)));
    let filters = Vec::from_iter((0..random.below(4)).map(|_| filter(random)));
    json!({"char_filter": char_filters, "tokenizer": tokenizer(random), "filter": filters})
}

fn char_filter(random: &mut Random) -> Value {
    match random.below(4) {
        0 => json!({"type": "mapping", "mappings": ["&=> and ", "ß=>ss", "- => \\u0020", "New=>"]}),
        1 => replacement(random),
        _ => json!("html_strip"),
    }
}

fn replacement(random: &mut Random) -> Value {
    let replacement = random.pick(&["", "_", "$0$0", " $1 "]);
    json!({"type": "pattern_replace", "pattern": random.pick(&PATTERNS), "replacement": replacement})
}

fn tokenizer(random: &mut Random) -> Value {
    match random.below(12) {
        0 => {
            let mut grams = grams(random);
            grams["token_chars"] = json!(["letter", one_of("digit punctuation symbol", random)]);
            grams
        }
        1 => {
            json!({"type": "pattern", "pattern": random.pick(&PATTERNS), "group": random.pick(&[-1, 0])})
        }
        2 => json!({"type": "char_group", "tokenize_on_chars": ["whitespace", "-", "digit"]}),
        3 => json!(one_of("keyword letter lowercase", random)),
        _ => json!(one_of("standard whitespace", random)),
    }
}

fn grams(random: &mut Random) -> Value {
    let least = 1 + random.below(3);
    json!({"type": one_of("ngram edge_ngram", random), "min_gram": least, "max_gram": least + random.below(2)})
}

fn with_flags(mut part: Value, flags: &'static str, random: &mut Random) -> Value {
    for flag in flags.split_whitespace() {
        if random.chance(0.5) {
            part[flag] = random.chance(0.5).into();
        }
    }
    part
}

fn filter(random: &mut Random) -> Value {
    let (filter, flags) = match random.below(24) {
        0 => (json!({"type": "asciifolding"}), "preserve_original"),
        1 => (json!({"type": "length", "min": 2, "max": 5}), ""),
        2 => (json!({"type": "stop", "stopwords": ["_french_", "NEW"]}), "ignore_case"),
        3 => (json!({"type": "keyword_marker", "keywords": ["running"]}), "ignore_case"),
        4 => (json!({"type": "elision", "articles": ["L", "o"]}), "articles_case"),
        5 => (replacement(random), "all"),
        6 => (grams(random), "preserve_original"),
        7 => {
            let least = 2 + random.below(2);
            let sizes =
                json!({"type": "shingle", "min_shingle_size": least, "max_shingle_size": 3});
            (sizes, "output_unigrams output_unigrams_if_no_shingles")
        }
        8 => (json!({"type": "cjk_bigram"}), "output_unigrams"),
        9 => (json!({"type": "word_delimiter"}), DELIMITER_FLAGS),
        10 => (json!({"type": "word_delimiter_graph"}), DELIMITER_FLAGS),
        11 | 12 => {
            let kind = one_of("synonym synonym_graph", random);
            (json!({"type": kind, "synonyms": SYNONYMS, "lenient": true}), "expand")
        }
        13 => {
            let patterns = [random.pick(&PATTERNS), random.pick(&PATTERNS)];
            (json!({"type": "pattern_capture", "patterns": patterns}), "preserve_original")
        }
        14 | 15 => (json!({"type": "stemmer", "language": one_of(STEMMERS, random)}), ""),
        _ => return json!(one_of(NAMED_FILTERS, random)),
    };
    with_flags(filter, flags, random)
}
