//! Random queries for text as people type it: with typos, unfinished, out of order, or as patterns.
//!
//! Most words and keywords differ in a digit or two, and `max_expansions` is often small. So the terms
//! of invisible rows would often take the place of visible ones, or change their idf.

use serde_json::{Value, json};

use super::Random;
use super::queries::MINIMUMS;

const STRINGS: &[&str] = &["title", "title", "notes", "brand", "colour", "tags"];
const FUZZINESS: &[&str] = &["AUTO", "AUTO", "AUTO:2,4", "0", "1", "2"];
const MAX_EXPANSIONS: &[u32] = &[1, 2, 3, 8];

impl Random {
    pub(super) fn typed_query(&mut self) -> Value {
        let query = self.any_typed_query();
        // Lucene merges nested disjunctions, and a term that two of them share then has the idf of
        // either. A boost keeps them apart.
        if self.is_within_opensearch {
            json!({"bool": {"must": query, "boost": 1.1}})
        } else {
            query
        }
    }

    fn any_typed_query(&mut self) -> Value {
        match self.below(10) {
            0 | 1 => self.about_text("match", |random| random.typed_words(1.0)),
            2 => self.about_text("match_bool_prefix", |random| random.typed_words(0.3)),
            3 => self.about_text(
                "match_phrase",
                |random| json!({"query": random.words(2, 4), "slop": random.pick(&[1, 2, 3, 10])}),
            ),
            4 => self.about_text("match_phrase_prefix", Self::unfinished_phrase),
            5 => self.fuzzy(),
            6 | 7 => self.typed_in_many_fields(),
            _ => self.pattern(),
        }
    }

    /// A `dis_max` or a `boosting` of queries with at most `depth` levels.
    pub(super) fn reweighted(&mut self, depth: usize) -> Value {
        if self.chance(0.5) {
            let mut options = json!({"queries": self.several(1, 3, |random| random.query(depth))});
            self.maybe_one_of(0.6, &mut options, "tie_breaker", &[0.3, 1.0]);
            return json!({"dis_max": self.boosted(options)});
        }
        let options = json!({
            "positive": self.query(depth.min(1)),
            "negative": self.query(0),
            "negative_boost": self.pick(&[0.0, 0.2, 0.5, 1.0, 3.0]),
        });
        json!({"boosting": self.boosted(options)})
    }

    /// A text that may have one character dropped, added, changed or swapped with the next.
    pub fn misspell(&mut self, text: &str) -> String {
        let mut characters = Vec::from_iter(text.chars());
        let at = self.below(characters.len() + 1);
        let other = self.pick(&['1', '2', 'e', 'é', '京']);
        match self.below(6) {
            0 => characters.insert(at, other),
            1 if at < characters.len() && characters.len() > 1 => _ = characters.remove(at),
            2 if at < characters.len() => characters[at] = other,
            3 if at + 1 < characters.len() => characters.swap(at, at + 1),
            _ => {}
        }
        characters.into_iter().collect()
    }

    /// A text that may lack its last few characters.
    pub fn cut_short(&mut self, text: &str) -> String {
        text.chars().take(text.chars().count().saturating_sub(self.below(3)).max(1)).collect()
    }

    fn typed_words(&mut self, fuzzy_share: f64) -> Value {
        let words = self.words(1, 3);
        let mut options = json!({"query": self.cut_short(&words)});
        if self.chance(fuzzy_share) {
            options = json!({"query": self.misspell(&words), "fuzziness": self.pick(FUZZINESS)});
            self.tune_fuzziness(&mut options, "fuzzy_transpositions");
        }
        let may_share_terms = self.is_within_opensearch
            && options.get("fuzziness").is_some()
            && options["max_expansions"] != 1;
        self.maybe_one_of(
            if may_share_terms { 1.0 } else { 0.3 },
            &mut options,
            "operator",
            &["and"],
        );
        self.maybe_one_of(0.2, &mut options, "minimum_should_match", MINIMUMS);
        options
    }

    fn tune_fuzziness(&mut self, options: &mut Value, transpositions: &str) {
        self.maybe_one_of(0.7, options, "max_expansions", MAX_EXPANSIONS);
        self.maybe_one_of(0.3, options, "prefix_length", &[1, 2, 9]);
        self.maybe_one_of(0.2, options, transpositions, &[false]);
    }

    fn unfinished_phrase(&mut self) -> Value {
        let words = self.words(1, 3);
        let mut options = json!({"query": self.cut_short(&words)});
        self.maybe_one_of(0.6, &mut options, "max_expansions", MAX_EXPANSIONS);
        self.maybe_one_of(0.3, &mut options, "slop", &[1, 2, 5]);
        options
    }

    fn fuzzy(&mut self) -> Value {
        let (field, word) = self.any_string();
        let mut options = json!({"value": self.misspell(&word)});
        self.maybe_one_of(0.7, &mut options, "fuzziness", FUZZINESS);
        self.tune_fuzziness(&mut options, "transpositions");
        json!({"fuzzy": {field: self.boosted(options)}})
    }

    fn typed_in_many_fields(&mut self) -> Value {
        let fields: [&[&str]; 5] = [
            &["title^3", "notes"],
            &["tit*", "no*^0.5"],
            &["title", "notes^2", "colour"],
            &["title", "brand^2", "tags"],
            &["*"],
        ];
        let (kind, mut options, choices) = match self.below(5) {
            0 => (self.pick(&["best_fields", "most_fields"]), self.typed_words(1.0), 5),
            1 => ("bool_prefix", self.typed_words(0.3), 4),
            2 => ("phrase_prefix", self.unfinished_phrase(), 2),
            _ => ("cross_fields", self.typed_words(0.0), 4),
        };
        options["type"] = kind.into();
        options["fields"] = self.pick(&fields[..choices]).into();
        self.maybe_one_of(0.4, &mut options, "tie_breaker", &[0.3, 1.0]);
        json!({"multi_match": self.boosted(options)})
    }

    fn pattern(&mut self) -> Value {
        let (field, word) = self.any_string();
        let kind = self.pick(&["wildcard", "wildcard", "regexp", "regexp", "prefix", "term"]);
        let value = match kind {
            "wildcard" => self.blur(&word, &["*", "*", "?"]),
            "regexp" => self.several(1, 2, |random| random.regexp(&word)).join("&"),
            "prefix" => self.cut_short(&word),
            _ => word,
        };
        let mut options = json!({"value": value});
        if kind != "regexp" && (kind != "wildcard" || self.chance(0.3)) {
            options = json!({"value": value.to_ascii_uppercase(), "case_insensitive": true});
        }
        json!({kind: {field: self.boosted(options)}})
    }

    pub(super) fn regexp(&mut self, word: &str) -> String {
        self.blur(
            word,
            &[".", ".*", "[a-e1-3]+", "[^r2]", "(o|1|é)?", r"\d{1,2}", "\"e\"", "@", "(#|.)"],
        )
    }

    /// A word with operators in place of some characters.
    pub(super) fn blur(&mut self, word: &str, operators: &[&str]) -> String {
        let piece = |character: char| match self.chance(0.35) {
            true => self.pick(operators).to_owned(),
            false if character.is_alphanumeric() => character.into(),
            false => format!("\\{character}"),
        };
        word.chars().map(piece).collect()
    }

    /// A field with terms, and one that it could have, which is not empty.
    fn any_string(&mut self) -> (&'static str, String) {
        let field = self.pick(STRINGS);
        (field, self.term(field).as_str().filter(|it| !it.is_empty()).unwrap_or("b").to_owned())
    }
}
