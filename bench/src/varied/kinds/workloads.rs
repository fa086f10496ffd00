//! The operations of OpenSearch Benchmark's public workloads `big5`, `http_logs` and `nyc_taxis`.
//! OpenSearch is tuned for these, and answers several from its index without visiting the matches.

use serde_json::{Value, json};

use super::{KindDefinition, RequestSampler, metric, nest};

pub const KINDS: &[KindDefinition] = &[
    ("match_all", 1, |_| json!({"query": {"match_all": {}}})),
    ("term", 2, |s| json!({"query": s.term("path")})),
    ("date_range", 2, |s| json!({"query": two_days(s)})),
    ("number_range", 1, |s| {
        let field = s.pick(&["bytes", "latency"]);
        json!({"query": s.between(field)})
    }),
    (
        "term_in_date_range",
        2,
        |s| json!({"query": {"bool": {"must": [two_days(s), s.term("service")]}}}),
    ),
    (
        "term_or_range",
        1,
        |s| json!({"query": {"bool": {"should": [s.term("host"), s.between("bytes")]}}}),
    ),
    (
        "sort_by_time",
        2,
        |s| json!({"query": s.term("service"), "sort": [{"timestamp": s.pick(&["asc", "desc"])}]}),
    ),
    ("next_page_by_time", 1, |s| {
        let sort = json!([{"timestamp": s.pick(&["asc", "desc"])}]);
        json!({"sort": sort, "search_after": [s.value("timestamp")], "track_total_hits": false})
    }),
    (
        "sort_by_number",
        1,
        |s| json!({"sort": [{"bytes": s.pick(&["asc", "desc"])}], "track_total_hits": false}),
    ),
    (
        "sort_by_keyword",
        1,
        |s| json!({"query": s.term("service"), "sort": [{"path": "asc"}], "track_total_hits": false}),
    ),
    ("hourly_histogram", 2, |s| {
        let hours = json!({"date_histogram": {"field": "timestamp", "calendar_interval": "hour"}});
        json!({"query": s.period("timestamp", 48..=720), "size": 0, "aggs": {"hours": hours}})
    }),
    ("composite_terms", 1, |s| {
        let source =
            |field: &str, order| json!({field: {"terms": {"field": field, "order": order}}});
        let composite = json!({"sources": [source("service", "desc"), source("region", "asc")]});
        json!({"query": two_days(s), "size": 0, "aggs": {"pairs": {"composite": composite}}})
    }),
    ("ranges_with_metrics", 1, |s| {
        let ranges = json!([
            {"to": 1_000}, {"from": 1_000, "to": 10_000}, {"from": 10_000, "to": 100_000},
            {"from": 100_000},
        ]);
        let sizes = json!({"range": {"field": "bytes", "ranges": ranges}});
        let metrics = Value::from_iter(["min", "avg", "max"].map(|it| (it, metric(it, "latency"))));
        let query = s.period("timestamp", 48..=720);
        json!({"query": query, "size": 0, "aggs": {"sizes": nest(sizes, metrics)}})
    }),
];

fn two_days(s: &mut RequestSampler) -> Value {
    s.period("timestamp", 48..=48)
}
