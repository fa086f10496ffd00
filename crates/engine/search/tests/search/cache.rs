//! The caches change no answer, whichever snapshots use them in turn, and however small they are.

use std::sync::Arc;

use proptest::prelude::*;
use serde_json::{Value, json};
use snapdex_larkspur::Random;
use snapdex_schema::KeyType;
use snapdex_search::{CacheLimits, SearchCaches};
use snapdex_segment::{Doc, Part, View};

use crate::request_generator::RequestGenerator;
use crate::row_generator::{RowGenerator, mapping, pick};
use crate::test_index::{EAGER, NO_CACHES, TestIndex, view};

const NO_NULLS_OR_EXTREMES: RowGenerator =
    RowGenerator { key_type: KeyType::Int, null_percent: 0, extreme_percent: 0 };

/// Some usual shapes of aggregation.
pub fn kept_shapes() -> Value {
    let months = json!({"field": "at", "calendar_interval": "week", "time_zone": "Europe/London"});
    json!({
        "codes": {"terms": {"field": "code", "size": 2}},
        "tags": {"terms": {"field": "tags", "size": 3, "order": [{"_count": "desc"}, {"_key": "desc"}]}},
        "counts": {"terms": {"field": "count", "size": 4}},
        "prices": {"range": {"field": "price", "ranges": [{"to": -1}, {"from": -2, "to": 3}, {"from": 0}]}},
        "ratios": {"histogram": {"field": "ratio", "interval": 3}, "aggs": {"n": {"stats": {"field": "count"}}}},
        "names": {"terms": {"field": "name", "size": 5}, "aggs": {
            "mean": {"avg": {"field": "small"}},
            "weeks": {"date_histogram": months, "aggs": {"sum": {"sum": {"field": "price"}}}},
        }},
    })
}

fn layout(table: &RowGenerator, size: i64, random: &mut Random) -> TestIndex {
    let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2), Some(3)])));
    let rows: Vec<_> = (0..size + size / 10).map(|id| table.row(id, random)).collect();
    let (rows, hidden) = rows.split_at(size as usize);
    TestIndex::random(&mapping, rows, hidden, random)
}

/// Another snapshot of the same parts, in which some docs have begun or ended, and tails have
/// grown.
pub fn changed(
    leaves: &[Vec<View>],
    table: &RowGenerator,
    most: u64,
    random: &mut Random,
) -> Vec<Vec<View>> {
    let mut leaves = leaves.to_vec();
    // A snapshot may see nothing of a part.
    leaves.iter_mut().for_each(|views| views.retain(|_| most < 50 || random.percent(90)));
    for view in leaves.iter_mut().flatten() {
        if let Part::Tail(_) = view.part() {
            let docs = view.append([&table.row(random.bits() as u32 as i64, random)]);
            view.show(Doc(docs.start));
        }
        for _ in 0..random.below(most + 1) {
            let doc = Doc(random.below(u64::from(view.part().len()) + 1) as u32);
            if random.percent(50) { view.hide(doc) } else { view.show(doc) }
        }
    }
    leaves
}

fn plainly(layout: &TestIndex) -> TestIndex {
    let caches = SearchCaches::new(NO_CACHES);
    TestIndex { mapping: layout.mapping.clone(), leaves: layout.leaves.clone(), caches }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn snapshots_in_any_order_get_the_plain_answer(seed: u64) {
        let random = &mut Random::new(seed);
        let null_percent = pick(random, &[0, 15]);
        let extreme_percent = pick(random, &[0, 0, 0, 1]);
        let table = RowGenerator { null_percent, extreme_percent, ..NO_NULLS_OR_EXTREMES };
        let mut layout = layout(&table, pick(random, &[200, 1500, 5000]), random);
        layout.caches = SearchCaches::new(CacheLimits {
            ordinal_bytes: pick(random, &[EAGER.ordinal_bytes, EAGER.ordinal_bytes, 5000]),
            entry_bytes: pick(random, &[EAGER.entry_bytes, EAGER.entry_bytes, 20_000]),
            group_bytes: pick(&mut random.fork(1), &[EAGER.group_bytes, EAGER.group_bytes, 3000]),
            ..EAGER
        });
        let mut requests = RequestGenerator::new(random.fork(0));
        let mut bodies: Vec<_> = (0..8).map(|_| requests.body()).collect();
        bodies[0]["query"] = json!({"match_all": {}});
        bodies[1]["query"] = json!({"match": {"title": "red"}});
        for (number, body) in bodies.iter_mut().enumerate() {
            let aggs = if number < 3 { kept_shapes() } else { requests.aggregations(2, true) };
            *body = json!({"size": 0, "query": body["query"], "aggs": aggs});
        }
        let mut snapshots = vec![layout.leaves.clone()];
        for _ in 0..6 {
            layout.leaves = changed(&pick(random, &snapshots), &table, pick(random, &[3, 3, 60]), random);
            snapshots.push(layout.leaves.clone());
            for body in &bodies {
                let Some(request) = layout.quick_request(&body.to_string()) else { continue };
                let plain = plainly(&layout).answer(&request);
                let expected = layout.oracle_answer(&request).map_err(|it| it.kind);
                assert_eq!(plain.clone().map_err(|it| it.kind), expected, "oracle: {body}");
                assert_eq!(layout.answer(&request), plain, "in one leaf: {body}");
                assert_eq!(layout.search_in_rounds(&request).map(|it| it.json), plain, "in rounds: {body}");
            }
        }
    }
}

