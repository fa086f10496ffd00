//! Multi-version concurrency control: who wrote what, when it committed, and who may see it.
//!
//! A database sends the cluster two kinds of information, over separate channels:
//!
//! ```text
//!              stream (one per shard, through Raft)   versions and side records, stamped
//!   database ─────────────────────────────────────►   with their writer and command
//!            ─────────────────────────────────────►   which writers committed, in order,
//!              feed (one, to every node)              and their last change in each stream
//! ```
//!
//! A writer is treated as aborted until the feed says that it committed. A [`Snapshot`] is a
//! position in the feed, so whether it sees a version is a pure function, [`Snapshot::sees`], which
//! gives the same result on every replica. `docs/visibility.md` explains why this keeps the
//! promises.
//!
//! This crate does no I/O, and does not depend on the kind of database.

mod feed;
mod fork;
mod high_water_mark;
mod horizon;
mod ids;
mod incarnation;
mod snapshot;
mod stream;

pub use feed::{Commit, FeedBatch, FeedEvent, FeedRecord};
pub use fork::{Fork, LostCommits};
pub use high_water_mark::{HighWaterMark, HighWaterMarks};
pub use horizon::Horizon;
pub use ids::{Command, Generation, Incarnation, Position, Serial, ShardId, Stamp, Writer};
pub use incarnation::{FeedCursor, IncarnationNonce, IncarnationStart};
pub use snapshot::{OwnChanges, RolledBackCommands, RunningWriters, Snapshot, WriterOutcome};
pub use stream::{Change, ChangeBatch};
