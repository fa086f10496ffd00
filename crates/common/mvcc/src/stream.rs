//! The stream of changes from the database to one shard.
//!
//! Changes are numbered without gaps for each incarnation and shard, and a replica applies each
//! number once. So a resent batch does no harm. It also means that one number, a [`HighWaterMark`],
//! identifies all of a writer's changes in a shard, even before they have been sent.

use serde::{Deserialize, Serialize};
use snapdex_schema::{Key, Row};

use crate::{Incarnation, Serial, ShardId, Snapshot, Stamp, Writer};

/// One element of a shard's stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// A new version. An update is a side record followed by a version.
    Version(Stamp, Row),
    /// A tombstone: it ends the version of this key that the writer sees. That is the writer's own
    /// latest version, if it has one that is neither ended nor rolled back, and otherwise the
    /// committed one. The database's row lock keeps this from changing until the writer ends.
    SideRecord(Stamp, Key),
    /// The writer will never commit, and sends no more changes. This only frees space.
    Abort(Writer),
    /// A row that the table held when the build scanned it.
    Backfill(Row),
    /// All the rows that this snapshot sees have been sent. Commits that it includes are in the
    /// backfill already, so their changes are discarded. All other commits apply on top of it.
    BackfillComplete(Snapshot),
}

/// Consecutive changes of a stream: one entry of a shard's Raft log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChangeBatch {
    /// Whose stream this is. Once a shard has applied a batch, it ignores older incarnations.
    pub incarnation: Incarnation,
    /// The number of the first change.
    pub first: Serial,
    /// The changes, numbered consecutively.
    pub changes: Vec<Change>,
}

/// The last change that a writer put in one shard's stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWaterMark {
    /// The shard.
    pub shard: ShardId,
    /// The change's number, in the stream of the writer's incarnation.
    pub serial: Serial,
}

/// A writer's high-water mark (its *mark*, for short) in each shard that it changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWaterMarks(Vec<HighWaterMark>);

impl HighWaterMarks {
    /// Records a later change to `shard`.
    pub fn advance(&mut self, shard: ShardId, serial: Serial) {
        match self.0.binary_search_by_key(&shard, |mark| mark.shard) {
            Ok(at) => {
                debug_assert!(serial >= self.0[at].serial, "a high-water mark cannot fall");
                self.0[at].serial = serial;
            }
            Err(at) => self.0.insert(at, HighWaterMark { shard, serial }),
        }
    }

    /// The mark in `shard`, if the writer changed it.
    pub fn get(&self, shard: ShardId) -> Option<Serial> {
        let at = self.0.binary_search_by_key(&shard, |mark| mark.shard).ok()?;
        Some(self.0[at].serial)
    }

    /// Every mark, in the order of shards.
    pub fn iter(&self) -> impl Iterator<Item = HighWaterMark> {
        self.0.iter().copied()
    }

    /// Whether the writer changed no shard.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
