//! Many Raft groups in one process, sharing one log, one fsync and one connection per peer.
//!
//! ```text
//!   Group ── propose, read ─────►┌────────────────┐── one batch per peer ──► network
//!                                │ driver thread  │
//!   Events ◄── committed entries │ one Member per │── writes ──►┌───────────────┐
//!              export, import    │ group          │◄── synced ──│ writer thread │── one fsync
//!                                └────────────────┘             └───────────────┘   for all
//! ```
//!
//! Raft itself is the `raft` crate, and the shared log is `raft-engine`. A `Member` wraps the
//! former, still without I/O or clocks, so that a seeded simulation runs the real code. It adds
//! what Raft leaves out: the rule by which a restarted member, whose disk may have been emptied or
//! rolled back, may take part again (`member/rejoin.rs` has the argument), and an identity
//! for each log, so that one from before a restore is not trusted (`member/history.rs`).
//!
//! The caller owns the replicated state and its checkpoints. It says how far they reach, so that
//! the log can be compacted. A member that needs compacted entries fetches a peer's checkpoint.
//!
//! The caller also names the members that a group should have, and its leader gets there one safe
//! step at a time (`member/conf_change.rs`).

mod checkpoint_transfer;
mod consensus;
mod driver;
mod events;
mod folder_id;
mod format6;
mod group;
mod lending_queue;
mod log_store;
mod member;
mod message_batch;
mod types;

pub use checkpoint_transfer::{CheckpointExportRequest, FetchedCheckpoint};
pub use consensus::Consensus;
pub use events::{CheckpointImport, Event};
pub use folder_id::{Birthmark, is_log_copied};
pub use format6::LogWithoutNonces;
pub use group::{Events, Group};
pub use log_store::LogFailure;
pub use member::{CheckpointOrigin, Lineage};
pub use types::{
    Challenge, Completeness, Entry, Error, GroupId, MemberProgress, NotLeader, Options, Progress,
    ProposeError, ReadIndex, StartMode, Status, WorkAtRisk,
};

/// The rejoin rule by itself, so that a model checker can run the real thing.
pub mod rejoin_rule {
    pub use crate::member::{
        Attestation, ExclusivePartnerPromise, GuardedLog, History, KnownMembership, LogCondition,
        LogId, RejoinReport, RejoinRole, RejoinState, SILENCE_TICKS, TermStart, is_outvoted,
        known_membership,
    };
}
