//! What a link asks of search nodes. Each request is safe to repeat.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Generation, Incarnation, Position, Serial, ShardId, Snapshot};
use snapdex_schema::{IndexDefinition, Result};

use crate::map::{ClusterMap, MapVersion};
use crate::status::NodeReport;
use crate::{MemberId, Message, requests};

/// How long a request for news is held when there is none.
pub const LONG_POLL: Duration = Duration::from_secs(1);

requests! {
    AppendBatch = 20 => Result<AppendReply, NotLeader>;
    ChangeMap = 21 => Result<Arc<ClusterMap>, NotLeader>;
    WatchMap = 22 => Option<Arc<ClusterMap>>;
    GetNodeReport = 23 => NodeReport;
    SearchAtSnapshot = 24 => Result<String>;
    Ping = 39 => ();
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
}

/// How far a shard's stream has durably come.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AppliedSerial {
    /// The newest incarnation that the shard has heard from.
    pub incarnation: Incarnation,
    /// Its last change.
    pub serial: Serial,
}

/// A place in a shard's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEntryId {
    /// The entry's index.
    pub index: u64,
    /// The term of the leader that logged it.
    pub term: u64,
}

/// Tells a shard's replicas of a commit in its log, in case their leader stopped between telling the
/// link and telling them. They could then prove no fresh snapshot until they had elected another.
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
    /// Who might.
    pub hint: Option<MemberId>,
}

/// Changes the map. The reply is a map from after the change was tried.
#[derive(Serialize, Deserialize)]
pub enum ChangeMap {
    /// Places a new generation on the nodes, unless a later one has been added.
    Add {
        /// The generation.
        generation: Generation,
        /// What it indexes.
        definition: IndexDefinition,
        /// The feed's present position.
        start: Position,
    },
    /// Removes generations, with their data.
    Drop(Vec<Generation>),
}

/// Waits for a later map than the caller's, up to [`LONG_POLL`].
#[derive(Serialize, Deserialize)]
pub struct WatchMap {
    /// The map that the caller has.
    pub after: MapVersion,
}

/// Asks a node how it and its replicas are.
#[derive(Default, Serialize, Deserialize)]
pub struct GetNodeReport {
    /// Replicas are given a moment to prove this snapshot, so that a busy one is not called late.
    pub expected: Option<Snapshot>,
}

/// Runs a search at a snapshot that the database vouches for. The reply is the response's JSON.
#[derive(Serialize, Deserialize)]
pub struct SearchAtSnapshot {
    /// The generation to search.
    pub generation: Generation,
    /// The request's JSON.
    pub body: String,
    /// The snapshot, which stays open until the reply has come.
    pub snapshot: Snapshot,
}

/// Tells a node that is busy with a long request from one that is paused or cut off.
#[derive(Serialize, Deserialize)]
pub struct Ping;
