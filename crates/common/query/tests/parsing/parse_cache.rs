//! Caching the aggregations of one body never changes how another body is parsed.

use proptest::prelude::*;
use proptest::sample::select;
use snapdex_query::limits::MAX_CLAUSES;
use snapdex_query::{AggregationParseCache, Body, Request};

use crate::{NOW_MICROS, define};

const MAPPINGS: [&str; 3] = [
    r#""stock": {"type": "integer"}, "listed": {"type": "date"}"#,
    r#""listed": {"type": "date"}, "stock": {"type": "integer"}"#,
    r#""stock": {"type": "integer"}"#,
];
const AGGS: [&str; 8] = [
    r#""aggs": {"a": {"terms": {"field": "stock"}}}"#,
    r#""aggregations": {"a": {"terms": {"field": "stock"}}}"#,
    r#""aggs": {"a": {"max": {"field": "listed"}}}"#,
    r#""aggs": {"a": {"filter": {"range": {"listed": {"gt": "now-1d"}}}}}"#,
    r#""aggs": {"a": {"filter": {"range": {"listed": {"gt": "\u006eow"}}}}}"#,
    r#""aggs": {"a": {"filter": {"bool": {"must": [{"match_all": {}}, {"match_all": {}}]}}}}"#,
    r#""aggs": {"a": {"filter": {"query_string": {"query": "listed:n\\ow"}}}}"#,
    r#""aggs": null"#,
];

/// The last of these leave the aggregations only just enough clauses, or too few.
fn other_member() -> impl Strategy<Value = String> {
    let clauses = |count| vec![r#"{"match_all": {}}"#; count].join(",");
    let wide = (MAX_CLAUSES - 5..MAX_CLAUSES)
        .prop_map(move |count| format!(r#""query": {{"bool": {{"must": [{}]}}}}"#, clauses(count)));
    let plain = select(vec![r#""size": 1"#, r#""typed_keys": true"#, AGGS[0], AGGS[1]]);
    prop_oneof![6 => plain.prop_map(String::from), 1 => wide]
}

proptest! {
    #[test]
    fn bodies_are_read_as_without_it(
        bodies in prop::collection::vec((select(&MAPPINGS), select(&AGGS), other_member()), 20),
    ) {
        let cache = AggregationParseCache::default();
        for ((fields, aggs, other), now_micros) in bodies.into_iter().zip((NOW_MICROS..).step_by(1 << 30)) {
            let index = define(&format!(r#"{{"mappings": {{"properties": {{{fields}}}}}}}"#));
            let mapping = index.unwrap().mapping;
            let text = format!("{{{aggs}, {other}}}");
            let read = |body| Request::parse(&body, &mapping, now_micros);
            let [plain, other] = [Body::parse(&text), cache.parse(&text)].map(|b| b.and_then(read));
            prop_assert_eq!(format!("{other:?}"), format!("{plain:?}"));
        }
    }
}
