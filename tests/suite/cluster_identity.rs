//! Other clusters with the same name and the same secret: namesakes, copies and earlier lives.

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, TWIN_PORTS, wait_for};

use crate::epochs::wait_for_problem;
use crate::map_histories::{back_up, copy, expect_service, restart, restore};
use crate::sample_table::{self, expect_prices, reprice};

const FOREIGN: &str = "belongs to another cluster of the same name";

#[test]
fn a_namesake_at_a_recycled_address_is_kept_out() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    cluster.kill("node-3")?;

    let nodes = format!("node-3=127.0.0.1:{}", cluster.process("node-3")?.peer_port()?);
    let stores = twin_stores(&cluster)?;
    cluster.start_twin("store-1", &nodes, &stores)?;
    let namesake = cluster.start_twin("node-3", &nodes, &stores)?;
    wait_for("the namesake to be founded", || {
        let status = cluster.http(0).at(&namesake).get("/_status")?.ok()?;
        ensure!(status["health"] == "green", "{status}");
        assert_eq!(status["indexes"].as_array().map(Vec::len), Some(0));
        Ok(())
    })?;

    expect_foreign(&cluster, "node-3")?;
    reprice(&cluster, 1)?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 1))
}

#[test]
fn a_copy_of_the_stand_in_is_not_followed() -> Result<()> {
    start_a_copy_of_the_database(Cluster::options().stores(1).start()?)
}

#[test]
fn a_copy_of_postgres_is_not_followed() -> Result<()> {
    start_a_copy_of_the_database(Cluster::options().postgres().start()?)
}

/// The copy is given another address, and still names the original's nodes.
fn start_a_copy_of_the_database(cluster: Cluster) -> Result<()> {
    let mut cluster = cluster.forbidding_rebuilds();
    sample_table::create(&cluster, 2)?;
    let store = cluster.process("store-1")?.clone();
    restart(&cluster, &["store-1"], |_| {
        copy(&store.dir, &cluster.dir().join("twin-store-1"))?;
        // This file names the original's shared memory, which is about to be in use again.
        let _ = std::fs::remove_file(cluster.dir().join("twin-store-1/data/postmaster.pid"));
        Ok(())
    })?;
    expect_service(&cluster, 1)?;

    cluster.start_twin("store-1", store.flag("--nodes")?, &twin_stores(&cluster)?)?;
    wait_for("the copy to be refused", || {
        ensure!(cluster.log("twin-store-1")?.contains("is not enrolled"));
        Ok(())
    })?;
    expect_service(&cluster, 2)
}

/// The copy still names the original's database, and so would take its cluster's id.
#[test]
fn a_copy_of_a_node_does_not_join_while_its_original_runs() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 0)?;
    copy(&back_up(&cluster, "node-1")?, &cluster.dir().join("twin-node-1"))?;
    let node = cluster.process("node-1")?.clone();
    let nodes = format!("node-1=127.0.0.1:{}", node.peer_port()? + TWIN_PORTS);
    let twin = cluster.start_twin("node-1", &nodes, node.flag("--stores")?)?;
    wait_for("the copy to be kept out", || {
        ensure!(cluster.log("twin-node-1")?.contains("so this folder is a copy"));
        Ok(())
    })?;
    // Nor does it take its chance while the original is down.
    cluster.kill("node-1")?;
    assert_eq!(cluster.http(0).at(&twin).get("/shop/_count?timeout=3s")?.status, 503);
    cluster.restart("node-1")?;
    expect_service(&cluster, 1)
}

#[test]
fn a_store_on_the_wrong_folder_costs_no_index_and_a_new_database_gets_the_nodes() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    let right = back_up(&cluster, "store-1")?;
    let generation = || anyhow::Ok(cluster.status()?["indexes"][0]["generation"].clone());
    let original = generation()?;
    assert!(!original.is_null());

    let real = cluster.dir().join("real");
    restart(&cluster, &["store-1"], |name| {
        Ok(std::fs::rename(&cluster.process(name)?.dir, &real)?)
    })?;
    wait_for_problem(&cluster, 0, "is not enrolled")?;
    restart(&cluster, &["store-1"], |name| restore(&cluster, name, &real))?;
    expect_service(&cluster, 1)?;
    assert_eq!(generation()?, original);

    restart(&cluster, &["store-1"], |name| cluster.wipe(name))?;
    // The first build takes the epoch, which ends its session.
    wait_for("a build", || {
        cluster.sql()?.run("DROP TABLE IF EXISTS shop")?;
        sample_table::create(&cluster, 2)
    })?;
    expect_service(&cluster, 2)?;

    // The first database gets them back in the same way.
    restart(&cluster, &["store-1"], |name| restore(&cluster, name, &right))?;
    wait_for("a rebuild", || cluster.sql()?.run("SELECT snapdex.rebuild_index('shop')"))?;
    expect_service(&cluster, 3)
}

#[test]
fn a_node_from_before_the_cluster_was_loaded_again_catches_up() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    reprice(&cluster, 666)?;
    let earlier_life = back_up(&cluster, "node-3")?;
    restart(&cluster, &["store-1", "node-1", "node-2", "node-3"], |name| cluster.wipe(name))?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;

    restart(&cluster, &["node-3"], |name| restore(&cluster, name, &earlier_life))?;
    expect_service(&cluster, 1)
}

#[test]
fn a_store_from_before_the_cluster_was_loaded_again_catches_up() -> Result<()> {
    let cluster = Cluster::start()?;
    sample_table::create(&cluster, 2)?;
    reprice(&cluster, 666)?;
    let earlier_life = back_up(&cluster, "store-1")?;
    let all: Vec<_> = cluster.processes().iter().map(|process| process.name.as_str()).collect();
    restart(&cluster, &all, |name| cluster.wipe(name))?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;

    restart(&cluster, &["store-1"], |name| restore(&cluster, name, &earlier_life))?;
    cluster.wait_for_green()?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 0))?;
    expect_service(&cluster, 1)
}

#[test]
fn a_new_postgres_gets_the_old_nodes_with_its_first_build() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    sample_table::create(&cluster, 2)?;
    reprice(&cluster, 666)?;
    restart(&cluster, &["store-1"], |name| cluster.wipe(name))?;
    sample_table::create(&cluster, 2)?;
    expect_service(&cluster, 1)
}

fn twin_stores(cluster: &Cluster) -> Result<String> {
    Ok(format!("store-1=127.0.0.1:{}", cluster.process("store-1")?.peer_port()? + TWIN_PORTS))
}

pub fn expect_foreign(cluster: &Cluster, name: &str) -> Result<()> {
    wait_for("the status to name the stranger", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        let mut problems = status["problems"].as_array().into_iter().flatten();
        let names_it = |problem: &serde_json::Value| {
            problem["members"][0] == name && problem["message"].to_string().contains(FOREIGN)
        };
        ensure!(problems.any(names_it), "{status}");
        Ok(())
    })
}
