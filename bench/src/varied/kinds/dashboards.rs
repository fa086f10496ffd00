//! The panels of OpenSearch Dashboards and Grafana, over a log.

use serde_json::{Value, json};

use super::{KindDefinition, RequestSampler, all_of, metric, nest, top};

pub const KINDS: &[KindDefinition] = &[
    ("discover", 4, |s| {
        let (query, over_time) = time_range(s);
        json!({
            "query": query, "size": 500, "sort": [{"timestamp": "desc"}],
            "aggs": {"time": over_time}, "track_total_hits": true,
        })
    }),
    ("search_messages", 3, |s| {
        let phrase = json!({"match_phrase": {"message": s.words("message", 1..=2)}});
        let filter = [s.recent("timestamp", 168), phrase];
        let query = json!({"bool": {"filter": filter, "must_not": s.term("level")}});
        json!({"query": query, "size": 100, "sort": [{"timestamp": "desc"}]})
    }),
    ("series_by_service", 4, |s| {
        let (query, over_time) = time_range(s);
        let series = nest(over_time, json!({"latency": metric("avg", "latency")}));
        panel(query, nest(top("service", 10), json!({"time": series})))
    }),
    ("stacked_statuses", 3, |s| {
        let (query, over_time) = time_range(s);
        panel(query, nest(over_time, json!({"statuses": top("status", 5)})))
    }),
    ("top_paths_by_bytes", 3, |s| {
        let paths = json!({"terms": {"field": "path", "size": 20, "order": {"bytes": "desc"}}});
        let metrics = json!({"bytes": metric("sum", "bytes"), "slowest": metric("max", "latency")});
        panel(time_range(s).0, nest(paths, metrics))
    }),
    ("single_figure", 3, |s| {
        let figure = metric(s.pick(&["avg", "max", "sum", "stats"]), s.pick(&["bytes", "latency"]));
        panel(time_range(s).0, figure)
    }),
    ("unique_users", 2, |s| panel(time_range(s).0, metric("cardinality", "user_id"))),
    ("unique_hosts_over_time", 1, |s| {
        let (query, over_time) = time_range(s);
        panel(query, nest(over_time, json!({"hosts": metric("cardinality", "host")})))
    }),
    ("error_rates", 2, |s| {
        let filters = json!({"filters": {"filters": {
            "server": {"range": {"status": {"gte": 500}}},
            "logged": {"exists": {"field": "error"}},
            "slow": {"range": {"latency": {"gt": 250}}},
        }}});
        panel(time_range(s).0, nest(top("host", 50), json!({"errors": filters})))
    }),
    ("heatmap", 1, |s| {
        let (query, over_time) = time_range(s);
        let rows = json!({"histogram": {"field": "latency", "interval": 100, "min_doc_count": 1}});
        panel(query, nest(over_time, json!({"latency": rows})))
    }),
];

/// A dashboard's query, and a `date_histogram` that suits its range of time.
fn time_range(s: &mut RequestSampler) -> (Value, Value) {
    let (hours, interval) = s.pick(&[(6, "5m"), (24, "30m"), (168, "3h"), (720, "12h")]);
    let mut filter = vec![s.recent("timestamp", hours)];
    if s.random.percent(50) {
        let field = s.pick(&["region", "service", "level"]);
        filter.push(s.term(field));
    }
    let histogram = json!({"field": "timestamp", "fixed_interval": interval, "min_doc_count": 1});
    (all_of(filter), json!({"date_histogram": histogram}))
}

fn panel(query: Value, aggregation: Value) -> Value {
    json!({"query": query, "size": 0, "aggs": {"panel": aggregation}})
}
