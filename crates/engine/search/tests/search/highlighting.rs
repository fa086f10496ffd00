//! Highlights in buckets, and highlights that take much work.

use std::cell::Cell;
use std::sync::Arc;

use serde_json::{Value as Json, json};
use snapdex_highlight::Highlighter;
use snapdex_schema::{KeyType, Value};

use crate::row_generator::{mapping, row_with};
use crate::test_index::TestIndex;

fn index() -> TestIndex {
    let rows = [row_with(1, "title", Value::Text("Red boots".into()))];
    TestIndex::plain(&Arc::new(mapping(KeyType::Int, None)), &[&rows])
}

#[test]
fn top_hits_mark_what_the_search_matched() {
    let index = index();
    let body = json!({"query": {"fuzzy": {"title": "boot"}},
        "aggs": {"best": {"top_hits": {"highlight": {"fields": {"title": {}}}}}}});
    let request = index.request(&body.to_string()).unwrap();
    let response = index.answer(&request).unwrap();
    assert_eq!(response, index.oracle_answer(&request).unwrap());
    let hit = &response.parse::<Json>().unwrap()["aggregations"]["best"]["hits"]["hits"][0];
    assert_eq!(hit["highlight"], json!({"title": ["Red <em>boots</em>"]}));
}

#[test]
fn much_work_on_a_small_row_can_be_stopped_often() {
    let index = index();
    let prefixes = Vec::from_iter((0..500).map(|it| json!({"prefix": {"tags": it.to_string()}})));
    for (query, row) in [
        (json!({"match_phrase": {"title": "a ".repeat(500)}}), json!({"title": "a ".repeat(1500)})),
        (json!({"bool": {"should": prefixes}}), json!({"tags": vec!["1"; 1000]})),
    ] {
        let body = json!({"query": query, "highlight": {"fields": {"*": {}}}});
        let request = index.request(&body.to_string()).unwrap();
        let checks = Cell::new(0);
        let check = |_| {
            checks.update(|it| it + 1);
            Ok(())
        };
        let highlighter = Highlighter::new(&request, &request.query, &index.mapping);
        assert_eq!(highlighter.fragments(&row.to_string(), &check).unwrap().len(), 1);
        assert!(checks.get() >= 50, "{} checks in half a million comparisons", checks.get());
    }
}
