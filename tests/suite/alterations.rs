//! `snapdex.alter_index`, with the extension and with the connector.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql, wait_for};

use crate::managed::definitions::{dump, restore};
use crate::postgres::assert_fails;

const INDEX: &str = r#"{"settings": {"index": {"number_of_shards": 2, "number_of_replicas": 0}},
    "aliases": {"old": {}}, "mappings": {"properties": {"title": {"type": "text"}}}}"#;

fn alter(body: &str) -> String {
    format!("SELECT snapdex.alter_index('items', '{body}')")
}

fn await_index(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    if cluster.connector().is_some() {
        sql.run("SELECT snapdex.wait_for_index('items')")?;
    }
    Ok(())
}

/// How many rows a name has, at a pin or afresh, unless there is no such name.
fn count(cluster: &Cluster, name: &str, pin: Option<&Value>) -> Result<Option<u64>> {
    let body = pin.map_or(json!({}), |id| json!({"pit": {"id": id}})).to_string();
    let response = cluster.http(0).post(&format!("/{name}/_count?timeout=50s"), &body)?;
    Ok(if response.status == 404 { None } else { response.ok()?["count"].as_u64() })
}

/// The index's generation, and how many replicas each of its shards has.
fn placement(cluster: &Cluster) -> Result<(Value, Vec<usize>)> {
    let status = cluster.status()?;
    let [index] = &status["indexes"].as_array().cloned().unwrap_or_default()[..] else {
        anyhow::bail!("there is not just one generation: {status}");
    };
    let shards = index["shards"].as_array().into_iter().flatten();
    let replicas = shards.map(|shard| shard["replicas"].as_array().map_or(0, Vec::len));
    Ok((index["generation"].clone(), replicas.collect()))
}

fn await_copies(cluster: &Cluster, copies: usize) -> Result<Value> {
    wait_for("each shard to have its copies", || {
        let (generation, found) = placement(cluster)?;
        ensure!(found == [copies; 2] && !generation.is_null(), "{found:?}");
        cluster.http(0).get("/_cluster/health?wait_for_status=green")?.ok()?;
        Ok(generation)
    })
}

