//! What frees space takes effect on a disk that another program has filled.

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::wait_for;

use super::*;
use crate::sample_table::wait_for_disk;
use crate::status::replicas;

/// Waits until a node's replica has the value `expected` at this path in its report.
fn wait_for_replica(cluster: &Cluster, node: &str, path: &str, expected: bool) -> Result<()> {
    wait_for("a replica's state", || {
        let status = cluster.status()?;
        let replica = replicas(&status).find(|it| it["node"] == node).context("no replica")?;
        ensure!(replica["report"].pointer(path) == Some(&json!(expected)), "{replica}");
        Ok(())
    })
}

/// Leaves a node so little room that its replica abstains.
fn exhaust(cluster: &Cluster, disks: &[SmallDisk], node: usize) -> Result<()> {
    squeeze(cluster, disks, node, EXHAUSTED_MIB)?;
    wait_for_replica(cluster, &cluster.nodes()[node].name, "/group/voting", false)
}

#[test]
fn a_rollback_frees_its_space_although_every_replica_abstains() -> Result<()> {
    let (cluster, disks, mut sql) = start(10)?;
    let cluster = cluster.forbidding_rebuilds();
    sql.run(&format!("BEGIN; {}", insert(100..=12_000)))?;
    settle(&cluster)?;
    (0..3).try_for_each(|node| exhaust(&cluster, &disks, node))?;
    sql.run("ROLLBACK")?;
    expect_recovery(&cluster)
}

#[test]
fn dropping_an_index_frees_disks_that_are_completely_full() -> Result<()> {
    let (cluster, disks, mut sql) = start(10_000)?;
    settle(&cluster)?;
    disks.iter().try_for_each(|disk| disk.fill_to(0))?;
    wait_for("the drop", || sql.run("SELECT snapdex.drop_index('notes')"))?;
    wait_for("the files to be deleted", || {
        let mut files = cluster.nodes().into_iter().flat_map(|node| node.files());
        ensure!(!files.any(|file| file.extension().is_some_and(|it| it == "segment")));
        Ok(())
    })?;
    cluster.wait_for_green()
}

#[test]
fn releasing_a_pin_frees_a_node_that_has_missed_a_commit() -> Result<()> {
    let (cluster, disks, mut sql) = start(12_000)?;
    let cluster = cluster.forbidding_rebuilds();
    let http = cluster.http(0);
    http.post("/notes/_search/point_in_time?keep_alive=20m", "")?.ok()?;
    sql.run("DELETE FROM notes WHERE id > 1000")?;
    settle(&cluster)?;
    exhaust(&cluster, &disks, 2)?;
    sql.run("DELETE FROM notes WHERE id = 1")?;

    let cleaned = http.post("/_cleanup?timeout=100s", "")?.ok()?;
    ensure!(cleaned["done"] == true && cleaned["stuck"] == json!(["node-3"]), "{cleaned}");

    let pin = http.get("/_pins")?.ok()?["pins"][0]["id"].to_string();
    printed(cluster.command(&["pins", "--release", &pin])?)?;
    wait_for_disk(&cluster, "node-3", "healthy")?;
    expect_recovery(&cluster)
}

#[test]
fn a_replica_makes_way_for_its_copy_but_only_beside_a_sound_majority() -> Result<()> {
    let (cluster, disks, _) = start(20_000)?;
    let cluster = cluster.forbidding_rebuilds();
    settle(&cluster)?;
    squeeze(&cluster, &disks, 2, 12)?;
    cluster.kill("node-2")?;
    let files = cluster.process("node-3")?.files().into_iter();
    let segments =
        Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "segment")));
    for segment in &segments {
        // The segment may have been merged away.
        let Ok(file) = std::fs::File::options().write(true).open(segment) else { continue };
        std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 100)?;
    }
    wait_for_replica(&cluster, "node-3", "/needs_copy", true)?;
    // This takes a whole round of cleanup, which is as long as a replica waits before it starts over.
    let cleaned = cluster.http(0).post("/_cleanup?timeout=100s", "")?.ok()?;
    ensure!(cleaned["stuck"].to_string().contains("node-3"), "{cleaned}");
    ensure!(segments.iter().any(|segment| segment.exists()));

    cluster.restart("node-2")?;
    expect_recovery(&cluster)?;
    expect_no_failed_disk(&cluster)
}

#[test]
fn health_is_red_while_a_majority_needs_a_replica_that_is_being_copied() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    create_notes(&mut cluster.sql()?, 10_000, 1)?;
    settle(&cluster)?;
    printed(cluster.command(&["settings", "--copy-rate", "64KiB"])?)?;
    cluster.kill("node-3")?;
    std::fs::remove_dir_all(cluster.process("node-3")?.dir.join("shards"))?;
    cluster.restart("node-3")?;
    wait_for_replica(&cluster, "node-3", "/needs_copy", true)?;
    cluster.kill("node-2")?;
    wait_for_health(&cluster, "red", "until a shard has been copied to node-3")
}
