//! A small index with a field of each common type, as a tail and as a segment.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use snapdex_query::{Body, Request, infer_mapping, parse_definition};
use snapdex_schema::{Column, ColumnType, IndexDefinition, Key, Mapping, Result, Row, Value};
use snapdex_search::{
    CacheLimits, IndexCacheHandle, ResponseMetadata, SearchCaches, SearchResult, YieldCheck,
    restrict, search_locally,
};
use snapdex_segment::{Part, Tail, View, write};

const ROWS: i64 = 24;

pub static DEFINITION: LazyLock<IndexDefinition> = LazyLock::new(|| {
    let columns = [
        ("id", ColumnType::BigInt),
        ("title", ColumnType::Text),
        ("brand", ColumnType::Text),
        ("tags", ColumnType::Text),
        ("price", ColumnType::Numeric { scale: 2 }),
        ("weight", ColumnType::Double),
        ("listed", ColumnType::Timestamptz),
        ("sold", ColumnType::Boolean),
    ];
    let columns =
        columns.map(|(name, kind)| Column { is_array: name == "tags", ..Column::new(name, kind) });
    let body = r#"{"mappings": {"properties": {
        "id": {"type": "long"}, "title": {"type": "text"}, "brand": {"type": "keyword"},
        "tags": {"type": "keyword"}, "price": {"type": "scaled_float", "scaling_factor": 100},
        "weight": {"type": "double"}, "listed": {"type": "date"}, "sold": {"type": "boolean"}}}}"#;
    let body = infer_mapping(&columns, body).expect("the mapping is valid").body;
    parse_definition("shop", &["id"], &columns, &body).expect("the mapping is valid")
});

pub static MAPPING: LazyLock<Arc<Mapping>> = LazyLock::new(|| DEFINITION.mapping.clone().into());

pub static VIEWS: LazyLock<[View; 2]> = LazyLock::new(|| {
    let (_dir, path) = temporary_path();
    [tail(ROWS), write_segment(&path)].map(View::all)
});

pub fn row(id: i64) -> Row {
    let word = |n: i64| ["red", "wool", "coat", "boots", "café"][n as usize % 5].to_owned();
    let value = |column: &Column| match column.name.as_str() {
        "id" => Value::Int(id),
        _ if id % 7 == 0 => Value::Null,
        "title" => Value::Text([id, id + 1, id / 2].map(word).join(" ")),
        "brand" => Value::Text(word(id)),
        "tags" => Value::Texts(vec![Some(word(id)), None, Some(word(id / 3))]),
        "price" => Value::Decimal((id * 199).into()),
        "weight" => Value::Double(id as f64 / 3.0 - 2.0),
        "listed" => Value::Date(id * 1_000_000_000_000),
        _ => Value::Bool(id % 2 == 0),
    };
    Row { key: Key::Int(id), values: MAPPING.columns.iter().map(value).collect() }
}

fn tail(first_id: i64) -> Part {
    let mut tail = Tail::new(MAPPING.clone());
    tail.extend(&Vec::from_iter((first_id..first_id + ROWS).map(row)));
    Part::Tail(Arc::new(tail))
}

pub fn temporary_path() -> (tempfile::TempDir, PathBuf) {
    let dir = tempfile::tempdir().expect("cannot make a folder");
    let path = dir.path().join("part");
    (dir, path)
}

pub fn write_segment(path: &Path) -> Part {
    let (segment, _) = write(path, &MAPPING, &[tail(0)], |_, _| true).expect("cannot write");
    Part::Segment(Arc::new(segment))
}

pub fn deadline() -> Instant {
    Instant::now() + Duration::from_secs(20)
}

/// Each input has caches of its own, so that a failure can be repeated.
pub fn with_cache<T>(work: impl FnOnce(IndexCacheHandle) -> T) -> T {
    work(
        SearchCaches::new(CacheLimits { min_matches: 1, ..CacheLimits::default() })
            .of_index(0, true),
    )
}

/// It panics unless the response is JSON.
pub fn search(body: &Body, views: &[View], now_micros: i64) -> Result<String> {
    let deadline = deadline();
    let request = Request::parse_checked(body, &MAPPING, now_micros, &|_| deadline.check())?;
    let json = with_cache(|cache| {
        let views = restrict(&request, &MAPPING, views.into(), cache, deadline)?;
        print(&search_locally(&request, &MAPPING, &views, cache, deadline)?, &request)
    })?;
    assert!(serde_json::from_str::<serde::de::IgnoredAny>(&json).is_ok(), "not JSON: {json}");
    Ok(json)
}

pub fn print(result: &SearchResult, request: &Request) -> Result<String> {
    let metadata =
        ResponseMetadata { index: "shop", shards: 1, took: Duration::ZERO, pit_id: None };
    result.to_json(request, &MAPPING, &metadata, &|_| Ok(()))
}
