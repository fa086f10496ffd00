//! Tracks the caller's state against the log: which entries to deliver next, which may be
//! compacted, and when a peer's checkpoint is needed.
//!
//! The caller's state may be ahead of the log, which makes a checkpoint transfer safe under a
//! crash. A follower that is offered a Raft snapshot first has the caller install a peer's
//! checkpoint, durably. It accepts the snapshot, and so drops its log, only when the leader offers
//! it again and the caller is past it. After a crash in between, the member simply skips its first
//! entries.

use rand::seq::IndexedRandom;
use snapdex_protocol::MemberId;

use super::wire::LogId;
use super::{BATCH_BYTES, Member};
use crate::types::Entry;

/// A leader keeps this much log for a live follower, which may be receiving a checkpoint.
const LIVE_FOLLOWER_BYTES: u64 = 1 << 30;
/// For a silent follower, which is probably restarting, it keeps this many times `slack_bytes`.
const SILENT_FOLLOWER_SLACKS: u64 = 8;
const RETRY_TICKS: u32 = 10;

/// A request for a peer's checkpoint. [`Member::imported`] must follow.
#[derive(Clone, Copy, Debug)]
pub struct CheckpointRequest {
    pub from: MemberId,
    /// A checkpoint before this index is of no use.
    pub at_least: u64,
}

pub struct ApplyProgress {
    /// Everything up to this index has been delivered to the caller, or is in its checkpoint.
    delivered: u64,
    checkpointed: u64,
    /// Every member had the log up to this index when a leader last checked. If a member has lost
    /// it since, the only cost is a checkpoint transfer.
    pub everywhere: u64,
    import: CheckpointImportState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CheckpointImportState {
    /// An import may start when this many ticks have passed.
    Idle(u32),
    Running,
}

impl ApplyProgress {
    pub fn new(index: u64) -> Self {
        ApplyProgress {
            delivered: index,
            checkpointed: index,
            everywhere: 0,
            import: CheckpointImportState::Idle(0),
        }
    }

    pub fn delivered(&self) -> u64 {
        self.delivered
    }
}

impl Member {
    /// Whether [`Member::take_committed`] has anything to give.
    pub fn has_committed(&self) -> bool {
        (self.raft.raft_log.first_index() - 1..self.deliverable()).contains(&self.applied.delivered)
    }

    /// The next entries for the caller. Call it only just after a flush.
    pub fn take_committed(&mut self) -> Vec<Entry> {
        if !self.has_committed() {
            return Vec::new();
        }
        let low = self.applied.delivered + 1;
        let high = self.deliverable() + 1;
        let entries = self.raft.store().read(low, high, BATCH_BYTES);
        debug_assert!(
            entries.iter().zip(low..).all(|(entry, index)| entry.index == index && index < high),
            "only committed and synced entries are delivered, in order and without gaps"
        );
        self.applied.delivered += entries.len() as u64;
        entries.into_iter().map(|e| Entry { index: e.index, term: e.term, data: e.data }).collect()
    }

    /// Records that the caller's state is durable up to `index`.
    pub fn checkpointed(&mut self, index: u64) {
        self.applied.checkpointed = self.applied.checkpointed.max(index);
    }

    /// Records that the caller has replaced its state with a checkpoint at `index`, earlier or
    /// later.
    pub fn restart_after(&mut self, index: u64) {
        (self.applied.delivered, self.applied.checkpointed) = (index, index);
    }

    /// Ends an import: the caller's state has reached `index`, or the attempt failed.
    pub fn imported(&mut self, index: Option<u64>) {
        self.applied.import =
            CheckpointImportState::Idle(if index.is_some() { 0 } else { RETRY_TICKS });
        if let Some(index) = index.filter(|&index| index > self.applied.delivered) {
            self.restart_after(index);
        }
    }

    /// Whether the log may continue from `base`. If not, requests `leader`'s checkpoint.
    pub(super) fn can_skip_to(&mut self, leader: MemberId, base: LogId) -> bool {
        let log = &self.raft.raft_log;
        let can = base.index <= self.applied.delivered.max(log.committed)
            || log.match_term(base.index, base.term);
        if !can {
            self.import(CheckpointRequest { from: leader, at_least: base.index });
        }
        can
    }

    pub(super) fn tick_applied(&mut self) {
        if let CheckpointImportState::Idle(ticks) = &mut self.applied.import {
            *ticks = ticks.saturating_sub(1);
        }
        let base = self.raft.store().base().index;
        if self.applied.delivered >= base {
            self.compact_log();
        } else if let Some(&from) = Vec::from_iter(self.peers()).choose(&mut self.random) {
            // The caller has lost state, and our own log is already compacted beyond it.
            self.import(CheckpointRequest { from, at_least: base });
        }
    }

    pub(super) fn trim_cache(&mut self) {
        let followers = self.peers().filter_map(|peer| self.progress_of(peer));
        let unwanted =
            followers.filter(|f| f.live).map(|f| f.matched).fold(self.applied.delivered, u64::min);
        let synced = self.raft.raft_log.persisted;
        self.raft.mut_store().evict(synced, unwanted);
    }

    fn compact_log(&mut self) {
        let log = self.raft.store();
        let slack = self.options.slack_bytes;
        // No entry after this may go: it is not committed, synced, delivered and checkpointed.
        let limit = self.deliverable().min(self.applied.checkpointed).min(self.applied.delivered);
        let followers = self.peers().filter_map(|peer| self.progress_of(peer));
        // Each follower holds compaction back to what it has, but only by a bounded amount of log.
        let cuts = followers.map(|follower| {
            let kept = if follower.live {
                LIVE_FOLLOWER_BYTES
            } else {
                slack.saturating_mul(SILENT_FOLLOWER_SLACKS)
            };
            log.compaction_point(limit, kept).max(follower.matched)
        });
        let unwanted = log.compaction_point(limit, slack).max(self.applied.everywhere.min(limit));
        let index = cuts.fold(unwanted, u64::min);
        debug_assert!(
            index <= limit,
            "only entries that are in a durable checkpoint are compacted"
        );
        self.raft.mut_store().compact(index);
    }

    fn import(&mut self, checkpoint_request: CheckpointRequest) {
        if self.applied.import == CheckpointImportState::Idle(0) {
            self.applied.import = CheckpointImportState::Running;
            self.effects.checkpoint_request = Some(checkpoint_request);
        }
    }

    fn deliverable(&self) -> u64 {
        self.raft.raft_log.committed.min(self.raft.raft_log.persisted)
    }
}
