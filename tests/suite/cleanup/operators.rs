//! `cleanup`, `pins` and `vouch`, used as their help says.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::json;
use snapdex_tests::{DiskBehavior, FaultShim};

use super::*;
use crate::sample_table;

#[test]
fn an_operator_can_find_the_pin_that_holds_cleanup_back_and_release_it() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).demo(ROWS).start()?;
    let node = cluster.http(0);
    let pin = node.pin("listings")?;
    cluster.sql()?.run(UPDATE)?;
    let holder = "a pin on [listings], with id 1";
    assert!(run(&cluster, &["cleanup"])?.contains(holder));
    assert!(run(&cluster, &["status"])?.contains(&format!("held back by {holder}")));
    let series = format!(r#"snapdex_cleanup_held_seconds{{holder="{holder}"}}"#);
    wait_for("the node to hear of it", || node.metric(&series))?;
    assert!(node.metric("snapdex_pinned_versions")? > 0);

    let listed = run(&cluster, &["pins"])? + &run(&cluster, &["pins", "--json"])?;
    assert!(listed.contains("listings") && !listed.contains(&pin), "{listed}");
    expect_closed(&cluster, "1")?;
    run(&cluster, &["pins", "--release", "1"])?;
    expect_closed(&cluster, &pin)?;
    assert!(run(&cluster, &["pins", "--release", "1"]).is_err());
    assert!(run(&cluster, &["pins"])?.contains("No snapshot is pinned"));
    assert!(run(&cluster, &["cleanup"])?.contains("No snapshot holds it back"));
    expect_versions(&cluster, [ROWS, 0, 0])
}

#[test]
fn cleanup_stays_off_through_a_restart_and_can_still_be_run_by_hand() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).demo(ROWS).start()?;
    run(&cluster, &["cleanup", "--off"])?;
    cluster.kill_all()?;
    cluster.restart_all()?;
    assert!(run(&cluster, &["status"])?.contains("Cleanup is off"));

    // A checkpoint, with its seal, is when a replica would have cleaned up.
    cluster.sql()?.run(UPDATE)?;
    wait_for("every replica to checkpoint a horizon after the update", || {
        let status = cluster.status()?;
        ensure!(total(&status, "durable_position")? == total(&status, "position")?);
        expect_versions(&cluster, [ROWS, 0, ROWS])
    })?;
    run(&cluster, &["cleanup"])?;
    expect_versions(&cluster, [ROWS, 0, 0])?;

    cluster.sql()?.run(UPDATE)?;
    run(&cluster, &["cleanup", "--on"])?;
    wait_for("cleanup to run by itself", || expect_versions(&cluster, [ROWS, 0, 0]))
}

#[test]
fn dev_can_start_with_cleanup_off() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).demo(ROWS).flag("--no-cleanup").start()?;
    assert!(run(&cluster, &["status"])?.contains("Cleanup is off"));
    cluster.sql()?.run(UPDATE)?;
    wait_for("every replica to checkpoint a horizon after the update", || {
        let status = cluster.status()?;
        ensure!(total(&status, "durable_position")? == total(&status, "position")?);
        expect_versions(&cluster, [ROWS, 0, ROWS])
    })?;
    run(&cluster, &["cleanup", "--on"])?;
    wait_for("cleanup to run by itself", || expect_versions(&cluster, [ROWS, 0, 0]))
}

#[test]
fn a_cleanup_comes_to_an_end_while_writes_go_on() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).demo(ROWS).start()?;
    let mut sql = cluster.sql()?;
    let is_over = AtomicBool::new(false);
    sql.run(UPDATE)?;
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            while !is_over.load(Relaxed) {
                sql.run(&format!("{UPDATE} WHERE id % 20 = 0"))?;
            }
            anyhow::Ok(())
        });
        let cleaned = cluster.http(0).post("/_cleanup?timeout=100s", "");
        is_over.store(true, Relaxed);
        ensure!(cleaned?.ok()?["done"] == true);
        writer.join().expect("the writer does not panic")
    })?;
    cluster.verify("listings")
}

#[test]
fn an_operator_may_vouch_when_every_member_answers_but_a_group_waits() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().stores(1).demo(100)).start()?;
    // With under half of their reserves free, the replicas abstain.
    cluster.nodes().iter().try_for_each(|node| machines.set_free(&node.name, 20))?;
    wait_for("the shards to have no leaders", || {
        let vouched = cluster.http(0).post("/_vouch", "")?.ok()?;
        ensure!(vouched["absent"] == json!([]), "{vouched}");
        Ok(())
    })
}

#[test]
fn a_drain_is_refused_if_an_earlier_drain_needs_that_node() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(4).stores(1)).start()?;
    // This keeps the shard away from the node, both when it is placed and when it has to move.
    machines.set_disk("node-4", DiskBehavior::Low)?;
    sample_table::wait_for_disk(&cluster, "node-4", "low")?;
    sample_table::create(&cluster, 2)?;
    run(&cluster, &["drain", "node-1", "--no-wait"])?;
    let refusal = run(&cluster, &["drain", "node-4", "--no-wait"]).expect_err("two would be left");
    assert!(refusal.to_string().contains("only 2 nodes would serve"), "{refusal}");
    Ok(())
}

#[test]
fn survivors_of_a_full_restart_go_on_once_an_operator_vouches_for_them() -> Result<()> {
    let cluster = Cluster::options().demo(ROWS).start()?;
    cluster.wait_for_green()?;
    let needless = run(&cluster, &["vouch"]).expect_err("nobody is missing");
    assert!(needless.to_string().contains("every member answers"), "{needless}");
    cluster.sql()?.run("DELETE FROM listings WHERE id = 1")?;
    cluster.kill_all()?;

    let survivors = ["store-1", "store-2", "node-1", "node-2"];
    survivors.into_iter().try_for_each(|name| cluster.restart(name))?;
    let status = wait_for("the survivors to answer", || {
        let status = cluster.status()?;
        let members = each(&status["stores"]).chain(each(&status["nodes"]));
        ensure!(members.filter(|member| member["up"] == true).count() == survivors.len());
        Ok(status)
    })?;
    assert_eq!(status["health"], "red");

    assert!(run(&cluster, &["vouch"])?.contains("stop waiting for store-3, node-3"));
    wait_for("every group to have a leader", || {
        ensure!(cluster.status()?["health"] == "yellow");
        Ok(())
    })?;
    cluster.sql()?.run("DELETE FROM listings WHERE id = 2")?;
    assert_eq!(cluster.http(0).get("/listings/_count")?.ok()?["count"], ROWS - 2);
    cluster.verify("listings")
}
