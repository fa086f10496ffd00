//! Backups, copies and new databases that run beside the one that the cluster follows, or while it is
//! down. They get no epoch, so no node answers from them, and they change no index.

use std::fs;

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, Process, wait_for};

use super::{
    MOVED_PORTS, STORES, adopt, back_up_stores, connect, expect_listed_at, expect_no_other_answer,
    expect_no_say, move_stores, peer_address, start_backups, wait_for_saved_moves,
};
use crate::map_histories::{copy, expect_service, restart, restore};
use crate::sample_table::{self, expect_state};

/// Returns a cluster whose stores have moved and then raised the prices by 1, and their backups, which
/// have the cluster's id and the addresses that the node was given.
fn start_and_leave_backups() -> Result<(Cluster, Vec<Process>)> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    let backups = back_up_stores(&cluster)?;
    move_stores(&mut cluster)?;
    expect_service(&cluster, 1)?;
    Ok((cluster, backups))
}

#[test]
fn backups_at_the_old_addresses_change_nothing_while_the_stores_run_elsewhere() -> Result<()> {
    let (cluster, backups) = start_and_leave_backups()?;
    let cluster = cluster.forbidding_rebuilds();
    start_backups(&cluster, &backups)?;
    expect_no_say(&backups)?;
    // Neither a live store nor the node gives way to them when it restarts.
    restart(&cluster, &["store-1", "node-1"], |_| Ok(()))?;
    expect_no_other_answer(&cluster, 0, 1)?;
    expect_prices_after_a_commit(&cluster, 2)
}

#[test]
fn a_node_does_not_answer_from_backups_while_the_live_stores_are_down() -> Result<()> {
    let (cluster, backups) = start_and_leave_backups()?;
    cluster.kill("node-1")?;
    STORES.iter().try_for_each(|store| cluster.kill(store))?;
    start_backups(&cluster, &backups)?;
    connect(&backups)?;
    cluster.restart("node-1")?;
    expect_no_other_answer(&cluster, 0, 1)?;
    expect_no_say(&backups)?;
    STORES.iter().try_for_each(|store| cluster.restart(store))?;
    expect_prices_after_a_commit(&cluster, 2)
}

#[test]
fn a_node_that_was_down_during_the_moves_does_not_answer_from_backups() -> Result<()> {
    start_uninformed_node_beside_backups(|_| Ok(()))
}

#[test]
fn a_node_that_was_emptied_after_the_moves_does_not_answer_from_backups() -> Result<()> {
    start_uninformed_node_beside_backups(|cluster| cluster.wipe("node-3"))
}

/// Only the other nodes know of the moves.
fn start_uninformed_node_beside_backups(prepare: fn(&Cluster) -> Result<()>) -> Result<()> {
    let mut cluster = Cluster::start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let uninformed = cluster.dir().join("uninformed");
    restart(&cluster, &["node-3"], |name| copy(&cluster.process(name)?.dir, &uninformed))?;
    let mut backups = back_up_stores(&cluster)?;
    move_stores(&mut cluster)?;
    expect_service(&cluster, 1)?;
    let informed = ["node-1", "node-2"];
    informed.iter().try_for_each(|node| wait_for_saved_moves(&cluster, node))?;
    ["node-1", "node-2", "node-3"].iter().try_for_each(|node| cluster.kill(node))?;
    restore(&cluster, "node-3", &uninformed)?;
    prepare(&cluster)?;

    // The backups cannot reach the other nodes, so only node-3 meets them.
    for backup in &mut backups {
        let mut nodes = backup.flag("--nodes")?.to_string();
        for node in informed {
            let port = cluster.process(node)?.peer_port()?;
            nodes = nodes.replace(&format!(":{port}"), &format!(":{}", port + MOVED_PORTS));
        }
        backup.set_flag("--nodes", &nodes)?;
    }
    start_backups(&cluster, &backups)?;
    connect(&backups)?;
    STORES.iter().try_for_each(|store| cluster.pause(store))?;
    cluster.restart("node-3")?;
    expect_no_other_answer(&cluster, 2, 1)?;
    informed.iter().try_for_each(|node| cluster.restart(node))?;
    expect_no_other_answer(&cluster, 2, 1)?;
    STORES.iter().try_for_each(|store| cluster.resume(store))?;
    expect_prices_after_a_commit(&cluster, 2)
}

