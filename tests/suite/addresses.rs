//! Members that come back at other addresses, and addresses that pass to other members.

use std::fs::{self, File};
use std::process::Command;
use std::slice;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use snapdex_tests::{Cluster, FaultShim, Process, wait_for};

use crate::map_histories::{copy, expect_service, restart, restore};
use crate::nodes::operate;
use crate::sample_table;

/// What is added to a port to get one that no process uses.
const MOVED_PORTS: u16 = 20;
const STORES: [&str; 3] = ["store-1", "store-2", "store-3"];

#[test]
fn nodes_that_move_together_find_each_other() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let nodes = ["node-1", "node-2", "node-3"];
    nodes.iter().try_for_each(|name| cluster.readdress(name))?;
    restart(&cluster, &nodes, |_| Ok(()))?;
    expect_service(&cluster, 1)
}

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
    wait_for("every member to have heard from the store", || {
        for process in cluster.processes().iter().filter(|process| process.name != "store-3") {
            let heard = fs::read(process.dir.join("store-addresses"))?;
            ensure!(String::from_utf8_lossy(&heard).contains("store-3"));
        }
        Ok(())
    })?;
    move_store(&mut cluster, "store-3", |name| name == "store-3")?;
    restart(&cluster, &["store-3"], |name| cluster.wipe(name))?;
    cluster.wait_for_green()?;
    // The others' commands are still the old ones.
    restart(&cluster, &["store-1", "node-1"], |_| Ok(()))?;
    cluster.wait_for_green()?;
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
fn an_emptied_founding_node_finds_stores_that_have_moved() -> Result<()> {
    let mut cluster = Cluster::start()?;
    sample_table::create(&cluster, 2)?;
    for store in ["store-2", "store-3"] {
        cluster.wait_for_green()?;
        move_store(&mut cluster, store, |name| name.starts_with("store"))?;
        restart(&cluster, &[store], |_| Ok(()))?;
    }
    cluster.wait_for_green()?;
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

/// The backups have the cluster's id, and the addresses that the node was given.
#[test]
fn backups_do_not_start_at_the_old_addresses_of_stores_that_run_elsewhere() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    let backups = back_up_and_move_stores(&mut cluster)?;
    expect_service(&cluster, 1)?;

    let expect_refusal = |backup: &Process, run: &str| {
        let name = format!("{run}-backup-{}", backup.name);
        cluster.spawn(&name, Command::new(&backup.command[0]).args(&backup.command[1..]))?;
        wait_for("the backup to be refused", || {
            let log = fs::read_to_string(cluster.dir().join(format!("logs/{name}.log")))?;
            ensure!(log.contains("this folder may be out of date"), "{log}");
            Ok(File::open(backup.flag("--dir")?)?.try_lock()?)
        })
    };
    backups.iter().try_for_each(|backup| expect_refusal(backup, "first"))?;
    // A supervisor would keep starting them, and so meet a moment when the live stores are down.
    backups.iter().try_for_each(|backup| cluster.kill(&backup.name))?;
    backups.iter().try_for_each(|backup| expect_refusal(backup, "second"))?;
    backups.iter().try_for_each(|backup| cluster.restart(&backup.name))?;
    expect_service(&cluster, 2)
}

/// The backups come back while the node is down. It then cannot reach the live stores.
#[test]
fn a_node_does_not_answer_from_backups_while_the_live_stores_are_silent() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    let backups = back_up_stores_before_any_moves(&mut cluster)?;
    expect_service(&cluster, 1)?;
    wait_for_saved_moves(&cluster, "node-1")?;
    cluster.kill("node-1")?;
    run_backups(&cluster, &backups)?;

    STORES.iter().try_for_each(|store| cluster.pause(store))?;
    cluster.restart("node-1")?;
    expect_backups_to_end_unused(&cluster, &backups, 0)?;
    STORES.iter().try_for_each(|store| cluster.resume(store))?;
    expect_service(&cluster, 2)
}

#[test]
fn a_node_that_was_down_during_the_moves_does_not_answer_from_backups() -> Result<()> {
    start_uninformed_node_beside_backups(|_| Ok(()))
}

#[test]
fn a_node_that_was_emptied_after_the_moves_does_not_answer_from_backups() -> Result<()> {
    start_uninformed_node_beside_backups(|cluster| cluster.wipe("node-3"))
}

/// Only the other nodes know of the moves, and they have been given the new addresses.
fn start_uninformed_node_beside_backups(prepare: fn(&Cluster) -> Result<()>) -> Result<()> {
    let mut cluster = Cluster::start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let uninformed = cluster.dir().join("uninformed");
    restart(&cluster, &["node-3"], |name| copy(&cluster.process(name)?.dir, &uninformed))?;
    let mut backups = back_up_stores_before_any_moves(&mut cluster)?;
    expect_service(&cluster, 1)?;
    let informed = ["node-1", "node-2"];
    informed.iter().try_for_each(|node| wait_for_saved_moves(&cluster, node))?;
    let addresses = cluster.process("store-1")?.flag("--stores")?.to_string();
    for node in cluster.processes_mut().iter_mut().filter(|it| informed.contains(&&*it.name)) {
        node.set_flag("--stores", &addresses)?;
    }
    for node in informed {
        let file = cluster.process(node)?.dir.join("cluster-id");
        let before = fs::read(&file)?;
        restart(&cluster, &[node], |_| Ok(()))?;
        wait_for("the node to save its id with the new addresses", || {
            ensure!(fs::read(&file)? != before);
            Ok(())
        })?;
        cluster.wait_for_green()?;
    }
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
    run_backups(&cluster, &backups)?;
    STORES.iter().try_for_each(|store| cluster.pause(store))?;
    for (number, node) in informed.iter().enumerate() {
        cluster.restart(node)?;
        wait_for("a node to serve", || cluster.http(number).get("/_status"))?;
    }
    cluster.restart("node-3")?;
    expect_backups_to_end_unused(&cluster, &backups, 2)?;
    STORES.iter().try_for_each(|store| cluster.resume(store))?;
    expect_service(&cluster, 2)
}

/// The live stores are lost, and the operator wants the backups to take over where they were made.
#[test]
fn backups_take_over_at_the_old_addresses_once_an_operator_allows_it() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    let backups = back_up_stores_before_any_moves(&mut cluster)?;
    expect_service(&cluster, 1)?;
    wait_for_saved_moves(&cluster, "node-1")?;
    STORES.iter().try_for_each(|store| cluster.kill(store))?;
    start_backups(&cluster, &backups)?;
    expect_backups_to_end_unused(&cluster, &backups, 0)?;

    for backup in &backups {
        fs::remove_file(backup.dir.join("superseded"))?;
        restore(&cluster, &backup.name, &backup.dir)?;
        let addresses = backup.flag("--stores")?;
        let store = cluster.processes_mut().iter_mut().find(|it| it.name == backup.name);
        store.context("there is such a store")?.set_flag("--stores", addresses)?;
    }
    STORES.iter().try_for_each(|store| cluster.restart(store))?;
    expect_service(&cluster, 1)?;
    expect_listed_at(&cluster, &backups)
}

