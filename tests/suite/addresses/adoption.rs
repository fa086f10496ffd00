//! The whole database moves, which cannot be told from a copy. Founding nodes and joined ones follow it
//! once it has been adopted, and never go back.

use std::fs;

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Cluster, Process, wait_for};

use super::{
    MOVED_PORTS, adopt, back_up_stores, connect, expect_no_other_answer, expect_no_say, move_store,
    peer_address, set_flag, start_backups, wait_until_listed,
};
use crate::map_histories::{copy, expect_service, restart};
use crate::nodes::operate;
use crate::sample_table::{self, expect_prices, reprice};

#[test]
fn the_nodes_follow_the_only_store_once_it_is_adopted() -> Result<()> {
    move_the_database_as_advised(&["store-1"])
}

#[test]
fn the_nodes_follow_stores_that_all_move_at_once_when_they_are_adopted() -> Result<()> {
    move_the_database_as_advised(&["store-1", "store-2"])
}

fn move_the_database_as_advised(stores: &[&str]) -> Result<()> {
    let mut cluster = Cluster::options().stores(stores.len()).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 2)?;
    expect_service(&cluster, 1)?;
    for store in stores {
        move_store(&mut cluster, store, |name| name.starts_with("store"))?;
    }
    restart(&cluster, stores, |_| Ok(()))?;
    expect_no_say(&Vec::from_iter(cluster.stores().into_iter().cloned()))?;
    let address = wait_for_advice(&cluster)?;
    operate(&cluster, &["adopt", &address])?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 1))?;
    // Their commands still have the old addresses.
    restart(&cluster, &["node-1", "node-2", "node-3"], |_| Ok(()))?;
    expect_service(&cluster, 2)
}

/// Returns the address that the status says to adopt.
fn wait_for_advice(cluster: &Cluster) -> Result<String> {
    wait_for("advice", || {
        let status = cluster.status()?;
        ensure!(status["health"] == "red", "{status}");
        let problems = status["problems"].to_string();
        let (_, rest) = problems.split_once("`snapdex adopt 127").context(problems.clone())?;
        Ok(format!("127{}", rest.split('`').next().unwrap_or_default()))
    })
}

/// The folder at the new address lacks a commit that the store has made in a copy of it.
#[test]
fn a_stale_folder_at_a_new_address_is_neither_followed_nor_adopted() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    let [stale] = &back_up_stores(&cluster)?[..] else { unreachable!("there is one store") };
    expect_service(&cluster, 1)?;
    move_store(&mut cluster, "store-1", |name| name == "store-1")?;
    restart(&cluster, &["node-1", "store-1"], |name| match name {
        "store-1" => {
            cluster.wipe(name)?;
            Ok(fs::rename(&stale.dir, &cluster.process(name)?.dir)?)
        }
        _ => Ok(()),
    })?;
    expect_no_other_answer(&cluster, 0, 1)?;
    let address = peer_address(cluster.process("store-1")?)?;
    ensure!(!cluster.command(&["adopt", &address])?.status.success(), "a loss was accepted");
    expect_no_other_answer(&cluster, 0, 1)
}

/// As after a failover, when the old primary's host comes back. Every seed is the old database, or dead.
#[test]
fn joined_nodes_follow_an_adoption_although_the_old_database_runs() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    let joined = join_with_seeds(&mut cluster, &["store-1", "node-1"])?;
    sample_table::create(&cluster, 3)?;
    expect_service(&cluster, 1)?;
    let old = move_and_run_the_old_database(&mut cluster)?;
    wait_for("an answer from the old database", || expect_prices(&cluster.http(3), 1))?;

    adopt(&cluster, cluster.process("store-1")?, &["--accept-loss"])?;
    reprice(&cluster, 2)?;
    (0..4).try_for_each(|node| wait_for("an answer", || expect_prices(&cluster.http(node), 2)))?;
    expect_no_say(&old)?;

    cluster.kill("node-1")?;
    restart(&cluster, &[&joined], |_| Ok(()))?;
    wait_for("an answer", || expect_prices(&cluster.http(3), 2))?;
    cluster.kill("store-1")?;
    restart(&cluster, &[&joined], |_| Ok(()))?;
    expect_no_other_answer(&cluster, 3, 2)
}

