//! Nodes that change their addresses.

use anyhow::Result;
use snapdex_tests::Cluster;

use super::{join, set_flag, wait_until_listed};
use crate::map_histories::{expect_service, restart};
use crate::sample_table;

#[test]
fn nodes_that_move_together_find_each_other() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let nodes = ["node-1", "node-2", "node-3"];
    nodes.iter().try_for_each(|name| cluster.readdress(name))?;
    restart(&cluster, &nodes, |_| Ok(()))?;
    expect_service(&cluster, 1)
}

#[test]
fn a_joined_node_starts_although_two_others_are_listed_at_one_address() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    let survivor = join(&mut cluster)?;
    let dead = join(&mut cluster)?;
    cluster.wait_for_green()?;
    cluster.kill(&dead)?;
    let address = cluster.process(&dead)?.flag("--address")?.to_string();
    let successor = cluster.spare_node(None)?;
    set_flag(&mut cluster, &successor, "--address", &address)?;
    cluster.restart(&successor)?;
    wait_until_listed(&cluster, &successor)?;

    restart(&cluster, &[&survivor], |_| Ok(()))?;
    wait_until_listed(&cluster, &survivor)
}
