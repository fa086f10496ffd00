//! The cluster's map: which generations exist, and which nodes hold their shards.
//!
//! It is a Raft group on a few nodes, and everybody else keeps a copy that may be old. An old copy
//! can delay a search but not falsify it, because the database says which generation to ask and
//! each replica proves for itself that it is caught up.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Generation, Position, ShardId};
use snapdex_schema::IndexDefinition;

use crate::MemberId;

/// One version of the map.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// The index of the last log entry that changed the map.
    pub version: u64,
    /// The highest generation ever added. None at or below it can be added again.
    pub latest: Generation,
    /// The generations that exist.
    pub layouts: BTreeMap<Generation, Arc<Layout>>,
}

/// One generation, and where it lives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// The generation.
    pub generation: Generation,
    /// What it indexes.
    pub definition: IndexDefinition,
    /// No commit at or before this position concerns it.
    pub start: Position,
    /// For each shard, the nodes that hold it. The first is the preferred leader.
    pub shards: Vec<Vec<MemberId>>,
    /// The processes that were running before the generation existed. They alone know that they
    /// cannot have forgotten anything of it, so they may vote at once.
    pub witnesses: Vec<Boot>,
}

/// One run of a node's process, as a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot(pub u64);

/// Orders maps. If all the map's members lose their disks, its versions start again from nothing,
/// so the latest generation counts first: the next to be added puts the new map ahead of the old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(Generation, u64);

impl ClusterMap {
    /// Its place among other copies.
    pub fn rank(&self) -> Rank {
        Rank(self.latest, self.version)
    }

    /// Whether `generation` is gone for good, as opposed to not added yet.
    pub fn has_dropped(&self, generation: Generation) -> bool {
        generation <= self.latest && !self.layouts.contains_key(&generation)
    }
}

impl Layout {
    /// Each shard, with the nodes that hold it.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &[MemberId])> {
        let id = |number| ShardId { generation: self.generation, number };
        (0..).map(id).zip(self.shards.iter().map(Vec::as_slice))
    }
}
