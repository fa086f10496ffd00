//! One replica of one shard: what each snapshot sees, and how that survives a crash.
//!
//! [`snapdex_mvcc::Snapshot::sees`] says whether one version is visible. Asking it for every match
//! would cost more than the search, so a replica works the answer out once, when a writer commits,
//! and keeps it as a bitmap:
//!
//! ```text
//!   stream ──► tail ──────────────────► segment ──► larger segment       the rows
//!     │                  seal                   merge
//!     └──────► unresolved changes ──┐
//!                                   ├─ commit ─► newest view + history   what is known of them
//!   feed ────► queued outcomes ─────┘
//!
//!   a snapshot's views = newest views − commits that it leaves out + the caller's own changes
//! ```
//!
//! | to learn | read |
//! |---|---|
//! | how changes and commits arrive, once each and in order | `streams`, `outcomes`, `intake` |
//! | what is known of a part's versions | `part_state`, `unresolved` |
//! | which dead versions must stay, and how old snapshots see them | `undo_log`, `delta`, `rewind` |
//! | what a writer's changes add up to, when it commits and when it searches | `replay`, `overlay` |
//! | when a replica may answer, and with what | `state` |
//! | how parts are sealed, merged and cleaned meanwhile | `replica`, `job`, `rewrite`, `policy`, `tables` |
//! | what is on disk | `checkpoint`, `saved`, `folder` |
//!
//! There are no threads or clocks here. The node calls a [`Replica`], publishes its [`ReplicaState`] to
//! searches, and runs its [`BackgroundJob`]s wherever it likes, so a seeded test can drive the real thing.

mod apply;
mod checkpoint;
mod commit_replay;
mod dense_doc_set;
mod error;
mod folder;
mod incarnation_chain;
mod job;
mod merge_policy;
mod outcome_queue;
mod own_changes;
mod part_state;
mod past_views;
mod replica;
mod rewrite;
mod saved_part_state;
mod shared_list;
mod sparse_doc_set;
mod state;
mod stream_progress;
mod term_tables;
mod undo_log;
mod unresolved;
mod visibility_delta;

pub use checkpoint::Checkpoint;
pub use error::{CatchUpError, FeedGap, IndexError};
pub use job::{BackgroundJob, FinishedJob};
pub use merge_policy::{CleanupMode, ReplicaLimits};
pub use replica::Replica;
pub use state::{ReplicaState, ReplicaStats};
pub use stream_progress::StreamProgress;
