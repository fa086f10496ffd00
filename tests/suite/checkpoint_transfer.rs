//! A replica that neither the log nor the feed can bring up to date copies a peer's files.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Sql, expect_same_answer, wait_for};

use crate::status::replicas;

const LAGGARD: &str = "node-3";
const INSTALLED: &str = "has installed a peer's checkpoint";
const FEED_GONE: &str = "needs feed that is no longer kept";

#[test]
fn a_replica_whose_log_was_cut_copies_a_peer() -> Result<()> {
    let (cluster, mut sql) = start()?;
    cluster.kill(LAGGARD)?;
    let pin = cluster.http(0).pin("t")?;
    // Each round is 10 MB, and a leader keeps 128 MiB of log for a follower that is away.
    for round in 0..16 {
        sql.run(&format!("UPDATE t SET n = n + 1, load = repeat('{}', 100000)", round % 10))?;
    }
    let mut open = cluster.sql()?;
    open.run("BEGIN; INSERT INTO t VALUES (-1, 7, 'open across the transfer')")?;
    // The log is cut after a checkpoint, so it has been by the time of the next.
    for _ in 0..2 {
        sql.run("DELETE FROM t WHERE id % 7 = 0; INSERT INTO t VALUES (0, 0, '')")?;
        wait_for_checkpoints(&cluster)?;
    }

    cluster.restart(LAGGARD)?;
    cluster.wait_for_green()?;
    ensure!(has_logged(&cluster, INSTALLED)?, "it caught up from the log");
    open.run("COMMIT")?;
    expect_to_stand_alone(&cluster, &pin)
}

#[test]
fn a_replica_whose_feed_was_trimmed_copies_a_peer() -> Result<()> {
    let (cluster, mut sql) = start()?;
    let dir = &cluster.process(LAGGARD)?.dir;
    let old = cluster.dir().join("old");
    let pin = cluster.http(0).pin("t")?;
    wait_for_checkpoints(&cluster)?;
    cluster.kill(LAGGARD)?;
    ensure!(Command::new("cp").arg("-a").args([dir, &old]).status()?.success());
    cluster.restart(LAGGARD)?;
    // The feed is trimmed once every replica has had a checkpoint, and then the disk goes back.
    for _ in 0..3 {
        sql.run("UPDATE t SET n = n + 1 WHERE id % 3 = 0; DELETE FROM t WHERE n % 10 = 0")?;
        cluster.wait_for_green()?;
        wait_for_checkpoints(&cluster)?;
    }
    cluster.kill(LAGGARD)?;
    cluster.wipe(LAGGARD)?;
    fs::rename(old, dir)?;

    cluster.restart(LAGGARD)?;
    cluster.wait_for_green()?;
    ensure!(has_logged(&cluster, FEED_GONE)?, "it caught up from the feed");
    ensure!(has_logged(&cluster, INSTALLED)?);
    expect_to_stand_alone(&cluster, &pin)
}

fn start() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().env("RUST_LOG", "info").start()?.forbidding_rebuilds();
    let mut sql = cluster.sql()?;
    let rows: Vec<_> = (0..100).map(|n| format!("({n}, {n})")).collect();
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY, n bigint, load text)")?;
    sql.run(
        r#"SELECT snapdex.create_index('t', '{"settings": {"number_of_shards": 1},
           "mappings": {"properties": {"n": {"type": "long"}, "load": {"type": "keyword"}}}}')"#,
    )?;
    sql.run(&format!("INSERT INTO t (id, n) VALUES {}", rows.join(", ")))?;
    cluster.wait_for_green()?;
    Ok((cluster, sql))
}

/// Waits until each replica that is up has made the present durable.
fn wait_for_checkpoints(cluster: &Cluster) -> Result<()> {
    let present = cluster.status()?["position"].as_u64();
    wait_for("checkpoints", || {
        let status = cluster.status()?;
        let durable = replicas(&status).filter_map(|r| r["report"]["durable_position"].as_u64());
        ensure!(present.is_some() && durable.min() >= present, "{status}");
        Ok(())
    })
}

fn has_logged(cluster: &Cluster, words: &str) -> Result<bool> {
    Ok(fs::read_to_string(cluster.dir().join(format!("logs/{LAGGARD}.log")))?.contains(words))
}

/// With its peers dead, every answer is the laggard's own, now and at a pin from before it lagged.
fn expect_to_stand_alone(cluster: &Cluster, pin: &str) -> Result<()> {
    let mut sql = cluster.sql()?;
    sql.run("UPDATE t SET n = -n WHERE id % 2 = 1")?;
    cluster.wait_for_green()?;
    cluster.kill("node-1")?;
    cluster.kill("node-2")?;
    cluster.verify("t")?;
    sql.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{pin}'"))?;
    let pinned =
        cluster.http(2).search("t", &json!({"size": 200, "pit": {"id": pin}}).to_string())?;
    assert_eq!(pinned["hits"]["total"]["value"], 100);
    expect_same_answer(&pinned, &sql.scan("t", r#"{"size": 200}"#)?)
}
