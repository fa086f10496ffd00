//! Hits that leaves rank with their own statistics, and that the root scores again.

use std::sync::Arc;

use proptest::prelude::*;
use proptest::sample::select;
use serde_json::{Value as Json, json};
use snapdex_larkspur::Random;
use snapdex_schema::{KeyType, Value};
use snapdex_segment::Doc;

use crate::row_generator::{mapping, row_with, skewed};
use crate::test_index::TestIndex;

const WORDS: [&str; 8] = ["red", "hat", "coat", "wool", "blue", "silk", "old", "new"];

/// One segment for each leaf, with these titles. Keys are in no order.
fn layout(leaves: &[Vec<String>], random: &mut Random) -> TestIndex {
    let mapping = Arc::new(mapping(KeyType::Int, None));
    let mut serials = 0..;
    let mut layout = TestIndex::plain(&mapping, &[]);
    for titles in leaves {
        let row = |title: &String| {
            let id = random.below(1000) as i64 * 1_000_000 + serials.next().unwrap();
            row_with(id, "title", Value::Text(title.as_str().into()))
        };
        let rows: Vec<_> = titles.iter().map(row).collect();
        layout.leaves.extend(TestIndex::sealed(&mapping, &rows).leaves);
    }
    layout
}

/// Titles in which the words from the `first` on are ever rarer.
fn titles(count: u64, first: usize, max_words: u64, random: &mut Random) -> Vec<String> {
    let title = |_| {
        let length = random.within(1..=max_words);
        let word = |_| WORDS[(first + skewed(random, 8) as usize) % WORDS.len()];
        (0..length).map(word).collect::<Vec<_>>().join(" ")
    };
    (0..count).map(title).collect()
}

fn queries() -> Vec<Json> {
    let words = |text: &str| json!({"match": {"title": text}});
    let boosted = |boost: f64| json!({"match": {"title": {"query": "hat", "boost": boost}}});
    let constant = json!({"constant_score": {"filter": words("wool"), "boost": 0.3}});
    let phrase = json!({"match_phrase": {"title": "red hat"}});
    vec![
        words("red"),
        words("silk"),
        words("red hat"),
        words("coat old new"),
        json!({"match": {"title": {"query": "hat wool", "operator": "and"}}}),
        phrase.clone(),
        json!({"bool": {"must": words("red"), "should": [constant, phrase]}}),
        json!({"bool": {"should": [words("coat"), {"bool": {"must": [words("hat"), words("old")]}}]}}),
        json!({"multi_match": {"query": "red", "fields": ["title", "name"], "tie_breaker": 0.3}}),
        json!({"bool": {"should": [words("blue"), boosted(1e-7)]}}),
        boosted(0.0),
        boosted(1e19),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 0, ..Default::default() })]

    /// Leaves are alike in some cases, and in others differ in their words and their lengths.
    #[test]
    fn the_page_is_exact_whatever_the_leaves_estimate(
        seed: u64,
        leaves in 2..12usize,
        max_rows in select(vec![10, 100, 1200]),
        skew_percent in select(vec![0, 0, 20, 100]),
        (from, size) in (0..4usize, 1..20usize),
    ) {
        let random = &mut Random::new(seed);
        let leaf = |_| {
            let is_odd = random.percent(skew_percent);
            let first = if is_odd { random.below(8) as usize } else { 0 };
            let max_words = if is_odd { random.within(1..=40) } else { 6 };
            titles(random.within(max_rows / 2..=max_rows), first, max_words, random)
        };
        let mut layout = layout(&(0..leaves).map(leaf).collect::<Vec<_>>(), random);
        layout.each_view(|view| {
            let hidden = (0..view.part().len()).filter(|_| random.percent(5));
            hidden.for_each(|doc| view.hide(Doc(doc)));
        });
        for query in queries() {
            let mut body = json!({"query": query, "from": from, "size": size});
            match random.below(5) {
                0 => body["sort"] = json!(["_score", {"_id": "desc"}]),
                1 => body["post_filter"] = json!({"match": {"title": "coat"}}),
                _ => {}
            }
            let request = layout.request(&body.to_string()).unwrap();
            // A word's champion list are used from its second search on.
            let gathered = [(); 2].map(|()| layout.search_in_rounds(&request).unwrap().json);
            let expected = layout.answer(&request).unwrap();
            prop_assert_eq!(gathered, [expected.clone(), expected], "{}", body);
        }
    }
}

#[test]
fn a_page_that_ends_among_thousands_of_ties_takes_one_round() {
    let random = &mut Random::new(1);
    let layout = layout(&vec![titles(3000, 0, 3, random); 6], random);
    for query in &queries()[..6] {
        let request = layout.request(&json!({"query": query}).to_string()).unwrap();
        assert_eq!(layout.search_in_rounds(&request).unwrap().rounds, 1, "{query}");
    }
}

#[test]
fn only_a_leaf_whose_estimate_was_poor_is_asked_again() {
    let repeat = |counts: &[(&str, usize)]| -> Vec<String> {
        counts.iter().flat_map(|&(title, count)| vec![title.to_owned(); count]).collect()
    };
    // In the first leaf "red" looks like the rarer word, but in the whole index "hat" is.
    let leaves = [repeat(&[("red", 5), ("hat", 30)]), repeat(&[("red", 300)])];
    let layout = layout(&leaves, &mut Random::new(1));
    let body = r#"{"size": 2, "query": {"match": {"title": "red hat"}}}"#;
    let request = layout.request(body).unwrap();
    let outcome = layout.search_in_rounds(&request).unwrap();
    assert_eq!(outcome.json, layout.answer(&request).unwrap());
    assert_eq!(outcome.asked[1..], [[0]]);
}
