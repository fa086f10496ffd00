//! Stores that move one at a time, which the map records with no operator.

use std::fs;

use anyhow::Result;
use snapdex_tests::{Cluster, wait_for};

use super::{
    MOVED_PORTS, STORES, expect_listed_at, join, move_store, move_stores, set_flag,
    wait_for_saved_moves, wait_until_listed,
};
use crate::map_histories::{copy, expect_service, restart, restore};
use crate::sample_table;
use crate::store_histories::accept_reported_loss;

#[test]
fn a_store_at_a_new_address_rejoins() -> Result<()> {
    let mut cluster = Cluster::start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    move_store(&mut cluster, "store-3", |name| name == "store-3")?;
    // At the second start its folder has not moved, and the others' commands are still the old ones.
    for raised in 1..=2 {
        restart(&cluster, &["store-3", "store-1"], |_| Ok(()))?;
        expect_service(&cluster, raised)?;
    }
    Ok(())
}

#[test]
fn an_emptied_store_at_a_new_address_rejoins() -> Result<()> {
    let mut cluster = Cluster::start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    move_store(&mut cluster, "store-3", |name| name == "store-3")?;
    restart(&cluster, &["store-3"], |name| cluster.wipe(name))?;
    cluster.wait_for_green()?;
    // The others' commands are still the old ones.
    restart(&cluster, &["store-1", "node-1"], |_| Ok(()))?;
    cluster.wait_for_green()?;
    expect_service(&cluster, 1)
}

#[test]
fn a_store_whose_checkpoint_was_damaged_on_its_way_to_a_new_address_rejoins() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    cluster.wait_for_green()?;
    move_store(&mut cluster, "store-3", |name| name == "store-3")?;
    let checkpoint = cluster.process("store-3")?.dir.join("checkpoint");
    restart(&cluster, &["store-3"], |_| Ok(fs::write(&checkpoint, [0xff; 100])?))?;
    expect_service(&cluster, 1)
}

#[test]
fn two_stores_that_were_each_given_only_their_own_new_address_meet() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    let moved = ["store-2", "store-3"];
    for store in moved {
        cluster.wait_for_green()?;
        move_store(&mut cluster, store, |name| name == store)?;
        restart(&cluster, &[store], |_| Ok(()))?;
    }
    cluster.wait_for_green()?;
    restart(&cluster, &moved, |_| Ok(()))?;
    expect_service(&cluster, 1)
}

#[test]
fn an_emptied_founding_node_finds_stores_that_have_all_moved() -> Result<()> {
    let mut cluster = Cluster::start()?;
    sample_table::create(&cluster, 2)?;
    move_stores(&mut cluster)?;
    restart(&cluster, &["node-3"], |name| cluster.wipe(name))?;
    expect_service(&cluster, 1)
}

#[test]
fn a_node_joins_after_most_stores_have_moved() -> Result<()> {
    let mut cluster = Cluster::start()?;
    let moved = ["store-2", "store-3"];
    for store in moved {
        cluster.wait_for_green()?;
        move_store(&mut cluster, store, |name| name.starts_with("store"))?;
        restart(&cluster, &[store], |_| Ok(()))?;
    }
    cluster.wait_for_green()?;
    // Only the first store is still where the seeds say, and it was started with the old addresses.
    join(&mut cluster)?;

    // While the others are down, it cannot say where they are.
    moved.iter().try_for_each(|store| cluster.kill(store))?;
    let late = cluster.spare_node(None)?;
    cluster.restart(&late)?;
    let known = cluster.process(&late)?.dir.join("known-stores");
    wait_for("the cluster to be described", || Ok(fs::metadata(&known)?))?;
    moved.iter().try_for_each(|store| cluster.restart(store))?;
    wait_until_listed(&cluster, &late)
}

#[test]
fn a_store_moves_back_to_an_address_that_it_has_left() -> Result<()> {
    let (mut cluster, first) = start_and_move_first_store()?;
    expect_service(&cluster, 1)?;
    move_first_store_back(&mut cluster, &first)?;
    cluster.wait_for_green()?;
    expect_service(&cluster, 2)
}

#[test]
fn a_store_moves_back_after_the_others_have_moved_together() -> Result<()> {
    let (mut cluster, first) = start_and_move_first_store()?;
    let others = &STORES[1..];
    let addresses = cluster.process("store-1")?.flag("--stores")?.to_string();
    others.iter().try_for_each(|store| set_flag(&mut cluster, store, "--stores", &addresses))?;
    for store in others {
        move_store(&mut cluster, store, |name| name.starts_with("store"))?;
    }
    restart(&cluster, others, |_| Ok(()))?;
    cluster.wait_for_green()?;
    let mut addresses = first;
    for store in others {
        let port = cluster.process(store)?.peer_port()?;
        addresses = addresses.replace(&format!(":{}", port - MOVED_PORTS), &format!(":{port}"));
    }
    move_first_store_back(&mut cluster, &addresses)?;
    cluster.wait_for_green()?;
    expect_service(&cluster, 1)
}

