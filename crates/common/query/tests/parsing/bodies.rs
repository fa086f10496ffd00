use std::time::Duration;

use proptest::prelude::*;
use serde_json::{Value, json};
use snapdex_query::limits::MAX_BODY_BYTES;
use snapdex_query::{Body, PointInTime};
use snapdex_schema::ColumnId;

use crate::{assert_refused, request};

#[test]
fn refusals_name_their_cause() {
    for (body, named) in [
        ("{", "JSON"),
        ("[]", "object"),
        ("{} {}", "trailing"),
        (r#"{"size": 1, "size": 2}"#, "[size]"),
        (r#"{"$serde_json::private::RawValue": "{}"}"#, "reserved"),
        (r#"{"rescore": {}}"#, "[rescore]"),
        (r#"{"size": -1}"#, "[size]"),
        (r#"{"size": 1, "from": 10000}"#, "10000"),
        (r#"{"_source": ["colour"]}"#, "[colour]"),
        (r#"{"sort": "title"}"#, "[title]"),
        (r#"{"sort": ["stock", "_id"], "search_after": [1]}"#, "[search_after]"),
        (r#"{"query": {"intervals": {"title": "a"}}}"#, "[intervals]"),
        (r#"{"query": {"term": {"colour": "red"}}}"#, "[colour]"),
        (r#"{"query": {"term": {"stock": "many"}}}"#, "[many]"),
        (r#"{"query": {"term": {"brand": ["a"]}}}"#, "[brand]"),
        (r#"{"query": {"terms": {"brand": ["a"], "tags": ["b"]}}}"#, "[tags]"),
        (r#"{"query": {"prefix": {"stock": "1"}}}"#, "[stock]"),
        (r#"{"query": {"match": {"title": {"query": "a", "fuzziness": "x"}}}}"#, "[fuzziness]"),
        (r#"{"query": {"match_phrase": {"title": {"query": "a", "slop": -1}}}}"#, "[slop]"),
        (r#"{"query": {"multi_match": {"query": "a", "type": "all_fields"}}}"#, "[all_fields]"),
        (r#"{"query": {"match_all": {"boost": -1}}}"#, "[boost]"),
        (r#"{"aggs": {"a": {"top_hits": {"size": 1001}}}}"#, "1000"),
        (r#"{"aggs": {"a": {"top_hits": {"script_fields": {}}}}}"#, "[script_fields]"),
        (r#"{"aggs": {"a": {"global": {}, "aggs": {"b": {"global": {}}}}}}"#, "top level"),
        (r#"{"aggs": {"a": {"terms": {"field": "stock", "include": "1.*"}}}}"#, "[include]"),
        (r#"{"aggs": {"a": {"percentiles": {"field": "stock", "percents": 101}}}}"#, "[percents]"),
        (r#"{"collapse": {"field": "title"}}"#, "[title]"),
        (r#"{"collapse": {"field": "brand"}, "sort": "stock", "search_after": [1]}"#, "[brand]"),
        (r#"{"query": {"function_score": {"script_score": {}}}}"#, "[script_score]"),
        (
            r#"{"query": {"function_score": {"functions": [{"script_score": {}}]}}}"#,
            "[script_score]",
        ),
        (r#"{"query": {"function_score": {"weight": -1}}}"#, "[weight]"),
        (r#"{"query": {"bool": {"must": {"function_score": {"min_score": 1}}}}}"#, "[min_score]"),
        (r#"{"query": {"geo_distance": {"stock": "1,2", "distance": 1}}}"#, "[stock]"),
        (r#"{"aggs": {"a": {"sum": {"field": "brand"}}}}"#, "[brand]"),
        (r#"{"aggs": {"a": {"sum": {"field": "stock", "missing": 0.5}}}}"#, "[0.5]"),
        (r#"{"aggs": {"a": {"terms": {"field": "brand", "order": {"b": "asc"}}}}}"#, "[b]"),
        (r#"{"aggs": {"a": {"histogram": {"field": "stock", "interval": 0}}}}"#, "[interval]"),
        (
            r#"{"aggs": {"a": {"filter": {"match_all": {}}, "aggs": {"b": {"composite":
                {"sources": [{"c": {"terms": {"field": "brand"}}}]}}}}}}"#,
            "top level",
        ),
    ] {
        assert_refused(request(body), named);
    }
}

#[test]
fn limits_are_enforced() {
    let nested = |depth| {
        let (open, close) = (r#"{"bool":{"must":"#.repeat(depth), "}}".repeat(depth));
        request(&format!(r#"{{"query":{open}{{"match_all":{{}}}}{close}}}"#))
    };
    assert!(nested(30).is_ok());
    assert_refused(nested(31), "depth");
    assert_refused(nested(100_000), "depth");
    assert_refused(request(&" ".repeat(MAX_BODY_BYTES + 1)), "limit");

    let missing = json!({"sort": {"brand": {"missing": "x".repeat(256)}}});
    assert_refused(request(&missing.to_string()), "[missing]");

    let words =
        |count| request(&json!({"query": {"match": {"title": "a ".repeat(count)}}}).to_string());
    assert!(words(1024).is_ok());
    assert_refused(words(1025), "clauses");

    let stars = "*".repeat(4_000_000);
    assert_refused(request(&format!(r#"{{"_source": ["{stars}"]}}"#)), "pattern");
    assert_refused(request(&format!(r#"{{"_source": {{"excludes": ["{stars}"]}}}}"#)), "pattern");
    assert_refused(request(&format!(r#"{{"sort": [{}1]}}"#, "1,".repeat(2_000_000))), "values");
    assert_refused(
        request(&json!({"query": {"terms": {"stock": vec![1; 65_537]}}}).to_string()),
        "65536",
    );
}

#[test]
fn the_text_of_a_multi_match_counts_once_for_each_field() {
    let search = |fields: &[&str], count| {
        let query =
            json!({"multi_match": {"query": "x".repeat(MAX_BODY_BYTES / 4), "fields": fields}});
        request(&json!({"query": {"bool": {"should": vec![query; count]}}}).to_string()).map(drop)
    };
    assert_eq!(search(&["brand", "tags"], 2), Ok(()));
    assert_refused(search(&["brand", "tags"], 3), "[multi_match]");
    assert_refused(search(&["brand", "*s*", "price"], 1), "[multi_match]");
}

fn parameters(url: &str) -> Vec<(String, String)> {
    let pairs = url.split('&').map(|pair| pair.split_once('=').unwrap());
    pairs.map(|(name, value)| (name.into(), value.into())).collect()
}

#[test]
fn parameters_combine_with_the_body_as_in_opensearch() {
    for (url, body, same_as) in [
        (
            "sort=price:desc",
            json!({"sort": "stock"}),
            json!({"sort": ["stock", {"price": "desc"}]}),
        ),
        ("sort=weight&sort=price", json!({"sort": ["stock"]}), json!({"sort": ["stock", "price"]})),
        ("sort=", json!({"sort": ["stock"]}), json!({"sort": ["stock"]})),
        ("size=2&from=1", json!({"size": 5, "from": 3}), json!({"size": 2, "from": 1})),
        (
            "track_scores=false",
            json!({"track_scores": true, "sort": "stock"}),
            json!({"sort": "stock"}),
        ),
        ("_source=t*", json!({"_source": {"excludes": "tags"}}), json!({"_source": "t*"})),
        (
            "_source_excludes=tags",
            json!({"_source": "t*"}),
            json!({"_source": {"excludes": "tags"}}),
        ),
        ("_source_includes=tags", json!({"_source": false}), json!({"_source": "tags"})),
        ("_source_includes=tags&_source=title", json!({}), json!({"_source": "tags"})),
        ("_source_includes=tags&_source=true", json!({}), json!({"_source": "tags"})),
        ("_source=false&_source_includes=tags", json!({}), json!({"_source": false})),
        ("_source=", json!({"_source": false}), json!({})),
    ] {
        let mut body = Body::parse(&body.to_string()).unwrap();
        body.set_parameters(&parameters(url)).unwrap();
        let [found, expected] = [body.to_text(), same_as.to_string()]
            .map(|text| format!("{:?}", request(&text).unwrap()));
        assert_eq!(found, expected, "{url}");
    }
}

#[test]
fn parameters_travel_in_the_body() {
    let mut body = Body::parse(r#"{"size": 5, "pit": {"id": "x", "keep_alive": "2m"}}"#).unwrap();
    let url = "size=7&sort=price:desc,_id&_source=*t*&_source_excludes=t*,weight&timeout=250ms\
        &track_total_hits=false";
    body.set_parameters(&parameters(url)).unwrap();
    assert_refused(body.set_parameters(&parameters("analyzer=english")), "[analyzer]");
    assert_eq!(Body::parse(&body.to_text()).unwrap(), body);
    assert_eq!(body.timeout().unwrap(), Some(Duration::from_millis(250)));
    let keep_alive = Some(Duration::from_secs(120));
    assert_eq!(body.pit().unwrap(), Some(PointInTime { id: "x".into(), keep_alive }));

    let request = request(&body.to_text()).unwrap();
    assert_eq!((request.size, request.sort.len(), request.sort[0].descending), (7, 2, true));
    assert!(request.source.unwrap().iter().map(|it| it.id).eq([ColumnId(2), ColumnId(5)]));
    assert_refused(body.into_count(&[]), "[size]");
    assert_eq!(Body::parse("").unwrap().into_count(&[]).unwrap().to_text(), r#"{"size":0}"#);
}

#[test]
fn numbers_keep_their_digits() {
    let text = r#"{"a":[12345678901234567890123456789.10,-7,0.1]}"#;
    assert_eq!(Body::parse(text).unwrap().to_text(), text);
}

fn leaves(value: &mut Value) -> Vec<&mut Value> {
    match value {
        Value::Array(items) => items.iter_mut().flat_map(leaves).collect(),
        Value::Object(members) => members.values_mut().flat_map(leaves).collect(),
        leaf => vec![leaf],
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn odd_values_never_panic(
        place: prop::sample::Index,
        odd in concat!(
            r"-?[0-9]{1,45}(\.[0-9]{0,5})?(e-?[0-9]{1,10})?(d|ms|%)?|null|\[\]|\{\}|\PC{0,6}",
            r"|(now|9999-12-31\|\||0000\|\||-?[0-9]{14,17}\|\|)([-+/][0-9]{0,9}[yMwdhms]){0,3}",
            r"|[yMdDEQYwHhamsSXxZ'|-]{1,9}|[#0,.$]{1,50}|[-0-9<% ]{1,9}|[-+][0-9:]{1,8}",
        ),
    ) {
        let mut body = json!({
            "query": {"bool": {"minimum_should_match": 1, "should": [
                {"multi_match": {"query": "a b", "fields": ["*^2"], "minimum_should_match": "1"}},
                {"range": {"listed": {"gt": "now", "lt": "now", "time_zone": "Asia/Tehran"}}},
                {"range": {"price": {"gt": 1, "lte": 2, "boost": 2}}},
                {"prefix": {"brand": "a"}}]}},
            "sort": [{"price": {"missing": 1}}, "_score"], "search_after": [1, 1],
            "aggs": {
                "a": {"range": {"field": "price", "format": "0", "ranges": [{"to": 1e30}]}},
                "b": {"range": {"field": "listed", "format": "yyyy", "ranges": [{"to": 1}]}},
                "c": {"date_histogram": {"field": "listed", "fixed_interval": "1d", "offset": 1,
                    "extended_bounds": {"max": 1}}}}});
        let mut leaves = leaves(&mut body);
        let place = place.index(leaves.len());
        *leaves[place] = odd.parse().unwrap_or(Value::String(odd));
        let _ = request(&body.to_string());
    }
}

#[test]
fn the_patterns_of_aggregations_count_towards_the_limit_on_automata() {
    let terms = r#"{"terms": {"field": "brand", "include": ".*a.{8}"}}"#;
    let aggs = Vec::from_iter((0..250).map(|name| format!(r#""{name}": {terms}"#))).join(",");
    assert_refused(request(&format!(r#"{{"aggs": {{{aggs}}}}}"#)).map(drop), "automata");
}

#[test]
fn a_unit_of_time_may_be_in_capitals_unless_it_could_mean_months() {
    assert_eq!(snapdex_query::parse_duration("2D").unwrap().as_secs(), 172_800);
    assert_refused(snapdex_query::parse_duration("2M"), "not a length of time");
}
