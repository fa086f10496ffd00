//! A standby that is restarted, or has crashed, loses neither its indexes nor its exactness.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, FaultShim, wait_for};

use super::failover::{expect_only_count, fill, promote, with_standbys};
use super::hot_standby::count;
use super::repair::await_replay;
use super::{assert_fails, restart_relay, wait_until};

const PREPARE: &str = "BEGIN; DELETE FROM items WHERE id <= 40; PREPARE TRANSACTION 'open'";

#[test]
fn a_restart_while_the_primary_is_down_costs_no_rebuild() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    let cluster = cluster.forbidding_rebuilds();
    for _ in 0..3 {
        primary.run("INSERT INTO other VALUES (1); SELECT pg_switch_wal()")?;
    }
    drop(primary);
    cluster.terminate("store-1")?;
    let mut standby = cluster.sql_on("store-2")?;
    wait_until(&mut standby, "SELECT pg_last_wal_replay_lsn() >= pg_last_wal_receive_lsn()")?;
    // The worker reads all that has been replayed before it answers.
    assert_eq!(count(&mut standby)?, 100);
    drop(standby);
    cluster.terminate("store-2").and_then(|()| cluster.restart("store-2"))?;
    promote(&cluster, "store-2")?;
    expect_only_count(&cluster, 100)
}

/// The standby has the files that a base backup would have, had it copied them before the `PREPARE`.
#[test]
fn a_transaction_that_was_prepared_during_the_backup_costs_no_rebuild() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    primary.run(PREPARE)?;
    await_replay(&mut primary, &mut cluster.sql_on("store-2")?)?;
    cluster.kill("store-2")?;
    let own = cluster.process("store-2")?.dir.join("data/snapdex");
    fs::remove_dir_all(own.join("prepared")).and_then(|()| fs::create_dir(own.join("prepared")))?;
    fs::remove_file(own.join("feed-4"))?;
    expect_commit_without_rebuild(cluster)
}

#[test]
fn a_prepared_transaction_costs_no_rebuild_after_the_standbys_power_cut() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().postgres().standbys(1)).start()?;
    machines.watch("store-2")?;
    let mut primary = fill(&cluster, 1)?;
    primary.run(PREPARE)?;
    let mut standby = cluster.sql_on("store-2")?;
    primary.run("CHECKPOINT")?;
    await_replay(&mut primary, &mut standby)?;
    count(&mut standby)?;
    standby.run("CHECKPOINT")?;
    cluster.kill("store-2")?;
    machines.cut_power(cluster.process("store-2")?, 0.0)?;
    expect_commit_without_rebuild(cluster)
}

fn expect_commit_without_rebuild(cluster: Cluster) -> Result<()> {
    let cluster = cluster.forbidding_rebuilds();
    cluster.restart("store-2")?;
    wait_for("the standby to answer", || count(&mut cluster.sql_on("store-2")?))?;
    cluster.kill("store-1")?;
    promote(&cluster, "store-2")?.run("COMMIT PREPARED 'open'")?;
    expect_only_count(&cluster, 60)
}

/// Its tables could be from a later snapshot of the disk than its WAL.
#[test]
fn after_a_crash_searches_are_refused_at_once_until_it_has_caught_up() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    cluster.sql_on("store-2")?.run("ALTER SYSTEM SET recovery_min_apply_delay = '1h'")?;
    cluster.kill("store-2")?;
    primary.run("DELETE FROM items WHERE id <= 40")?;
    cluster.restart("store-2")?;
    let mut standby = cluster.sql_on("store-2")?;
    wait_for("a refusal that holds no replay up", || {
        let began = Instant::now();
        assert_fails(standby.search("items", "{}"), "57014", "catch up");
        ensure!(began.elapsed() < Duration::from_secs(1));
        Ok(())
    })?;
    standby.run("ALTER SYSTEM RESET recovery_min_apply_delay")?;
    standby.run("SELECT pg_reload_conf()")?;
    assert_eq!(wait_for("an answer", || count(&mut standby))?, 60);
    Ok(())
}

