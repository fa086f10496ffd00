//! A disk that hangs costs only its own node's replicas.

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, DiskBehavior, FaultShim, wait_for};

use super::operate;
use crate::sample_table::{self, expect_prices};

#[test]
fn a_node_whose_disk_hangs_goes_on_following_the_map() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(4).stores(1)).start()?;
    operate(&cluster, &["drain", "node-4"])?;
    machines.set_disk("node-4", DiskBehavior::Stalled)?;
    // The node never finishes saving the map that this makes.
    operate(&cluster, &["settings", "--replace-after", "1h"])?;
    sample_table::create(&cluster, 2)?;
    wait_for("it to find the new index", || expect_prices(&cluster.http(3), 0))
}

#[test]
fn copies_to_such_a_node_are_sent_elsewhere() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(5).stores(1)).start()?;
    sample_table::create(&cluster, 2)?;
    ["node-4", "node-5"]
        .iter()
        .try_for_each(|node| operate(&cluster, &["drain", node]).map(drop))?;
    machines.set_disk("node-4", DiskBehavior::Stalled)?;
    for node in ["node-4", "node-5"] {
        operate(&cluster, &["drain", node, "--undo"])?;
    }
    operate(&cluster, &["drain", "node-3", "--no-wait"])?;
    wait_for("the drain to end", || {
        let status = cluster.status()?;
        ensure!(status["nodes"][2]["replicas"] == 0, "{}", status["moves"]);
        Ok(())
    })
}
