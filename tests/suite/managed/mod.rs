//! A stock PostgreSQL with a connector. The role `postgres` is no superuser there.

mod build_locks;
mod change_memory;
mod clocks;
mod column_marks;
mod copies;
pub(crate) mod definitions;
mod failovers;
mod migrations;
mod movable_name;
mod names;
mod open_transactions;
mod outages;
mod own_edits;
mod pg_upgrade;
mod privileges;
mod random_definitions;
mod reloaded_log;
pub(crate) mod renamed_restores;
mod restarts;
pub(crate) mod restores;
mod setup;
mod snapshots;
mod standbys;
mod table_locks;
mod unreported_changes;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql, wait_for};

use crate::postgres::{assert_fails, wait_until};

const CONNECTOR: &str = "connector-1";

const BODY: &str = r#"{"settings": {"number_of_shards": 3, "routing_column": "name"},
    "mappings": {"properties": {"name": {"type": "keyword"}, "price": {"type": "long"}}}}"#;

/// The same for a table in which `name` may be an enum, whose labels `SUMMARY` orders as texts.
const BODY_FOR_LABELS: &str = r#"{"settings": {"number_of_shards": 3, "routing_column": "name"},
    "mappings": {"properties": {"name": {"type": "keyword", "collation": "C"}, "price": {"type": "long"}}}}"#;

/// How many rows of `items` have each name, and the sum of their prices.
const SUMMARY: &str = r#"{"size": 0, "aggs": {"names": {
    "terms": {"field": "name", "size": 1000, "missing": "", "order": {"_key": "asc"}},
    "aggs": {"price": {"sum": {"field": "price"}}}}}}"#;
const SUMMARY_IN_SQL: &str = "SELECT coalesce(json_agg(it), '[]') FROM (
    SELECT json_build_array(coalesce(name::text, ''), count(*), sum(price)) it
    FROM items GROUP BY name::text ORDER BY name::text NULLS FIRST) names";

/// A cluster with the indexed table `items`, which has this many rows.
fn with_items(rows: u64) -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().managed().start()?;
    let sql = add_items(&cluster, rows)?;
    Ok((cluster, sql))
}

fn add_items(cluster: &Cluster, rows: u64) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint)")?;
    sql.run(&insert(1, rows))?;
    create_index(&mut sql, BODY)?;
    Ok(sql)
}

fn insert(first: u64, last: u64) -> String {
    format!("INSERT INTO items SELECT n, 'n' || n % 7, n FROM generate_series({first}, {last}) n")
}

fn create_index(sql: &mut Sql, body: &str) -> Result<()> {
    sql.run(&format!("SELECT snapdex.create_index('items', '{body}')"))?;
    sql.run("SELECT snapdex.wait_for_index('items')").map(drop)
}

/// How many builds the first connector has completed.
fn builds(cluster: &Cluster) -> Result<usize> {
    Ok(cluster.log(CONNECTOR)?.matches("] has been built").count())
}

fn in_sql(sql: &mut Sql) -> Result<Value> {
    Ok(serde_json::from_str(&sql.value(SUMMARY_IN_SQL)?)?)
}

fn summary_of(response: &Value) -> Value {
    let buckets = response["aggregations"]["names"]["buckets"].as_array().into_iter().flatten();
    let sum = |bucket: &Value| bucket["price"]["value"].as_f64().map(|sum| sum as i64);
    buckets.map(|it| json!([it["key"], it["doc_count"], sum(it)])).collect()
}

/// The summary over HTTP, at a token or afresh.
fn over_http(cluster: &Cluster, token: Option<&str>) -> Result<Value> {
    let mut body: Value = serde_json::from_str(SUMMARY)?;
    token.inspect(|token| body["pit"] = json!({"id": token}));
    let response = cluster.http(0).post("/items/_search?timeout=50s", &body.to_string())?;
    Ok(summary_of(&response.ok()?))
}

/// Searches and reads the table in one statement. It fails on a refusal, and panics on a wrong answer.
#[track_caller]
fn compare(sql: &mut Sql) -> Result<()> {
    let both = format!("SELECT snapdex.search('items', '{SUMMARY}'), ({SUMMARY_IN_SQL})");
    let texts = sql.run(&both)?.into_iter().flatten().flatten();
    let answers: Vec<Value> =
        texts.map(|it| serde_json::from_str(&it)).collect::<Result<_, _>>()?;
    assert_eq!(summary_of(&answers[0]), answers[1]);
    Ok(())
}

/// Waits until searches are answered again. None may be wrong meanwhile. Nobody else may be writing.
fn wait_until_exact(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    let expected = in_sql(sql)?;
    wait_for("searches to be answered", || {
        let in_a_statement = compare(sql);
        assert_eq!(over_http(cluster, None)?, expected);
        in_a_statement
    })
}

#[track_caller]
fn assert_refused(outcome: Result<Value>, status: u16, advice: &str) {
    let said = format!("{:#}", outcome.expect_err("it should have been refused"));
    assert!(said.contains(&format!("HTTP {status}")) && said.contains(advice), "{said}");
}

/// Creates a role that has no rights, and logs in as that.
fn new_role(cluster: &Cluster, name: &str) -> Result<Sql> {
    cluster
        .administrator("store-1")?
        .run(&format!("CREATE ROLE {name} LOGIN PASSWORD '{name}'"))?;
    log_in(cluster, name)
}

fn log_in(cluster: &Cluster, name: &str) -> Result<Sql> {
    Sql::connect(&format!("{} user={name} password={name}", cluster.connection_string()))
}

fn wait_for_status(cluster: &Cluster, words: &str) -> Result<()> {
    wait_for(&format!("the status to say {words:?}"), || {
        let problems = cluster.status()?["problems"].to_string();
        ensure!(problems.contains(words), "{problems}");
        Ok(())
    })
}
