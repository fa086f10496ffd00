//! The plan of a run. The seed fixes the cluster's topology, the faults and each client's random choices.
//! It does not fix how threads interleave, so a failure is reproduced by checking its saved history again.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use serde_json::{Value, json};

/// Seeds below this keep the meaning that they had when there were fewer faults and one question.
const FIRST_WIDE_SEED: u64 = 10_000;
/// And those below this, the meaning that they had before there were extra searches.
const FIRST_VARIED_SEED: u64 = 30_000;
/// And those below this, the meaning that they had before there were faults that last.
const FIRST_LASTING_SEED: u64 = 100_000;
/// And those below this, the meaning that they had before there were reports.
const FIRST_REPORT_SEED: u64 = 200_000;
/// And those below this, the meaning that they had before there were pipelines and large clusters.
const FIRST_PIPELINE_SEED: u64 = 300_000;
/// And those below this, the meaning that they had before a rebuild could change the mapping.
const FIRST_REMAP_SEED: u64 = 500_000;
/// And those below this, the meaning that they had before there were rolling restarts.
const FIRST_ROLLING_SEED: u64 = 1_000_000;
/// And those below this, the meaning that they had before Patroni's failovers came in pairs.
const FIRST_PAIRED_SEED: u64 = 1_300_000;
/// And those below this, the meaning that they had before a connector had faults of its own.
const FIRST_SUCCESSOR_SEED: u64 = 2_000_000;
/// More than 12, above which only some nodes lead shards.
const MANY_NODES: usize = 14;

/// One run.
#[derive(Clone, Debug)]
pub struct RunPlan {
    /// Where every choice comes from.
    pub seed: u64,
    /// The faults.
    pub schedule: FaultSchedule,
    /// Whether the database is PostgreSQL, and not the stand-in.
    pub postgres: bool,
}

/// Which faults there are, and so how long a run is.
#[derive(Clone, Debug)]
pub enum FaultSchedule {
    /// These, in order.
    Listed(Vec<Fault>),
    /// Faults of every kind, drawn at random for this long.
    Drawn(Duration),
    /// Restores and reloads in turn, each followed by earlier folders: one of each, and more for this long.
    Histories(Duration),
    /// Promotions, copies of the database and ordinary faults in turn: one round, and more for this long.
    Failovers(Duration),
    /// The faults that Patroni answers: one of each, and more for this long.
    Patroni(Duration),
    /// Faults of a server without the extension, of its connector and of nodes for this long, and then
    /// a promotion. One of each fault that needs a connector comes first.
    Managed(Duration),
}

