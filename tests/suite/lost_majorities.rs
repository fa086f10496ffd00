//! Two nodes fail, and the majority that comes back goes on without an operator, as long as it has all
//! that the database relies on.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, wait_for};

use crate::sample_table::{self, expect_prices, expect_state, reprice};

#[test]
fn two_nodes_of_three_that_restart_together_go_on() -> Result<()> {
    let cluster = start()?;
    let built = generation(&cluster)?;
    ["node-1", "node-2", "node-3"].into_iter().try_for_each(|name| cluster.kill(name))?;
    ["node-1", "node-2"].into_iter().try_for_each(|name| cluster.restart(name))?;
    expect_service(&cluster, &built)
}

#[test]
fn an_emptied_node_goes_on_with_one_that_has_everything() -> Result<()> {
    let cluster = start()?;
    let built = generation(&cluster)?;
    // The first is paused meanwhile, so that it gets no promise.
    cluster.pause("node-1")?;
    ["node-2", "node-3"].into_iter().try_for_each(|name| cluster.kill(name))?;
    cluster.wipe("node-2")?;
    cluster.resume("node-1")?;
    cluster.restart("node-2")?;
    expect_service(&cluster, &built)
}

#[test]
fn a_node_that_was_paused_goes_on_with_the_survivor_of_the_two_that_paired_up() -> Result<()> {
    let cluster = start()?;
    let built = generation(&cluster)?;
    cluster.pause("node-3")?;
    wait_for("the promises", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        ensure!(status["nodes"][1]["group"]["holds_promise"] == true);
        Ok(())
    })?;
    cluster.kill("node-2")?;
    cluster.resume("node-3")?;
    expect_service(&cluster, &built)
}

#[test]
fn an_emptied_node_and_one_that_has_missed_a_commit_wait_for_the_third() -> Result<()> {
    let cluster = start()?;
    let built = generation(&cluster)?;
    cluster.kill("node-3")?;
    reprice(&cluster, 2)?;
    cluster.pause("node-1")?;
    cluster.kill("node-2")?;
    cluster.wipe("node-2")?;
    ["node-2", "node-3"].into_iter().try_for_each(|name| cluster.restart(name))?;
    expect_state(cluster.sql()?.run("UPDATE shop SET price = 0"), "57014")?;
    cluster.resume("node-1")?;
    wait_for("an answer", || expect_prices(&cluster.http(2), 2))?;
    expect_service(&cluster, &built)
}

#[test]
fn a_build_waits_for_the_only_node_that_has_a_commit_which_it_captured() -> Result<()> {
    let cluster = start()?.forbidding_rebuilds();
    let body = json!({"mappings": {"properties": {"text": {"type": "text"}}},
                      "settings": {"number_of_shards": 2, "number_of_replicas": 2}});
    let mut builder = cluster.sql()?;
    builder.run("CREATE TABLE notes (id bigint PRIMARY KEY, text text)")?;
    builder.run("BEGIN")?;
    builder.run(&format!("SELECT snapdex.create_index('notes', '{body}')"))?;
    cluster.kill("node-3")?;
    // This is more than the database keeps for sending again.
    let rows: Vec<_> = (0..100).map(|id| format!("({id}, '{}')", " ".repeat(120_000))).collect();
    cluster.sql()?.run(&format!("INSERT INTO notes VALUES {}", rows.join(", ")))?;

    cluster.pause("node-1")?;
    cluster.kill("node-2")?;
    let dir = &cluster.process("node-2")?.dir;
    ["log", "shards"].into_iter().try_for_each(|lost| fs::remove_dir_all(dir.join(lost)))?;
    ["node-2", "node-3"].into_iter().try_for_each(|name| cluster.restart(name))?;
    // This waits until the two have attested what they can. They cannot if their map is behind.
    drop(cluster.sql()?.run("UPDATE shop SET price = 0"));
    cluster.resume("node-1")?;

    builder.run("COMMIT")?;
    cluster.wait_for_green()?;
    let found = wait_for("an answer", || cluster.http(2).search("notes", r#"{"size": 0}"#))?;
    assert_eq!(sample_table::total(&found), 100);
    Ok(())
}

fn start() -> Result<Cluster> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    reprice(&cluster, 1)?;
    cluster.wait_for_green()?;
    Ok(cluster)
}

fn generation(cluster: &Cluster) -> Result<Value> {
    Ok(cluster.http(0).get("/_status")?.ok()?["indexes"][0]["generation"].take())
}

/// The index that was `built` takes commits and answers, and the map takes changes.
fn expect_service(cluster: &Cluster, built: &Value) -> Result<()> {
    reprice(cluster, 3)?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 3))?;
    assert_eq!(generation(cluster)?, *built, "the index was given up");
    wait_for("a rebuild", || cluster.sql()?.run("SELECT snapdex.rebuild_index('shop')")).map(drop)
}
