//! How values inside JSON are read, and how `_ignored` lists those that do not fit.

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Options, Sql};

const ROWS: &str = r#"
    (1, '{"year": "1999", "day": "04/03/2027", "size": 7.5, "price": 3.3000000000000003, "ratio": "0.5",
          "sold": "True", "tag": 12, "note": "oak", "at": "1,2", "parts": [{"count": "2.9"}]}', '[1, -2.5]'),
    (2, '{"year": 2011, "size": "", "price": null, "tag": [], "at": [null], "parts": []}', 'null'),
    (3, '{"year": "soon", "day": "31/02/2027", "size": [5, "large"], "price": 1e40, "ratio": 1e39,
          "sold": 1, "tag": ["a", {"b": 1}], "note": {}, "at": "91,0"}', '[[40000]]'),
    (4, '{"parts": [{"count": 1}, {"count": "few"}]}', NULL)"#;

const OF_THIRD_ROW: [&str; 10] = [
    "attrs.at",
    "attrs.day",
    "attrs.note",
    "attrs.price",
    "attrs.ratio",
    "attrs.size",
    "attrs.sold",
    "attrs.tag",
    "attrs.year",
    "sizes",
];

fn body() -> Value {
    json!({"settings": {"number_of_shards": 2}, "mappings": {"properties": {
        "sizes": {"type": "short"},
        "attrs": {"properties": {
            "year": {"type": "date"},
            "day": {"type": "date", "format": "dd/MM/yyyy"},
            "size": {"type": "long"},
            "price": {"type": "scaled_float", "scaling_factor": 100},
            "ratio": {"type": "float"},
            "sold": {"type": "boolean"},
            "tag": {"type": "keyword"},
            "note": {"type": "text"},
            "at": {"type": "geo_point"},
            "parts": {"type": "nested", "properties": {"count": {"type": "integer"}}}}}}}})
}

fn ids(response: &Value) -> String {
    let hits = response["hits"]["hits"].as_array().into_iter().flatten();
    hits.filter_map(|hit| hit["_id"].as_str()).collect()
}

/// `search` answers a body for an index of [`ROWS`].
fn expect_values(mut search: impl FnMut(&str) -> Result<Value>) -> Result<()> {
    let of_part = json!({"term": {"attrs.parts.count": 2}});
    for (query, expected) in [
        (json!({"term": {"attrs.year": "1999"}}), "1"),
        (json!({"range": {"attrs.year": {"gte": "2011"}}}), "2"),
        (json!({"term": {"attrs.day": "04/03/2027"}}), "1"),
        (json!({"terms": {"attrs.size": [5, 7]}}), "13"),
        (json!({"term": {"attrs.price": 3.3}}), "1"),
        (json!({"exists": {"field": "attrs.ratio"}}), "1"),
        (json!({"term": {"attrs.sold": true}}), "1"),
        (json!({"term": {"sizes": -2}}), "1"),
        (json!({"nested": {"path": "attrs.parts", "query": of_part}}), "1"),
        (json!({"exists": {"field": "_ignored"}}), "34"),
        (json!({"term": {"_ignored": "attrs.parts.count"}}), "4"),
        (json!({"query_string": {"query": "_ignored:sizes"}}), "3"),
        // No pattern stands for it.
        (json!({"multi_match": {"query": "sizes"}}), ""),
        (json!({"exists": {"field": "_ign*"}}), ""),
    ] {
        let response = search(&json!({"query": query, "sort": "_id"}).to_string())?;
        assert_eq!(ids(&response), expected, "{query}");
    }

    let everything = json!({"sort": "_id", "fields": ["attrs.year", "attrs.price", "sizes", "_ignored"],
        "aggs": {"fields": {"terms": {"field": "_ignored", "size": 20}}}});
    let response = search(&everything.to_string())?;
    let hits = &response["hits"]["hits"];
    let listed = Value::from_iter((0..4).map(|place| hits[place]["_ignored"].clone()));
    assert_eq!(listed, json!([null, null, OF_THIRD_ROW, ["attrs.parts.count"]]));
    let fields = &hits[0]["fields"];
    assert_eq!(fields["attrs.year"], json!(["1999-01-01T00:00:00.000Z"]));
    assert_eq!(fields["attrs.price"][0].as_f64(), Some(3.3));
    assert_eq!(fields["sizes"], json!([1, -2]));
    assert_eq!(hits[0]["_source"]["attrs"]["size"], 7.5);
    assert_eq!(response["aggregations"]["fields"]["buckets"].as_array().map(Vec::len), Some(11));

    let parts = json!({"path": "attrs.parts", "query": {"term": {"attrs.parts.count": 1}}, "inner_hits": {}});
    let response = search(&json!({"query": {"nested": parts}}).to_string())?;
    let child = &response["hits"]["hits"][0]["inner_hits"]["attrs.parts"]["hits"]["hits"][0];
    assert_eq!((&child["_id"], child.get("_ignored")), (&json!("4"), None));
    Ok(())
}

