//! Searches of long text: a site's search box, and the text queries of the `pmc` workload.

use serde_json::{Value, json};

use super::{KindDefinition, top};

pub const KINDS: &[KindDefinition] = &[
    ("one_word", 2, |s| page(json!({"match": {"body": s.words("title", 1..=1)}}))),
    ("any_word", 3, |s| page(json!({"match": {"body": s.words("body", 2..=5)}}))),
    ("all_words", 2, |s| {
        page(json!({"match": {"body": {"query": s.words("body", 2..=4), "operator": "and"}}}))
    }),
    ("most_words", 1, |s| {
        let text = json!({"query": s.words("body", 6..=12), "minimum_should_match": "75%"});
        page(json!({"match": {"body": text}}))
    }),
    ("phrase", 2, |s| page(json!({"match_phrase": {"body": s.words("body", 2..=4)}}))),
    ("highlighted", 2, |s| {
        json!({"query": {"match": {"body": s.words("body", 1..=3)}}, "_source": ["title"],
            "highlight": {"fields": {"body": {}}}})
    }),
    ("multi_match", 4, |s| {
        page(json!({"multi_match": {
            "query": s.words("title", 2..=4), "fields": ["title^3", "body"], "tie_breaker": 0.3,
        }}))
    }),
    ("boosted_and_filtered", 2, |s| {
        let words = s.words("title", 2..=3);
        page(json!({"bool": {
            "must": {"match": {"body": words}},
            "should": [{"match_phrase": {"title": {"query": words, "boost": 2}}}, s.term("topics")],
            "filter": [s.term("language"), s.recent("published_at", 26_000)],
        }}))
    }),
    ("with_facets", 3, |s| {
        let mut body = page(json!({"match": {"body": s.words("title", 1..=3)}}));
        let years = json!({"field": "published_at", "calendar_interval": "year"});
        body["aggs"] = json!({
            "topics": top("topics", 10),
            "authors": top("author", 10),
            "years": {"date_histogram": years},
        });
        body
    }),
];

fn page(query: Value) -> Value {
    json!({"query": query, "_source": ["title", "author", "published_at"]})
}
