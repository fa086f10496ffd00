//! Only the server that holds the map's epoch is followed. One that has moved, or is a copy, waits for
//! an operator, and no command line and no old disk overrides the map.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_tests::{Cluster, Process, wait_for};

use crate::addresses::move_store;
use crate::map_histories::{back_up, copy, expect_service, restart, restore};
use crate::nodes::operate;
use crate::sample_table::{self, expect_prices, expect_state};

const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

#[test]
fn a_copy_is_not_followed_while_its_original_is_down_although_the_nodes_are_given_its_address()
-> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 2)?;
    let stale = back_up(&cluster, "store-1")?;
    expect_service(&cluster, 1)?;
    wait_for_floor(&cluster)?;
    let original = cluster.process("store-1")?.clone();
    let latest = cluster.dir().join("latest");

    move_store(&mut cluster, "store-1", |_| true)?;
    restart(&cluster, &["store-1"], |name| {
        copy(&original.dir, &latest)?;
        restore(&cluster, name, &stale)
    })?;
    NODES.iter().try_for_each(|node| {
        restart(&cluster, &[node], |_| Ok(()))?;
        wait_for("the map to have a leader", || expect_voters(&cluster, 3))
    })?;
    wait_for_problem(&cluster, 0, "snapdex adopt ")?;
    (0..3).try_for_each(|node| expect_refusal(&cluster, node))?;
    expect_state(cluster.sql()?.run("UPDATE shop SET price = 0"), "57014")?;

    // It lacks a commit, so adopting it takes a second decision.
    let refusal = operate(&cluster, &["adopt", &peer_address(&cluster, "store-1")?]).unwrap_err();
    ensure!(refusal.to_string().contains("--accept-loss"), "{refusal}");
    expect_refusal(&cluster, 0)?;

    restart(&cluster, &["store-1"], |name| restore(&cluster, name, &latest))?;
    adopt(&cluster, "store-1")?;
    expect_service(&cluster, 2)
}

/// The voter with the old disk has never heard of the adoption, and the deposed database neither.
#[test]
fn a_voter_that_has_forgotten_an_adoption_does_not_revive_the_deposed_database() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    expect_service(&cluster, 1)?;
    let old = back_up(&cluster, "node-1")?;
    let deposed = move_and_adopt(&mut cluster)?;
    expect_service(&cluster, 2)?;

    ["store-1", "node-3"].iter().try_for_each(|name| cluster.kill(name))?;
    start_beside(&cluster, &deposed)?;
    restart(&cluster, &NODES[..2], |name| match name {
        "node-1" => restore(&cluster, name, &old),
        _ => Ok(()),
    })?;
    let awaited = format!("waits for the database at {}", peer_address(&cluster, "store-1")?);
    wait_for_problem(&cluster, 0, &awaited)?;
    (0..2).try_for_each(|node| expect_refusal(&cluster, node))?;

    cluster.restart("store-1")?;
    sample_table::reprice(&cluster, 3)?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 3))
}

#[test]
fn an_only_voter_that_has_forgotten_an_adoption_hears_of_it_from_the_holder() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    expect_service(&cluster, 1)?;
    let old = back_up(&cluster, "node-1")?;
    move_and_adopt(&mut cluster)?;
    expect_service(&cluster, 2)?;
    restart(&cluster, &["node-1"], |name| restore(&cluster, name, &old))?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 2))
}

#[test]
fn an_only_voter_waits_for_its_database_until_an_operator_vouches() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 0)?;
    expect_service(&cluster, 1)?;
    move_store(&mut cluster, "store-1", |_| true)?;
    restart(&cluster, &["store-1", "node-1"], |_| Ok(()))?;

    wait_for_problem(&cluster, 0, "run `snapdex vouch`")?;
    expect_refusal(&cluster, 0)?;
    operate(&cluster, &["vouch"])?;
    adopt(&cluster, "store-1")?;
    expect_service(&cluster, 2)
}

