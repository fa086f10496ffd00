//! The aggregation engine against the oracle, under pressure of every kind, and what its work
//! depends on.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use proptest::prelude::*;
use serde_json::{Value as Json, json};
use snapdex_larkspur::Random;
use snapdex_schema::{Key, KeyType, Result, Row, Value};
use snapdex_search::{CacheLimits, LeafSearch, RootSearch, RoundOutcome, SearchCaches, YieldCheck};

use crate::cache::changed;
use crate::request_generator::RequestGenerator;
use crate::row_generator::{RowGenerator, SPRING_MILLIS, mapping, pick, row_with, skewed};
use crate::test_index::{EAGER, NO_CACHES, TestIndex, far_off};

proptest! {
    #![proptest_config(ProptestConfig { cases: 60, max_shrink_iters: 0, ..Default::default() })]

    /// With little memory for groups, tables are partitioned, tops give way to pages, and pages are
    /// flushed after each block.
    #[test]
    fn any_tree_gives_the_oracle_s_answer_with_any_memory_and_after_any_changes(seed: u64) {
        let random = &mut Random::new(seed);
        let table = RowGenerator {
            key_type: KeyType::Int,
            null_percent: pick(random, &[0, 15, 90]),
            extreme_percent: pick(random, &[0, 1, 20]),
        };
        let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2), Some(10)])));
        let size = pick(random, &[30, 300, 300, 2500]);
        let rows: Vec<_> = (0..size + size / 10).map(|id| table.row(id, random)).collect();
        let (rows, hidden) = rows.split_at(size as usize);
        let mut layout = TestIndex::random(&mapping, rows, hidden, random);
        layout.caches = SearchCaches::new(CacheLimits {
            ordinal_bytes: pick(random, &[EAGER.ordinal_bytes, EAGER.ordinal_bytes, 0]),
            group_bytes: pick(random, &[EAGER.group_bytes, 0, 2000, 30_000]),
            ..EAGER
        });
        let mut requests = RequestGenerator::new(random.fork(0));
        let body = |number| {
            let query = if number % 2 == 0 { json!({"match_all": {}}) } else { requests.body()["query"].take() };
            json!({"size": 0, "query": query, "aggs": requests.aggregations(3, true)}).to_string()
        };
        let bodies: Vec<_> = (0..12).map(body).collect();
        for _ in 0..3 {
            for body in &bodies {
                let Some(request) = layout.quick_request(body) else { continue };
                let expected = layout.oracle_answer(&request).map_err(|it| it.kind);
                assert_eq!(layout.answer(&request).map_err(|it| it.kind), expected, "in one leaf: {body}");
                let gathered = layout.search_in_rounds(&request).map(|it| it.json).map_err(|it| it.kind);
                assert_eq!(gathered, expected, "in rounds: {body}");
            }
            layout.leaves = changed(&layout.leaves, &table, 3, random);
        }
    }
}

#[test]
fn random_requests_are_left_out_by_their_work_and_not_by_their_shape() {
    let rows = Vec::from_iter((0..3000).map(|id| row_with(id, "count", Value::Int(id))));
    let empty = json!({"b": {"terms": {"field": "count", "min_doc_count": 0}}});
    let sources = json!([{"x": {"terms": {"field": "count"}}}]);
    for parent in [
        json!({"terms": {"field": "count", "size": 300}, "aggs": empty}),
        json!({"composite": {"sources": sources, "size": 300}, "aggs": empty}),
        json!({"histogram": {"field": "count", "interval": 3}, "aggs": empty}),
    ] {
        let body = json!({"aggs": {"a": parent}}).to_string();
        assert!(sealed(&rows[..300]).quick_request(&body).is_some(), "{body}");
        assert!(sealed(&rows).quick_request(&body).is_none(), "{body}");
    }
}

fn sealed(rows: &[Row]) -> TestIndex {
    TestIndex::sealed(&Arc::new(mapping(KeyType::Int, None)), rows)
}