#[test]
fn backups_are_restored_at_the_present_addresses_with_no_further_step() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    back_up_and_move_stores(&mut cluster)?;
    cluster.wait_for_green()?;
    let backup = |name: &str| cluster.dir().join(format!("later-{name}"));
    restart(&cluster, &STORES, |name| copy(&cluster.process(name)?.dir, &backup(name)))?;
    expect_service(&cluster, 1)?;
    restart(&cluster, &STORES, |name| restore(&cluster, name, &backup(name)))?;
    expect_service(&cluster, 1)
}

#[test]
fn a_store_moves_back_to_an_address_that_it_has_left() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    cluster.wait_for_green()?;
    let first = cluster.process("store-3")?.flag("--stores")?.to_string();
    move_store(&mut cluster, "store-3", |name| name == "store-3")?;
    restart(&cluster, &["store-3"], |_| Ok(()))?;
    expect_service(&cluster, 1)?;
    let store = cluster.processes_mut().iter_mut().find(|process| process.name == "store-3");
    store.context("there is such a store")?.set_flag("--stores", &first)?;
    restart(&cluster, &["store-3"], |_| Ok(()))?;
    cluster.wait_for_green()?;
    expect_service(&cluster, 2)
}

#[test]
fn a_store_moves_back_after_the_others_have_moved_together() -> Result<()> {
    let (mut cluster, first) = start_and_move_first_store()?;
    let others = &STORES[1..];
    let addresses = cluster.process("store-1")?.flag("--stores")?.to_string();
    for store in cluster.processes_mut().iter_mut().filter(|it| others.contains(&&*it.name)) {
        store.set_flag("--stores", &addresses)?;
    }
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
    let second = cluster.processes_mut().iter_mut().find(|process| process.name == "store-2");
    second.context("there is such a store")?.set_flag("--stores", &addresses)?;
    move_store(&mut cluster, "store-2", |name| name == "store-2")?;
    restart(&cluster, &["store-2"], |_| Ok(()))?;
    cluster.wait_for_green()?;
    move_first_store_back(&mut cluster, &first)?;
    cluster.wait_for_green()?;
    expect_service(&cluster, 1)
}

#[test]
fn a_store_that_moves_back_waits_for_one_that_is_down_and_may_restart_meanwhile() -> Result<()> {
    let (mut cluster, first) = start_and_move_first_store()?;
    cluster.kill("store-2")?;
    move_first_store_back(&mut cluster, &first)?;
    wait_for("the store to say that it waits", || {
        let log = cluster.log("store-1")?;
        ensure!(log.contains("waits for a majority of the other stores"), "{log}");
        Ok(())
    })?;
    restart(&cluster, &["store-1"], |_| Ok(()))?;
    cluster.restart("store-2")?;
    cluster.wait_for_green()?;
    expect_service(&cluster, 1)
}

/// It also returns what the store had in `--stores` before.
fn start_and_move_first_store() -> Result<(Cluster, String)> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    cluster.wait_for_green()?;
    let store = cluster.process("store-1")?.clone();
    move_store(&mut cluster, "store-1", |name| name == "store-1")?;
    restart(&cluster, &["store-1"], |_| Ok(()))?;
    let left = format!("127.0.0.1:{}\u{1}", store.peer_port()?);
    wait_for("the store to save its move", || {
        ensure!(String::from_utf8_lossy(&fs::read(store.dir.join("store-moves"))?).contains(&left));
        Ok(())
    })?;
    cluster.wait_for_green()?;
    Ok((cluster, store.flag("--stores")?.to_string()))
}

fn move_first_store_back(cluster: &mut Cluster, addresses: &str) -> Result<()> {
    let store = cluster.processes_mut().iter_mut().find(|process| process.name == "store-1");
    store.context("there is such a store")?.set_flag("--stores", addresses)?;
    restart(cluster, &["store-1"], |_| Ok(()))
}

/// The old machines start their stores again, whose folders have been moved away.
#[test]
fn empty_stores_at_the_old_addresses_do_not_unseat_the_live_ones() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    let strays = back_up_and_move_stores(&mut cluster)?;
    expect_service(&cluster, 1)?;
    wait_for_saved_moves(&cluster, "node-1")?;
    let mut emptied = Vec::new();
    for mut stray in strays {
        fs::remove_dir_all(&stray.dir)?;
        // Each was last given the new addresses of the stores that moved before it.
        let mut addresses = stray.flag("--stores")?.to_string();
        for moved in cluster.stores().iter().filter(|store| store.name < stray.name) {
            let port = moved.peer_port()?;
            addresses = addresses.replace(&format!(":{}", port - MOVED_PORTS), &format!(":{port}"));
        }
        stray.set_flag("--stores", &addresses)?;
        emptied.push(stray);
    }
    // The first store knows only the others' old addresses, and so may never get an id.
    start_backups(&cluster, &emptied)?;
    expect_strays_to_give_way(&cluster, &emptied[1..])?;
    expect_service(&cluster, 2)
}

#[test]
fn a_copy_of_a_store_at_a_new_address_does_not_unseat_its_original() -> Result<()> {
    let cluster = Cluster::options().nodes(1).start()?;
    sample_table::create(&cluster, 0)?;
    cluster.wait_for_green()?;
    let mut stray = cluster.process("store-3")?.clone();
    restart_with_backup(&cluster, &mut stray)?;
    cluster.wait_for_green()?;
    let port = stray.peer_port()?;
    let addresses = stray.flag("--stores")?;
    let addresses = addresses.replace(&format!(":{port}"), &format!(":{}", port + MOVED_PORTS));
    stray.set_flag("--stores", &addresses)?;
    let strays = [stray];
    start_backups(&cluster, &strays)?;
    expect_strays_to_give_way(&cluster, &strays)?;
    expect_service(&cluster, 1)
}

/// Waits until all the `strays` have been superseded, which no live store may be.
fn expect_strays_to_give_way(cluster: &Cluster, strays: &[Process]) -> Result<()> {
    let is_superseded = |store: &Process| store.dir.join("superseded").exists();
    let unseated = || cluster.stores().into_iter().find(|store| is_superseded(store));
    wait_for("a store to be superseded", || {
        ensure!(strays.iter().all(is_superseded) || unseated().is_some());
        Ok(())
    })?;
    ensure!(unseated().is_none(), "a live store has been unseated");
    Ok(())
}

