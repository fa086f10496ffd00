//! Whole search bodies, and the pages that follow them.

use serde_json::{Value, json};

use super::Random;
use super::table::COUNTABLE;

impl Random {
    /// The body of a search. It never depends on the time.
    pub fn search(&mut self) -> Value {
        let body = self.search_without_rules();
        self.with_rules(body, false)
    }

    /// The same, without `hybrid` and the like, so that its query may stand anywhere.
    pub fn search_without_rules(&mut self) -> Value {
        let mut body = json!({});
        let depth = self.below(4);
        self.maybe(0.8, &mut body, "query", |random| random.query(depth));
        self.maybe(0.2, &mut body, "post_filter", |random| random.query(1));
        self.maybe_one_of(0.7, &mut body, "size", &[0, 1, 3, 20, 200]);
        self.maybe(0.1, &mut body, "suggest", |random| {
            let text = random.words(1, 3);
            json!({"s": random.suggestion(&text, &["title", "notes", "notes", "colour"])})
        });
        self.maybe_one_of(0.08, &mut body, "min_score", &[0.21, 0.93, 1.57, 4.3]);
        self.maybe_one_of(0.15, &mut body, "from", &[1, 7, 150]);
        self.maybe(0.5, &mut body, "sort", |random| random.several(1, 3, Self::sort_key));
        self.maybe_one_of(0.1, &mut body, "track_scores", &[true]);
        self.maybe_one_of(0.05, &mut body, "explain", &[true]);
        self.maybe(0.12, &mut body, "collapse", Self::collapse);
        let sources = [json!(false), json!(["t*", "price"]), json!({"excludes": ["notes"]})];
        self.maybe_one_of(0.6, &mut body, "_source", &sources);
        self.add_hit_members(&mut body);
        let highlighted = ["title", "notes", "tags", "*"];
        self.maybe(0.15, &mut body, "highlight", |random| random.highlight(&highlighted));
        let depth = self.below(3);
        self.maybe(0.65, &mut body, "aggs", |random| random.aggregations(depth));
        body
    }

    /// A search whose options are divided between a URL's parameters and the body, or are in both.
    pub fn search_with_parameters(&mut self) -> (String, Value) {
        let choices: [(&str, &[&str]); 8] = [
            ("size", &["0", "2", "50"]),
            ("from", &["0", "3"]),
            ("sort", &["price:desc", "stock,brand:asc", "_score", "_score:asc,views", "tags:desc"]),
            ("_source", &["true", "false", "", "t*,price"]),
            ("_source_includes", &["brand", "*o*,listed"]),
            ("_source_excludes", &["title", "t*,notes"]),
            ("track_scores", &["true", "false", ""]),
            ("typed_keys", &["true", "false", ""]),
        ];
        let share = self.pick(&[0.0, 0.3]);
        let mut parameters = Vec::new();
        for (name, values) in choices {
            if self.chance(share) {
                parameters.push(format!("{name}={}", self.pick(values)));
            }
        }
        let body = self.search_without_rules();
        let is_sorted = parameters.iter().any(|it| it.starts_with("sort="));
        (parameters.join("&"), self.with_rules(body, is_sorted))
    }

    pub(super) fn sort_key(&mut self) -> Value {
        let mut options = json!({});
        self.maybe_one_of(0.7, &mut options, "order", &["asc", "desc"]);
        if self.goes_to_children(0.4) {
            return self.nested_sort(options);
        }
        if self.chance(0.08) {
            return self.distance_sort(options);
        }
        if self.chance(0.3) {
            return json!({self.pick(&["_score", "_id"]): options});
        }
        if self.chance(0.05) {
            options["unmapped_type"] = "keyword".into();
            return json!({"unmapped": options});
        }
        let field = self.pick(COUNTABLE);
        self.maybe(0.3, &mut options, "missing", |random| {
            let choices = ["_first".into(), "_last".into(), random.term(field)];
            random.pick(&choices)
        });
        self.maybe_one_of(0.2, &mut options, "mode", &["min", "max"]);
        if field == "listed" {
            self.maybe_one_of(0.1, &mut options, "format", &["date_optional_time||epoch_millis"]);
        }
        json!({field: options})
    }
}

/// The search that goes on after a response's last hit and last composite bucket, if it has either.
pub fn next_page(body: &Value, response: &Value) -> Option<Value> {
    let last_hit = response["hits"]["hits"].as_array()?.last().and_then(|hit| hit.get("sort"));
    let last_hit = last_hit.filter(|_| body.get("collapse").is_none());
    let last_bucket = response.pointer("/aggregations/page/after_key");
    last_hit.or(last_bucket)?;
    let mut next = body.clone();
    if let Some(values) = last_hit {
        next["from"] = 0.into();
        next["search_after"] = values.clone();
    }
    if let Some(key) = last_bucket {
        next["aggs"]["page"]["composite"]["after"] = key.clone();
    }
    Some(next)
}

#[test]
fn every_search_is_valid() {
    use snapdex_query::{Body, Request};
    for seed in 0..100 {
        let mut random = Random::new(seed);
        let mapping = random.mapping();
        assert!((0..100).all(|n| mapping.fits(&random.row(n))));
        for body in (0..100).map(|_| random.search().to_string()) {
            if let Err(error) = Request::parse(&Body::parse(&body).unwrap(), &mapping, 0) {
                panic!("{error}: {body}");
            }
        }
    }
}
