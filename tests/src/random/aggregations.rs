//! Random aggregations.

use serde_json::{Map, Value, json};

use super::Random;
use super::queries::{IN_SECONDS, ZONES, to_seconds};
use super::table::{COUNTABLE, NUMBERS};

const DIRECTIONS: &[&str] = &["asc", "desc"];

impl Random {
    /// The value of `aggs`, with at most `depth` levels of sub-aggregations.
    pub fn aggregations(&mut self, depth: usize) -> Value {
        let mut all = self.level(depth);
        self.maybe(0.2, &mut all, "page", |random| {
            let mut page = json!({"composite": random.composite()});
            random.maybe(0.4, &mut page, "aggs", |random| random.level(depth.saturating_sub(1)));
            page
        });
        self.maybe(
            0.1,
            &mut all,
            "whole",
            |random| json!({"global": {}, "aggs": random.level(depth.saturating_sub(1))}),
        );
        all
    }

    pub(super) fn level(&mut self, depth: usize) -> Value {
        let all = self.several(1, 3, |random| random.aggregation(depth));
        ["b", "a", "c"].into_iter().zip(all).collect()
    }

    fn aggregation(&mut self, depth: usize) -> Value {
        if self.goes_to_children(0.4) {
            return self.nested_aggregation(depth);
        }
        if self.path.is_some() && self.chance(0.25) {
            return self.reverse_nested(depth);
        }
        if self.path.is_none() && self.chance(0.07) {
            return json!({"top_hits": self.hits_of_a_group()});
        }
        if self.chance(if depth == 0 { 0.6 } else { 0.2 }) {
            return if self.chance(0.2) { self.distribution() } else { self.metric() };
        }
        let subs = if depth > 0 && self.chance(0.6) { self.level(depth - 1) } else { json!({}) };
        let mut aggregation = match self.below(12) {
            0 => json!({"filter": self.query(1)}),
            1 => json!({"filters": self.filters()}),
            2 => self.ranges(),
            3 => json!({"histogram": self.histogram(&subs, false)}),
            4 => json!({"date_histogram": self.histogram(&subs, true)}),
            5 => self.multi_terms(&subs),
            6 if self.chance(0.5) => {
                let field = self.pick(COUNTABLE);
                json!({"missing": self.of_field(field, false)})
            }
            _ => json!({"terms": self.terms(&subs)}),
        };
        aggregation["aggs"] = subs;
        self.maybe_one_of(0.05, &mut aggregation, "meta", &[json!({"note": ["é", 1.5]})]);
        aggregation
    }

    fn metric(&mut self) -> Value {
        let kind = self.pick(&["value_count", "cardinality", "sum", "min", "max", "avg", "stats"]);
        let counts = matches!(kind, "value_count" | "cardinality");
        let fields =
            if counts { COUNTABLE } else { self.pick(&[NUMBERS, NUMBERS, &["sold", "listed"]]) };
        let field = self.pick(fields);
        json!({kind: self.of_field(field, !counts)})
    }

    fn filters(&mut self) -> Value {
        let queries = self.several(1, 3, |random| random.query(1));
        let named: Value = ["z", "a\"", "m"].into_iter().zip(queries.clone()).collect();
        let mut options = json!({"filters": self.pick(&[named, queries.into()])});
        self.maybe_one_of(0.3, &mut options, "other_bucket", &[true]);
        self.maybe_one_of(0.1, &mut options, "other_bucket_key", &["rest"]);
        options
    }

    fn terms(&mut self, subs: &Value) -> Value {
        let field = self.pick(COUNTABLE);
        let mut options = self.of_field(field, true);
        self.maybe_one_of(0.7, &mut options, "size", &[1, 2, 3, 5, 30, 1_000_000]);
        if self.chance(0.25) && options["format"] != IN_SECONDS {
            self.filter_terms(&mut options, field);
        }
        self.maybe_one_of(0.25, &mut options, "min_doc_count", &[0, 0, 2, 5]);
        self.maybe(0.5, &mut options, "order", |random| random.order(subs));
        options
    }

    fn ranges(&mut self) -> Value {
        let field = self.pick(&["views", "stock", "weight", "price", "listed"]);
        let mut options = self.of_field(field, true);
        let mut ranges = self.several(1, 5, |random| {
            let mut range = json!({});
            random.maybe(0.7, &mut range, "from", |random| random.bound(field));
            random.maybe(0.7, &mut range, "to", |random| random.bound(field));
            range
        });
        if self.chance(0.3) {
            options["keyed"] = true.into();
            (0..).zip(&mut ranges).for_each(|(n, range)| range["key"] = format!("r{n}").into());
        }
        options["ranges"] = ranges.into();
        if field != "listed" || self.chance(0.5) {
            return json!({"range": options});
        }
        self.maybe_one_of(0.3, &mut options, "time_zone", ZONES);
        if options["format"] == IN_SECONDS {
            let ranges = options["ranges"].as_array_mut().into_iter().flatten();
            ranges.for_each(to_seconds);
        }
        json!({"date_range": options})
    }