fn hide(layout: &mut TestIndex, id: i64) {
    layout.each_view(|view| view.part().clone().find(&Key::Int(id), |doc| view.hide(doc)).unwrap());
}

#[test]
fn a_cached_extreme_serves_until_the_last_row_that_has_it_is_gone() {
    let row = |id: i64| row_with(id, "count", Value::Int(id.min(998)));
    let mut layout = sealed(&Vec::from_iter((0..1000).map(row)));
    let request = layout.request(r#"{"size":0,"aggs":{"a":{"max":{"field":"count"}}}}"#).unwrap();
    let mut hits_after_hiding = |id| {
        hide(&mut layout, id);
        assert_eq!(layout.answer(&request), layout.oracle_answer(&request));
        layout.caches.report().hits
    };
    // Rows 998 and 999 have the greatest. The search that finds both gone counts again.
    assert_eq!([1, 2, 999, 998, 3, 4].map(&mut hits_after_hiding), [0, 1, 2, 2, 3, 4]);
}

#[test]
fn a_top_that_was_corrected_and_saved_again_still_knows_that_it_left_groups_out() {
    // The value `n` has `60 - n` rows.
    let values: Vec<i64> = (0..40).flat_map(|value| vec![value; 60 - value as usize]).collect();
    let row = |(id, &value)| row_with(id as i64, "count", Value::Int(value));
    let mut layout = sealed(&Vec::from_iter(values.iter().enumerate().map(row)));
    let body = r#"{"size":0,"aggs":{"a":{"terms":{"field":"count","size":2}}}}"#;
    let request = layout.request(body).unwrap();
    // The second search makes the recent entry, and the third has lost all the groups that it kept.
    // The third changes less than the second, or it would make another.
    for hidden in [0..0, 1200..1620, 0..345] {
        hidden.for_each(|id| hide(&mut layout, id));
        assert_eq!(layout.answer(&request), layout.oracle_answer(&request));
    }
}

/// Such a state is collected over the full entry's docs, of which some are no longer matches.
#[test]
fn a_state_that_is_partitioned_or_flushed_can_join_a_query_s_two_entries() {
    let row = |id: i64| row_with(id, "count", Value::Int((id % 300) << 40));
    let mut layout = sealed(&Vec::from_iter((0..6000).map(row)));
    let original = layout.leaves.clone();
    let by_key = json!({"terms": {"field": "count", "size": 3, "order": {"_key": "asc"}}});
    let latecomers = [by_key, json!({"terms": {"field": "count", "size": 3}})];
    for group_bytes in [0, 3000, 1 << 20] {
        for latecomer in &latecomers {
            layout.leaves = original.clone();
            layout.caches = SearchCaches::new(CacheLimits { group_bytes, ..EAGER });
            let sum = &json!({"sum": {"field": "count"}});
            for (hidden, aggregation) in
                [(0..0, sum), (0..20, sum), (0..0, latecomer), (0..0, latecomer)]
            {
                hidden.for_each(|id| hide(&mut layout, 300 * id));
                let body = json!({"size": 0, "aggs": {"a": aggregation}});
                let request = layout.request(&body.to_string()).unwrap();
                assert_eq!(
                    layout.answer(&request),
                    layout.oracle_answer(&request),
                    "{group_bytes}: {body}"
                );
            }
        }
    }
}

/// Once a page has been flushed it may hold more groups, and then counts the rest of the part by
/// terms.
#[test]
fn a_long_page_that_is_flushed_in_the_middle_of_a_part_counts_each_row_once() {
    let row = |id: i64| row_with(id, "code", Value::Text(format!("c{}", id % 17_000)));
    let layout = sealed(&Vec::from_iter((0..290_000).map(row)));
    let composite = json!({"sources": [{"code": {"terms": {"field": "code"}}}], "size": 8200});
    let body = json!({"size": 0, "aggs": {"a": {"composite": composite}}});
    let mut request = layout.request(&body.to_string()).unwrap();
    request.uses_cache = false;
    let [answer, expected] =
        [layout.answer(&request), layout.oracle_answer(&request)].map(Result::unwrap);
    assert!(answer == expected, "{answer:.400} is not {expected:.400}");
}

#[test]
fn sparse_numbers_and_distinct_values_are_cached_like_any_others() {
    let row = |id: i64| row_with(id, "count", Value::Int((id % 40).min(id % 7) << 50));
    let mut layout = sealed(&Vec::from_iter((0..1000).map(row)));
    let field = json!({"field": "count"});
    let body = json!({"size": 0, "aggs": {"a": {"terms": field}, "b": {"cardinality": field}}});
    let request = layout.request(&body.to_string()).unwrap();
    for searches in 0..3 {
        hide(&mut layout, searches as i64);
        assert_eq!(layout.answer(&request), layout.oracle_answer(&request));
        assert_eq!(layout.caches.report().hits, 2 * searches);
    }
}

/// Rows like a log's: in the order of their dates, with many distinct values and a few outliers.
fn log_rows(table: &RowGenerator, size: i64, random: &mut Random) -> Vec<Row> {
    let micros_per_row = pick(random, &[1_000_000, 20_000_000, 3_600_000_000]);
    let distinct = pick(random, &[5, 300, 5000]);
    let scale = pick(random, &[1, 1, 1 << 20, 1 << 50]);
    let exponents = pick(random, &[1, 20, 70, 200]);
    let row = |id: i64| {
        let mut row = table.row(id, random);
        let jitter = random.below(3 * micros_per_row as u64) as i64;
        let date = SPRING_MILLIS * 1000 + (id - size / 2) * micros_per_row + jitter;
        let double = (random.fraction() - 0.3) * 2f64.powi(random.below(exponents) as i32);
        let values = [
            (3, Value::Text(format!("c{}", skewed(random, distinct)))),
            (5, Value::Int((skewed(random, distinct) as i64 - 20) * scale)),
            (7, Value::Double(double)),
            (8, Value::Decimal((id / 8 + random.below(50) as i64).into())),
            (10, Value::Date(date)),
        ];
        // The rest keep the table's values, some of which are extreme.
        for (field, value) in values {
            if row.values[field] != Value::Null && random.below(1000) > 0 {
                row.values[field] = value;
            }
        }
        row
    };
    (0..size).map(row).collect()
}

/// Requests that the grammar seldom draws, and that large parts answer in ways of their own.
fn bodies_for_large_parts(random: &mut Random) -> Vec<String> {
    let mut number = || json!({"field": pick(random, &["count", "ratio", "price", "at"])});
    let extremes = json!({"least": {"min": number()}, "most": {"max": number()}});
    let metrics = json!({"sum": {"sum": {"field": "price"}}, "most": {"max": number()}});
    let field = pick(random, &["code", "code", "count", "tags"]);
    let top = json!({"field": field, "size": 2});
    let order = json!({"sum": pick(random, &["asc", "desc"])});
    let steps = json!({
        "field": "at", "fixed_interval": pick(random, &["10m", "7h", "40d"]), "min_doc_count": 1,
        "time_zone": pick(random, &["UTC", "Europe/Paris"]),
    });
    let sources = json!([
        {"x": {"terms": {"field": pick(random, &["name", "tags", "small"]), "missing_bucket": true}}},
        {"y": {"terms": {"field": field, "order": pick(random, &["asc", "desc"])}}},
    ]);
    let aggregations = [
        json!({"filter": {"match_all": {}}, "aggs": extremes}),
        json!({"terms": top, "aggs": metrics}),
        json!({"terms": {"field": field, "size": 2, "order": order}, "aggs": metrics}),
        json!({"terms": top, "aggs": {"steps": {"date_histogram": steps}}}),
        json!({"date_histogram": steps, "aggs": {"names": {"terms": {"field": "name"}}}}),
        json!({"composite": {"sources": sources, "size": 20}, "aggs": extremes}),
    ];
    let query = json!({"range": {"small": {"lte": random.within(1..=4)}}});
    aggregations.map(|it| json!({"size": 0, "query": query, "aggs": {"a": it}}).to_string()).into()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 0, ..Default::default() })]

    /// Only large parts have several blocks, zones that need not be read, arrays of counts that
    /// grow, and pages that close their windows early. Some of that is done only when nothing is
    /// cached.
    #[test]
    fn large_parts_give_the_oracle_s_answer_with_and_without_the_cache(seed: u64) {
        let random = &mut Random::new(seed);
        let table = RowGenerator {
            key_type: KeyType::Int,
            null_percent: pick(random, &[0, 0, 30]),
            extreme_percent: pick(random, &[0, 50]),
        };
        let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, None, Some(3), Some(10)])));
        let rows = log_rows(&table, 16_000, random);
        let (old, recent) = rows.split_at(pick(random, &[9000, 15_500]));
        let mut layout = TestIndex::plain(&mapping, &[recent]);
        layout.leaves.insert(0, TestIndex::sealed(&mapping, old).leaves.concat());
        // With less memory, a top leaves its metrics to a later round, and counts in partitions.
        layout.caches = SearchCaches::new(CacheLimits { group_bytes: pick(random, &[1 << 30, 4 << 20]), ..EAGER });
        let mut requests = RequestGenerator::new(random.fork(0));
        let body = |number| {
            let query = if number % 3 > 0 { json!({"match_all": {}}) } else { requests.body()["query"].take() };
            json!({"size": 0, "query": query, "aggs": requests.aggregations(2, true)}).to_string()
        };
        let mut bodies: Vec<_> = (0..10).map(body).collect();
        bodies.extend(bodies_for_large_parts(random));
        for _ in 0..2 {
            for body in &bodies {
                let Some(mut request) = layout.quick_request(body) else { continue };
                let expected = layout.oracle_answer(&request).map_err(|it| it.kind);
                assert_eq!(layout.answer(&request).map_err(|it| it.kind), expected, "cached: {body}");
                request.uses_cache = false;
                assert_eq!(layout.answer(&request).map_err(|it| it.kind), expected, "in one leaf: {body}");
                let gathered = layout.search_in_rounds(&request).map(|it| it.json).map_err(|it| it.kind);
                assert_eq!(gathered, expected, "in rounds: {body}");
            }
            layout.leaves = changed(&layout.leaves, &table, 3, random);
        }
    }
}