#[test]
fn a_transaction_that_spans_the_restart_makes_no_new_snapshot_too_old() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    let mut batch = cluster.sql_on("store-1")?;
    batch.run("BEGIN; INSERT INTO other VALUES (1)")?;
    primary.run("DELETE FROM items WHERE id <= 40")?;
    primary.run("CHECKPOINT")?;
    await_replay(&mut primary, &mut cluster.sql_on("store-2")?)?;
    cluster.terminate("store-2").and_then(|()| cluster.restart("store-2"))?;
    let [mut standby, mut report] = [cluster.sql_on("store-2")?, cluster.sql_on("store-2")?];
    wait_for("an answer", || count(&mut standby))?;

    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")?;
    batch.run("COMMIT")?;
    await_replay(&mut primary, &mut standby)?;
    assert_eq!(count(&mut report)?, 60);
    Ok(())
}

#[test]
fn nor_do_the_savepoints_of_one_that_spans_a_restart_of_the_relay() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    let mut writers = [cluster.sql_on("store-1")?, cluster.sql_on("store-1")?];
    for writer in &mut writers {
        writer.run("BEGIN; SAVEPOINT a; INSERT INTO other VALUES (1)")?;
    }
    writers[1].run("PREPARE TRANSACTION 'open'")?;
    primary.run("DELETE FROM items WHERE id = 100")?;
    restart_relay(&mut primary)?;
    primary.run("DELETE FROM items WHERE id = 99")?;
    let mut report = cluster.sql_on("store-2")?;
    let mut standby = cluster.sql_on("store-2")?;
    await_replay(&mut primary, &mut standby)?;
    assert_eq!(wait_for("the standby to answer", || count(&mut standby))?, 98);

    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    writers[0].run("COMMIT")?;
    writers[1].run("COMMIT PREPARED 'open'")?;
    await_replay(&mut primary, &mut standby)?;
    assert_eq!(count(&mut report)?, 98);
    Ok(())
}

#[test]
fn a_report_sees_no_later_commit_that_is_replayed_together_with_a_relays_start() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    let mut writer = cluster.sql_on("store-1")?;
    writer.run("BEGIN; DELETE FROM items WHERE id <= 40")?;
    primary.run("DELETE FROM items WHERE id = 100")?;
    let mut report = cluster.sql_on("store-2")?;
    let mut standby = cluster.sql_on("store-2")?;
    await_replay(&mut primary, &mut standby)?;
    assert_eq!(wait_for("the standby to answer", || count(&mut standby))?, 99);
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;

    standby.run("SELECT pg_wal_replay_pause()")?;
    wait_until(&mut standby, "SELECT pg_get_wal_replay_pause_state() = 'paused'")?;
    writer.run("COMMIT")?;
    restart_relay(&mut primary)?;
    wait_for("the new relay to answer", || count(&mut primary))?;
    standby.run("SELECT pg_wal_replay_resume()")?;
    await_replay(&mut primary, &mut standby)?;
    assert_eq!(wait_for("the standby to answer", || count(&mut standby))?, 59);
    assert_fails(report.search("items", "{}"), "72000", "too old");
    Ok(())
}

#[test]
fn without_hot_standby_it_keeps_the_files_of_just_the_open_prepared_transactions() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    cluster.sql_on("store-2")?.run("ALTER SYSTEM SET hot_standby = off")?;
    cluster.terminate("store-2").and_then(|()| cluster.restart("store-2"))?;
    primary.run("BEGIN; DELETE FROM items WHERE id = 100; PREPARE TRANSACTION 'ended'")?;
    primary.run(PREPARE)?;
    let folder = cluster.process("store-2")?.dir.join("data/snapdex/prepared");
    wait_for("both files", || {
        ensure!(fs::read_dir(&folder)?.count() == 2);
        Ok(())
    })?;
    primary.run("COMMIT PREPARED 'ended'")?;
    wait_for("one to be deleted", || {
        primary.run("CHECKPOINT")?;
        ensure!(fs::read_dir(&folder)?.count() == 1);
        Ok(())
    })
}