/// Something that is done to a green cluster, and then undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, ValueEnum)]
#[value(rename_all = "verbatim")]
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
    FaultDuringCatchUp,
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
    /// Links between processes are cut at random.
    RandomCuts,
    /// The index is dropped and built again, while a process is killed.
    Rebuild,
    /// The clients fall quiet, so that processes come to rest and give space back. Then some crash.
    IdleThenCrash,
    /// The map's leader is killed, paused or cut off, with the store's leader perhaps.
    MapLeader,
    /// The store's leader and a node sleep through an election, and wake cut off, with searches waiting.
    DeposedLeader,
    /// Links between processes are slow.
    Delay,
    /// Links between processes stall, and break in the middle of a message.
    Loss,
    /// Wall clocks jump to and fro, by seconds or by years, and the store's leader changes.
    ClockJumps,
    /// Clients hang up in the middle of statements, commits and searches.
    HangUps,
    /// Some processes lose power, and with it what they had not synced.
    PowerCut,
    /// All do, at the same instant.
    Blackout,
    /// One member lags. Another gets an older disk, and then can reach only the first.
    StaleDiskElection,
    /// Files of one process are changed, cut short or deleted while it is down.
    DamageDown,
    /// The same while it runs.
    DamageRunning,
    /// One disk is nearly full, is full, or fails every sync.
    BadDisk,
    /// So are most of the stores' disks, or of the nodes'.
    BadDisks,
    /// Every copy of a shard is lost, and `snapdex rebuild` is run.
    LoseShard,
    /// Every node's folder is lost, and `snapdex rebuild` is run.
    LoseNodes,
    /// The index is rebuilt in place with another number of shards, while processes are struck.
    Reshard,
    /// The same, and the new index maps one column more or one fewer.
    Remap,
    /// A node joins and another is drained and removed, with other faults in the middle of the moves.
    Drain,
    /// A node joins, and another dies and is removed.
    Remove,
    /// A node joins, and another stays away until it is replaced without being asked.
    AbandonNode,
    /// Another fault, on a bad network and with wrong clocks.
    OnBadNetwork,
    /// A store and a node lose data, while other disks fail, links are cut and processes struck.
    PileUp,
    /// A shard's leader loses its links with the database, or the leading store those with the nodes.
    PartialCut,
    /// A leader's links or disk are slow.
    SlowMember,
    /// One process stays down while two others of its kind restart in turn, one perhaps with an empty disk.
    RestartWhileDown,
    /// Two of a shard's three nodes come back empty, and the third has missed some commits.
    TwoLostDisks,
    /// Two members exchange pairing promises while the third is away. Then one gets an older or empty disk, and can
    /// reach only a member that has missed commits.
    StalePairingPromise,
    /// A node loses its links with the database, and must answer with snapshots from other nodes.
    /// Then those nodes, or the database's leader, are struck.
    RelayedSnapshots,
    /// SIGTERM of each node and stand-in store in turn, with a wait for green health between them.
    RollingRestart,
    /// The database is backed up, and the nodes' folders are copied.
    Backup,
    /// The database is put back to any earlier backup.
    Restore,
    /// Every folder is emptied, and the table is loaded again.
    Reload,
    /// A process comes back with a folder from any earlier moment of any history.
    EarlierFolder,
    /// A successor takes over from a database that has been killed: a standby is promoted, or a copy of
    /// the stand-in is adopted.
    PromoteOverDead,
    /// The same, and the old database is started again.
    PromoteOverRestarted,
    /// The same, and it is only paused, until the successor has committed.
    PromoteOverPaused,
    /// The same, and it runs on and keeps some clients.
    PromoteOverAlive,
    /// The same, and it is cut off together with a node. This is for PostgreSQL alone, since an adoption
    /// needs every voter.
    PromoteOverCutOff,
    /// A copy or an older database runs at an address that the live one has left.
    RecycledAddress,
    /// A copy runs elsewhere, and is written to and told to rebuild the index.
    StagingCopy,
    /// `kill -9` of any of PostgreSQL's backends. This and the rest are for PostgreSQL alone.
    KillBackend,
    /// `kill -9` of a backend that is in the middle of a commit.
    KillCommitter,
    /// `kill -9` of the relay.
    KillRelay,
    /// SIGTERM of the relay, a few times over, which leaves the backends running.
    StopRelay,
    /// SIGSTOP of the relay, which then goes on, or is ended.
    PauseRelay,
    /// SIGTERM and SIGINT of backends, many of them in the middle of a commit.
    StopBackends,
    /// SIGSTOP of backends, likewise.
    PauseBackends,
    /// A backend sleeps in the middle of its commit while the relay is replaced.
    Fence,
    /// Transactions stay prepared through two other faults, a checkpoint and a cleanup.
    InDoubt,
    /// PostgreSQL is shut down in good order, perhaps with the nodes out of reach.
    Shutdown,
    /// PostgreSQL loses power.
    DatabasePower,
    /// Its disk is full, or fails every sync.
    DatabaseDisk,
    /// It comes back without its slot or the relay's folder, and `snapdex rebuild` is run.
    LoseFeed,
    /// The table is rewritten by `VACUUM FULL` or `CLUSTER`, under pins.
    Rewrite,
    /// One of the relay's files is damaged while transactions are prepared, and `snapdex rebuild` is run.
    DamageRelay,
    /// A second connector takes over from one that is killed or paused, and is then killed itself. This
    /// and the next five give the server a connector, and can be mixed only with the faults of such a run.
    SecondConnector,
    /// The standby is killed or paused for a while.
    StandbyAway,
    /// The connector's slot is dropped or moved on while it is down.
    LoseSlot,
    /// A transaction that is large enough to be streamed stays open through another fault.
    LargeOpenTransaction,
    /// The primary is killed beside two connectors, and comes back as its successor's standby.
    SwapWithDead,
    /// The same, and it outlives the promotion by some seconds.
    SwapWithAlive,
    /// Patroni is asked for a switchover. This and the rest put Patroni in charge of three servers, and
    /// cannot be mixed with other faults of the database.
    PatroniSwitchover,
    /// The primary is killed with commits that its standbys lack.
    PatroniCrash,
    /// The primary is cut off from its standbys and perhaps from most nodes, and lives on.
    PatroniCutOff,
    /// The primary and its Patroni are killed. Patroni starts it as a standby, and promotes it.
    PatroniRestart,
}

