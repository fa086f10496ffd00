//! What a node has yet to apply waits in its peers' logs, and not in its own memory.

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, DiskBehavior, FaultShim, wait_for};

use super::{count, create_index, expect_within_memory, restart_with_little_memory};
use crate::hostile::peak_memory_mib;

const ROWS: u64 = 1000;

/// The first node misses more than its memory's worth of 60 shards' logs, and then catches up.
#[test]
fn a_node_whose_disk_hangs_falls_behind_and_catches_up_within_its_memory() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().stores(1)).env("SNAPDEX_CORES", "3").start()?;
    cluster.kill("node-1")?;
    restart_with_little_memory(&cluster)?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY, v text)")?;
    sql.run(&format!("INSERT INTO t SELECT n, '' FROM generate_series(1, {ROWS}) n"))?;
    create_index(&mut sql, 60, json!({"v": {"type": "keyword"}}))?;
    cluster.wait_for_green()?;

    let before_mib = peak_memory_mib(&cluster)?;
    machines.set_disk("node-1", DiskBehavior::Stalled)?;
    for round in 0..60 {
        // A write can fail while the node's shards find other leaders.
        let update = format!("UPDATE t SET v = repeat('{round:04}', 1200) || id");
        wait_for("an update", || sql.run(&update))?;
    }
    let grown_mib = peak_memory_mib(&cluster)? - before_mib;
    println!("the node grew by {grown_mib} MiB");
    ensure!(grown_mib < 70, "the node grew by {grown_mib} MiB");

    machines.set_disk("node-1", DiskBehavior::Sound)?;
    cluster.wait_for_green()?;
    assert_eq!(count(&cluster, json!({"prefix": {"v": "0059"}}))?, ROWS);
    expect_within_memory(&cluster)
}
