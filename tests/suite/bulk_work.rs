//! Builds and large transactions wait for the replicas, and nobody else waits for them.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, DiskBehavior, FaultShim, Options, Sql, TIMEOUT, wait_for};

use crate::nodes::operate;

const ROWS: u64 = 120_000;
const REBUILD: &str = "SELECT snapdex.rebuild_index('t')";

/// One node, which seals a segment for every few thousand rows.
fn small_node() -> Options {
    Cluster::options().nodes(1).stores(1).env("SNAPDEX_MEMORY", "256").env("SNAPDEX_CORES", "3")
}

/// Creates and indexes `t`, whose rows have `ids` from 0.
fn create(cluster: &Cluster, rows: u64, shards: u16) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY, price bigint, title text)")?;
    let title = "'a' || n || ' b' || n || ' c' || n || ' d' || n";
    sql.run(&format!("INSERT INTO t SELECT n, 0, {title} FROM generate_series(0, {rows}) n"))?;
    let properties = json!({"price": {"type": "long"}, "title": {"type": "text"}});
    let body =
        json!({"settings": {"number_of_shards": shards}, "mappings": {"properties": properties}});
    sql.run(&format!("SELECT snapdex.create_index('t', '{body}')"))?;
    Ok(sql)
}

/// The reports of the newest generation's replicas.
fn reports(cluster: &Cluster) -> Result<Vec<Value>> {
    let status = cluster.status()?;
    let newest = status["indexes"].as_array().and_then(|it| it.last()).context("no index")?;
    let shards = newest["shards"].as_array().into_iter().flatten();
    let replicas = shards.flat_map(|shard| shard["replicas"].as_array().into_iter().flatten());
    Ok(replicas.map(|replica| replica["report"].clone()).collect())
}

fn most_segments(cluster: &Cluster) -> Result<u64> {
    let reports = wait_for("a status", || reports(cluster))?;
    Ok(reports.iter().filter_map(|report| report["segments"].as_u64()).max().unwrap_or(0))
}

/// Runs `statement` while the node can seal nothing, until it has indexed nothing for longer than a
/// writer waits for a shard that is down. Short commits go on meanwhile.
fn run_beside_stalled_indexing(statement: &str) -> Result<()> {
    const STALL: Duration = Duration::from_secs(12);
    let machines = FaultShim::new()?;
    let cluster = machines.host(small_node()).start()?.forbidding_rebuilds();
    let mut sql = create(&cluster, ROWS, 1)?;
    machines.set_disk("node-1", DiskBehavior::SegmentsStalled)?;
    thread::scope(|scope| {
        let bulk = scope.spawn(|| cluster.sql()?.run(statement));
        let mut commit_until_stalled = || {
            let began = Instant::now();
            let (mut indexed, mut since) = (Value::Null, began);
            while since.elapsed() < STALL {
                ensure!(began.elapsed() < TIMEOUT, "the node never stopped indexing");
                sql.run("UPDATE t SET price = price + 1 WHERE id = 0")?;
                let reports = wait_for("a status", || reports(&cluster))?;
                if let Some(report) = reports.first().filter(|it| it["stream"] != indexed) {
                    (indexed, since) = (report["stream"].clone(), Instant::now());
                }
            }
            Ok(())
        };
        let committed = commit_until_stalled();
        let has_waited = !bulk.is_finished();
        machines.set_disk("node-1", DiskBehavior::Sound)?;
        committed.and(bulk.join().unwrap())?;
        ensure!(has_waited, "the bulk work has outrun the node");
        Ok(())
    })?;
    wait_for("the index to match its table", || cluster.verify("t"))
}

#[test]
fn a_node_that_indexes_nothing_for_a_while_fails_no_write() -> Result<()> {
    run_beside_stalled_indexing("UPDATE t SET price = 1 WHERE id > 0")
}

#[test]
fn a_node_that_indexes_nothing_for_a_while_fails_no_build() -> Result<()> {
    run_beside_stalled_indexing(REBUILD)
}

#[test]
fn sellers_who_never_rest_do_not_outrun_the_merges() -> Result<()> {
    const LOT: u64 = ROWS / 3;
    let cluster = small_node().env("SNAPDEX_CORES", "1").start()?.forbidding_rebuilds();
    create(&cluster, ROWS, 4)?;
    let edit = |seller: u64| {
        let mut sql = cluster.sql()?;
        let lot = format!("id > {} AND id <= {}", seller * LOT, (seller + 1) * LOT);
        let update = format!("UPDATE t SET price = price + 1 WHERE {lot}");
        (0..7).try_for_each(|_| sql.run(&update).map(drop))
    };
    let mut most = 0;
    thread::scope(|scope| {
        let sellers = [0, 1, 2].map(|seller| scope.spawn(move || edit(seller)));
        while sellers.iter().any(|seller| !seller.is_finished()) {
            most = most.max(most_segments(&cluster)?);
        }
        sellers.into_iter().try_for_each(|seller| seller.join().unwrap())
    })?;
    println!("a replica had {most} segments");
    ensure!((1..60).contains(&most), "a replica had {most} segments");
    cluster.verify("t")
}

#[test]
fn a_rebuilt_index_takes_over_only_after_its_merges() -> Result<()> {
    let cluster = small_node().start()?;
    create(&cluster, ROWS, 2)?.run(REBUILD)?;
    let segments = most_segments(&cluster)?;
    println!("a replica has {segments} segments");
    ensure!((1..=8).contains(&segments), "a replica has {segments} segments");
    Ok(())
}

#[test]
fn health_never_calls_an_index_lost_that_has_just_been_built() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = create(&cluster, 500, 3)?;
    for _ in 0..10 {
        sql.run(REBUILD)?;
        let health = cluster.http(0).get("/_cluster/health")?.text;
        ensure!(!health.contains("is lost"), "{health}");
    }
    Ok(())
}

/// A follower's checkpoint is older than the start of its leader's log about every other time. A few
/// copies may be repeated for other reasons, such as an election.
#[test]
fn a_drain_under_writes_copies_its_shards_once() -> Result<()> {
    let cluster = Cluster::options().nodes(4).stores(1).start()?.forbidding_rebuilds();
    let mut sql = create(&cluster, 200, 36)?;
    cluster.wait_for_green()?;
    let is_drained = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_drained.load(SeqCst) {
                drop(sql.run("UPDATE t SET price = price + 1"));
            }
        });
        let first_positions = wait_for("a status", || reports(&cluster));
        let drained = first_positions.and_then(|first| {
            let start = first.iter().filter_map(|it| it["position"].as_u64()).max();
            wait_for("every replica to take a checkpoint", || {
                let reports = reports(&cluster)?;
                ensure!(reports.iter().all(|it| it["durable_position"].as_u64() > start));
                Ok(())
            })?;
            wait_for("the drain", || operate(&cluster, &["drain", "node-4"]))
        });
        is_drained.store(true, SeqCst);
        drained
    })?;
    let logs = cluster.nodes().into_iter().map(|node| cluster.log(&node.name));
    let logs = logs.collect::<Result<String>>()?;
    let moves = logs.matches("is being copied to").count();
    let copies = logs.matches("has installed a peer's checkpoint").count();
    println!("{moves} moves made {copies} copies");
    ensure!((1..=moves + 2).contains(&copies), "{moves} moves made {copies} copies");
    cluster.verify("t")
}
