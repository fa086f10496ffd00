//! The feed: the database's commits, in order, as every node hears of them.
//!
//! It is made from the database's committed log alone, so no record is ever taken back. Each batch
//! names the position that it follows. A lost batch is therefore a gap, which makes a replica
//! wait; it cannot hide a row.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{HighWaterMarks, Horizon, IncarnationStart, Position, RolledBackCommands, Writer};

/// One record of the feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedRecord {
    /// Where it stands.
    pub position: Position,
    /// What happened.
    pub event: FeedEvent,
}

/// What the feed can say.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedEvent {
    /// A writer committed. This concerns the shards that it has marks in.
    Commit(Commit),
    /// A new incarnation began, so earlier writers that have not committed never will. This
    /// concerns every shard.
    Incarnation(IncarnationStart),
    /// Only these snapshots will be asked about from now on. This concerns every shard.
    Horizon(Horizon),
}

/// What the database logs with a commit, for the cluster's sake.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Who committed.
    pub writer: Writer,
    /// Its commands that did not.
    pub rolled_back: RolledBackCommands,
    /// How far its changes reach. They were durable before the commit was logged.
    pub marks: HighWaterMarks,
}

/// Every record in a stretch of the feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedBatch {
    /// The stretch begins after this position.
    pub after: Position,
    /// The stretch ends with this position, which need not have a record.
    pub through: Position,
    /// The records, in order.
    pub records: Vec<Arc<FeedRecord>>,
}
