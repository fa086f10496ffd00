//! Moving a replica from one node to another (relocation).
//!
//! Three parties take part in a move: the two nodes, which open and delete a replica; the Raft
//! group, which changes its members; and the roots of searches, which choose replicas. Each acts on
//! its own copy of the map, so a move has stages, and a stage begins only when the previous one is
//! known to be over.
//!
//! ```text
//!                searches use     target members         replicas are open on
//!   before       a b FROM         a b FROM               a b FROM
//!   Copying      a b FROM         a b FROM TO            a b FROM TO
//!   Switching    a b TO           a b FROM TO            a b FROM TO
//!   Retiring     a b TO           a b TO                 a b FROM TO
//!   after        a b TO           a b TO                 a b TO
//! ```
//!
//! So no search goes to a replica that is not ready, or that no longer receives the log.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::ShardId;

use super::{ClusterMap, RosterEntry};
use crate::MemberId;

/// Identifies one of the nodes' Raft groups by what it replicates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ReplicaGroup {
    /// The map itself.
    Map,
    /// A shard.
    Shard(ShardId),
}

/// A move in progress. A group has at most one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMove {
    /// How far it has got.
    pub stage: MoveStage,
    /// The version of the map in which that stage began.
    pub since: u64,
}

/// How far a move has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveStage {
    /// A new replica is catching up.
    Copying {
        /// Where.
        to: MemberId,
        /// The node that it will replace, or `None` if the group is gaining a replica.
        from: Option<MemberId>,
    },
    /// The old replica is no longer listed for searches, but some nodes may not know that yet.
    Switching(MemberId),
    /// The old replica is leaving its group.
    Retiring(MemberId),
}

impl MoveStage {
    /// The node that has a replica which is not listed for searches.
    pub fn moving_node(self) -> MemberId {
        match self {
            MoveStage::Copying { to: node, .. }
            | MoveStage::Switching(node)
            | MoveStage::Retiring(node) => node,
        }
    }
}

impl ClusterMap {
    /// The map, and then every shard.
    pub fn replica_groups(&self) -> impl Iterator<Item = ReplicaGroup> {
        let shards = self.routings.values().flat_map(|routing| routing.iter());
        [ReplicaGroup::Map].into_iter().chain(shards.map(|(shard, _)| ReplicaGroup::Shard(shard)))
    }

    /// The nodes whose replicas of the group may be searched, with the preferred leader first.
    pub fn replica_nodes(&self, replica_group: ReplicaGroup) -> &[MemberId] {
        let ReplicaGroup::Shard(shard) = replica_group else { return &self.map_voters };
        let routing = self.routings.get(&shard.generation);
        routing.and_then(|routing| routing.shards.get(usize::from(shard.number))).map_or(&[], |h| h)
    }

    /// The same, to be changed.
    pub fn replica_nodes_mut(&mut self, replica_group: ReplicaGroup) -> Option<&mut Vec<MemberId>> {
        let ReplicaGroup::Shard(shard) = replica_group else { return Some(&mut self.map_voters) };
        let routing = Arc::make_mut(self.routings.get_mut(&shard.generation)?);
        routing.shards.get_mut(usize::from(shard.number))
    }

    /// All the nodes that have a replica of the group, including one that is moving. Any of them
    /// may lead.
    pub fn member_nodes(&self, replica_group: ReplicaGroup) -> Vec<MemberId> {
        let moving_node = self.stage(replica_group).map(MoveStage::moving_node);
        self.replica_nodes(replica_group).iter().copied().chain(moving_node).collect()
    }

    /// How many replicas `node` has, the map's among them.
    pub fn replicas_on(&self, node: MemberId) -> usize {
        let held = self
            .replica_groups()
            .filter(|&replica_group| self.replica_nodes(replica_group).contains(&node));
        held.count() + self.moves.values().filter(|each| each.stage.moving_node() == node).count()
    }

    /// The members that the group should have. A lost replica serves no searches, so it is removed
    /// without waiting for its replacement.
    pub fn target_members(&self, replica_group: ReplicaGroup) -> Vec<MemberId> {
        let is_gone = |node| self.roster.get(&node).is_none_or(RosterEntry::is_gone);
        let left_out = match self.stage(replica_group) {
            Some(MoveStage::Copying { from: Some(from), .. } | MoveStage::Switching(from)) => {
                is_gone(from).then_some(from)
            }
            Some(MoveStage::Retiring(from)) => Some(from),
            Some(MoveStage::Copying { from: None, .. }) | None => None,
        };
        self.member_nodes(replica_group)
            .into_iter()
            .filter(|&node| Some(node) != left_out)
            .collect()
    }

    /// The stage of the group's move, if it is being moved.
    pub fn stage(&self, replica_group: ReplicaGroup) -> Option<MoveStage> {
        self.moves.get(&replica_group).map(|each| each.stage)
    }
}