#[test]
fn a_voter_with_a_folder_from_before_an_adoption_does_not_go_back() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    join_with_seeds(&mut cluster, &["node-1"])?;
    sample_table::create(&cluster, 3)?;
    expect_service(&cluster, 1)?;
    move_and_run_the_old_database(&mut cluster)?;
    let dir = &cluster.process("node-1")?.dir;
    let image = cluster.dir().join("image");
    restart(&cluster, &["node-1"], |_| copy(dir, &image))?;
    adopt(&cluster, cluster.process("store-1")?, &["--accept-loss"])?;
    reprice(&cluster, 2)?;

    cluster.pause("node-2")?;
    restart(&cluster, &["node-1", "node-4"], |name| match name {
        "node-1" => cluster.wipe(name).and_then(|()| Ok(fs::rename(&image, dir)?)),
        _ => Ok(()),
    })?;
    [0, 3].into_iter().try_for_each(|node| expect_no_other_answer(&cluster, node, 2))?;
    cluster.resume("node-2")?;
    (0..4).try_for_each(|node| wait_for("an answer", || expect_prices(&cluster.http(node), 2)))
}

#[test]
fn an_only_voter_with_a_folder_from_before_an_adoption_does_not_go_back() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    expect_service(&cluster, 1)?;
    let old = move_and_run_the_old_database(&mut cluster)?;
    let dir = cluster.process("node-1")?.dir.clone();
    let image = cluster.dir().join("image");
    restart(&cluster, &["node-1"], |_| copy(&dir, &image))?;
    adopt(&cluster, cluster.process("store-1")?, &["--accept-loss"])?;
    reprice(&cluster, 2)?;

    let stores = cluster.process("store-1")?.flag("--stores")?.to_string();
    set_flag(&mut cluster, "node-1", "--stores", &stores)?;
    restart(&cluster, &["node-1"], |name| {
        cluster.wipe(name).and_then(|()| Ok(fs::rename(&image, &dir)?))
    })?;
    expect_no_other_answer(&cluster, 0, 2)?;
    expect_no_say(&old)?;
    expect_service(&cluster, 3)
}

#[test]
fn a_database_that_has_moved_is_adopted_at_its_first_address_again() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?.forbidding_rebuilds();
    join_with_seeds(&mut cluster, &["node-1"])?;
    join_with_seeds(&mut cluster, &["node-2"])?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let first = cluster.process("store-1")?.flag("--stores")?.to_string();
    move_store(&mut cluster, "store-1", |name| name == "store-1")?;
    for raised in 1..=2 {
        restart(&cluster, &["store-1"], |_| Ok(()))?;
        adopt(&cluster, cluster.process("store-1")?, &[])?;
        expect_service(&cluster, raised)?;
        set_flag(&mut cluster, "store-1", "--stores", &first)?;
    }
    Ok(())
}

#[test]
fn a_joined_node_follows_a_move_once_its_dead_seed_is_removed() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    join_with_seeds(&mut cluster, &["node-1", "node-2"])?;
    sample_table::create(&cluster, 2)?;
    expect_service(&cluster, 1)?;
    cluster.kill("node-1")?;
    move_store(&mut cluster, "store-1", |name| name == "store-1")?;
    restart(&cluster, &["store-1"], |_| Ok(()))?;
    wait_for("the node to be removed", || operate(&cluster, &["remove", "node-1", "--no-wait"]))?;
    adopt(&cluster, cluster.process("store-1")?, &[])?;
    reprice(&cluster, 2)?;
    wait_for("an answer", || expect_prices(&cluster.http(3), 2))
}

