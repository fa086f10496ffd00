//! Integers, decimals and dates are never rounded to doubles. The expected answers are written out,
//! because the oracle shares the engine's parser.

use std::sync::Arc;

use serde_json::Value as Json;
use snapdex_schema::{KeyType, Result, Value};

use crate::row_generator::{mapping, row_with};
use crate::test_index::TestIndex;

/// An aggregation of rows with these values, on which a tail, a segment and the oracle agree.
fn aggregate(field: &str, values: &[Value], aggregation: &str) -> Result<Json> {
    let mapping = Arc::new(mapping(KeyType::Int, None));
    let rows = (1..).zip(values).map(|(id, value)| row_with(id, field, value.clone()));
    let rows: Vec<_> = rows.collect();
    let tail = TestIndex::plain(&mapping, &[&rows]);
    let request = tail.request(&format!(r#"{{"size": 0, "aggs": {{"a": {aggregation}}}}}"#))?;
    let expected = tail.oracle_answer(&request);
    assert_eq!(tail.answer(&request), expected);
    assert_eq!(TestIndex::sealed(&mapping, &rows).answer(&request), expected);
    Ok(expected?.parse::<Json>().unwrap()["aggregations"]["a"].take())
}

/// Each bucket as `key=count`.
fn buckets(field: &str, values: &[Value], aggregation: &str) -> String {
    let buckets: Vec<String> = match &aggregate(field, values, aggregation).unwrap()["buckets"] {
        Json::Object(named) => {
            named.iter().map(|(name, it)| format!("{name}={}", it["doc_count"])).collect()
        }
        listed => {
            let key = |bucket: &Json| bucket["key"].get("x").unwrap_or(&bucket["key"]).to_string();
            let listed = listed.as_array().unwrap().iter();
            listed.map(|it| format!("{}={}", key(it), it["doc_count"])).collect()
        }
    };
    buckets.join(" ").replace('"', "")
}

fn of_prices(cents: &[i128], aggregation: &str) -> String {
    buckets("price", &Vec::from_iter(cents.iter().map(|&it| Value::Decimal(it))), aggregation)
}

fn of_counts(counts: &[i64], aggregation: &str) -> String {
    buckets("count", &Vec::from_iter(counts.iter().map(|&it| Value::Int(it))), aggregation)
}

fn histogram(field: &str, options: &str) -> String {
    format!(r#"{{"histogram": {{"field": "{field}", {options}}}}}"#)
}

fn composite(field: &str, options: &str, after: &str) -> String {
    let source = histogram(field, options);
    format!(r#"{{"composite": {{"sources": [{{"x": {source}}}], "after": {{"x": {after}}}}}}}"#)
}

#[test]
fn a_decimal_on_the_edge_of_a_bucket_is_in_that_bucket() {
    let ratings: Vec<i128> = (0..=50).map(|tenths| 10 * tenths).collect();
    let each: Vec<_> = (0..=50).map(|it| format!("{}.{}=1", it / 10, it % 10)).collect();
    assert_eq!(of_prices(&ratings, &histogram("price", r#""interval": 0.1"#)), each.join(" "));

    let shifted = histogram("price", r#""interval": "0.3", "offset": 0.105"#);
    assert_eq!(of_prices(&[-20, 10, 11, 41], &shifted), "-0.495=1 -0.195=1 0.105=1 0.405=1");
    let bounded = r#""interval": 0.1, "extended_bounds": {"min": 0.3, "max": 0.6}"#;
    assert_eq!(of_prices(&[], &histogram("price", bounded)), "0.3=0 0.4=0 0.5=0 0.6=0");
    assert_eq!(of_prices(&[], &histogram("count", bounded)), "0.3=0 0.4=0 0.5=0 0.6=0");
    assert_eq!(of_counts(&[33], &histogram("count", r#""interval": 1.1"#)), "33.0=1");
    let missing = histogram("price", r#""interval": 0.1, "missing": 4.1"#);
    assert_eq!(buckets("price", &[Value::Null], &missing), "4.1=1");
    let thirds = histogram("count", r#""interval": 0.3333333333333333"#);
    assert_eq!(of_counts(&[1], &thirds), "0.9999999999999999=1");
}

#[test]
fn integers_that_a_double_would_round_keep_their_buckets() {
    let ids = [(1 << 53) + 1, (1 << 53) + 3];
    assert_eq!(
        of_counts(&ids, &histogram("count", r#""interval": 1"#)),
        "9007199254740993=1 9007199254740994=0 9007199254740995=1"
    );
    let keyed = histogram("count", r#""interval": 10, "min_doc_count": 1, "keyed": true"#);
    assert_eq!(
        of_counts(&[i64::MIN, 50, 10_000_000, i64::MAX], &keyed),
        "-9.22337203685477581E18=1 50.0=1 1.0E7=1 9.2233720368547758E18=1"
    );
    let ranges = r#"{"range": {"field": "count", "ranges": [{"from": 9007199254740995},
        {"from": 0.2, "to": 1}, {"from": 0.1, "to": 9007199254740993}]}}"#;
    assert_eq!(
        of_counts(&ids, ranges),
        "0.1-9.007199254740993E15=0 0.2-1.0=0 9.007199254740995E15-*=1"
    );
    let printed = aggregate("count", &[], ranges).unwrap();
    assert_eq!(printed["buckets"][2]["from"].to_string(), "9007199254740995");
}

#[test]
fn a_composite_goes_on_after_the_exact_key() {
    let tenths =
        |after| of_prices(&[410, 460, 480], &composite("price", r#""interval": 0.1"#, after));
    assert_eq!(tenths("4.1"), "4.6=1 4.8=1");
    assert_eq!(tenths("4.59999"), "4.6=1 4.8=1");
    let down = composite("price", r#""interval": 0.1, "order": "desc""#, "4.60001");
    assert_eq!(of_prices(&[410, 460, 480], &down), "4.6=1 4.1=1");
    let ones = composite("count", r#""interval": 1"#, "9007199254740992");
    assert_eq!(of_counts(&[1 << 53, (1 << 53) + 1], &ones), "9007199254740993=1");
    let least = format!("-1{}", "0".repeat(36));
    let widest = composite("price", r#""interval": 1"#, &least);
    assert_eq!(of_prices(&[1 - 10_i128.pow(38), 100], &widest), "1.0=1");
}

#[test]
fn a_key_of_too_many_digits_is_refused() {
    let widest = [Value::Decimal(1 - 10_i128.pow(38))];
    for aggregation in [
        histogram("price", r#""interval": 0.001"#),
        composite("price", r#""interval": 0.001, "order": "desc""#, "0"),
        histogram("price", r#""interval": 1e-60"#),
        histogram("price", r#""interval": 1, "extended_bounds": {"max": 1e60}"#),
    ] {
        let error = aggregate("price", &widest, &aggregation).unwrap_err();
        assert!(error.reason.contains("digits"), "{aggregation}: {error}");
    }
}

#[test]
fn the_mean_of_equal_decimals_is_that_decimal() {
    let mean = aggregate("price", &vec![Value::Decimal(10); 3], r#"{"avg": {"field": "price"}}"#);
    assert_eq!(mean.unwrap()["value"].to_string(), "0.1");
}

#[test]
fn numeric_bounds_are_milliseconds_in_any_format() {
    let may_2024 = [Value::Date(1_715_731_200_000_000)];
    let years = r#"{"date_histogram": {"field": "at", "calendar_interval": "year",
        "format": "epoch_second", "extended_bounds": {"min": 1672531200000, "max": "1735689600"}}}"#;
    assert_eq!(buckets("at", &may_2024, years), "1672531200000=0 1704067200000=1 1735689600000=0");
    let since = |kind, bound| {
        let options =
            format!(r#""field": "at", "format": "epoch_second", "ranges": [{{"from": {bound}}}]"#);
        buckets("at", &may_2024, &format!(r#"{{"{kind}": {{{options}}}}}"#))
    };
    assert_eq!(since("range", 1_672_531_200_000_i64), "1672531200-*=1");
    assert_eq!(since("date_range", 1_672_531_200), "1672531200-*=1");
}

#[test]
fn bounds_and_missing_are_read_in_a_number_format() {
    let ranges = r#"{"range": {"field": "price", "format": "$#,##0.00", "missing": "$1,000.10",
        "ranges": [{"from": "$1,000.10", "to": 2000}]}}"#;
    assert_eq!(buckets("price", &[Value::Null], ranges), "$1,000.10-$2,000.00=1");
}

#[test]
fn each_extended_bound_extends_only_its_own_end() {
    let with = |bound| {
        let options = format!(r#""interval": 10, "extended_bounds": {{{bound}}}"#);
        of_counts(&[15], &histogram("count", &options))
    };
    assert_eq!(with(r#""min": 35"#), "10.0=1");
    assert_eq!(with(r#""max": -5"#), "10.0=1");
    assert_eq!(with(r#""min": 25, "max": 35"#), "10.0=1 20.0=0 30.0=0");
}

#[test]
fn hard_bounds_are_exact_and_keep_far_values_from_the_limit_on_buckets() {
    let within = |bounds| {
        let options = format!(r#""interval": 0.1, "hard_bounds": {{{bounds}}}"#);
        of_prices(&[-1 << 60, 20, 30, 60, 69, 70, 1 << 60], &histogram("price", &options))
    };
    assert_eq!(within(r#""min": 0.3, "max": 0.6"#), "0.3=1 0.4=0 0.5=0 0.6=2");
    assert_eq!(within(r#""min": 0.3001, "max": 0.6999"#), "0.6=2");
    let many: Vec<i64> = (0..70_000).collect();
    let last = histogram("count", r#""interval": 1, "hard_bounds": {"min": 69999}"#);
    assert_eq!(of_counts(&many, &last), "69999.0=1");
    let outside = r#""interval": 1, "hard_bounds": {"max": 1}, "extended_bounds": {"max": 2}"#;
    let error = aggregate("count", &[], &histogram("count", outside)).unwrap_err();
    assert!(error.reason.contains("within [hard_bounds]"), "{error}");
}
