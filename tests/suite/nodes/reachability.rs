//! Searches are answered although some nodes do not reach others.

use anyhow::Result;
use snapdex_tests::{Cluster, FaultShim, wait_for};

use crate::sample_table::{self, ROWS, reprice, total};

/// Nothing listens here.
const CLOSED_PORT: u16 = 1;

#[test]
fn a_node_that_is_still_joining_does_not_call_itself_cut_off() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let spare = cluster.spare_node(None)?;
    // The new node waits a while for this one before it takes the cluster's id. Until then, the
    // others greet it, but take none of its calls.
    cluster.pause("node-3")?;
    cluster.restart(&spare)?;
    let first_reply = wait_for("it to listen", || cluster.http(3).post("/shop/_search", "{}"))?;
    assert_eq!(total(&first_reply.ok()?), ROWS);
    Ok(())
}

#[test]
fn searches_in_sql_succeed_while_a_minority_of_the_nodes_reaches_only_the_database() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(5).stores(1)).start()?;
    let (majority, minority) = (["node-1", "node-2", "node-3"], ["node-4", "node-5"]);
    minority.iter().try_for_each(|node| super::operate(&cluster, &["drain", node]).map(drop))?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    for node in minority {
        cluster.kill(node)?;
        for peer in majority {
            machines.divert(node, cluster.process(peer)?.peer_port()?, CLOSED_PORT)?;
        }
        cluster.restart(node)?;
    }
    (3..5)
        .try_for_each(|node| wait_for("it to listen", || cluster.http(node).get("/")).map(drop))?;
    reprice(&cluster, 1)?;
    let mut sql = cluster.sql()?;
    for _ in 0..100 {
        assert_eq!(total(&sql.search("shop", "{}")?), ROWS);
    }
    Ok(())
}