#[test]
fn a_copy_at_one_of_a_nodes_seeds_is_ignored_although_the_founding_node_is_dead() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    join_with_seeds(&mut cluster, &["store-1"])?;
    let port = cluster.process("store-1")?.peer_port()?;
    let standby = format!("127.0.0.1:{}", port + MOVED_PORTS);
    let joined = cluster.spare_node(None)?;
    set_flag(&mut cluster, &joined, "--join", &format!("127.0.0.1:{port},{standby}"))?;
    cluster.restart(&joined)?;
    wait_until_listed(&cluster, &joined)?;
    sample_table::create(&cluster, 2)?;
    wait_for("every node to vote", || {
        let status = cluster.status()?;
        ensure!(status["settled"] == true, "{status}");
        Ok(())
    })?;
    let mut drill = back_up_stores(&cluster)?;
    expect_service(&cluster, 1)?;

    cluster.kill("node-1")?;
    drill[0].set_flag("--stores", &format!("store-1={standby}"))?;
    start_backups(&cluster, &drill)?;
    expect_no_say(&drill)?;
    wait_for("an answer", || expect_prices(&cluster.http(2), 1))?;
    restart(&cluster, &[&joined], |_| Ok(()))?;
    wait_for("an answer", || expect_prices(&cluster.http(2), 1))
}

#[test]
fn a_staging_copy_of_the_only_founding_node_does_not_take_a_joined_node() -> Result<()> {
    start_staging_copy_at_the_first_nodes_address(1)
}

#[test]
fn a_staging_copy_of_one_founding_node_does_not_take_a_joined_node() -> Result<()> {
    start_staging_copy_at_the_first_nodes_address(3)
}

/// The copy's only node has the name and the address of `node-1`, which is the joined node's seed.
fn start_staging_copy_at_the_first_nodes_address(founders: usize) -> Result<()> {
    let mut cluster = Cluster::options().nodes(founders).stores(1).start()?;
    let joined = join_with_seeds(&mut cluster, &["node-1"])?;
    sample_table::create(&cluster, founders as u16)?;
    let mut staging = back_up_stores(&cluster)?;
    expect_service(&cluster, 1)?;

    cluster.kill("node-1")?;
    let nodes = format!("node-1={}", peer_address(cluster.process("node-1")?)?);
    let stores = format!("store-1=127.0.0.1:{}", staging[0].peer_port()? + MOVED_PORTS);
    staging[0].set_flag("--nodes", &nodes)?;
    staging[0].set_flag("--stores", &stores)?;
    start_backups(&cluster, &staging)?;
    cluster.start_twin("node-1", &nodes, &stores)?;
    connect(&staging)?;
    expect_no_other_answer(&cluster, founders, 1)?;

    // Nothing contradicts the seed now.
    let others = cluster.processes().iter().filter(|it| ![&joined, "node-1"].contains(&&*it.name));
    others.into_iter().try_for_each(|process| cluster.kill(&process.name))?;
    restart(&cluster, &[&joined], |_| Ok(()))?;
    expect_no_other_answer(&cluster, founders, 1)
}

/// Has the only store go on in a copy of its folder, at another address. It returns the old database,
/// which runs again and still has the nodes.
fn move_and_run_the_old_database(cluster: &mut Cluster) -> Result<Vec<Process>> {
    let old = back_up_stores(cluster)?;
    move_store(cluster, "store-1", |name| name == "store-1")?;
    let dir = &cluster.process("store-1")?.dir;
    restart(cluster, &["store-1"], |_| {
        fs::remove_dir_all(&old[0].dir)?;
        fs::rename(dir, &old[0].dir)?;
        copy(&old[0].dir, dir)
    })?;
    start_backups(cluster, &old)?;
    wait_for("the old database to hold the epoch", || {
        connect(&old)?.run("SELECT snapdex.search('shop', '{}')")
    })?;
    Ok(old)
}

fn join_with_seeds(cluster: &mut Cluster, seeds: &[&str]) -> Result<String> {
    let name = cluster.spare_node(None)?;
    let addresses = seeds.iter().map(|seed| peer_address(cluster.process(seed)?));
    let addresses = addresses.collect::<Result<Vec<_>>>()?.join(",");
    set_flag(cluster, &name, "--join", &addresses)?;
    cluster.restart(&name)?;
    wait_until_listed(cluster, &name)?;
    Ok(name)
}
