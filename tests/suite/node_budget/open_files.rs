//! A node may have more segments than it may have open files.

use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, wait_for};

use super::{count, create_index};

const MAX_OPEN_FILES: u16 = 160;

fn restart_with_few_files(cluster: &Cluster) -> Result<()> {
    let mut node = Command::new("prlimit");
    node.arg(format!("--nofile={MAX_OPEN_FILES}")).args(&cluster.process("node-1")?.command);
    // With no block cache, every search and every merge has to read the files.
    cluster.spawn("node-1", node.args(["--segment-memory", "0"]))?;
    cluster.wait_for_green()
}

fn start(nodes: usize, shards: u16) -> Result<Cluster> {
    let cluster = Cluster::options().nodes(nodes).stores(1).env("SNAPDEX_CORES", "2").start()?;
    cluster.kill("node-1")?;
    restart_with_few_files(&cluster)?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY, v bigint)")?;
    sql.run("INSERT INTO t SELECT n, 0 FROM generate_series(1, 4000) n")?;
    create_index(&mut sql, shards, json!({"v": {"type": "long"}}))?;
    Ok(cluster)
}

fn update_and_clean_up(cluster: &Cluster) -> Result<()> {
    cluster.sql()?.run("UPDATE t SET v = 1 WHERE id % 4 = 0")?;
    wait_for("cleanup", || {
        ensure!(cluster.command(&["cleanup"])?.status.success());
        Ok(())
    })?;
    assert_eq!(count(cluster, json!({"term": {"v": 1}}))?, 1000);
    let log = cluster.log("node-1")?;
    ensure!(!log.contains("Too many open files") && !log.contains("damaged"), "{log}");
    Ok(())
}

#[test]
fn more_segments_than_open_files_are_written_merged_and_searched() -> Result<()> {
    let cluster = start(1, MAX_OPEN_FILES + 10)?;
    update_and_clean_up(&cluster)?;
    cluster.kill("node-1")?;
    restart_with_few_files(&cluster)?;
    update_and_clean_up(&cluster)
}

/// A copy is opened in one folder, which is then renamed.
#[test]
fn segments_that_were_copied_from_a_peer_can_be_opened_again() -> Result<()> {
    let cluster = start(3, MAX_OPEN_FILES / 4)?;
    update_and_clean_up(&cluster)?;
    cluster.kill("node-1")?;
    cluster.wipe("node-1")?;
    restart_with_few_files(&cluster)?;
    ensure!(cluster.log("node-1")?.contains("installed a peer's checkpoint"));
    update_and_clean_up(&cluster)
}

#[test]
fn the_log_waits_for_a_descriptor_when_it_begins_a_file() -> Result<()> {
    let mut cluster = Cluster::options().postgres().nodes(1).start()?;
    // The log's files are small on such a disk.
    let _disks = cluster.give_small_disks(150)?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY, v text)")?;
    create_index(&mut sql, 1, json!({"v": {"type": "keyword"}}))?;
    let insert = "INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 100000) n";
    let pid = cluster.process("node-1")?.pid()?;
    let limit_files = |most: u16| {
        let arguments = [format!("--pid={pid}"), format!("--nofile={most}:")];
        ensure!(Command::new("prlimit").args(arguments).status()?.success());
        Ok(())
    };
    limit_files(3)?;
    sql.run("SET statement_timeout = '3s'")?;
    ensure!(sql.run(insert).is_err(), "the log needed no new file");
    limit_files(1024)?;
    wait_for("a commit", || cluster.sql()?.run(insert))?;
    assert_eq!(count(&cluster, json!({"match_all": {}}))?, 100_000);
    let log = cluster.log("node-1")?;
    ensure!(!log.contains("until the disk works again"), "{log}");
    Ok(())
}
