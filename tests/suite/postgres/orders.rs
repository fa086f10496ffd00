//! A search orders values as SQL does, or is refused with the remedy.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql, wait_for};

use super::assert_fails;
use super::databases::connect;
use crate::sample_table::expect_error;

const TYPES: &str = "CREATE TYPE size AS ENUM ('small', 'medium', 'large');
    CREATE DOMAIN fit AS size;
    CREATE TABLE parts (id int PRIMARY KEY, size size, fits fit[], host inet, net cidr, label size,
        owner uuid, code char(3));
    INSERT INTO parts VALUES
        (1, 'small', '{small}', '9.0.0.1', '9.0.0.0/8', 'small', 'a0000000-0000-0000-0000-000000000000', 'a'),
        (2, 'medium', '{large}', '10.0.0.1', '10.0.0.0/8', 'medium', 'b0000000-0000-0000-0000-000000000000', 'b'),
        (3, 'large', '{}', '::1', '::/0', 'large', 'c0000000-0000-0000-0000-000000000000', 'c')";

const BRANDS: &str = r#"CREATE EXTENSION citext;
    CREATE TABLE brands (id int PRIMARY KEY, name text, tags varchar[], code char(8), email citext,
        attrs jsonb, sku text COLLATE "C", accepted text, owner uuid);
    INSERT INTO brands SELECT id, name, ARRAY[name], name, name, jsonb_build_object('name', name), name, name
    FROM unnest('{apple,Banana,Zebra}'::text[]) WITH ORDINALITY it (name, id)"#;

/// The keywords of `brands` that take the database's collation.
const COLLATED: [&str; 5] = ["name", "tags", "code", "email", "attrs.name"];
const REMEDY: &str = r#""collation": "C""#;

fn keywords(names: &[&str], bytewise: &str) -> Value {
    let mut properties = Value::from_iter(names.iter().map(|&it| (it, json!({"type": "keyword"}))));
    properties[bytewise] = json!({"type": "keyword", "collation": "C"});
    properties
}

fn create_index(sql: &mut Sql, table: &str, mappings: Value) -> Result<()> {
    let body = json!({"mappings": mappings});
    sql.run(&format!("SELECT snapdex.create_index('{table}', '{body}')"))?;
    wait_for("the index", || sql.search(table, "{}")).map(drop)
}

fn range(field: &str, operator: &str, bound: &str) -> Value {
    json!({"range": {field: {operator: bound}}})
}

/// The keys of the hits, joined by commas.
fn found(sql: &mut Sql, table: &str, body: Value) -> Result<String> {
    let response = sql.search(table, &body.to_string())?;
    let hits = response["hits"]["hits"].as_array().context("no hits")?;
    Ok(Vec::from_iter(hits.iter().filter_map(|hit| hit["_id"].as_str())).join(","))
}

fn expect_refusal(cluster: &Cluster, sql: &mut Sql, index: &str, body: &Value, field: &str) {
    let table = index.rsplit('.').next().unwrap();
    for words in [&format!("[{field}]"), "collation"] {
        assert_fails(sql.search(table, &body.to_string()), "22023", words);
    }
    // The second time, the node has the aggregations in its cache.
    for words in [&format!("[{field}]"), REMEDY] {
        let response = cluster.http(0).post(&format!("/{index}/_search"), &body.to_string());
        expect_error(response.unwrap(), 400, words).unwrap();
    }
}

/// A body for each place in which a range can stand.
fn with_range(field: &str, bound: &str) -> Vec<Value> {
    let query = range(field, "lt", bound);
    vec![
        json!({"query": query}),
        json!({"query": {"range": {field: {"gt": "z", "lt": bound}}}}),
        json!({"query": {"query_string": {"query": format!("{field}:<{bound}"), "lenient": true}}}),
        json!({"post_filter": {"bool": {"must_not": query}}}),
        json!({"restriction": query}),
        json!({"aggs": {"it": {"filter": query}}}),
    ]
}

fn with_order(field: &str) -> Vec<Value> {
    let aggregation = |it: Value| json!({"aggs": {"it": it}});
    let terms = |order: Value| aggregation(json!({"terms": {"field": field, "order": order}}));
    let both = json!([{"field": "owner"}, {"field": field}]);
    let paged = |mut parent: Value, sort: Value| {
        parent["aggs"] = json!({"page": {"bucket_sort": {"sort": sort}}});
        aggregation(parent)
    };
    vec![
        json!({"sort": [field]}),
        json!({"sort": ["owner", {field: {"order": "desc", "mode": "max"}}]}),
        aggregation(json!({"top_hits": {"sort": [field]}})),
        terms(json!({"_key": "asc"})),
        terms(json!([{"_count": "desc"}, {"_key": "desc"}])),
        paged(json!({"terms": {"field": field}}), json!(["_key"])),
        paged(json!({"multi_terms": {"terms": both}}), json!(["_count", {"_key": "desc"}])),
        aggregation(json!({"multi_terms": {"terms": both, "order": {"_key": "asc"}}})),
        aggregation(json!({"composite": {"sources": [{"it": {"terms": {"field": field}}}]}})),
    ]
}

