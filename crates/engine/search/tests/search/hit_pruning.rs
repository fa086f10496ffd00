//! Hits that are found by bounds, against the oracle, which reads every row.
//!
//! Bounds come into play only in long lists, and rule docs out only if few are among the best. So
//! these rows are many, their words and lengths uneven, and their numbers spread wide.

use std::sync::Arc;

use proptest::prelude::*;
use serde_json::{Value as Json, json};
use snapdex_larkspur::{Random, Zipf};
use snapdex_schema::{KeyType, Row, Value};

use crate::row_generator::{NAMES, RowGenerator, long_text, mapping, pick, row_with, skewed};
use crate::test_index::TestIndex;

const ROWS: i64 = 20_000;
const VOCABULARY: u64 = 60;

pub struct OracleRows(pub Vec<Row>);

impl snapdex_oracle::TableRows for OracleRows {
    fn chunks(&self) -> usize {
        1
    }

    fn visit(&self, _: usize, each: &mut dyn FnMut(Row)) {
        self.0.iter().cloned().for_each(each);
    }
}

pub fn words(count: u64, random: &mut Random) -> String {
    let word = |_| format!("w{}", Zipf::new(VOCABULARY, 1).draw(random));
    (0..count).map(word).collect::<Vec<_>>().join(" ")
}

fn rare_word(random: &mut Random) -> String {
    format!("r{}", Zipf::new(VOCABULARY, 1).draw(random))
}

pub fn row(table: &RowGenerator, id: i64, random: &mut Random) -> Row {
    let mut row = table.row(id, random);
    let longest = pick(random, &[6, 12, 40]);
    let mut title = words(3 + skewed(random, longest), random);
    if random.percent(30) {
        title = format!("{title} {}", rare_word(random));
    }
    row.values[0] = Value::Text(title);
    row.values[1] = Value::Text(words(1 + skewed(random, 5), random));
    if let Value::Text(code) = &mut row.values[3] {
        // Texts with one head have one rank.
        code.insert_str(0, pick(random, &["", "a common head", "the last head"]));
    }
    if row.values[5] != Value::Null {
        // Some values are common enough to be a band by themselves, and some rise with the key.
        let choices = [skewed(random, 4) as i64, random.below(3000) as i64, id / 5];
        row.values[5] = Value::Int(pick(random, &choices));
    }
    row
}

/// A tree of clauses, most of which have constant scores, and which match anything from a few rows
/// to nearly all. So they are answered by every mix of lists, bitmaps, bands, sketches and columns.
fn filter(depth: u32, random: &mut Random) -> Json {
    if depth > 0 && random.percent(80) {
        let mut clauses =
            |most| Vec::from_iter((0..random.within(0..=most)).map(|_| filter(depth - 1, random)));
        let mut bool = json!({"must": clauses(1), "should": clauses(5), "must_not": clauses(1)});
        bool["minimum_should_match"] = pick(random, &[0, 1, 1, 2, -1]).into();
        bool["boost"] = pick(random, &[1.0, 0.1, 3.3]).into();
        return json!({"bool": bool});
    }
    let from = random.below(4000);
    let to = from + pick(random, &[0, 30, 1000, 4000]);
    let counts = Vec::from_iter((0..pick(random, &[1, 3, 12, 300])).map(|_| skewed(random, 3000)));
    let leaves = [
        json!({"range": {"count": {"gte": from, "lte": to}}}),
        json!({"range": {"count": {"lt": skewed(random, 3000)}}}),
        json!({"range": {pick(random, &["small", "ratio"]): {"gte": random.below(4)}}}),
        json!({"terms": {"count": counts}}),
        json!({"terms": {"name": [pick(random, &NAMES), pick(random, &NAMES)]}}),
        json!({"term": {"sold": random.percent(50)}}),
        json!({"exists": {"field": pick(random, &["count", "name", "tags", "title"])}}),
        json!({"prefix": {"code": pick(random, &["a common", "the last head", "b"])}}),
        json!({"prefix": {"title": pick(random, &["r", "r1", "w2"])}}),
        json!({"constant_score": {"filter": {"match": {"title": words(1, random)}}, "boost": 0.7}}),
        json!({"constant_score": {"filter": {"match_phrase": {"title": words(2, random)}}}}),
    ];
    pick(random, &leaves)
}

