//! A standby stays enrolled until an operator forgets it, so that no ordinary failover needs one.

use std::fs;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::record::{FolderId, Succession};
use snapdex_protocol::state_file;
use snapdex_tests::{Cluster, wait_for};

use super::failover::{
    address, expect_only_count, promote, wait_for_record, wait_for_standbys, with_standbys,
};
use super::one_primary::{CLOSED_PORT, NODES, isolate, with_proxies};
use super::repair::disconnect;
use super::{assert_fails, restart_with};
use crate::epochs::wait_for_problem;
use crate::map_histories::restart;
use crate::nodes::operate;

/// Waits until the standby `name` has heard from the nodes who holds the present epoch.
fn wait_until_informed(cluster: &Cluster, name: &str) -> Result<()> {
    let epoch = cluster.status()?["database"]["epoch"].as_u64().context("there is no epoch")?;
    let file = cluster.process(name)?.dir.join("data/snapdex/succession");
    wait_for("the standby to hear of the holder", || {
        let saved: Option<(FolderId, Succession)> = state_file::read(&file)?;
        ensure!(matches!(saved, Some((_, Succession::After(_, it))) if it.number == epoch));
        Ok(())
    })
}

/// Stops the only standby, and waits until the map no longer waits for it.
fn make_absent(cluster: &Cluster) -> Result<()> {
    operate(cluster, &["settings", "--replace-after", "3s"])?;
    cluster.kill("store-2")?;
    wait_for_record(cluster, &address(cluster, "store-1")?, &[])?;
    operate(cluster, &["settings", "--replace-after", "300s"]).map(drop)
}

#[test]
fn a_second_standby_takes_over_from_the_first_without_ever_having_followed_it() -> Result<()> {
    let (cluster, mut first) = with_standbys(2)?;
    let cluster = cluster.forbidding_rebuilds();
    disconnect(&cluster, &mut first, "store-3")?;
    cluster.kill("store-1")?;
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id > 90")?;
    expect_only_count(&cluster, 90)?;
    wait_until_informed(&cluster, "store-3")?;

    cluster.kill("store-2")?;
    promote(&cluster, "store-3")?.run("DELETE FROM items WHERE id <= 50")?;
    expect_only_count(&cluster, 50)
}

#[test]
fn a_standby_takes_over_after_all_the_nodes_have_moved_at_once() -> Result<()> {
    let (mut cluster, _) = with_standbys(1)?;
    let nodes = ["node-1", "node-2", "node-3"];
    nodes.iter().try_for_each(|name| cluster.readdress(name))?;
    restart(&cluster, &nodes, |_| Ok(()))?;
    (0..3).try_for_each(|at| wait_for_problem(&cluster, at, "run `snapdex admit`").map(drop))?;
    operate(&cluster, &["admit"])?;
    let folder = cluster.process("store-2")?.dir.join("data/snapdex");
    wait_for("the standby to follow the map", || {
        let moved = NodeDiscovery::known_map(&folder).moved;
        ensure!(moved.len() == nodes.len(), "only {moved:?} have moved");
        Ok(())
    })?;

    cluster.kill("store-1")?;
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id > 90")?;
    expect_only_count(&cluster, 90)
}

#[test]
fn a_promoted_standby_that_was_passed_over_does_not_depose_the_new_primary() -> Result<()> {
    let (cluster, _, network, _machines) = with_proxies(2)?;
    cluster.terminate("store-1")?;
    isolate(&network, "store-3");
    let mut passed_over = promote(&cluster, "store-3")?;
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id <= 40")?;

    network.heal(true);
    assert_fails(passed_over.run("DELETE FROM items WHERE id = 99"), "57014", "snapdex adopt");
    expect_only_count(&cluster, 60)?;

    // Nor is it in turn once its own primary has taken over again.
    cluster.kill("store-3")?;
    let data = cluster.process("store-1")?.dir.join("data");
    let upstream = format!("{} target_session_attrs=primary", cluster.connection_string());
    let settings = data.join("postgresql.auto.conf");
    fs::write(
        &settings,
        format!("{}primary_conninfo = '{upstream}'\n", fs::read_to_string(&settings)?),
    )?;
    fs::write(data.join("standby.signal"), "")?;
    cluster.restart("store-1")?;
    wait_for_standbys(&cluster, 1)?;
    cluster.kill("store-2")?;
    promote(&cluster, "store-1")?.run("DELETE FROM items WHERE id <= 50")?;
    cluster.restart("store-3")?;
    let mut passed_over = cluster.sql_on("store-3")?;
    passed_over.run("SET snapdex.timeout = '100s'")?;
    assert_fails(passed_over.run("DELETE FROM items WHERE id = 99"), "57014", "snapdex adopt");
    expect_only_count(&cluster, 50)
}

