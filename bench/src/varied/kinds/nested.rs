//! Searches of listings by their variants, as Shopware and Searchkit send them.

use serde_json::{Value, json};

use super::{KindDefinition, all_of, metric, nest, top};
use crate::varied::sampler::RequestSampler;

pub const KINDS: &[KindDefinition] = &[
    ("filter", 2, |s| json!({"query": with_variant(s), "sort": [{"sales": "desc"}]})),
    ("filter_with_facets", 2, |s| json!({"query": with_variant(s), "aggs": facets()})),
    (
        "category_with_facets",
        3,
        |s| json!({"query": all_of([s.term("category"), with_variant(s)]), "aggs": facets()}),
    ),
    (
        "words_with_facets",
        3,
        |s| json!({"query": with_words(with_variant(s), s), "aggs": facets()}),
    ),
    ("inner_hits", 2, |s| {
        let mut variant = with_variant(s);
        variant["nested"]["inner_hits"] = json!({"sort": ["variants.price"]});
        json!({"query": with_words(variant, s), "_source": ["title"]})
    }),
    ("sorted_by_price", 2, |s| {
        let nested = json!({"path": "variants", "filter": in_stock()});
        json!({"query": all_of([s.term("category")]), "sort": [{"variants.price": {"nested": nested}}]})
    }),
];

/// "Red, size M and in stock".
fn with_variant(s: &mut RequestSampler) -> Value {
    let variant = s.value("variants");
    let term = |name| json!({"term": {format!("variants.{name}"): variant[name]}});
    json!({"nested": {"path": "variants", "query": all_of([term("colour"), term("size"), in_stock()])}})
}

fn in_stock() -> Value {
    json!({"range": {"variants.stock": {"gt": 0}}})
}

fn with_words(filter: Value, s: &mut RequestSampler) -> Value {
    json!({"bool": {"must": {"match": {"title": s.words("title", 1..=2)}}, "filter": filter}})
}

/// Facets that count listings, and the range of the prices.
fn facets() -> Value {
    let of_listings = |field| nest(top(field, 20), json!({"listings": {"reverse_nested": {}}}));
    json!({
        "brands": top("brand", 10),
        "variants": {"nested": {"path": "variants"}, "aggs": {
            "colours": of_listings("variants.colour"),
            "sizes": of_listings("variants.size"),
            "prices": metric("stats", "variants.price"),
        }},
    })
}
