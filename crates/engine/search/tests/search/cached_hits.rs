//! Cached matches, term counts, champion lists, sorted docs and sources change no answer, in whatever
//! order snapshots use them.
//!
//! Each snapshot is derived from another by the changes that are hardest for these caches: a few
//! random docs, exactly the hits of a search, or enough long or short texts to move the mean
//! length.

use std::sync::Arc;

use proptest::prelude::*;
use serde_json::{Value as Json, json};
use snapdex_larkspur::Random;
use snapdex_query::Request;
use snapdex_schema::{FieldId, Key, KeyType, Row, Value};
use snapdex_segment::{Doc, View};

use crate::cache::merge;
use crate::hit_pruning::{body, row, words};
use crate::row_generator::{RowGenerator, mapping, pick};
use crate::test_index::{TestIndex, view};

const ROWS: i64 = 8000;
const TITLE: FieldId = FieldId(0);

pub fn flip_a_few(view: &mut View, random: &mut Random) {
    for _ in 0..random.below(6) {
        let doc = Doc(random.below(u64::from(view.part().len()) + 1) as u32);
        view.set([doc], !view.contains(doc));
    }
}

fn ids_of_hits(response: &str) -> Vec<i64> {
    let response: Json = serde_json::from_str(response).unwrap();
    let hits = response["hits"]["hits"].as_array().unwrap();
    hits.iter().map(|hit| hit["_id"].as_str().unwrap().parse().unwrap()).collect()
}

pub fn hide_hits(view: &mut View, response: &str) {
    for id in ids_of_hits(response) {
        view.part().clone().find(&Key::Int(id), |doc| view.hide(doc)).unwrap();
    }
}

pub fn hide_by_length(view: &mut View, is_hidden: impl Fn(u32) -> bool) {
    let part = view.part().clone();
    let lengths: Vec<_> = {
        let reader = part.reader();
        view.docs().map(|doc| (doc, reader.lengths(TITLE).get(doc).unwrap())).collect()
    };
    view.set(lengths.into_iter().filter(|it| is_hidden(it.1)).map(|it| it.0), false);
}

