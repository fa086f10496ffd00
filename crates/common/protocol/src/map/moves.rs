//! A replica's way from one node to another.
//!
//! Three parties must follow a move: the two nodes, which open and delete a replica; the Raft group,
//! which changes its members; and the coordinators, which choose whom to ask. Each acts on its own
//! copy of the map, so a move goes in stages, and no stage begins until the last is seen to be over.
//!
//! ```text
//!                searches ask     the group aims for     replicas are open on
//!   before       a b FROM         a b FROM               a b FROM
//!   Copying      a b FROM         a b FROM TO            a b FROM TO
//!   Switching    a b TO           a b FROM TO            a b FROM TO
//!   Retiring     a b TO           a b TO                 a b FROM TO
//!   after        a b TO           a b TO                 a b TO
//! ```
//!
//! So nobody asks a replica that is not ready, or one that the log no longer reaches.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::ShardId;

use super::{ClusterMap, RosterEntry};
use crate::MemberId;

/// What one of the nodes' Raft groups replicates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ReplicaGroup {
    /// The map itself.
    Map,
    /// A shard.
    Shard(ShardId),
}

/// A move that is under way. A subject has one at a time.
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
        /// The holder that it will replace, unless the subject is gaining a copy.
        from: Option<MemberId>,
    },
    /// The old replica is no longer a holder, but not everybody knows.
    Switching(MemberId),
    /// The old replica is leaving its group.
    Retiring(MemberId),
}

impl MoveStage {
    /// The node that has a replica and is not a holder.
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

    /// The nodes that may be asked about `replica_group`, its preferred leader first.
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

    /// The nodes that have a replica of `replica_group`, any of which may lead its group.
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

    /// The members that the group should come to have. A replica that is gone serves no searches,
    /// so it need not wait for its successor to be ready.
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

    /// The stage of the subject's move, if it is being moved.
    pub fn stage(&self, replica_group: ReplicaGroup) -> Option<MoveStage> {
        self.moves.get(&replica_group).map(|each| each.stage)
    }
}
