//! Replica placement: which nodes should hold which replicas. Everything here is a pure function of
//! the map and the nodes' latest reports, so a new leader of the map can continue the old leader's
//! work.
//!
//! `initial_placement.rs` places a new generation. After that, `planner.rs` picks the best next
//! move, `move_stages.rs` takes each move through its stages, and `leader_balance.rs` spreads the
//! preferred leaders when nothing is left to move.

mod cluster_model;
mod initial_placement;
mod leader_balance;
mod move_stages;
mod node_reports;
mod planner;
mod room;
#[cfg(test)]
mod tests;

use std::collections::HashSet;

use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, DesiredNodeState, MoveStage, ReplicaGroup};

use self::cluster_model::ClusterModel;
pub use self::initial_placement::{place_generation, place_map_voters};
pub use self::node_reports::NodeReports;
use self::room::DiskRoom;

/// A node receives this many replicas at once. More would only share the same disk and network, and
/// make each wait longer for its copy.
const ARRIVALS_PER_NODE: usize = 2;
/// The most moves that are begun in one version of the map.
const MAX_MOVES_PER_ROUND: usize = 32;

/// Applies to `map`, which will be the next version, every change that the reports call for.
pub fn update_placement(map: &mut ClusterMap, node_reports: &NodeReports) {
    move_stages::advance(map, node_reports);
    begin_moves(map, node_reports);
    if map.moves.is_empty() {
        let mut model = ClusterModel::new(map, node_reports);
        leader_balance::even_out(&mut model);
        model.write_replica_nodes(map);
    }
    drop_removed_nodes(map);
}

/// Whether no move is under way or due.
pub fn is_settled(map: &ClusterMap, node_reports: &NodeReports) -> bool {
    map.moves.is_empty() && planner::next_step(&ClusterModel::new(map, node_reports)).is_none()
}

/// A node that would be given a replica which is needed, but that it has no room for, nor any other.
pub fn node_without_room(map: &ClusterMap, node_reports: &NodeReports) -> Option<MemberId> {
    let mut model = ClusterModel::new(map, node_reports);
    if !map.moves.is_empty() || planner::needed_step(&model).is_some() {
        return None;
    }
    model.hosts.iter_mut().for_each(|host| host.room = DiskRoom::UNLIMITED);
    Some(model.hosts[planner::needed_step(&model)?.to?].node)
}

/// Whether a group has fewer copies than it should, and than there are nodes to take them.
pub fn lacks_copies(map: &ClusterMap, replica_group: ReplicaGroup) -> bool {
    let serving = map
        .roster
        .values()
        .filter(|node| node.desired_state == DesiredNodeState::Serving && !node.is_away);
    map.replica_nodes(replica_group).len()
        < cluster_model::copies(map, replica_group).min(serving.count())
}

/// Begins the best moves, until the next one is to a busy node. Skipping that one could start a
/// move that has to be undone later.
fn begin_moves(map: &mut ClusterMap, node_reports: &NodeReports) {
    let mut model = ClusterModel::new(map, node_reports);
    for _ in 0..MAX_MOVES_PER_ROUND {
        let Some(step) = planner::next_step(&model) else { return };
        let [from, to] = [step.from, step.to].map(|host| host.map(|host| model.hosts[host].node));
        if to.is_some_and(|to| arrivals(map, node_reports, to) >= ARRIVALS_PER_NODE) {
            return;
        }
        move_stages::begin(
            map,
            model.indexes[step.index].shards[step.placement].replica_group,
            from,
            to,
        );
        model.take(step);
        model.indexes[step.index].shards[step.placement].is_free = false;
    }
}

/// The replicas that `node` is receiving, leaving out those whose groups can send it nothing.
fn arrivals(map: &ClusterMap, node_reports: &NodeReports, node: MemberId) -> usize {
    let arriving = map.moves.iter().filter(|&(&replica_group, each)| {
        matches!(each.stage, MoveStage::Copying { to, .. } if to == node)
            && node_reports.is_movable(replica_group)
    });
    arriving.count()
}

/// Deletes removed nodes from the roster, once no group refers to them.
fn drop_removed_nodes(map: &mut ClusterMap) {
    let removing =
        map.roster.iter().filter(|(_, node)| node.desired_state == DesiredNodeState::Removing);
    let empty: HashSet<_> =
        removing.map(|(&node, _)| node).filter(|&node| map.replicas_on(node) == 0).collect();
    map.roster.retain(|node, _| !empty.contains(node));
    map.moved.extend(empty);
}
