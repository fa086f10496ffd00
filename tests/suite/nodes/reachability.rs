//! Searches are answered although some nodes do not reach others.

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, FaultShim, wait_for};

use crate::sample_table::{self, ROWS, expect_error, reprice, total};

/// Nothing listens here.
const CLOSED_PORT: u16 = 1;

#[test]
fn a_new_node_answers_its_first_search_beside_a_paused_one() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let spare = cluster.spare_node(None)?;
    cluster.pause("node-3")?;
    cluster.restart(&spare)?;
    let search = || cluster.http(3).post("/shop/_search?timeout=1m", "{}");
    assert_eq!(total(&wait_for("it to listen", search)?.ok()?), ROWS);
    Ok(())
}

#[test]
fn a_node_that_is_still_joining_does_not_call_itself_cut_off() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    ["store-1", "node-2", "node-3"].iter().try_for_each(|name| cluster.kill(name))?;
    cluster.wipe("node-3")?;
    cluster.restart("node-3")?;
    // One peer's word is too little for it to take the cluster's id. Until it has that, the peer
    // greets it, but takes none of its calls.
    wait_for("it to listen", || cluster.http(2).get("/"))?;
    let response = cluster.http(2).post("/shop/_search?timeout=3s", "{}")?;
    ensure!(response.status == 503 && !response.text.contains("reaches neither"), "{response:?}");

    cluster.kill("node-1")?;
    let response = cluster.http(2).post("/shop/_search?timeout=1m", "{}")?;
    expect_error(response, 503, "reaches neither")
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
