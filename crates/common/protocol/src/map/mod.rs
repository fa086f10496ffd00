//! The cluster's map: which nodes and generations there are, and which nodes hold which shards.
//!
//! It is a Raft group on a few nodes, and everybody else keeps a copy that may be old. An old copy
//! can delay a search but not falsify it, because the database says which generation to ask and
//! each replica proves for itself that it is caught up.

mod moves;
mod roster;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Generation, Position, ShardId};
use snapdex_schema::IndexDefinition;

pub use self::moves::{MoveStage, ReplicaGroup, ReplicaMove};
pub use self::roster::{DesiredState, NodeInfo, PlacementSettings, RosterEntry};
use crate::{Member, MemberId, Membership};

/// One version of the map.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Each change adds one. It is 0 only in the blank that stands for no map at all.
    pub version: u64,
    /// Drawn when the first map was made. If every copy is lost, the next first map has another.
    pub bootstrap_id: u32,
    /// The highest generation ever added. None at or below it can be added again.
    pub latest: Generation,
    /// The generations that exist.
    pub routings: BTreeMap<Generation, Arc<IndexRouting>>,
    /// The nodes.
    pub roster: BTreeMap<MemberId, RosterEntry>,
    /// Nodes that may no longer be where a process's own list of addresses says.
    pub moved: BTreeSet<MemberId>,
    /// The nodes that hold the map. The first is the preferred leader.
    pub map_voters: Vec<MemberId>,
    /// The moves that are under way.
    pub moves: BTreeMap<ReplicaGroup, ReplicaMove>,
    /// For each group, the latest membership that it has been seen to commit.
    pub memberships: BTreeMap<ReplicaGroup, Membership>,
    /// How replicas are moved.
    pub settings: PlacementSettings,
}

/// One generation, and where it lives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexRouting {
    /// The generation.
    pub generation: Generation,
    /// What it indexes.
    pub definition: IndexDefinition,
    /// No commit at or before this position concerns it.
    pub start: Position,
    /// For each shard, the nodes that hold it and may be asked. The first is the preferred leader.
    pub shards: Vec<Vec<MemberId>>,
    /// The processes that were running before the generation existed. They alone know that they
    /// cannot have forgotten anything of it, so they may vote at once.
    pub initial_boots: Vec<BootId>,
}

/// One run of a node's process, as a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootId(pub u64);

/// Orders maps. If all the map's members lose their disks, its versions start again from nothing,
/// so the latest generation counts first: the next to be added puts the new map ahead of the old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MapVersion(Generation, u64, u32);

impl ClusterMap {
    /// Its place among other copies.
    pub fn full_version(&self) -> MapVersion {
        MapVersion(self.latest, self.version, self.bootstrap_id)
    }

    /// Whether it only stands in for a map that has not been seen yet.
    pub fn is_placeholder(&self) -> bool {
        self.version == 0
    }

    /// The nodes of the roster, by name.
    pub fn nodes(&self) -> Vec<Member> {
        let mut nodes: Vec<_> = self.roster.values().map(|node| node.info.member.clone()).collect();
        nodes.sort_by(|a, b| a.name.cmp(&b.name));
        nodes
    }

    /// Whether `generation` is gone for good, as opposed to not added yet.
    pub fn has_dropped(&self, generation: Generation) -> bool {
        generation <= self.latest && !self.routings.contains_key(&generation)
    }
}

impl IndexRouting {
    /// Each shard, with the nodes that hold it.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &[MemberId])> {
        let id = |number| ShardId { generation: self.generation, number };
        (0..).map(id).zip(self.shards.iter().map(Vec::as_slice))
    }
}
