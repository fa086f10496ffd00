//! A shop's rules: `pinned`, `_name`, `hybrid`, `rescore`, and pipelines over buckets.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::{Value, json};

use super::Random;
use super::aggregations::figures;

impl Random {
    /// Adds rules to some searches. They are drawn from a source of their own, which the body seeds,
    /// so that a seed's other rows and searches do not depend on them. `is_sorted_by_url` keeps
    /// `rescore` out.
    pub(super) fn with_rules(&self, mut body: Value, is_sorted_by_url: bool) -> Value {
        let seed = BuildHasherDefault::<DefaultHasher>::default().hash_one(body.to_string());
        let mut random = Random { rng: StdRng::seed_from_u64(seed), ..*self };
        // OpenSearch has no `pinned`, and has `hybrid` only with a plugin.
        let is_free = !self.is_within_opensearch;
        if is_free && body.get("query").is_some() && random.chance(0.08) {
            body["query"] = random.pinned(body["query"].take());
        }
        match random.below(12) {
            0 if is_free && body.get("query").is_some() => {
                body["query"] = random.hybrid(body["query"].take());
            }
            1 if is_free && !is_sorted_by_url => random.add_rescorers(&mut body),
            1 | 2 if !is_free && !is_sorted_by_url => random.add_portable_rescorer(&mut body),
            _ => {}
        }
        // Rules can make two versions of a key tie. A writer that sees both is refused the page that
        // would begin between them, if its sort has `_id`.
        let gives_scores = |it: &Value| it.get("pinned").or(it.get("hybrid")).is_some();
        if (gives_scores(&body["query"]) || body.get("rescore").is_some())
            && let Some(keys) = body.get_mut("sort").and_then(Value::as_array_mut)
        {
            for key in keys.iter_mut().filter(|key| key.get("_id").is_some()) {
                *key = json!({"_score": {}});
            }
        }
        if random.chance(0.15) {
            for member in ["query", "post_filter", "rescore"] {
                body.get_mut(member).into_iter().for_each(|it| random.add_names(it, &mut 0, true));
            }
        }
        if random.chance(0.3) {
            body.get_mut("aggs").into_iter().for_each(|aggs| random.add_pipelines(aggs));
        }
        body
    }

    /// One whose `inner_hits` cannot share a name with those of the search's own query.
    fn side_query(&mut self) -> Value {
        loop {
            let query = self.query(1);
            if !query.to_string().contains("inner_hits") {
                return query;
            }
        }
    }

    fn pinned(&mut self, organic: Value) -> Value {
        let ids = self.several(0, 6, |random| {
            let n = random.below(40);
            random.key(n).to_string()
        });
        json!({"pinned": self.boosted(json!({"ids": ids, "organic": organic}))})
    }

    fn hybrid(&mut self, first: Value) -> Value {
        let queries = [vec![first], self.several(0, 2, Self::side_query)].concat();
        let depth = self.pick(&[1, 4, 30, 500]);
        let mut options = json!({"queries": queries, "pagination_depth": depth});
        self.maybe(0.2, &mut options, "filter", Self::range);
        json!({"hybrid": options})
    }

    fn add_rescorers(&mut self, body: &mut Value) {
        let rescorer = |random: &mut Self| {
            let mut options = json!({"rescore_query": random.side_query()});
            for name in ["query_weight", "rescore_query_weight"] {
                random.maybe_one_of(0.5, &mut options, name, &[0.0, 0.7, 1.2, 40.0]);
            }
            let modes = ["total", "multiply", "avg", "max", "min"];
            random.maybe_one_of(0.7, &mut options, "score_mode", &modes);
            let mut rescorer = json!({"query": options});
            random.maybe_one_of(0.8, &mut rescorer, "window_size", &[0, 1, 5, 30, 500]);
            rescorer
        };
        body["rescore"] = self.several(1, 2, rescorer).into();
        if let Some(keys) = body.get_mut("sort").and_then(Value::as_array_mut) {
            keys.insert(0, json!({"_score": {}}));
        }
    }

