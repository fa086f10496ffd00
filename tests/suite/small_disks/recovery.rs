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
    roll_back_on_exhausted_disks("")
}

#[test]
fn so_does_the_rollback_of_a_load_that_has_searched() -> Result<()> {
    roll_back_on_exhausted_disks("SELECT snapdex.search('notes', '{}')")
}

fn roll_back_on_exhausted_disks(after_load: &str) -> Result<()> {
    let (cluster, disks, mut sql) = start(10)?;
    let cluster = cluster.forbidding_rebuilds();
    sql.run(&format!("BEGIN; {}; {after_load}", insert(100..=12_000)))?;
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

#[test]
fn deleting_a_views_rows_gets_past_a_commit_whose_documents_have_no_room() -> Result<()> {
    let mut cluster = Cluster::options().postgres().nodes(1).start()?;
    let disks = cluster.give_small_disks(DISK_MIB)?;
    let cluster = cluster.forbidding_rebuilds();
    let mut sql = cluster.sql()?;
    sql.run(&format!(
        "CREATE TABLE notes (id bigint PRIMARY KEY, note text, book bigint); {};
         UPDATE notes SET book = id % 4000;
         CREATE TABLE books (id bigint PRIMARY KEY); INSERT INTO books SELECT generate_series(0, 3999);
         CREATE VIEW v AS SELECT id, ARRAY(SELECT note FROM notes WHERE book = b.id) AS notes FROM books b",
        insert(1..=8000)
    ))?;
    create_index(&mut sql, "v", 1, json!({"notes": {"type": "keyword"}}))?;
    settle(&cluster)?;
    squeeze(&cluster, &disks, 0, LOW_MIB)?;
    sql.run("DELETE FROM notes WHERE id <= 4000")?;
    wait_for("the commit to be paused", || {
        let status = cluster.status()?;
        ensure!(replicas(&status).any(|it| it["report"]["lacks_room"] == "documents"), "{status}");
        Ok(())
    })?;
    sql.run("DELETE FROM books WHERE id >= 10")?;
    wait_for("a search", || cluster.http(0).search("v", "{}"))?;
    cluster.wait_for_green()?;
    cluster.verify("v")?;
    expect_no_failed_disk(&cluster)
}