fn expect_refused_key(cluster: &Cluster, index: &str, filter: Value) -> Result<()> {
    let scope = json!({"indexes": [index], "rights": ["search"], "filter": filter});
    let response = cluster.http(0).request("PUT", "/_keys/ranged?timeout=60s", &scope.to_string());
    expect_error(response?, 400, REMEDY)
}

fn check_types(cluster: &Cluster, sql: &mut Sql, table: &str) -> Result<()> {
    let mut properties =
        keywords(&["size", "fits", "host", "net", "owner", "code", "any"], "label");
    for field in ["size", "fits"] {
        properties[field]["copy_to"] = "any".into();
    }
    create_index(sql, table, json!({"collation": "C", "properties": properties}))?;
    for field in ["size", "fits", "host", "net", "any"] {
        for body in with_range(field, "medium").into_iter().chain(with_order(field)) {
            expect_refusal(cluster, sql, table, &body, field);
        }
    }
    expect_refused_key(cluster, table, range("size", "gte", "medium"))?;

    let sizes = json!({"terms": {"size": ["medium", "large"]}});
    assert_eq!(found(sql, table, json!({"query": sizes}))?, "2,3");
    assert_eq!(found(sql, table, json!({"sort": ["label"]}))?, "3,2,1");
    assert_eq!(found(sql, table, json!({"query": range("label", "gte", "medium")}))?, "1,2");
    let usual_order = json!([{"_count": "desc"}, {"_key": "asc"}]);
    let facet = json!({"aggs": {"it": {"terms": {"field": "size", "order": usual_order}}}});
    assert_eq!(
        sql.search(table, &facet.to_string())?["aggregations"]["it"]["buckets"][2]["key"],
        "small"
    );

    for (field, bound) in [("owner", "{B0000000000000000000000000000000}"), ("code", "b  ")] {
        for (name, operator) in [("lt", "<"), ("lte", "<="), ("gt", ">"), ("gte", ">=")] {
            let expected = sql.value(&format!(
                "SELECT string_agg(id::text, ',' ORDER BY id) FROM parts WHERE {field} {operator} '{bound}'"
            ))?;
            assert_eq!(found(sql, table, json!({"query": range(field, name, bound)}))?, expected);
        }
    }
    Ok(())
}

fn brand_fields() -> Value {
    keywords(&[&COLLATED[..], &["sku", "owner"]].concat(), "accepted")
}

fn check_language(cluster: &Cluster, sql: &mut Sql, index: &str) -> Result<()> {
    let table = index.rsplit('.').next().context("no name")?;
    assert_eq!(sql.value(&format!("SELECT count(*) FROM {table} WHERE name < 'M'"))?, "2");
    for field in COLLATED {
        for body in with_range(field, "M") {
            expect_refusal(cluster, sql, index, &body, field);
        }
    }
    expect_refused_key(cluster, index, range("name", "lt", "M"))?;

    for (query, expected) in [
        (range("sku", "lt", "M"), "2"),
        (range("accepted", "lt", "M"), "2"),
        (range("owner", "lt", "8"), ""),
        (json!({"prefix": {"name": "B"}}), "2"),
        (json!({"range": {"name": {}}}), "1,2,3"),
    ] {
        let body = json!({"query": query});
        let over_http = cluster.http(0).search(index, &body.to_string())?;
        assert_eq!(over_http["hits"], sql.search(table, &body.to_string())?["hits"]);
        assert_eq!(found(sql, table, body)?, expected);
    }
    assert_eq!(found(sql, table, json!({"sort": ["name"]}))?, "2,3,1");
    Ok(())
}

#[test]
fn enums_and_addresses_are_not_ordered_by_their_texts() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let sql = &mut cluster.sql()?;
    sql.run(&format!("{TYPES}; CREATE VIEW shown AS SELECT * FROM parts"))?;
    check_types(&cluster, sql, "parts")?;
    check_types(&cluster, sql, "shown")?;

    // A policy is refused even where a request may ask for the order of the text.
    sql.run("CREATE ROLE reader; GRANT SELECT ON parts TO reader; GRANT USAGE ON SCHEMA snapdex TO reader")?;
    sql.run("DROP VIEW shown; ALTER TABLE parts ENABLE ROW LEVEL SECURITY")?;
    for condition in ["size >= 'medium'", "label >= 'medium'", "host > '9.0.0.1'", "code > 'a'"] {
        sql.run(&format!("BEGIN; CREATE POLICY it ON parts USING ({condition}); SET ROLE reader"))?;
        assert_fails(sql.search("parts", "{}"), "0A000", "polic");
        sql.run("ROLLBACK")?;
    }
    Ok(())
}

