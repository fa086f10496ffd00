//! Typos and patterns in dictionaries that are large and dense enough to need automata and tries,
//! against the oracle.

use std::sync::Arc;

use serde_json::json;
use snapdex_larkspur::Random;
use snapdex_query::parse_definition;
use snapdex_schema::{Column, ColumnType, Key, Row, Value};

use crate::hit_pruning::OracleRows;
use crate::row_generator::pick;
use crate::test_index::TestIndex;

/// Some words are prefixes of others, and some are longer than a Levenshtein automaton follows.
fn word(random: &mut Random) -> String {
    let letters = |most, random: &mut Random| -> String {
        (0..random.within(0..=most))
            .map(|_| pick(random, &["a", "b", "é", "東"]).to_string())
            .collect()
    };
    let middle = pick(random, &["a", "a", "xyzxyzxyzxyz"]);
    format!("{}{middle}{}", letters(2, random), letters(5, random))
}

#[test]
fn the_terms_that_automata_find_are_the_oracles() {
    let columns = [Column::new("id", ColumnType::BigInt), Column::new("word", ColumnType::Text)];
    let body = r#"{"mappings": {"properties": {"word": {"type": "keyword"}}}}"#;
    let mapping = Arc::new(parse_definition("things", &["id"], &columns, body).unwrap().mapping);
    let mut with_hits = 0;
    for seed in 0..3 {
        let random = &mut Random::new(seed);
        let row = |id| Row { key: Key::Int(id), values: vec![Value::Text(word(random))] };
        let mut rows = Vec::from_iter((0..6000).map(row));
        let hidden = rows.split_off(4000);
        let index = TestIndex::random(&mapping, &rows, &hidden, random);
        let visible = OracleRows(rows);
        for _ in 0..60 {
            let word = word(random);
            let query = match random.below(7) {
                5 => {
                    json!({"wildcard": {"word": format!("*{word}{}", pick(random, &["", "*", "?b*"]))}})
                }
                6 => json!({"regexp": {"word": format!("[ab]*{word}(é|b.*)?")}}),
                0 => json!({"wildcard": {"word": word.replace('b', "?").replacen('é', "*", 1)}}),
                1 => {
                    json!({"prefix": {"word": {"value": word.to_uppercase(), "case_insensitive": true}}})
                }
                _ => json!({"fuzzy": {"word": {
                    "value": word,
                    "fuzziness": random.below(3),
                    "prefix_length": pick(random, &[0, 0, 2]),
                    "transpositions": random.percent(70),
                    "max_expansions": pick(random, &[3, 1000]),
                }}}),
            };
            let request = index.request(&json!({"query": query}).to_string()).unwrap();
            let expected = snapdex_oracle::scan(&request, &mapping, "things", &visible).unwrap();
            assert_eq!(index.answer(&request).unwrap(), expected, "seed {seed}: {query}");
            assert_eq!(
                index.search_in_rounds(&request).unwrap().json,
                expected,
                "seed {seed}: {query}"
            );
            with_hits += usize::from(expected.contains("\"_id\""));
        }
    }
    assert!(with_hits > 120, "only {with_hits} searches found anything");
}

#[test]
fn each_of_many_prefixes_is_scored_by_its_own_docs() {
    let text = |name| Column::new(name, ColumnType::Text);
    let columns = [Column::new("id", ColumnType::BigInt), text("one"), text("two")];
    let body =
        r#"{"mappings": {"properties": {"one": {"type": "text"}, "two": {"type": "text"}}}}"#;
    let mapping = Arc::new(parse_definition("things", &["id"], &columns, body).unwrap().mapping);
    let random = &mut Random::new(0);
    let row = |id| {
        let values = [(); 2].map(|()| Value::Text(format!("w{}", random.below(1000))));
        Row { key: Key::Int(id), values: values.into() }
    };
    let mut rows = Vec::from_iter((0..6000).map(row));
    let hidden = rows.split_off(4000);
    let index = TestIndex::random(&mapping, &rows, &hidden, random);
    let visible = OracleRows(rows);
    for clauses in 1..12 {
        let should = Vec::from_iter((1..=clauses).map(|boost| {
            let value = format!("w{}", random.within(1..=4));
            json!({"prefix": {pick(random, &["one", "two"]).to_string(): {"value": value, "boost": boost}}})
        }));
        let body = json!({"query": {"bool": {"should": should}}, "size": 200});
        let request = index.request(&body.to_string()).unwrap();
        let expected = snapdex_oracle::scan(&request, &mapping, "things", &visible).unwrap();
        assert!(expected.contains("\"_id\""));
        assert_eq!(index.answer(&request).unwrap(), expected, "{body}");
        assert_eq!(index.search_in_rounds(&request).unwrap().json, expected, "{body}");
    }
}