#[test]
fn an_absent_standby_holds_no_voter_up_and_still_takes_over() -> Result<()> {
    let (cluster, _) = with_standbys(1)?;
    make_absent(&cluster)?;
    cluster.kill("node-3")?;
    cluster.kill("node-2").and_then(|()| cluster.restart("node-2"))?;
    wait_for("two nodes to go on", || cluster.http(0).get("/items/_count?timeout=1s")?.ok())?;
    cluster.restart("node-3")?;

    cluster.kill("store-1")?;
    cluster.restart("store-2")?;
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id <= 40")?;
    expect_only_count(&cluster, 60)
}

#[test]
fn a_standby_that_has_returned_takes_over_with_a_voter_down() -> Result<()> {
    let (cluster, _) = with_standbys(1)?;
    make_absent(&cluster)?;
    cluster.restart("store-2")?;
    wait_for_standbys(&cluster, 1)?;
    ["store-1", "node-3"].iter().try_for_each(|name| cluster.kill(name))?;
    let mut new = promote(&cluster, "store-2")?;
    wait_for("a commit", || new.run("DELETE FROM items WHERE id <= 40")).map(drop)
}

#[test]
fn a_forgotten_standby_does_not_take_over() -> Result<()> {
    let (cluster, mut primary) = with_standbys(2)?;
    let forget = ["forget", &address(&cluster, "store-2")?];
    operate(&cluster, &forget)?;
    ensure!(operate(&cluster, &forget).unwrap_err().to_string().contains("no standby is enrolled"));

    // It goes on applying for as long as another standby takes to enrol.
    restart(&cluster, &["store-3"], |name| cluster.wipe(name))?;
    wait_for("the other to be enrolled", || {
        ensure!(cluster.log("store-3")?.matches("this standby is enrolled").count() > 1);
        Ok(())
    })?;
    assert_fails(promote(&cluster, "store-2")?.run("DELETE FROM items"), "57014", "not enrolled");
    primary.run("DELETE FROM items WHERE id <= 40")?;
    expect_only_count(&cluster, 60)
}

#[test]
fn a_standby_that_was_cloned_again_is_not_ready_until_it_is_enrolled_itself() -> Result<()> {
    let (cluster, _, _network, machines) = with_proxies(1)?;
    // The map cannot enrol a server that it does not reach.
    let port = cluster.process("store-2")?.peer_port()?;
    NODES.iter().try_for_each(|node| machines.divert(node, port, CLOSED_PORT))?;
    cluster.kill("store-2").and_then(|()| cluster.wipe("store-2"))?;
    cluster.restart("store-2")?;
    let mut standby = cluster.sql_on("store-2")?;
    wait_for("it to follow the feed", || standby.search("items", "{}"))?;
    wait_for("the status to say so", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        let obstacle = &status["replication"]["standbys"][0]["obstacle"];
        ensure!(*obstacle == json!("it is not enrolled"), "{obstacle}");
        Ok(())
    })?;

    NODES.iter().try_for_each(|node| machines.divert(node, port, port))?;
    wait_for_standbys(&cluster, 1)?;
    cluster.kill("store-1")?;
    promote(&cluster, "store-2")?;
    expect_only_count(&cluster, 100)
}

#[test]
fn two_emptied_nodes_rejoin_after_a_failover() -> Result<()> {
    let (cluster, _) = with_standbys(1)?;
    cluster.kill("store-1")?;
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id <= 40")?;
    cluster.wait_for_green()?;
    restart(&cluster, &NODES[..2], |node| cluster.wipe(node))?;
    expect_only_count(&cluster, 60)
}

#[test]
fn a_server_that_starts_first_with_a_new_list_of_nodes_stays_in_its_cluster() -> Result<()> {
    let (cluster, _) = with_standbys(0)?;
    let only = |node| anyhow::Ok(format!("snapdex.nodes = '{node}={}'", address(&cluster, node)?));
    restart_with(&cluster, &only("node-1")?)?;
    expect_only_count(&cluster, 100)?;

    NODES.iter().try_for_each(|node| cluster.kill(node))?;
    let file = cluster.process("store-1")?.dir.join("data/snapdex/cluster-id");
    let before = fs::read(&file)?;
    restart_with(&cluster, &only("node-2")?)?;
    wait_for("the server to save an id with that list", || {
        ensure!(fs::read(&file)? != before);
        Ok(())
    })?;
    NODES.iter().try_for_each(|node| cluster.restart(node))?;
    expect_only_count(&cluster, 100)
}
