//! The members of a cluster, as each process is configured with them.

use std::collections::HashSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{ClusterIdentity, Secret};

/// Who belongs to a cluster, and where they listen.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// Tells this cluster's processes and folders from another's.
    pub name: String,
    /// What its members prove to each other.
    pub secret: Secret,
    /// Tells it from others with the same name and secret. A member takes this from its folder.
    pub identity: ClusterIdentity,
    /// The search nodes of a new cluster. Later they are only seeds for finding the map's roster.
    pub nodes: Vec<Member>,
    /// The replicas of the database, or whatever embeds its link.
    pub stores: Vec<Member>,
}

/// One process of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its name, unique in the cluster.
    pub name: String,
    /// The `host:port` at which other members reach it.
    pub address: String,
}

/// A member's id. It is a hash of the name, so the order of a list of members does not matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub u64);

impl MemberId {
    /// The id of the member called `name`. It is never 0.
    pub fn of(name: &str) -> Self {
        MemberId(stable_hash(name.as_bytes()).max(1))
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl Member {
    /// This member's id.
    pub fn id(&self) -> MemberId {
        MemberId::of(&self.name)
    }
}

impl Cluster {
    /// Where this process looks for its database while the map names none: where an operator has
    /// [referred](crate::Network::refer_to) it, or else at the configured stores.
    pub fn seed_stores(&self) -> Vec<Member> {
        self.identity.referred_stores().unwrap_or_else(|| self.stores.clone())
    }

    /// The nodes, then the stores.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.nodes.iter().chain(&self.stores)
    }

    /// Says what is wrong with the list of members, if anything is.
    pub fn check(&self) -> Result<(), String> {
        if self.nodes.is_empty() || self.stores.is_empty() {
            return Err("a cluster needs at least one node and one store".into());
        }
        let mut ids = HashSet::new();
        let mut addresses = HashSet::new();
        for member in self.members() {
            if !ids.insert(member.id()) {
                return Err(format!("two members are called {}; rename one", member.name));
            }
            if !addresses.insert(&member.address) {
                return Err(format!("two members have the address {}", member.address));
            }
        }
        Ok(())
    }
}

/// A hash that is the same on every machine and in every release, because member ids and the
/// routing of rows depend on it. It is FNV-1a followed by SplitMix64's finaliser, which mixes all
/// the bits.
pub fn stable_hash(bytes: &[u8]) -> u64 {
    let hash = bytes.iter().fold(0xcbf2_9ce4_8422_2325_u64, |hash, &byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3)
    });
    let hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ (hash >> 31)
}
