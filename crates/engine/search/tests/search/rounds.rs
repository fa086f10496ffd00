//! How many rounds a search takes, in cases computed by hand.

use std::cmp::Reverse;
use std::sync::Arc;

use proptest::prelude::*;
use proptest::sample::select;
use serde_json::{Value as Json, json};
use snapdex_schema::{ErrorKind, KeyType, Row, Value};
use snapdex_search::RoundResponse;

use crate::row_generator::{mapping, row_with};
use crate::test_index::TestIndex;

const TOP_ONE: &str = r#"{"size": 0, "aggs": {"a": {"terms": {"field": "name", "size": 1}}}}"#;

/// Leaves with the given number of rows for each value of a field.
fn layout(field: &str, leaves: &[&[(&str, usize)]]) -> TestIndex {
    let mut ids = 0..;
    let mut rows_of = |leaf: &[(&str, usize)]| -> Vec<Row> {
        let values = leaf.iter().flat_map(|&(value, count)| std::iter::repeat_n(value, count));
        values.zip(&mut ids).map(|(it, id)| row_with(id, field, Value::Text(it.into()))).collect()
    };
    of_rows(leaves.iter().map(|leaf| rows_of(leaf)).collect())
}

fn of_rows(leaves: Vec<Vec<Row>>) -> TestIndex {
    let leaves: Vec<_> = leaves.iter().map(Vec::as_slice).collect();
    TestIndex::plain(&Arc::new(mapping(KeyType::Int, None)), &leaves)
}

fn search(layout: &TestIndex, body: &str) -> (Json, usize) {
    let outcome = layout.search_in_rounds(&layout.request(body).unwrap()).unwrap();
    (serde_json::from_str(&outcome.json).unwrap(), outcome.rounds)
}

#[track_caller]
fn assert_top(leaves: &[&[(&str, usize)]], (key, count): (&str, u64), others: u64, rounds: usize) {
    let (response, taken) = search(&layout("name", leaves), TOP_ONE);
    let expected = json!({"doc_count_error_upper_bound": 0, "sum_other_doc_count": others,
        "buckets": [{"key": key, "doc_count": count}]});
    assert_eq!((&response["aggregations"]["a"], taken), (&expected, rounds));
}

#[test]
fn a_term_that_leads_everywhere_takes_one_round() {
    assert_top(&[&[("a", 100), ("b", 30)], &[("a", 90), ("c", 40)]], ("a", 190), 70, 1);
}

#[test]
fn a_term_that_one_leaf_left_out_is_counted_in_a_second_round() {
    let leaves: [&[_]; 2] = [&[("a", 100), ("b", 20)], &[("b", 90), ("a", 5), ("c", 15)]];
    assert_top(&leaves, ("b", 110), 120, 2);
}

#[test]
fn the_top_term_may_be_in_no_leaf_s_top() {
    let leaves: [&[_]; 3] =
        [&[("a", 100), ("z", 40)], &[("b", 100), ("z", 40)], &[("c", 100), ("z", 40)]];
    assert_top(&leaves, ("z", 120), 300, 2);
}

