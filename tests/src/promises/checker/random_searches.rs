//! Checks the answer to each random search, by computing it row by row from the rows of its snapshot.
//!
//! Any answered read at the same snapshot identifies those rows. So a random search is checked even if its
//! own read failed. That happens when some shards are down, and the search needs only the others.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde_json::{Value, json};

use super::answer_contents::{bm25, check_scores};
use super::model::ReferenceModel;
use super::{CheckResult, Promise};
use crate::promises::history::{HitsPage, NO_SCORE, RunHistory, Snapshot};
use crate::promises::random_search::{
    Aggregation, AggregationKind, BucketOrder, Field, Filter, INTERVAL, Metric, RandomSearch,
    WORDS, name,
};
use crate::promises::table::{Row, TITLES};

pub fn check(record: &RunHistory, model: &ReferenceModel, verdict: &mut CheckResult) {
    let key = |snapshot: Snapshot| (snapshot.number, snapshot.own.map(|(stamp, _)| stamp));
    let heads: HashMap<_, _> =
        record.answers().map(|(read, answer)| (key(read.snapshot), &answer.lanes)).collect();
    for read in &record.reads {
        let Some((report, Ok(answer))) = &read.report else { continue };
        let Some(lanes) = heads.get(&key(read.snapshot)) else { continue };
        let lanes = lanes
            .iter()
            .map(|(&lane, sums)| model.rows(lane, sums.head, model.own_steps(read.snapshot, lane)));
        // Heads that name no known state are reported by the check of the read that showed them.
        let Some(lanes) = lanes.collect::<Option<Vec<_>>>() else { continue };
        let all: Vec<_> = lanes.iter().flat_map(|rows| rows.values()).collect();
        if let Err(what) = check_report(report, &answer.page, &answer.aggregations, &all) {
            verdict.broken_by(Promise::Exact, read, format!("of {}, {what}", report.body()));
        }
    }
}

fn check_report(
    report: &RandomSearch,
    page: &HitsPage,
    aggregations: &str,
    all: &[&Row],
) -> Result<(), String> {
    let mut rows = matching(&report.filter, all);
    if let Some(word) = report.scored_word {
        rows = matching(&Filter::Word(word), &rows);
    }
    let expected = with_children(json!({}), &report.aggregations, &rows, all);
    if !aggregations.parse().is_ok_and(|found| is_same(&found, &expected)) {
        return Err(format!("the aggregations are {aggregations}, not {expected}"));
    }

    if let Some(filter) = &report.post_filter {
        rows = matching(filter, &rows);
    }
    if page.total != rows.len() as u64 {
        return Err(format!("the total is {}, not {}", page.total, rows.len()));
    }
    let mut titles = [0; TITLES.len()];
    all.iter().for_each(|row| titles[row.title as usize] += 1);
    let scores: [_; TITLES.len()] = std::array::from_fn(|title| {
        report.scored_word.map_or(NO_SCORE, |word| bm25(WORDS[word], title, &titles))
    });
    let score_of = |row: &Row| scores[row.title as usize];
    let by_sort_keys = |one: &Row, other: &Row| {
        let mut orders = report.sort.iter().map(|key| {
            // The bits of positive floats are in the same order as their values.
            let value = |row| key.field.map_or(Some(score_of(row).to_bits()), |it| it.of(row));
            compare(value(one), value(other), key.descending, key.missing_first)
        });
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    };
    if let Some(after) = &report.after {
        rows.retain(|row| by_sort_keys(row, after).is_gt());
    }
    keep_first(&mut rows, report.from + report.size, |one, other| {
        by_sort_keys(one, other).then(one.id.cmp(&other.id))
    });
    let hits = rows.get(report.from..).unwrap_or_default();
    if !page.hits.iter().map(|(row, _)| row).eq(hits.iter().copied()) {
        return Err(format!("the hits are {:?}, not {hits:?}", page.hits));
    }
    check_scores(page, score_of)
}

fn matching<'a>(filter: &Filter, rows: &[&'a Row]) -> Vec<&'a Row> {
    rows.iter().copied().filter(|row| matches(filter, row)).collect()
}

fn matches(filter: &Filter, row: &Row) -> bool {
    match filter {
        Filter::Terms(field, values) => field.of(row).is_some_and(|it| values.contains(&it)),
        Filter::Ids(keys) => keys.contains(&row.id),
        Filter::Below(field, bound) => field.of(row).is_some_and(|it| it < *bound),
        Filter::Word(word) => TITLES[row.title as usize].contains(WORDS[*word]),
        Filter::All(filters) => filters.iter().all(|filter| matches(filter, row)),
        Filter::Any(filters) => filters.iter().any(|filter| matches(filter, row)),
        Filter::Not(filter) => !matches(filter, row),
    }
}

/// Adds to `parent` what each of `children` makes of `rows`. `all` is every row of the snapshot.
fn with_children(
    mut parent: Value,
    children: &[Aggregation],
    rows: &[&Row],
    all: &[&Row],
) -> Value {
    for (place, child) in children.iter().enumerate() {
        parent[name(place)] = aggregate(child, rows, all);
    }
    parent
}

