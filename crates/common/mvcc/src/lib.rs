//! Who wrote what, when it committed, and who may see it.
//!
//! A database tells the cluster two things, by two roads:
//!
//! ```text
//!              stream (one a shard, through Raft)     versions and side records, stamped
//!   database ─────────────────────────────────────►   with their writer and command
//!            ─────────────────────────────────────►   which writers committed, in order,
//!              feed (one, to every node)              and how far each one's streams reach
//! ```
//!
//! A writer counts as aborted until the feed says that it committed. A [`Snapshot`] is a place in
//! the feed, so whether it sees a version is a pure function, [`Snapshot::sees`], which every
//! replica computes alike. `docs/visibility.md` argues that this keeps the promises.
//!
//! Nothing here does I/O, and nothing here knows which database is speaking.

mod feed;
mod horizon;
mod ids;
mod incarnation;
mod snapshot;
mod stream;

pub use feed::{Commit, FeedBatch, FeedEvent, FeedRecord};
pub use horizon::Horizon;
pub use ids::{Command, Generation, Incarnation, Position, Serial, ShardId, Stamp, Writer};
pub use incarnation::{IncarnationNonce, IncarnationStart};
pub use snapshot::{OwnChanges, RolledBackCommands, RunningWriters, Snapshot, WriterOutcome};
pub use stream::{Change, ChangeBatch, HighWaterMark, HighWaterMarks};
