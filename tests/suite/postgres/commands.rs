//! The operator's commands, beside a server that is slow, is down or has unusual settings.

use std::process::{Command, Stdio};
use std::{fs, thread};

use anyhow::{Result, ensure};
use snapdex_tests::{binary, wait_for};

use super::{create_index, wait_until, with_items};
use crate::command_line::printed;
use crate::nodes::operate;

const REBUILDS: &str = "FROM pg_stat_activity WHERE query LIKE 'SELECT snapdex.rebuild%'";

#[test]
fn a_change_of_keys_is_sent_once_and_waits_for_the_database() -> Result<()> {
    let (cluster, _) = with_items(0)?;
    operate(&cluster, &["keys", "create", "old", "--indexes", "items"])?;
    cluster.kill("store-1")?;
    thread::scope(|scope| {
        let making =
            scope.spawn(|| operate(&cluster, &["keys", "create", "new", "--indexes", "items"]));
        let revoking = scope.spawn(|| operate(&cluster, &["keys", "revoke", "old"]));
        wait_for("both changes", || {
            let listed = cluster.http(0).get("/_keys")?.ok()?.to_string();
            ensure!(listed.contains("new") && !listed.contains("old"));
            Ok(())
        })?;
        assert_eq!(cluster.http(0).request("DELETE", "/_keys/none?timeout=5s", "")?.status, 503);
        cluster.restart("store-1")?;
        ensure!(making.join().unwrap()?.starts_with("sdx_"));
        revoking.join().unwrap().map(drop)
    })
}

#[test]
fn a_rebuild_that_is_interrupted_changes_nothing() -> Result<()> {
    let (cluster, mut sql) = with_items(1)?;
    create_index(&mut sql)?;
    let mapping = || cluster.http(0).get("/items/_mapping")?.ok();
    let before = mapping()?;
    let mut seller = cluster.sql()?;
    seller.run("BEGIN; UPDATE items SET price = 2")?;
    let body = cluster.dir().join("body.json");
    fs::write(&body, r#"{"mappings": {"dynamic": true}}"#)?;
    let mut command = Command::new(binary());
    command.args(["rebuild", "items", "--body"]).arg(body).arg("--dir").arg(cluster.dir());
    let mut command = command.stderr(Stdio::null()).spawn()?;
    let waited = wait_until(
        &mut sql,
        &format!("SELECT count(*) = 1 {REBUILDS} AND wait_event_type = 'Lock'"),
    );
    command.kill()?;
    command.wait()?;
    waited?;
    seller.run("COMMIT")?;
    wait_until(&mut sql, &format!("SELECT count(*) = 0 {REBUILDS}"))?;
    assert_eq!(mapping()?, before);
    Ok(())
}

#[test]
fn a_rebuild_outlasts_the_databases_statement_timeout() -> Result<()> {
    let (cluster, mut sql) = with_items(1)?;
    create_index(&mut sql)?;
    let mut seller = cluster.sql()?;
    sql.run("ALTER DATABASE postgres SET statement_timeout = '3s'")?;
    seller.run("BEGIN; UPDATE items SET price = 2")?;
    thread::scope(|scope| {
        let rebuilding = scope.spawn(|| printed(cluster.command(&["rebuild", "items"])?));
        let is_late =
            format!("SELECT count(*) = 1 {REBUILDS} AND query_start < now() - '4s'::interval");
        let waited = wait_until(&mut sql, &is_late);
        seller.run("COMMIT")?;
        rebuilding.join().unwrap().and(waited)
    })
}

#[test]
fn verify_reads_all_the_digits_of_a_float() -> Result<()> {
    let (cluster, mut sql) = with_items(3)?;
    sql.run("CREATE VIEW thirds AS SELECT id, jsonb_build_object('third', price / 3::float8) AS it FROM items")?;
    sql.run("SELECT snapdex.create_index('thirds')")?;
    sql.run("ALTER DATABASE postgres SET extra_float_digits = 0")?;
    cluster.verify("thirds")
}
