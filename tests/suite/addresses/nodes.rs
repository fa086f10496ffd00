//! Nodes that change their addresses.

use anyhow::Result;
use snapdex_tests::Cluster;

use super::{join, set_flag, wait_until_listed};
use crate::epochs::{wait_for_problem, wait_until_nodes_know_a_standby};
use crate::map_histories::{copy, expect_service, restart, restore};
use crate::nodes::operate;
use crate::sample_table;

/// Snapshots of their disks would look the same.
#[test]
fn nodes_that_move_together_find_each_other_once_they_are_admitted() -> Result<()> {
    expect_need_of_admission(Cluster::options().stores(1).start()?, |_, _| Ok(()))
}

#[test]
fn copies_of_all_the_nodes_wait_for_an_operator() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    expect_need_of_admission(cluster, |cluster, node| {
        let image = cluster.dir().join(format!("image-of-{node}"));
        copy(&cluster.process(node)?.dir, &image)?;
        restore(cluster, node, &image)
    })
}

#[test]
fn nodes_that_have_all_moved_wait_for_an_operator_if_a_standby_is_enrolled() -> Result<()> {
    let cluster = Cluster::options().postgres().standbys(1).start()?;
    wait_until_nodes_know_a_standby(&cluster)?;
    expect_need_of_admission(cluster, |_, _| Ok(()))
}

#[test]
fn a_database_that_restarts_finds_the_nodes_that_came_back_empty_at_new_addresses() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let nodes = ["node-1", "node-2", "node-3"];
    nodes.iter().try_for_each(|name| cluster.readdress(name))?;
    restart(&cluster, &nodes, |node| cluster.wipe(node))?;
    expect_service(&cluster, 1)?;
    restart(&cluster, &["store-1"], |_| Ok(()))?;
    expect_service(&cluster, 2)
}

fn expect_need_of_admission(
    mut cluster: Cluster,
    prepare: impl Fn(&Cluster, &str) -> Result<()>,
) -> Result<()> {
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let nodes = ["node-1", "node-2", "node-3"];
    nodes.iter().try_for_each(|name| cluster.readdress(name))?;
    restart(&cluster, &nodes, |node| prepare(&cluster, node))?;
    (0..3)
        .try_for_each(|node| wait_for_problem(&cluster, node, "run `snapdex admit`").map(drop))?;
    restart(&cluster, &nodes, |_| Ok(()))?;
    (0..3)
        .try_for_each(|node| wait_for_problem(&cluster, node, "run `snapdex admit`").map(drop))?;
    operate(&cluster, &["admit"])?;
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
