//! Telling whether two maps have the same past.
//!
//! A version is a counter, and goes back when the map's voters are emptied or restored. So each
//! leader of the map's group begins a *term* with a random number, and a map lists its terms.
//! Voters that have gone back must elect a leader before they can change the map, so two different
//! maps never have both the same version and the same term.

use serde::{Deserialize, Serialize};

use super::{ClusterMap, ReplicaGroup};
use crate::Membership;

/// A map lists this many terms. It cannot be compared with a map from before them.
const KEPT_TERMS: usize = 64;

/// The versions of the map that one leader made in one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapTerm {
    first_version: u64,
    nonce: u64,
}

/// Tells a map from every other, of any history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapId {
    bootstrap_id: u32,
    version: u64,
    nonce: Option<u64>,
}

impl MapId {
    /// The map's version.
    pub fn version(self) -> u64 {
        self.version
    }
}

impl ClusterMap {
    /// This map's id.
    pub fn id(&self) -> MapId {
        let nonce = self.nonce_at(self.version);
        MapId { bootstrap_id: self.bootstrap_id, version: self.version, nonce }
    }

    /// Makes this version the first of a new term.
    pub fn begin_term(&mut self, nonce: u64) {
        self.terms.push(MapTerm { first_version: self.version, nonce });
        self.terms.drain(..self.terms.len().saturating_sub(KEPT_TERMS));
    }

    /// The next version of this map, in a new term, for a new Raft group. Every node that the old
    /// group may have as a voter votes in the new one, even if it is being moved to or from.
    pub fn refounded(&self, group_nonce: u32, term_nonce: u64) -> ClusterMap {
        let mut map = ClusterMap { version: self.version + 1, group_nonce, ..self.clone() };
        map.begin_term(term_nonce);
        map.voters_since = map.version;
        let voters = Membership::initial(&self.member_nodes(ReplicaGroup::Map));
        map.memberships.insert(ReplicaGroup::Map, voters);
        map
    }

    /// Whether this is the map `earlier`, or is known to have been made from it. Every map descends
    /// from the placeholder.
    pub fn descends_from(&self, earlier: MapId) -> bool {
        let MapId { bootstrap_id, version, nonce } = earlier;
        version == 0
            || (self.bootstrap_id == bootstrap_id
                && self.version >= version
                && self.nonce_at(version).is_some_and(|ours| Some(ours) == nonce))
    }

    /// Whether `later` has a higher version and may have been made from this map. Only the map that
    /// it names can tell for sure.
    pub fn may_precede(&self, later: MapId) -> bool {
        self.bootstrap_id == later.bootstrap_id && self.version < later.version
    }

    /// Whether the two maps are known to be of different histories.
    pub fn conflicts_with(&self, other: &ClusterMap) -> bool {
        let version = self.version.min(other.version);
        let nonces = self.nonce_at(version).zip(other.nonce_at(version));
        version > 0
            && (self.bootstrap_id != other.bootstrap_id
                || nonces.is_some_and(|(ours, theirs)| ours != theirs))
    }

    fn nonce_at(&self, version: u64) -> Option<u64> {
        self.terms.iter().rfind(|term| term.first_version <= version).map(|term| term.nonce)
    }
}
