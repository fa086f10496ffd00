//! Summaries of heavy terms change no answer at any snapshot, and do not follow the queries.

use std::sync::Arc;

use proptest::prelude::*;
use serde_json::{Value, json};
use snapdex_larkspur::Random;
use snapdex_schema::{KeyType, Row};
use snapdex_search::{CacheLimits, SearchCaches, SummaryLimits, restrict};
use snapdex_segment::Doc;

use crate::cache::{changed, kept_shapes, merge};
use crate::cached_hits::{hide_by_length, hide_hits};
use crate::hit_pruning::{row, words};
use crate::request_generator::RequestGenerator;
use crate::row_generator::{NAMES, RowGenerator, mapping, pick};
use crate::test_index::{EAGER, TestIndex, far_off};

const TABLE: RowGenerator =
    RowGenerator { key_type: KeyType::Int, null_percent: 5, extreme_percent: 0 };

fn rows(len: i64, random: &mut Random) -> Vec<Row> {
    (0..len).map(|id| row(&TABLE, id, random)).collect()
}

fn caches(summaries: SummaryLimits) -> SearchCaches {
    SearchCaches::new(CacheLimits { summaries, spare_groups: 4, ..EAGER })
}

/// One segment, in which every tenth doc is hidden.
fn one_segment(summaries: SummaryLimits) -> TestIndex {
    let mapping = Arc::new(mapping(TABLE.key_type, None));
    let mut index = TestIndex::sealed(&mapping, &rows(3000, &mut Random::new(1)));
    index.each_view(|view| view.set((0..3000).step_by(10).map(Doc), false));
    TestIndex { caches: caches(summaries), ..index }
}

/// Checks the answer with result caches off, and returns how many summaries it came from.
fn summaries_used(index: &TestIndex, mut body: Value) -> u64 {
    body["request_cache"] = false.into();
    let request = index.request(&body.to_string()).unwrap();
    let before = index.caches.report().summary_hits;
    assert_eq!(index.answer(&request), index.oracle_answer(&request), "{body}");
    index.caches.report().summary_hits - before
}

fn faceted(query: Value) -> Value {
    json!({"size": 0, "query": query, "aggs": {"n": kept_shapes()["prices"]}})
}

fn word(text: &str) -> Value {
    json!({"match": {"title": text}})
}

/// Queries that a summary can serve, and some that it nearly can.
fn query(random: &mut Random) -> Value {
    let one = word(&words(1, random));
    let name = json!({"term": {"name": pick(random, &NAMES)}});
    let filter = json!({"range": {"small": {"lt": pick(random, &[1, 3, 4])}}});
    let queries = [
        one.clone(),
        word(&words(3, random)),
        name.clone(),
        json!({"terms": {"name": [pick(random, &NAMES), pick(random, &NAMES)]}}),
        json!({"term": {"tags": pick(random, &NAMES)}}),
        json!({"multi_match": {"query": words(2, random), "fields": ["title", "body"]}}),
        json!({"bool": {"must": one, "filter": filter}}),
        json!({"bool": {"filter": [name, filter]}}),
        json!({"bool": {"should": [one, name], "must_not": {"term": {"small": 4}}}}),
    ];
    pick(random, &queries)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 8, max_shrink_iters: 0, ..Default::default() })]

    /// Each step begins from any earlier one, as an old pin or a writer's own view does.
    #[test]
    fn snapshots_in_any_order_get_the_oracles_answer(seed: u64) {
        let random = &mut Random::new(seed);
        let mapping = Arc::new(mapping(TABLE.key_type, pick(random, &[None, Some(2)])));
        let rows = rows(2200, random);
        let mut index = TestIndex::random(&mapping, &rows[..2000], &rows[2000..], random);
        let pace = pick(random, &[4, SummaryLimits::EAGER.pace]);
        index.caches = caches(SummaryLimits { pace, min_term_docs: 40, ..SummaryLimits::EAGER });
        let mut generator = RequestGenerator::new(random.fork(0));
        let shapes = [kept_shapes(), kept_shapes(), generator.aggregations(2, true), json!({})];
        let mut snapshots = vec![index.leaves.clone()];
        for _ in 0..6 {
            index.leaves = changed(&pick(random, &snapshots), &TABLE, pick(random, &[3, 60]), random);
            match random.below(6) {
                0 => index.leaves.iter_mut().filter(|it| !it.is_empty()).for_each(|it| merge(it, random)),
                1 => index.each_view(|view| hide_by_length(view, |length| length > 20)),
                _ => {}
            }
            snapshots.push(index.leaves.clone());
            for aggs in shapes.iter().cycle().take(12) {
                let query = if *aggs == json!({}) { word(&words(1, random)) } else { query(random) };
                let body = json!({"size": 3, "query": query, "aggs": aggs, "request_cache": false});
                let Some(request) = index.quick_request(&body.to_string()) else { continue };
                let expected = index.oracle_answer(&request).map_err(|it| it.kind);
                assert_eq!(index.answer(&request).map_err(|it| it.kind), expected, "in one leaf: {body}");
                let in_rounds = index.search_in_rounds(&request).map(|it| it.json);
                assert_eq!(in_rounds.map_err(|it| it.kind), expected, "in rounds: {body}");
            }
        }
    }
}

