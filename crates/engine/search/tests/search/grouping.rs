//! Ranking and grouping where random searches seldom go: with lists of numbers, keys that are seen
//! twice, little memory, and cached states that must be corrected.

use std::sync::Arc;

use serde_json::{Value as Json, json};
use snapdex_larkspur::Random;
use snapdex_schema::{KeyType, Row, Value};
use snapdex_search::{CacheLimits, SearchCaches};
use snapdex_segment::Doc;

use crate::row_generator::{RowGenerator, into_lists, mapping, mapping_of_lists, pick, row_with};
use crate::test_index::{EAGER, TestIndex};

fn bodies(random: &mut Random) -> [Json; 3] {
    let number = pick(random, &["count", "small", "ratio", "price", "at"]);
    let group = pick(random, &["name", "code", "tags", "small", "price"]);
    let sort =
        pick(random, &[json!(["_score"]), json!([{number: "desc"}]), json!(["name", "_score"])]);
    let tiers =
        json!({"bool": {"should": [{"term": {"tags": "a"}}, {"exists": {"field": "code"}}]}});
    let functions = json!([
        {"field_value_factor": {"field": number, "modifier": "log1p"}},
        {"gauss": {"small": {"origin": 1, "scale": 3}, "multi_value_mode": "avg"}},
    ]);
    let queries = [
        tiers,
        json!({"match": {"title": "red coat"}}),
        json!({"function_score": {"functions": functions}}),
    ];
    let query = pick(random, &queries);
    let metrics = json!({"p": {"percentiles": {"field": number}}, "e": {"extended_stats": {"field": number}}});
    let order = json!({pick(random, &["_count", "_key", "p.50", "e.variance"]): "desc"});
    let half = json!({"partition": 1, "num_partitions": 2});
    let pairs = json!([{"field": group}, {"field": "tags"}]);
    let inner_hits = json!({"sort": [number], "collapse": {"field": "sold"}});
    [
        json!({"query": query, "aggs": {
            "half": {"terms": {"field": group, "size": 3, "include": half, "order": order}, "aggs": metrics},
            "pairs": {"multi_terms": {"terms": pairs, "size": 4, "order": order}, "aggs": metrics},
            "all": {"global": {}, "aggs": metrics},
        }}),
        json!({"query": query, "aggs": {"by": {"terms": {"field": "sold"}, "aggs": {"best": {"top_hits": {"sort": sort, "track_scores": true}}}}}}),
        json!({"query": query, "sort": sort, "from": 1, "size": 4, "collapse": {"field": group, "inner_hits": inner_hits}}),
    ]
}

fn visible_rows(index: &TestIndex) -> Vec<Row> {
    let mut rows = Vec::new();
    for view in index.leaves.iter().flatten() {
        let docs = (0..view.part().len()).map(Doc).filter(|&doc| view.contains(doc));
        rows.extend(docs.map(|doc| view.part().row(doc).unwrap()));
    }
    // A part gives a list of numbers back as its text.
    for (value, column) in
        rows.iter_mut().flat_map(|it| it.values.iter_mut().zip(&index.mapping.columns))
    {
        if let (Value::Text(text), false) = (&value, column.kind.is_string()) {
            *value = Value::Json(text.clone());
        }
    }
    rows
}