/// Replaces some of a shard's last parts with one segment, which lacks a few of their hidden docs.
pub fn merge(views: &mut Vec<View>, random: &mut Random) {
    let inputs =
        views.split_off(views.len() - random.within(1..=3).min(views.len() as u64) as usize);
    let mut rows = Vec::new();
    for view in &inputs {
        let docs = (0..view.part().len()).map(Doc);
        let kept = docs.filter(|&doc| view.contains(doc) || random.percent(50));
        rows.extend(kept.map(|doc| (view.part().row(doc).unwrap(), view.contains(doc))));
    }
    let rows: Vec<_> = rows.iter().map(|(row, is_visible)| (row, *is_visible)).collect();
    views.push(view(inputs[0].part().mapping(), &rows, true));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, max_shrink_iters: 0, ..Default::default() })]

    /// Each step begins from any earlier one, as an old snapshot or a writer's own view does. The
    /// queries ask for different aggregations each time, so that the two entries have different
    /// states.
    #[test]
    fn counts_stay_exact_through_merges_and_changes_of_shards(seed: u64) {
        let random = &mut Random::new(seed);
        let mapping = Arc::new(mapping(NO_NULLS_OR_EXTREMES.key_type, pick(random, &[None, Some(2)])));
        let mut ids = 0..;
        let mut part = |size, is_sealed, random: &mut Random| {
            let rows: Vec<_> = ids.by_ref().take(size).map(|id| NO_NULLS_OR_EXTREMES.row(id, random)).collect();
            let rows: Vec<_> = rows.iter().map(|row| (row, random.percent(95))).collect();
            view(&mapping, &rows, is_sealed)
        };
        let shards: Vec<Vec<_>> =
            (0..3).map(|_| [900, 60, 8].map(|size| part(size, true, random)).into()).collect();
        let caches = SearchCaches::new(CacheLimits {
            min_matches: pick(random, &[1, 20]),
            spare_groups: pick(random, &[2, 10]),
            group_bytes: pick(random, &[EAGER.group_bytes, EAGER.group_bytes, 3000]),
            ..EAGER
        });
        let mut layout = TestIndex { mapping: mapping.clone(), leaves: Vec::new(), caches };
        let mut requests = RequestGenerator::new(random.fork(0));
        let aggregations = [kept_shapes(), requests.aggregations(2, true), requests.aggregations(2, true)];
        let mut queries = vec![json!({"match_all": {}}), requests.body()["query"].clone()];
        queries.extend(["red", "red wool", "wool blue red"].map(|it| json!({"match": {"title": it}})));
        let small = json!({"range": {"small": {"lt": 2}}});
        queries.push(json!({"bool": {"should": [queries[2], small]}}));

        let mut history = vec![shards];
        for _ in 0..14 {
            let before = if random.percent(70) { history[history.len() - 1].clone() } else { pick(random, &history) };
            let mut shards = changed(&before, &NO_NULLS_OR_EXTREMES, pick(random, &[2, 20]), random);
            let shard = &mut shards[random.below(3) as usize];
            match random.below(3) {
                0 => merge(shard, random),
                1 => shard.push(part(pick(random, &[5, 50]), random.percent(70), random)),
                _ => {}
            }
            let asked = shards.iter().filter(|_| random.percent(85)).flatten().cloned();
            layout.leaves = vec![asked.collect(), Vec::new()];
            history.push(shards);
            for query in &queries {
                let body = json!({"size": 3, "query": query, "aggs": pick(random, &aggregations)});
                let Some(request) = layout.quick_request(&body.to_string()) else { continue };
                let expected = layout.oracle_answer(&request).map_err(|it| it.kind);
                assert_eq!(layout.answer(&request).map_err(|it| it.kind), expected, "{body}");
                let gathered = layout.search_in_rounds(&request).map(|it| it.json);
                assert_eq!(gathered.map_err(|it| it.kind), expected, "in rounds: {body}");
            }
        }
        prop_assert!(layout.caches.report().hits > 0);
    }
}

/// A layout whose rows are in one segment.
fn sealed(size: i64, random: &mut Random) -> TestIndex {
    let is_sealed = |layout: &TestIndex| match &layout.leaves.concat()[..] {
        [view] => matches!(view.part(), Part::Segment(_)),
        _ => false,
    };
    std::iter::repeat_with(|| layout(&NO_NULLS_OR_EXTREMES, size, random)).find(is_sealed).unwrap()
}

