//! Taking moves through their stages, and redirecting them when a node is lost meanwhile.
//!
//! [`snapdex_protocol::map::MoveStage`] describes the stages. A stage ends only on reports that
//! were made after every reachable node had learnt of it, so no node is still acting on the
//! previous stage. A stage of the map's own move also waits for the epoch's holder
//! (`map/voter_moves.rs`).

use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, DesiredNodeState, MoveStage, ReplicaGroup, ReplicaMove};

use super::NodeReports;

/// Begins to replace, add or remove a replica.
pub fn begin(
    map: &mut ClusterMap,
    replica_group: ReplicaGroup,
    from: Option<MemberId>,
    to: Option<MemberId>,
) {
    let stage = match to {
        Some(to) => Some(MoveStage::Copying { to, from }),
        None => switch(map, replica_group, from, None),
    };
    enter(map, replica_group, stage);
}

/// Records the memberships that the groups have committed, and ends the stages that are over.
pub fn advance(map: &mut ClusterMap, node_reports: &NodeReports) {
    for (replica_group, known) in &mut map.memberships {
        let seen = node_reports.groups.get(replica_group).map(|group| &group.membership);
        if let Some(later) = seen.filter(|seen| seen.index > known.index) {
            *known = later.clone();
            // The holder must hear of these members too, so the stage begins again.
            if *replica_group == ReplicaGroup::Map {
                map.moves.entry(ReplicaGroup::Map).and_modify(|each| each.since = map.version);
            }
        }
    }
    for (replica_group, each @ ReplicaMove { stage, since }) in map.moves.clone() {
        let is_witnessed =
            replica_group != ReplicaGroup::Map || node_reports.witnessed_move == Some(each);
        let next = match redirected(map, node_reports, replica_group, stage) {
            Some(turned) => Some(turned),
            None if is_witnessed && node_reports.all_know(since) => {
                next_stage(map, node_reports, replica_group, stage)
            }
            None => continue,
        };
        if next != Some(stage) {
            enter(map, replica_group, next);
        }
    }
}

fn next_stage(
    map: &mut ClusterMap,
    node_reports: &NodeReports,
    replica_group: ReplicaGroup,
    stage: MoveStage,
) -> Option<MoveStage> {
    let is_member =
        |node| map.memberships.get(&replica_group).is_some_and(|known| known.includes(node));
    match stage {
        MoveStage::Copying { to, from } if node_reports.has_caught_up(replica_group, to) => {
            switch(map, replica_group, from, Some(to))
        }
        MoveStage::Switching(from) => Some(MoveStage::Retiring(from)),
        // A cancelled new member may be in a membership change that is logged but not committed.
        // Members that restart would then wait for it, so it must stay until a leader has no change
        // pending.
        MoveStage::Retiring(from) if !is_member(from) && node_reports.is_settled(replica_group) => {
            None
        }
        MoveStage::Copying { .. } | MoveStage::Retiring(_) => Some(stage),
    }
}

/// The new stage of a move that has become useless, or would never end, because a node has changed.
fn redirected(
    map: &ClusterMap,
    node_reports: &NodeReports,
    replica_group: ReplicaGroup,
    stage: MoveStage,
) -> Option<MoveStage> {
    let is_gone = |node: MemberId| map.roster.get(&node).is_none_or(|node| node.is_gone());
    let is_draining = |node| {
        map.roster.get(&node).is_some_and(|node| node.desired_state == DesiredNodeState::Draining)
    };
    let lost_replica_node = map
        .replica_nodes(replica_group)
        .iter()
        .copied()
        .find(|&replica_node| is_gone(replica_node));
    match stage {
        MoveStage::Copying { to, .. }
            if is_gone(to) || node_reports.cannot_receive(to, replica_group) =>
        {
            Some(MoveStage::Retiring(to))
        }
        MoveStage::Copying { to, from } if lost_replica_node.is_some() => (!from
            .is_some_and(is_gone))
        .then_some(MoveStage::Copying { to, from: lost_replica_node }),
        MoveStage::Copying { to, .. } if is_draining(to) => Some(MoveStage::Retiring(to)),
        // The group will not remove a live member while it has a lost one.
        MoveStage::Switching(from) | MoveStage::Retiring(from)
            if !is_gone(from) && !node_reports.cannot_receive(from, replica_group) =>
        {
            lost_replica_node.map(|lost| MoveStage::Copying { to: from, from: Some(lost) })
        }
        _ => None,
    }
}

/// Redirects searches from one node to the other, and returns the next stage.
fn switch(
    map: &mut ClusterMap,
    replica_group: ReplicaGroup,
    from: Option<MemberId>,
    to: Option<MemberId>,
) -> Option<MoveStage> {
    let replica_nodes = map.replica_nodes_mut(replica_group)?;
    match replica_nodes.iter().position(|&replica_node| Some(replica_node) == from) {
        Some(at) => drop(replica_nodes.splice(at..=at, to)),
        None => replica_nodes.extend(to),
    }
    from.map(MoveStage::Switching)
}

fn enter(map: &mut ClusterMap, replica_group: ReplicaGroup, stage: Option<MoveStage>) {
    match stage {
        Some(stage) => map.moves.insert(replica_group, ReplicaMove { stage, since: map.version }),
        None => map.moves.remove(&replica_group),
    };
}