    fn histogram(&mut self, subs: &Value, dates: bool) -> Value {
        let field = if dates { "listed" } else { self.pick(NUMBERS) };
        let mut options = self.of_field(field, true);
        self.set_steps(&mut options, dates);
        // With extreme values, filling the gaps would mostly pass the limit on buckets.
        let sparse_share = match (self.extreme_share > 0.0, self.is_within_opensearch) {
            (true, true) => 1.0,
            (true, false) => 0.9,
            (false, _) => 0.4,
        };
        self.maybe_one_of(sparse_share, &mut options, "min_doc_count", &[1, 1, 3]);
        let bounds = match dates {
            true => [
                json!({"min": "2026-10-01", "max": "2026-11-03"}),
                json!({"max": "2026-10-26"}),
                json!({"min": 1_792_000_000_000_i64, "max": 1_793_000_000_000_i64}),
            ],
            false => [json!({"min": -20, "max": 30.5}), json!({"min": 3}), json!({"max": 2.2})],
        };
        self.maybe_one_of(0.2, &mut options, "extended_bounds", &bounds);
        if options.get("extended_bounds").is_none() {
            self.maybe_one_of(0.2, &mut options, "hard_bounds", &bounds);
        }
        self.maybe(0.3, &mut options, "order", |random| random.order(subs));
        self.maybe_one_of(0.2, &mut options, "keyed", &[true]);
        options
    }

    fn set_steps(&mut self, options: &mut Value, dates: bool) {
        if !dates {
            options["interval"] = self.pick(&[0.7, 0.35, 2.5, 5.0, 10.0, 100.0]).into();
            return self.maybe_one_of(0.3, options, "offset", &[-1.0, 0.25, 12.0]);
        }
        if self.chance(0.6) {
            let units = ["hour", "day", "1d", "week", "month", "quarter", "1y"];
            options["calendar_interval"] = self.pick(&units).into();
        } else {
            options["fixed_interval"] = self.pick(&["90m", "7h", "1d", "30d"]).into();
        }
        self.maybe_one_of(0.5, options, "time_zone", ZONES);
        self.maybe_one_of(0.2, options, "offset", &["+6h", "-90m", "+2d"]);
    }

    fn composite(&mut self) -> Value {
        let sources = self.several(1, 3, |random| {
            let (kind, field) = match random.below(5) {
                0 => ("histogram", random.pick(NUMBERS)),
                1 => ("date_histogram", "listed"),
                _ => ("terms", random.pick(COUNTABLE)),
            };
            let mut options = json!({"field": field});
            if kind != "terms" {
                random.set_steps(&mut options, field == "listed");
            }
            if field == "listed" {
                let share = if kind == "terms" { 0.05 } else { 0.3 };
                random.maybe_one_of(share, &mut options, "format", &["date_optional_time"]);
            }
            random.maybe_one_of(0.4, &mut options, "order", DIRECTIONS);
            random.maybe_one_of(0.4, &mut options, "missing_bucket", &[true]);
            let share = if options["missing_bucket"] == true { 0.4 } else { 0.02 };
            random.maybe_one_of(share, &mut options, "missing_order", &["first", "last"]);
            json!({kind: options})
        });
        let named = ["y", "x", "z"].into_iter().zip(sources).map(|(name, it)| json!({name: it}));
        json!({"size": self.pick(&[1, 3, 10, 500]), "sources": named.collect::<Value>()})
    }

    pub(super) fn order(&mut self, subs: &Value) -> Vec<Value> {
        let mut paths = vec!["_count".to_owned(), "_key".to_owned()];
        paths.extend(figures(subs));
        self.several(1, 2, |random| json!({random.pick(&paths): random.pick(DIRECTIONS)}))
    }

    pub(super) fn of_field(&mut self, field: &str, formatted: bool) -> Value {
        let mut options = json!({"field": field});
        self.maybe(0.2, &mut options, "missing", |random| random.term(field));
        if formatted && field == "listed" {
            let formats = [
                "yyyy-MM-dd HH:mm XXX||date_optional_time||epoch_millis",
                "date_optional_time||epoch_millis",
                "basic_date_time||date_optional_time||epoch_millis",
            ];
            self.maybe_one_of(0.3, &mut options, "format", &formats);
            // Milliseconds that are read as seconds would be far beyond every value.
            if options.get("missing").is_none() && self.chance(0.05) {
                options["format"] = IN_SECONDS.into();
            }
        } else if formatted && NUMBERS.contains(&field) {
            self.maybe_one_of(0.1, &mut options, "format", &["#,##0.000"]);
        }
        options
    }
}

/// The paths to every figure of these aggregations that buckets can be ordered by.
pub(super) fn figures(subs: &Value) -> Vec<String> {
    let mut paths = Vec::new();
    for (name, sub) in subs.as_object().into_iter().flat_map(Map::iter) {
        if sub.get("stats").is_some() {
            paths.extend(["count", "min", "max", "avg", "sum"].map(|it| format!("{name}.{it}")));
        } else if sub.get("extended_stats").is_some() {
            paths.extend(["max", "variance", "std_upper"].map(|it| format!("{name}.{it}")));
        } else if sub.get("percentiles").is_some() {
            paths.push(format!("{name}[50.0]"));
        } else if ["filter", "missing", "nested", "reverse_nested"]
            .iter()
            .any(|it| sub.get(it).is_some())
        {
            paths.push(name.clone());
            paths.extend(figures(&sub["aggs"]).iter().map(|path| format!("{name}>{path}")));
        } else if sub.get("aggs").or(sub.get("top_hits")).is_none() {
            paths.push(name.clone());
        }
    }
    paths
}