pub fn body(random: &mut Random) -> Json {
    let count = random.within(1..=6);
    let one = words(1, random);
    let two = words(2, random);
    let some = words(count, random);
    let from = skewed(random, 3000);
    let width = pick(random, &[0, 1, 40, 400, 4000]);
    let range = json!({"range": {"count": {"gte": from, "lte": from + width}}});
    let name = json!({"term": {"name": pick(random, &NAMES)}});
    let word = json!({"match": {"title": one}});
    let bonus = json!({"constant_score": {"filter": name, "boost": pick(random, &[0.1, 5.0])}});
    let rare = json!({"match": {"title": rare_word(random)}});
    let very_rare = format!("{} {}", words(2, random), rare_word(random));
    let rare_and_common = format!("{} {} {one}", rare_word(random), rare_word(random));
    let queries = [
        word.clone(),
        word.clone(),
        json!({"match": {"title": some}}),
        json!({"match": {"title": format!("{some} {}", rare_word(random))}}),
        json!({"match": {"title": format!("{one} {}", rare_word(random))}}),
        json!({"match_phrase": {"title": words(random.within(2..=4), random)}}),
        json!({"multi_match": {"query": some, "fields": ["title", "body^3"], "type": "most_fields"}}),
        json!({"match": {"title": {"query": two, "operator": "and"}}}),
        json!({"multi_match": {"query": two, "fields": ["title^2", "body"], "tie_breaker": 0.3}}),
        json!({"bool": {"should": [word, bonus, {"match_phrase": {"title": two}}]}}),
        json!({"bool": {"must": word, "filter": name, "must_not": {"term": {"small": 1}}}}),
        json!({"bool": {"filter": [name, range], "should": word}}),
        json!({"bool": {"filter": [name, {"range": {"small": {"gt": 0}}}]}}),
        json!({"bool": {"must_not": [word, name]}}),
        json!({"bool": {"filter": {"bool": {"should": [word, {"range": {"small": {"lt": 1}}}]}}}}),
        json!({"match_all": {}}),
        range.clone(),
        json!({"bool": {"filter": filter(3, random)}}),
        json!({"bool": {"filter": filter(2, random), "must": word}}),
        json!({"bool": {"should": [filter(1, random), rare, {"match_phrase": {"title": some}}]}}),
        json!({"bool": {"must": filter(1, random), "should": {"bool": {"should": [rare, name]}}}}),
        json!({"bool": {"should": [name, {"match_phrase": {"title": very_rare}}]}}),
        json!({"bool": {"must": range, "should": {"match_phrase": {"title": very_rare}}}}),
        json!({"match": {"title": {"query": rare_and_common, "minimum_should_match": 2}}}),
        filter(1, random),
        filter(2, random),
        filter(3, random),
    ];
    let mut body = json!({"query": pick(random, &queries), "size": pick(random, &[1, 10, 70])});
    if random.percent(50) {
        let order = json!({
            "order": pick(random, &["asc", "desc"]),
            "missing": pick(random, &[json!("_first"), json!("_last"), json!(2)]),
        });
        let field = pick(random, &["count", "count", "small", "small", "ratio", "code", "name"]);
        let next =
            pick(random, &[json!("_id"), json!("_id"), json!({"_id": "desc"}), json!("count")]);
        let is_number = !matches!(field, "code" | "name");
        body["sort"] = json!([{field: order}, next]);
        if random.percent(30) && is_number && next != "count" {
            body["search_after"] =
                json!([skewed(random, 40), random.below(ROWS as u64).to_string()]);
        }
    } else if random.percent(30) {
        let field = pick(random, &["code", "code", "tags", "name"]);
        let order = json!({
            "order": pick(random, &["asc", "desc"]),
            "mode": pick(random, &["min", "max"]),
            "missing": pick(random, &["_first", "_last", "_last", "a common head", "the"]),
        });
        body["sort"] = json!([{field: order}, "_id"]);
        if random.percent(60) {
            let value =
                pick(random, &["", "a common", "a common headb", "b", "the last head", "z"]);
            body["search_after"] = json!([value, random.below(ROWS as u64).to_string()]);
        }
    } else if random.percent(20) {
        body["sort"] = json!([{"_id": pick(random, &["asc", "desc"])}]);
        body["search_after"] = json!([random.below(ROWS as u64).to_string()]);
    }
    if random.percent(20) {
        body["post_filter"] = json!({"term": {"sold": false}});
    }
    body
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn bounds_rule_out_no_hit(seed: u64) {
        let random = &mut Random::new(seed);
        let null_percent = pick(random, &[0, 1]);
        let table = RowGenerator { key_type: KeyType::Int, null_percent, extreme_percent: 0 };
        let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2)])));
        let rows = OracleRows((0..ROWS).map(|id| row(&table, id, random)).collect());
        let hidden: Vec<_> = (0..ROWS / 10).map(|id| row(&table, id, random)).collect();
        let layout = TestIndex::random(&mapping, &rows.0, &hidden, random);
        for _ in 0..150 {
            let body = body(random).to_string();
            let request = layout.request(&body).unwrap();
            let scanned = snapdex_oracle::scan(&request, &mapping, "things", &rows).unwrap();
            prop_assert_eq!(layout.answer(&request).unwrap(), scanned, "{}", body);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 6, max_shrink_iters: 0, ..ProptestConfig::default() })]

    /// A word that is rare in a long text has a score with few correct digits. One that fills the
    /// text has a score just below its weight, and so does every other such text.
    #[test]
    fn bounds_rule_out_no_very_long_text(seed: u64) {
        let random = &mut Random::new(seed);
        let short = |random: &mut Random| match random.below(20) {
            0 => "red coat".to_owned(),
            1 => "blue coat".to_owned(),
            _ => "other".to_owned(),
        };
        let stretches = ["red blue", "red blue", "red red blue", "blue coat", "other"];
        let mut titles: Vec<_> = (0..60_000).map(|_| short(random)).collect();
        for _ in 0..random.within(1..=3) {
            let text = long_text(pick(random, &stretches), random);
            titles[random.below(60_000) as usize] = text + " red blue";
        }
        let row = |(title, id)| row_with(id, "title", Value::Text(title));
        let rows = OracleRows(titles.into_iter().zip(0..).map(row).collect());
        let mapping = Arc::new(mapping(KeyType::Int, None));
        let layout = TestIndex::random(&mapping, &rows.0, &[], random);
        for text in ["red", "red blue", "red blue coat", "red red blue", "blue other"] {
            let boost = pick(random, &[1.0, 1.0, 0.3, 1e-30, 1e-42, 1e19]);
            let query = json!({"match": {"title": {"query": text, "boost": boost}}});
            let body = json!({"query": query, "size": pick(random, &[1, 1, 3]), "_source": false});
            let request = layout.request(&body.to_string()).unwrap();
            let scanned = snapdex_oracle::scan(&request, &mapping, "things", &rows).unwrap();
            prop_assert_eq!(layout.answer(&request).unwrap(), scanned, "{}", body);
        }
    }
}

