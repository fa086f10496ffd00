//! Analysers and normalizers in mappings, in queries and in `_analyze`.

use serde_json::{Value, json};
use snapdex_query::{Body, Query, Request, Scalar, analyze, mapping_json};
use snapdex_schema::{Document, IndexDefinition, Key, Result, Row};

use crate::{assert_refused, define};

fn properties() -> Value {
    json!({
        "title": {"type": "text", "analyzer": "english", "copy_to": ["all"], "fields": {
            "stored": {"type": "text", "index": false},
            "typed": {"type": "text", "analyzer": "grams", "search_analyzer": "standard"},
        }},
        "brand": {"type": "keyword", "normalizer": "plain", "ignore_above": 5, "copy_to": ["all"]},
        "all": {"type": "text", "fields": {"raw": {"type": "keyword"}}},
    })
}

fn definition() -> IndexDefinition {
    let settings = json!({
        "index.analysis.normalizer.plain.filter": ["lowercase", "asciifolding"],
        "analysis": {
            "filter": {"long": {"type": "ngram", "min_gram": 1, "max_gram": 50}},
            "analyzer": {"grams": {"tokenizer": "standard", "filter": "long"}},
        },
    });
    let body = json!({"settings": settings, "mappings": {"properties": properties()}});
    define(&body.to_string()).unwrap()
}

fn query(query: Value) -> Result<Query> {
    let body = Body::parse(&json!({"query": query}).to_string())?;
    Ok(Request::parse(&body, &definition().mapping, 0)?.query)
}

#[test]
fn the_mapping_is_shown_as_it_was_given() {
    assert_eq!(mapping_json(&definition())["properties"], properties());
}

#[test]
fn keywords_are_normalized_and_copied_from_the_original() {
    let mapping = definition().mapping;
    let values = |brand: &str, field: &str| {
        let values = ["Boots", brand].map(|text| snapdex_schema::Value::Text(text.into()));
        let row = Row { key: Key::Int(1), values: values.into() };
        let values = Document::new(&mapping, &row).values(mapping.find(field).unwrap());
        values.texts().collect::<Vec<_>>().join("|")
    };
    assert_eq!(values("Écolé", "brand"), "ecole");
    assert_eq!(values("Écoles", "brand"), "");
    assert_eq!(values("Écoles", "all.raw"), "Boots|Écoles");
}

#[test]
fn a_query_is_analysed_as_its_field_or_its_own_option_says() {
    let word = |field: &str, options: Value| match query(json!({"match": {field: options}})) {
        Ok(Query::Word { word, .. }) => word,
        other => panic!("{other:?}"),
    };
    assert_eq!(word("title", json!("The Boots")), "boot");
    assert_eq!(word("title.typed", json!("Boots")), "boots");
    assert_eq!(word("title", json!({"query": "Boots", "analyzer": "keyword"})), "Boots");

    let Ok(Query::Constant { filter, .. }) = query(json!({"term": {"brand": "É"}})) else {
        panic!()
    };
    assert!(
        matches!(*filter, Query::Terms { values, .. } if *values == [Scalar::Text("e".into())])
    );
}

#[test]
fn refusals_name_their_cause() {
    for (title, named) in [
        (json!({"type": "text", "search_analyzer": "mine"}), "[mine]"),
        (json!({"type": "keyword", "normalizer": "mine"}), "[mine]"),
        (json!({"type": "keyword", "analyzer": "english"}), "[analyzer]"),
        (json!({"type": "text", "ignore_above": 5}), "[ignore_above]"),
        (json!({"type": "text", "norms": false}), "[norms]"),
        (json!({"type": "text", "copy_to": "all"}), "[all]"),
    ] {
        let body = json!({"mappings": {"properties": {"title": title}}});
        assert_refused(define(&body.to_string()), named);
    }
    let grams = |text: String| json!({"match": {"title": {"query": text, "analyzer": "grams"}}});
    assert_refused(query(grams("a".repeat(100))), "clauses");
    let blanks = vec![grams(" ".repeat(10_000)); 10];
    assert_refused(query(json!({"bool": {"should": blanks}})), "analysers might produce");
    assert_refused(query(json!({"match": {"title.stored": "a"}})), "[index] false");
    assert_refused(query(json!({"prefix": {"title.stored": "a"}})), "[index] false");
    assert!(query(json!({"multi_match": {"query": "a"}})).is_ok());
}

#[test]
fn analyze_shows_the_tokens_of_a_field() {
    let mapping = definition().mapping;
    let analyze = |body: Value| analyze(&body.to_string(), Some(&mapping));
    let token = json!({"token": "boot", "start_offset": 4, "end_offset": 9, "type": "<ALPHANUM>",
        "position": 1});
    assert_eq!(
        analyze(json!({"field": "title", "text": "The Boots"})),
        Ok(json!({"tokens": [token]}))
    );
    assert_refused(analyze(json!({"text": "a ".repeat(10_001)})), "10000");
    let slow = json!({"type": "pattern", "pattern": ".*[^A-Z]|[A-Z]"});
    assert_refused(analyze(json!({"text": "A".repeat(40_000), "tokenizer": slow})), "32768");
    assert_refused(analyze(json!({"text": "aB".repeat(70_000), "analyzer": "keyword"})), "131072");
    assert_refused(analyze(json!({"text": "a", "explain": true})), "[explain]");
}
