//! Random hits by group, `multi_terms`, distributions, and filters on the values of `terms`.

use serde_json::{Value, json};

use super::Random;
use super::table::{COUNTABLE, NUMBERS};

const PATTERNS: &[&str] = &[
    "b1.*",
    "([a-zA-Z]+ )+?[bB]2.*",
    "[rR]ed|b[0-3]",
    r"b\d{2,}",
    ".*[^0e]",
    "b@1|gre+.",
    "\"b1\" ?",
    "#",
    "",
];

impl Random {
    /// Sets `include`, `exclude` or both among the options of a `terms`.
    pub(super) fn filter_terms(&mut self, options: &mut Value, field: &str) {
        if self.chance(0.25) {
            let count = 1 + self.below(4);
            options["include"] = json!({"partition": self.below(count), "num_partitions": count});
            return;
        }
        let are_patterns = matches!(field, "brand" | "colour" | "tags") && self.chance(0.5);
        for name in self.pick(&[&["include"][..], &["exclude"], &["include", "exclude"]]) {
            options[name] = match are_patterns {
                true => self.pick(PATTERNS).into(),
                false => self.several(1, 6, |random| random.term(field)).into(),
            };
        }
    }

    pub(super) fn multi_terms(&mut self, subs: &Value) -> Value {
        let terms = self.several(2, 3, |random| {
            let field = random.pick(COUNTABLE);
            random.of_field(field, true)
        });
        let mut options = json!({"terms": terms});
        self.maybe_one_of(0.7, &mut options, "size", &[1, 2, 5, 30, 1000]);
        self.maybe_one_of(0.2, &mut options, "min_doc_count", &[2, 5]);
        self.maybe(0.5, &mut options, "order", |random| random.order(subs));
        json!({"multi_terms": options})
    }

    /// The options of a `top_hits`, or of `inner_hits`.
    pub(super) fn hits_of_a_group(&mut self) -> Value {
        let mut options = json!({"_source": self.pick(&[json!(false), json!(["brand", "price"])])});
        self.maybe_one_of(0.7, &mut options, "size", &[1, 1, 2, 10]);
        self.maybe_one_of(0.15, &mut options, "from", &[1, 4]);
        self.maybe(0.6, &mut options, "sort", |random| random.several(1, 2, Self::sort_key));
        self.maybe_one_of(0.15, &mut options, "track_scores", &[true]);
        options
    }

    pub(super) fn collapse(&mut self) -> Value {
        // OpenSearch refuses the last three.
        let fields = [
            "brand", "brand", "colour", "stock", "views", "weight", "price", "listed", "sold",
            "tags",
        ];
        let fields = &fields[..if self.is_within_opensearch { 7 } else { 10 }];
        let mut options = json!({"field": self.pick(fields)});
        self.maybe(0.5, &mut options, "inner_hits", |random| {
            let mut all = random.several(1, 2, Self::hits_of_a_group);
            for (inner, name) in all.iter_mut().zip(["first", "second"]) {
                inner["name"] = name.into();
                random.maybe(
                    0.2,
                    inner,
                    "collapse",
                    |random| json!({"field": random.pick(fields)}),
                );
            }
            all
        });
        options
    }

    /// A `percentiles` or an `extended_stats`.
    pub(super) fn distribution(&mut self) -> Value {
        let field = if self.chance(0.15) { "listed" } else { self.pick(NUMBERS) };
        let mut options = self.of_field(field, true);
        if self.chance(0.4) {
            self.maybe_one_of(0.4, &mut options, "sigma", &[0.0, 1.0, 2.5]);
            return json!({"extended_stats": options});
        }
        let percents = [json!([50]), json!([100, 0, 50, 33.3]), json!(["25", "50", "99.9"])];
        self.maybe_one_of(0.7, &mut options, "percents", &percents);
        self.maybe_one_of(0.3, &mut options, "keyed", &[false]);
        json!({"percentiles": options})
    }
}