proptest! {
    /// The counts are large and uneven enough for leaves to leave terms out, and they often tie.
    #[test]
    fn the_top_is_true_however_the_leaves_disagree(
        counts in prop::collection::vec([(); 8].map(|()| select(vec![0, 1, 9, 10, 20, 40, 60])), 2..5),
        size in 1..4usize,
        min_doc_count in select(vec![1, 70, 120]),
        by_key in select(vec!["asc", "desc"]),
    ) {
        let names = ["a", "b", "c", "d", "e", "f", "g", "h"];
        let leaves: Vec<Vec<_>> =
            counts.iter().map(|&counts| names.into_iter().zip(counts).collect()).collect();
        let layout = layout("name", &leaves.iter().map(Vec::as_slice).collect::<Vec<_>>());
        let terms = json!({"field": "name", "size": size, "min_doc_count": min_doc_count,
            "order": [{"_count": "desc"}, {"_key": by_key}]});
        let response = search(&layout, &json!({"aggs": {"a": {"terms": terms}}}).to_string()).0;

        let total = |at: usize| counts.iter().map(|leaf| leaf[at]).sum::<usize>();
        let mut best: Vec<_> = (0..8).filter(|&at| total(at) >= min_doc_count).collect();
        best.sort_by_key(|&at| (Reverse(total(at)), if by_key == "asc" { at } else { 8 - at }));
        let bucket = |&at: &usize| json!({"key": names[at], "doc_count": total(at)});
        let expected: Json = best.iter().take(size).map(bucket).collect();
        prop_assert_eq!(&response["aggregations"]["a"]["buckets"], &expected);
    }

    /// There are terms enough for one leaf to leave most of them unread in its parts.
    #[test]
    fn the_top_is_true_however_the_parts_disagree(
        counts in prop::collection::vec(
            prop::collection::vec(select(vec![0, 0, 0, 1, 1, 1, 2, 3, 4, 5, 7, 9, 14]), 40),
            1..5,
        ),
        size in 1..4usize,
    ) {
        let names: Vec<_> = (10..50).map(|number| number.to_string()).collect();
        let parts: Vec<Vec<_>> =
            counts.iter().map(|it| names.iter().map(String::as_str).zip(it.clone()).collect()).collect();
        let layout = layout("name", &parts.iter().map(Vec::as_slice).collect::<Vec<_>>());
        let body = json!({"aggs": {"a": {"terms": {"field": "name", "size": size}}}});
        let response = layout.answer(&layout.request(&body.to_string()).unwrap()).unwrap();

        let total = |at: usize| counts.iter().map(|part| part[at]).sum::<usize>();
        let mut best: Vec<_> = (0..40).collect();
        best.sort_by_key(|&at| Reverse(total(at)));
        let bucket = |&at: &usize| json!({"key": names[at], "doc_count": total(at)});
        let expected = json!({"doc_count_error_upper_bound": 0,
            "sum_other_doc_count": best[size..].iter().map(|&at| total(at)).sum::<usize>(),
            "buckets": best[..size].iter().map(bucket).collect::<Json>()});
        prop_assert_eq!(&response.parse::<Json>().unwrap()["aggregations"]["a"], &expected);
    }
}

#[test]
fn terms_too_long_for_one_reply_are_read_in_pages() {
    let long = ["a", "b", "c", "d"].map(|letter| letter.repeat(5 << 20));
    let leaf: Vec<_> = long.iter().map(String::as_str).zip([1, 1, 1, 2]).collect();
    let body = r#"{"size": 0, "aggs": {"a": {"terms": {"field": "name", "size": 3}}}}"#;
    let (response, rounds) = search(&layout("name", &[&leaf, &leaf]), body);
    let buckets = response["aggregations"]["a"]["buckets"].as_array().unwrap();
    let initials = buckets.iter().map(|bucket| &bucket["key"].as_str().unwrap()[..1]);
    assert_eq!((initials.collect::<String>().as_str(), rounds), ("dab", 5));
}