/// A search checks its deadline once for each fixed amount of work.
struct DeadlineCheckCounter(Rc<Cell<usize>>);

impl YieldCheck for DeadlineCheckCounter {
    fn check(&self) -> Result<()> {
        self.0.set(self.0.get() + 1);
        Ok(())
    }
}

fn work(layout: &mut TestIndex, aggregations: &Json) -> usize {
    layout.caches = SearchCaches::new(NO_CACHES);
    let request = layout.request(&json!({"size": 0, "aggs": aggregations}).to_string()).unwrap();
    let checks = Rc::new(Cell::new(0));
    layout.answer_by(&request, DeadlineCheckCounter(checks.clone())).unwrap();
    checks.get()
}

fn many_rows() -> Vec<Row> {
    let table = RowGenerator { key_type: KeyType::Int, null_percent: 0, extreme_percent: 0 };
    let random = &mut Random::new(1);
    (0..30_000).map(|id| table.row(id, random)).collect()
}

#[test]
fn a_filter_in_many_buckets_is_no_more_work_than_in_a_few() {
    let mut layout = sealed(&many_rows());
    let [few, many] = [2, 60].map(|size| {
        let filter = json!({"f": {"filter": {"prefix": {"body": "r"}}}});
        work(&mut layout, &json!({"a": {"terms": {"field": "code", "size": size}, "aggs": filter}}))
    });
    assert!(few > 4 && many <= 2 * few, "{few} checks, and then {many}");
}