#[test]
fn a_store_moves_back_without_being_told_that_another_has_moved() -> Result<()> {
    let (mut cluster, first) = start_and_move_first_store()?;
    // The second store has the first one's new address, and so does not call it at the old one.
    let addresses = cluster.process("store-1")?.flag("--stores")?.to_string();
    set_flag(&mut cluster, "store-2", "--stores", &addresses)?;
    move_store(&mut cluster, "store-2", |name| name == "store-2")?;
    restart(&cluster, &["store-2"], |_| Ok(()))?;
    cluster.wait_for_green()?;
    move_first_store_back(&mut cluster, &first)?;
    cluster.wait_for_green()?;
    expect_service(&cluster, 1)
}

#[test]
fn a_store_moves_back_while_another_is_down_and_restarts_meanwhile() -> Result<()> {
    let (mut cluster, first) = start_and_move_first_store()?;
    cluster.kill("store-2")?;
    move_first_store_back(&mut cluster, &first)?;
    wait_for_saved_moves(&cluster, "store-3")?;
    restart(&cluster, &["store-1"], |_| Ok(()))?;
    cluster.restart("store-2")?;
    cluster.wait_for_green()?;
    expect_service(&cluster, 1)
}

#[test]
fn a_store_moves_back_while_another_loses_its_disk() -> Result<()> {
    let (mut cluster, first) = start_and_move_first_store()?;
    expect_service(&cluster, 1)?;
    set_flag(&mut cluster, "store-1", "--stores", &first)?;
    restart(&cluster, &["store-3", "store-1"], |name| match name {
        "store-3" => cluster.wipe(name),
        _ => Ok(()),
    })?;
    sample_table::expect_recovery(&cluster, 1)?;
    expect_service(&cluster, 2)
}

#[test]
fn a_store_moves_back_while_another_moves_to_a_new_machine() -> Result<()> {
    let (mut cluster, first) = start_and_move_first_store()?;
    expect_service(&cluster, 1)?;
    STORES.iter().try_for_each(|store| set_flag(&mut cluster, store, "--stores", &first))?;
    move_store(&mut cluster, "store-3", |name| name.starts_with("store"))?;
    let carried = cluster.dir().join("carried");
    restart(&cluster, &["store-3", "store-1"], |name| match name {
        "store-3" => {
            copy(&cluster.process(name)?.dir, &carried)?;
            restore(&cluster, name, &carried)
        }
        _ => Ok(()),
    })?;
    sample_table::expect_recovery(&cluster, 1)?;
    expect_service(&cluster, 2)
}

/// It also returns what the store had in `--stores` before.
fn start_and_move_first_store() -> Result<(Cluster, String)> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    cluster.wait_for_green()?;
    let first = cluster.process("store-1")?.flag("--stores")?.to_string();
    move_store(&mut cluster, "store-1", |name| name == "store-1")?;
    restart(&cluster, &["store-1"], |_| Ok(()))?;
    wait_for_saved_moves(&cluster, "store-1")?;
    cluster.wait_for_green()?;
    Ok((cluster, first))
}

fn move_first_store_back(cluster: &mut Cluster, addresses: &str) -> Result<()> {
    set_flag(cluster, "store-1", "--stores", addresses)?;
    restart(cluster, &["store-1"], |_| Ok(()))
}

#[test]
fn backups_from_before_the_stores_moved_back_are_restored_at_the_present_addresses() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    let first = cluster.process("store-1")?.flag("--stores")?.to_string();
    move_stores(&mut cluster)?;
    let dir = cluster.dir().to_owned();
    let backup = |name: &str| dir.join(format!("backup-{name}"));
    restart(&cluster, &STORES, |name| copy(&cluster.process(name)?.dir, &backup(name)))?;
    for store in STORES {
        cluster.wait_for_green()?;
        let port = cluster.process(store)?.peer_port()?;
        let addresses = cluster.process(store)?.flag("--stores")?;
        let addresses = addresses.replace(&format!(":{port}"), &format!(":{}", port - MOVED_PORTS));
        STORES.iter().try_for_each(|it| set_flag(&mut cluster, it, "--stores", &addresses))?;
        restart(&cluster, &[store], |_| Ok(()))?;
    }
    assert_eq!(cluster.process("store-1")?.flag("--stores")?, first);
    expect_service(&cluster, 1)?;

    restart(&cluster, &STORES, |name| restore(&cluster, name, &backup(name)))?;
    accept_reported_loss(&cluster)?;
    sample_table::expect_recovery(&cluster, 0)?;
    expect_service(&cluster, 2)
}

#[test]
fn the_status_lists_stores_at_the_addresses_that_they_have_moved_to() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    move_stores(&mut cluster)?;
    let moved: Vec<_> = cluster.stores().into_iter().cloned().collect();
    expect_listed_at(&cluster, &moved)?;

    wait_for_saved_moves(&cluster, "node-1")?;
    cluster.kill("store-1")?;
    restart(&cluster, &["node-1"], |_| Ok(()))?;
    expect_listed_at(&cluster, &moved)
}
