//! A promotion costs no rebuild: the replicas undo the commits that the standby lacks.

use std::fs;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use snapdex_tests::{Cluster, Sql, wait_for};

use super::failover::{expect_only_count, promote, wait_for_standbys, with_standbys};
use super::{assert_fails, wait_until};

/// Makes the standby replay all that `primary` has now, and receive no more.
pub(super) fn disconnect(cluster: &Cluster, primary: &mut Sql, standby: &str) -> Result<()> {
    let mut sql = cluster.sql_on(standby)?;
    await_replay(primary, &mut sql)?;
    sql.run("ALTER SYSTEM SET primary_conninfo = ''")?;
    sql.run("SELECT pg_reload_conf()")?;
    wait_until(&mut sql, "SELECT count(*) = 0 FROM pg_stat_wal_receiver")
}

pub(super) fn await_replay(primary: &mut Sql, standby: &mut Sql) -> Result<()> {
    let end = primary.value("SELECT pg_current_wal_flush_lsn()")?;
    wait_until(standby, &format!("SELECT pg_last_wal_replay_lsn() >= '{end}'"))
}

fn wait_for_report(cluster: &Cluster, is_expected: impl Fn(&Value) -> bool) -> Result<()> {
    wait_for("the report of the failover", || {
        let report = &cluster.status()?["replication"]["last_failover"];
        ensure!(is_expected(report), "{report}");
        Ok(())
    })
}

#[test]
fn lost_commits_are_undone_and_counted_even_on_a_node_that_was_down() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    let cluster = cluster.forbidding_rebuilds();
    old.run("BEGIN; DELETE FROM items WHERE id = 100; PREPARE TRANSACTION 'doubt'")?;
    disconnect(&cluster, &mut old, "store-2")?;
    old.run("DELETE FROM items WHERE id <= 40")?;
    old.run("UPDATE items SET price = 7 WHERE id < 100")?;
    old.run("INSERT INTO items VALUES (1), (101)")?;
    expect_only_count(&cluster, 62)?;
    // This puts the lost commits in the replicas' files, and must keep the rows that they ended.
    assert!(cluster.command(&["cleanup"])?.status.success());
    cluster.kill("node-3")?;
    cluster.kill("store-1")?;

    let mut new = promote(&cluster, "store-2")?;
    new.run("COMMIT PREPARED 'doubt'")?;
    new.run("UPDATE items SET price = 1 WHERE id % 2 = 0")?;
    wait_for_report(&cluster, |it| it["lost_commits"] == 3 && it["is_complete"] == true)?;
    cluster.restart("node-3")?;
    expect_only_count(&cluster, 99)?;
    for _ in cluster.nodes() {
        new.checked_search("items", r#"{"size": 200}"#)?;
    }
    Ok(())
}

fn standby_worker(cluster: &Cluster, standby: &str) -> Result<Pid> {
    let server = fs::read_to_string(cluster.process(standby)?.dir.join("pid"))?;
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", server.trim()))?;
    let is_worker = |pid: &&str| {
        fs::read_to_string(format!("/proc/{pid}/cmdline"))
            .is_ok_and(|title| title.contains("snapdex standby"))
    };
    let pid = children.split_whitespace().find(is_worker).context("there is no worker")?;
    Ok(Pid::from_raw(pid.parse()?))
}

#[test]
fn a_transaction_prepared_while_the_standbys_worker_is_down_costs_no_rebuild() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    let cluster = cluster.forbidding_rebuilds();
    let mut standby = cluster.sql_on("store-2")?;
    // PostgreSQL waits a second before it starts another worker.
    let worker = standby_worker(&cluster, "store-2")?;
    kill(worker, Signal::SIGTERM)?;
    wait_for("the worker to end", || kill(worker, None).err().context("it is running"))?;
    old.run("BEGIN; DELETE FROM items WHERE id <= 40; PREPARE TRANSACTION 'missed'")?;
    await_replay(&mut old, &mut standby)?;
    wait_for("the next worker to follow the feed", || standby.search("items", "{}"))?;
    cluster.kill("store-1")?;

    promote(&cluster, "store-2")?.run("COMMIT PREPARED 'missed'")?;
    expect_only_count(&cluster, 60)
}

