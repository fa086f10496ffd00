//! The feed: the ordered log of the database's commits, which every node reads.
//!
//! It is derived only from the database's committed log, so no record is ever retracted. Each batch
//! names the place that it follows, as a [`FeedCursor`]. A lost batch is therefore detected as a
//! gap, and a batch of another history as foreign. Neither moves a replica, so neither can hide a
//! row.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    FeedCursor, HighWaterMarks, Horizon, IncarnationStart, Position, RolledBackCommands, Writer,
};

/// One record of the feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedRecord {
    /// The record's position.
    pub position: Position,
    /// What happened.
    pub event: FeedEvent,
}

/// The kinds of record in the feed.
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

/// What the database logs with a commit, so that the cluster can apply it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Who committed.
    pub writer: Writer,
    /// Its commands that were rolled back.
    pub rolled_back: RolledBackCommands,
    /// Its last change in each shard. These changes were durable before the commit was logged.
    pub marks: HighWaterMarks,
}

/// All the records in a range of the feed, within which at most one incarnation takes over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedBatch {
    /// The range begins after this place.
    pub after: FeedCursor,
    /// The range ends with this place, which need not have a record.
    pub through: FeedCursor,
    /// The records, in order.
    pub records: Vec<Arc<FeedRecord>>,
}

impl FeedBatch {
    /// A batch that begins and ends at `cursor`.
    pub fn empty_at(cursor: FeedCursor) -> FeedBatch {
        FeedBatch { after: cursor, through: cursor, records: Vec::new() }
    }

    /// Whether `cursor` is within the batch's range, and of the same history.
    pub fn passes_through(&self, cursor: FeedCursor) -> bool {
        let FeedBatch { after, through, .. } = self;
        let nonce =
            if cursor.position >= through.nonce.since { through.nonce } else { after.nonce };
        (after.position..=through.position).contains(&cursor.position) && cursor.nonce == nonce
    }
}
