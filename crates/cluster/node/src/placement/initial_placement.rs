//! The initial placement of a generation's shards.
//!
//! The nodes form a ring, and each shard goes to a few consecutive nodes, as in chained
//! declustering (Hsiao and DeWitt, 1990). With three replicas, every third node together covers the
//! whole index, so a search needs no more nodes than that. The shards' ranges overlap, which lets
//! searches balance their load, and spreads the load of a lost node over many:
//!
//! ```text
//!   shard 0   a b c
//!   shard 1   a b c
//!   shard 2     b c d
//!   shard 3       c d e
//! ```
//!
//! If the shards divide evenly among groups of three nodes, the ranges do not overlap, because a
//! node then sends its logs to only two others. Neighbours in the ring are in different zones where
//! possible.

use snapdex_mvcc::{Generation, ShardId};
use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_schema::IndexDefinition;

use super::cluster_model::{ClusterModel, MAP_VOTERS, NodeCondition, ShardPlacement};
use super::{NodeReports, leader_balance, planner};

/// The nodes for each shard, its preferred leader first. Nodes that are down are used only if there
/// are too few others. The roster must not be empty.
pub fn place_generation(
    map: &ClusterMap,
    node_reports: &NodeReports,
    generation: Generation,
    definition: &IndexDefinition,
) -> Vec<Vec<MemberId>> {
    let mut model = ClusterModel::new(map, node_reports);
    model
        .indexes
        .iter_mut()
        .flat_map(|index| &mut index.shards)
        .for_each(|placement| placement.is_free = false);
    let index = model.indexes.len();
    let wanted = definition.copies();
    let ring = ring(&model, wanted);
    let copies = wanted.min(ring.len());
    let placement = |number: u16| {
        let first = first_host(number.into(), definition.shards.into(), copies, ring.len());
        let mut replica_nodes: Vec<_> =
            (first..first + copies).map(|at| ring[at % ring.len()]).collect();
        replica_nodes.sort_by_key(|&host| model.hosts[host].condition);
        ShardPlacement {
            replica_group: ReplicaGroup::Shard(ShardId { generation, number }),
            replica_nodes,
            is_free: true,
            disk_bytes: 0,
        }
    };
    model.add_index(wanted, (0..definition.shards).map(placement).collect());
    while let Some(step) = planner::next_step(&model).filter(|step| step.to.is_some()) {
        model.take(step);
    }
    leader_balance::even_out(&mut model);
    model.indexes[index].shards.iter().map(|placement| model.nodes(placement)).collect()
}

/// The first map voters of a map that has only its roster.
pub fn place_map_voters(map: &ClusterMap) -> Vec<MemberId> {
    let versions = map.roster.keys().map(|&node| (node, map.version)).collect();
    let mut model = ClusterModel::new(map, &NodeReports { versions, ..NodeReports::default() });
    let replica_nodes = ring(&model, MAP_VOTERS).into_iter().take(MAP_VOTERS).collect();
    model.indexes[0].shards = vec![ShardPlacement {
        replica_group: ReplicaGroup::Map,
        replica_nodes,
        is_free: true,
        disk_bytes: 0,
    }];
    while let Some(step) = planner::next_step(&model) {
        model.take(step);
    }
    model.nodes(&model.indexes[0].shards[0])
}

/// The position in the ring of a shard's first replica.
fn first_host(shard: usize, shards: usize, copies: usize, hosts: usize) -> usize {
    let is_even = hosts.is_multiple_of(copies) && (shards * copies).is_multiple_of(hosts);
    if is_even || shards * copies <= hosts { shard * copies } else { shard * hosts / shards }
}

/// The nodes of the ring. The emptiest come first, because the first nodes get any remainder.
fn ring(model: &ClusterModel, copies: usize) -> Vec<usize> {
    let at_worst = |worst| model.hosts.iter().filter(|host| host.condition <= worst).count();
    let mut left: Vec<_> = (0..model.hosts.len()).collect();
    left.sort_by_key(|&host| (model.hosts[host].condition, model.loads[host]));
    left.truncate(
        at_worst(NodeCondition::Open).max(copies.min(at_worst(NodeCondition::Away))).max(1),
    );

    let mut ring: Vec<usize> = Vec::new();
    let zone = |host: usize| model.hosts[host].zone;
    while !left.is_empty() {
        let neighbours = || ring.iter().rev().take(copies - 1);
        let crowding = |&at: &usize| neighbours().filter(|&&n| zone(n) == zone(left[at])).count();
        ring.push(left.remove((0..left.len()).min_by_key(crowding).unwrap_or(0)));
    }
    ring
}
