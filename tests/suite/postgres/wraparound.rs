//! `pg_resetwal`, and the wraparound of 32-bit transaction ids, which that brings within reach.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, Sql, wait_for};

use super::{assert_fails, create_index, restart_relay, with_items};
use crate::command_line::printed;

const EPOCH: u64 = 3;
const XIDS_BEFORE_WRAPAROUND: u32 = 50;
const PROGRAMS: &str = "SELECT setting FROM pg_config WHERE name = 'BINDIR'";

/// Resets the WAL of a server that has been killed.
fn pg_resetwal(programs: &str, data: &Path, options: &[&str]) -> Result<()> {
    let owner = fs::metadata(data)?;
    fs::remove_file(data.join("postmaster.pid"))?;
    let mut reset = Command::new(Path::new(programs).join("pg_resetwal"));
    reset.args(options).args(["-f", "."]);
    printed(reset.current_dir(data).uid(owner.uid()).gid(owner.gid()).output()?).map(drop)
}

/// Discards the WAL, and starts the server again shortly before a wraparound.
pub(crate) fn reset_wal(cluster: &Cluster, mut sql: Sql) -> Result<()> {
    // Any row that is not frozen would seem to come from the future.
    wait_for("every row to be frozen", || {
        sql.run("VACUUM FREEZE")?;
        let age = "SELECT age(datfrozenxid) FROM pg_database WHERE datname = 'postgres'";
        ensure!(sql.value(age)? == "0", "some snapshot is still open");
        Ok(())
    })?;
    sql.run("CHECKPOINT")?;
    let programs = sql.value(PROGRAMS)?;
    cluster.kill("store-1")?;

    let data = cluster.process("store-1")?.dir.join("data");
    let owner = fs::metadata(&data)?;
    let next_xid = (u32::MAX - XIDS_BEFORE_WRAPAROUND).to_string();
    pg_resetwal(&programs, &data, &["-e", &EPOCH.to_string(), "-x", &next_xid, "-u", &next_xid])?;
    let last_of_commit_log = data.join("pg_xact/0FFF");
    File::create(&last_of_commit_log)?.set_len(256 << 10)?;
    chown(last_of_commit_log, Some(owner.uid()), Some(owner.gid()))?;
    cluster.restart("store-1")
}

fn total(sql: &mut Sql) -> Result<serde_json::Value> {
    Ok(sql.checked_search("items", "{}")?["hits"]["total"]["value"].clone())
}

/// The new WAL then has the timeline and the positions at which the relay goes on reading.
#[test]
fn an_index_is_stale_if_a_reset_wal_begins_in_the_relays_segment() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let programs = sql.value(PROGRAMS)?;
    sql.run("CHECKPOINT")?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    sql.run("SELECT pg_switch_wal()")?;
    // A relay writes a checkpoint when it starts.
    restart_relay(&mut sql)?;
    assert_eq!(total(&mut sql)?, 9);
    let segment = sql.value("SELECT pg_walfile_name(pg_current_wal_insert_lsn())")?;
    cluster.kill("store-1")?;

    let data = cluster.process("store-1")?.dir.join("data");
    for file in fs::read_dir(data.join("pg_wal"))? {
        let path = file?.path();
        if path.is_file() {
            fs::remove_file(path)?;
        }
    }
    pg_resetwal(&programs, &data, &["-l", &segment])?;
    assert!(data.join("pg_wal").join(segment).exists());
    cluster.restart("store-1")?;

    // The id of the lost commit is used again.
    let mut sql = cluster.sql()?;
    (0..20).try_for_each(|_| sql.run("SELECT pg_current_xact_id()").map(drop))?;
    assert_fails(sql.search("items", "{}"), "57014", "rebuild_index");
    sql.run("SELECT snapdex.rebuild_index('items')")?;
    assert_eq!(total(&mut sql)?.to_string(), sql.value("SELECT count(*) FROM items")?);
    Ok(())
}

#[test]
fn an_index_is_stale_after_pg_resetwal_and_exact_across_a_wraparound() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("ALTER SYSTEM SET max_prepared_transactions = 1")?;
    sql.run("ALTER SYSTEM SET autovacuum = off")?;
    reset_wal(&cluster, sql)?;

    let mut sql = cluster.sql()?;
    assert_fails(sql.search("items", "{}"), "57014", "rebuild_index");
    sql.run("SELECT snapdex.rebuild_index('items')")?;

    // A prepared writer, an open writer, a reader and a token all begin in the old epoch.
    sql.run("BEGIN; DELETE FROM items WHERE id = 1; PREPARE TRANSACTION 'old'")?;
    let mut writer = cluster.sql()?;
    writer.run("BEGIN ISOLATION LEVEL READ COMMITTED; DELETE FROM items WHERE id = 2")?;
    sql.run("DELETE FROM items WHERE id = 3")?;
    let mut reader = cluster.sql()?;
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let token = reader.value("SELECT snapdex.snapshot()")?;
    let epoch = "SELECT txid_current() >> 32";
    assert_eq!(sql.value(epoch)?, EPOCH.to_string());

    for id in 1..=100 {
        sql.run(&format!("INSERT INTO items VALUES (100 + {id}, 'new', 0)"))?;
        assert_eq!(total(&mut sql)?, 9 + id);
    }
    assert_eq!(sql.value(epoch)?, (EPOCH + 1).to_string());
    assert_eq!(total(&mut writer)?, 108);
    writer.run("COMMIT")?;
    assert_eq!(total(&mut reader)?, 9);
    writer.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    writer.run(&format!("SET TRANSACTION SNAPSHOT '{token}'"))?;
    assert_eq!(total(&mut writer)?, 9);

    // The next relay reads ids of both epochs from the WAL.
    cluster.kill_child(cluster.relay_pid()?)?;
    let mut sql = cluster.sql()?;
    sql.run("COMMIT PREPARED 'old'")?;
    assert_eq!(total(&mut sql)?, 107);
    cluster.verify("items")
}