    /// OpenSearch sorts only the hits that it has fetched. So here the window stays ahead of the other
    /// rows, and the second scores need no rounding.
    fn add_portable_rescorer(&mut self, body: &mut Value) {
        let text = body.to_string();
        if ["sort", "collapse", "top_hits", "explain"].iter().any(|it| text.contains(it)) {
            return;
        }
        let query = json!({"range": {"stock": {"gte": self.below(9)}}});
        let options = json!({
            "rescore_query": {"constant_score": {"filter": query}},
            "query_weight": self.pick(&[1.0, 0.5]),
            "rescore_query_weight": self.pick(&[1.0, 2.0]),
            "score_mode": self.pick(&["total", "multiply", "max"]),
        });
        body["rescore"] = json!({"window_size": self.pick(&[1, 5, 30]), "query": options});
    }

    /// Names some of the queries within a value. OpenSearch tests a child's named query against its
    /// row too, where only a compound one can match. So there those are not named inside `nested`.
    fn add_names(&mut self, value: &mut Value, named: &mut usize, names_compounds: bool) {
        for item in value.as_array_mut().into_iter().flatten() {
            self.add_names(item, named, names_compounds);
        }
        for (kind, body) in value.as_object_mut().into_iter().flatten() {
            let is_unportable = kind == "nested" && self.is_within_opensearch;
            self.add_names(body, named, names_compounds && !is_unportable);
            let options = match kind.as_str() {
                "bool" | "dis_max" | "constant_score" | "pinned" if names_compounds => Some(body),
                "terms" | "exists" => Some(body),
                "term" | "match" | "range" | "prefix" | "fuzzy" | "knn" => {
                    body.as_object_mut().and_then(|it| it.values_mut().next())
                }
                _ => None,
            };
            if let Some(options) = options.filter(|it| it.is_object() && self.chance(0.6)) {
                *named += 1;
                options["_name"] = format!("{kind} {named} {}", self.below(1000)).into();
            }
        }
    }

    fn add_pipelines(&mut self, aggs: &mut Value) {
        for aggregation in aggs.as_object_mut().into_iter().flat_map(|it| it.values_mut()) {
            let has = |kinds: &[&str]| kinds.iter().any(|kind| aggregation.get(kind).is_some());
            let is_histogram = has(&["histogram", "date_histogram"]);
            let has_keys = is_histogram || has(&["terms", "multi_terms"]);
            let has_buckets = has_keys || has(&["range", "date_range", "filters", "composite"]);
            if self.is_within_opensearch {
                self.add_portable_pipelines(aggregation);
                continue;
            }
            let mut paths = [vec!["_count".to_owned()], figures(&aggregation["aggs"])].concat();
            aggregation.get_mut("aggs").into_iter().for_each(|subs| self.add_pipelines(subs));
            let mut pipelines = Vec::new();
            if is_histogram && self.chance(0.7) {
                let sum = json!({"cumulative_sum": {"buckets_path": self.pick(&paths)}});
                pipelines.push(("so_far", sum));
                paths.push("so_far".into());
            }
            if has_buckets && self.chance(0.6) {
                paths.extend(has_keys.then(|| "_key".into()));
                let key = |it: &mut Self| json!({it.pick(&paths): it.pick(&["asc", "desc"])});
                let mut options = json!({"sort": self.several(0, 2, key)});
                self.maybe_one_of(0.5, &mut options, "from", &[1, 3]);
                self.maybe_one_of(0.5, &mut options, "size", &[1, 4]);
                self.maybe_one_of(0.4, &mut options, "gap_policy", &["skip", "insert_zeros"]);
                pipelines.insert(
                    self.below(pipelines.len() + 1),
                    ("cut", json!({"bucket_sort": options})),
                );
            }
            pipelines.into_iter().for_each(|(name, it)| aggregation["aggs"][name] = it);
        }
    }

    /// Pipelines that no listed difference from OpenSearch can reach.
    fn add_portable_pipelines(&mut self, aggregation: &mut Value) {
        let is_plain = |kind| {
            let options = aggregation.get(kind);
            options.is_some_and(|it| it.get("order").or(it.get("min_doc_count")).is_none())
        };
        if is_plain("histogram") {
            aggregation["aggs"]["so_far"] = json!({"cumulative_sum": {"buckets_path": "_count"}});
        } else if is_plain("terms") {
            let mut options = json!({"from": self.below(3), "size": 1 + self.below(4)});
            self.maybe_one_of(0.5, &mut options, "sort", &[json!([{"_count": "asc"}])]);
            aggregation["aggs"]["cut"] = json!({"bucket_sort": options});
        }
    }
}
