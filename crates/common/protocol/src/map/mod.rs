//! The cluster map: which nodes and generations exist, which nodes hold which shards, and which
//! database they follow.
//!
//! A Raft group on a few nodes replicates it, and every other process caches a copy that may be
//! stale. A stale copy can delay a search but never make it wrong, because the database says which
//! generation to search, and each replica proves that it is caught up.

pub mod format7;
mod history;
mod keys;
mod moves;
pub(crate) mod record;
mod roster;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{FeedCursor, Generation, ShardId};
use snapdex_schema::IndexDefinition;

pub use self::history::{MapId, MapTerm};
pub use self::keys::{KeyHash, KeyRight, ScopedKey, ScopedKeys, merge_keys, missing_keys};
pub use self::moves::{MoveStage, ReplicaGroup, ReplicaMove};
use self::record::DatabaseRecord;
pub use self::roster::{DesiredNodeState, NodeInfo, PlacementSettings, RosterEntry};
use crate::{Member, MemberId, Membership, PROTOCOL_VERSIONS};

/// One version of the map.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Each change adds one. It is 0 only in the placeholder that a process has before it has seen
    /// a map.
    pub version: u64,
    /// A random id, chosen when the first map was made. If every copy is lost, the next first map
    /// has another.
    pub bootstrap_id: u32,
    /// The latest terms, oldest first, which tell this history of the map from any other.
    pub terms: Vec<MapTerm>,
    /// The highest generation ever added. None at or below it can be added again.
    pub latest: Generation,
    /// The generations that exist.
    pub routings: BTreeMap<Generation, Arc<IndexRouting>>,
    /// The nodes.
    pub roster: BTreeMap<MemberId, RosterEntry>,
    /// Nodes whose address may differ from the one that a process was started with.
    pub moved: BTreeSet<MemberId>,
    /// The nodes that replicate the map. The first is the preferred leader.
    pub map_voters: Vec<MemberId>,
    /// The moves that are under way.
    pub moves: BTreeMap<ReplicaGroup, ReplicaMove>,
    /// For each group, the latest membership that it is known to have committed.
    pub memberships: BTreeMap<ReplicaGroup, Membership>,
    /// How replicas are moved.
    pub settings: PlacementSettings,
    /// A random id of the Raft group that replicates the map. It changes if that is refounded.
    pub group_nonce: u32,
    /// The version in which the map's voters last changed, or began to.
    pub voters_since: u64,
    /// Which database the cluster follows. Its floors rise without a new version, so only the map's
    /// voters have the latest.
    pub record: DatabaseRecord,
    /// The version of the protocol that a rolling upgrade has reached, or 0. No release has raised it yet.
    pub raised_protocol_version: u16,
    /// The keys that operators have issued.
    pub keys: Arc<ScopedKeys>,
}

/// The routing table of one generation of an index: its definition, and the nodes of each shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexRouting {
    /// The generation.
    pub generation: Generation,
    /// What it indexes.
    pub definition: IndexDefinition,
    /// No commit at or before this place in the feed concerns it.
    pub start: FeedCursor,
    /// For each shard, the nodes that hold it and may be asked. The first is the preferred leader.
    pub shards: Vec<Vec<MemberId>>,
    /// The processes that were running before the generation existed. Only they can be sure that
    /// they have lost none of its data, so they may vote without recovering first.
    pub initial_boots: Vec<BootId>,
}

/// One run of a node's process, as a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootId(pub u64);

impl ClusterMap {
    /// Whether this is the placeholder that a process has before it has seen a map. That of a
    /// restored database has the keys and the settings of its backup.
    pub fn is_placeholder(&self) -> bool {
        self.version == 0
    }

    /// The newest version of the protocol that every member is known to speak, even if it is down.
    pub fn protocol_version(&self) -> u16 {
        self.raised_protocol_version.max(*PROTOCOL_VERSIONS.start())
    }

    /// Takes from a database's copy of another map what operators have made, and nothing can compute
    /// again. Its keys are not merged with any others, since a map of folder format 8 has no tombstones.
    pub fn inherit(&mut self, other: &ClusterMap) {
        if self.keys.keys().all(|&hash| hash == self.reset_marker()) {
            let own = std::mem::replace(&mut self.keys, other.keys.clone());
            merge_keys(&mut self.keys, &own, i64::MIN);
        }
        if self.settings == PlacementSettings::default() && !self.has_reset_settings() {
            self.settings = other.settings;
        }
    }

    /// Takes an operator's settings. If they are the defaults, it records that they were chosen, so that no
    /// earlier map's replace them. Like a revocation, that record is a tombstone among the keys.
    pub fn set_settings(&mut self, settings: PlacementSettings) {
        self.settings = settings;
        if settings == PlacementSettings::default() {
            let marker = self.reset_marker();
            Arc::make_mut(&mut self.keys).entry(marker).or_default();
        }
    }

    /// Whether an operator has ever given this map the default settings.
    pub fn has_reset_settings(&self) -> bool {
        self.keys.contains_key(&self.reset_marker())
    }

    fn reset_marker(&self) -> KeyHash {
        KeyHash::of_reset_settings(self.bootstrap_id)
    }

    /// The nodes of the roster, by name.
    pub fn nodes(&self) -> Vec<Member> {
        let mut nodes: Vec<_> = self.roster.values().map(|node| node.info.member.clone()).collect();
        nodes.sort_by(|a, b| a.name.cmp(&b.name));
        nodes
    }
}

impl IndexRouting {
    /// Each shard, with the nodes that hold it.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &[MemberId])> {
        let id = |number| ShardId { generation: self.generation, number };
        (0..).map(id).zip(self.shards.iter().map(Vec::as_slice))
    }
}