/// Clauses that each match a row or a few, and perhaps some that match many.
fn rare_filters(random: &mut Random) -> Vec<Json> {
    let count = pick(random, &[3, 40, 100]);
    let one = |_| {
        let id = random.below(ROWS as u64 + 100) as i64 - 20;
        let rare = [
            json!({"ids": {"values": [id.to_string()]}}),
            json!({"ids": {"values": [id.to_string(), (id / 50).to_string()]}}),
            json!({"term": {"code": format!("a common headc{}", 50 + random.below(20))}}),
            json!({"match": {"title": format!("r{}", 40 + random.below(40))}}),
        ];
        if random.percent(3) { filter(0, random) } else { rare[skewed(random, 4) as usize].clone() }
    };
    (0..count).map(one).collect()
}

fn boosted_rows(random: &mut Random) -> Json {
    let is_by_functions = random.percent(20);
    let mut boosts = rare_filters(random);
    for filter in &mut boosts {
        let boost = pick(random, &[0.0, 0.1, 3.0, 700.5]);
        if is_by_functions {
            *filter = json!({"filter": filter, "weight": boost});
        } else if random.percent(95) {
            *filter = json!({"constant_score": {"filter": filter, "boost": boost}});
        }
    }
    let all = json!({"match_all": {}});
    let queries = [all.clone(), all, filter(1, random), json!({"match": {"title": "w1 w9"}})];
    let query = pick(random, &queries);
    match is_by_functions {
        true => json!({"function_score": {"query": query, "functions": boosts}}),
        false => json!({"bool": {"must": query, "should": boosts}}),
    }
}

/// Some pins are the organic query's own best rows, which must not come twice.
fn pinned_rows(random: &mut Random) -> Json {
    let count = pick(random, &[1, 4, 30, 300]);
    let id = |_| (2 * random.below(ROWS as u64 / 2 + 9) as i64 - 20).to_string();
    let ids = Vec::from_iter((0..count).map(id));
    let queries = [
        json!({"match": {"title": rare_word(random)}}),
        json!({"match": {"title": words(2, random)}}),
        json!({"match_all": {}}),
        body(random)["query"].take(),
        browsing_by_functions(random),
    ];
    let organic = pick(random, &queries);
    if random.percent(70) {
        return json!({"pinned": {"ids": ids, "organic": organic}});
    }
    let boost = pick(random, &[0.01, 2.0]);
    let pin = json!({"constant_score": {"filter": {"ids": {"values": ids}}, "boost": boost}});
    json!({"dis_max": {"queries": [organic, pin], "tie_breaker": pick(random, &[0.0, 0.4])}})
}