fn aggregate(aggregation: &Aggregation, rows: &[&Row], all: &[&Row]) -> Value {
    let children = &aggregation.children;
    let bucket = |key: Value, rows: &[&Row]| {
        with_children(json!({"key": key, "doc_count": rows.len()}), children, rows, all)
    };
    match aggregation.kind {
        AggregationKind::Metric(..) => json!({"value": figure(&aggregation.kind, rows)}),
        AggregationKind::Filter(ref filter) => {
            let rows = matching(filter, rows);
            with_children(json!({"doc_count": rows.len()}), children, &rows, all)
        }
        AggregationKind::Histogram => {
            let steps = group(rows, |row| Some(row.amount / INTERVAL * INTERVAL));
            let buckets = steps.iter().map(|(step, rows)| bucket(json!(step), rows));
            json!({"buckets": Value::from_iter(buckets)})
        }
        AggregationKind::Terms { field, size, order, descending, min_doc_count } => {
            let mut groups = group(rows, |row| field.of(row));
            let counted: usize = groups.values().map(Vec::len).sum();
            if min_doc_count == 0 {
                for key in all.iter().filter_map(|row| field.of(row)) {
                    groups.entry(key).or_default();
                }
            }
            groups.retain(|_, rows| rows.len() >= min_doc_count);
            let rank = |key: u64, rows: &[&Row]| match order {
                BucketOrder::Count => Some(rows.len() as u64),
                BucketOrder::Key => Some(key),
                BucketOrder::FirstChild => figure(&children[0].kind, rows),
            };
            let mut ranked: Vec<_> =
                groups.iter().map(|(&key, rows)| (rank(key, rows), key, rows)).collect();
            keep_first(&mut ranked, size, |one, other| {
                compare(one.0, other.0, descending, false).then(one.1.cmp(&other.1))
            });
            let shown: usize = ranked.iter().map(|(_, _, rows)| rows.len()).sum();
            let buckets = ranked.iter().map(|(_, key, rows)| bucket(field.print(Some(*key)), rows));
            json!({
                "doc_count_error_upper_bound": 0,
                "sum_other_doc_count": counted - shown,
                "buckets": Value::from_iter(buckets),
            })
        }
        AggregationKind::Composite(field, size) => {
            let groups = group(rows, |row| Some((Field::Zone.of(row), field.of(row))));
            let buckets = groups.iter().take(size).map(|((zone, value), rows)| {
                bucket(json!({"zone": Field::Zone.print(*zone), field.name(): value}), rows)
            });
            let buckets: Vec<_> = buckets.collect();
            match buckets.last() {
                Some(last) => json!({"after_key": last["key"], "buckets": buckets}),
                None => json!({"buckets": []}),
            }
        }
    }
}

/// The value of a metric, or the count of a filter.
fn figure(kind: &AggregationKind, rows: &[&Row]) -> Option<u64> {
    match kind {
        AggregationKind::Metric(metric, field) => {
            let values = rows.iter().filter_map(|row| field.of(row));
            match metric {
                Metric::Sum => Some(values.sum()),
                Metric::Min => values.min(),
                Metric::Max => values.max(),
                Metric::ValueCount => Some(values.count() as u64),
                Metric::Cardinality => Some(BTreeSet::from_iter(values).len() as u64),
            }
        }
        AggregationKind::Filter(filter) => Some(matching(filter, rows).len() as u64),
        AggregationKind::Histogram
        | AggregationKind::Terms { .. }
        | AggregationKind::Composite(..) => None,
    }
}

fn group<'a, K: Ord>(
    rows: &[&'a Row],
    key_of: impl Fn(&Row) -> Option<K>,
) -> BTreeMap<K, Vec<&'a Row>> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for &row in rows {
        if let Some(key) = key_of(row) {
            groups.entry(key).or_default().push(row);
        }
    }
    groups
}

fn compare(
    one: Option<u64>,
    other: Option<u64>,
    descending: bool,
    missing_first: bool,
) -> Ordering {
    match (one, other) {
        (Some(one), Some(other)) if descending => other.cmp(&one),
        (Some(one), Some(other)) => one.cmp(&other),
        _ if missing_first => one.is_some().cmp(&other.is_some()),
        _ => one.is_none().cmp(&other.is_none()),
    }
}

/// Leaves only the first `count` items, in order.
fn keep_first<T>(items: &mut Vec<T>, count: usize, order: impl Fn(&T, &T) -> Ordering) {
    if count < items.len() {
        items.select_nth_unstable_by(count, &order);
        items.truncate(count);
    }
    items.sort_unstable_by(order);
}

/// Equality, except that `5` and `5.0` are the same. All numbers here are exact as doubles.
fn is_same(found: &Value, expected: &Value) -> bool {
    match (found, expected) {
        (Value::Number(found), Value::Number(expected)) => found.as_f64() == expected.as_f64(),
        (Value::Array(found), Value::Array(expected)) => {
            found.len() == expected.len() && found.iter().zip(expected).all(|(a, b)| is_same(a, b))
        }
        (Value::Object(found), Value::Object(expected)) => {
            let has =
                |(name, value)| found.get::<String>(name).is_some_and(|it| is_same(it, value));
            found.len() == expected.len() && expected.iter().all(has)
        }
        _ => found == expected,
    }
}
