//! Totals that are counted without finding the matches, and pages that are picked from such
//! matches, against the oracle.
//!
//! The numbers are spread wide and lie in no order, so that every numeric type has bands and a
//! sketch. Few rows are hidden in some cases, because only then is a range worth counting.

use std::sync::Arc;

use proptest::prelude::*;
use serde_json::{Value as Json, json};
use snapdex_larkspur::Random;
use snapdex_schema::{KeyType, Row, Value};

use crate::hit_pruning::OracleRows;
use crate::row_generator::{NAMES, RowGenerator, SPRING_MILLIS, mapping, pick, row_with, skewed};
use crate::test_index::TestIndex;

const ROWS: u64 = 30_000;
const NUMERIC_FIELDS: [&str; 5] = ["count", "small", "ratio", "price", "at"];

/// A number around zero. A few values are common enough to have a band or a bin to themselves.
fn number(random: &mut Random) -> i64 {
    let any = skewed(random, 20_000) as i64 - 5_000;
    pick(random, &[any, any, any, any / 1000, 0])
}

fn row(table: &RowGenerator, id: u64, random: &mut Random) -> Row {
    let mut row = table.row(id as i64, random);
    let words = [("rare", 1), ("some", 100), ("many", 300), ("more", 300)];
    let words = words.into_iter().filter(|&(_, per_thousand)| random.below(1000) < per_thousand);
    row.values[0] = Value::Text(Vec::from_iter(words.map(|(word, _)| word)).join(" "));
    row.values[1] = Value::Null;
    for value in &mut row.values[5..] {
        // The others keep what the table gave them, which may be extreme.
        if random.percent(90) {
            match value {
                Value::Int(it) => *it = number(random),
                Value::Double(it) => *it = number(random) as f64 * pick(random, &[1.0, -1.0, 0.37]),
                Value::Decimal(it) => *it = (100 * number(random)).into(),
                Value::Date(it) => *it = 1000 * (SPRING_MILLIS + number(random)),
                _ => {}
            }
        }
    }
    row
}

fn bound(field: &str, random: &mut Random) -> i64 {
    number(random) + if field == "at" { SPRING_MILLIS } else { 0 }
}

fn range(field: &str, random: &mut Random) -> Json {
    let mut bounds = [bound(field, random), bound(field, random)];
    bounds.sort_unstable();
    let [from, to] = bounds;
    let shapes = [
        json!({"gte": from, "lte": to}),
        json!({"gt": from, "lt": to}),
        json!({"gte": from, "lte": from + 40}),
        json!({"gte": from}),
        json!({"lt": to}),
    ];
    json!({"range": {field: pick(random, &shapes)}})
}

fn body(random: &mut Random) -> Json {
    let field = pick(random, &NUMERIC_FIELDS);
    let own = range(field, random);
    let other = range(pick(random, &NUMERIC_FIELDS), random);
    let name = json!({"term": {"name": pick(random, &NAMES)}});
    let code = json!({"term": {"code": format!("c{}", random.below(60))}});
    let free = json!({"constant_score": {"filter": name, "boost": 0}});
    let word = |word, boost| json!({"match": {"title": {"query": word, "boost": boost}}});
    let queries = [
        own.clone(),
        own.clone(),
        name.clone(),
        json!({"match_all": {}}),
        json!({"exists": {"field": field}}),
        json!({"bool": {"must_not": pick(random, &[&name, &code, &own])}}),
        json!({"bool": {"should": [code, own]}}),
        json!({"bool": {"should": [name, own, other]}}),
        json!({"bool": {"should": [own, free]}}),
        json!({"bool": {"must": own, "should": {"bool": {"should": [code, other]}}}}),
        json!({"bool": {"should": [own, word("rare", 1)]}}),
        json!({"bool": {
            "should": [word("some", 50), word("many", 1), word("more", 1)], "minimum_should_match": 2,
        }}),
        json!({"bool": {"filter": [own, pick(random, &[&name, &code, &other])]}}),
    ];
    let mut body = json!({
        "query": pick(random, &queries),
        "size": pick(random, &[0, 1, 10, 10, 200]),
        "request_cache": random.percent(30),
    });
    if random.percent(60) {
        let other = pick(random, &NUMERIC_FIELDS);
        let field = pick(random, &[field, field, other]);
        let missing = [json!("_first"), json!("_last"), json!(bound(field, random))];
        let order = pick(random, &["asc", "desc"]);
        body["sort"] = json!([{field: {"order": order, "missing": pick(random, &missing)}}, "_id"]);
        body["track_scores"] = random.percent(20).into();
        if random.percent(40) {
            body["search_after"] = json!([bound(field, random), random.below(ROWS).to_string()]);
        }
    }
    body
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 6, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn counted_matches_give_the_total_and_the_page_of_the_oracle(seed: u64) {
        let random = &mut Random::new(seed);
        let table = RowGenerator {
            key_type: pick(random, &[KeyType::Int, KeyType::Text]),
            null_percent: pick(random, &[0, 30]),
            extreme_percent: pick(random, &[0, 20]),
        };
        let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2), Some(10)])));
        let visible = OracleRows((0..ROWS).map(|id| row(&table, id, random)).collect());
        let hidden = Vec::from_iter((0..ROWS / 5).map(|id| row(&table, id, random)));
        let layouts = [
            TestIndex::sealed(&mapping, &visible.0),
            TestIndex::random(&mapping, &visible.0, &hidden[..100], random),
            TestIndex::random(&mapping, &visible.0, &hidden, random),
        ];
        for _ in 0..100 {
            let body = body(random).to_string();
            let request = layouts[0].request(&body).unwrap();
            let scanned = snapdex_oracle::scan(&request, &mapping, "things", &visible).unwrap();
            for layout in &layouts {
                prop_assert_eq!(&layout.answer(&request).unwrap(), &scanned, "{}", body);
            }
            prop_assert_eq!(layouts[1].search_in_rounds(&request).unwrap().json, scanned, "{}", body);
        }
    }
}

/// No list is in this order and no zone is ruled out, so the threshold becomes a filter while most
/// coarse zones have not been opened.
#[test]
fn a_page_from_the_middle_of_a_large_segment_is_that_of_the_oracle() {
    let random = &mut Random::new(1);
    let row = |id| {
        let mut row = row_with(id, "sold", Value::Bool(random.percent(50)));
        row.values[5] = Value::Int(random.below(1_000_000) as i64);
        row
    };
    let rows = OracleRows((0..200_000).map(row).collect());
    let mapping = Arc::new(mapping(KeyType::Int, None));
    let layout = TestIndex::sealed(&mapping, &rows.0);
    for size in [1, 2, 5].repeat(4) {
        let after = json!([random.percent(50), random.below(1_000_000)]);
        let body = json!({"sort": ["sold", "count"], "search_after": after, "size": size});
        let request = layout.request(&body.to_string()).unwrap();
        let scanned = snapdex_oracle::scan(&request, &mapping, "things", &rows);
        assert_eq!(layout.answer(&request), scanned, "{body}");
    }
}
