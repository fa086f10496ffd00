//! The stream of changes from the database to one shard.
//!
//! Changes are numbered without gaps for each incarnation and shard, and a replica applies each
//! number once. So a resent batch does no harm. It also means that one number, a
//! [`HighWaterMark`](crate::HighWaterMark), identifies all of a writer's changes in a shard, even
//! before they have been sent.

use serde::{Deserialize, Serialize};
use snapdex_schema::{Key, Row};

use crate::{Incarnation, Serial, Snapshot, Stamp, Writer};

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