#[test]
fn groups_are_the_oracles_while_rows_come_and_go() {
    let mut cache_hits = 0;
    for seed in 0..24 {
        let random = &mut Random::new(seed);
        let generator =
            RowGenerator { key_type: KeyType::Int, null_percent: 10, extreme_percent: 2 };
        let count = if seed % 8 == 0 { 12_000 } else { 400 };
        let mut rows = Vec::from_iter((0..count).map(|id| generator.row(id * 9 / 10, random)));
        let has_lists = seed % 2 == 1;
        if has_lists {
            into_lists(&mut rows, random);
        }
        let mapping = if has_lists { mapping_of_lists } else { mapping }(KeyType::Int, None);
        let mut index = TestIndex::random(&Arc::new(mapping), &rows[40..], &rows[..40], random);
        let group_bytes = if seed % 3 == 2 { 1 << 10 } else { EAGER.group_bytes };
        index.caches = SearchCaches::new(CacheLimits { group_bytes, ..EAGER });
        let bodies = bodies(random);
        for _ in 0..3 {
            for body in &bodies {
                let request = index.request(&body.to_string()).unwrap();
                let expected =
                    snapdex_oracle::scan(&request, &index.mapping, "things", &visible_rows(&index))
                        .unwrap();
                assert_eq!(index.answer(&request).unwrap(), expected, "seed {seed}: {body}");
                assert_eq!(
                    index.search_in_rounds(&request).unwrap().json,
                    expected,
                    "seed {seed}: {body}"
                );
            }
            index.each_view(|view| {
                for doc in (0..view.part().len()).map(Doc).filter(|_| random.percent(2)) {
                    if view.contains(doc) { view.hide(doc) } else { view.show(doc) }
                }
            });
        }
        cache_hits += index.caches.report().hits;
    }
    assert!(cache_hits > 0);
}

#[test]
fn percentiles_of_many_distinct_values_need_only_small_replies() {
    let squares = (0..60_000).map(|id| row_with(id, "count", Value::Int(id * id)));
    let rows = Vec::from_iter(squares.chain([row_with(-1, "count", Value::Int(i64::MAX))]));
    let index =
        TestIndex::plain(&Arc::new(mapping(KeyType::Int, None)), &[&rows[..9000], &rows[9000..]]);
    let body = json!({"size": 0, "aggs": {"p": {"percentiles": {"field": "count", "percents": [0, 50, 100]}}}});
    let outcome =
        index.search_in_rounds_with(&index.request(&body.to_string()).unwrap(), |_, response| {
            assert!(postcard::to_stdvec(&response).unwrap().len() < 32 << 10);
            Some(response)
        });
    let outcome = outcome.unwrap();
    let expected = json!({"0.0": 0, "50.0": 30_000 * 30_000, "100.0": i64::MAX});
    assert_eq!(outcome.json.parse::<Json>().unwrap()["aggregations"]["p"]["values"], expected);
    assert_eq!(outcome.rounds, 2);
}

#[test]
fn percentiles_of_spread_numbers_with_outliers_are_exact_as_rows_go() {
    let random = &mut Random::new(1);
    for bits in [12, 40, 64] {
        let row = |id| {
            let number = match random.below(200) {
                0 => pick(random, &[i64::MIN, i64::MAX]),
                _ => random.bits() as i64 >> (64 - bits),
            };
            row_with(id, "count", Value::Int(number))
        };
        let rows = Vec::from_iter((0..9000).map(row));
        let mut index = TestIndex::sealed(&Arc::new(mapping(KeyType::Int, None)), &rows);
        let percentiles =
            json!({"percentiles": {"field": "count", "percents": [0, 0.4, 1, 50, 99.9]}});
        let signs = json!({"range": {"field": "count", "ranges": [{"to": 0}, {"from": 0}]}, "aggs": {"p": percentiles}});
        let body = json!({"size": 0, "aggs": {"p": percentiles, "signs": signs}});
        let request = index.request(&body.to_string()).unwrap();
        for hidden in [100, 2500, 0] {
            assert_eq!(index.answer(&request).unwrap(), index.oracle_answer(&request).unwrap());
            index.each_view(|view| view.set((0..hidden).map(Doc), false));
        }
    }
}

#[test]
fn collapsed_hits_can_be_paged_by_their_field() {
    let rows =
        Vec::from_iter((0..30).map(|id| {
            row_with(id, "name", Value::Text(format!("a long shared prefix {}", id % 5)))
        }));
    let index = TestIndex::plain(&Arc::new(mapping(KeyType::Int, None)), &[&rows[..3], &rows[3..]]);
    let body = json!({"collapse": {"field": "name"}, "sort": ["name"], "search_after": ["a long shared prefix 1"], "size": 2});
    let response = index.search_in_rounds(&index.request(&body.to_string()).unwrap()).unwrap();
    let hits = &response.json.parse::<Json>().unwrap()["hits"]["hits"];
    assert_eq!(Vec::from_iter(hits.as_array().unwrap().iter().map(|hit| &hit["_id"])), ["2", "3"]);
}