impl Fault {
    /// What a seed that is not wide draws from.
    const NARROW: [Fault; 17] = [
        Fault::KillOne,
        Fault::KillLeader,
        Fault::KillSeveral,
        Fault::KillAll,
        Fault::Storm,
        Fault::PauseOne,
        Fault::PauseLeader,
        Fault::EmptyDisk,
        Fault::OlderDisk,
        Fault::FaultDuringCatchUp,
        Fault::NoShardMajority,
        Fault::NoStoreMajority,
        Fault::Isolate,
        Fault::IsolateLeader,
        Fault::OneWay,
        Fault::RandomCuts,
        Fault::Rebuild,
    ];

    /// What a run with a connector draws from. It begins with the first three, and takes the connector
    /// for the relay.
    const MANAGED: [Fault; 16] = [
        Fault::KillRelay,
        Fault::KillLeader,
        Fault::NoShardMajority,
        Fault::KillCommitter,
        Fault::KillOne,
        Fault::KillSeveral,
        Fault::Storm,
        Fault::PauseOne,
        Fault::PauseRelay,
        Fault::EmptyDisk,
        Fault::OlderDisk,
        Fault::FaultDuringCatchUp,
        Fault::Isolate,
        Fault::OneWay,
        Fault::RandomCuts,
        Fault::Rebuild,
    ];

    /// Whether it can be done to a cluster with that database.
    pub(super) fn applies(self, postgres: bool) -> bool {
        match postgres {
            true => self != Fault::NoStoreMajority,
            false => self < Fault::KillBackend && self != Fault::PromoteOverCutOff,
        }
    }

    pub(super) fn needs_a_connector(self) -> bool {
        (Fault::SecondConnector..=Fault::SwapWithAlive).contains(&self)
    }

    pub(super) fn needs_patroni(self) -> bool {
        self >= Fault::PatroniSwitchover
    }

    pub(super) fn is_promotion(self) -> bool {
        (Fault::PromoteOverDead..=Fault::PromoteOverCutOff).contains(&self)
    }
}

impl RunPlan {
    /// Whether it draws from every fault, and asks both questions.
    pub(super) fn is_wide(&self) -> bool {
        self.seed >= FIRST_WIDE_SEED
    }

    /// Whether its table is large enough for counts to be kept.
    pub(super) fn is_large(&self) -> bool {
        self.is_wide() && self.shards() <= 6 && self.seed % 4 != 3
    }

    /// Whether its reads have extra searches.
    pub(super) fn is_varied(&self) -> bool {
        self.seed >= FIRST_VARIED_SEED
    }

    /// Whether its reads have reports. Such a run also has more clients, and one more fault.
    pub(super) fn has_reports(&self) -> bool {
        self.seed >= FIRST_REPORT_SEED
    }

    /// Whether some writers send statements without waiting for the earlier ones' replies.
    pub(super) fn has_pipelines(&self) -> bool {
        self.seed >= FIRST_PIPELINE_SEED && !self.postgres
    }

    /// Whether it draws rebuilds that change the mapping.
    pub(super) fn has_remaps(&self) -> bool {
        self.seed >= FIRST_REMAP_SEED
    }

    /// How many rows its bulk lane is filled with at the start, if it is.
    pub(super) fn filling(&self) -> Option<u64> {
        match self.seed % 4 {
            0 if self.is_varied() => Some(72_000),
            1 | 2 if self.is_varied() => Some(24_000),
            _ => self.is_large().then_some(24_000),
        }
    }

    /// The faults that it draws from.
    pub(super) fn faults(&self) -> Vec<Fault> {
        let mut faults = match &self.schedule {
            FaultSchedule::Listed(faults) => return faults.clone(),
            FaultSchedule::Managed(_) => {
                let all = Fault::value_variants().iter().copied();
                let own =
                    all.filter(|it| it.needs_a_connector() && self.seed >= FIRST_SUCCESSOR_SEED);
                return Fault::MANAGED.into_iter().chain(own).collect();
            }
            FaultSchedule::Histories(_) => return vec![Fault::Restore, Fault::Reload],
            FaultSchedule::Failovers(_) => {
                let all = Fault::value_variants().iter().copied();
                return all.filter(|it| it.is_promotion() && it.applies(self.postgres)).collect();
            }
            FaultSchedule::Patroni(_) => {
                return Fault::value_variants()
                    .iter()
                    .copied()
                    .filter(|it| it.needs_patroni())
                    .collect();
            }
            FaultSchedule::Drawn(_) if self.is_wide() => Fault::value_variants()[1..].to_vec(),
            FaultSchedule::Drawn(_) => Fault::NARROW.to_vec(),
        };
        faults.retain(|fault| !(Fault::Backup..=Fault::StagingCopy).contains(fault));
        let lasting = Fault::PartialCut..=Fault::TwoLostDisks;
        faults.retain(|fault| self.seed >= FIRST_LASTING_SEED || !lasting.contains(fault));
        faults.retain(|fault| self.has_reports() || *fault != Fault::StalePairingPromise);
        faults.retain(|it| self.seed >= FIRST_PIPELINE_SEED || *it != Fault::RelayedSnapshots);
        faults.retain(|fault| self.has_remaps() || *fault != Fault::Remap);
        faults.retain(|it| self.seed >= FIRST_ROLLING_SEED || *it != Fault::RollingRestart);
        // PostgreSQL's own are in the deck twice, since the others are also run without it.
        let own = Fault::value_variants().iter().filter(|fault| **fault >= Fault::KillBackend);
        faults.extend(own);
        faults.retain(|fault| fault.applies(self.postgres) && !fault.needs_patroni());
        faults.retain(|fault| !fault.needs_a_connector());
        faults
    }

