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
//! | what is known of a part's versions | `ledger`, `unresolved` |
//! | which dead versions must stay, and how old snapshots see them | `history`, `delta`, `rewind` |
//! | what a writer's changes add up to, when it commits and when it searches | `replay`, `overlay` |
//! | when a replica may answer, and with what | `state` |
//! | how parts are sealed, merged and cleaned meanwhile | `replica`, `job`, `rewrite`, `policy`, `tables` |
//! | what is on disk | `checkpoint`, `saved`, `folder` |
//!
//! There are no threads or clocks here. The node calls a [`Replica`], publishes its [`State`] to
//! searches, and runs its [`Job`]s wherever it likes, so a seeded test can drive the real thing.

mod checkpoint;
mod delta;
mod doc_set;
mod docs;
mod error;
mod folder;
mod history;
mod intake;
mod job;
mod ledger;
mod lineage;
mod list;
mod outcomes;
mod overlay;
mod policy;
mod replay;
mod replica;
mod rewind;
mod rewrite;
mod saved;
mod state;
mod streams;
mod tables;
mod unresolved;

pub use checkpoint::Checkpoint;
pub use error::{Gap, IndexError, Unproven};
pub use job::{Done, Job};
pub use policy::{Cleanup, Limits};
pub use replica::Replica;
pub use state::{State, Stats};
pub use streams::Streams;
