//! On real file systems that run full, new work is refused, and the work that frees space is not.

mod recovery;
mod refusals;
mod seeded;

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, SmallDisk, Sql, sqlstate, wait_for};

use crate::command_line::printed;

/// Any disk of up to 160 MiB has the least reserve, which is 8 MiB.
const DISK_MIB: u64 = 100;
/// With this much free a disk is low, and with the second its replicas abstain.
const LOW_MIB: u64 = 7;
const EXHAUSTED_MIB: u64 = 3;

/// About a kilobyte in a segment, and other text each time.
const NOTE: &str =
    "(SELECT string_agg(md5(random() || '.' || id || n), '') FROM generate_series(1, 32) n)";

/// Starts PostgreSQL and three nodes with small disks, and indexes the table `notes`.
fn start(rows: u64) -> Result<(Cluster, Vec<SmallDisk>, Sql)> {
    let mut cluster = Cluster::options().postgres().start()?;
    let disks = cluster.give_small_disks(DISK_MIB)?;
    let mut sql = cluster.sql()?;
    create_notes(&mut sql, rows, 1)?;
    Ok((cluster, disks, sql))
}

fn create_notes(sql: &mut Sql, rows: u64, shards: usize) -> Result<()> {
    sql.run("CREATE TABLE notes (id bigint PRIMARY KEY, note text)")?;
    sql.run(&insert(1..=rows))?;
    create_index(sql, "notes", shards, json!({"note": {"type": "keyword"}}))
}

/// Creates the view `offers`, all of whose documents repeat the 4 KB of one seller's terms.
fn create_offers(sql: &mut Sql, rows: u64, shards: usize) -> Result<()> {
    sql.run(&format!(
        "CREATE TABLE sellers (id int PRIMARY KEY, name text, terms text);
         INSERT INTO sellers SELECT 1, 'old', string_agg(md5(n::text), ' ') FROM generate_series(1, 125) n;
         CREATE TABLE items (id int PRIMARY KEY, seller int);
         INSERT INTO items SELECT n, 1 FROM generate_series(1, {rows}) n;
         CREATE VIEW offers AS SELECT i.id, s.name, s.terms FROM items i JOIN sellers s ON s.id = i.seller"
    ))?;
    let fields = json!({"name": {"type": "keyword"}, "terms": {"type": "text"}});
    create_index(sql, "offers", shards, fields)
}

fn create_index(sql: &mut Sql, name: &str, shards: usize, fields: Value) -> Result<()> {
    let body =
        json!({"settings": {"number_of_shards": shards}, "mappings": {"properties": fields}});
    sql.run(&format!("SELECT snapdex.create_index('{name}', '{body}')")).map(drop)
}

fn insert(keys: RangeInclusive<u64>) -> String {
    let (first, last) = keys.into_inner();
    format!("INSERT INTO notes SELECT id, {NOTE} FROM generate_series({first}, {last}) id")
}

/// Waits until the nodes have sealed their rows and shrunk their logs, so that their disks stay as they are.
fn settle(cluster: &Cluster) -> Result<()> {
    cluster.wait_for_green()?;
    wait_for("the logs to shrink", || {
        printed(cluster.command(&["cleanup"])?)?;
        for node in cluster.nodes().into_iter().filter(|node| node.is_alive()) {
            let logs = node.files().into_iter().filter(|it| it.starts_with(node.dir.join("log")));
            // The files are longer than their contents, and are filled with zeros.
            let contents = logs.flat_map(std::fs::read);
            let used: usize = contents.flat_map(|it| it.iter().rposition(|&byte| byte != 0)).sum();
            ensure!(used < 256 << 10, "the log of {} has {used} bytes", node.name);
        }
        Ok(())
    })
}

/// Has another program take all but this much of a node's disk. It takes a third at a time, and none while
/// a merge runs, so that it never takes what a merge has reserved.
fn squeeze(cluster: &Cluster, disks: &[SmallDisk], node: usize, free_mib: u64) -> Result<()> {
    let name = &cluster.nodes()[node].name;
    wait_for("a disk to be filled", || {
        let report = &node_status(&cluster.http(0).get("/_status")?.ok()?, name)?["disk"];
        let now_mib = disks[node].free_bytes()? >> 20;
        let is_current = report["free_bytes"].as_u64().map(|bytes| bytes >> 20) == Some(now_mib);
        ensure!(is_current && report["reserved_bytes"].as_u64().unwrap_or(0) == 0, "{report}");
        disks[node].fill_to(free_mib.max(now_mib * 2 / 3))?;
        ensure!(now_mib <= free_mib, "{now_mib} MiB were free");
        Ok(())
    })
}

fn squeeze_all(cluster: &Cluster, disks: &[SmallDisk], free_mib: &[u64]) -> Result<()> {
    std::thread::scope(|scope| {
        let start = |(node, &free)| scope.spawn(move || squeeze(cluster, disks, node, free));
        let threads = Vec::from_iter(free_mib.iter().enumerate().map(start));
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
}

fn node_status(status: &Value, name: &str) -> Result<Value> {
    let mut nodes = status["nodes"].as_array().into_iter().flatten();
    nodes.find(|it| it["name"] == name).cloned().context("no such node")
}

fn expect_no_room<T>(outcome: Result<T>) -> Result<()> {
    let error = outcome.err().context("it was not refused")?;
    let is_plain = format!("{error:#}").contains("has no disk space");
    ensure!(sqlstate(&error) == Some("53000") && is_plain, "{error:#}");
    Ok(())
}

fn wait_for_health(cluster: &Cluster, colour: &str, reason: &str) -> Result<()> {
    wait_for("health to say why", || {
        let health = cluster.http(0).get("/_cluster/health")?.ok()?;
        let says_why = health["reasons"].to_string().contains(reason);
        ensure!(health["status"] == colour && says_why, "{health}");
        Ok(())
    })
}

/// Fails if a write has ever found a disk full.
fn expect_no_failed_disk(cluster: &Cluster) -> Result<()> {
    for node in cluster.nodes() {
        let log = cluster.log(&node.name)?;
        let failure = log.lines().find(|line| line.contains("until the disk works again"));
        ensure!(failure.is_none(), "{}: {failure:?}", node.name);
    }
    Ok(())
}

/// Waits until the cluster takes a row and is green, and compares the index with its table.
fn expect_recovery(cluster: &Cluster) -> Result<()> {
    let upsert = "INSERT INTO notes VALUES (0, '') ON CONFLICT (id) DO UPDATE SET note = random()";
    wait_for("a commit", || cluster.sql()?.run(upsert))?;
    cluster.wait_for_green()?;
    cluster.verify("notes")
}
