//! A member of a JSON column that the mapping's `_source` excludes is in no hit.

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Options, Sql, wait_for};

use crate::sample_table::expect_error;

fn build(cluster: &Cluster, sql: &mut Sql, function: &str, body: Value) -> Result<()> {
    sql.run(&format!("SELECT snapdex.{function}('t', '{body}')"))?;
    if cluster.connector().is_some() {
        sql.run("SELECT snapdex.wait_for_index('t')")?;
    }
    Ok(())
}

fn expect_hidden(cluster: &Cluster, column: &str) -> Result<()> {
    let http = cluster.http(0);
    let parts =
        json!({"path": format!("{column}.parts"), "query": {"match_all": {}}, "inner_hits": {}});
    let everything = json!({"query": {"nested": parts}, "fields": ["*"], "docvalue_fields": ["*"],
        "highlight": {"fields": {"*": {"no_match_size": 20}}}, "aggs": {"best": {"top_hits": {}}}});
    let response = wait_for("an answer", || http.search("t", &everything.to_string()))?;
    let shown = json!({"colour": "red", "parts": [{"name": "leg"}]});
    assert_eq!(response["hits"]["hits"][0]["_source"], json!({column: shown}));

    let cost = format!("{column}.cost");
    let by_name = http.search("t", &json!({"_source": [cost]}).to_string())?;
    for response in [response, by_name, http.get("/t/_doc/1")?.ok()?] {
        assert!(!response.to_string().contains("PRIVATE"), "{response}");
    }
    let as_field = json!({"fields": [format!("{cost}.net")]}).to_string();
    expect_error(http.post("/t/_search", &as_field)?, 400, "cannot be shown")
}

fn with_hidden_members(options: Options) -> Result<(Cluster, Sql)> {
    let cluster = options.nodes(1).start()?;
    let mut sql = cluster.sql()?;
    let attrs = json!({"colour": "red", "cost": {"net": "PRIVATE"}, "cost.gross": "PRIVATE",
        "parts": [{"name": "leg", "own_price": "PRIVATE"}]});
    sql.run(&format!(
        "CREATE TABLE t (id bigint PRIMARY KEY, attrs json); INSERT INTO t VALUES (1, '{attrs}')"
    ))?;
    let keyword = json!({"type": "keyword"});
    let properties = json!({"attrs.colour": keyword, "attrs.cost.net": keyword,
        "attrs.parts": {"type": "nested", "properties": {"name": keyword}}});
    let source = json!({"excludes": ["attrs.cost", "attrs.parts.own_*"]});
    let body = json!({"mappings": {"properties": properties, "_source": source}});
    build(&cluster, &mut sql, "create_index", body)?;
    expect_hidden(&cluster, "attrs")?;
    build(&cluster, &mut sql, "rebuild_index", json!({"mappings": {"properties": properties}}))?;
    expect_hidden(&cluster, "attrs")?;
    Ok((cluster, sql))
}

fn check_renaming(options: Options) -> Result<()> {
    let (cluster, mut sql) = with_hidden_members(options)?;
    sql.run("ALTER TABLE t RENAME attrs TO details")?;
    build(&cluster, &mut sql, "rebuild_index", json!({}))?;
    expect_hidden(&cluster, "details")
}

#[test]
fn the_stand_in_hides_members() -> Result<()> {
    with_hidden_members(Cluster::options().stores(1)).map(drop)
}

#[test]
fn the_extension_hides_members_under_any_name() -> Result<()> {
    check_renaming(Cluster::options().postgres())
}

#[test]
fn the_connector_hides_members_under_any_name() -> Result<()> {
    check_renaming(Cluster::options().managed())
}

#[test]
fn a_column_that_becomes_text_is_hidden_with_its_members() -> Result<()> {
    let cluster = Cluster::options().postgres().nodes(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY, attrs jsonb, note text)")?;
    sql.run(r#"INSERT INTO t VALUES (1, '{"cost": "PRIVATE"}', 'shown')"#)?;
    let keyword = json!({"type": "keyword"});
    let properties =
        json!({"attrs": keyword, "note": {"type": "text", "fields": {"raw": keyword}}});
    let source = json!({"excludes": ["attrs.cost", "note.*"]});
    let body = json!({"mappings": {"properties": properties, "_source": source}});
    build(&cluster, &mut sql, "create_index", body)?;
    sql.run("ALTER TABLE t ALTER attrs TYPE text")?;
    let response = wait_for("an answer", || cluster.http(0).search("t", "{}"))?;
    assert_eq!(response["hits"]["hits"][0]["_source"], json!({"note": "shown"}));
    Ok(())
}
