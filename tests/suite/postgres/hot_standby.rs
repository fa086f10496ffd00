//! Searches in SQL on a hot standby are exact for that standby's snapshot.

use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use snapdex_tests::{Cluster, Sql, wait_for};

use super::failover::{expect_only_count, promote, wait_for_standbys, with_standbys};
use super::repair::{await_replay, disconnect};
use super::{assert_fails, wait_until};

pub(super) fn count(sql: &mut Sql) -> Result<u64> {
    let answer = sql.checked_search("items", r#"{"size": 200}"#)?;
    Ok(serde_json::from_value(answer["hits"]["total"]["value"].clone())?)
}

#[test]
fn it_keeps_its_snapshots_while_the_primary_goes_on_and_cleans_up() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    let [mut standby, mut report] = [cluster.sql_on("store-2")?, cluster.sql_on("store-2")?];
    // Its subtransactions overflow the standby's snapshots.
    let mut open = cluster.sql_on("store-1")?;
    open.run("BEGIN")?;
    for id in 1..=70 {
        open.run(&format!("SAVEPOINT s; DELETE FROM items WHERE id = {id}"))?;
    }
    primary.run("DELETE FROM items WHERE id = 100")?;
    await_replay(&mut primary, &mut standby)?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")?;
    // This keeps the primary from pruning the report's rows, as hot_standby_feedback would.
    let mut holder = cluster.sql_on("store-1")?;
    holder.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT snapdex.search('items', '{}')")?;
    open.run("COMMIT")?;
    await_replay(&mut primary, &mut standby)?;
    assert_eq!((count(&mut standby)?, count(&mut report)?), (29, 99));

    standby.run("SELECT pg_wal_replay_pause()")?;
    wait_until(&mut standby, "SELECT pg_get_wal_replay_pause_state() = 'paused'")?;
    holder.run("COMMIT")?;
    primary.run("DELETE FROM items")?;
    assert!(cluster.command(&["cleanup"])?.status.success());
    assert_eq!((count(&mut standby)?, count(&mut report)?), (29, 99));

    report.run("COMMIT; SELECT pg_wal_replay_resume()")?;
    primary.run("TRUNCATE items; INSERT INTO items VALUES (1)")?;
    await_replay(&mut primary, &mut standby)?;
    assert_eq!(count(&mut standby)?, 1);
    assert_fails(standby.run("SELECT snapdex.snapshot()"), "0A000", "primary");
    primary.run("SELECT snapdex.drop_index('items')")?;
    await_replay(&mut primary, &mut standby)?;
    assert_fails(standby.search("items", "{}"), "42P01", "");
    Ok(())
}

/// The worker of the standby `store-2`.
pub(super) fn worker(cluster: &Cluster) -> Result<Pid> {
    let postmaster = cluster.process("store-2")?.pid()?;
    let children = fs::read_to_string(format!("/proc/{postmaster}/task/{postmaster}/children"))?;
    let is_worker = |pid: &&str| {
        fs::read_to_string(format!("/proc/{pid}/cmdline"))
            .is_ok_and(|it| it.contains("snapdex standby"))
    };
    let pid = children.split_whitespace().find(is_worker).context("there is no worker")?;
    Ok(Pid::from_raw(pid.parse()?))
}

#[test]
fn a_report_that_has_searched_outlasts_restarts_of_the_worker() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    let [mut standby, mut report] = [cluster.sql_on("store-2")?, cluster.sql_on("store-2")?];
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    assert_eq!(count(&mut report)?, 100);
    for rows in [101, 102] {
        primary.run(&format!("INSERT INTO items VALUES ({rows})"))?;
        await_replay(&mut primary, &mut standby)?;
        let ended = worker(&cluster)?;
        kill(ended, Signal::SIGTERM)?;
        wait_for("the next worker to answer", || {
            ensure!(worker(&cluster)? != ended && count(&mut standby)? == rows);
            Ok(())
        })?;
        assert!(cluster.command(&["cleanup"])?.status.success());
    }
    assert_eq!(count(&mut report)?, 100);
    Ok(())
}

#[test]
fn it_is_exact_under_writes_before_and_after_another_standby_is_promoted() -> Result<()> {
    let (cluster, _) = with_standbys(2)?;
    let mut standby = cluster.sql_on("store-3")?;
    let write = |primary: &str, lane: u64| -> Result<()> {
        let mut sql = cluster.sql_on(primary)?;
        sql.run("SET snapdex.timeout = '100s'")?;
        (0..100).try_for_each(|price| {
            sql.run(&format!("UPDATE items SET price = {price} WHERE id % 4 = {lane}")).map(drop)
        })
    };
    let mut search_while_writing = |primary: &str| {
        await_replay(&mut cluster.sql_on(primary)?, &mut standby)?;
        thread::scope(|scope| {
            let writers = [0, 1, 2, 3].map(|lane| scope.spawn(move || write(primary, lane)));
            while !writers.iter().all(|writer| writer.is_finished()) {
                assert_eq!(count(&mut standby)?, 100);
            }
            writers.into_iter().try_for_each(|writer| writer.join().expect("a writer panicked"))
        })
    };
    search_while_writing("store-1")?;
    // A clean shutdown leaves both standbys with the same WAL.
    cluster.terminate("store-1")?;
    promote(&cluster, "store-2")?;
    wait_for_standbys(&cluster, 1)?;
    search_while_writing("store-2")
}

#[test]
fn cleanup_keeps_a_snapshot_that_is_imported_there() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    let [mut exporter, mut importer] = [cluster.sql_on("store-2")?, cluster.sql_on("store-2")?];
    exporter.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let snapshot = exporter.value("SELECT pg_export_snapshot()")?;
    count(&mut exporter)?;
    let mut delete_and_clean_up = |rows: u64| {
        primary.run(&format!("DELETE FROM items WHERE id <= {rows}"))?;
        await_replay(&mut primary, &mut cluster.sql_on("store-2")?)?;
        ensure!(cluster.command(&["cleanup"])?.status.success());
        Ok(())
    };
    delete_and_clean_up(10)?;
    importer.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    importer.run(&format!("SET TRANSACTION SNAPSHOT '{snapshot}'"))?;
    exporter.run("COMMIT")?;
    delete_and_clean_up(20)?;
    assert_eq!(count(&mut importer)?, 100);
    Ok(())
}

#[test]
fn the_standby_of_a_deposed_primary_is_not_told_to_rebuild() -> Result<()> {
    let (cluster, mut old) = with_standbys(2)?;
    disconnect(&cluster, &mut old, "store-2")?;
    old.run("DELETE FROM items WHERE id = 100")?;
    disconnect(&cluster, &mut old, "store-3")?;
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id <= 40")?;
    expect_only_count(&cluster, 60)?;
    let mut standby = cluster.sql_on("store-3")?;
    wait_for("a refusal that names the cause", || {
        let refusal = standby.search("items", "{}").err().context("it is answered")?;
        ensure!(format!("{refusal:?}").contains("does not follow"), refusal);
        Ok(())
    })
}
