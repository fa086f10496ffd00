//! The manual's table of differences has exactly those that are allowed or shown here.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, OpenSearch};

use crate::differences::Difference;

const MANUAL: &str = include_str!("../../docs/search.md");

/// The differences that random requests never meet. Each has its row's name, a request, a place in
/// the response, and what Snapdex and OpenSearch have there.
fn examples() -> [(&'static str, Value, &'static str, [Value; 2]); 10] {
    let total = "/hits/total/value";
    let hours = json!({"field": "at", "calendar_interval": "hour", "format": "yyyy"});
    [
        (
            "small numbers as dates",
            json!({"query": {"range": {"at": {"gte": 2028}}}}),
            total,
            [json!(1), json!(0)],
        ),
        ("versions", json!({"version": true}), "/hits/hits/1/_version", [json!(1), json!(2)]),
        ("special doubles", json!({"query": {"term": {"x": 0}}}), total, [json!(1), json!(0)]),
        (
            "weeks",
            json!({"aggs": {"a": {"min": {"field": "at", "format": "YYYY-ww"}}}}),
            "/aggregations/a/value_as_string",
            [json!("2026-53"), json!("2027-02")],
        ),
        (
            "positions",
            json!({"aggs": {"a": {"composite": {"sources": [{"b": {"date_histogram": hours}}]}}}}),
            "/aggregations/a/after_key/b",
            [json!("2027-01-03T10:00:00.000Z"), json!("2027")],
        ),
        (
            "any case",
            json!({"query": {"term": {"t": {"value": "ÉTÉ", "case_insensitive": true}}}}),
            total,
            [json!(1), json!(0)],
        ),
        (
            "search as you type",
            json!({"query": {"match_phrase_prefix": {"t": "été ch"}}, "min_score": 1}),
            total,
            [json!(1), json!(0)],
        ),
        (
            "phrase suggestions",
            json!({"suggest": {"s": {"text": "chaux", "phrase": {"field": "t"}}}}),
            "/suggest/s/0/options/0/score",
            [json!(0.6717023), json!(0.6282062)],
        ),
        (
            "shared expansions",
            json!({"query": {"simple_query_string": {"query": "chaut chaut~1", "fields": ["t"]}}, "min_score": 0.45}),
            total,
            [json!(0), json!(1)],
        ),
        (
            "unmapped fields",
            json!({"query": {"term": {"y": 0}}}),
            "/status",
            [json!(400), json!(null)],
        ),
    ]
}

#[test]
fn the_manual_lists_exactly_the_differences_that_are_allowed() {
    let (_, section) = MANUAL.split_once("## Differences from OpenSearch").unwrap();
    let rows = section.lines().filter_map(|line| line.strip_prefix("| ")?.split(" | ").next());
    let listed: BTreeSet<_> = rows.skip(1).map(|name| name.replace(' ', "")).collect();
    let allowed = Difference::ALL.map(|it| format!("{it:?}").to_lowercase());
    let shown = examples().map(|(name, ..)| name.replace(' ', ""));
    assert_eq!(listed, allowed.into_iter().chain(shown).collect());
}

#[test]
fn the_differences_that_random_requests_miss_are_real() -> Result<()> {
    let body = json!({"mappings": {"properties": {"at": {"type": "date"}, "x": {"type": "double"}, "t": {"type": "search_as_you_type"}}}});
    let at = "2027-01-03T10:30:00Z";
    let opensearch = OpenSearch::start()?;
    opensearch.load(
        "t",
        &body,
        [
            ("1".into(), json!({"at": at, "x": -0.0, "t": "été chaud chaut"})),
            ("2".into(), json!({})),
            ("2".into(), json!({"t": "chaud"})),
        ],
    )?;
    let cluster = Cluster::options().postgres().start()?;
    cluster.sql()?.run(&format!(
        "CREATE TABLE t (id bigint PRIMARY KEY, at timestamptz, x double precision, t text);
         INSERT INTO t VALUES (1, '{at}', '-0', 'été chaud chaut'), (2, NULL, NULL, NULL);
         UPDATE t SET t = 'chaud' WHERE id = 2"
    ))?;
    cluster.sql()?.run(&format!("SELECT snapdex.create_index('t', '{body}')"))?;
    for (name, request, place, expected) in examples() {
        for (http, expected) in [&cluster.http(0), opensearch.http()].into_iter().zip(expected) {
            let response = http.post("/t/_search", &request.to_string())?.json()?;
            assert_eq!(
                response.pointer(place).unwrap_or(&Value::Null),
                &expected,
                "{name}: {response}"
            );
        }
    }
    Ok(())
}