    /// Whether the database, or a copy of it, may run at other addresses.
    pub(super) fn needs_sites(&self) -> bool {
        let moves = |fault: Fault| fault.is_promotion() || fault == Fault::StagingCopy;
        self.has_patroni() || self.faults().into_iter().any(moves)
    }

    /// Whether PostgreSQL has a connector, and not the extension.
    pub(super) fn is_managed(&self) -> bool {
        match &self.schedule {
            FaultSchedule::Listed(faults) => faults.iter().any(|fault| fault.needs_a_connector()),
            schedule => matches!(schedule, FaultSchedule::Managed(_)),
        }
    }

    /// Whether Patroni is in charge of the database.
    pub(super) fn has_patroni(&self) -> bool {
        self.faults().into_iter().any(Fault::needs_patroni)
    }

    /// Whether Patroni's failovers may have links cut in one direction, and may be followed by another
    /// that does not wait for any enrolment.
    pub(super) fn has_paired_failovers(&self) -> bool {
        self.seed >= FIRST_PAIRED_SEED && self.has_patroni()
    }

    /// Whether commits wait for a real standby, which is slow to apply them.
    pub(super) fn has_synchronous_standby(&self) -> bool {
        self.is_managed() || (self.has_paired_failovers() && self.seed / 2 % 2 == 1)
    }

    pub(super) fn needs_a_spare(&self) -> bool {
        let needs = |fault| matches!(fault, Fault::Drain | Fault::Remove | Fault::AbandonNode);
        self.is_wide() || self.faults().into_iter().any(needs)
    }

    pub(super) fn nodes(&self) -> usize {
        match self.seed % 6 {
            5 if self.seed >= FIRST_PIPELINE_SEED => MANY_NODES,
            2 | 5 => 5,
            _ => 3,
        }
    }

    /// Whether one pin is held from start to end.
    pub(super) fn keeps_a_pin(&self) -> bool {
        self.seed % 2 == 1
    }

    pub(super) fn create_index(&self) -> String {
        format!("SELECT snapdex.create_index('items', '{}')", self.index_body(self.shards(), false))
    }

    pub(super) fn index_body(&self, shards: u64, maps_note: bool) -> Value {
        let mut settings = json!({"number_of_shards": shards, "number_of_replicas": 2});
        if self.is_routed() {
            settings["routing_column"] = "zone".into();
        }
        let long = json!({"type": "long"});
        let mut properties = json!({"id": long, "lane": long});
        // It is not the last field, so that others have different numbers in the two mappings.
        if maps_note {
            properties["note"] = json!({"type": "keyword"});
        }
        properties["stamp"] = long.clone();
        properties["amount"] = long;
        properties["zone"] = json!({"type": "keyword"});
        properties["title"] = json!({"type": "text"});
        json!({"settings": settings, "mappings": {"properties": properties}})
    }

    fn shards(&self) -> u64 {
        [1, 6, 3, 12, 2, 60, 24][(self.seed % 7) as usize]
    }

    fn is_routed(&self) -> bool {
        self.seed % 5 < 3
    }
}

impl fmt::Display for RunPlan {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let seed = self.seed;
        let nodes = self.nodes();
        let shards = self.shards();
        let routing = if self.is_routed() { "zone" } else { "key" };
        let size = self.filling().map(|rows| format!(", {rows} rows")).unwrap_or_default();
        let database = if self.postgres { "PostgreSQL, " } else { "" };
        write!(out, "seed {seed} ({database}{nodes} nodes, {shards} shards by {routing}{size})")
    }
}