#[test]
fn a_vouch_does_not_cover_a_voter_that_starts_later() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    expect_service(&cluster, 1)?;
    ["store-1", "node-2", "node-3"].iter().try_for_each(|name| cluster.kill(name))?;
    operate(&cluster, &["vouch"])?;
    cluster.restart("node-2")?;

    wait_for_problem(&cluster, 0, "waits for the database at")?;
    let ask_leader = || cluster.http(0).get("/_placement?timeout=10s");
    assert_eq!(ask_leader()?.status, 503);
    operate(&cluster, &["vouch"])?;
    wait_for("the map to have a leader", || ask_leader()?.ok()).map(drop)
}

#[test]
fn an_adoption_waits_for_every_voter() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    expect_service(&cluster, 1)?;
    move_store(&mut cluster, "store-1", |name| name == "store-1")?;
    restart(&cluster, &["store-1"], |_| cluster.kill("node-3"))?;
    wait_for_problem(&cluster, 0, "snapdex adopt ")?;

    let refusal = operate(&cluster, &["adopt", &peer_address(&cluster, "store-1")?]).unwrap_err();
    ensure!(refusal.to_string().contains("snapdex remove node-3"), "{refusal}");
    expect_refusal(&cluster, 0)?;
    cluster.restart("node-3")?;
    adopt(&cluster, "store-1")?;
    expect_service(&cluster, 2)
}

/// A cluster whose database has been replaced by an old copy at another address.
fn with_a_stale_copy() -> Result<Cluster> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    let stale = back_up(&cluster, "store-1")?;
    expect_service(&cluster, 1)?;
    wait_for_floor(&cluster)?;
    move_store(&mut cluster, "store-1", |name| name == "store-1")?;
    restart(&cluster, &["store-1"], |name| restore(&cluster, name, &stale))?;
    wait_for_problem(&cluster, 0, "snapdex adopt ")?;
    Ok(cluster)
}

#[test]
fn an_adoption_ends_with_the_leader_that_began_it() -> Result<()> {
    let cluster = with_a_stale_copy()?;

    // It lacks the floor, so the adoption stays in force until its verdict is due.
    let adoption = || NodeDiscovery::known_map(&cluster.nodes()[0].dir).record.adoption;
    let body = format!(r#"{{"address": "{}"}}"#, peer_address(&cluster, "store-1")?);
    std::thread::scope(|scope| {
        let asking =
            scope.spawn(|| while cluster.http(0).post("/_database/adopt", &body).is_ok() {});
        let begun = wait_for("an adoption", || {
            ensure!(adoption().is_some_and(|it| it.is_in_force));
            Ok(())
        });
        NODES.iter().try_for_each(|node| cluster.kill(node))?;
        ensure!(asking.join().is_ok());
        begun
    })?;
    NODES.iter().try_for_each(|node| cluster.restart(node))?;
    wait_for("the adoption to end", || {
        ensure!(adoption().is_none());
        Ok(())
    })
}

#[test]
fn an_adoption_that_waited_for_another_is_not_carried_out() -> Result<()> {
    let cluster = with_a_stale_copy()?;

    // It lacks the floor, so whichever request comes first is in force for seconds, and then fails.
    let body = format!(r#"{{"address": "{}"}}"#, peer_address(&cluster, "store-1")?);
    let ask = || cluster.http(0).post("/_database/adopt", &body).map(|reply| reply.text);
    let replies = std::thread::scope(|scope| {
        let other = scope.spawn(ask);
        anyhow::Ok(ask()? + &other.join().unwrap()?)
    })?;
    ensure!(replies.contains("--accept-loss") && replies.contains("another adoption"), "{replies}");
    Ok(())
}

/// Its replicas could prove the snapshot, but the others may have granted the epoch to another server.
#[test]
fn a_node_that_reaches_no_other_voter_refuses_fresh_searches_but_serves_pins() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    expect_service(&cluster, 1)?;
    let pin = cluster.http(0).post("/shop/_search/point_in_time?keep_alive=10m", "")?.ok()?;

    NODES[1..].iter().try_for_each(|node| cluster.pause(node))?;
    expect_refusal(&cluster, 0)?;
    let body = format!(r#"{{"pit": {{"id": {}}}}}"#, pin["pit_id"]);
    wait_for("an answer at the pin", || cluster.http(0).search("shop", &body))?;
    cluster.resume("node-2")?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 1))
}

