//! The cluster's status: each process's report about itself, and the summary made from them all.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{FeedCursor, Generation, Incarnation, Position, Serial, ShardId};

use crate::failover::ReplicationStatus;
use crate::map::BootId;
use crate::membership::Membership;
use crate::search_snapshot::SearchSnapshot;

/// The whole cluster: the body of `GET /_status`, and what `snapdex status --json` prints.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The cluster's name.
    pub cluster: String,
    /// The version of the members' protocol that they all speak.
    pub protocol_version: u16,
    /// The worst health of the database, the map and any shard.
    pub health: Health,
    /// What is wrong with the members and the links between them, and what to do about it.
    pub problems: Vec<ClusterProblem>,
    /// The feed's position, if the database has a leader.
    pub position: Option<Position>,
    /// Which database the cluster follows.
    pub database: DatabaseStatus,
    /// Its standbys, and its last failover.
    pub replication: ReplicationStatus,
    /// The database's replicas.
    pub stores: Vec<MemberStatus>,
    /// The search nodes. Those with a `group` replicate the map.
    pub nodes: Vec<MemberStatus>,
    /// The generations in the map, those being built among them.
    pub indexes: Vec<IndexStatus>,
    /// Where each index's table is, if the database is PostgreSQL.
    pub tables: Vec<IndexedTable>,
    /// The replicas that are on their way to or from a node.
    pub moves: Vec<MoveStatus>,
    /// Whether no move is under way or due.
    pub settled: bool,
    /// The indexes that the nodes have lost, or that no longer match their tables.
    pub broken_indexes: Vec<String>,
    /// Those of them that the database has marked as stale, so that their tables can be written.
    pub stale_indexes: Vec<String>,
    /// The snapshots that are open in the database.
    pub snapshots: Vec<OpenSnapshot>,
    /// The state of cleanup, if the database has a leader.
    pub cleanup: Option<CleanupStatus>,
    /// How many of its transactions are waiting for a lock.
    pub lock_waits: u64,
}

/// Something that an operator should look at.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterProblem {
    /// What sort of thing it is.
    pub kind: ProblemKind,
    /// The members that it concerns. The first is the one most likely to be at fault.
    pub members: Vec<String>,
    /// The cluster's health is no better than this while it lasts.
    pub health: Health,
    /// What is wrong, and what to do.
    pub message: String,
}

/// The sorts of [`ClusterProblem`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// Nobody reaches the member.
    Down,
    /// The first member is running, but cannot talk to the others that are named.
    BrokenLink,
    /// The member's links or disk are much slower than its peers'.
    Slow,
    /// The member's disk is nearly full, has failed or is damaged.
    Disk,
    /// An index cannot answer until it has been rebuilt. It concerns no member.
    BrokenIndex,
    /// The stores have lost commits or hold different histories, and wait for an operator.
    History,
    /// PostgreSQL's relay cannot check which indexes are exact, so it allows no search.
    Catalogue,
    /// No server holds the epoch, the map waits for a witness, or a standby could not take over.
    Epoch,
    /// A document of a view is too large to index. It concerns no member.
    LargeDocument,
}

/// Which database the cluster follows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DatabaseStatus {
    /// The current epoch's number, or 0 before the first is granted.
    pub epoch: u64,
    /// The addresses of the server that it was granted to.
    pub holder: Vec<String>,
    /// Whether that server's log ended before the last holder's, as after a failover to a standby that lagged.
    pub has_lost_commits: bool,
    /// The addresses of the standbys that get the next epoch if they are promoted.
    pub standbys: Vec<String>,
    /// Those of the standbys that have long been silent. They get it only if every voter is up.
    pub absent_standbys: Vec<String>,
}

/// The health of the cluster or of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Some commits or searches cannot succeed: a Raft group has no working majority, a shard has no
    /// room, an index is broken, or the database allows no search.
    Red,
    /// Everything works, but some replica is away, behind or not voting, a link is broken, or a
    /// leader is slow.
    Yellow,
    /// Every replica is caught up and voting, so any one process may lose its disk.
    Green,
}

