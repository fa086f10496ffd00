//! `pg_resetwal`, and the wraparound of 32-bit transaction ids, which that brings within reach.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, Sql, wait_for};

use super::{assert_fails, create_index, with_items};
use crate::command_line::printed;

const EPOCH: u64 = 3;
const XIDS_BEFORE_WRAPAROUND: u32 = 50;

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
    let programs = sql.value("SELECT setting FROM pg_config WHERE name = 'BINDIR'")?;
    cluster.kill("store-1")?;

    let data = cluster.process("store-1")?.dir.join("data");
    let owner = fs::metadata(&data)?;
    fs::remove_file(data.join("postmaster.pid"))?;
    let next_xid = (u32::MAX - XIDS_BEFORE_WRAPAROUND).to_string();
    let mut reset = Command::new(Path::new(&programs).join("pg_resetwal"));
    reset.args(["-f", "-e", &EPOCH.to_string(), "-x", &next_xid, "-u", &next_xid, "."]);
    printed(reset.current_dir(&data).uid(owner.uid()).gid(owner.gid()).output()?)?;
    let last_of_commit_log = data.join("pg_xact/0FFF");
    File::create(&last_of_commit_log)?.set_len(256 << 10)?;
    chown(last_of_commit_log, Some(owner.uid()), Some(owner.gid()))?;
    cluster.restart("store-1")
}

fn total(sql: &mut Sql) -> Result<serde_json::Value> {
    Ok(sql.checked_search("items", "{}")?["hits"]["total"]["value"].clone())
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