#[test]
fn a_range_does_not_ignore_the_databases_collation() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().standbys(1).start()?;
    cluster
        .sql()?
        .run("CREATE DATABASE english TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")?;
    let sql = &mut connect(&cluster, "english")?;
    sql.run(&format!(
        "CREATE EXTENSION snapdex; {BRANDS}; CREATE VIEW shown AS SELECT * FROM brands"
    ))?;
    for table in ["brands", "shown"] {
        create_index(sql, table, json!({"properties": brand_fields()}))?;
        check_language(&cluster, sql, &format!("english.{table}"))?;
    }
    let query = range("name", "lt", "M");
    let body = json!({"query": query});
    let facet = json!({"aggs": {"it": {"filter": query}}}).to_string();
    expect_error(cluster.http(0).post("/english.*/_search", &facet)?, 400, REMEDY)?;

    let standby = &cluster.process("store-2")?.address;
    let port = standby.rsplit(':').next().context("no port")?;
    let mut options = Vec::from_iter(cluster.connection_string().split(' ').map(String::from));
    options
        .retain(|it| !["host=", "port=", "target_session"].iter().any(|name| it.starts_with(name)));
    let connection = format!("{} host=127.0.0.1 port={port} dbname=english", options.join(" "));
    let mut on_standby = wait_for("the standby", || Sql::connect(&connection))?;
    assert_eq!(on_standby.value("SELECT pg_is_in_recovery()")?, "t");
    wait_for("the standby's index", || on_standby.search("brands", "{}"))?;
    assert_fails(on_standby.search("brands", &body.to_string()), "22023", "collation");

    // A token knows the order of an index that its own transaction has built.
    sql.run("BEGIN; CREATE TABLE own (id int PRIMARY KEY, name text, sku text)")?;
    create_index(sql, "own", json!({"properties": keywords(&["name"], "sku")}))?;
    let at_token = json!({"query": query, "pit": {"id": sql.value("SELECT snapdex.snapshot()")?}});
    expect_error(
        cluster.http(0).post("/english.own/_search", &at_token.to_string())?,
        400,
        REMEDY,
    )?;
    sql.run("ROLLBACK")?;

    let accepting = json!({"mappings": {"collation": "C", "properties": brand_fields()}});
    sql.run(&format!("SELECT snapdex.rebuild_index('brands', '{accepting}')"))?;
    assert_eq!(found(sql, "brands", body)?, "2");
    Ok(())
}

#[test]
fn the_connector_refuses_the_same_orders() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let sql = &mut cluster.sql()?;
    sql.run(&format!("{TYPES}; {BRANDS}"))?;
    check_types(&cluster, sql, "parts")?;
    create_index(sql, "brands", json!({"properties": brand_fields()}))?;
    assert_eq!(found(sql, "brands", json!({"query": range("name", "lt", "M")}))?, "2");

    // This stands for a database that was created so, with an index that knows nothing of it.
    let version: u32 = sql.value("SHOW server_version_num")?.parse()?;
    let locale = if version < 170_000 { "daticulocale" } else { "datlocale" };
    cluster.administrator("store-1")?.run(&format!(
        "UPDATE pg_database SET datlocprovider = 'i', {locale} = 'en-US' WHERE datname = 'postgres'"
    ))?;
    check_language(&cluster, &mut cluster.sql()?, "brands")
}

#[test]
fn a_percentile_is_percentile_disc() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let sql = &mut cluster.sql()?;
    sql.run("CREATE TABLE numbers (id int PRIMARY KEY); INSERT INTO numbers SELECT generate_series(1, 1000)")?;
    create_index(sql, "numbers", json!({"properties": {"id": {"type": "long"}}}))?;
    // As doubles, 0.07 times 100 is above 7, and 99.9 divided by 100 is above 0.999.
    let percents = [0.0, 0.1, 1.0, 7.0, 25.0, 33.3, 50.0, 57.0, 75.0, 99.9, 100.0];
    for rows in [1, 2, 3, 4, 100, 999, 1000] {
        let body = json!({
            "query": {"range": {"id": {"lte": rows}}},
            "aggs": {"it": {"percentiles": {"field": "id", "percents": percents}}},
        });
        let response = sql.search("numbers", &body.to_string())?;
        for percent in percents.map(|it| format!("{it:?}")) {
            let expected = sql.value(&format!(
                "SELECT percentile_disc({percent} / 100) WITHIN GROUP (ORDER BY id) FROM numbers WHERE id <= {rows}"
            ))?;
            let value = &response["aggregations"]["it"]["values"][&percent];
            assert_eq!(value.to_string(), expected, "{percent}% of {rows}");
        }
    }
    Ok(())
}
