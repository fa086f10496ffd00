//! A part of a body that has gone missing is refused, unless OpenSearch gives it a meaning.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use snapdex_query::{Query, key_filter};
use snapdex_schema::Key;

use crate::queries::filter;
use crate::{NOW_MICROS, assert_refused, define, request};

#[test]
fn an_option_of_a_search_is_not_null() {
    for (body, name) in [
        (json!({"min_score": null}), "min_score"),
        (json!({"aggs": null}), "aggs"),
        (json!({"aggs": {}, "query": null}), "query"),
        (json!({"query": {"match": {"title": {"query": "a", "operator": null}}}}), "operator"),
        (json!({"query": {"multi_match": {"query": "a", "fields": null}}}), "fields"),
        (json!({"query": {"hybrid": {"queries": {"match_all": {}}, "filter": null}}}), "filter"),
        (json!({"aggs": {"a": {"terms": {"field": "brand", "include": null}}}}), "include"),
        (json!({"aggs": {"a": {"global": {}, "aggs": null}}}), "aggs"),
    ] {
        assert_refused(request(&body.to_string()), &format!("[{name}]"));
    }
    let open = json!({"range": {"field": "stock", "ranges": [{"from": null, "to": 2}]}});
    request(&json!({"aggs": {"a": open}}).to_string()).unwrap();
}

/// A key that was stored before filters were checked is checked at each of its searches.
#[test]
fn what_hides_rows_has_no_null_at_all() {
    let mapping = define("{}").unwrap().mapping;
    let some = json!({"term": {"stock": 1}});
    let wrapped =
        |it: &Value| json!({"wrapper": {"query": BASE64_STANDARD.encode(it.to_string())}});
    for query in [
        json!({"bool": {"must": some, "filter": null}}),
        json!({"bool": {"must": some, "must_not": null}}),
        json!({"range": {"stock": {"gt": 1, "lt": null}}}),
    ] {
        request(&json!({"query": query}).to_string()).unwrap();
        for query in [wrapped(&query), query] {
            assert_refused(request(&json!({"restriction": query}).to_string()), "null");
            assert_refused(key_filter::check(&query, &mapping, NOW_MICROS, &|_| Ok(())), "null");
        }
    }
}

#[test]
fn a_stored_definition_may_have_nulls() {
    let with = |options: Value| {
        define(&json!({"mappings": {"properties": {"brand": options}}}).to_string())
    };
    assert_eq!(
        with(json!({"type": "keyword", "normalizer": null})),
        with(json!({"type": "keyword"}))
    );
}

#[test]
fn a_key_is_not_compared_in_a_query_string() {
    let query = |text: &str| json!({"query_string": {"query": text}});
    for text in ["_id:>5", "_id:<=5", "_id:(5 OR >5)", "NOT _id:>5^2"] {
        assert_refused(request(&json!({"query": query(text)}).to_string()), "[_id]");
    }
    for text in [r"_id:\>5", r#"_id:">5""#] {
        assert_eq!(filter(query(text)), Query::None);
    }
    assert_eq!(filter(query("_id:5")), Query::Ids([Key::Int(5)].into()));
}
