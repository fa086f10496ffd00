//! What is refused of nested paths and vectors, and by which name.

use serde_json::{Value, json};
use snapdex_query::mapping_json;

use crate::mapping_options::request;
use crate::{assert_refused, define};

fn mappings() -> Value {
    json!({"properties": {"brand": {"type": "keyword"}, "attrs": {"properties": {
        "parts": {"type": "nested", "properties": {"name": {"type": "keyword"}}},
        "v": {"type": "knn_vector", "dimension": 2, "space_type": "cosinesimil"}}}}})
}

#[test]
fn a_mapping_is_printed_as_it_was_given() {
    let definition = define(&json!({"mappings": mappings()}).to_string()).unwrap();
    assert_eq!(mapping_json(&definition)["properties"], mappings()["properties"]);
}

#[test]
fn mappings_are_refused_by_name() {
    let vector = json!({"type": "knn_vector", "dimension": 2});
    for (column, property, named) in [
        ("brand", json!({"type": "nested"}), "json or jsonb"),
        ("attrs", json!({"type": "nested", "properties": {"a": {"type": "nested"}}}), "[nested]"),
        ("attrs", json!({"type": "nested", "include_in_root": true}), "include_in_root"),
        ("attrs", json!({"type": "nested", "properties": {"v": vector}}), "inside [nested]"),
        ("weight", vector, "real[]"),
        ("attrs", json!({"type": "knn_vector", "dimension": 16_001}), "[dimension]"),
        (
            "attrs",
            json!({"type": "knn_vector", "dimension": 8, "data_type": "binary"}),
            "data_type",
        ),
        (
            "attrs",
            json!({"type": "knn_vector", "dimension": 8, "space_type": "hamming"}),
            "space_type",
        ),
        ("attrs", json!({"type": "knn_vector", "model_id": "m"}), "model_id"),
    ] {
        assert_refused(
            define(&json!({"mappings": {"properties": {column: property}}}).to_string()),
            named,
        );
    }
}

#[test]
fn requests_are_refused_by_name() {
    let nested = |query| json!({"query": {"nested": {"path": "attrs.parts", "query": query}}});
    let of_children =
        |it| json!({"aggs": {"a": {"nested": {"path": "attrs.parts"}, "aggs": {"b": it}}}});
    let knn = |options| json!({"query": {"knn": {"attrs.v": options}}});
    let nearest = knn(json!({"vector": [1, 0], "k": 1}))["query"].take();
    for (body, named) in [
        (json!({"query": {"term": {"attrs.parts.name": "a"}}}), "[nested]"),
        (json!({"sort": "attrs.parts.name"}), "[nested]"),
        (json!({"aggs": {"a": {"reverse_nested": {}}}}), "reverse_nested"),
        (
            json!({"sort": {"attrs.parts.name": {"nested": {"path": "attrs.parts", "max_children": 1}}}}),
            "max_children",
        ),
        (nested(json!({"term": {"brand": "a"}})), "[brand]"),
        (nested(json!({"ids": {"values": ["1"]}})), "id"),
        (nested(nearest.clone()), "[attrs.v]"),
        (of_children(json!({"top_hits": {}})), "top_hits"),
        (knn(json!({"vector": [1], "k": 1})), "dimensions"),
        (knn(json!({"vector": [0, 0], "k": 1})), "cosinesimil"),
        (knn(json!({"vector": [1e60, 0], "k": 1})), "[vector]"),
        (knn(json!({"vector": [1, 0], "k": 0})), "[k]"),
        (knn(json!({"vector": [1, 0], "k": 1, "min_score": 1})), "exactly one"),
        (knn(json!({"vector": [1, 0], "k": 1, "filter": nearest})), "[filter]"),
        (json!({"restriction": nearest}), "[restriction]"),
        (json!({"sort": "attrs.v"}), "knn_vector"),
        (json!({"fields": ["attrs.v"]}), "knn_vector"),
        (json!({"aggs": {"a": {"cardinality": {"field": "attrs.v"}}}}), "knn_vector"),
        (json!({"query": {"term": {"attrs.v": 1}}}), "attrs.v"),
        (json!({"query": {"range": {"attrs.v": {"gt": 1}}}}), "attrs.v"),
        (
            json!({"query": {"function_score": {"field_value_factor": {"field": "attrs.v"}}}}),
            "attrs.v",
        ),
    ] {
        assert_refused(request(&mappings(), body), named);
    }
}

#[test]
fn the_older_spelling_of_a_nested_sort_means_the_same() {
    let filter = json!({"term": {"attrs.parts.name": "a"}});
    let [older, newer] = [
        json!({"nested_path": "attrs.parts", "nested_filter": filter}),
        json!({"nested": {"path": "attrs.parts", "filter": filter}}),
    ]
    .map(|it| request(&mappings(), json!({"sort": {"attrs.parts.name": it}})).unwrap().sort);
    assert_eq!(format!("{older:?}"), format!("{newer:?}"));
}
