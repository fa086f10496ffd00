//! One replica of one shard: what each snapshot sees, and how that survives a crash.
//!
//! [`snapdex_mvcc::Snapshot::sees`] says whether one version is visible. Calling it for every match
//! would cost more than the search. So a replica computes visibility once, when a writer commits,
//! and stores it as a bitmap:
//!
//! ```text
//!   stream ──► tail ──────────────────► segment ──► larger segment       the rows
//!     │                  seal                   merge
//!     └──────► unresolved changes ──┐
//!                                   ├─ commit ─► newest view + undo log  their visibility
//!   feed ────► queued outcomes ─────┘
//!
//!   a snapshot's views = newest views − commits that it leaves out + the caller's own changes
//! ```
//!
//! | to learn | read |
//! |---|---|
//! | how changes and commits arrive, once each and in order | `stream_progress`, `pending_feed_events`, `apply` |
//! | the state of a part's versions | `part_state`, `unresolved_changes` |
//! | which dead versions must stay, and how old snapshots see them | `undo_log`, `visibility_delta`, `past_views` |
//! | the net effect of a writer's changes, when it commits and when it searches | `commit_replay`, `own_changes` |
//! | how the commits that a failover lost are undone | `failover` |
//! | how an index of a view joins its tables into documents | `assembly` |
//! | when a replica may answer, and with what | `state` |
//! | how parts are sealed, merged and cleaned | `replica`, `job`, `rewrite`, `merge_policy`, `term_tables` |
//! | how a node's replicas share its memory | `replica::memory`, `entry_steps` |
//! | what is on disk | `checkpoint`, `saved_part_state`, `folder` |
//!
//! This crate has no background threads or clocks. The node calls a [`Replica`], publishes its
//! [`ReplicaState`] to searches, and chooses where to run its [`BackgroundJob`]s. So a seeded test
//! can drive the real code.

mod apply;
mod assembly;
mod catch_up_forecast;
mod checkpoint;
mod commit_replay;
mod entry_steps;
mod error;
mod failover;
mod folder;
mod incarnation_chain;
mod job;
mod merge_policy;
mod overlay_keys;
mod own_changes;
mod part_state;
mod past_views;
mod pending_feed_events;
mod replica;
mod rewrite;
mod saved_part_state;
mod searcher;
mod shared_list;
mod sparse_doc_set;
mod state;
mod stream_progress;
mod term_tables;
mod undo_log;
mod unresolved_changes;
mod visibility_delta;

pub use apply::LongStepRunner;
pub use catch_up_forecast::CatchUpForecast;
pub use checkpoint::Checkpoint;
pub use error::{CatchUpError, FeedGap, IndexError};
pub use folder::is_segment;
pub use job::{BackgroundJob, FinishedJob};
pub use merge_policy::{CleanupMode, MergeNeeds, MergeRoom, ReplicaSizeThresholds};
pub use replica::{Replica, ReplicaMemory};
pub use searcher::{Outlines, Searcher, SnapshotViews};
pub use state::{ReplicaState, ReplicaStats};
pub use stream_progress::StreamProgress;
