//! The cluster map can be recomputed, so it needs no operator when no voter has a usable copy.

use std::fs;

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, wait_for};

use crate::addresses::move_store;
use crate::map_histories::{back_up, expect_service, restart, restore};
use crate::sample_table;

const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

/// Only the store has a map that lists the index, and only one node has its data.
#[test]
fn the_map_is_refounded_from_the_stores_copy_and_keeps_its_index() -> Result<()> {
    let cluster = grown_from_one_node()?.forbidding_rebuilds();
    let old = back_up(&cluster, "node-2")?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let generation = cluster.status()?["indexes"][0]["generation"].clone();
    // Its answer shows that the store has the present map.
    cluster.sql()?.run("SELECT snapdex.search('shop', '{}')")?;
    let before = back_up(&cluster, "node-3")?;

    restart(&cluster, &NODES, |name| match name {
        "node-1" => damage(&cluster, name, &["map", "known-map"]),
        "node-2" => restore(&cluster, name, &old).and_then(|()| damage(&cluster, name, &["map"])),
        _ => cluster.wipe(name),
    })?;
    expect_service(&cluster, 1)?;
    ensure!(cluster.status()?["indexes"][0]["generation"] == generation);

    // A log of the old group changes nothing.
    restart(&cluster, &["node-3"], |name| restore(&cluster, name, &before))?;
    expect_service(&cluster, 2)?;
    wait_for("a change of the map", || cluster.sql()?.run("SELECT snapdex.rebuild_index('shop')"))?;
    expect_service(&cluster, 3)
}

/// No log reaches the entry that made the present voters.
#[test]
fn the_map_is_refounded_when_every_voter_has_lost_its_log() -> Result<()> {
    let cluster = grown_from_one_node()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    restart(&cluster, &NODES, |name| lose_log(&cluster, name))?;
    expect_service(&cluster, 1)
}

/// No map has a majority, so none can be refounded.
#[test]
fn nodes_with_maps_of_three_histories_take_the_stores() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    let mut old = Vec::new();
    for node in &NODES[..2] {
        cluster.wait_for_green()?;
        old.push(back_up(&cluster, node)?);
        restart(&cluster, &["store-1", "node-1", "node-2", "node-3"], |name| cluster.wipe(name))?;
    }
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    restart(&cluster, &NODES, |name| match name {
        "node-1" => restore(&cluster, name, &old[0]),
        "node-2" => restore(&cluster, name, &old[1]),
        _ => Ok(()),
    })?;
    expect_service(&cluster, 1)
}

#[test]
fn an_only_node_starts_without_its_log_or_its_map() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    cluster.wait_for_green()?;
    restart(&cluster, &["node-1"], |name| damage(&cluster, name, &["map"]))?;
    expect_service(&cluster, 1)?;
    ensure!(cluster.automatic_rebuilds().is_empty(), "the index was lost with the map's replica");

    restart(&cluster, &["node-1"], |name| lose_log(&cluster, name))?;
    expect_service(&cluster, 2)?;

    restart(&cluster, &["node-1"], |name| {
        let files = fs::read_dir(cluster.process(name)?.dir.join("log/log"))?;
        let mut files = files.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
        files.retain(|file| file.extension().is_some_and(|it| it == "raftlog"));
        files.iter().try_for_each(|file| Ok(fs::write(file, [0xff; 4096])?))
    })?;
    expect_service(&cluster, 3)
}

/// Only a map can record the move, and nothing answers where the nodes were told that the store is.
#[test]
fn a_lost_map_is_founded_again_although_a_store_has_moved_meanwhile() -> Result<()> {
    for nodes in [&NODES[..1], &NODES] {
        let mut cluster = Cluster::options().nodes(nodes.len()).start()?;
        sample_table::create(&cluster, 0)?;
        cluster.wait_for_green()?;
        move_store(&mut cluster, "store-3", |name| name == "store-3")?;
        restart(&cluster, &[nodes, &["store-3"]].concat(), |name| match name {
            "store-3" => Ok(()),
            _ => cluster.wipe(name),
        })?;
        expect_service(&cluster, 1)?;
    }
    Ok(())
}

/// Three nodes, of which the map has not always had all as voters.
fn grown_from_one_node() -> Result<Cluster> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    for _ in 0..2 {
        let name = cluster.spare_node(None)?;
        cluster.restart(&name)?;
    }
    wait_for("three voters", || {
        let status = cluster.status()?;
        let nodes = status["nodes"].as_array().into_iter().flatten();
        let voters = nodes.filter(|node| node["group"]["voting"] == true).count();
        ensure!(voters == 3 && status["settled"] == true, "{status}");
        Ok(())
    })?;
    Ok(cluster)
}

fn damage(cluster: &Cluster, name: &str, files: &[&str]) -> Result<()> {
    let dir = &cluster.process(name)?.dir;
    files.iter().try_for_each(|file| Ok(fs::write(dir.join(file), [0; 64])?))
}

fn lose_log(cluster: &Cluster, name: &str) -> Result<()> {
    Ok(fs::remove_dir_all(cluster.process(name)?.dir.join("log"))?)
}