/// A node or a store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Its name.
    pub name: String,
    /// Where its peers reach it.
    pub address: String,
    /// For a node that answered, the address on which it listens for HTTP.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
    /// Whether it answered just now.
    pub up: bool,
    /// Its part in the database's group, for a store, or in the map's, for a node.
    pub group: Option<GroupReport>,
    /// For a store, what its tables hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub versions: Option<TableVersionCounts>,
    /// The state of its disk, if it reported that.
    pub disk: Option<DiskReport>,
    /// For a node, its zone, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// For a node, its state in the roster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<NodeState>,
    /// For a node, how many replicas the map assigns to it, including a replica of the map.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replicas: Option<u64>,
}

/// A node's state in the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// It takes its share of the replicas.
    Serving,
    /// Its replicas are being moved to other nodes.
    Draining,
    /// It has none left, and may be switched off.
    Drained,
    /// It has been silent for so long that its replicas are made again elsewhere.
    Away,
    /// An operator has removed it. Its replicas are recreated elsewhere, and then it leaves the
    /// roster.
    Removing,
}

/// A move that is under way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveStatus {
    /// The index, unless it is a replica of the map that moves.
    pub index: Option<String>,
    /// The shard's number, likewise.
    pub shard: Option<u16>,
    /// `copying`, `switching` or `retiring`.
    pub stage: String,
    /// The node that will lose a replica, if one will.
    pub from: Option<String>,
    /// The node that is gaining one, until it has.
    pub to: Option<String>,
}

/// A process's report about its disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskReport {
    /// The disk's state.
    pub state: DiskState,
    /// The reason, unless it is healthy.
    pub reason: Option<String>,
    /// What its file system has left.
    pub free_bytes: u64,
    /// With less than this free, the disk is low.
    pub reserve_bytes: u64,
    /// The part of that which running merges and copies have yet to write.
    #[serde(default)]
    pub reserved_bytes: u64,
    /// Whether it is too nearly low for builds and large transactions.
    #[serde(default)]
    pub is_short: bool,
    /// Whether its log is open and complete. It is false while a replacement for a damaged log
    /// catches up.
    pub has_log: bool,
    /// Whether it is a store that has the tables: it has read its checkpoint, or has caught up.
    pub has_checkpoint: bool,
    /// How often it has found a file damaged since it started.
    pub damage_found: u64,
    /// What it found last. That may well have been repaired since.
    pub last_damage: Option<String>,
}

/// The state of a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    /// It works, and has free space.
    #[default]
    Healthy,
    /// Only the reserve is left, which is for the work that frees space.
    Low,
    /// A write or an fsync has failed, so the process acknowledges nothing.
    Failed,
    /// A store's log is damaged, and too few other stores have theirs for it to be discarded
    /// safely.
    Damaged,
}

/// One generation of an index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexStatus {
    /// The index's name.
    pub name: String,
    /// The generation.
    pub generation: Generation,
    /// Its shards, in order.
    pub shards: Vec<ShardStatus>,
    /// How far its build has got, until the shards have all the rows.
    pub build: Option<BackfillProgress>,
}

/// How much of its table a build has read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BackfillProgress {
    /// The rows so far.
    pub rows: u64,
    /// The share of the table, from 0 to 1. In PostgreSQL it is a share of the pages.
    pub scanned: f64,
}

/// One shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    /// Its number.
    pub number: u16,
    /// Its health.
    pub health: Health,
    /// The node that leads it.
    pub leader: Option<String>,
    /// Its copies.
    pub replicas: Vec<ReplicaStatus>,
}

/// One copy of a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The node that should hold it.
    pub node: String,
    /// How many positions it is behind the feed.
    pub lag: Option<u64>,
    /// What it says of itself, if it answered.
    pub report: Option<ReplicaReport>,
}

/// A node's report about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    /// This run of its process.
    pub boot: BootId,
    /// Its part in the map's group, if it has one.
    pub map: Option<GroupReport>,
    /// The version of its copy of the map.
    pub map_version: u64,
    /// The state of its disk.
    pub disk: DiskState,
    /// How much it has received of its peers' checkpoints, in this run.
    pub copied_bytes: u64,
    /// The most that its replicas should have to hold for open writers.
    pub change_memory_bytes: u64,
    /// The limit on all its memory.
    pub memory_bytes: u64,
    /// The replicas that it has open.
    pub replicas: Vec<ReplicaReport>,
    /// The shards of which it has the only replica, and found that too damaged to open.
    pub unusable_shards: Vec<ShardId>,
    /// The nonce of the group that `map` is about.
    pub map_group_nonce: Option<u32>,
    /// The addresses of the servers that it must hear from before its map can go on.
    pub awaited_witnesses: Vec<String>,
    /// The address on which it listens for HTTP.
    pub http: String,
}