fn refusals(sql: &mut Sql) {
    let synonyms = r#"{"settings": {"analysis": {"filter": {"s": {"synonyms": ["a, b"]}}}}}"#;
    for (body, advice) in [
        (
            r#"{"settings": {"number_of_shards": 3}}"#,
            "[number_of_shards]; call snapdex.rebuild_index",
        ),
        (synonyms, "[analysis.filter.s.synonyms]; call snapdex.rebuild_index"),
        (r#"{"mappings": {"collation": "C"}}"#, "[mappings]; call snapdex.rebuild_index"),
        (r#"{"settings": {"number_of_replicas": 0}}"#, "from 1; call snapdex.rebuild_index"),
        (r#"{"settings": {"number_of_replicas": 63}}"#, "from 0 to 62"),
        (r#"{"aliases": {"Shop": {}}}"#, "no capital letter"),
        (r#"{"aliases": {"a*": {}}}"#, "no capital letter"),
        (r#"{"aliases": {"mine": {"filter": {}}}}"#, "[aliases]"),
        (r#"{"alias": {}}"#, "[alias]"),
        ("[]", "JSON object"),
        ("", "the body"),
    ] {
        assert_fails(sql.run(&alter(body)), "22023", advice);
    }
}

fn check(cluster: &Cluster) -> Result<()> {
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (id int PRIMARY KEY, title text, secret text);
         INSERT INTO items SELECT n, 'lamp', 'private' FROM generate_series(1, 100) n",
    )?;
    assert_fails(sql.run(&alter("{}")), "42P01", "no such index");
    sql.run(&format!("SELECT snapdex.create_index('items', '{INDEX}')"))?;
    await_index(cluster, &mut sql)?;
    let generation = await_copies(cluster, 1)?;
    let pin = cluster.http(0).post("/items/_search/point_in_time?keep_alive=1h", "")?.ok()?;
    let pin = Some(&pin["pit_id"]);
    let mut report = cluster.sql()?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items")?;
    sql.run("DELETE FROM items WHERE id > 90")?;

    let undone = r#"{"aliases": {"undone": {}}, "settings": {"number_of_replicas": 2}}"#;
    sql.run(&format!("BEGIN; {}; ROLLBACK", alter(undone)))?;
    sql.run(&format!("BEGIN; {}", alter(r#"{"aliases": {"new": {}}}"#)))?;
    sql.run(r#"SELECT snapdex.alter_index('items', '{"settings": {"index.number_of_replicas": 1}}'::jsonb)"#)?;
    assert_eq!([count(cluster, "old", None)?, count(cluster, "new", None)?], [Some(90), None]);
    sql.run("COMMIT")?;
    assert_eq!([count(cluster, "old", None)?, count(cluster, "new", None)?], [None, Some(90)]);
    assert_eq!(count(cluster, "undone", None)?, None);
    sql.run("DELETE FROM items WHERE id > 80")?;
    await_index(cluster, &mut sql)?;
    assert_eq!(await_copies(cluster, 2)?, generation);
    assert_eq!([count(cluster, "old", pin)?, count(cluster, "new", pin)?], [Some(100), None]);
    assert_eq!(report.value("SELECT count(*) FROM snapdex.hits('items', '{}')")?, "100");
    report.run("COMMIT")?;

    refusals(&mut sql);
    sql.run("CREATE ROLE clerk; GRANT clerk TO current_user; GRANT SELECT ON items TO clerk")?;
    assert_fails(sql.run(&format!("SET ROLE clerk; {}", alter("{}"))), "42501", "must be owner");

    // Other DDL finds the index as it should be, and a restart of the database's side keeps it.
    sql.run("ALTER TABLE items ADD note text")?;
    sql.run(&alter(r#"{"settings": {"number_of_replicas": 2}}"#))?;
    let store = cluster.connector().unwrap_or(cluster.stores()[0]).name.clone();
    cluster.kill(&store)?;
    cluster.restart(&store)?;
    assert_eq!(await_copies(cluster, 3)?, generation);
    let mut sql = wait_for("the database", || cluster.sql())?;
    wait_for("a search", || count(cluster, "new", None))?;
    cluster.verify("items")?;

    // A rebuild keeps what was altered, and an alteration does not take the place of one.
    sql.run(&format!("BEGIN; SELECT snapdex.rebuild_index('items'); {}; COMMIT", alter("{}")))?;
    await_index(cluster, &mut sql)?;
    wait_for("the new generation", || {
        ensure!(placement(cluster)?.0 != generation);
        Ok(())
    })?;
    await_copies(cluster, 3)?;
    let found = cluster.http(0).get("/new/_search?timeout=50s")?.ok()?;
    assert_eq!(found["hits"]["total"]["value"], 80);
    assert!(!found.to_string().contains("private"), "{found}");
    Ok(())
}

#[test]
fn the_extension_changes_aliases_and_adds_replicas_without_a_rebuild() -> Result<()> {
    check(&Cluster::options().postgres().start()?)
}

#[test]
fn so_does_the_connector() -> Result<()> {
    let cluster = Cluster::options().managed().start()?;
    check(&cluster)?;

    // An alteration is in a dump, even before the connector has seen it.
    cluster.kill("connector-1")?;
    cluster.sql()?.run(&alter(r#"{"aliases": {"restored": {}}}"#))?;
    dump(&cluster)?;
    cluster.restart("connector-1")?;
    await_index(&cluster, &mut cluster.sql()?)?;
    restore(&cluster)?;
    await_index(&cluster, &mut cluster.sql()?)?;
    assert_eq!(wait_for("a search", || count(&cluster, "restored", None))?, Some(80));
    assert_eq!(count(&cluster, "new", None)?, None);
    await_copies(&cluster, 3).map(drop)
}