/// The live stores are lost, and the operator wants the backups to take over where they were made.
#[test]
fn backups_take_over_at_the_old_addresses_once_their_loss_is_accepted() -> Result<()> {
    let (cluster, backups) = start_and_leave_backups()?;
    STORES.iter().try_for_each(|store| cluster.kill(store))?;
    start_backups(&cluster, &backups)?;
    expect_no_say(&backups)?;
    let output = cluster.command(&["adopt", &peer_address(&backups[0])?])?;
    let refusal = String::from_utf8(output.stderr)?;
    ensure!(!output.status.success() && refusal.contains("--accept-loss"), "{refusal}");
    expect_no_other_answer(&cluster, 0, 1)?;

    adopt(&cluster, &backups[0], &["--accept-loss"])?;
    wait_for("a commit", || {
        // The stores may have found that they lack the floor, and then need to be told too.
        cluster.command(&["accept-loss"])?;
        connect(&backups)?.run("UPDATE shop SET price = price + 5 WHERE price = id")
    })?;
    wait_for("an answer", || sample_table::expect_prices(&cluster.http(0), 5))?;
    expect_listed_at(&cluster, &backups)
}

/// The old machines start their stores again, whose folders have been moved away.
#[test]
fn empty_stores_at_the_old_addresses_do_not_unseat_the_live_ones() -> Result<()> {
    let (cluster, mut strays) = start_and_leave_backups()?;
    for stray in &mut strays {
        fs::remove_dir_all(&stray.dir)?;
        // Each was last given the new addresses of the stores that moved before it.
        let mut addresses = stray.flag("--stores")?.to_string();
        for moved in cluster.stores().iter().filter(|store| store.name < stray.name) {
            let port = moved.peer_port()?;
            addresses = addresses.replace(&format!(":{}", port - MOVED_PORTS), &format!(":{port}"));
        }
        stray.set_flag("--stores", &addresses)?;
    }
    start_backups(&cluster, &strays)?;
    expect_no_other_answer(&cluster, 0, 1)?;
    expect_live_stores_to_be_listed(&cluster)?;
    expect_prices_after_a_commit(&cluster, 2)
}

#[test]
fn a_new_database_at_the_old_addresses_does_not_take_the_nodes() -> Result<()> {
    let (cluster, others) = start_and_leave_backups()?;
    STORES.iter().try_for_each(|store| cluster.kill(store))?;
    others.iter().try_for_each(|other| fs::remove_dir_all(&other.dir))?;
    start_backups(&cluster, &others)?;
    let table = "CREATE TABLE IF NOT EXISTS shop (id bigint PRIMARY KEY)";
    let build = r#"SELECT snapdex.create_index('shop', '{"mappings": {"properties": {}}}')"#;
    wait_for("a table", || connect(&others)?.run(table))?;
    expect_state(connect(&others)?.run(build), "57014")?;
    expect_no_other_answer(&cluster, 0, 1)?;
    STORES.iter().try_for_each(|store| cluster.restart(store))?;
    expect_prices_after_a_commit(&cluster.forbidding_rebuilds(), 2)
}

#[test]
fn a_copy_of_a_store_at_a_new_address_does_not_unseat_its_original() -> Result<()> {
    let cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    let mut stray = back_up_stores(&cluster)?.remove(2);
    let port = stray.peer_port()?;
    let addresses = stray.flag("--stores")?;
    let addresses = addresses.replace(&format!(":{port}"), &format!(":{}", port + MOVED_PORTS));
    stray.set_flag("--stores", &addresses)?;
    start_backups(&cluster, &[stray])?;
    expect_no_other_answer(&cluster, 0, 0)?;
    expect_live_stores_to_be_listed(&cluster)?;
    expect_prices_after_a_commit(&cluster, 1)
}

fn expect_live_stores_to_be_listed(cluster: &Cluster) -> Result<()> {
    expect_listed_at(cluster, &Vec::from_iter(cluster.stores().into_iter().cloned()))
}

/// Health need not be green, since the status may name the strays.
fn expect_prices_after_a_commit(cluster: &Cluster, raised: u64) -> Result<()> {
    sample_table::reprice(cluster, raised)?;
    (0..cluster.nodes().len()).try_for_each(|node| {
        wait_for("an answer", || sample_table::expect_prices(&cluster.http(node), raised))
    })
}
