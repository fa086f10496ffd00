//! Requests from a grammar of every query, sort and aggregation, over any column of any table.
//! They find the combinations that nobody thought of making fast.

use serde_json::{Value, json};

use super::{KindDefinition, RequestSampler, all_of, metric, nest};
use crate::varied::column::{Column, LAST_DATE, MILLIS_PER_DAY, ValueDistribution};

pub const KINDS: &[KindDefinition] = &[
    ("count", 2, |s| json!({"query": all_of([query(s, 1)]), "size": 0, "track_total_hits": true})),
    ("deep_bool", 1, |s| json!({"query": all_of([query(s, 3)]), "track_total_hits": true})),
    ("scored_bool", 2, |s| json!({"query": query(s, 2)})),
    ("sort", 2, |s| {
        let sort = Vec::from_iter((0..s.random.within(1..=3)).map(|_| sort_key(s)));
        json!({"query": leaf(s), "sort": sort, "from": s.pick(&[0, 0, 20, 200]), "size": 20})
    }),
    ("metrics", 1, |s| aggregate(s, 0)),
    ("buckets", 2, |s| aggregate(s, 1)),
    ("nested_buckets", 2, |s| aggregate(s, 2)),
    ("composite", 1, |s| {
        let source = |name: &str| {
            json!({name: {"terms": {
                "field": column(s, is_group).name, "missing_bucket": s.random.percent(30),
            }}})
        };
        let composite = json!({"composite": {"sources": (["a", "b"].map(source)), "size": 100}});
        let groups = nest(composite, json!({"metric": any_metric(s)}));
        json!({"query": leaf(s), "size": 0, "aggs": {"groups": groups}})
    }),
];

fn column<'a>(s: &mut RequestSampler<'a>, is_suitable: fn(&Column) -> bool) -> &'a Column {
    let columns =
        s.schema.columns.iter().filter(|it| !matches!(it.values, ValueDistribution::Place));
    s.pick(&Vec::from_iter(columns.filter(|column| is_suitable(column))))
}

fn is_group(column: &Column) -> bool {
    column.distinct().is_some()
}

fn is_number(column: &Column) -> bool {
    matches!(column.values, ValueDistribution::Number { .. })
}

/// A tree of `bool` queries that is at most `depth` deep.
fn query(s: &mut RequestSampler, depth: u32) -> Value {
    if depth == 0 {
        return leaf(s);
    }
    let shape: &[(&str, u64)] = s.pick(&[
        &[("must", 2)][..],
        &[("should", 2)],
        &[("should", 3)],
        &[("must", 1), ("filter", 2)],
        &[("must", 1), ("should", 2)],
        &[("filter", 1), ("must_not", 1)],
        &[("must_not", 1)],
    ]);
    let mut clauses = json!({});
    for &(occur, count) in shape {
        let child = |_| if s.random.percent(60) { query(s, depth - 1) } else { leaf(s) };
        clauses[occur] = (0..count).map(child).collect();
    }
    if shape == [("should", 3)] && s.random.percent(50) {
        clauses["minimum_should_match"] = 2.into();
    }
    json!({"bool": clauses})
}

/// A query on one column.
fn leaf(s: &mut RequestSampler) -> Value {
    let column = column(s, |_| true);
    let field = column.name;
    match (&column.values, s.random.below(10)) {
        (_, 0) => json!({"exists": {"field": field}}),
        (ValueDistribution::Text { .. }, 1..=4) => json!({"match": {field: s.words(field, 1..=3)}}),
        (ValueDistribution::Text { .. }, 5..=6) => {
            json!({"match": {field: {"query": s.words(field, 2..=3), "operator": "and"}}})
        }
        (ValueDistribution::Text { .. }, 7..=8) => {
            json!({"match_phrase": {field: s.words(field, 2..=3)}})
        }
        (ValueDistribution::Text { .. }, _)
        | (ValueDistribution::Keyword { .. } | ValueDistribution::Keywords { .. }, 1) => {
            json!({"prefix": {field: s.prefix(field, 2..=4)}})
        }
        (ValueDistribution::Keyword { .. }, 2) => {
            let first = s.prefix(field, 1..=2);
            json!({"range": {field: {"gte": first, "lt": format!("{first}n")}}})
        }
        (ValueDistribution::Unique, 1..=2) => {
            json!({"ids": {"values": [s.any_key(), s.any_key()]}})
        }
        (ValueDistribution::Number { .. }, 1..=2) => {
            json!({"range": {field: {s.pick(&["gt", "gte", "lt", "lte"]): s.value(field)}}})
        }
        (ValueDistribution::Number { .. }, _) => s.between(field),
        (ValueDistribution::Date { days, .. }, _) => s.period(field, 1..=*days as u64 * 12),
        (ValueDistribution::Boolean { .. }, _) | (_, 3..=6) => s.term(field),
        (_, 7) => json!({"constant_score": {"filter": s.terms(field, 20..=200), "boost": 2}}),
        _ => s.terms(field, 2..=8),
    }
}

