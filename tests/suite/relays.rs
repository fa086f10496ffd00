//! A node that has lost only its links with the database reaches it through another node.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, FaultShim, wait_for};

use crate::sample_table::{self, ROWS, at, reprice, total};

/// Nothing listens here.
const CLOSED_PORT: u16 = 1;

#[test]
fn a_node_that_is_cut_off_opens_pins_renews_its_lease_and_follows_the_feed() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().stores(1)).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    cluster.kill("node-1")?;
    machines.divert("node-1", cluster.process("store-1")?.peer_port()?, CLOSED_PORT)?;
    cluster.restart("node-1")?;
    reprice(&cluster, 1)?;

    // Pins go the way that the lease does, so this shows that both are relayed.
    let cut_off = cluster.http(0);
    let pin = wait_for("a pin", || cut_off.pin("shop"))?;
    cluster.sql()?.run("DELETE FROM shop WHERE id = 1")?;
    let pinned = wait_for("an answer", || cut_off.post("/_search", &at(&pin))?.ok())?;
    assert_eq!(total(&pinned), ROWS);

    wait_for("its replicas to follow the feed", || {
        let status = cluster.http(1).get("/_status")?.ok()?;
        let shards = status["indexes"][0]["shards"].as_array().into_iter().flatten();
        let replicas = shards.flat_map(|shard| shard["replicas"].as_array().into_iter().flatten());
        let own = replicas.filter(|replica| replica["node"] == "node-1");
        let lags: Vec<_> = own.map(|replica| &replica["lag"]).collect();
        ensure!(lags == [&json!(0); 3], "{lags:?}");
        Ok(())
    })
}

#[test]
fn no_writer_waits_for_a_build_on_a_node_that_the_database_cannot_reach() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().stores(1)).start()?;
    cluster.sql()?.run("CREATE TABLE t (id bigint PRIMARY KEY, n bigint)")?;
    cluster.sql()?.run("INSERT INTO t SELECT n, 0 FROM generate_series(1, 100) n")?;
    let status = cluster.status()?;
    let mut nodes = status["nodes"].as_array().into_iter().flatten();
    let follower = nodes.find(|node| node["group"]["leading"] == false);
    let follower = follower.and_then(|node| node["name"].as_str()).context("no follower")?;
    cluster.kill("store-1")?;
    machines.divert("store-1", cluster.process(follower)?.peer_port()?, CLOSED_PORT)?;
    cluster.restart("store-1")?;

    let mut builder = cluster.sql()?;
    let body = json!({"settings": {"number_of_shards": 6, "number_of_replicas": 0}});
    let build = std::thread::spawn(move || {
        builder.run(&format!("SELECT snapdex.create_index('t', '{body}')"))
    });
    // A build that keeps a writer waiting is failed for that, with another error.
    let mut writer = cluster.sql()?;
    wait_for("the build to end", || {
        writer.run("UPDATE t SET n = n + 1").expect("a write failed");
        ensure!(build.is_finished());
        Ok(())
    })?;
    let error = build.join().expect("it does not panic").expect_err("the build cannot succeed");
    ensure!(format!("{error:?}").contains("cannot reach the nodes of shard"), "{error:?}");
    Ok(())
}