#[test]
fn a_root_with_little_memory_gets_the_same_answer_from_smaller_rounds() -> Result<()> {
    const MERGE_BYTES: usize = 256 << 10;
    let rows = Vec::from_iter((0..10_000).map(|id| row_with(id, "count", Value::Int(id % 9000))));
    let mapping = Arc::new(mapping(KeyType::Int, None));
    let layout = TestIndex::plain(&mapping, &[&rows[..5000], &rows[5000..]]);
    for order in ["asc", "desc"] {
        let terms = json!({"field": "count", "size": 1500, "order": {"_count": order}});
        let request = layout.request(&json!({"aggs": {"a": {"terms": terms}}}).to_string())?;
        let (mut root, mut round) =
            RootSearch::with_merge_bytes(&request, &mapping, 2, MERGE_BYTES);
        let mut largest_merge = 0;
        let answer = loop {
            let reply = |&at: &usize| {
                let cache = layout.caches.of_index(0, true);
                LeafSearch::new(&request, &mapping, &layout.leaves[at], cache, far_off())
                    .reply(&round)
            };
            let responses = root.pending_leaves().iter().map(reply).collect::<Result<Vec<_>>>()?;
            largest_merge = largest_merge.max(responses.iter().map(|it| it.merge_bytes()).sum());
            match root.absorb(responses, far_off())? {
                RoundOutcome::NextRound(next) => round = next,
                RoundOutcome::Done(answer) => break answer,
            }
        };
        assert!((MERGE_BYTES / 2..=MERGE_BYTES).contains(&largest_merge), "{largest_merge}");
        assert_eq!(layout.print(&answer, &request)?, layout.oracle_answer(&request)?);
    }
    Ok(())
}