#[test]
fn the_status_lists_stores_at_the_addresses_that_they_have_moved_to() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    back_up_and_move_stores(&mut cluster)?;
    let moved: Vec<_> = cluster.stores().into_iter().cloned().collect();
    expect_listed_at(&cluster, &moved)?;

    wait_for_saved_moves(&cluster, "node-1")?;
    cluster.kill("store-1")?;
    restart(&cluster, &["node-1"], |_| Ok(()))?;
    expect_listed_at(&cluster, &moved)
}

fn expect_listed_at(cluster: &Cluster, stores: &[Process]) -> Result<()> {
    wait_for("the status to have the stores' addresses", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        for (number, store) in stores.iter().enumerate() {
            let address = format!("127.0.0.1:{}", store.peer_port()?);
            ensure!(status["stores"][number]["address"] == address, "{status}");
        }
        Ok(())
    })
}

/// Waits until `node` has saved that every store has left its first address.
fn wait_for_saved_moves(cluster: &Cluster, node: &str) -> Result<()> {
    wait_for("the node to save the moves", || {
        let saved = fs::read(cluster.process(node)?.dir.join("store-moves"))?;
        for store in cluster.stores() {
            // The address is followed by how often the store has left it or come back.
            let left = format!("127.0.0.1:{}\u{1}", store.peer_port()? - MOVED_PORTS);
            ensure!(String::from_utf8_lossy(&saved).contains(&left));
        }
        Ok(())
    })
}

fn start_backups(cluster: &Cluster, backups: &[Process]) -> Result<()> {
    backups.iter().try_for_each(|backup| {
        let name = format!("backup-{}", backup.name);
        cluster.spawn(&name, Command::new(&backup.command[0]).args(&backup.command[1..]))
    })
}

/// Starts the backups, which no node must be up to stop, and waits until they are a database.
fn run_backups(cluster: &Cluster, backups: &[Process]) -> Result<()> {
    start_backups(cluster, backups)?;
    wait_for("the backups to have a leader", || {
        let logs = backups.iter().flat_map(|it| cluster.log(&format!("backup-{}", it.name)));
        ensure!(logs.collect::<String>().contains("leading, as"));
        Ok(())
    })
}

/// Searches at the node with this number until all the backups have ended. The live stores must be
/// silent, so that any answer is from the backups.
fn expect_backups_to_end_unused(cluster: &Cluster, backups: &[Process], node: usize) -> Result<()> {
    let mut answer = None;
    wait_for("the backups to end", || {
        let reply = cluster.http(node).get("/shop/_search?size=1&timeout=200ms");
        answer = reply.and_then(|reply| reply.ok()).ok();
        for backup in backups.iter().filter(|_| answer.is_none()) {
            let log = cluster.log(&format!("backup-{}", backup.name))?;
            ensure!(log.contains("this folder may be out of date"), "{log}");
            File::open(&backup.dir)?.try_lock()?;
        }
        Ok(())
    })?;
    ensure!(answer.is_none(), "the node has answered from the backups: {answer:?}");
    Ok(())
}

/// No member has a record of the moves, as when an earlier release made them, so both databases run.
#[test]
fn a_node_uses_no_store_while_backups_run_beside_the_live_ones() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    let backups = run_backups_after_unrecorded_moves(&mut cluster)?;
    cluster.restart("node-1")?;
    let expect_refusal = || {
        wait_for("the node to name the twins", || {
            let status = cluster.http(0).get("/_status")?.ok()?;
            ensure!(status["problems"].to_string().contains("store-1 runs both at"), "{status}");
            ensure!(status["health"] == "red", "{status}");
            Ok(())
        })
    };
    expect_refusal()?;
    ensure!(sample_table::expect_prices(&cluster.http(0), 1).is_err(), "the node has answered");
    // A live store that restarts does not give way to its backup.
    restart(&cluster, &["store-1"], |_| Ok(()))?;
    expect_refusal()?;

    for backup in &backups {
        kill(Pid::from_raw(backup.pid()?), Signal::SIGKILL)?;
    }
    expect_service(&cluster, 2)
}

#[test]
fn a_node_that_knows_of_twins_does_not_ask_one_that_reaches_only_the_backups() -> Result<()> {
    const CLOSED_PORT: u16 = 1;
    let machines = FaultShim::new()?;
    let mut cluster = machines.host(Cluster::options().nodes(2)).start()?;
    run_backups_after_unrecorded_moves(&mut cluster)?;
    for store in cluster.stores() {
        machines.divert("node-2", store.peer_port()?, CLOSED_PORT)?;
    }
    ["node-1", "node-2"].iter().try_for_each(|node| cluster.restart(node))?;
    // Only a database can say that an index does not exist.
    let search = |node| cluster.http(node).get("/missing/_search?timeout=5s");
    wait_for("one node to name the twins, and the other to use the backups", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        ensure!(status["problems"].to_string().contains("runs both at"), "{status}");
        ensure!(search(1)?.status == 404);
        Ok(())
    })?;
    assert_eq!(search(0)?.status, 503);
    Ok(())
}

/// Moves the stores, erases the records of that, and runs their backups at the old addresses. The
/// nodes are left down.
fn run_backups_after_unrecorded_moves(cluster: &mut Cluster) -> Result<Vec<Process>> {
    sample_table::create(cluster, 0)?;
    let backups = back_up_and_move_stores(cluster)?;
    expect_service(cluster, 1)?;
    wait_for("the node to save the moves", || {
        let saved = fs::read(cluster.process("node-1")?.dir.join("store-addresses"))?;
        for store in cluster.stores() {
            let address = format!("127.0.0.1:{}", store.peer_port()?);
            ensure!(String::from_utf8_lossy(&saved).contains(&address));
        }
        Ok(())
    })?;

    cluster.nodes().iter().try_for_each(|node| cluster.kill(&node.name))?;
    restart(cluster, &STORES, |name| {
        Ok(fs::remove_file(cluster.process(name)?.dir.join("store-moves"))?)
    })?;
    for process in backups.iter().chain(cluster.nodes()) {
        fs::remove_file(process.dir.join("store-moves"))?;
    }
    run_backups(cluster, &backups)?;
    Ok(backups)
}

/// Moves the stores one at a time, and tells no node. It returns how to start their backups at the
/// old addresses.
fn back_up_and_move_stores(cluster: &mut Cluster) -> Result<Vec<Process>> {
    let mut backups: Vec<_> = cluster.stores().into_iter().cloned().collect();
    for backup in &mut backups {
        cluster.wait_for_green()?;
        move_store(cluster, &backup.name, |name| name.starts_with("store"))?;
        restart_with_backup(cluster, backup)?;
    }
    Ok(backups)
}

