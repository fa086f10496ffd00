//! Random lists of sort keys, and pages from anywhere in their order, against the oracle.
//!
//! The parts are large enough for zone maps to be used, and the values are chosen to tie, to be
//! missing, to be extreme, and to differ only after their abbreviated keys end.

use std::sync::Arc;

use proptest::prelude::*;
use serde_json::{Value as Json, json};
use snapdex_larkspur::Random;
use snapdex_schema::{Key, KeyType, Row, Value};

use crate::cached_hits::{flip_a_few, hide_hits};
use crate::hit_pruning::{OracleRows, row, words};
use crate::row_generator::{NAMES, RowGenerator, mapping, pick};
use crate::test_index::TestIndex;

const ROWS: u64 = 5000;
const FIELDS: [&str; 11] =
    ["name", "code", "tags", "count", "small", "ratio", "price", "sold", "at", "_score", "_id"];

fn rows(table: &RowGenerator, count: u64, key_prefixes: &[&str], random: &mut Random) -> Vec<Row> {
    let make = |id: u64| {
        let mut row = row(table, id as i64, random);
        if let Key::Text(key) = &mut row.key {
            key.insert_str(0, key_prefixes[id as usize % key_prefixes.len()]);
        }
        if random.percent(table.extreme_percent) {
            row.values[5] = Value::Int(pick(random, &[i64::MIN, i64::MAX - 2]) + (id % 3) as i64);
        }
        row
    };
    (0..count).map(make).collect()
}

/// A keyword that the rows may or may not have.
fn keyword(random: &mut Random) -> Json {
    let name = pick(random, &NAMES);
    json!(pick(random, &[name, "aa", "aaa", "c3", "a common head", "a common headc10", "zz"]))
}

fn sort_key(field: &str, random: &mut Random) -> Json {
    let mut options = json!({"order": pick(random, &["asc", "desc"])});
    let substitute = match field {
        "_score" | "_id" => return json!({field: options}),
        "name" | "code" | "tags" => keyword(random),
        "sold" => json!(true),
        _ => json!(2),
    };
    options["missing"] = pick(random, &[json!("_first"), json!("_last"), substitute]);
    if field == "tags" {
        options["mode"] = json!(pick(random, &["min", "max"]));
    }
    json!({field: options})
}

fn query(random: &mut Random) -> Json {
    let queries = [
        json!({"match_all": {}}),
        json!({"term": {"sold": false}}),
        json!({"match": {"title": words(1, random)}}),
        json!({"match": {"title": words(3, random)}}),
    ];
    pick(random, &queries)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn every_page_of_every_order_is_that_of_the_oracle(seed: u64) {
        let random = &mut Random::new(seed);
        let table = RowGenerator {
            key_type: pick(random, &[KeyType::Int, KeyType::Text]),
            null_percent: pick(random, &[0, 1, 40]),
            extreme_percent: pick(random, &[0, 5]),
        };
        let prefixes: [&[&str]; 4] = [&[""], &["product-"], &["sku-000000-", "sku-1"], &["a long prefix", "b"]];
        let prefixes = pick(random, &prefixes);
        let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2), Some(5)])));
        let visible = OracleRows(rows(&table, ROWS, prefixes, random));
        let hidden = rows(&table, ROWS / 5, prefixes, random);
        let layouts = [
            TestIndex::plain(&mapping, &[&visible.0]),
            TestIndex::random(&mapping, &visible.0, &hidden, random),
        ];
        let check = |body: &Json| {
            let request = layouts[0].request(&body.to_string()).unwrap();
            let scanned = snapdex_oracle::scan(&request, &mapping, "things", &visible).unwrap();
            for layout in &layouts {
                assert_eq!(layout.answer(&request).unwrap(), scanned, "{body}");
            }
            assert_eq!(layouts[1].search_in_rounds(&request).unwrap().json, scanned, "in rounds: {body}");
            scanned
        };
        for _ in 0..25 {
            let fields: Vec<_> = (0..random.within(1..=4)).map(|_| pick(random, &FIELDS)).collect();
            let mut body = json!({
                "query": query(random),
                "sort": Vec::from_iter(fields.iter().map(|field| sort_key(field, random))),
                "size": pick(random, &[1, 10, 150]),
                "track_scores": random.percent(20),
            });
            check(&body);

            // The first hit of a page from anywhere gives the values to search after.
            let most = pick(random, &[30, ROWS]);
            body["from"] = json!(random.below(most));
            let page: Json = serde_json::from_str(&check(&body)).unwrap();
            let Some(after) = page["hits"]["hits"][0].get("sort") else { continue };
            body["from"] = json!(0);
            body["search_after"] = after.clone();
            check(&body);

            // A client may also send a value that no row has.
            let place = random.below(fields.len() as u64) as usize;
            body["search_after"][place] = match fields[place] {
                "name" | "code" | "tags" => keyword(random),
                "_id" if table.key_type == KeyType::Text => json!(pick(random, &["", "p", "sku-0", "z"])),
                "_id" | "_score" => json!(random.below(3)),
                _ => Json::Null,
            };
            check(&body);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 8, max_shrink_iters: 0, ..ProptestConfig::default() })]

    /// The requests differ little, so that a cache which took one for another would be found out.
    /// Their hits are hidden again and again, and older snapshots then show them once more.
    #[test]
    fn a_page_that_is_asked_for_again_is_that_of_the_oracle_at_any_snapshot(seed: u64) {
        let random = &mut Random::new(seed);
        let table = RowGenerator { key_type: KeyType::Int, null_percent: pick(random, &[1, 40]), extreme_percent: 0 };
        let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2)])));
        let visible = rows(&table, 1500, &[], random);
        let hidden = rows(&table, 300, &[], random);
        let mut layout = TestIndex::random(&mapping, &visible, &hidden, random);
        let queries = [query(random), query(random)];
        let fields = [pick(random, &FIELDS[..9]), pick(random, &FIELDS)];
        let draw = |_| {
            let sort = fields[..random.within(1..=2) as usize].iter().map(|field| sort_key(field, random));
            let mut body = json!({"sort": Vec::from_iter(sort), "_source": false});
            body["query"] = pick(random, &queries);
            body["size"] = json!(pick(random, &[1, 6]));
            if random.percent(30) {
                body["post_filter"] = json!({"range": {"small": {"lt": random.below(3)}}});
            }
            body.to_string()
        };
        let bodies: Vec<_> = (0..12).map(draw).collect();
        let mut snapshots = vec![layout.leaves.clone()];
        for _ in 0..20 {
            if random.percent(20) {
                layout.leaves = pick(random, &snapshots);
            }
            layout.each_view(|view| flip_a_few(view, random));
            for body in &bodies {
                let request = layout.request(body).unwrap();
                let scanned = layout.oracle_answer(&request).unwrap();
                assert_eq!(layout.answer(&request).unwrap(), scanned, "{body}");
                assert_eq!(layout.search_in_rounds(&request).unwrap().json, scanned, "in rounds: {body}");
                if random.percent(50) {
                    layout.each_view(|view| hide_hits(view, &scanned));
                }
            }
            snapshots.push(layout.leaves.clone());
        }
    }
}