fn sort_key(s: &mut RequestSampler) -> Value {
    // OpenSearch has ids as keywords, which sort differently.
    let column = column(s, |it| {
        !matches!(it.values, ValueDistribution::Text { .. } | ValueDistribution::Id { .. })
    });
    let mut options = json!({"order": s.pick(&["asc", "desc"])});
    if s.random.percent(20) {
        options["missing"] = "_first".into();
    }
    if matches!(column.values, ValueDistribution::Keywords { .. }) {
        options["mode"] = s.pick(&["min", "max"]).into();
    }
    json!({column.name: options})
}

fn aggregate(s: &mut RequestSampler, depth: u32) -> Value {
    json!({"query": leaf(s), "size": 0, "aggs": aggregations(s, depth)})
}

/// Buckets that are nested `depth` deep, with up to two metrics in the innermost.
fn aggregations(s: &mut RequestSampler, depth: u32) -> Value {
    if depth == 0 {
        return (0..s.random.within(1..=2)).map(|at| (format!("m{at}"), any_metric(s))).collect();
    }
    let buckets = buckets(s);
    if depth == 1 && s.random.percent(40) {
        return json!({"buckets": buckets});
    }
    json!({"buckets": nest(buckets, aggregations(s, depth - 1))})
}

fn any_metric(s: &mut RequestSampler) -> Value {
    match s.random.below(12) {
        0 => metric("cardinality", column(s, |it| it.distinct().is_some_and(|n| n < 5_000)).name),
        1 => metric("value_count", column(s, |it| is_group(it) || is_number(it)).name),
        2 => {
            metric("max", column(s, |it| matches!(it.values, ValueDistribution::Date { .. })).name)
        }
        _ => metric(s.pick(&["min", "max", "sum", "avg", "stats"]), column(s, is_number).name),
    }
}

/// An aggregation with few enough buckets that two levels of them stay within the limit.
fn buckets(s: &mut RequestSampler) -> Value {
    if s.random.percent(15) {
        let filters = Vec::from_iter((0..s.random.within(1..=4)).map(|_| leaf(s)));
        return match &filters[..] {
            [filter] => json!({"filter": filter}),
            _ => json!({"filters": {"filters": filters}}),
        };
    }
    let column = column(s, |it| {
        !matches!(it.values, ValueDistribution::Text { .. } | ValueDistribution::Unique)
    });
    let field = column.name;
    match column.values {
        ValueDistribution::Number { median, sigma, .. } if sigma <= 1.0 && !column.has_outliers => {
            let interval = (median * sigma * 2.0).ceil();
            json!({"histogram": {"field": field, "interval": interval, "min_doc_count": 1}})
        }
        ValueDistribution::Number { median, .. } => {
            let [low, high] = [median / 2.0, median * 2.0].map(f64::ceil);
            let ranges = json!([{"to": low}, {"from": low, "to": high}, {"from": high}]);
            json!({"range": {"field": field, "ranges": ranges}})
        }
        ValueDistribution::Date { days, .. } if s.random.percent(20) => {
            let middle = LAST_DATE - s.random.within(1..=days as u64) as i64 * MILLIS_PER_DAY;
            json!({"date_range": {"field": field, "ranges": [{"to": middle}, {"from": middle}]}})
        }
        ValueDistribution::Date { days, .. } => json!({"date_histogram": {
            "field": field,
            "calendar_interval": if days <= 30 { "day" } else { s.pick(&["month", "quarter"]) },
            "time_zone": s.pick(&["UTC", "UTC", "America/New_York"]),
            "min_doc_count": 1,
        }}),
        _ => {
            let mut terms = json!({"field": field, "size": s.pick(&[5, 10, 10, 50])});
            match s.random.below(8) {
                0 => terms["order"] = json!({"_key": s.pick(&["asc", "desc"])}),
                1 => terms["missing"] = s.any_value(field),
                _ => {}
            }
            json!({"terms": terms})
        }
    }
}