#[test]
fn hidden_outliers_add_no_work() {
    let months = json!({"date_histogram": {"field": "at", "calendar_interval": "month"},
        "aggs": {"sum": {"sum": {"field": "price"}}}});
    let report =
        json!({"a": {"terms": {"field": "count", "size": 50}, "aggs": {"months": months}}});
    let mut rows = many_rows();
    let plain = work(&mut sealed(&rows), &report);
    rows.push(row_with(-100, "at", Value::Date(140 * SPRING_MILLIS * 1000)));
    rows.push(row_with(-101, "price", Value::Decimal(10i128.pow(30))));
    rows.push(row_with(-102, "count", Value::Int(i64::MIN)));
    let mut layout = sealed(&rows);
    (-102..=-100).for_each(|id| hide(&mut layout, id));
    assert_eq!(work(&mut layout, &report), plain);
}

#[test]
fn metrics_come_with_their_groups_in_the_same_round() {
    let rows = many_rows();
    let layout =
        TestIndex::plain(&Arc::new(mapping(KeyType::Int, None)), &[&rows[..500], &rows[500..999]]);
    let rounds = |aggregation: Json| {
        let request = layout.request(&json!({"size": 0, "aggs": {"a": aggregation}}).to_string());
        layout.search_in_rounds(&request.unwrap()).unwrap().rounds
    };
    let sum = json!({"s": {"sum": {"field": "price"}}});
    let days = json!({"date_histogram": {"field": "at", "calendar_interval": "day"}, "aggs": sum});
    assert_eq!(rounds(json!({"terms": {"field": "name"}, "aggs": sum})), 1);
    assert_eq!(rounds(json!({"terms": {"field": "name", "order": {"s": "desc"}}, "aggs": sum})), 1);
    assert_eq!(rounds(json!({"terms": {"field": "name", "min_doc_count": 0}})), 1);
    assert_eq!(rounds(json!({"terms": {"field": "name"}, "aggs": {"days": days}})), 2);
}

