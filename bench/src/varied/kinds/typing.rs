//! A shop's search box, with text as people type it: misspelt, unfinished, or with operators.

use serde_json::{Value, json};

use super::{KindDefinition, RequestSampler, metric, top};

const FIELDS: [&str; 2] = ["name^3", "description"];

pub const KINDS: &[KindDefinition] = &[
    ("searchkit", 5, searchkit),
    ("search_ui", 3, |s| {
        let words = s.words("name", 1..=3);
        let should = ["best_fields", "cross_fields", "phrase", "phrase_prefix"].map(|kind| {
            let operator = if kind == "best_fields" { "and" } else { "or" };
            json!({"multi_match": {"query": words, "fields": FIELDS, "type": kind, "operator": operator}})
        });
        with_facets(json!({"bool": {"should": should}}))
    }),
    ("fuzzy_words", 4, |s| {
        let text = json!({"query": misspelt(s), "fuzziness": "AUTO", "operator": "and"});
        page(json!({"match": {"name": text}}))
    }),
    ("fuzzy_keyword", 1, |s| page(json!({"fuzzy": {"brand": s.value("brand")}}))),
    ("phrase_prefix", 3, |s| page(json!({"match_phrase_prefix": {"name": unfinished(s)}}))),
    ("bool_prefix", 3, |s| page(json!({"match_bool_prefix": {"name": unfinished(s)}}))),
    ("as_you_type", 2, |s| {
        let fields = ["name.typed", "name.typed._2gram"];
        page(
            json!({"multi_match": {"query": unfinished(s), "fields": fields, "type": "bool_prefix"}}),
        )
    }),
    ("cross_fields", 2, |s| {
        let words = format!("{} {}", s.words("name", 1..=2), s.words("description", 1..=1));
        page(json!({"multi_match": {
            "query": words, "fields": FIELDS, "type": "cross_fields", "operator": "and",
        }}))
    }),
    ("dis_max", 2, |s| {
        let words = s.words("name", 1..=3);
        let queries = ["name", "name.english", "description"]
            .map(|field| json!({"match": {field: {"query": words, "operator": "and"}}}));
        page(json!({"dis_max": {"queries": queries}}))
    }),
    ("slop", 1, |s| {
        page(json!({"match_phrase": {"name": {"query": s.words("name", 2..=3), "slop": 2}}}))
    }),
    ("boosting", 1, |s| {
        let positive = json!({"match": {"name": s.words("name", 1..=3)}});
        let negative = s.term("condition");
        page(
            json!({"boosting": {"positive": positive, "negative": negative, "negative_boost": 0.3}}),
        )
    }),
    ("min_score", 1, |s| {
        let mut body = page(json!({"match": {"name": s.words("name", 2..=3)}}));
        body["min_score"] = 3.into();
        body
    }),
    ("wildcard", 1, |s| {
        let pattern = format!("{}{}*", s.pick(&["*", "?"]), &s.prefix("brand", 5..=6)[1..]);
        page(json!({"wildcard": {"brand": pattern}}))
    }),
    ("regexp", 1, |s| page(json!({"regexp": {"name": s.prefix("name", 3..=4) + "[a-m].{1,3}"}}))),
    ("any_case", 2, |s| {
        let value = s.words("sku", 1..=1).to_uppercase();
        page(json!({"term": {"sku": {"value": value, "case_insensitive": true}}}))
    }),
    ("simple_query_string", 2, |s| {
        let text = format!("\"{}\" + {}*", s.words("name", 1..=2), s.prefix("name", 4..=6));
        page(json!({"simple_query_string": {"query": text, "fields": FIELDS}}))
    }),
    ("query_string", 2, |s| {
        let text = format!(
            "({}) AND colours:{} AND price:>20",
            s.words("name", 1..=3),
            s.value("colours")
        );
        page(json!({"query_string": {"query": text, "fields": FIELDS}}))
    }),
    (
        "term_suggester",
        2,
        |s| json!({"suggest": {"s": {"text": misspelt(s), "term": {"field": "name"}}}}),
    ),
    (
        "phrase_suggester",
        2,
        |s| json!({"suggest": {"s": {"text": misspelt(s), "phrase": {"field": "name"}}}}),
    ),
];

fn page(query: Value) -> Value {
    json!({"query": query, "_source": ["name", "brand", "price"]})
}

fn with_facets(query: Value) -> Value {
    let mut aggs = Value::from_iter(super::shop::FACETS.map(|field| (field, top(field, 10))));
    aggs["price"] = metric("stats", "price");
    json!({"query": query, "size": 20, "aggs": aggs})
}

/// Searchkit's default search, with stemming, typos, highlighting and facets.
fn searchkit(s: &mut RequestSampler) -> Value {
    let words = if s.random.percent(30) { misspelt(s) } else { s.words("name", 1..=3) };
    let fields = ["name.english^3", "description"];
    let forgiving = json!([
        {"multi_match": {"query": words, "fields": fields, "fuzziness": "AUTO:4,8"}},
        {"multi_match": {"query": words, "fields": fields, "type": "bool_prefix", "boost": 0.5}},
    ]);
    let phrase =
        json!({"multi_match": {"query": words, "fields": fields, "type": "phrase", "boost": 2}});
    let mut body =
        with_facets(json!({"bool": {"should": [{"bool": {"should": forgiving}}, phrase]}}));
    body["highlight"] = json!({"fields": {
        "name.english": {"number_of_fragments": 0},
        "description": {"number_of_fragments": 5, "fragment_size": 100},
    }});
    body
}

/// Words of a name, in which one letter is wrong.
fn misspelt(s: &mut RequestSampler) -> String {
    let mut text = s.words("name", 1..=3);
    let letters = Vec::from_iter(text.match_indices(char::is_alphabetic).map(|(at, _)| at));
    let at = s.pick(&letters);
    text.replace_range(at..=at, s.pick(&["a", "e", "n", "r", "s", "t"]));
    text
}

/// Words of a name, the last of which has only its first few letters.
fn unfinished(s: &mut RequestSampler) -> String {
    let mut text = s.words("name", 1..=3);
    let last_word = text.rfind(' ').map_or(0, |space| space + 1);
    text.truncate(last_word + s.random.within(2..=5) as usize);
    text
}
