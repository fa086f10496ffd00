//! Warm caches change no answer when single rows that are unlike the rest come and go.
//!
//! Among many similar rows, a wrong correction of a cached state is hidden by the others, and rows
//! are seldom corrected alone. So here a few rows have buckets and extremes to themselves, and each
//! step changes just one of them.

use std::sync::Arc;

use proptest::prelude::*;
use serde_json::json;
use snapdex_larkspur::Random;
use snapdex_schema::{Key, KeyType, Row, Value};
use snapdex_search::{CacheLimits, SearchCaches};
use snapdex_segment::{Doc, View};

use crate::request_generator::RequestGenerator;
use crate::row_generator::{RowGenerator, mapping, pick};
use crate::test_index::{EAGER, TestIndex, view};

const USUAL: RowGenerator =
    RowGenerator { key_type: KeyType::Int, null_percent: 0, extreme_percent: 0 };
const ODD: RowGenerator = RowGenerator { null_percent: 10, extreme_percent: 0, ..USUAL };
/// The usual rows have the keys from 0, and the outliers have keys from here on.
const FIRST_OUTLIER: i64 = 1000;
const DAY_MICROS: i64 = 86_400_000_000;

/// A row whose values may be its own, and whose arrays may be long. Its numbers stay near enough
/// for a histogram to list the steps in between.
fn outlier(id: i64, random: &mut Random) -> Row {
    let rare =
        |random: &mut Random| format!("{}{}", pick(random, &["!", "b", "~"]), random.below(9));
    let mut row = Row { key: Key::Int(id), ..ODD.row(id, random) };
    for value in &mut row.values {
        let shift = pick(random, &[-50, 0, 50]);
        match value {
            Value::Int(number) => *number += shift,
            Value::Double(number) => *number += shift as f64,
            Value::Decimal(cents) => *cents += i128::from(shift) * 100,
            Value::Date(micros) => *micros += shift * DAY_MICROS,
            Value::Text(text) if random.percent(60) => *text = rare(random),
            Value::Texts(texts) => {
                *texts = (0..random.below(14)).map(|_| Some(rare(random))).collect()
            }
            _ => {}
        }
    }
    row
}

/// The views of a few segments, and last of a tail.
fn views_with_outliers(random: &mut Random) -> Vec<View> {
    let mapping = Arc::new(mapping(KeyType::Int, pick(random, &[None, Some(2)])));
    let models = Vec::from_iter((0..random.within(1..=6)).map(|_| USUAL.row(0, random)));
    let mut usual_ids = 0..;
    let mut outlier_ids = FIRST_OUTLIER..;
    let mut part = |size: usize, is_sealed| {
        let usual = |id| Row { key: Key::Int(id), ..pick(random, &models) };
        let mut rows = Vec::from_iter(usual_ids.by_ref().take(size).map(usual));
        for id in outlier_ids.by_ref().take(2) {
            rows.insert(random.within(0..=size as u64) as usize, outlier(id, random));
        }
        view(&mapping, &Vec::from_iter(rows.iter().map(|row| (row, true))), is_sealed)
    };
    vec![part(40, true), part(8, true), part(1, false)]
}

/// Deletes or updates one outlier, or shows a hidden one again as an older snapshot would.
fn change_one_row(views: &mut [View], new_id: i64, random: &mut Random) {
    let view = &mut views[random.below(views.len() as u64) as usize];
    let is_outlier = |&doc: &Doc| view.part().row(doc).unwrap().key >= Key::Int(FIRST_OUTLIER);
    let doc = pick(random, &Vec::from_iter((0..view.part().len()).map(Doc).filter(is_outlier)));
    if !view.contains(doc) {
        return view.show(doc);
    }
    view.hide(doc);
    if random.percent(50) {
        let tail = views.last_mut().expect("there is a tail");
        let docs = tail.append([&outlier(new_id, random)]);
        tail.show(Doc(docs.start));
    }
}

/// The first snapshot, and one after each change. Every third change rolls back the one before.
fn history(random: &mut Random) -> Vec<Vec<View>> {
    let mut snapshots = vec![views_with_outliers(random)];
    for step in 1..8 {
        let is_rollback = step % 3 == 0;
        let mut views = snapshots[step - 1 - usize::from(is_rollback)].clone();
        if !is_rollback {
            change_one_row(&mut views, 2 * FIRST_OUTLIER + step as i64, random);
        }
        snapshots.push(views);
    }
    snapshots
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn cached_aggregations_follow_single_rows_that_are_unlike_the_rest(seed: u64) {
        let random = &mut Random::new(seed);
        let snapshots = history(random);
        let mut requests = RequestGenerator::new(random.fork(0));
        let mut hits = 0;
        for _ in 0..150 {
            requests.favour_few_fields();
            let body = json!({"size": 0, "aggs": requests.aggregations(pick(random, &[0, 0, 1, 2]), true)});
            // Each request has its own caches, so that no other makes them start again.
            let mut index = TestIndex {
                mapping: snapshots[0][0].part().mapping().clone(),
                leaves: Vec::new(),
                caches: SearchCaches::new(CacheLimits { min_matches: pick(random, &[1, 10]), ..EAGER }),
            };
            let Ok(mut request) = index.request(&body.to_string()) else { continue };
            for views in &snapshots {
                index.leaves = vec![views.clone()];
                let Ok(expected) = index.oracle_answer(&request) else { break };
                for uses_cache in [true, false] {
                    request.uses_cache = uses_cache;
                    assert_eq!(index.answer(&request).as_ref(), Ok(&expected), "{uses_cache}: {body}");
                }
            }
            hits += index.caches.report().hits;
        }
        prop_assert!(hits > 0);
    }
}
