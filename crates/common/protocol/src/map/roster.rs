//! The nodes that belong to the cluster, and how the operator wants them used.

use serde::{Deserialize, Serialize};

use crate::Member;

/// What a node says of itself when it joins, and whenever that changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// Its name and address.
    pub member: Member,
    /// What it may fail together with.
    pub zone: Option<String>,
}

/// A node in the roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// Who and where it is.
    pub site: Site,
    /// What the operator wants of it.
    pub duty: Duty,
    /// Whether it has been silent for longer than [`Settings::replace_after_seconds`].
    pub is_away: bool,
}

/// What the operator wants of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// It takes its share of the replicas.
    Serving,
    /// It hands over all that it holds.
    Draining,
    /// It is gone, and leaves the roster once nothing names it.
    Removing,
}

/// How replicas are moved: the body of `GET /_placement`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How long a node may be silent before its replicas are made again elsewhere.
    pub replace_after_seconds: u64,
    /// How fast each node may copy to its peers, and how fast from them.
    pub copy_bytes_per_second: u64,
}

impl Default for Settings {
    /// Long enough for a reboot, and most of a gigabit.
    fn default() -> Self {
        Settings { replace_after_seconds: 300, copy_bytes_per_second: 100 << 20 }
    }
}

impl Enrolment {
    /// A node that has just joined.
    pub fn new(site: Site) -> Self {
        Enrolment { site, duty: Duty::Serving, is_away: false }
    }

    /// Whether its replicas are given up for lost.
    pub fn is_gone(&self) -> bool {
        self.is_away || self.duty == Duty::Removing
    }
}