#[test]
fn one_search_leaves_summaries_for_terms_and_queries_that_nobody_has_asked_for() {
    let index = one_segment(SummaryLimits::EAGER);
    assert_eq!(summaries_used(&index, faceted(word("w5"))), 0);
    let lax = json!({"range": {"small": {"lt": 4}}});
    let served = [
        word("w1"),
        word("w0 w9 w20"),
        json!({"multi_match": {"query": "w0", "fields": ["title", "body"]}}),
        json!({"bool": {"must": word("w2"), "filter": lax}}),
        json!({"bool": {"must": word("w30"), "filter": lax}}),
    ];
    for query in served {
        assert_eq!(summaries_used(&index, faceted(query.clone())), 1, "{query}");
    }
    let strict = json!({"bool": {"must": word("w0"), "filter": {"term": {"small": 4}}}});
    assert_eq!(summaries_used(&index, faceted(strict)), 0);

    let names = |name| faceted(json!({"bool": {"filter": [{"term": {"name": name}}, lax]}}));
    assert_eq!(["a", "b"].map(|name| summaries_used(&index, names(name))), [0, 1]);
    // The matches are kept as a word's docs and the others, but the summary is the keyword's.
    let either = json!({"bool": {"should": [word("w40"), {"term": {"name": "a"}}]}});
    assert_eq!(summaries_used(&index, faceted(either)), 1);
    let report = index.caches.report();
    assert_eq!((report.hits, report.misses), (0, 0), "the result cache was used");
}

#[test]
fn repeating_a_search_summarises_the_heavier_terms_before_its_own() {
    let index = one_segment(SummaryLimits { pace: 1, min_misses: 3, ..SummaryLimits::EAGER });
    let uses = |text| summaries_used(&index, faceted(word(text)));
    assert_eq!([(); 8].map(|()| uses("w12")), [0; 8]);
    assert_eq!(uses("w0"), 1);
    assert!((0..200).any(|_| uses("w12") == 1));
}

#[test]
fn a_top_that_its_summary_cannot_prove_is_counted() {
    let mut index = one_segment(SummaryLimits::EAGER);
    let aggs = json!({"n": {"terms": {"field": "code", "size": 1}}});
    let body = json!({"size": 0, "query": word("w0"), "aggs": aggs});
    assert_eq!([(); 2].map(|()| summaries_used(&index, body.clone())), [0, 1]);
    // Each step hides the largest group, until none is left of those that the summary has kept.
    let uses = [(); 8].map(|()| {
        let response = index.answer(&index.request(&body.to_string()).unwrap()).unwrap();
        let response: Value = response.parse().unwrap();
        let code = &response["aggregations"]["n"]["buckets"][0]["key"];
        let rows = json!({"size": 1000, "query": {"term": {"code": code}}});
        let rows = index.answer(&index.request(&rows.to_string()).unwrap()).unwrap();
        index.each_view(|view| hide_hits(view, &rows));
        summaries_used(&index, body.clone())
    });
    assert_eq!(uses[7], 0);
}

