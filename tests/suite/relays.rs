//! A node that has lost only its links with the database reaches it through another node.

use anyhow::{Result, ensure};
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
