//! `REINDEX CONCURRENTLY` of a TOAST index, beside the snapshots that it does not wait for.

use std::thread;

use anyhow::Result;
use snapdex_tests::{Cluster, Sql};

use super::{create_index, wait_until, with_items};

/// Gives every row a new name of several chunks.
fn rewrite(sql: &mut Sql, table: &str) -> Result<()> {
    let name =
        "SELECT string_agg(md5((random() + n + id)::text), ' ') FROM generate_series(1, 300) n";
    sql.run(&format!("UPDATE {table} SET name = ({name})")).map(drop)
}

fn digest(sql: &mut Sql, table: &str) -> Result<String> {
    sql.value(&format!("SELECT md5(string_agg(name, '' ORDER BY id)) FROM {table}"))
}

fn import(cluster: &Cluster, token: &str) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    sql.run(&format!("SET TRANSACTION SNAPSHOT '{token}'"))?;
    Ok(sql)
}

fn toast_table(sql: &mut Sql, table: &str) -> Result<String> {
    sql.value(&format!("SELECT reltoastrelid::regclass FROM pg_class WHERE relname = '{table}'"))
}

#[test]
fn a_pin_keeps_its_long_values_through_every_form_of_the_command() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    create_index(&mut sql)?;
    sql.run(
        "CREATE TABLE unindexed (LIKE items) PARTITION BY LIST (id);
         CREATE TABLE part PARTITION OF unindexed DEFAULT;
         CREATE INDEX ON unindexed (id);
         INSERT INTO unindexed TABLE items",
    )?;
    let toast = toast_table(&mut sql, "items")?;
    for (table, command) in [
        ("items", "TABLE CONCURRENTLY items"),
        ("items", &format!("TABLE CONCURRENTLY {toast}")),
        ("items", &format!("INDEX CONCURRENTLY {toast}_index")),
        ("unindexed", "TABLE CONCURRENTLY unindexed"),
        ("unindexed", "(CONCURRENTLY) SCHEMA public"),
        ("items", "DATABASE CONCURRENTLY postgres"),
    ] {
        rewrite(&mut sql, table)?;
        let before = digest(&mut sql, table)?;
        let pin = cluster.http(0).pin("items")?;
        rewrite(&mut sql, table)?;
        sql.run(&format!("REINDEX {command}"))?;
        for next in ["SELECT".into(), format!("VACUUM FULL {table}")] {
            sql.run(&next)?;
            let mut importer = import(&cluster, &pin)?;
            assert_eq!(digest(&mut importer, table)?, before, "{command}, {next}");
            importer.run("COMMIT")?;
        }
    }
    cluster.verify("items")
}

#[test]
fn a_pin_does_not_make_vacuum_full_fail_in_another_database() -> Result<()> {
    let (cluster, mut sql) = with_items(1)?;
    create_index(&mut sql)?;
    sql.run("CREATE DATABASE other")?;
    let mut other = Sql::connect(&format!("{} dbname=other", cluster.connection_string()))?;
    other.run("CREATE TABLE notes AS SELECT 1 AS id, '' AS name")?;
    rewrite(&mut other, "notes")?;
    cluster.http(0).pin("items")?;
    rewrite(&mut other, "notes")?;
    other.run("REINDEX TABLE CONCURRENTLY notes")?;
    other.run("VACUUM FULL notes").map(drop)
}

/// The command waits for the token's transaction, but not for one that imports it meanwhile. The
/// chunks that are deleted during the wait have their entries already.
#[test]
fn snapshots_that_are_opened_during_the_command_keep_their_long_values() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    create_index(&mut sql)?;
    rewrite(&mut sql, "items")?;
    let at_token = digest(&mut sql, "items")?;
    let mut exporter = cluster.sql()?;
    exporter.run("BEGIN ISOLATION LEVEL READ COMMITTED")?;
    let exporter_pid = exporter.value("SELECT pg_backend_pid()")?;
    let token = exporter.value("SELECT snapdex.snapshot()")?;
    rewrite(&mut sql, "items")?;

    let toast = toast_table(&mut sql, "items")?;
    let mut reindexer = cluster.sql()?;
    let pid = reindexer.value("SELECT pg_backend_pid()")?;
    let reindex =
        thread::spawn(move || reindexer.run(&format!("REINDEX INDEX CONCURRENTLY {toast}_index")));
    wait_until(&mut sql, &format!("SELECT {exporter_pid} = ANY (pg_blocking_pids({pid}))"))?;
    let mut importer = import(&cluster, &token)?;
    let at_pin = digest(&mut sql, "items")?;
    let pin = cluster.http(0).pin("items")?;
    rewrite(&mut sql, "items")?;
    exporter.run("COMMIT")?;
    reindex.join().expect("the reindexer panicked")?;

    assert_eq!(digest(&mut importer, "items")?, at_token);
    assert_eq!(digest(&mut import(&cluster, &pin)?, "items")?, at_pin);
    Ok(())
}