/// The same, but no backup knows that another's store has moved, so they do not stop each other.
fn back_up_stores_before_any_moves(cluster: &mut Cluster) -> Result<Vec<Process>> {
    let mut backups: Vec<_> = cluster.stores().into_iter().cloned().collect();
    for backup in &mut backups {
        cluster.wait_for_green()?;
        restart_with_backup(cluster, backup)?;
    }
    for store in STORES {
        cluster.wait_for_green()?;
        move_store(cluster, store, |name| name.starts_with("store"))?;
        restart(cluster, &[store], |_| Ok(()))?;
    }
    Ok(backups)
}

/// Copies a store's folder while it restarts, and has `backup` use the copy.
fn restart_with_backup(cluster: &Cluster, backup: &mut Process) -> Result<()> {
    let dir = cluster.dir().join(format!("backup-{}", backup.name));
    restart(cluster, &[&backup.name], |_| copy(&backup.dir, &dir))?;
    backup.set_flag("--dir", &dir.to_string_lossy())?;
    backup.set_flag("--sql", "127.0.0.1:0")?;
    backup.dir = dir;
    Ok(())
}

#[test]
fn the_nodes_follow_the_only_store_when_they_are_given_its_new_address() -> Result<()> {
    move_the_database_as_advised(&["store-1"])
}

#[test]
fn the_nodes_follow_stores_that_all_move_at_once_when_they_are_given_the_addresses() -> Result<()> {
    move_the_database_as_advised(&["store-1", "store-2"])
}

fn move_the_database_as_advised(stores: &[&str]) -> Result<()> {
    let mut cluster = Cluster::options().stores(stores.len()).start()?;
    sample_table::create(&cluster, 2)?;
    expect_service(&cluster, 1)?;
    let generation = cluster.status()?["indexes"][0]["generation"].clone();
    for store in stores {
        move_store(&mut cluster, store, |name| name.starts_with("store"))?;
    }
    restart(&cluster, stores, |_| Ok(()))?;
    let addresses = wait_for_advice(&cluster)?;

    let nodes = ["node-1", "node-2", "node-3"];
    for process in cluster.processes_mut().iter_mut().filter(|it| nodes.contains(&&*it.name)) {
        process.set_flag("--stores", &addresses)?;
    }
    nodes.iter().try_for_each(|node| restart(&cluster, &[node], |_| Ok(())))?;
    wait_for("an answer", || sample_table::expect_prices(&cluster.http(0), 1))?;
    expect_service(&cluster, 2)?;
    assert_eq!(cluster.status()?["indexes"][0]["generation"], generation);
    Ok(())
}

#[test]
fn the_nodes_do_not_follow_a_copy_while_its_original_is_down() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let original = cluster.process("store-1")?.clone();
    let aside = cluster.dir().join("original");

    // The copy even has the original's path.
    move_store(&mut cluster, "store-1", |name| name == "store-1")?;
    restart(&cluster, &["store-1"], |_| {
        fs::rename(&original.dir, &aside)?;
        copy(&aside, &original.dir)
    })?;
    // This commit waits for the nodes until it gives up on them.
    wait_for("a commit", || {
        cluster.sql()?.run("CREATE TABLE IF NOT EXISTS other (id bigint PRIMARY KEY)")
    })?;
    let id =
        |node| fs::read(cluster.process(node)?.dir.join("cluster-id")).map_err(anyhow::Error::from);
    let original_id = fs::read(aside.join("cluster-id"))?;
    for node in ["node-1", "node-2", "node-3"] {
        ensure!(id(node)?[..16] == original_id[..16], "{node} has followed the copy");
    }
    Ok(())
}

#[test]
fn a_joined_node_follows_its_seeds_when_the_database_moves() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    let joined = join(&mut cluster)?;
    cluster.wait_for_green()?;

    move_store(&mut cluster, "store-1", |_| true)?;
    cluster.kill("store-1")?;
    // Only nodes that still have the old address are there to answer it.
    restart(&cluster, &[&joined], |_| Ok(()))?;
    cluster.restart("store-1")?;
    restart(&cluster, &["node-1", "node-2", "node-3"], |_| Ok(()))?;
    expect_service(&cluster, 1)
}

#[test]
fn a_joined_node_that_has_followed_a_move_ignores_a_backup_at_the_old_address() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    let joined = join_through(&mut cluster, "node-1")?;
    sample_table::create(&cluster, 1)?;
    cluster.wait_for_green()?;
    let old = cluster.process("store-1")?.clone();
    wait_for("the store to save the roster", || {
        ensure!(String::from_utf8_lossy(&fs::read(old.dir.join("known-map"))?).contains(&joined));
        Ok(())
    })?;
    let backup = cluster.dir().join("backup");
    move_store(&mut cluster, "store-1", |_| true)?;
    restart(&cluster, &["store-1", "node-1"], |name| match name {
        "store-1" => copy(&old.dir, &backup),
        _ => Ok(()),
    })?;
    expect_service(&cluster, 1)?;
    let address = cluster.process("store-1")?.flag("--stores")?.replace("store-1=", "");
    let known = cluster.process(&joined)?.dir.join("known-stores");
    let id = wait_for("the node to save the move", || {
        ensure!(String::from_utf8_lossy(&fs::read(&known)?).contains(&address));
        let id = saved_id(&cluster, &joined)?;
        ensure!(id == saved_id(&cluster, "store-1")?);
        Ok(id)
    })?;

    let store = cluster.processes_mut().iter_mut().find(|process| process.name == old.name);
    store.context("there is a store")?.command = old.command.clone();
    restart(&cluster, &["store-1"], |name| restore(&cluster, name, &backup))?;
    // The second time, the node asks its seed for addresses, which now reaches no store.
    for _ in 0..2 {
        wait_for("the node to refuse the backup", || {
            let status = cluster.http(1).get("/_status")?.ok()?;
            ensure!(status["problems"].to_string().contains("It may be a copy"), "{status}");
            Ok(())
        })?;
        ensure!(saved_id(&cluster, &joined)? == id, "the node has followed the backup");
        restart(&cluster, &[&joined], |_| Ok(()))?;
    }
    Ok(())
}

/// No command but the first node's has the database's address.
#[test]
fn nodes_that_joined_through_a_node_follow_it_when_the_database_moves() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    for seed in ["node-1", "node-2"] {
        join_through(&mut cluster, seed)?;
    }
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;

    // The others run on through the first move, and restart for the second.
    let all = ["store-1", "node-1", "node-2", "node-3"];
    for (raised, restarted) in [(1, &all[..2]), (2, &all[..])] {
        move_store(&mut cluster, "store-1", |_| true)?;
        restart(&cluster, restarted, |_| Ok(()))?;
        expect_service(&cluster, raised)?;
    }
    Ok(())
}

