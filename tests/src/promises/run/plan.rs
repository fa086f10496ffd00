//! What a run is to be. The seed fixes the cluster's shape, the faults and each client's dice; how
//! they interleave is up to the machine, so a failure is replayed by judging its record again.

use std::fmt;
use std::time::Duration;

use serde_json::json;

/// One run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Where every choice comes from.
    pub seed: u64,
    /// The faults.
    pub schedule: Schedule,
}

/// Which faults there are, and so how long a run is.
#[derive(Clone, Debug)]
pub enum Schedule {
    /// These, in order.
    Listed(Vec<Fault>),
    /// Faults of every kind, drawn at random for this long.
    Drawn(Duration),
}

/// Something that is done to a green cluster, and then undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// `kill -9` of each process in turn.
    KillEach,
    /// `kill -9` of any one process.
    KillOne,
    /// `kill -9` of the store's leader.
    KillLeader,
    /// `kill -9` of any processes at all, a majority perhaps.
    KillSeveral,
    /// `kill -9` of everything at the same instant.
    KillAll,
    /// Kills, pauses and cuts in quick succession, with no time to recover between them.
    Storm,
    /// SIGSTOP of any one process.
    PauseOne,
    /// SIGSTOP of the store's leader, until another has taken over.
    PauseLeader,
    /// A process comes back with an empty folder.
    EmptyDisk,
    /// A process comes back with an earlier copy of its folder.
    OlderDisk,
    /// A process loses its disk, and another is killed or paused while the first catches up.
    Relapse,
    /// So many nodes are killed or paused that no shard has a majority.
    NoShardMajority,
    /// The store's leader loses all its followers.
    NoStoreMajority,
    /// One process is cut off from all the others.
    Isolate,
    /// The store's leader and a node are cut off together, and so can mislead each other.
    IsolateLeader,
    /// One process cannot send, or cannot receive.
    OneWay,
    /// Ways between processes are cut at random.
    Tangle,
    /// The index is dropped and built again, while a process is killed.
    Rebuild,
    /// The clients fall quiet, so that processes come to rest and give space back. Then some crash.
    Lull,
}

impl Fault {
    /// What a schedule draws from.
    pub const DRAWN: [Fault; 17] = [
        Fault::KillOne,
        Fault::KillLeader,
        Fault::KillSeveral,
        Fault::KillAll,
        Fault::Storm,
        Fault::PauseOne,
        Fault::PauseLeader,
        Fault::EmptyDisk,
        Fault::OlderDisk,
        Fault::Relapse,
        Fault::NoShardMajority,
        Fault::NoStoreMajority,
        Fault::Isolate,
        Fault::IsolateLeader,
        Fault::OneWay,
        Fault::Tangle,
        Fault::Rebuild,
    ];
}

impl Plan {
    pub(super) fn nodes(&self) -> usize {
        if self.seed % 3 == 2 { 5 } else { 3 }
    }

    /// Whether one pin is held from start to end.
    pub(super) fn keeps_a_pin(&self) -> bool {
        self.seed % 2 == 1
    }

    pub(super) fn create_index(&self) -> String {
        let mut settings = json!({"number_of_shards": self.shards(), "number_of_replicas": 2});
        if self.is_routed() {
            settings["routing_column"] = "zone".into();
        }
        let long = json!({"type": "long"});
        let body = json!({"settings": settings, "mappings": {"properties": {
            "id": long, "lane": long, "stamp": long, "amount": long,
            "zone": {"type": "keyword"}, "title": {"type": "text"},
        }}});
        format!("SELECT snapdex.create_index('items', '{body}')")
    }

    fn shards(&self) -> u64 {
        [1, 6, 3, 12, 2, 60, 24][(self.seed % 7) as usize]
    }

    fn is_routed(&self) -> bool {
        self.seed % 5 < 3
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (seed, nodes, shards) = (self.seed, self.nodes(), self.shards());
        let routing = if self.is_routed() { "zone" } else { "key" };
        write!(out, "seed {seed} ({nodes} nodes, {shards} shards by {routing})")
    }
}
