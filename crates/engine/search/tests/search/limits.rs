//! Requests that ask for too much, or only seem to.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use serde_json::{Value as Json, json};
use snapdex_larkspur::Random;
use snapdex_query::limits::MAX_BUCKETS;
use snapdex_schema::{ErrorKind, KeyType, Result, Row, Value};
use snapdex_search::YieldCheck;

use crate::row_generator::{mapping, row_with};
use crate::test_index::TestIndex;

fn counts(counts: impl IntoIterator<Item = i64>) -> Vec<Row> {
    counts.into_iter().map(|count| row_with(count, "count", Value::Int(count))).collect()
}

fn layout(rows: &[Row], hidden: &[Row]) -> TestIndex {
    TestIndex::random(&Arc::new(mapping(KeyType::Int, None)), rows, hidden, &mut Random::new(3))
}

/// The aggregation's response, which must be the same in one leaf and in rounds.
fn aggregate(layout: &TestIndex, aggregation: Json) -> Result<Json, ErrorKind> {
    let request =
        layout.request(&json!({"size": 0, "aggs": {"a": aggregation}}).to_string()).unwrap();
    let response = layout.answer(&request);
    assert_eq!(layout.search_in_rounds(&request).map(|outcome| outcome.json), response);
    let response: Json = serde_json::from_str(&response.map_err(|error| error.kind)?).unwrap();
    Ok(response["aggregations"]["a"].clone())
}

fn buckets(layout: &TestIndex, aggregation: Json) -> Result<usize, ErrorKind> {
    Ok(aggregate(layout, aggregation)?["buckets"].as_array().unwrap().len())
}

#[test]
fn the_limit_counts_the_response_s_buckets_and_no_others() {
    let most = MAX_BUCKETS as i64;
    let full = layout(&counts(0..most), &counts([-1]));
    let over = layout(&counts(-1..most), &[]);
    let terms = |size: usize| json!({"terms": {"field": "count", "size": size}});
    let histogram = json!({"histogram": {"field": "count", "interval": 1}});
    for all in [terms(1 << 30), histogram] {
        assert_eq!(buckets(&full, all.clone()), Ok(MAX_BUCKETS));
        assert_eq!(buckets(&over, all), Err(ErrorKind::Invalid));
    }
    assert_eq!(buckets(&over, terms(3)), Ok(3));
}

#[test]
fn gaps_and_nesting_count_towards_the_limit() {
    let layout = layout(&counts([0, 299, i64::MAX]), &[]);
    let steps = json!({"histogram": {"field": "count", "interval": 1}});
    assert_eq!(buckets(&layout, steps), Err(ErrorKind::Invalid));

    let ranges: Vec<_> = (0..300).map(|from| json!({"from": from})).collect();
    let one = json!({"range": {"field": "count", "ranges": ranges}});
    let nest = |inner| json!({"range": one["range"], "aggs": {"inner": inner}});
    assert_eq!(buckets(&layout, nest(nest(nest(one.clone())))), Err(ErrorKind::Invalid));
}

#[test]
fn many_metrics_in_many_buckets_are_refused() {
    let sums = (0..250).map(|at| (format!("s{at}"), json!({"sum": {"field": "count"}})));
    let steps = json!({"histogram": {"field": "count", "interval": 1}, "aggs": Json::Object(sums.collect())});
    assert_eq!(buckets(&layout(&counts([0, 60_000]), &[]), steps), Err(ErrorKind::Invalid));
}

#[test]
fn a_response_beyond_the_limit_is_refused() {
    let name = Value::Text("n".repeat(1 << 20));
    let layout = layout(&[row_with(1, "name", name)], &[]);
    let ranges = json!({"range": {"field": "count", "missing": 0, "ranges": vec![json!({}); 260]},
        "aggs": {"names": {"terms": {"field": "name"}}}});
    let request = layout.request(&json!({"size": 0, "aggs": {"a": ranges}}).to_string()).unwrap();
    let error = layout.answer(&request).map(|json| json.len()).unwrap_err();
    assert!(error.kind == ErrorKind::Invalid && error.reason.contains("250 MiB"), "{error}");
}

