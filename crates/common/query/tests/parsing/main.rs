//! What requests are read as, and which are refused.

mod analysis;
mod bodies;
mod dates;
mod definitions;
mod mapping_options;
mod merging;
mod missing_values;
mod nested_and_vectors;
mod parse_cache;
mod queries;
mod templates;
mod text_queries;

use snapdex_query::{AggregationParseCache, Body, Request, infer_mapping, parse_definition};
use snapdex_schema::{Column, ColumnType, ErrorKind, IndexDefinition, Result};

/// 2027-01-04T10:30:00Z, a Monday.
const NOW_MICROS: i64 = 1_799_058_600_000_000;

fn define(body: &str) -> Result<IndexDefinition> {
    let columns = [
        ("id", ColumnType::BigInt),
        ("title", ColumnType::Text),
        ("brand", ColumnType::Text),
        ("stock", ColumnType::Integer),
        ("price", ColumnType::Numeric { scale: 2 }),
        ("weight", ColumnType::Double),
        ("listed", ColumnType::Timestamptz),
        ("sold", ColumnType::Boolean),
        ("tags", ColumnType::Text),
        ("attrs", ColumnType::Jsonb),
    ];
    let columns =
        columns.map(|(name, kind)| Column { is_array: name == "tags", ..Column::new(name, kind) });
    parse_definition("t", &["id"], &columns, &infer_mapping(&columns, body)?.body)
}

/// Every body is read through the parse cache too, which must make no difference.
fn request(body: &str) -> Result<Request> {
    let definition = define(
        r#"{"mappings": {"properties": {
            "title": {"type": "text"}, "brand": {"type": "keyword"}, "stock": {"type": "integer"},
            "price": {"type": "scaled_float", "scaling_factor": 100}, "weight": {"type": "double"},
            "listed": {"type": "date"}, "sold": {"type": "boolean"}, "tags": {"type": "keyword"}}}}"#,
    );
    let mapping = definition.unwrap().mapping;
    let read = |body: Result<Body>| Request::parse(&body?, &mapping, NOW_MICROS);
    let plain = read(Body::parse(body));
    let cache = AggregationParseCache::default();
    // It first meets the body at another time.
    let _ = cache.parse(body).and_then(|body| Request::parse(&body, &mapping, 0));
    let passed_on = cache.parse(body).and_then(|body| cache.parse(&body.to_text()));
    for other in [read(cache.parse(body)), read(passed_on)] {
        assert_eq!(format!("{other:?}"), format!("{plain:?}"));
    }
    plain
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T>, named: &str) {
    let error = result.expect_err(named);
    assert_eq!(error.kind, ErrorKind::Invalid);
    assert!(error.reason.contains(named), "`{}` does not name `{named}`", error.reason);
}