/// As after a failover, when the old primary's host comes back.
#[test]
fn a_joined_node_follows_its_seeds_although_the_old_database_runs() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    // Most of the seeds of each have joined too, and have not followed yet.
    let joined = [cluster.spare_node(None)?, cluster.spare_node(None)?, cluster.spare_node(None)?];
    for name in &joined {
        join_with_seeds(&mut cluster, name, &["node-1", "node-2", "node-3", "node-4"])?;
    }
    sample_table::create(&cluster, 3)?;
    expect_service(&cluster, 1)?;

    move_and_run_the_old_database(&mut cluster)?;
    wait_for("an answer", || sample_table::expect_prices(&cluster.http(3), 1))?;

    tell_of_the_move(&cluster, &["node-1"], &joined)?;
    expect_service(&cluster, 2)
}

#[test]
fn a_joined_node_refuses_searches_while_its_seeds_disagree() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    let joined = cluster.spare_node(None)?;
    join_with_seeds(&mut cluster, &joined, &["node-1", "node-2"])?;
    sample_table::create(&cluster, 3)?;
    expect_service(&cluster, 1)?;
    move_and_run_the_old_database(&mut cluster)?;

    restart(&cluster, &["node-1"], |_| Ok(()))?;
    wait_for("the node to say why it refuses", || {
        let status = cluster.http(3).get("/_status")?.ok()?;
        ensure!(status["problems"].to_string().contains("1 are still with its own"), "{status}");
        Ok(())
    })?;
    // This node has not been told of the move, and could relay the old database's snapshots.
    wait_for("an answer", || sample_table::expect_prices(&cluster.http(1), 1))?;
    let answer = cluster.http(3).get("/shop/_count?timeout=2s")?.ok();
    ensure!(answer.is_err(), "the node has answered: {answer:?}");
    Ok(())
}

#[test]
fn a_joined_node_goes_on_refusing_when_the_seed_that_has_left_falls_silent() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    let joined = cluster.spare_node(None)?;
    join_with_seeds(&mut cluster, &joined, &["store-1", "node-1"])?;
    sample_table::create(&cluster, 3)?;
    expect_service(&cluster, 1)?;
    move_and_run_the_old_database(&mut cluster)?;
    let id = saved_id(&cluster, &joined)?;
    let founders = ["node-1", "node-2", "node-3"];
    restart(&cluster, &founders, |_| Ok(()))?;
    let expect_refusal = || {
        let status = cluster.http(3).get("/_status")?.ok()?;
        ensure!(status["problems"].to_string().contains("uses no database"), "{status}");
        Ok(())
    };
    wait_for("every founding node to leave, and the joined one to refuse", || {
        for name in founders {
            ensure!(saved_id(&cluster, name)? != id, "{name} has the old id");
        }
        expect_refusal()
    })?;

    cluster.kill("node-1")?;
    // Nothing shows that the node has asked its seeds again, which it does every second.
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(4) {
        expect_refusal()?;
        sleep(Duration::from_millis(100));
    }
    let answer = cluster.http(3).get("/shop/_count?timeout=2s")?.ok();
    ensure!(answer.is_err(), "the node has answered: {answer:?}");
    Ok(())
}

#[test]
fn a_copy_where_the_stores_were_does_not_take_a_joined_node_while_they_are_down() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    let joined = join(&mut cluster)?;
    sample_table::create(&cluster, 1)?;
    STORES.iter().try_for_each(|store| wait_for_saved_roster(&cluster, store, &joined))?;
    let mut staging = back_up_stores_before_any_moves(&mut cluster)?;
    expect_service(&cluster, 1)?;
    wait_for_saved_moves(&cluster, &joined)?;
    let stores = cluster.process("store-1")?.flag("--stores")?.to_string();
    let founder = cluster.processes_mut().iter_mut().find(|process| process.name == "node-1");
    founder.context("there is no such node")?.set_flag("--stores", &stores)?;
    restart(&cluster, &["node-1"], |_| Ok(()))?;
    expect_service(&cluster, 2)?;
    let id = saved_id(&cluster, &joined)?;

    let nodes =
        format!("node-1=127.0.0.1:{}", cluster.process("node-1")?.peer_port()? + MOVED_PORTS);
    staging.iter_mut().try_for_each(|store| store.set_flag("--nodes", &nodes))?;
    run_backups(&cluster, &staging)?;
    STORES.iter().try_for_each(|store| cluster.kill(store))?;
    wait_for("the node to say why it refuses", || {
        let status = cluster.http(1).get("/_status")?.ok()?;
        ensure!(status["problems"].to_string().contains("1 are still with its own"), "{status}");
        Ok(())
    })?;
    STORES.iter().try_for_each(|store| cluster.restart(store))?;
    expect_service(&cluster, 3)?;
    ensure!(saved_id(&cluster, &joined)? == id, "the node has followed the copy");
    Ok(())
}

#[test]
fn an_only_seed_does_not_take_a_joined_node_from_the_database_of_the_other_nodes() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    join_through(&mut cluster, "node-1")?;
    sample_table::create(&cluster, 3)?;
    expect_service(&cluster, 1)?;
    move_and_run_the_old_database(&mut cluster)?;

    restart(&cluster, &["node-1"], |_| Ok(()))?;
    wait_for("the node to say why it refuses", || {
        let status = cluster.http(3).get("/_status")?.ok()?;
        ensure!(status["problems"].to_string().contains("2 are still with its own"), "{status}");
        Ok(())
    })?;
    restart(&cluster, &["node-2", "node-3"], |_| Ok(()))?;
    expect_service(&cluster, 2)
}

#[test]
fn a_joined_node_goes_back_with_its_seed_if_a_move_is_undone_before_it_has_followed() -> Result<()>
{
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    let joined = join_through(&mut cluster, "node-1")?;
    sample_table::create(&cluster, 1)?;
    expect_service(&cluster, 1)?;
    wait_for_saved_roster(&cluster, "node-1", &joined)?;
    let id = wait_for("the seed to save its id", || saved_id(&cluster, "node-1"))?;
    wait_for("the store to save its id", || saved_id(&cluster, "store-1"))?;
    let founders = ["store-1", "node-1"];
    let before = cluster.processes().to_vec();
    let image = |cluster: &Cluster, name: &str| cluster.dir().join(format!("image-{name}"));

    // The new database is gone before the joined node hears of it.
    cluster.pause(&joined)?;
    move_store(&mut cluster, "store-1", |_| true)?;
    restart(&cluster, &founders, |name| copy(&cluster.process(name)?.dir, &image(&cluster, name)))?;
    wait_for("the seed to take the new id", || {
        ensure!(saved_id(&cluster, "node-1")? != id);
        Ok(())
    })?;
    cluster.kill("store-1")?;
    cluster.resume(&joined)?;
    wait_for("the node to leave its database", || {
        let status = cluster.http(1).get("/_status")?.ok()?;
        ensure!(status["problems"].to_string().contains("and 0 do not say"), "{status}");
        Ok(())
    })?;

    cluster.kill("node-1")?;
    for (process, before) in cluster.processes_mut().iter_mut().zip(before) {
        process.command = before.command;
    }
    founders.iter().try_for_each(|name| restore(&cluster, name, &image(&cluster, name)))?;
    founders.iter().try_for_each(|name| cluster.restart(name))?;
    expect_service(&cluster, 2)
}

