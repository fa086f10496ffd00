//! Builds whose tables are read by parallel workers.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use snapdex_tests::{Cluster, Sql, wait_for};

use super::concurrent_index_build::{ROWS, WRITERS, write};
use super::{BODY, assert_fails, create_index, wait_until, with_items};

const WITH_WORKERS: &str =
    "SET max_parallel_maintenance_workers = 3; SET min_parallel_table_scan_size = 0";
/// Lets a view call one of PostgreSQL's volatile functions.
const AS_IMMUTABLE: &str = "IMMUTABLE STRICT PARALLEL SAFE LANGUAGE internal AS";
const WORKERS: &str = "FROM pg_stat_activity WHERE backend_type = 'parallel worker'";

#[test]
fn workers_build_partitions_under_writes_and_see_the_builders_own_changes() -> Result<()> {
    let cluster = &Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(&format!(
        "CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY RANGE (id);
         CREATE TABLE empty PARTITION OF items FOR VALUES FROM (MINVALUE) TO (-20000);
         CREATE TABLE own PARTITION OF items FOR VALUES FROM (-20000) TO (0);
         CREATE TABLE small PARTITION OF items FOR VALUES FROM (0) TO (100);
         CREATE TABLE large (price bigint, name text, id bigint NOT NULL);
         ALTER TABLE items ATTACH PARTITION large FOR VALUES FROM (100) TO (MAXVALUE);
         INSERT INTO items SELECT n, md5(n::text), n FROM generate_series(1, {ROWS}, 5) n;
         {WITH_WORKERS}"
    ))?;
    let commits = &AtomicU64::new(0);
    let is_built = &AtomicBool::new(false);
    let mut build = || {
        wait_for("a commit", || (commits.load(SeqCst) > 0).then_some(()).context("none"))?;
        create_index(&mut sql)?;
        cluster.verify("items")?;
        sql.run(
            "BEGIN ISOLATION LEVEL REPEATABLE READ;
             INSERT INTO items SELECT -n, 'own', n FROM generate_series(1, 20000) n;
             UPDATE items SET price = 0 WHERE id < 0 AND id % 3 = 0;
             SAVEPOINT a; DELETE FROM items WHERE id < 0; ROLLBACK TO a;
             DELETE FROM items WHERE id < 0 AND id % 7 = 0;
             SELECT snapdex.rebuild_index('items');
             COMMIT",
        )
    };
    thread::scope(|scope| {
        let write = |number| scope.spawn(move || write(cluster, number, commits, is_built));
        let writers = Vec::from_iter((0..WRITERS).map(write));
        let built = build();
        is_built.store(true, SeqCst);
        writers.into_iter().try_for_each(|each| each.join().unwrap()).and(built)
    })?;
    cluster.verify("items")?;

    // Workers are asked for, and none can be had.
    sql.run("SET max_parallel_workers = 0; SELECT snapdex.rebuild_index('items')")?;
    cluster.verify("items")
}

#[test]
fn a_cancel_a_killed_worker_or_a_workers_error_fails_the_build_and_nothing_else() -> Result<()> {
    let (cluster, mut builder) = with_items(60_000)?;
    builder.run(&format!(
        "CREATE FUNCTION wait_at(bigint) RETURNS void {AS_IMMUTABLE} 'pg_advisory_xact_lock_shared_int8';
         CREATE FUNCTION setting(text, bool) RETURNS text {AS_IMMUTABLE} 'show_config_by_name_missing_ok';
         CREATE FUNCTION pid() RETURNS int {AS_IMMUTABLE} 'pg_backend_pid';
         CREATE FUNCTION gate(price bigint) RETURNS bigint IMMUTABLE PARALLEL SAFE RETURN CASE
             WHEN price <= 30000 OR price % 100 <> 0 THEN price
             WHEN wait_at(price / price) IS NULL THEN NULL
             WHEN setting('test.only_pid', true) NOT IN ('', pid()::text) THEN price / 0
             ELSE price END;
         CREATE VIEW gated AS SELECT id, name, gate(price) AS price FROM items;
         {WITH_WORKERS}"
    ))?;
    let create = &format!("SELECT snapdex.create_index('gated', '{BODY}')");
    let pid = builder.value("SELECT pg_backend_pid()")?;

    let cancelled = build_held(&cluster, &mut builder, create, |sql| {
        sql.run(&format!("SELECT pg_cancel_backend({pid})")).map(drop)
    })?;
    assert_fails(cancelled, "57014", "user request");

    let kill = |sql: &mut Sql| {
        sql.run(&format!("SELECT pg_terminate_backend(min(pid)) {WORKERS}")).map(drop)
    };
    assert_fails(build_held(&cluster, &mut builder, create, kill)?, "57P01", "administrator");

    builder.run(&format!("SET test.only_pid = {pid}; BEGIN; SAVEPOINT a"))?;
    let failed = build_held(&cluster, &mut builder, create, |_| Ok(()))?;
    assert_fails(failed, "22012", "division by zero");
    builder.run(&format!("ROLLBACK TO a; RESET test.only_pid; {create}; COMMIT"))?;
    cluster.verify("gated")?;

    // No worker may call a function that is not parallel safe.
    builder.run("ALTER FUNCTION gate PARALLEL RESTRICTED")?;
    builder.run(&format!("SET test.only_pid = {pid}"))?;
    thread::scope(|scope| {
        let mut sql = cluster.sql()?;
        sql.run("SELECT pg_advisory_lock(1)")?;
        let build = scope.spawn(|| builder.run("SELECT snapdex.rebuild_index('gated')"));
        wait_for("progress in the status", || {
            let build = builds(&cluster)?.pop().context("there is no build")?;
            let is_partial = build["scanned"].as_f64().is_some_and(|it| 0.0 < it && it < 0.6);
            ensure!(is_partial && matches!(build["rows"].as_u64(), Some(1..=30_100)), "{build}");
            Ok(())
        })?;
        drop(sql);
        build.join().unwrap()
    })?;
    wait_for("no build in the status", || {
        builds(&cluster)?.is_empty().then_some(()).context("one")
    })?;
    cluster.verify("gated")
}

fn builds(cluster: &Cluster) -> Result<Vec<Value>> {
    let status = cluster.status()?;
    let indexes = status["indexes"].as_array().context("the status has no indexes")?;
    Ok(indexes.iter().map(|index| index["build"].clone()).filter(|it| !it.is_null()).collect())
}

/// Runs a build, and calls `meanwhile` when some worker waits at the gate. Returns the build's outcome
/// once all its workers have gone.
fn build_held(
    cluster: &Cluster,
    builder: &mut Sql,
    statement: &str,
    meanwhile: impl FnOnce(&mut Sql) -> Result<()>,
) -> Result<Result<()>> {
    thread::scope(|scope| {
        let mut sql = cluster.sql()?;
        sql.run("SELECT pg_advisory_lock(1)")?;
        let build = scope.spawn(|| builder.run(statement).map(drop));
        wait_until(
            &mut sql,
            &format!("SELECT count(*) > 0 {WORKERS} AND wait_event = 'advisory'"),
        )?;
        meanwhile(&mut sql)?;
        sql.run("SELECT pg_advisory_unlock(1)")?;
        let outcome = build.join().unwrap();
        wait_until(&mut sql, &format!("SELECT count(*) = 0 {WORKERS}"))?;
        Ok(outcome)
    })
}