/// The table of an index, in a PostgreSQL server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexedTable {
    /// The index's name over HTTP.
    pub index: String,
    /// The name of the table's database.
    pub database: String,
    /// The table's OID in that database.
    pub oid: u32,
}

/// A store's report about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreReport {
    /// Where each index's table is, if this is PostgreSQL.
    pub tables: Vec<IndexedTable>,
    /// Its part in the database's group. It is `leading` only once it takes sessions.
    pub group: GroupReport,
    /// Its present snapshot and indexes, if it leads.
    pub present: Option<SearchSnapshot>,
    /// The open snapshots, if it leads.
    pub snapshots: Vec<OpenSnapshot>,
    /// The state of cleanup, if it leads.
    pub cleanup: Option<CleanupStatus>,
    /// The stale indexes that it rebuilds by itself, if it leads.
    pub rebuilds: Vec<RebuildStatus>,
    /// The builds that are under way, if it leads.
    pub builds: BTreeMap<Generation, BackfillProgress>,
    /// What its tables hold.
    pub versions: TableVersionCounts,
    /// How many transactions are waiting for a lock, if it leads.
    pub lock_waits: u64,
    /// Whether searches must wait until it can read its catalogue.
    pub awaits_catalogue: bool,
    /// Why it refuses searches that it would otherwise answer, and what to do.
    #[serde(default)]
    pub outage: Option<String>,
    /// What else an operator should know, such as a standby that could not take over.
    pub warnings: Vec<String>,
    /// Its standbys, and its last failover.
    pub replication: ReplicationStatus,
}

/// The automatic rebuild of a stale index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RebuildStatus {
    /// The index's name.
    pub index: String,
    /// How long it is until the next attempt, unless one is running.
    pub starts_in_seconds: Option<u64>,
    /// Why the last attempt failed, if it did.
    pub last_error: Option<String>,
}

/// One member's report about its role in a Raft group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupReport {
    /// The term that it is in.
    pub term: u64,
    /// Whether it leads.
    pub leading: bool,
    /// Whether it votes. It does not from its start until it has caught up.
    pub voting: bool,
    /// For a leader, whether every member is live, caught up and voting.
    pub all_in_sync: bool,
    /// For a leader, whether no membership change is pending.
    pub settled: bool,
    /// Whether it works with one other member only, as it does while the third of three is down.
    pub paired: bool,
    /// Whether that other member may restart although the third is down.
    pub holds_promise: bool,
    /// The newest membership that it knows to be committed.
    pub membership: Membership,
    /// What keeps it from taking part, other than members that are down.
    pub obstacle: Option<RejoinObstacle>,
}

/// What keeps a member from taking its full part in its Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RejoinObstacle {
    /// Its log is of another history than the majority's. It is about to give that log up.
    Foreign,
    /// Its log and a peer's are of different histories, and it knows of no majority for either.
    RivalHistories,
    /// So many members have empty or copied folders that commits may have been lost. In a shard or the
    /// map, no voter's log reaches the latest change of members.
    MajorityLost,
    /// It leads the stores, and refuses commits, because a node has seen commits that they lack.
    CommitsMissing,
    /// Its log is of another history than that of stores which lack commits, and may have those.
    MayHoldMissingCommits,
}

impl RejoinObstacle {
    /// What it means if the member is a store, and what an operator should do.
    pub fn advice_for_stores(self) -> &'static str {
        match self {
            Self::Foreign => {
                "A store's files are of another history than the majority's. It sets them aside in \
                 abandoned/, and copies a peer."
            }
            Self::RivalHistories => {
                "The stores hold different histories, as after a restore, and no majority is known \
                 to share one. Start any store that is down. If all are up, stop each store whose \
                 history is unwanted, move its folder away, and start it with an empty one."
            }
            Self::MajorityLost => {
                "Most of the stores have come back with empty folders or copies, so acknowledged \
                 commits may have been lost, and the database is stopped. Put back their latest \
                 folders if you have them. To go on from the most advanced log that they have \
                 now, run `snapdex accept-loss`."
            }
            Self::CommitsMissing => {
                "The nodes know of commits that the stores no longer have, so their folders have been \
                 restored or rolled back, and the database takes no commits. Put back the latest folder of \
                 any store if you have it. A store that was given it before the loss was found has \
                 set its log and checkpoint aside in abandoned/: stop it, and move those back. \
                 Otherwise run `snapdex accept-loss`."
            }
            Self::MayHoldMissingCommits => {
                "Its folder may have the commits that the other stores have lost, and is kept as it \
                 is. Once all the stores run, they give way to it within seconds, unless they have \
                 commits that it lacks. Then the two histories cannot be merged. To go on from this \
                 folder, stop the other stores, move their folders away, and start them with empty \
                 ones. To give it up, do that to this store instead. Either way, then run \
                 `snapdex accept-loss`."
            }
        }
    }
}