#[test]
fn counts_outlive_writes_and_are_shared_by_queries_that_match_alike() {
    let random = &mut Random::new(1);
    let mut layout = sealed(3000, random);
    layout.caches = SearchCaches::new(CacheLimits { spare_groups: 40, ..EAGER });
    let word = json!({"match": {"title": "red"}});
    let small = json!({"range": {"small": {"lt": 4}}});
    let mut search = |mut body: Value| {
        body["aggs"] = kept_shapes();
        layout.leaves = changed(&layout.leaves, &NO_NULLS_OR_EXTREMES, 10, random);
        let request = layout.request(&body.to_string()).unwrap();
        assert_eq!(layout.answer(&request), layout.oracle_answer(&request));
        let report = layout.caches.report();
        (report.hits, report.misses)
    };
    // Six aggregations in the first round, and the weeks of the top names in the second.
    assert_eq!(search(json!({"query": {"bool": {"must": [word], "filter": [small]}}})), (0, 7));
    let alike = json!({"bool": {"filter": [small, word]}});
    assert_eq!(search(json!({"query": alike, "sort": "at", "from": 5})), (7, 7));
    assert_eq!(search(json!({"query": alike, "request_cache": false})), (7, 7));
    assert_eq!(search(json!({"query": word})), (7, 14));
}

/// How many hits and misses there have been after a search of some views, whose answer is checked.
fn search(layout: &mut TestIndex, views: &[&[View]], query: Value) -> (u64, u64) {
    layout.leaves = vec![views.concat()];
    let body = json!({"query": query, "aggs": {"n": kept_shapes()["prices"]}});
    let request = layout.request(&body.to_string()).unwrap();
    assert_eq!(layout.answer(&request), layout.oracle_answer(&request));
    let report = layout.caches.report();
    (report.hits, report.misses)
}

#[test]
fn counts_outlive_the_smaller_segments_but_not_the_largest() {
    let random = &mut Random::new(2);
    let mut layout = sealed(3000, random);
    let [large, rewritten, old, new] =
        &[3000, 3000, 200, 200].map(|size| sealed(size, random).leaves.concat());
    let steps: [&[&[View]]; 5] =
        [&[large, old], &[large, old, new], &[large, new], &[large, new], &[rewritten, new]];
    let misses = steps.map(|views| search(&mut layout, views, json!({"match_all": {}})).1);
    assert_eq!(misses, [1, 1, 1, 1, 2]);
}

#[test]
fn counts_of_some_shards_serve_a_leaf_that_is_given_more() {
    let random = &mut Random::new(4);
    let mut layout = sealed(1000, random);
    let [a, b, c] = &[1000; 3].map(|size| sealed(size, random).leaves.concat());
    let steps: [&[&[View]]; 5] = [&[a, b], &[a, b, c], &[b, c], &[a, b], &[b, c]];
    let misses = steps.map(|views| search(&mut layout, views, json!({"match_all": {}})).1);
    assert_eq!(misses, [1, 1, 2, 2, 2]);
}

#[test]
fn queries_for_any_of_several_words_share_the_counts_of_the_commonest() {
    let mut layout = sealed(3000, &mut Random::new(5));
    let views = layout.leaves.concat();
    let texts = ["red wool", "red", "zebra red", "red wool"];
    let figures =
        texts.map(|text| search(&mut layout, &[&views], json!({"match": {"title": text}})));
    assert_eq!(figures, [(0, 1), (1, 1), (2, 1), (3, 1)]);
}

#[test]
fn the_caches_stay_within_their_limits() {
    let mut layout = sealed(3000, &mut Random::new(1));
    layout.caches =
        SearchCaches::new(CacheLimits { ordinal_bytes: 4200, entry_bytes: 50_000, ..EAGER });
    for below in -10..20 {
        let body = json!({"query": {"range": {"count": {"lt": below}}}, "aggs": kept_shapes()});
        layout.answer(&layout.request(&body.to_string()).unwrap()).unwrap();
        let report = layout.caches.report();
        assert!((1..=50_000).contains(&report.entry_bytes), "{report:?}");
        assert!((1..=4200).contains(&report.ordinal_bytes), "{report:?}");
    }
}

#[test]
fn a_full_entry_is_renewed_once_its_corrections_have_cost_as_much_as_a_recount() {
    let mut layout = sealed(3000, &mut Random::new(3));
    // These corrections are too few for a recent entry.
    layout.caches = SearchCaches::new(CacheLimits { min_matches: 200, ..EAGER });
    let body = json!({"aggs": {"n": kept_shapes()["prices"]}});
    let request = layout.request(&body.to_string()).unwrap();
    let misses_after = |searches, layout: &TestIndex| {
        for _ in 0..searches {
            assert_eq!(layout.answer(&request), layout.oracle_answer(&request));
        }
        layout.caches.report().misses
    };
    assert_eq!(misses_after(1, &layout), 1);
    layout.each_view(|view| view.set((0..100).map(Doc), false));
    assert_eq!([20, 20, 40].map(|searches| misses_after(searches, &layout)), [1, 2, 2]);
}
