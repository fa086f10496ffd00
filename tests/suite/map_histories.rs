//! Folders from other histories of the cluster map. The live map must win, whatever the counters.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, wait_for};

use crate::sample_table::{self, expect_prices, reprice};

const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

#[test]
fn a_map_of_an_abandoned_history_replaces_no_other() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    let database = back_up(&cluster, "store-1")?;
    // The abandoned map has a higher version and later generations than the live one will reach.
    for _ in 0..3 {
        restart(&cluster, &["store-1"], |_| Ok(()))?;
        rebuild(&cluster)?;
    }
    let abandoned = back_up(&cluster, "node-3")?;

    // The database keeps running while the nodes are emptied, so it has the abandoned map too.
    restart(&cluster, &["store-1"], |name| restore(&cluster, name, &database))?;
    cluster.sql()?.run("SELECT count(*) FROM shop")?;
    restart(&cluster, &NODES, |name| cluster.wipe(name))?;
    rebuild(&cluster)?;

    restart(&cluster, &["node-3"], |name| restore(&cluster, name, &abandoned))?;
    expect_service(&cluster, 1)?;

    // Now no leader can say which map is live until that node has joined its group.
    restart(&cluster, &NODES, |name| match name {
        "node-3" => restore(&cluster, name, &abandoned),
        _ => Ok(()),
    })?;
    expect_service(&cluster, 2)
}

/// Both maps come from the same bootstrap, and the abandoned one has the higher counters.
#[test]
fn a_disk_from_before_the_whole_cluster_was_restored_catches_up() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let all = ["store-1", "node-1", "node-2", "node-3"];
    restart(&cluster, &all, |name| copy(&cluster.process(name)?.dir, &backup(&cluster, name)))?;
    for _ in 0..3 {
        restart(&cluster, &["store-1"], |_| Ok(()))?;
        rebuild(&cluster)?;
    }
    let abandoned = cluster.dir().join("abandoned");
    restart(&cluster, &["node-3"], |name| copy(&cluster.process(name)?.dir, &abandoned))?;
    restart(&cluster, &all, |name| restore(&cluster, name, &backup(&cluster, name)))?;
    rebuild(&cluster)?;

    restart(&cluster, &["node-3"], |name| restore(&cluster, name, &abandoned))?;
    expect_service(&cluster, 1)?;
    rebuild(&cluster)
}

/// Neither the map nor any shard has a majority for either history.
#[test]
fn one_of_two_nodes_gives_up_a_disk_from_before_a_restore() -> Result<()> {
    let cluster = Cluster::options().nodes(2).stores(1).start()?;
    sample_table::create(&cluster, 1)?;
    cluster.wait_for_green()?;
    let all = ["store-1", "node-1", "node-2"];
    restart(&cluster, &all, |name| copy(&cluster.process(name)?.dir, &backup(&cluster, name)))?;
    expect_service(&cluster, 666)?;
    let abandoned = cluster.dir().join("abandoned");
    restart(&cluster, &all, |name| {
        if name == "node-2" {
            copy(&cluster.process(name)?.dir, &abandoned)?;
        }
        restore(&cluster, name, &backup(&cluster, name))
    })?;
    expect_service(&cluster, 1)?;

    restart(&cluster, &["node-2"], |name| restore(&cluster, name, &abandoned))?;
    expect_service(&cluster, 2)?;
    rebuild(&cluster)
}

#[test]
fn a_disk_from_when_a_node_was_the_only_voter_catches_up() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    let alone = back_up(&cluster, "node-1")?;
    for _ in 0..2 {
        let name = cluster.spare_node(None)?;
        cluster.restart(&name)?;
    }
    wait_for("three voters", || {
        let status = cluster.status()?;
        let voters = status["nodes"].as_array().into_iter().flatten();
        let voters = voters.filter(|node| !node["group"].is_null()).count();
        ensure!(voters == 3 && status["settled"] == true, "{status}");
        Ok(())
    })?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;

    restart(&cluster, &["node-1"], |name| restore(&cluster, name, &alone))?;
    expect_service(&cluster, 1)?;
    rebuild(&cluster)
}

/// Waits until commits go on, every node answers with them, and health is green.
pub fn expect_service(cluster: &Cluster, raised: u64) -> Result<()> {
    reprice(cluster, raised)?;
    for node in 0..cluster.nodes().len() {
        wait_for("an answer", || expect_prices(&cluster.http(node), raised))?;
    }
    cluster.wait_for_green()
}

fn rebuild(cluster: &Cluster) -> Result<()> {
    wait_for("a rebuild", || cluster.sql()?.run("SELECT snapdex.rebuild_index('shop')"))?;
    cluster.wait_for_green()
}

/// Kills the processes, calls `meanwhile` for each, and starts them again.
pub fn restart(
    cluster: &Cluster,
    names: &[&str],
    meanwhile: impl Fn(&str) -> Result<()>,
) -> Result<()> {
    names.iter().try_for_each(|name| cluster.kill(name))?;
    names.iter().try_for_each(|name| meanwhile(name))?;
    names.iter().try_for_each(|name| cluster.restart(name))
}

/// Copies a process's folder between two of its runs.
pub fn back_up(cluster: &Cluster, name: &str) -> Result<PathBuf> {
    let backup = backup(cluster, name);
    restart(cluster, &[name], |name| copy(&cluster.process(name)?.dir, &backup))?;
    cluster.wait_for_green()?;
    Ok(backup)
}

/// Replaces the folder of a process that has been killed.
pub fn restore(cluster: &Cluster, name: &str, backup: &Path) -> Result<()> {
    cluster.wipe(name)?;
    copy(backup, &cluster.process(name)?.dir)
}

fn backup(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.dir().join(format!("backup-{name}"))
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    ensure!(Command::new("cp").arg("-a").arg(from).arg(to).status()?.success());
    Ok(())
}