#[test]
fn a_store_that_is_a_seed_at_its_old_and_its_new_address_has_one_vote() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    let port = cluster.process("store-1")?.peer_port()?;
    let joined = cluster.spare_node(None)?;
    let seeds = format!("127.0.0.1:{port},127.0.0.1:{}", port + MOVED_PORTS);
    let process = cluster.processes_mut().iter_mut().find(|process| process.name == joined);
    process.context("there is no such node")?.set_flag("--join", &seeds)?;
    cluster.restart(&joined)?;
    sample_table::create(&cluster, 1)?;
    expect_service(&cluster, 1)?;
    wait_for_saved_roster(&cluster, "store-1", &joined)?;

    move_store(&mut cluster, "store-1", |name| name != joined)?;
    restart(&cluster, &["store-1", "node-1"], |_| Ok(()))?;
    expect_service(&cluster, 2)
}

#[test]
fn joined_nodes_follow_a_failback_although_the_founding_node_is_dead() -> Result<()> {
    let (mut cluster, joined, first) = fail_over_with_both_addresses_as_seeds()?;
    cluster.kill("node-1")?;
    let id = saved_id(&cluster, &joined[0])?;
    fail_back(&mut cluster, &first)?;
    wait_for("the nodes to follow", || {
        for name in &joined {
            ensure!(saved_id(&cluster, name)? != id, "{name} has the old id");
        }
        Ok(())
    })?;
    wait_for("an answer", || sample_table::expect_prices(&cluster.http(1), 2))
}

#[test]
fn a_joined_node_does_not_use_the_failed_primary_after_a_failback() -> Result<()> {
    let (mut cluster, joined, first) = fail_over_with_both_addresses_as_seeds()?;
    joined.iter().try_for_each(|name| cluster.kill(name))?;
    let id = saved_id(&cluster, "node-1")?;
    let failed = fail_back(&mut cluster, &first)?;
    run_backups(&cluster, &[failed])?;
    restart(&cluster, &["node-1"], |_| Ok(()))?;
    wait_for("the founding node to follow", || {
        ensure!(saved_id(&cluster, "node-1")? != id);
        Ok(())
    })?;
    cluster.restart(&joined[0])?;
    let expect_refusal = || {
        let status = cluster.http(1).get("/_status")?.ok()?;
        ensure!(status["problems"].to_string().contains("uses no database"), "{status}");
        Ok(())
    };
    wait_for("the node to refuse", expect_refusal)?;

    cluster.kill("store-1")?;
    // Nothing shows that the node has asked its seeds again, which it does every second.
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(4) {
        expect_refusal()?;
        sleep(Duration::from_millis(100));
    }
    Ok(())
}

/// After a failover that is undone, nothing else tells the abandoned database from a new primary.
#[test]
fn a_joined_node_saves_the_id_that_it_has_left() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    let joined = join_through(&mut cluster, "node-1")?;
    sample_table::create(&cluster, 1)?;
    expect_service(&cluster, 1)?;
    wait_for_saved_roster(&cluster, "store-1", &joined)?;
    let left = wait_for("the node to save its id", || saved_id(&cluster, &joined))?;
    move_store(&mut cluster, "store-1", |name| name != joined)?;
    tell_of_the_move(&cluster, &["store-1", "node-1"], slice::from_ref(&joined))?;
    wait_for("the node to save the id that it has left", || {
        let saved = fs::read(cluster.process(&joined)?.dir.join("known-seeds"))?;
        ensure!(saved.windows(left.len()).any(|it| it == left));
        Ok(())
    })
}

/// Returns a cluster whose only store has moved, the two nodes that have joined it with both of that
/// store's addresses, and its processes as they were before the move.
fn fail_over_with_both_addresses_as_seeds() -> Result<(Cluster, [String; 2], Vec<Process>)> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    let port = cluster.process("store-1")?.peer_port()?;
    let standby = format!("127.0.0.1:{}", port + MOVED_PORTS);
    let seeds = format!("127.0.0.1:{port},{standby}");
    let joined = [cluster.spare_node(None)?, cluster.spare_node(None)?];
    for name in &joined {
        let process = cluster.processes_mut().iter_mut().find(|process| process.name == *name);
        process.context("there is no such node")?.set_flag("--join", &seeds)?;
        cluster.restart(name)?;
    }
    sample_table::create(&cluster, 2)?;
    expect_service(&cluster, 1)?;
    for name in &joined {
        wait_for_saved_roster(&cluster, "store-1", name)?;
        wait_for("the node to save its seed", || {
            Ok(fs::metadata(cluster.process(name)?.dir.join("known-seeds"))?)
        })?;
    }
    let first = cluster.processes().to_vec();
    move_store(&mut cluster, "store-1", |name| !joined.iter().any(|it| it == name))?;
    tell_of_the_move(&cluster, &["store-1", "node-1"], &joined)?;
    expect_service(&cluster, 2)?;
    cluster.wait_for_green()?;
    wait_for("every member to save the move", || {
        let id = saved_id(&cluster, "store-1")?;
        for name in &joined {
            let known = fs::read(cluster.process(name)?.dir.join("known-stores"))?;
            ensure!(String::from_utf8_lossy(&known).contains(&standby), "{name} has not saved it");
        }
        for node in cluster.nodes() {
            ensure!(saved_id(&cluster, &node.name)? == id, "{} has the old id", node.name);
        }
        Ok(())
    })?;
    Ok((cluster, joined, first))
}

/// Has the only store go on at its `first` address, and returns how to start the primary that failed.
fn fail_back(cluster: &mut Cluster, first: &[Process]) -> Result<Process> {
    let mut failed = cluster.process("store-1")?.clone();
    for (process, first) in cluster.processes_mut().iter_mut().zip(first) {
        process.command = first.command.clone();
    }
    restart_with_backup(cluster, &mut failed)?;
    Ok(failed)
}

#[test]
fn a_joined_node_whose_seed_is_dead_follows_a_restore_where_the_stores_have_moved() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).start()?;
    let joined = join_through(&mut cluster, "node-1")?;
    sample_table::create(&cluster, 1)?;
    STORES.iter().try_for_each(|store| wait_for_saved_roster(&cluster, store, &joined))?;
    let backups = back_up_stores_before_any_moves(&mut cluster)?;
    expect_service(&cluster, 1)?;
    wait_for_saved_moves(&cluster, &joined)?;
    let id = saved_id(&cluster, &joined)?;

    cluster.kill("node-1")?;
    STORES.iter().try_for_each(|store| cluster.kill(store))?;
    backups.iter().try_for_each(|backup| restore(&cluster, &backup.name, &backup.dir))?;
    STORES.iter().try_for_each(|store| cluster.restart(store))?;
    wait_for("the node to follow", || {
        ensure!(saved_id(&cluster, &joined)? != id, "it has the old id");
        Ok(())
    })
}

