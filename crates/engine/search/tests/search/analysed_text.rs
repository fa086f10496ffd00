//! Fields whose analysers leave gaps, stack tokens and make graphs, against the oracle.

use std::sync::Arc;

use serde_json::{Value as Json, json};
use snapdex_larkspur::{Random, Zipf};
use snapdex_query::parse_definition;
use snapdex_schema::{Column, ColumnType, Key, Mapping, Row, Value};

use crate::hit_pruning::OracleRows;
use crate::row_generator::pick;
use crate::test_index::TestIndex;

const WORDS: [&str; 14] = [
    "the", "new", "york", "boots", "ny", "of", "boot", "wi-fi", "wifi", "city", "aaa", "shoes",
    "nyc", "Café",
];
const FIELDS: [&str; 11] = [
    "title.flat",
    "title.steep",
    "title.binary",
    "title",
    "title.synonyms",
    "title.grams",
    "title.repeated",
    "title.parts",
    "title.shingles",
    "tags",
    "all",
];

fn mapping() -> Arc<Mapping> {
    let custom = |filter: Json| json!({"tokenizer": "whitespace", "filter": filter});
    let rules = ["ny, new york, nyc", "boots, shoes", "new york city, city of boots"];
    let analysis = json!({
        "filter": {
            "rules": {"type": "synonym_graph", "synonyms": rules},
            "parts": {"type": "word_delimiter_graph", "catenate_words": true},
        },
        "analyzer": {
            "synonyms": custom(json!(["lowercase", "rules"])),
            "grams": custom(json!(["ngram"])),
            "repeated": custom(json!(["keyword_repeat", "stop", "porter_stem"])),
            "parts": custom(json!(["parts", "stop"])),
            "shingles": custom(json!(["stop", "shingle"])),
        },
    });
    let text = |analyzer: &str| json!({"type": "text", "analyzer": analyzer});
    let fields = json!({
        "synonyms": {"type": "text", "search_analyzer": "synonyms"},
        "flat": {"type": "text", "similarity": "flat"},
        "steep": {"type": "text", "similarity": "steep"},
        "binary": {"type": "text", "similarity": "binary"},
        "grams": text("grams"),
        "repeated": text("repeated"),
        "parts": text("parts"),
        "shingles": text("shingles"),
    });
    let properties = json!({
        "title": {"type": "text", "analyzer": "english", "fields": fields, "copy_to": "all"},
        "tags": {"type": "text", "analyzer": "repeated", "position_increment_gap": 1, "copy_to": "all"},
        "all": text("synonyms"),
    });
    let similarity = json!({
        "flat": {"type": "BM25", "b": 0},
        "steep": {"type": "BM25", "k1": 3, "b": 0.95},
        "binary": {"type": "BM25", "k1": 0},
    });
    let settings = json!({"analysis": analysis, "similarity": similarity});
    let body = json!({"settings": settings, "mappings": {"properties": properties}});
    let columns = [
        Column::new("id", ColumnType::BigInt),
        Column::new("title", ColumnType::Text),
        Column::array("tags", ColumnType::Text),
    ];
    Arc::new(parse_definition("things", &["id"], &columns, &body.to_string()).unwrap().mapping)
}

fn text(most_words: u64, random: &mut Random) -> String {
    let words = 0..random.within(1..=most_words);
    let word = |_| WORDS[Zipf::new(WORDS.len() as u64, 1).draw(random) as usize % WORDS.len()];
    words.map(word).collect::<Vec<_>>().join(" ")
}

fn row(id: i64, random: &mut Random) -> Row {
    let title = if random.percent(5) { Value::Null } else { Value::Text(text(12, random)) };
    let tags = (0..random.below(3)).map(|_| Some(text(2, random))).collect();
    Row { key: Key::Int(id), values: vec![title, Value::Texts(tags)] }
}

fn query(random: &mut Random) -> Json {
    let field = pick(random, &FIELDS);
    let query = text(4, random);
    match random.below(10) {
        5 => json!({"match_phrase": {field: {"query": query, "slop": 1 + random.below(4)}}}),
        6 => json!({"match": {field: {"query": query, "fuzziness": 2, "max_expansions": 3}}}),
        7 => json!({"simple_query_string": {"query": query + "*", "fields": [field]}}),
        8 | 9 => json!({"multi_match": {
            "query": query[..query.floor_char_boundary(query.len() - 1)],
            "fields": [field, pick(random, &FIELDS)],
            "type": pick(random, &["cross_fields", "phrase_prefix", "bool_prefix"]),
            "slop": random.below(2),
        }}),
        0 | 1 => json!({"match_phrase": {field: query}}),
        2 => json!({"multi_match": {"query": query, "fields": [field, pick(random, &FIELDS)]}}),
        _ => json!({"match": {field: {
            "query": query,
            "operator": pick(random, &["or", "or", "and"]),
            "auto_generate_synonyms_phrase_query": random.percent(70),
        }}}),
    }
}

/// The small tables have terms that only some leaves have, and the large ones have lists that are
/// long enough to be pruned.
#[test]
fn scores_are_the_oracles_however_the_rows_are_laid_out() {
    let mapping = mapping();
    let mut with_hits = 0;
    for (seed, rows) in (0..).zip([8, 8, 12, 30, 30, 100, 400, 4000]) {
        let random = &mut Random::new(seed);
        let mut all: Vec<_> = (0..rows + rows / 4).map(|id| row(id, random)).collect();
        let hidden = all.split_off(rows as usize);
        let index = TestIndex::random(&mapping, &all, &hidden, random);
        let visible = OracleRows(all);
        for _ in 0..140 {
            let query = match random.percent(70) {
                true => query(random),
                false => json!({"bool": {"should": [query(random), query(random)]}}),
            };
            let body = json!({"query": query, "size": pick(random, &[1, 3, 10])}).to_string();
            let request = index.request(&body).unwrap();
            let expected = snapdex_oracle::scan(&request, &mapping, "things", &visible).unwrap();
            assert_eq!(index.answer(&request).unwrap(), expected, "seed {seed}: {body}");
            let in_rounds = index.search_in_rounds(&request).unwrap();
            assert_eq!(in_rounds.json, expected, "seed {seed}: {body}");
            with_hits += usize::from(expected.contains("\"_id\""));
        }
    }
    assert!(with_hits > 400, "only {with_hits} searches found anything");
}
