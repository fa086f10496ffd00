//! How the options of a mapping bear on requests.

use serde_json::{Value, json};
use snapdex_query::{AggregationKind, Body, Request, Scalar};
use snapdex_schema::Result;

use crate::{NOW_MICROS, assert_refused, define};

pub fn request(mappings: &Value, body: Value) -> Result<Request> {
    let mapping = define(&json!({"mappings": mappings}).to_string()).unwrap().mapping;
    Request::parse(&Body::parse(&body.to_string())?, &mapping, NOW_MICROS)
}

#[test]
fn a_page_goes_on_from_the_printed_date_whatever_the_mapping_s_format() {
    let mappings = json!({"properties": {"listed": {"type": "date", "format": "epoch_second"}}});
    for (format, printed, micros) in [
        (None, json!(NOW_MICROS / 1000), NOW_MICROS),
        (None, json!("9000000000000.25"), 9_000_000_000_000_250),
        (None, json!("7"), 7_000_000),
        (Some("epoch_second"), json!(7), 7_000_000),
    ] {
        let options = format.map_or(json!({}), |format| json!({"format": format}));
        let mut source = json!({"a": {"terms": options}});
        source["a"]["terms"]["field"] = "listed".into();
        let body = json!({"sort": {"listed": options}, "search_after": [printed],
            "aggs": {"c": {"composite": {"sources": [source], "after": {"a": printed}}}}});
        let request = request(&mappings, body).unwrap();
        let expected = Some(vec![Some(Scalar::Int(micros.into()))]);
        assert_eq!(request.search_after, expected, "{printed}");
        let kind = &request.aggregations[0].kind;
        assert!(matches!(kind, AggregationKind::Composite(it) if it.after == expected), "{kind:?}");
    }
}

#[test]
fn a_column_that_is_kept_out_of_the_source_is_not_fetched_for_hits() {
    let mappings = json!({"_source": {"excludes": ["tags"]}, "properties": {
        "title": {"type": "text"},
        "tags": {"type": "keyword", "fields": {"words": {"type": "text"}}}}});
    let fetched = |body| request(&mappings, body).unwrap().fetched.len();
    assert_eq!(fetched(json!({"highlight": {"no_match_size": 99, "fields": {"*": {}}}})), 1);
    assert_eq!(fetched(json!({"fields": ["*"]})), 1);
    assert_refused(request(&mappings, json!({"fields": ["tags"]})), "cannot be shown");
}