/// A shard replica's report about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The shard.
    pub shard: ShardId,
    /// Its part in the shard's group.
    pub group: GroupReport,
    /// Whether its backfill is complete, so that it can answer.
    pub ready: bool,
    /// Whether it has stopped answering, because it does not match its table.
    pub failed: bool,
    /// Whether only a peer's files can help it, because it has failed, is damaged, has lost its log,
    /// or needs feed that is no longer kept.
    pub needs_copy: bool,
    /// What it has stopped doing for want of disk space.
    #[serde(default)]
    pub lacks_room: Option<LackOfRoom>,
    /// It has applied the feed up to here.
    pub position: Position,
    /// It has received the feed of this history, up to here.
    pub received: FeedCursor,
    /// After a restart it would need the feed from here.
    pub durable_position: Position,
    /// How much of the shard's stream it has applied.
    pub stream: AppliedSerial,
    /// Versions that a fresh snapshot sees.
    pub live_versions: u64,
    /// Versions that have ended, or whose writers aborted.
    pub dead_versions: u64,
    /// The dead versions that an open snapshot may see.
    pub pinned_versions: u64,
    /// The other dead versions, which cleanup has not removed yet.
    pub removable_versions: u64,
    /// Versions whose writers are still open.
    pub unresolved_versions: u64,
    /// Side records that it holds.
    pub side_records: u64,
    /// Side records whose version is gone. Anything but 0 is a bug.
    pub orphaned_side_records: u64,
    /// The documents of a view that are too large to index.
    #[serde(default)]
    pub oversized_documents: u64,
    /// It keeps every snapshot from here on.
    pub horizon: Position,
    /// Its sealed segments.
    pub segments: u64,
    /// The size of its files.
    pub disk_bytes: u64,
}

/// What a replica has no disk space for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LackOfRoom {
    /// The rows in its log.
    Rows,
    /// The documents of a commit to a view.
    Documents,
    /// The same, but only because those that they replace must stay until all have been made.
    OldAndNewDocuments,
}

/// The last change of a shard's stream that is durable.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AppliedSerial {
    /// The newest incarnation that the shard has heard from.
    pub incarnation: Incarnation,
    /// Its last change.
    pub serial: Serial,
}

/// A snapshot that the database holds open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenSnapshot {
    /// Its position in the feed.
    pub position: Position,
    /// What holds it, in words: a session, or a pin and its index. Never the token.
    pub holder: String,
    /// How long it has been open.
    pub age_seconds: u64,
}

/// The state of cleanup, as the database's leader sees it. The default, which a node uses until it
/// has heard from the database, is that cleanup is off.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CleanupStatus {
    /// Whether it runs by itself.
    pub automatic: bool,
    /// Every snapshot from here on is kept, and before here only those that are open.
    pub horizon: Position,
    /// The oldest snapshot that keeps it from removing something, if any does.
    pub held_by: Option<OpenSnapshot>,
    /// How many records of the feed are kept for replicas that may need them.
    pub feed_records: u64,
}

/// The versions in one store's tables.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableVersionCounts {
    /// Those that a fresh snapshot sees.
    pub live: u64,
    /// Those that cleanup has left for an open snapshot.
    pub pinned: u64,
    /// The other ended ones, which cleanup has yet to look at.
    pub removable: u64,
}

/// A pin, as an operator sees it: an element of the body of `GET /_pins`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinStatus {
    /// Identifies the pin for releasing it. It cannot be used to search.
    pub id: u64,
    /// The index that it was made for. It holds back the cleanup of all.
    pub index: String,
    /// Its position in the feed.
    pub position: Position,
    /// How long it has been open.
    pub age_seconds: u64,
    /// How long it has left, unless it is extended.
    pub expires_in_seconds: u64,
}