#[test]
fn a_composite_of_arrays_does_not_try_every_combination() {
    let tags = Value::Texts((10..60).map(|tag| Some(tag.to_string())).collect());
    let layout = layout(&[row_with(1, "tags", tags.clone()), row_with(2, "tags", tags)], &[]);
    let names = || (0..16).map(|at| format!("s{at}"));
    let sources: Vec<_> = names().map(|name| json!({name: {"terms": {"field": "tags"}}})).collect();
    let after = Json::Object(names().map(|name| (name, "30".into())).collect());
    let composite = json!({"composite": {"sources": sources, "after": after, "size": 2},
        "aggs": {"n": {"value_count": {"field": "tags"}}}});
    let last = &aggregate(&layout, composite).unwrap()["buckets"][1];
    assert_eq!((&last["key"]["s15"], &last["n"]["value"]), (&json!("32"), &json!(100)));
}

#[test]
fn buckets_that_hold_millions_of_rows_between_them_are_entered_a_few_at_a_time() {
    let tags = Value::Texts((0..8).map(|tag| Some(tag.to_string())).collect());
    let rows: Vec<_> = (0..9000).map(|id| row_with(id, "tags", tags.clone())).collect();
    let layout = TestIndex::plain(&Arc::new(mapping(KeyType::Int, None)), &[&rows]);
    let sources = ["x", "y", "z"].map(|name| json!({name: {"terms": {"field": "tags"}}}));
    let composite = json!({"composite": {"sources": sources, "size": 512},
        "aggs": {"n": {"value_count": {"field": "count", "missing": 0}}}});
    let response = aggregate(&layout, composite).unwrap();
    let counts = response["buckets"].as_array().unwrap().iter().map(|bucket| &bucket["n"]["value"]);
    assert!(counts.eq([&json!(9000); 512]));
}

#[test]
fn a_search_past_its_deadline_is_unavailable() {
    let layout = layout(&counts(0..10), &[]);
    let request = layout.request("{}").unwrap();
    let views = layout.leaves.concat();
    let late = snapdex_search::search_locally(
        &request,
        &layout.mapping,
        &views,
        layout.caches.of_index(0, true),
        Instant::now(),
    );
    assert_eq!(late.unwrap_err().kind, ErrorKind::Unavailable);
}

/// Counts how often a search asks whether it may go on, which it does after each fixed amount of work.
#[derive(Default)]
struct CountedChecks(Cell<usize>);

impl YieldCheck for CountedChecks {
    fn check(&self) -> Result<()> {
        self.0.update(|checks| checks + 1);
        Ok(())
    }
}

#[test]
fn the_hits_of_buckets_do_not_look_up_every_id_again() -> Result<()> {
    let layout = layout(&counts((0..10_000).map(|it| it % 500)), &[]);
    let ids = Vec::from_iter((0..10_000).step_by(3));
    let work = |query: Json| -> Result<usize> {
        let best = json!({"best": {"top_hits": {"size": 1}}});
        let aggs = json!({"a": {"terms": {"field": "count", "size": 500}, "aggs": best}});
        let request = layout.request(&json!({"query": query, "aggs": aggs}).to_string())?;
        let checks = Rc::new(CountedChecks::default());
        assert_eq!(layout.answer_by(&request, checks.clone())?, layout.oracle_answer(&request)?);
        Ok(checks.0.get())
    };
    let plain = work(json!({"ids": {"values": ids}}))?;
    let named = json!({"ids": {"values": ids, "_name": "saved"}});
    let scored = json!({"bool": {"must": {"match_all": {}}, "should": {"ids": {"values": ids}}}});
    for query in [named, scored] {
        let checks = work(query)?;
        assert!(checks < 10 * plain, "{checks} against {plain}");
    }
    Ok(())
}