/// Has the only store go on in a copy of its folder, at another address. The nodes are told of that
/// when they next start.
fn move_and_run_the_old_database(cluster: &mut Cluster) -> Result<()> {
    let mut old = cluster.process("store-1")?.clone();
    let aside = cluster.dir().join("old");
    move_store(cluster, "store-1", |_| true)?;
    restart(cluster, &["store-1"], |_| {
        fs::rename(&old.dir, &aside)?;
        copy(&aside, &old.dir)
    })?;
    old.set_flag("--dir", &aside.to_string_lossy())?;
    old.set_flag("--sql", "127.0.0.1:0")?;
    run_backups(cluster, &[old])
}

/// Restarts these founding nodes, and waits until the `joined` ones have followed them. Until those
/// next ask their seeds they answer from the old database, like any node that has not been told.
fn tell_of_the_move(cluster: &Cluster, founders: &[&str], joined: &[String]) -> Result<()> {
    let old = saved_id(cluster, &joined[0])?;
    restart(cluster, founders, |_| Ok(()))?;
    joined.iter().try_for_each(|name| {
        wait_for("a joined node to follow", || {
            ensure!(saved_id(cluster, name)? != old, "{name} has the old id");
            Ok(())
        })
    })
}

#[test]
fn one_recycled_seed_address_does_not_take_a_joined_node_to_a_copy() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    let joined = cluster.spare_node(None)?;
    join_with_seeds(&mut cluster, &joined, &["node-1", "node-2", "node-3"])?;
    let id = start_copy_at_the_first_nodes_address(&mut cluster, &joined)?;

    // Nothing contradicts that seed now, but it is only one of three.
    let others = ["store-1", "node-2", "node-3"];
    others.iter().try_for_each(|name| cluster.kill(name))?;
    for _ in 0..2 {
        wait_for("the node to say why it refuses", || {
            let status = cluster.http(3).get("/_status")?.ok()?;
            ensure!(status["problems"].to_string().contains("and 2 do not say"), "{status}");
            Ok(())
        })?;
        ensure!(saved_id(&cluster, &joined)? == id, "the node has followed the copy");
        restart(&cluster, &[&joined], |_| Ok(()))?;
    }
    others.iter().try_for_each(|name| cluster.restart(name))?;
    sample_table::reprice(&cluster, 3)?;
    wait_for("an answer", || sample_table::expect_prices(&cluster.http(3), 3))
}

/// To the joined node, founding nodes that are down look the same as a cut from them.
#[test]
fn a_copy_of_an_only_seed_does_not_take_a_joined_node_that_reaches_no_other_node() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    let joined = join_through(&mut cluster, "node-1")?;
    let id = start_copy_at_the_first_nodes_address(&mut cluster, &joined)?;

    ["node-2", "node-3"].iter().try_for_each(|name| cluster.kill(name))?;
    wait_for("the node to say why it refuses", || {
        let status = cluster.http(3).get("/_status")?.ok()?;
        ensure!(status["problems"].to_string().contains("and 2 do not say"), "{status}");
        Ok(())
    })?;
    ensure!(saved_id(&cluster, &joined)? == id, "the node has followed the copy");
    Ok(())
}

/// Starts a copy of the only store, whose only node has the name and the address of `node-1`. It
/// returns the id that the `joined` node had before.
fn start_copy_at_the_first_nodes_address(cluster: &mut Cluster, joined: &str) -> Result<Vec<u8>> {
    sample_table::create(cluster, 3)?;
    expect_service(cluster, 1)?;
    let mut staging = cluster.process("store-1")?.clone();
    wait_for_saved_roster(cluster, "store-1", joined)?;
    restart_with_backup(cluster, &mut staging)?;
    expect_service(cluster, 2)?;
    let id = saved_id(cluster, joined)?;

    cluster.kill("node-1")?;
    let nodes = format!("node-1=127.0.0.1:{}", cluster.process("node-1")?.peer_port()?);
    let stores = format!("store-1=127.0.0.1:{}", staging.peer_port()? + MOVED_PORTS);
    staging.set_flag("--nodes", &nodes)?;
    staging.set_flag("--stores", &stores)?;
    run_backups(cluster, &[staging])?;
    cluster.start_twin("node-1", &nodes, &stores)?;
    Ok(id)
}

#[test]
fn a_seed_that_has_moved_is_asked_at_its_new_address() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    let joined = cluster.spare_node(None)?;
    join_with_seeds(&mut cluster, &joined, &["node-1", "node-2"])?;
    sample_table::create(&cluster, 3)?;
    expect_service(&cluster, 1)?;
    cluster.readdress("node-1")?;
    restart(&cluster, &["node-1"], |_| Ok(()))?;
    let moved = format!("127.0.0.1:{}", cluster.process("node-1")?.peer_port()?);
    wait_for_saved_roster(&cluster, &joined, &moved)?;
    restart(&cluster, &[&joined], |_| Ok(()))?;
    expect_service(&cluster, 2)?;

    move_and_run_the_old_database(&mut cluster)?;
    tell_of_the_move(&cluster, &["node-1", "node-2", "node-3"], &[joined])?;
    expect_service(&cluster, 3)
}

#[test]
fn a_seed_that_was_removed_does_not_keep_a_joined_node_from_following() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    let joined = cluster.spare_node(None)?;
    join_with_seeds(&mut cluster, &joined, &["node-1", "node-3"])?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    operate(&cluster, &["drain", "node-3"])?;
    cluster.kill("node-3")?;
    wait_for("the node to be removed", || operate(&cluster, &["remove", "node-3"]))?;
    wait_for("the joined node to hear of that", || {
        let status = cluster.http(3).get("/_status")?.ok()?;
        ensure!(status["nodes"].as_array().is_some_and(|nodes| nodes.len() == 3), "{status}");
        Ok(())
    })?;

    move_and_run_the_old_database(&mut cluster)?;
    tell_of_the_move(&cluster, &["node-1", "node-2"], &[joined])?;
    sample_table::reprice(&cluster, 2)?;
    wait_for("an answer", || sample_table::expect_prices(&cluster.http(3), 2))
}

