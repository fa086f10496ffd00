//! Hits that are found by bounds, against the scan, which reads every row.
//!
//! Bounds come into play only in long lists, and rule docs out only if few are among the best. So
//! these rows are many, their words and lengths uneven, and their numbers spread wide.

use std::sync::Arc;

use proptest::prelude::*;
use serde_json::{Value as Json, json};
use snapdex_larkspur::{Random, Zipf};
use snapdex_schema::{KeyType, Row, Value};

use crate::layout::Layout;
use crate::rows::{NAMES, Table, mapping, pick, skewed};

const ROWS: i64 = 20_000;
const VOCABULARY: u64 = 60;

struct Rows(Vec<Row>);

impl snapdex_scan::Rows for Rows {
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

pub fn row(table: &Table, id: i64, random: &mut Random) -> Row {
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

pub fn body(random: &mut Random) -> Json {
    let count = random.within(1..=6);
    let (one, two, some) = (words(1, random), words(2, random), words(count, random));
    let (from, width) = (skewed(random, 3000), pick(random, &[0, 1, 40, 400, 4000]));
    let range = json!({"range": {"count": {"gte": from, "lte": from + width}}});
    let name = json!({"term": {"name": pick(random, &NAMES)}});
    let word = json!({"match": {"title": one}});
    let bonus = json!({"constant_score": {"filter": name, "boost": pick(random, &[0.1, 5.0])}});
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
        range,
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
        let table = Table { key_type: KeyType::Int, null_percent, extreme_percent: 0 };
        let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2)])));
        let rows = Rows((0..ROWS).map(|id| row(&table, id, random)).collect());
        let hidden: Vec<_> = (0..ROWS / 10).map(|id| row(&table, id, random)).collect();
        let layout = Layout::random(&mapping, &rows.0, &hidden, random);
        for _ in 0..150 {
            let body = body(random).to_string();
            let request = layout.request(&body).unwrap();
            let scanned = snapdex_scan::scan(&request, &mapping, "things", &rows).unwrap();
            prop_assert_eq!(layout.answer(&request).unwrap(), scanned, "{}", body);
        }
    }
}