/// Rows in some hundreds of groups, whose values have a long tail in one direction or in both.
fn rows_with_skewed_values(size: i64, random: &mut Random) -> Vec<Row> {
    let negative_percent = pick(random, &[0, 10, 100]);
    let null_percent = pick(random, &[0, 30, 95]);
    let spread_bits = pick(random, &[2, 8, 20]);
    let row = |id| {
        let mut row = row_with(id, "count", Value::Int(skewed(random, 700) as i64));
        let bound = 2 << skewed(random, spread_bits);
        let magnitude = 1 + random.below(bound) as i64;
        let value = if random.percent(negative_percent) { -magnitude } else { magnitude };
        if !random.percent(null_percent) {
            row.values[6] = Value::Int(value);
            row.values[7] = Value::Double(value as f64 / 10.0);
        }
        row
    };
    (0..size).map(row).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 40, max_shrink_iters: 0, ..Default::default() })]

    /// There are groups enough for every leaf to leave some out.
    #[test]
    fn the_first_groups_by_a_metric_are_true_however_the_leaves_disagree(seed: u64) {
        let random = &mut Random::new(seed);
        let rows = rows_with_skewed_values(3000, random);
        let leaves: Vec<_> = rows.chunks(pick(random, &[300, 1000, 1500])).collect();
        let layout = TestIndex::plain(&Arc::new(mapping(KeyType::Int, None)), &leaves);
        for figure in ["sum", "avg", "min", "max", "value_count"] {
            for direction in ["asc", "desc"] {
                let order = pick(random, &[json!({"m": direction}), json!([{"m": direction}, {"_count": "asc"}])]);
                let terms = json!({"field": "count", "size": pick(random, &[1, 5, 40]), "order": order,
                    "min_doc_count": pick(random, &[1, 1, 8])});
                let metric = json!({figure: {"field": pick(random, &["small", "ratio"])}});
                let body = json!({"size": 0, "aggs": {"a": {"terms": terms, "aggs": {"m": metric}}}});
                let request = layout.request(&body.to_string()).unwrap();
                let expected = layout.oracle_answer(&request);
                assert_eq!(layout.answer(&request), expected, "in one leaf: {body}");
                assert_eq!(layout.search_in_rounds(&request).map(|it| it.json), expected, "in rounds: {body}");
            }
        }
    }
}

#[test]
fn a_group_that_no_leaf_names_may_have_the_greatest_sum() {
    // Each leaf has 200 groups of its own that sum to 10, and 9 in group 0. Only one has group −1.
    let rounds_and_winner = |rival: i64| {
        let row = |id: i64, group, value| {
            let mut row = row_with(id, "count", Value::Int(group));
            row.values[6] = Value::Int(value);
            row
        };
        let leaf = |leaf: i64| {
            let own = (1..=200).map(|at| row(1000 * leaf + at, 1000 * leaf + at, 10));
            let mut rows = Vec::from_iter(own.chain([row(1000 * leaf, 0, 9)]));
            rows.extend((leaf == 0).then(|| row(999, -1, rival)));
            rows
        };
        let leaves = [0, 1, 2].map(leaf);
        let layout = TestIndex::plain(
            &Arc::new(mapping(KeyType::Int, None)),
            &leaves.each_ref().map(Vec::as_slice),
        );
        let terms = json!({"field": "count", "size": 1, "order": {"s": "desc"}});
        let body = json!({"size": 0, "aggs": {"a": {"terms": terms, "aggs": {"s": {"sum": {"field": "small"}}}}}});
        let outcome = layout.search_in_rounds(&layout.request(&body.to_string()).unwrap()).unwrap();
        let response: Json = outcome.json.parse().unwrap();
        (outcome.rounds, response["aggregations"]["a"]["buckets"][0]["key"].as_i64().unwrap())
    };
    assert_eq!(rounds_and_winner(31), (2, -1));
    assert_eq!(rounds_and_winner(28), (3, -1));
    assert_eq!(rounds_and_winner(26), (3, 0));
}

