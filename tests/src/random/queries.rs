//! Random queries.

use serde_json::{Value, json};

use super::Random;
use super::table::{COUNTABLE, TEXTS};

pub(super) const MINIMUMS: &[&str] = &["0", "1", "2", "2", "-1", "60%", "-34%", "2<-1"];

/// OpenSearch takes their rules from its JDK, so none may have had its law changed lately. In the
/// Azores, midnight comes twice on one day of the year, and never on another.
pub(super) const ZONES: &[&str] = &[
    "Europe/Vilnius",
    "Atlantic/Azores",
    "Australia/Lord_Howe",
    "Asia/Kathmandu",
    "America/St_Johns",
    "-03:30",
];

/// A format in which a number is seconds.
pub(super) const IN_SECONDS: &str = "epoch_second||date_optional_time";

/// Turns the numbers among an object's members from milliseconds into seconds.
pub(super) fn to_seconds(bounds: &mut Value) {
    for bound in bounds.as_object_mut().into_iter().flat_map(|members| members.values_mut()) {
        if let Some(millis) = bound.as_i64() {
            *bound = (millis / 1000).into();
        }
    }
}

impl Random {
    /// A query with at most `depth` levels of compound ones.
    pub fn query(&mut self, depth: usize) -> Value {
        if let (Some(kind), None) = (self.vectors, self.path)
            && self.chance(0.4)
        {
            return self.knn(kind);
        }
        if self.goes_to_children(0.4) {
            return self.nested_query(depth);
        }
        if self.chance(0.05) {
            return self.geo_query();
        }
        if depth > 0 && self.chance(0.12) {
            return self.function_score(depth - 1);
        }
        match self.below(20) {
            0..=3 => return self.typed_query(),
            4 | 5 => return self.query_string(),
            6 if depth > 0 => return self.reweighted(depth - 1),
            _ => {}
        }
        match self.below(if depth == 0 { 12 } else { 20 }) {
            0..=2 => self.match_words(),
            3 => self.about_text("match_phrase", |random| json!({"query": random.words(2, 3)})),
            4 => self.multi_match(),
            5 | 6 => {
                let field = self.any_field();
                let kind = self.pick(&[("term", "value"), ("term", "value"), ("match", "query")]);
                let options = json!({kind.1: self.bound(field)});
                json!({kind.0: {field: self.boosted(options)}})
            }
            7 => {
                let field = self.any_field();
                let most = self.pick(&[3, 3, 40]);
                let values = self.several(0, most, |random| random.bound(field));
                json!({"terms": self.boosted(json!({field: values}))})
            }
            8 | 9 => self.range(),
            10 | 11 => self.rare_leaf(),
            12 => {
                let options = json!({"filter": self.query(depth - 1)});
                json!({"constant_score": self.boosted(options)})
            }
            _ => self.boolean(depth - 1),
        }
    }

    fn boolean(&mut self, depth: usize) -> Value {
        let mut options = json!({});
        for (name, share, most) in
            [("must", 0.45, 2), ("filter", 0.3, 2), ("should", 0.6, 4), ("must_not", 0.3, 2)]
        {
            let clauses = |random: &mut Self| random.several(1, most, |random| random.query(depth));
            self.maybe(share, &mut options, name, clauses);
        }
        if options.get("should").is_some() {
            self.maybe_one_of(0.3, &mut options, "minimum_should_match", MINIMUMS);
        }
        json!({"bool": self.boosted(options)})
    }

    fn match_words(&mut self) -> Value {
        self.about_text("match", |random| {
            let mut options = json!({"query": random.words(1, 4)});
            match random.below(4) {
                0 => options["operator"] = "and".into(),
                1 => options["minimum_should_match"] = random.pick(MINIMUMS).into(),
                _ => random.maybe_one_of(0.1, &mut options, "zero_terms_query", &["all"]),
            }
            options
        })
    }

    fn multi_match(&mut self) -> Value {
        let mut options = json!({"query": self.words(1, 3)});
        let fields: [&[&str]; 4] = [
            &["title^3", "notes"],
            &["*t*s^0.7", "title"],
            &["colour^2", "notes", "title"],
            &["title^3", "notes", "title^2"],
        ];
        self.maybe_one_of(0.9, &mut options, "fields", &fields);
        self.maybe_one_of(0.6, &mut options, "type", &["best_fields", "most_fields", "phrase"]);
        self.maybe_one_of(0.4, &mut options, "tie_breaker", &[0.3, 1.0]);
        self.maybe_one_of(0.2, &mut options, "operator", &["and"]);
        json!({"multi_match": self.boosted(options)})
    }

    pub(super) fn range(&mut self) -> Value {
        let field = self.any_field();
        let mut options = json!({});
        for sides in [["gt", "gte"], ["lt", "lte"]] {
            let name = self.pick(&sides);
            self.maybe(0.6, &mut options, name, |random| random.bound(field));
        }
        if field == "listed" {
            self.maybe_one_of(0.3, &mut options, "time_zone", ZONES);
            if self.chance(0.2) {
                to_seconds(&mut options);
                options["format"] = IN_SECONDS.into();
            }
        }
        json!({"range": {field: self.boosted(options)}})
    }

    fn rare_leaf(&mut self) -> Value {
        match self.below(8) {
            0 => json!({"match_all": self.boosted(json!({}))}),
            1 => json!({"match_none": {}}),
            2 | 3 => json!({"exists": {"field": self.any_field()}}),
            4 if self.path.is_none() => {
                let id = |random: &mut Self| {
                    let n = random.below(100);
                    random.key(n).to_string()
                };
                json!({"ids": {"values": self.several(0, 20, id)}})
            }
            _ => {
                let field = self.pick(&["title", "notes", "brand", "tags"]);
                let length = self.pick(&[0, 1, 2, 2, 3]);
                let term = self.term(field);
                let prefix: String = term.as_str().unwrap_or("").chars().take(length).collect();
                json!({"prefix": {field: self.boosted(json!({"value": prefix}))}})
            }
        }
    }

    pub(super) fn about_text(
        &mut self,
        kind: &str,
        options: impl FnOnce(&mut Self) -> Value,
    ) -> Value {
        let options = options(self);
        json!({kind: {self.pick(TEXTS): self.boosted(options)}})
    }

    fn any_field(&mut self) -> &'static str {
        let fields = if self.chance(0.2) { TEXTS } else { COUNTABLE };
        self.pick(fields)
    }

    pub(super) fn boosted(&mut self, mut options: Value) -> Value {
        self.maybe_one_of(0.2, &mut options, "boost", &[0.0, 0.1, 1.7, 3.0, 1000.0]);
        options
    }
}