#[test]
fn the_best_docs_serve_until_too_many_of_them_are_hidden() {
    let mut index = one_segment(SummaryLimits::EAGER);
    let body = |text| json!({"size": 4, "query": word(text)});
    assert_eq!(["w3", "w1", "w2"].map(|text| summaries_used(&index, body(text))), [0, 1, 1]);
    let uses = [(); 6].map(|()| {
        let response = index.answer(&index.request(&body("w1").to_string()).unwrap()).unwrap();
        index.each_view(|view| hide_hits(view, &response));
        // In so few docs, that may move the mean length enough to need new summaries.
        [(); 2].map(|()| summaries_used(&index, body("w1")))[1]
    });
    assert_eq!((uses[0], uses[5]), (1, 0));
}

#[test]
fn the_best_docs_are_found_again_when_the_mean_length_has_moved() {
    let mut index = one_segment(SummaryLimits::EAGER);
    let body = json!({"size": 4, "query": word("w7")});
    assert_eq!([(); 2].map(|()| summaries_used(&index, body.clone())), [0, 1]);
    index.each_view(|view| hide_by_length(view, |length| length > 25));
    assert_eq!([(); 2].map(|()| summaries_used(&index, body.clone())), [0, 1]);
}

/// The scores need the frequencies, and the total needs the matches. Some views are older than the
/// summaries, and some are on other branches.
#[test]
fn frequencies_follow_the_views() {
    let random = &mut Random::new(2);
    let mut index = one_segment(SummaryLimits { min_term_docs: 300, ..SummaryLimits::EAGER });
    let mut snapshots = vec![index.leaves.clone()];
    for _ in 0..40 {
        index.leaves = changed(&pick(random, &snapshots), &TABLE, 6, random);
        snapshots.push(index.leaves.clone());
        let both = json!({"match": {"title": {"query": "w0 w2", "operator": "and"}}});
        for query in [both, word("w1")] {
            summaries_used(&index, json!({"size": 2, "query": query}));
        }
    }
    assert_eq!(index.caches.report().visibility_hits, 3 * 40 - 1);
}

#[test]
fn a_restricted_search_uses_no_summary() {
    let mut index = one_segment(SummaryLimits::EAGER);
    let mut body = faceted(word("w0"));
    body["size"] = 3.into();
    assert_eq!([(); 2].map(|()| summaries_used(&index, body.clone())), [0, 2]);
    body["restriction"] = json!({"range": {"small": {"lt": 4}}});
    let request = index.request(&body.to_string()).unwrap();
    let cache = index.caches.of_index(0, false);
    let views = restrict(&request, &index.mapping, index.leaves.concat(), cache, far_off());
    index.leaves = vec![views.unwrap()];
    let before = index.caches.report().visibility_hits;
    assert_eq!([(); 2].map(|()| summaries_used(&index, body.clone())), [0, 0]);
    assert_eq!(index.caches.report().visibility_hits, before);
}

#[test]
fn summaries_stay_within_their_share_of_the_cache() {
    const ENTRY_BYTES: usize = 64 << 10;
    let mut index = one_segment(SummaryLimits::EAGER);
    let summaries = SummaryLimits { min_term_docs: 20, ..SummaryLimits::EAGER };
    index.caches = SearchCaches::new(CacheLimits { summaries, entry_bytes: ENTRY_BYTES, ..EAGER });
    let aggs = json!({"n": {"terms": {"field": "count", "size": 200}}});
    let uses = |text| summaries_used(&index, json!({"size": 0, "query": word(text), "aggs": aggs}));
    assert_eq!(["w0", "w0", "w40", "w40"].map(uses), [0, 1, 0, 0]);
    assert!(index.caches.report().entry_bytes <= ENTRY_BYTES as u64);
}
