//! Paging with what a response printed meets every row once, in any format.
//!
//! The oracle shares the parser and the formats with the engine, so it cannot tell whether they read
//! back what they print. These tests sort and count the rows themselves.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::{Value as Json, json};
use snapdex_schema::{KeyType, Value};

use crate::row_generator::{SPRING_MILLIS, mapping, row_with};
use crate::test_index::TestIndex;

const HOUR_MICROS: i64 = 3_600_000_000;
const DATE_FORMATS: [&str; 14] = [
    "strict_date_time",
    "strict_date_optional_time",
    "date_time_no_millis",
    "epoch_second",
    "epoch_millis",
    "basic_date",
    "year",
    "hour",
    "weekyear_week",
    "yy-MM-dd h:mm",
    "yyyy-MM-dd||epoch_second",
    "yyyy-MM-dd'T'HH:mm:ss.SSSSSS",
    "yyyy-dd-MM'T'HH:mm:ss.SSSXXX",
    "'now'",
];

/// Instants around a change of the clocks in each direction, and in years of any length. Each is
/// there twice.
fn instants() -> Vec<i64> {
    let autumn = SPRING_MILLIS * 1000 + 218 * 24 * HOUR_MICROS;
    let spring = (0..12).map(|n| SPRING_MILLIS * 1000 + n * 29 * HOUR_MICROS + n % 3 * 123_456);
    let autumn = (-2..4).map(|n| autumn + n * HOUR_MICROS / 2);
    let far = [0, 1, -1, 1 << 55, 1 << 58, -1 << 56, -1 << 58, (1 << 61) + 1];
    spring.chain(autumn).chain(far).flat_map(|micros| [micros; 2]).collect()
}

fn index_of(field: &str, values: impl Iterator<Item = Value>) -> TestIndex {
    // A row's key is its place among the values.
    let rows = Vec::from_iter((0..).zip(values).map(|(id, value)| row_with(id, field, value)));
    TestIndex::plain(&Arc::new(mapping(KeyType::Int, None)), &[&rows])
}

fn search(index: &TestIndex, body: &Json) -> Json {
    let request = index.request(&body.to_string()).unwrap_or_else(|it| panic!("{body}: {it}"));
    let response = index.answer(&request);
    assert_eq!(response, index.oracle_answer(&request), "{body}");
    serde_json::from_str(&response.unwrap()).unwrap()
}

/// The counts of all the buckets of a `composite`, read in pages of one.
fn paged_counts(index: &TestIndex, source: &Json) -> Vec<u64> {
    let mut composite = json!({"size": 1, "sources": [{"key": source}]});
    let mut counts = Vec::new();
    loop {
        let response = search(index, &json!({"size": 0, "aggs": {"a": {"composite": composite}}}));
        let page = &response["aggregations"]["a"];
        let Some(count) = page["buckets"][0]["doc_count"].as_u64() else { return counts };
        counts.push(count);
        assert!(counts.len() < 100, "the pages do not end: {composite}");
        composite["after"] = page["after_key"].clone();
    }
}

fn counts_by_key(keys: impl Iterator<Item = i64>, order: &str) -> Vec<u64> {
    let mut counts = BTreeMap::new();
    for key in keys {
        *counts.entry(if order == "asc" { key } else { !key }).or_default() += 1;
    }
    counts.into_values().collect()
}

#[test]
fn pages_of_hits_have_every_row_once_in_any_date_format() {
    let instants = [instants(), vec![i64::MIN, i64::MAX]].concat();
    let index = index_of("at", instants.iter().copied().map(Value::Date));
    for (format, order) in DATE_FORMATS.iter().flat_map(|it| [(it, "asc"), (it, "desc")]) {
        let mut expected = Vec::from_iter(0..instants.len());
        expected.sort_by_key(|&id| if order == "asc" { instants[id] } else { !instants[id] });
        let mut body =
            json!({"size": 1, "sort": [{"at": {"order": order, "format": format}}, "_id"]});
        for id in expected {
            let hit = &search(&index, &body)["hits"]["hits"][0];
            assert_eq!(hit["_id"], id.to_string(), "{body}");
            body["search_after"] = hit["sort"].clone();
        }
        assert_eq!(search(&index, &body)["hits"]["hits"], json!([]), "{body}");
    }
}

#[test]
fn pages_of_a_composite_have_every_bucket_once_in_any_date_format() {
    let index = index_of("at", instants().into_iter().map(Value::Date));
    for (format, order) in DATE_FORMATS.iter().flat_map(|it| [(it, "asc"), (it, "desc")]) {
        let terms = json!({"terms": {"field": "at", "format": format, "order": order}});
        assert_eq!(paged_counts(&index, &terms), counts_by_key(instants().into_iter(), order));

        let days = json!({"date_histogram": {"field": "at", "format": format, "order": order,
            "calendar_interval": "day", "offset": "+6h"}});
        let day_of = |micros: i64| (micros - 6 * HOUR_MICROS).div_euclid(24 * HOUR_MICROS);
        let expected = counts_by_key(instants().into_iter().map(day_of), order);
        assert_eq!(paged_counts(&index, &days), expected, "{days}");

        // Two of these hours have the same time on the local clock.
        let hours = json!({"date_histogram": {"field": "at", "format": format, "order": order,
            "calendar_interval": "hour", "time_zone": "Europe/Paris"}});
        let rows: u64 = paged_counts(&index, &hours).iter().sum();
        assert_eq!(rows, instants().len() as u64, "{hours}");
    }
}

#[test]
fn pages_of_a_composite_have_every_bucket_once_in_any_number_format() {
    let cents = [-123_456, -125, -125, -1, 0, 1, 2, 50, 125, 126, 126, 126, 123_456];
    let prices = index_of("price", cents.iter().map(|&it| Value::Decimal(it.into())));
    let odd = [f64::NEG_INFINITY, -1e300, 5e-324, 0.1, 0.25, 1e16, f64::INFINITY, f64::NAN];
    let ratios = index_of("ratio", odd.into_iter().map(Value::Double));
    for format in ["0", "0.0", "#.##", "$#,##0.00", "-0", "N0y", "0e5"] {
        let terms = |field| json!({"terms": {"field": field, "format": format}});
        let expected = counts_by_key(cents.into_iter(), "asc");
        assert_eq!(paged_counts(&prices, &terms("price")), expected, "{format}");
        assert_eq!(paged_counts(&ratios, &terms("ratio")), [1; 8], "{format}");

        let quarters = json!({"histogram": {"field": "price", "interval": 0.25, "format": format}});
        let expected = counts_by_key(cents.iter().map(|it| it.div_euclid(25)), "asc");
        assert_eq!(paged_counts(&prices, &quarters), expected, "{format}");
    }
}

#[test]
fn a_format_is_kept_wherever_it_loses_nothing() {
    let day = SPRING_MILLIS * 1000;
    let index = index_of("at", [day, day + 250].into_iter().map(Value::Date));
    let source = json!({"terms": {"field": "at", "format": "date"}});
    let response = search(
        &index,
        &json!({"sort": {"at": {"format": "date"}}, "aggs": {"a": {"composite": {"sources": [{"key": source}]}}}}),
    );
    let hits = &response["hits"]["hits"];
    assert_eq!(
        [&hits[0]["sort"][0], &hits[1]["sort"][0]],
        ["2027-03-27", "2027-03-27T00:00:00.000250Z"]
    );
    let page = &response["aggregations"]["a"];
    assert_eq!(page["buckets"][1]["key"]["key"], "2027-03-27");
    assert_eq!(page["after_key"]["key"], hits[1]["sort"][0]);
}
