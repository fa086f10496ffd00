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

use super::{ClusterMap, Enrolment};
use crate::MemberId;

/// What one of the nodes' Raft groups replicates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// The map itself.
    Map,
    /// A shard.
    Shard(ShardId),
}

/// A move that is under way. A subject has one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// How far it has got.
    pub stage: Stage,
    /// The version of the map in which that stage began.
    pub since: u64,
}

/// How far a move has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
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

impl Stage {
    /// The node that has a replica and is not a holder.
    pub fn guest(self) -> MemberId {
        match self {
            Stage::Copying { to: node, .. } | Stage::Switching(node) | Stage::Retiring(node) => {
                node
            }
        }
    }
}

impl ClusterMap {
    /// The map, and then every shard.
    pub fn subjects(&self) -> impl Iterator<Item = Subject> {
        let shards = self.layouts.values().flat_map(|layout| layout.iter());
        [Subject::Map].into_iter().chain(shards.map(|(shard, _)| Subject::Shard(shard)))
    }

    /// The nodes that may be asked about `subject`, its preferred leader first.
    pub fn holders(&self, subject: Subject) -> &[MemberId] {
        let Subject::Shard(shard) = subject else { return &self.keepers };
        let layout = self.layouts.get(&shard.generation);
        layout.and_then(|layout| layout.shards.get(usize::from(shard.number))).map_or(&[], |h| h)
    }

    /// The same, to be changed.
    pub fn holders_mut(&mut self, subject: Subject) -> Option<&mut Vec<MemberId>> {
        let Subject::Shard(shard) = subject else { return Some(&mut self.keepers) };
        let layout = Arc::make_mut(self.layouts.get_mut(&shard.generation)?);
        layout.shards.get_mut(usize::from(shard.number))
    }

    /// The nodes that have a replica of `subject`, any of which may lead its group.
    pub fn hosts(&self, subject: Subject) -> Vec<MemberId> {
        let guest = self.stage(subject).map(Stage::guest);
        self.holders(subject).iter().copied().chain(guest).collect()
    }

    /// How many replicas `node` has, the map's among them.
    pub fn replicas_on(&self, node: MemberId) -> usize {
        let held = self.subjects().filter(|&subject| self.holders(subject).contains(&node));
        held.count() + self.moves.values().filter(|each| each.stage.guest() == node).count()
    }

    /// The members that the group should come to have. A replica that is gone serves no searches,
    /// so it need not wait for its successor to be ready.
    pub fn aim(&self, subject: Subject) -> Vec<MemberId> {
        let is_gone = |node| self.roster.get(&node).is_none_or(Enrolment::is_gone);
        let left_out = match self.stage(subject) {
            Some(Stage::Copying { from: Some(from), .. } | Stage::Switching(from)) => {
                is_gone(from).then_some(from)
            }
            Some(Stage::Retiring(from)) => Some(from),
            Some(Stage::Copying { from: None, .. }) | None => None,
        };
        self.hosts(subject).into_iter().filter(|&node| Some(node) != left_out).collect()
    }

    /// The stage of the subject's move, if it is being moved.
    pub fn stage(&self, subject: Subject) -> Option<Stage> {
        self.moves.get(&subject).map(|each| each.stage)
    }
}