/// Has the only store go on at another address, and returns how to start a copy at the old one.
fn move_and_adopt(cluster: &mut Cluster) -> Result<Process> {
    let mut old = cluster.process("store-1")?.clone();
    let aside = cluster.dir().join("deposed");
    move_store(cluster, "store-1", |name| name == "store-1")?;
    restart(cluster, &["store-1"], |_| copy(&old.dir, &aside))?;
    adopt(cluster, "store-1")?;
    old.set_flag("--dir", &aside.to_string_lossy())?;
    old.set_flag("--sql", "127.0.0.1:0")?;
    Ok(old)
}

fn start_beside(cluster: &Cluster, store: &Process) -> Result<()> {
    cluster.spawn("deposed", Command::new(&store.command[0]).args(&store.command[1..]))?;
    wait_for("the deposed database to run", || {
        ensure!(cluster.log("deposed")?.contains("serves SQL"));
        Ok(())
    })
}

/// Has the cluster follow the database that this store is in, once it can.
fn adopt(cluster: &Cluster, store: &str) -> Result<()> {
    let address = peer_address(cluster, store)?;
    wait_for("an adoption", || operate(cluster, &["adopt", &address]).map(drop))
}

/// Waits until the database has the epoch again after a restore, and accepts the loss if that is due.
pub fn accept_loss(cluster: &Cluster) -> Result<()> {
    wait_for("the database to hold the epoch", || {
        let status = cluster.status()?;
        let problems = status["problems"].to_string();
        if problems.contains("accept-loss") {
            operate(cluster, &["accept-loss"])?;
        }
        let is_led = !status["position"].is_null() && !problems.contains(r#""kind":"epoch""#);
        ensure!(is_led && !problems.contains("accept-loss"), "{status}");
        Ok(())
    })
}

/// Waits until the status of the node with this number has a problem with `text`, and returns that.
pub fn wait_for_problem(cluster: &Cluster, node: usize, text: &str) -> Result<String> {
    wait_for("the status to name the problem", || {
        let status = cluster.http(node).get("/_status")?.ok()?;
        let problems = status["problems"].as_array().into_iter().flatten();
        let mut messages = problems.filter_map(|problem| problem["message"].as_str());
        Ok(messages.find(|it| it.contains(text)).with_context(|| status.to_string())?.into())
    })
}

/// Waits until the map has a floor that comes after every commit so far. A restart logs one.
fn wait_for_floor(cluster: &Cluster) -> Result<()> {
    let epoch = || NodeDiscovery::known_map(&cluster.nodes()[0].dir).record.epoch;
    let before = epoch();
    restart(cluster, &["store-1"], |_| Ok(()))?;
    wait_for("a new epoch", || {
        ensure!(epoch() != before);
        Ok(())
    })?;
    cluster.wait_for_green()
}

fn expect_refusal(cluster: &Cluster, node: usize) -> Result<()> {
    let reply =
        wait_for("the node to be up", || cluster.http(node).get("/shop/_count?timeout=1s"))?;
    ensure!(reply.status == 503, "the node has answered {}", reply.status);
    Ok(())
}

fn expect_voters(cluster: &Cluster, wanted: usize) -> Result<()> {
    let status = cluster.status()?;
    let nodes = status["nodes"].as_array().into_iter().flatten();
    let is_voting = |node: &&Value| node["group"]["voting"] == true;
    ensure!(nodes.filter(is_voting).count() == wanted, "{status}");
    Ok(())
}

fn peer_address(cluster: &Cluster, name: &str) -> Result<String> {
    Ok(format!("127.0.0.1:{}", cluster.process(name)?.peer_port()?))
}

pub fn wait_until_nodes_know_a_standby(cluster: &Cluster) -> Result<()> {
    wait_for("the nodes to save the enrolment", || {
        let mut maps = cluster.nodes().into_iter().map(|it| NodeDiscovery::known_map(&it.dir));
        ensure!(maps.all(|map| !map.record.standbys.is_empty()));
        Ok(())
    })
}