fn plain_answer(layout: &TestIndex, request: &Request) -> String {
    layout.answer(&Request { uses_cache: false, ..request.clone() }).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 10, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn snapshots_in_any_order_get_the_plain_hits(seed: u64) {
        let random = &mut Random::new(seed);
        let table = RowGenerator { key_type: KeyType::Int, null_percent: 1, extreme_percent: 0 };
        let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2)])));
        let rows: Vec<_> = (0..ROWS + ROWS / 10).map(|id| row(&table, id, random)).collect();
        let (rows, hidden) = rows.split_at(ROWS as usize);
        let mut layout = TestIndex::random(&mapping, rows, hidden, random);
        let draw = |number| match number % 3 {
            0 => body(random),
            1 => json!({"query": {"match": {"title": words(1, random)}}, "size": pick(random, &[1, 5])}),
            _ => {
                let aggs = json!({"names": {"terms": {"field": "name", "size": 2}}});
                json!({"query": {"match": {"title": words(random.within(1..=2), random)}}, "aggs": aggs})
            }
        };
        let bodies: Vec<_> = (0..30).map(draw).map(|body| body.to_string()).collect();
        let requests: Vec<_> = bodies.iter().map(|body| layout.request(body).unwrap()).collect();
        let mut snapshots = vec![layout.leaves.clone()];
        for _ in 0..16 {
            layout.leaves = pick(random, &snapshots);
            match random.below(8) {
                0 => layout.each_view(|view| hide_by_length(view, |length| length > 9)),
                1 => layout.each_view(|view| hide_by_length(view, |length| length == 6)),
                2..4 => {
                    for request in requests.iter().skip(1).step_by(3).cycle().take(20) {
                        let response = plain_answer(&layout, request);
                        layout.each_view(|view| hide_hits(view, &response));
                    }
                }
                _ => layout.each_view(|view| flip_a_few(view, random)),
            }
            snapshots.push(layout.leaves.clone());
            for (request, body) in requests.iter().zip(&bodies) {
                let plain = plain_answer(&layout, request);
                prop_assert_eq!(&layout.answer(request).unwrap(), &plain, "in one leaf: {}", body);
                prop_assert_eq!(layout.search_in_rounds(request).unwrap().json, plain, "in rounds: {}", body);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 6, max_shrink_iters: 0, ..Default::default() })]

    /// Each step updates the rows of a page, and may merge. Some steps begin from an earlier one, as a
    /// pinned snapshot or a writer's own view does.
    #[test]
    fn pages_stay_exact_through_updates_merges_and_branches(seed: u64) {
        let random = &mut Random::new(seed);
        let table = RowGenerator { key_type: KeyType::Int, null_percent: 5, extreme_percent: 0 };
        let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2)])));
        let rows: Vec<_> = (0..500).map(|id| table.row(id, random)).collect();
        let mut layout = TestIndex::sealed(&mapping, &rows);
        let small = json!({"range": {"small": {"lt": 3}}});
        let queries = [
            json!({"constant_score": {"filter": small, "boost": 2}}),
            json!({"constant_score": {"filter": small, "boost": 3}}),
            json!({"match": {"title": {"query": "red wool", "operator": "and"}}}),
        ];
        let sorts = [json!(["_score"]), json!([{"price": "desc"}]), json!(["small", "_score"]), json!(["name"])];
        let sources = [json!(true), json!(["name"]), json!(["price", "title"])];
        let draw = |_| {
            let mut body = json!({"query": pick(random, &queries), "sort": pick(random, &sorts)});
            body["_source"] = pick(random, &sources);
            body["size"] = pick(random, &[2, 6, 30]).into();
            body["from"] = pick(random, &[0, 0, 3]).into();
            if random.percent(30) {
                body["post_filter"] = json!({"exists": {"field": "tags"}});
            }
            body.to_string()
        };
        let bodies: Vec<_> = (0..16).map(draw).collect();

        let mut history = vec![layout.leaves.concat()];
        for _ in 0..16 {
            let before = if random.percent(70) { history[history.len() - 1].clone() } else { pick(random, &history) };
            layout.leaves = vec![before, Vec::new()];
            let page = plain_answer(&layout, &layout.request(&pick(random, &bodies)).unwrap());
            layout.each_view(|view| hide_hits(view, &page));
            // A version that is unchanged ties with its hidden one on every sort key.
            let update = |id| {
                let first = rows.iter().find(|row| row.key == Key::Int(id)).unwrap().clone();
                if random.percent(50) { first } else { Row { key: first.key, ..table.row(0, random) } }
            };
            let versions = Vec::from_iter(ids_of_hits(&page).into_iter().map(update));
            let versions = Vec::from_iter(versions.iter().map(|row| (row, true)));
            layout.leaves[0].push(view(&mapping, &versions, random.percent(70)));
            if random.percent(30) {
                merge(&mut layout.leaves[0], random);
            }
            history.push(layout.leaves[0].clone());
            for body in &bodies {
                let request = layout.request(body).unwrap();
                let expected = layout.oracle_answer(&request).unwrap();
                prop_assert_eq!(&layout.answer(&request).unwrap(), &expected, "in one leaf: {}", body);
                prop_assert_eq!(layout.search_in_rounds(&request).unwrap().json, expected, "in rounds: {}", body);
            }
        }
    }
}

/// Lengths of 40 and 41 score alike, so the longer texts, which have the lower keys, are the hits.
#[test]
fn a_doc_behind_hidden_champions_of_its_own_kind_is_found() {
    let random = &mut Random::new(1);
    let table = RowGenerator { key_type: KeyType::Int, null_percent: 0, extreme_percent: 0 };
    let row = |id| {
        let mut row = table.row(id, random);
        row.values[0] =
            Value::Text(format!("red{}", " pad".repeat(if id < 100 { 40 } else { 39 })));
        row
    };
    let rows: Vec<_> = (0..200).map(row).collect();
    let mut layout = TestIndex::sealed(&Arc::new(mapping(table.key_type, None)), &rows);
    let request = layout.request(r#"{"query":{"match":{"title":"red"}},"size":3}"#).unwrap();
    for _ in 0..8 {
        let plain = plain_answer(&layout, &request);
        assert_eq!(layout.answer(&request).unwrap(), plain);
        layout.each_view(|view| hide_hits(view, &plain));
    }
}
