//! Random `query_string` and `simple_query_string` queries.

use serde_json::{Value, json};

use super::Random;
use super::queries::MINIMUMS;

const FIELDS: [&[&str]; 4] = [&["title"], &["notes"], &["title^2", "notes"], &["tit*", "colour^3"]];

impl Random {
    pub(super) fn query_string(&mut self) -> Value {
        let is_simple = self.chance(0.5);
        let text = if is_simple { self.simple_text() } else { self.classic_text(2) };
        // In OpenSearch, a term that two words expand to has the idf of either.
        let expansions = if self.is_within_opensearch { 1 } else { self.pick(&[1, 3, 8]) };
        let mut options = json!({"query": text, "fuzzy_max_expansions": expansions});
        self.maybe_one_of(0.9, &mut options, "fields", &FIELDS);
        self.maybe_one_of(0.3, &mut options, "default_operator", &["AND"]);
        self.maybe_one_of(0.15, &mut options, "minimum_should_match", MINIMUMS);
        self.maybe_one_of(0.1, &mut options, "fuzzy_prefix_length", &[1]);
        if options.get("fields").is_some() {
            self.maybe_one_of(0.2, &mut options, "analyze_wildcard", &[true]);
        }
        if is_simple {
            let flags = ["NONE", "AND|OR|PREFIX", "PHRASE|SLOP|WHITESPACE|NOT", "FUZZY|PRECEDENCE"];
            self.maybe_one_of(0.2, &mut options, "flags", &flags);
            return json!({"simple_query_string": self.boosted(options)});
        }
        if options.get("fields").is_none() {
            self.maybe_one_of(0.5, &mut options, "default_field", &["title", "*"]);
        }
        self.maybe_one_of(0.2, &mut options, "type", &["most_fields", "cross_fields", "phrase"]);
        self.maybe_one_of(0.2, &mut options, "tie_breaker", &[0.4]);
        self.maybe_one_of(0.1, &mut options, "phrase_slop", &[2]);
        self.maybe_one_of(0.1, &mut options, "fuzziness", &[1]);
        json!({"query_string": self.boosted(options)})
    }

    /// Words among operators, which often make no sense.
    fn simple_text(&mut self) -> String {
        let before = ["", "", "", "", "", "-", "+", "| ", "(", "\"", "-(", "\\"];
        let after =
            [" ", " ", " ", " ", "", "* ", "~ ", "~1 ", ") ", "\" ", "\"~2 ", "+", "|", "~x "];
        let word = |random: &mut Self| {
            [random.pick(&before), &random.words(1, 1), random.pick(&after)].concat()
        };
        self.several(1, 4, word).concat()
    }

    fn classic_text(&mut self, depth: usize) -> String {
        let mut text = self.classic_clause(depth);
        for _ in 0..self.below(2 + depth) {
            text += self.pick(&[" ", " ", " ", " AND ", " OR ", " && ", " || ", " - "]);
            text += &self.classic_clause(depth);
        }
        text
    }

    fn classic_clause(&mut self, depth: usize) -> String {
        let word = self.words(1, 1);
        let escaped = word.replace('-', "\\-");
        let modifier = self.pick(&["", "", "", "", "+", "-", "NOT "]);
        let operand = match self.below(16) {
            0 if depth > 0 => format!("({})", self.classic_text(depth - 1)),
            1 => format!("\"{}\"{}", self.words(1, 3), self.pick(&["", "~2"])),
            2 => format!("{escaped}{}", self.pick(&["~", "~1", "~0"])),
            3 => self.cut_short(&word).replace('-', "\\-") + "*",
            4 => self.blur(&word, &["*", "?"]),
            5 => format!("/{}/", self.regexp(&word)),
            6 | 7 => return format!("{modifier}{}", self.pick(CLAUSES_OF_OTHER_FIELDS)),
            8 | 9 => escaped,
            _ => return escaped,
        };
        let field = self.pick(&["", "", "", "title:", "notes:", "no\\*:", "colour:"]);
        format!("{modifier}{field}{operand}{}", self.pick(&["", "", "", "^2", "^0.5"]))
    }
}

const CLAUSES_OF_OTHER_FIELDS: &[&str] = &[
    "stock:[2 TO 6}",
    "stock:>=5",
    "stock:(1 OR 2)",
    "price:<0.35",
    "brand:{b1 TO *]",
    "title:[A TO \"S\"]",
    "sold:true",
    "listed:2026-10-25",
    "listed:[2026-10-24 TO 2026-10-25]",
    "_exists_:brand",
    "tags:*",
    "*:*",
    "_id:1",
];
