//! PostgreSQL as the database: what cannot be told as a script in `scenarios/postgres`.

mod admission;
mod against_sql;
mod automatic_rebuilds;
mod cleanup;
mod client_output;
mod commands;
mod concurrent_index_build;
mod concurrent_reindex;
pub(crate) mod databases;
mod default_privileges;
mod definitions;
mod detached_before_upgrade;
mod dev;
pub(crate) mod dumps;
mod enrolment;
mod failover;
mod finding_tables;
mod floors;
mod health;
mod hot_standby;
mod migration_locks;
mod newer_tables;
mod old_node_disks;
mod one_primary;
mod orders;
mod other_extensions;
mod parallel_build;
mod partitions;
mod plans;
mod policy_types;
mod procedures;
mod random_ddl;
pub(crate) mod redefinitions;
mod refused_changes;
mod relay_limits;
mod relay_start;
mod renames;
mod repair;
mod row_security;
mod searches_during_failover;
mod stale_tables;
mod standby_restarts;
mod standbys_and_copies;
mod subscriber;
mod switchover;
mod tokens;
mod vacuum;
mod versions;
pub(crate) mod views;
mod waits;
mod wal;
mod wal_archive;
pub(crate) mod wraparound;

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, Sql, sqlstate, wait_for};

const BODY: &str = r#"{"settings": {"number_of_shards": 3},
    "mappings": {"properties": {"name": {"type": "text"}, "price": {"type": "long"}}}}"#;

const CATALOGUE_HANDOVER: &str = "data/pg_stat_tmp/snapdex.catalogues";

/// A cluster with the table `items`, which has this many rows and no index.
fn with_items(rows: u64) -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint)")?;
    sql.run(&format!(
        "INSERT INTO items SELECT n, md5(n::text), n FROM generate_series(1, {rows}) n"
    ))?;
    Ok((cluster, sql))
}

fn create_index(sql: &mut Sql) -> Result<()> {
    sql.run(&format!("SELECT snapdex.create_index('items', '{BODY}')")).map(drop)
}

pub(crate) fn restart_with(cluster: &Cluster, setting: &str) -> Result<()> {
    let mut sql = cluster.sql()?;
    sql.run(&format!("ALTER SYSTEM SET {setting}"))?;
    // It would first sync its files one by one, which can take minutes on a busy disk.
    sql.run("ALTER SYSTEM SET fsync = off")?;
    cluster.kill("store-1")?;
    cluster.restart("store-1")
}

/// Repeats a query until it returns true.
pub(crate) fn wait_until(sql: &mut Sql, query: &str) -> Result<()> {
    wait_for(query, || {
        ensure!(sql.value(query)? == "t", "it is false");
        Ok(())
    })
}

/// Ends the relay alone, and waits until the next one has taken the slot.
pub(crate) fn restart_relay(sql: &mut Sql) -> Result<()> {
    let slot = "FROM pg_replication_slots WHERE slot_name = 'snapdex'";
    let relay = sql.value(&format!("SELECT active_pid {slot}"))?;
    sql.run(&format!("SELECT pg_terminate_backend({relay})"))?;
    wait_until(sql, &format!("SELECT active AND active_pid <> {relay} {slot}"))
}

/// Keeps each relay from leaving its copies of the catalogues to the next, which must then read them, as
/// it must after a restart of the server.
pub(crate) fn prevent_catalogue_handover(cluster: &Cluster) -> Result<()> {
    let file = cluster.process("store-1")?.dir.join(CATALOGUE_HANDOVER);
    wait_for("a folder to be in the file's place", || {
        _ = std::fs::remove_file(&file);
        Ok(std::fs::create_dir(&file)?)
    })
}

#[track_caller]
pub(crate) fn assert_fails<T: std::fmt::Debug>(outcome: Result<T>, code: &str, advice: &str) {
    let error = outcome.expect_err("it should have been refused");
    let said = format!("{:?}", error.root_cause());
    assert!(sqlstate(&error) == Some(code) && said.contains(advice), "{said}");
}
