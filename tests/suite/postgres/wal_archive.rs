//! A standby that gets some of its WAL from an archive, or replays it while its worker is away.

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use snapdex_tests::{Cluster, Sql};

use super::failover::{expect_only_count, promote, with_standbys};
use super::hot_standby::{count, worker};
use super::repair::await_replay;
use super::wait_until;

fn stop_streaming(standby: &mut Sql) -> Result<()> {
    standby.run("ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'")?;
    standby.run("ALTER SYSTEM SET primary_conninfo = ''")?;
    standby.run("SELECT pg_reload_conf()")?;
    wait_until(standby, "SELECT count(*) = 0 FROM pg_stat_wal_receiver")
}

/// Has a primary finish its segment, and the standby restore that and any history of timelines.
fn archive_segment(cluster: &Cluster, primary: &str, standby: &mut Sql) -> Result<()> {
    let segment = cluster.sql_on(primary)?.value("SELECT pg_walfile_name(pg_switch_wal())")?;
    let archive = cluster.process(primary)?.dir.join("data/pg_wal");
    let restore =
        format!("case %f in {segment}|*.history) cp {}/%f %p;; *) false;; esac", archive.display());
    standby.run(&format!("ALTER SYSTEM SET restore_command = '{restore}'"))?;
    standby.run("SELECT pg_reload_conf()").map(drop)
}

#[test]
fn a_report_outlasts_a_failover_that_its_standby_follows_through_the_archive() -> Result<()> {
    let (cluster, mut primary) = with_standbys(2)?;
    let [mut standby, mut report] = [cluster.sql_on("store-3")?, cluster.sql_on("store-3")?];
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    assert_eq!(count(&mut report)?, 100);
    // Replay will wait for this reader, while it is still on the old timeline.
    let mut reader = cluster.sql_on("store-3")?;
    reader.run("BEGIN; TABLE other")?;
    standby.run("ALTER SYSTEM SET max_standby_archive_delay = -1")?;
    stop_streaming(&mut standby)?;

    primary.run("DELETE FROM items WHERE id <= 40")?;
    primary.run("BEGIN; LOCK other; INSERT INTO other VALUES (1); COMMIT")?;
    await_replay(&mut primary, &mut cluster.sql_on("store-2")?)?;
    cluster.kill("store-1")?;
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id = 100")?;
    archive_segment(&cluster, "store-2", &mut standby)?;
    wait_until(&mut standby, "SELECT count(*) = 60 FROM items")?;
    // The worker reads all that has been replayed before it answers, or refuses.
    _ = count(&mut standby);
    reader.run("COMMIT")?;
    wait_until(&mut standby, "SELECT count(*) = 59 FROM items")?;
    assert_eq!(count(&mut report)?, 100);
    Ok(())
}

#[test]
fn a_segment_that_replaces_the_streamed_one_is_read_and_ends_no_report() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    let [mut standby, mut report] = [cluster.sql_on("store-2")?, cluster.sql_on("store-2")?];
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    assert_eq!(count(&mut report)?, 100);
    stop_streaming(&mut standby)?;

    primary.run("DELETE FROM items WHERE id <= 40")?;
    archive_segment(&cluster, "store-1", &mut standby)?;
    wait_until(&mut standby, "SELECT count(*) = 60 FROM items")?;
    assert_eq!(count(&mut standby)?, 60);
    assert_eq!(count(&mut report)?, 100);
    Ok(())
}

#[test]
fn a_prepared_transaction_that_the_worker_never_read_costs_no_rebuild() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    let cluster = cluster.forbidding_rebuilds();
    let mut standby = cluster.sql_on("store-2")?;
    // The worker saves a checkpoint of the feed at each of PostgreSQL's.
    primary.run("CHECKPOINT")?;
    await_replay(&mut primary, &mut standby)?;
    count(&mut standby)?;
    // It looks at its signals before it reads again, and the next starts only after a second.
    let ended = worker(&cluster)?;
    standby.run("SELECT pg_wal_replay_pause()")?;
    primary.run("BEGIN; DELETE FROM items WHERE id <= 40; PREPARE TRANSACTION 'open'")?;
    let end = primary.value("SELECT pg_current_wal_flush_lsn()")?;
    wait_until(&mut standby, &format!("SELECT pg_last_wal_receive_lsn() >= '{end}'"))?;
    cluster.kill("store-1")?;
    kill(ended, Signal::SIGTERM)?;
    promote(&cluster, "store-2")?.run("COMMIT PREPARED 'open'")?;
    expect_only_count(&cluster, 60)
}
