//! The link: the library that a database embeds to keep a Snapdex cluster consistent with it.
//!
//! ```text
//!   statement ──► Transaction ──► one ChangeStream per shard ──► the shard's Raft log
//!   COMMIT    ──► prepare: wait until the streams are durable up to the writer's marks,
//!                 and meanwhile have the map's voters confirm the epoch
//!             ──► the database logs the Commit            ◄── the only commit point
//!             ──► Feed::append, once that log entry is committed ──► every node
//!             ──► confirm the epoch again ──► answer the client
//! ```
//!
//! The database must follow five rules:
//!
//! 1. Every change to an indexed table that commits after a backfill's snapshot goes through a
//!    [`Transaction`], in the order in which it was made, while its row is locked.
//! 2. The database logs what [`Link::prepare`] returns atomically with the commit, so a server that
//!    has been replaced aborts. It releases the row locks only when the commit has its position.
//!    It acknowledges the commit only after a [`Link::confirm_epoch`] that it called once the commit
//!    was durable. If that fails, it reports the commit as in doubt.
//! 3. It appends to the [`CommitFeed`] only from its committed log. It begins each incarnation with a
//!    [`snapdex_mvcc::FeedEvent::Incarnation`], and starts one [`Link`] for that incarnation. Every
//!    snapshot that it gives out, including a backfill's, carries that incarnation's nonce.
//! 4. Each [`snapdex_mvcc::FeedEvent::Horizon`] that it appends keeps every snapshot that is open
//!    or can still be opened, and keeps no more than the previous one. It should also keep what the
//!    [`HorizonLeases`] ask for.
//! 5. It runs a [`Claimant`]. Whenever that holds a new epoch, it begins an incarnation in that epoch.
//!    The link of any other incarnation changes no index.
//!
//! When a generation can never answer again, the link has the database mark its index as stale, so
//! that commits can go on without it, and then has the database rebuild it.
//!
//! Nodes ask for snapshots and read the feed through the [`Database`] trait: see [`routes`].

mod backfill;
mod batcher;
mod change_budget;
mod chunked_records;
mod claimant;
mod database;
mod disk_admission;
mod divergence;
mod epoch_confirmation;
mod feed;
mod feed_history;
#[cfg(test)]
mod fixtures;
mod generation_number;
mod group_commit;
mod index;
mod key_sync;
mod latch;
mod leases;
mod link;
mod loss_detection;
mod lost_commits;
mod node_client;
mod node_memory;
mod orphaned_pins;
mod pin_deadlines;
mod reachability;
mod rebuild_schedule;
mod replica_quota;
mod retention;
mod stream;
mod token;
mod transaction;

pub use backfill::{BackfillChunk, BackfillEncoder, BackfillSender};
pub use batcher::{BatchInFlightGuard, Batcher};
pub use change_budget::RewindAllowance;
pub use claimant::{Claimant, Role, Server};
pub use database::{Database, routes};
pub use divergence::Divergence;
pub use feed::{CommitFeed, CommitFeedImage, FeedTrim};
pub use index::{Index, MAX_ROW_BYTES, admit};
pub use leases::HorizonLeases;
pub use link::{Link, failed_build_error};
pub use lost_commits::LostCommitCounter;
pub use orphaned_pins::{ORPHANED_PIN_TIMEOUT, is_orphaned_pin};
pub use pin_deadlines::PinDeadlines;
pub use stream::{AckOutcome, ChangeQueue, EncodedChanges, FlushUrgency, SendWindow, SentBatch};
pub use token::Token;
pub use transaction::{PendingCommit, RefusalCost, Transaction};