#[test]
fn statistics_take_a_round_only_if_scores_on_several_leaves_cannot_be_provisional() {
    let red = r#""query": {"match": {"title": "red"}}"#;
    let two = layout("title", &[&[("red coat", 2)], &[("red", 1), ("hat", 3)]]);
    let rounds = |layout, more| search(layout, &format!("{{{red}{more}}}")).1;
    assert_eq!(rounds(&two, ""), 1);
    assert_eq!(rounds(&two, r#", "sort": ["count", "_score"]"#), 2);
    assert_eq!(rounds(&two, r#", "size": 0"#), 1);
    assert_eq!(rounds(&two, r#", "sort": ["count"]"#), 1);
    assert_eq!(rounds(&layout("title", &[&[("red", 1)]]), ""), 1);
}

#[test]
fn only_leaves_with_matches_are_asked_for_hits() {
    let layout = layout("title", &[&[("red", 2)], &[("hat", 3)], &[("red coat", 1)]]);
    let asked = |word: &str| {
        let body = json!({"query": {"match": {"title": word}}, "sort": ["count", "_score"]});
        layout.search_in_rounds(&layout.request(&body.to_string()).unwrap()).unwrap().asked
    };
    assert_eq!(asked("red"), [vec![0, 1, 2], vec![0, 2]]);
    assert_eq!(asked("blue"), [vec![0, 1, 2]]);
}

#[test]
fn only_a_leaf_with_more_than_its_part_of_the_page_is_asked_again() {
    let asked = |id: fn(i64, i64) -> i64| {
        let rows = |leaf| (0..30).map(move |at| row_with(id(leaf, at), "count", Value::Int(at)));
        let layout = of_rows((0..14).map(|leaf| rows(leaf).collect()).collect());
        layout
            .search_in_rounds(&layout.request(r#"{"size": 20}"#).unwrap())
            .unwrap()
            .asked
            .split_off(1)
    };
    assert!(asked(|leaf, at| at * 14 + leaf).is_empty());
    assert_eq!(asked(|leaf, at| if leaf == 5 { at } else { 100 + at * 14 + leaf }), [[5]]);
}

proptest! {
    /// Leaves are many, and some have far more than their part of the best.
    #[test]
    fn the_page_is_the_same_however_the_hits_are_spread(
        leaves in prop::collection::vec((0..4usize, prop::collection::vec(0..3usize, 0..30)), 2..16),
        (from, size) in (0..10usize, 1..25usize),
        order in select(vec![
            json!({}),
            json!({"sort": [{"_id": "desc"}], "track_scores": true}),
            json!({"sort": ["_id"]}),
            json!({"sort": ["_score", "_id"], "search_after": [0.01, "40"], "from": 0}),
        ]),
    ) {
        let mut ids = 0..;
        let mut row = |hats: usize| {
            let title = if hats == 5 { "hat".into() } else { format!("red{}", " hat".repeat(hats)) };
            row_with(ids.next().unwrap(), "title", Value::Text(title.as_str().into()))
        };
        let rows = leaves.iter().map(|(least, more)| more.iter().map(|it| row(least + it)).collect());
        let layout = of_rows(rows.collect());
        let mut body = json!({"query": {"match": {"title": "red"}}, "from": from, "size": size});
        body.as_object_mut().unwrap().extend(order.as_object().unwrap().clone());
        let request = layout.request(&body.to_string()).unwrap();
        prop_assert_eq!(layout.search_in_rounds(&request).unwrap().json, layout.answer(&request).unwrap());
    }
}

#[test]
fn groups_that_outgrow_a_reply_are_read_in_pages() {
    // Forty leaves and 250 aggregations leave each reply about a hundred groups.
    let row =
        |leaf: i64, at: i64| row_with(leaf * 1000 + at, "count", Value::Int(at * (1 + leaf % 2)));
    let layout = of_rows((0..40).map(|leaf| (0..300).map(|at| row(leaf, at)).collect()).collect());
    let distinct = |at| (format!("d{at}"), json!({"cardinality": {"field": "count"}}));
    let mut aggs = Json::Object((0..249).map(distinct).collect());
    aggs["rarest"] = json!({"terms": {"field": "count", "size": 2, "order": [{"_count": "asc"}, {"_key": "desc"}]}});
    let (response, rounds) = search(&layout, &json!({"size": 0, "aggs": aggs}).to_string());
    assert!(rounds > 2, "{rounds} rounds");
    assert_eq!(response["aggregations"]["d248"], json!({"value": 450}));
    let rarest = json!([{"key": 598, "doc_count": 20}, {"key": 596, "doc_count": 20}]);
    assert_eq!(response["aggregations"]["rarest"]["buckets"], rarest);
}

#[test]
fn a_key_that_is_seen_twice_has_one_order() {
    let [a, b] = ["a", "b"].map(|name| row_with(7, "name", Value::Text(name.into())));
    for body in [r#"{"size": 1}"#, r#"{"size": 1, "_source": false, "fields": ["name"]}"#] {
        let first = |rows| search(&of_rows(rows), body).0["hits"]["hits"][0].clone();
        let together = first(vec![vec![a.clone(), b.clone()]]);
        assert_eq!(together, first(vec![vec![b.clone()], vec![a.clone()]]), "{body}");
    }
}

#[test]
fn a_response_that_is_missing_or_empty_is_an_error() {
    let layout = layout("name", &[&[("a", 1)], &[("b", 1)]]);
    let request = layout.request(TOP_ONE).unwrap();
    for response in [None, Some(RoundResponse::default())] {
        let outcome = layout.search_in_rounds_with(&request, |_, _| response.clone());
        assert_eq!(outcome.err().map(|error| error.kind), Some(ErrorKind::Unavailable));
    }
}
