//! A standby that gets some of its WAL from an archive, or replays it while its worker is away.

use anyhow::Result;
use nix::sys::signal::{Signal, kill};

use super::failover::{expect_only_count, promote, with_standbys};
use super::hot_standby::{count, worker};
use super::repair::await_replay;
use super::wait_until;

#[test]
fn a_segment_that_replaces_the_streamed_one_is_read_and_ends_no_report() -> Result<()> {
    let (cluster, mut primary) = with_standbys(1)?;
    let [mut standby, mut report] = [cluster.sql_on("store-2")?, cluster.sql_on("store-2")?];
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    assert_eq!(count(&mut report)?, 100);
    standby.run("ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'")?;
    standby.run("ALTER SYSTEM SET primary_conninfo = ''")?;
    standby.run("SELECT pg_reload_conf()")?;
    wait_until(&mut standby, "SELECT count(*) = 0 FROM pg_stat_wal_receiver")?;

    primary.run("DELETE FROM items WHERE id <= 40")?;
    let segment = primary.value("SELECT pg_walfile_name(pg_switch_wal())")?;
    let archive = cluster.process("store-1")?.dir.join("data/pg_wal");
    let restore = format!("test %f = {segment} && cp {}/%f %p", archive.display());
    standby.run(&format!("ALTER SYSTEM SET restore_command = '{restore}'"))?;
    standby.run("SELECT pg_reload_conf()")?;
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