#[test]
fn a_group_that_no_leaf_names_may_have_the_greatest_mean() {
    let row = |id: i64, group, value| {
        let mut row = row_with(id, "count", Value::Int(group));
        row.values[6] = Value::Int(value);
        row
    };
    // The other leaf halves the means of all that come before group 0.
    let high = Vec::from_iter((0..200).map(|it| row(it, it, if it == 0 { 90 } else { 100 })));
    let low = Vec::from_iter((1..200).map(|group| row(1000 + group, group, 0)));
    let terms = json!({"field": "count", "size": 1, "order": {"m": "desc"}});
    let aggs = json!({"a": {"terms": terms, "aggs": {"m": {"avg": {"field": "small"}}}}});
    for leaves in [[&high[..], &low], [&low, &high]] {
        let layout = TestIndex::plain(&Arc::new(mapping(KeyType::Int, None)), &leaves);
        let request = layout.request(&json!({"size": 0, "aggs": aggs}).to_string()).unwrap();
        let response: Json = layout.search_in_rounds(&request).unwrap().json.parse().unwrap();
        assert_eq!(response["aggregations"]["a"]["buckets"][0]["key"], 0);
    }
}

#[test]
fn rows_are_never_taken_out_of_a_page_that_has_been_flushed() {
    let row = |id: i64, group| row_with(id, "count", Value::Int(group));
    let mut layout = sealed(&Vec::from_iter((0..3000).map(|id| row(id, id / 750))));
    layout.caches = SearchCaches::new(CacheLimits { group_bytes: 0, ..EAGER });
    let check = |layout: &TestIndex, size: usize| {
        let sources = json!([{"x": {"terms": {"field": "count"}}}]);
        let body =
            json!({"size": 0, "aggs": {"a": {"composite": {"sources": sources, "size": size}}}});
        let request = layout.request(&body.to_string()).unwrap();
        assert_eq!(layout.answer(&request), layout.oracle_answer(&request), "size {size}");
    };
    // A page of two has room for the four groups, so its state is cached.
    check(&layout, 2);
    // The corrections bring enough groups for a flush, and then take a row out.
    let newer = Vec::from_iter((3000..3050).map(|id| row(id, id)));
    layout.leaves.extend(TestIndex::plain(&layout.mapping, &[&newer]).leaves);
    hide(&mut layout, 0);
    check(&layout, 2);
    // A page of one is flushed while it is collected over the entry's docs, which include that row.
    check(&layout, 1);
}

#[test]
fn a_log_s_rows_on_the_boundaries_of_steps_are_in_the_later_step() {
    let row = |id: i64| row_with(id, "at", Value::Date((SPRING_MILLIS + id * 10_000) * 1000));
    let layout = sealed(&Vec::from_iter((0..20_000).map(row)));
    for interval in ["hour", "day"] {
        let steps =
            json!({"field": "at", "calendar_interval": interval, "time_zone": "Europe/Paris"});
        let body = json!({"size": 0, "aggs": {"a": {"date_histogram": steps}}});
        let request = layout.request(&body.to_string()).unwrap();
        assert_eq!(layout.answer(&request), layout.oracle_answer(&request));
    }
}

/// Rows that lie together are ruled out by their zones, but not those that tie with the extreme.
#[test]
fn a_cached_extreme_is_corrected_when_a_run_of_rows_is_taken_out() {
    let rows = Vec::from_iter((0..9000).map(|id| row_with(id, "count", Value::Int(id / 4))));
    let mut layout = sealed(&rows);
    let aggregations = json!({"a": {"max": {"field": "count"}}, "b": {"min": {"field": "count"}}});
    let request = layout.request(&json!({"size": 0, "aggs": aggregations}).to_string()).unwrap();
    for hidden in [0..0, 8998..9000, 0..6, 8990..8998] {
        hidden.for_each(|id| hide(&mut layout, id));
        assert_eq!(layout.answer(&request).unwrap(), layout.oracle_answer(&request).unwrap());
    }
}