fn create_index(cluster: &Cluster, name: &str, body: &Value) -> Result<()> {
    let mut sql = cluster.sql()?;
    sql.run(&format!("SELECT snapdex.create_index('{name}', '{body}')"))?;
    if cluster.connector().is_some() {
        sql.run(&format!("SELECT snapdex.wait_for_index('{name}')"))?;
    }
    Ok(())
}

/// The rows come into the index both by a write and by a build.
fn with_checked_rows(options: Options, json_type: &str) -> Result<(Cluster, Sql)> {
    let cluster = options.nodes(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run(&format!("CREATE TABLE t (id bigint PRIMARY KEY, attrs {json_type}, sizes json)"))?;
    create_index(&cluster, "t", &body())?;
    sql.run(&format!("BEGIN; INSERT INTO t VALUES {ROWS}"))?;
    expect_values(|body| sql.search("t", body))?;
    sql.run("COMMIT")?;
    sql.run("SELECT snapdex.drop_index('t')")?;
    create_index(&cluster, "t", &body())?;
    expect_values(|body| match cluster.connector() {
        Some(_) => sql.search("t", body),
        None => sql.checked_search("t", body),
    })?;
    assert!(!cluster.http(0).get("/t/_mapping")?.ok()?.to_string().contains("_ignored"));
    cluster.verify("t")?;
    Ok((cluster, sql))
}

#[test]
fn the_connector_reads_values_as_opensearch_does() -> Result<()> {
    with_checked_rows(Cluster::options().managed(), "jsonb").map(drop)
}

#[test]
fn the_extension_reads_values_as_opensearch_does_in_a_view_too() -> Result<()> {
    let (cluster, mut sql) = with_checked_rows(Cluster::options().postgres(), "jsonb")?;
    sql.run(
        "CREATE TABLE roots (id bigint PRIMARY KEY); INSERT INTO roots SELECT id FROM t;
         CREATE VIEW v AS SELECT r.id, t.attrs, t.sizes FROM roots r JOIN t ON t.id = r.id",
    )?;
    create_index(&cluster, "v", &body())?;
    expect_values(|body| sql.search("v", body))?;
    sql.run("UPDATE t SET attrs = '{}' WHERE id = 4")?;
    assert_eq!(ids(&sql.search("v", r#"{"query": {"exists": {"field": "_ignored"}}}"#)?), "3");
    Ok(())
}

#[test]
fn the_stand_in_reads_values_as_opensearch_does_and_lists_nothing_hidden() -> Result<()> {
    let (cluster, mut sql) = with_checked_rows(Cluster::options().stores(1), "json")?;
    // Policies and scoped keys are restrictions.
    let restricted = json!({"restriction": {"ids": {"values": [1, 4]}}, "size": 0,
        "aggs": {"fields": {"terms": {"field": "_ignored", "min_doc_count": 0}}}});
    let response = sql.checked_search("t", &restricted.to_string())?;
    let only_bucket = json!([{"key": "attrs.parts.count", "doc_count": 1}]);
    assert_eq!(response["aggregations"]["fields"]["buckets"], only_bucket);

    let mut hiding = body();
    hiding["mappings"]["_source"] = json!({"excludes": ["attrs"]});
    sql.run(&format!("SELECT snapdex.rebuild_index('t', '{hiding}')"))?;
    let listed = json!({"query": {"exists": {"field": "_ignored"}},
        "aggs": {"fields": {"terms": {"field": "_ignored", "min_doc_count": 0}}}});
    let response = sql.checked_search("t", &listed.to_string())?;
    assert_eq!(response["hits"]["hits"][0]["_ignored"], json!(["sizes"]));
    assert!(!response.to_string().contains("attrs"), "{response}");

    // Without JSON nothing is left out, but for a text that is no point.
    sql.run(
        "CREATE TABLE plain (id bigint PRIMARY KEY, _ignored text, place text);
         INSERT INTO plain VALUES (1, 'own', 'nowhere')",
    )?;
    for (name, kind, term, expected) in [
        ("place", "keyword", "place", ""),
        ("place", "geo_point", "place", "1"),
        ("_ignored", "keyword", "own", "1"),
    ] {
        create_index(
            &cluster,
            "plain",
            &json!({"mappings": {"properties": {name: {"type": kind}}}}),
        )?;
        for query in [json!({"exists": {"field": "_ignored"}}), json!({"term": {"_ignored": term}})]
        {
            assert_eq!(ids(&sql.search("plain", &json!({"query": query}).to_string())?), expected);
        }
        sql.run("SELECT snapdex.drop_index('plain')")?;
    }
    Ok(())
}