fn score_function(random: &mut Random) -> Json {
    let field = pick(random, &["count", "count", "count", "ratio", "price", "small"]);
    let modifiers = ["none", "log", "log1p", "ln2p", "square", "sqrt", "reciprocal"];
    let mut value = json!({
        "field": field,
        "factor": pick(random, &[1.0, 1.0, 0.001, -2.0, 0.0]),
        "modifier": pick(random, &modifiers),
    });
    if random.percent(40) {
        value["missing"] = pick(random, &[0, 1, 9000]).into();
    }
    let origin = pick(random, &[-50, 0, 1700, 5000]);
    let decay =
        json!({"origin": origin, "scale": pick(random, &[3, 900]), "offset": skewed(random, 9)});
    let functions = [
        json!({"field_value_factor": value}),
        json!({pick(random, &["gauss", "exp", "linear"]): {field: decay}}),
        json!({"weight": 2}),
        json!({"random_score": {"seed": 7}}),
    ];
    let mut function = functions[skewed(random, 4) as usize].clone();
    if random.percent(30) {
        function["filter"] = filter(0, random);
    }
    if random.percent(40) {
        function["weight"] = pick(random, &[0.0, 1e-4, 0.5, 30.0]).into();
    }
    function
}

fn browsing_by_functions(random: &mut Random) -> Json {
    let queries = [json!({"match_all": {}}), filter(1, random)];
    let query = json!({"function_score": {
        "query": pick(random, &queries),
        "functions": Vec::from_iter((0..=skewed(random, 3)).map(|_| score_function(random))),
        "score_mode": pick(random, &["multiply", "multiply", "sum", "sum", "avg", "first", "max", "min"]),
        "boost_mode": pick(random, &["multiply", "replace", "sum", "avg", "max", "min"]),
        "max_boost": pick(random, &[1e30, 1e30, 1e30, 50.0, 0.5]),
    }});
    if random.percent(70) {
        query
    } else {
        json!({"bool": {"must": query, "filter": filter(0, random)}})
    }
}

/// Compares pages of some queries with the oracle's. In most zones `count` has a narrow range of
/// values, so that bounds differ from zone to zone.
fn assert_boosts_lose_no_hit(seed: u64, searches: usize, query: fn(&mut Random) -> Json) {
    let random = &mut Random::new(seed);
    let [null_percent, extreme_percent] = [seed % 2, seed / 2 % 2];
    let table = RowGenerator { key_type: KeyType::Int, null_percent, extreme_percent };
    let mapping = Arc::new(mapping(table.key_type, (seed % 3 != 2).then_some(5)));
    let rows = OracleRows((0..ROWS / 2).map(|id| row(&table, 2 * id, random)).collect());
    let hidden: Vec<_> = (0..ROWS / 20).map(|id| row(&table, 20 * id, random)).collect();
    let layout = TestIndex::random(&mapping, &rows.0, &hidden, random);
    for _ in 0..searches {
        let size = pick(random, &[1, 10, 200]);
        let mut body = json!({"query": query(random), "size": size, "_source": false});
        if random.percent(30) {
            body["sort"] = json!(["_score", {"_id": "desc"}]);
            if random.percent(50) {
                body["search_after"] = json!([pick(random, &[0.5, 1.0, 4.0, 2000.0]), "9000"]);
            }
        }
        let request = layout.request(&body.to_string()).unwrap();
        let scanned = snapdex_oracle::scan(&request, &mapping, "things", &rows).unwrap();
        assert_eq!(layout.answer(&request).unwrap(), scanned, "seed {seed}: {body}");
        assert_eq!(layout.search_in_rounds(&request).unwrap().json, scanned, "seed {seed}: {body}");
    }
}

#[test]
fn rows_with_boosts_of_their_own_rank_as_in_a_scan() {
    (0..3).for_each(|seed| assert_boosts_lose_no_hit(seed, 25, boosted_rows));
}

#[test]
fn pinned_rows_rank_as_in_a_scan() {
    (0..3).for_each(|seed| assert_boosts_lose_no_hit(seed, 40, pinned_rows));
}

#[test]
fn bounds_on_functions_rule_out_no_hit() {
    (0..6).for_each(|seed| assert_boosts_lose_no_hit(seed, 120, browsing_by_functions));
}
