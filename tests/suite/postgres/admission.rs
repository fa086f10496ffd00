//! All the nodes move or lose their folders after a failover, while they still name the former primary.

use anyhow::{Result, ensure};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_tests::{Cluster, wait_for};

use super::failover::{address, expect_only_count, promote, wait_for_record, with_standbys};
use super::one_primary::NODES;
use crate::command_line::printed;
use crate::epochs::wait_for_problem;
use crate::map_histories::restart;

/// `store-2` is the primary and has 60 rows, and `store-1` is down.
fn after_a_failover() -> Result<Cluster> {
    let (cluster, _) = with_standbys(1)?;
    cluster.kill("store-1")?;
    let mut new = promote(&cluster, "store-2")?;
    wait_for("a commit", || new.run("DELETE FROM items WHERE id <= 40"))?;
    wait_for_record(&cluster, &address(&cluster, "store-2")?, &[])?;
    for node in cluster.nodes() {
        wait_for("each node to save the new holder", || {
            let holder = NodeDiscovery::known_map(&node.dir).record.holder;
            let address = address(&cluster, "store-2")?;
            ensure!(holder.is_some_and(|it| it.is_at(&address)));
            Ok(())
        })?;
    }
    Ok(cluster)
}

/// Admits the nodes, which must have waited for that. They then serve the new primary, even after a restart.
fn expect_service_after(cluster: &Cluster, admit: &[&str]) -> Result<()> {
    (0..3).try_for_each(|node| wait_for_problem(cluster, node, "snapdex admit").map(drop))?;
    // A node gives the database a second to answer, and the command can be repeated.
    wait_for("the admission of every node", || {
        let output = cluster.command(admit)?;
        ensure!(!String::from_utf8_lossy(&output.stderr).contains("not admitted"));
        printed(output)
    })?;
    expect_only_count(cluster, 60)?;
    restart(cluster, &NODES, |_| Ok(()))?;
    let mut new = cluster.sql_on("store-2")?;
    wait_for("a commit", || new.run("DELETE FROM items WHERE id <= 50"))?;
    expect_only_count(cluster, 50)
}

#[test]
fn nodes_that_have_all_moved_find_the_primary_in_their_map() -> Result<()> {
    let mut cluster = after_a_failover()?;
    NODES.iter().try_for_each(|node| cluster.readdress(node))?;
    restart(&cluster, &NODES, |_| Ok(()))?;
    expect_service_after(&cluster, &["admit"])
}

#[test]
fn nodes_that_have_all_lost_their_folders_are_told_the_primary() -> Result<()> {
    let cluster = after_a_failover()?;
    restart(&cluster, &NODES, |node| cluster.wipe(node))?;
    wait_for_problem(&cluster, 0, "snapdex admit --database")?;
    let [former, primary] = ["store-1", "store-2"].map(|name| address(&cluster, name).unwrap());
    for (command, reason) in
        [(&["admit"][..], "--database"), (&["admit", "--database", &former], "no database")]
    {
        let output = cluster.command(command)?;
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains(reason), "{output:?}");
    }
    expect_service_after(&cluster, &["admit", "--database", &primary])
}