#[test]
fn a_seed_that_missed_a_move_does_not_take_a_joined_node_back() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    let joined = join_through(&mut cluster, "node-1")?;
    sample_table::create(&cluster, 3)?;
    expect_service(&cluster, 1)?;
    let stale = cluster.process("node-1")?.clone();
    let image = cluster.dir().join("image");
    move_and_run_the_old_database(&mut cluster)?;
    restart(&cluster, &["node-1"], |_| copy(&stale.dir, &image))?;
    tell_of_the_move(&cluster, &["node-2", "node-3"], slice::from_ref(&joined))?;
    expect_service(&cluster, 2)?;
    let store = cluster.process("store-1")?.peer_port()?;
    wait_for("the node to save the store's address", || {
        let saved = fs::read(cluster.process(&joined)?.dir.join("known-stores"))?;
        ensure!(String::from_utf8_lossy(&saved).contains(&format!(":{store}")));
        Ok(())
    })?;

    let seed = cluster.processes_mut().iter_mut().find(|process| process.name == stale.name);
    seed.context("there is no such node")?.command.clone_from(&stale.command);
    restart(&cluster, &["node-1"], |_| {
        fs::remove_dir_all(&stale.dir)?;
        Ok(fs::rename(&image, &stale.dir)?)
    })?;
    wait_for("the seed to run", || cluster.http(0).get("/_status"))?;
    // A node that starts asks its seeds before it answers.
    restart(&cluster, &[&joined], |_| Ok(()))?;
    wait_for("an answer", || sample_table::expect_prices(&cluster.http(3), 2))
}

fn wait_for_saved_roster(cluster: &Cluster, name: &str, text: &str) -> Result<()> {
    wait_for("a member to save the roster", || {
        let saved = fs::read(cluster.process(name)?.dir.join("known-map"))?;
        ensure!(String::from_utf8_lossy(&saved).contains(text));
        Ok(())
    })
}

#[test]
fn a_joined_node_starts_although_two_others_are_listed_at_one_address() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    let survivor = join(&mut cluster)?;
    let dead = join(&mut cluster)?;
    cluster.wait_for_green()?;
    cluster.kill(&dead)?;
    let address = cluster.process(&dead)?.flag("--address")?.to_string();
    let successor = cluster.spare_node(None)?;
    let process = cluster.processes_mut().iter_mut().find(|process| process.name == successor);
    process.expect("it was just added").set_flag("--address", &address)?;
    cluster.restart(&successor)?;
    wait_until_listed(&cluster, &successor)?;

    restart(&cluster, &[&survivor], |_| Ok(()))?;
    wait_until_listed(&cluster, &survivor)
}

/// Nothing that the node or the old folder holds shows that the store has gone on elsewhere.
#[test]
fn a_node_that_missed_a_succession_does_not_follow_the_old_folder() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).nodes(1).start()?;
    let dir = cluster.process("store-1")?.dir.clone();
    let [first, second] = ["first", "second"].map(|name| cluster.dir().join(name));
    let id = wait_for("the node to save its id", || saved_id(&cluster, "node-1"))?;
    wait_for("the store to save its id", || saved_id(&cluster, "store-1"))?;

    cluster.kill("node-1")?;
    restart(&cluster, &["store-1"], |_| {
        fs::rename(&dir, &first)?;
        copy(&first, &dir)
    })?;
    wait_for("a commit", || {
        cluster.sql()?.run("CREATE TABLE IF NOT EXISTS other (id bigint PRIMARY KEY)")
    })?;

    move_store(&mut cluster, "store-1", |name| name == "store-1")?;
    restart(&cluster, &["store-1"], |_| {
        fs::rename(&dir, &second)?;
        Ok(fs::rename(&first, &dir)?)
    })?;
    cluster.restart("node-1")?;
    wait_for_advice(&cluster)?;
    // This commit waits for the node until it gives up on it.
    wait_for("a commit", || {
        cluster.sql()?.run("CREATE TABLE IF NOT EXISTS third (id bigint PRIMARY KEY)")
    })?;
    ensure!(saved_id(&cluster, "node-1")? == id, "the node has followed the old folder");
    assert_eq!(cluster.status()?["health"], "red");
    Ok(())
}

/// Waits until the status, a node and a store all say that the database may have moved. It returns
/// the value of `--stores` that the store advises.
fn wait_for_advice(cluster: &Cluster) -> Result<String> {
    let log = |name| fs::read_to_string(cluster.dir().join(format!("logs/{name}.log")));
    wait_for("advice", || {
        let advice = "restart each node with the new addresses in --stores";
        let problems = cluster.status()?["problems"].to_string();
        ensure!(problems.contains(advice), "{problems}");
        ensure!(log("node-1")?.contains(advice), "the node gives none");
        let log = log("store-1")?;
        let addresses = log.split_once("restart each with --stores ");
        let addresses = addresses.and_then(|(_, rest)| rest.split_once(". "));
        Ok(addresses.context("the store gives none")?.0.to_string())
    })
}

fn saved_id(cluster: &Cluster, name: &str) -> Result<Vec<u8>> {
    Ok(fs::read(cluster.process(name)?.dir.join("cluster-id"))?[..16].to_vec())
}

fn join(cluster: &mut Cluster) -> Result<String> {
    let name = cluster.spare_node(None)?;
    cluster.restart(&name)?;
    wait_until_listed(cluster, &name)?;
    Ok(name)
}

fn join_through(cluster: &mut Cluster, seed: &str) -> Result<String> {
    let name = cluster.spare_node(None)?;
    join_with_seeds(cluster, &name, &[seed])?;
    Ok(name)
}

fn join_with_seeds(cluster: &mut Cluster, name: &str, seeds: &[&str]) -> Result<()> {
    let address = |seed: &&str| Ok(format!("127.0.0.1:{}", cluster.process(seed)?.peer_port()?));
    let addresses: Vec<_> = seeds.iter().map(address).collect::<Result<_>>()?;
    let process = cluster.processes_mut().iter_mut().find(|process| process.name == name);
    process.context("there is no such node")?.set_flag("--join", &addresses.join(","))?;
    cluster.restart(name)?;
    wait_until_listed(cluster, name)
}

fn wait_until_listed(cluster: &Cluster, name: &str) -> Result<()> {
    wait_for("a node to be up", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        ensure!(nodes.any(|node| node["name"] == name && node["up"] == true), "{status}");
        Ok(())
    })
}

/// Changes a store's address in the commands of the processes that `is_told` selects by name.
pub fn move_store(
    cluster: &mut Cluster,
    store: &str,
    is_told: impl Fn(&str) -> bool,
) -> Result<()> {
    let port = cluster.process(store)?.peer_port()?;
    let old = format!("127.0.0.1:{port}");
    let new = format!("127.0.0.1:{}", port + MOVED_PORTS);
    let told = cluster.processes_mut().iter_mut().filter(|process| is_told(&process.name));
    told.flat_map(|process| &mut process.command).for_each(|word| *word = word.replace(&old, &new));
    Ok(())
}
