//! What a link asks of search nodes. Each request is idempotent.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdex_mvcc::{FeedCursor, Generation, Serial, ShardId, Snapshot, Writer};
use snapdex_schema::{IndexDefinition, Result, TextOrder};

use crate::map::record::Epoch;
use crate::map::{ClusterMap, MapId};
pub use crate::status::AppliedSerial;
use crate::status::NodeReport;
use crate::{MAX_SEARCH_SCALAR_BYTES, MemberId, Message, requests};

/// How long a long-polling request is held when there is nothing new.
pub const LONG_POLL: Duration = Duration::from_secs(1);

requests! {
    AppendBatch = 20 => Result<AppendReply, NotLeader>;
    ChangeMap = 21 => Result<Arc<ClusterMap>, NotLeader>;
    WatchMap = 22 => Option<MapOffer>;
    GetNodeReport = 23 => NodeReport;
    SearchAtSnapshot = 24 => Result<String>, MAX_SEARCH_SCALAR_BYTES;
    ReachesMostNodes = 25 => bool;
    IsReplicating = 28 => bool;
    Ping = 39 => ();
    AwaitIndexing = 47 => Option<IndexingProgress>;
}

/// Puts a batch in a shard's log. The reply comes once a majority has it on disk.
#[derive(Serialize, Deserialize)]
pub struct AppendBatch {
    /// The shard.
    pub shard: ShardId,
    /// A [`snapdex_mvcc::ChangeBatch`] in postcard, which goes into the log as it is.
    pub batch: Bytes,
}

/// A leader's acknowledgement of a batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AppendReply {
    /// The stream, with the batch.
    pub applied: AppliedSerial,
    /// Where the batch is.
    pub logged: LogEntryId,
    /// Whether searches want all of the node's cores, so that it would rather have fewer batches.
    pub is_busy: bool,
}

/// Waits until a replica has indexed its stream so far, up to [`LONG_POLL`]. There is no progress to
/// report if the node lacks the replica, or if that needs a peer's files or more disk space.
#[derive(Serialize, Deserialize)]
pub struct AwaitIndexing {
    /// The shard.
    pub shard: ShardId,
    /// The change to wait for.
    pub through: AppliedSerial,
    /// It also waits while the replica has more backlog than this.
    pub tolerated: Backlog,
}

/// How far a replica has got with its stream.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IndexingProgress {
    /// The last change that it has indexed.
    pub stream: AppliedSerial,
    /// What it has left to do for those changes.
    pub backlog: Backlog,
    /// Whether searches are waiting for its node's cores.
    pub searches_wait: bool,
}

/// The seals and merges that a replica has yet to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Backlog {
    /// There are none.
    #[default]
    None,
    /// It keeps up with them.
    Ordinary,
    /// It has so many segments that searches and commits cost several times as much.
    Excess,
}

/// The index and Raft term of an entry in a shard's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEntryId {
    /// The entry's index.
    pub index: u64,
    /// The term of the leader that logged it.
    pub term: u64,
}

/// Tells a shard's replicas that an entry is committed, in case their leader stopped after telling
/// the link and before telling them. Without this, they could prove no fresh snapshot until after
/// an election.
#[derive(Serialize, Deserialize)]
pub struct CommitNotice {
    /// The shard.
    pub shard: ShardId,
    /// An entry that its leader has acknowledged.
    pub logged: LogEntryId,
}

impl Message for CommitNotice {
    const METHOD: u16 = 38;
}

/// The node does not lead that group, or stopped leading before it knew the outcome.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NotLeader {
    /// The member that probably leads.
    pub hint: Option<MemberId>,
}

/// Changes the map's generations. The reply is a map from after the change was tried.
#[derive(Serialize, Deserialize)]
pub struct ChangeMap {
    /// Nothing changes unless this is the current epoch.
    pub epoch: Epoch,
    /// The change.
    pub change: GenerationChange,
}

/// What a [`ChangeMap`] does.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "one is made for each build or drop")]
pub enum GenerationChange {
    /// Places a new generation on the nodes, unless a later one has been added.
    Add {
        /// The generation.
        generation: Generation,
        /// What it indexes.
        definition: IndexDefinition,
        /// The present end of the feed.
        start: FeedCursor,
    },
    /// Removes generations, with their data.
    Drop(Vec<Generation>),
    /// Raises a generation's `number_of_replicas`, unless it is that high already.
    RaiseReplicas(Generation, u16),
}

/// Waits for a map that the caller may have a use for, up to [`LONG_POLL`].
#[derive(Serialize, Deserialize)]
pub struct WatchMap {
    /// The map that the caller has.
    pub held: MapId,
    /// Whether the map's leader has confirmed it to the caller.
    pub is_confirmed: bool,
}

/// A node's map.
#[derive(Serialize, Deserialize)]
pub struct MapOffer {
    /// The map.
    pub map: Arc<ClusterMap>,
    /// What speaks for it.
    pub authority: MapAuthority,
}

/// How a node knows that its map is the live one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MapAuthority {
    /// It does not know.
    Hint,
    /// The map's leader has confirmed it to that node, at some time since the node started.
    ConfirmedCopy,
    /// The node leads the map's group, as a majority has confirmed since the request came.
    Leader,
}

/// Asks a node how it and its replicas are.
#[derive(Default, Serialize, Deserialize)]
pub struct GetNodeReport {
    /// Replicas get a short time to catch up to this snapshot, so that a busy one is not reported
    /// as lagging.
    pub expected: Option<Snapshot>,
    /// Large writers that have aborted. A replica that has no room to reach the abort in its stream
    /// learns of it here. Each has the serial of its abort.
    pub aborted: Vec<(ShardId, Serial, Writer)>,
}

/// Runs a search at a snapshot that the database holds open. The reply is the response's JSON.
#[derive(Serialize, Deserialize)]
pub struct SearchAtSnapshot {
    /// The index's name, for the response, if that is not the one in the generation's definition.
    pub index: Option<String>,
    /// The generation to search.
    pub generation: Generation,
    /// How SQL orders its table's texts.
    pub text_order: TextOrder,
    /// The request's JSON.
    pub body: String,
    /// The snapshot, which stays open until the reply has come.
    pub snapshot: Snapshot,
    /// A standby's TZif files for the zones that the body names, in case its primary is down.
    pub zone_files: Vec<(String, Vec<u8>)>,
}

/// Checks that a node is alive, to distinguish a long request from a paused or partitioned node.
#[derive(Serialize, Deserialize)]
pub struct Ping;

/// Asks a shard's leader whether entries are still on their way out to its followers. Its answer to a
/// batch is then late only because the network is slow.
#[derive(Serialize, Deserialize)]
pub struct IsReplicating(pub ShardId);

/// Asks whether a node reaches most of the nodes, counting itself.
#[derive(Serialize, Deserialize)]
pub struct ReachesMostNodes;