#[test]
fn a_second_failover_may_lose_more_than_the_first() -> Result<()> {
    let (cluster, mut first) = with_standbys(2)?;
    let cluster = cluster.forbidding_rebuilds();
    disconnect(&cluster, &mut first, "store-3")?;
    first.run("DELETE FROM items WHERE id <= 10")?;
    disconnect(&cluster, &mut first, "store-2")?;
    first.run("DELETE FROM items WHERE id <= 20")?;
    expect_only_count(&cluster, 80)?;
    cluster.kill("store-1")?;

    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id = 100")?;
    expect_only_count(&cluster, 89)?;
    wait_for_standbys(&cluster, 1)?;
    cluster.kill("store-2")?;
    promote(&cluster, "store-3")?.run("DELETE FROM items WHERE id = 1")?;
    expect_only_count(&cluster, 99)?;
    wait_for_report(&cluster, |it| it["lost_commits"] == 2)
}

#[test]
fn an_index_that_a_lost_commit_replaced_is_rebuilt_and_the_status_says_why() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    disconnect(&cluster, &mut old, "store-2")?;
    old.run("TRUNCATE items")?;
    wait_for("the old generation to go", || {
        ensure!(cluster.status()?["indexes"].as_array().is_some_and(|it| it.len() == 1));
        Ok(())
    })?;
    cluster.kill("store-1")?;
    promote(&cluster, "store-2")?;
    expect_only_count(&cluster, 100)?;
    wait_for_report(&cluster, |it| it["rebuild_reasons"].to_string().contains("replaced"))
}

#[test]
fn a_snapshot_from_before_the_promotion_never_sees_a_later_commit() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    let [mut reader, mut standby] = [cluster.sql_on("store-2")?, cluster.sql_on("store-2")?];
    let mut writer = cluster.sql_on("store-1")?;
    writer.run("BEGIN; DELETE FROM items WHERE id <= 40")?;
    old.run("DELETE FROM items WHERE id = 100")?;
    await_replay(&mut old, &mut standby)?;
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SET snapdex.timeout = '100s'; SELECT")?;
    writer.run("COMMIT")?;
    await_replay(&mut old, &mut standby)?;
    promote(&cluster, "store-2")?;
    assert_fails(reader.search("items", "{}"), "72000", "");
    Ok(())
}

/// The shards have the writer's change, so only the map could tell it that it has been deposed.
#[test]
fn a_primary_with_a_standby_commits_only_if_the_map_confirms_its_epoch() -> Result<()> {
    let (cluster, mut sql) = with_standbys(1)?;
    sql.run("SET snapdex.timeout = '100s'; BEGIN; DELETE FROM items WHERE id = 1")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 99);
    cluster.sql_on("store-1")?.run("UPDATE items SET price = 1 WHERE id > 1")?;
    cluster.nodes().iter().try_for_each(|node| cluster.pause(&node.name))?;
    sql.run("SET snapdex.timeout = '500ms'")?;
    assert_fails(sql.run("COMMIT"), "57014", "");
    Ok(())
}

#[test]
fn lost_commits_to_an_index_that_only_the_old_primary_had_are_counted() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    disconnect(&cluster, &mut old, "store-2")?;
    old.run("SELECT snapdex.rebuild_index('items')")?;
    (1..=3).try_for_each(|id| old.run(&format!("DELETE FROM items WHERE id = {id}")).map(drop))?;
    expect_only_count(&cluster, 97)?;
    cluster.kill("store-1")?;
    promote(&cluster, "store-2")?;
    wait_for_report(&cluster, |it| it["lost_commits"] == 3)
}
