//! Searches for the passages nearest to an embedding.

use serde_json::{Value, json};

use super::{KindDefinition, top};
use crate::varied::sampler::RequestSampler;

pub const KINDS: &[KindDefinition] = &[
    (
        "nearest",
        2,
        |s| json!({"query": nearest(10, json!({"match_all": {}}), s), "_source": ["title"]}),
    ),
    ("filtered", 2, |s| json!({"query": nearest(10, s.term("author"), s), "_source": ["title"]})),
    ("beside_words", 1, |s| {
        let words = json!({"match": {"title": s.words("title", 1..=2)}});
        json!({
            "query": {"bool": {"should": [words, nearest(100, s.term("category"), s)]}},
            "aggs": {"authors": top("author", 10)},
            "_source": ["title"],
        })
    }),
];

fn nearest(k: u32, filter: Value, s: &mut RequestSampler) -> Value {
    let vector = s.any_value("embedding").as_str().and_then(|it| it.parse::<Value>().ok());
    json!({"knn": {"embedding": {"vector": vector, "k": k, "filter": filter}}})
}
