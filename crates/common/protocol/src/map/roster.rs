//! The nodes that belong to the cluster, and how the operator wants them used.

use serde::{Deserialize, Serialize};

use crate::Member;

/// What a node reports about itself when it joins, and whenever that changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Its name and address.
    pub member: Member,
    /// Its failure domain.
    pub zone: Option<String>,
}

/// A node in the roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    /// Who and where it is.
    pub info: NodeInfo,
    /// The state that the operator wants it to be in.
    pub desired_state: DesiredNodeState,
    /// Whether it has been silent for longer than [`PlacementSettings::replace_after_seconds`].
    pub is_away: bool,
}

/// The state that the operator wants a node to be in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DesiredNodeState {
    /// It takes its share of the replicas.
    Serving,
    /// Its replicas are moved to other nodes.
    Draining,
    /// It is gone, and leaves the roster once no group refers to it.
    Removing,
}

/// How replicas are moved: the body of `GET /_placement`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementSettings {
    /// How long a node may be silent before its replicas are made again elsewhere.
    pub replace_after_seconds: u64,
    /// How fast each node may copy to its peers, and how fast from them.
    pub copy_bytes_per_second: u64,
}

impl Default for PlacementSettings {
    /// The delay allows for a reboot, and the rate is most of a gigabit per second.
    fn default() -> Self {
        PlacementSettings { replace_after_seconds: 300, copy_bytes_per_second: 100 << 20 }
    }
}

impl RosterEntry {
    /// A node that has just joined.
    pub fn new(info: NodeInfo) -> Self {
        RosterEntry { info, desired_state: DesiredNodeState::Serving, is_away: false }
    }

    /// Whether its replicas are treated as lost.
    pub fn is_gone(&self) -> bool {
        self.is_away || self.desired_state == DesiredNodeState::Removing
    }
}
