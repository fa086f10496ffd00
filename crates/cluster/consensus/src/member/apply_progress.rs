//! Tracks the caller's state against the log: which entries to deliver next, which may be
//! compacted, and when a peer's checkpoint is needed.
//!
//! The caller's state may be ahead of the log, which makes a checkpoint transfer safe under a
//! crash. A follower that is offered a Raft snapshot first has the caller install a peer's
//! checkpoint, durably. It accepts the snapshot, and so drops its log, only when the leader offers
//! it again and the caller is past it.
//!
//! So a member may start with a checkpoint that its log does not reach, as it also does when the
//! log has been lost. It must not simply skip entries up to there: if the logs that had them are
//! gone, a leader has put other entries at those indexes. There are two remedies.
//!
//! - A checkpoint that has its own lineage becomes the base of the log, as a snapshot would. The
//!   member then reports it, and can lead with it.
//! - Any other is of unknown history, and is replaced by the leader's before the member takes
//!   entries. So is one whose last entry a leader overwrites in the log.
//!
//! A group that has a witness can abandon committed entries (see `rejoin.rs`), so there a peer's
//! checkpoint proves nothing, whoever has asked for it. It comes with its source's history, and is
//! refused if that conflicts with the log's. Otherwise it is in doubt until the log is committed as
//! far, and is replaced if a leader, or then the log, lacks its last entry.
//!
//! The doubt must outlast a restart, after which the checkpoint's index is all that the caller knows.
//! So the log saves the origin of each such copy *before* the caller installs it. A member that starts
//! with a checkpoint at a saved index takes it for that copy. So a checkpoint that a copy is to replace at
//! the same index has its origin saved too, and a member that finds both trusts neither.

use rand::seq::IndexedRandom;
use snapdex_planted_bugs::Bug;
use snapdex_protocol::{MemberId, Membership};
use tokio::sync::oneshot;

use super::history::{CheckpointOrigin, History, Lineage};
use super::log::GroupLog;
use super::log_id::LogId;
use super::wire::RaftMessage;
use super::{BATCH_BYTES, Member};
use crate::types::Entry;

/// A leader keeps this much log for a live follower, which may be receiving a checkpoint.
const LIVE_FOLLOWER_BYTES: u64 = 1 << 30;
/// For a silent follower, which is probably restarting, it keeps this many times `slack_bytes`.
const SILENT_FOLLOWER_SLACKS: u64 = 8;
const MIN_BATCH_BYTES: u64 = 32 << 10;
const RETRY_TICKS: u32 = 10;
/// The log keeps the origins of this many copies, besides those at the index of the caller's state.
/// At most two wait to be installed at any time, so the older ones have failed or been replaced.
const SAVED_COPIES: usize = 8;

/// A request for a peer's checkpoint. [`Member::imported`] must follow.
#[derive(Clone, Copy, Debug)]
pub struct CheckpointRequest {
    pub from: MemberId,
    /// A checkpoint before this index is of no use.
    pub at_least: u64,
    /// Whether it must replace the caller's state even if that is at a later index.
    pub replaces: bool,
}

/// Is told when the caller may install a peer's checkpoint. It is dropped if the caller may not.
pub type InstallWaiter = oneshot::Sender<()>;

pub struct ApplyProgress {
    /// Everything up to this index has been delivered to the caller, or is in its checkpoint.
    delivered: u64,
    checkpointed: u64,
    /// Every member had the log up to this index when a leader last checked. If a member has lost
    /// it since, the only cost is a checkpoint transfer.
    pub everywhere: u64,
    /// The most log that is kept for members which are behind, for want of disk space.
    max_retained_bytes: u64,
    /// The base of the last Raft snapshot that had to wait for a checkpoint.
    awaited_base: u64,
    import: CheckpointImportState,
    /// Whether the import that is running replaces the caller's state whatever its index.
    is_replacing: bool,
    standing: CheckpointStanding,
    /// Those that wait for the write at the end of this turn.
    pub install_waiters: Vec<InstallWaiter>,
}

/// Whether the caller's checkpoint is of the log's history.
#[derive(PartialEq, Eq)]
enum CheckpointStanding {
    /// It is, or it has been replaced since.
    Proven,
    /// It is taken to be, for as long as the log keeps the entry at its index.
    Assumed,
    /// It is a peer's, of this history, and the log is not yet committed as far.
    Imported(History),
    Unknown,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CheckpointImportState {
    /// An import may start when this many ticks have passed.
    Idle(u32),
    Running,
}

/// Makes `log` reach a checkpoint at `index` that has this lineage. Returns false if the two are
/// of different histories. `initial` has the group's members, which must never have changed.
pub fn meet_checkpoint(
    log: &mut GroupLog,
    index: u64,
    lineage: Lineage,
    initial: &Membership,
) -> bool {
    let start = lineage.start_of(index);
    let is_in_log =
        raft::Storage::term(log, index).is_ok() && log.lineage().start_of(index) == start;
    if !is_in_log && index <= log.hard.commit {
        // A checkpoint that the log has left behind is replaced anyway.
        return index < log.base().index;
    }
    if !is_in_log {
        let is_continued = lineage.continues(log.lineage(), log.hard.commit);
        let Some(start) = start.filter(|_| is_continued) else { return false };
        log.reset(LogId { term: start.term, index });
        if log.memberships().is_empty() {
            let term = lineage.start_of(1).map_or(1, |first| first.term);
            log.memberships_mut().push(Membership { index: 1, term, ..initial.clone() });
        }
        *log.lineage_mut() = lineage;
        if log.hard.term < start.term {
            (log.hard.term, log.hard.vote) = (start.term, raft::INVALID_ID);
        }
    }
    if log.hard.commit < index {
        // A peer's checkpoint may be from any later term.
        (log.hard.commit, log.hard.commit_term) = (index, u64::MAX);
    }
    true
}

impl ApplyProgress {
    /// The progress of a caller that starts with a checkpoint at `index`.
    pub fn new(index: u64, log: &GroupLog) -> Self {
        let is_committed = index <= log.hard.commit;
        let copies = Vec::from_iter(log.copies().iter().filter(|copy| copy.index == index));
        let standing = match copies[..] {
            _ if Bug::ForeignLogTrusted.is_planted() => CheckpointStanding::Proven,
            _ if !is_committed && raft::Storage::term(log, index).is_err() => {
                CheckpointStanding::Unknown
            }
            [] if is_committed => CheckpointStanding::Proven,
            [] => CheckpointStanding::Assumed,
            [copy] => CheckpointStanding::Imported(copy.history.clone()),
            // It stopped while it replaced one checkpoint with another.
            _ => CheckpointStanding::Unknown,
        };
        ApplyProgress {
            delivered: index,
            checkpointed: index,
            everywhere: 0,
            max_retained_bytes: u64::MAX,
            awaited_base: 0,
            import: CheckpointImportState::Idle(0),
            is_replacing: false,
            standing,
            install_waiters: Vec::new(),
        }
    }

    pub fn delivered(&self) -> u64 {
        self.delivered
    }

    pub fn must_be_replaced(&self) -> bool {
        self.standing == CheckpointStanding::Unknown
    }
}

impl Member {
    /// Whether [`Member::take_committed`] has anything to give.
    pub fn has_committed(&self) -> bool {
        let deliverable = self.raft.raft_log.first_index() - 1..self.deliverable();
        deliverable.contains(&self.applied.delivered)
            && !self.is_foreign
            && matches!(
                self.applied.standing,
                CheckpointStanding::Proven | CheckpointStanding::Assumed
            )
    }

    /// The next entries for the caller. Call it only just after a flush.
    pub fn take_committed(&mut self) -> Vec<Entry> {
        if !self.has_committed() {
            return Vec::new();
        }
        let low = self.applied.delivered + 1;
        let high = self.deliverable() + 1;
        let entries = self.raft.store().read(low, high, self.raft.max_msg_size);
        assert!(
            entries.iter().zip(low..).all(|(entry, index)| entry.index == index && index < high),
            "only committed and synced entries are delivered, in order and without gaps"
        );
        self.applied.delivered += entries.len() as u64;
        entries.into_iter().map(|entry| self.deliver(entry)).collect()
    }

    /// The entry as the caller sees it.
    pub(super) fn deliver(&self, entry: raft::eraftpb::Entry) -> Entry {
        let raft::eraftpb::Entry { index, term, data, .. } = entry;
        let start = self.lineage().start_of(index).filter(|start| start.index == index);
        Entry { index, term, nonce: start.map(|start| start.nonce), data }
    }

    /// Records that the caller's state is durable up to `index`.
    pub fn checkpointed(&mut self, index: u64) {
        self.applied.checkpointed = self.applied.checkpointed.max(index);
    }

    /// The history that goes with the caller's checkpoint to a peer.
    pub fn checkpoint_history(&self) -> History {
        match &self.applied.standing {
            CheckpointStanding::Imported(history) => history.clone(),
            _ => self.history(),
        }
    }

    /// Asks whether the caller may install a peer's checkpoint. If it may, `waiter` is told once the
    /// origin has been saved.
    pub fn prepare_install(&mut self, origin: CheckpointOrigin, waiter: InstallWaiter) {
        if !self.options.has_witness {
            _ = waiter.send(());
        } else if self.may_install(&origin.history) {
            let index = origin.index;
            let own = (index == self.applied.delivered)
                .then(|| CheckpointOrigin { index, history: self.checkpoint_history() });
            let copies = self.raft.mut_store().copies_mut();
            // The caller's present checkpoint must not pass for this copy, if that is never installed.
            if copies.iter().all(|it| it.index != index) {
                copies.extend(own);
            }
            copies.retain(|it| it.index != index || !it.is_in(&origin.history.lineage));
            copies.push(origin);
            let is_spare = |copy: &CheckpointOrigin| copy.index != self.applied.delivered;
            if copies.iter().filter(|copy| is_spare(copy)).count() > SAVED_COPIES
                && let Some(oldest) = copies.iter().position(is_spare)
            {
                copies.remove(oldest);
            }
            self.applied.install_waiters.push(waiter);
        }
    }

    /// Records that the caller has replaced its state with a peer's checkpoint, earlier or later.
    pub fn restart_after(&mut self, origin: CheckpointOrigin) {
        (self.applied.delivered, self.applied.checkpointed) = (origin.index, origin.index);
        let is_replaced =
            |it: &CheckpointOrigin| it.index == origin.index && !it.is_in(&origin.history.lineage);
        if self.raft.store().copies().iter().any(is_replaced) {
            self.raft.mut_store().copies_mut().retain(|copy| !is_replaced(copy));
        }
        self.applied.standing = match self.options.has_witness {
            true => CheckpointStanding::Imported(origin.history),
            false => CheckpointStanding::Proven,
        };
    }

    /// Ends an import: the caller's state has reached this checkpoint, or the attempt failed.
    pub fn imported(&mut self, origin: Option<CheckpointOrigin>) {
        self.applied.import =
            CheckpointImportState::Idle(if origin.is_some() { 0 } else { RETRY_TICKS });
        let was_replacing = std::mem::take(&mut self.applied.is_replacing);
        if let Some(origin) = origin.filter(|it| was_replacing || it.index > self.applied.delivered)
        {
            self.restart_after(origin);
        }
    }

    /// Compares a peer's checkpoint with the log, once that is committed as far.
    pub(super) fn compare_checkpoint(&mut self) {
        let is_in_doubt = matches!(self.applied.standing, CheckpointStanding::Imported(_));
        if !is_in_doubt || self.applied.delivered > self.raft.raft_log.committed {
            return;
        }
        if self.is_copy_contradicted() {
            self.applied.standing = CheckpointStanding::Unknown;
            self.step_down();
        } else {
            self.applied.standing = CheckpointStanding::Proven;
        }
    }

    /// Forgets the origins that no longer matter, because the log has committed their last entries
    /// or begins after them.
    pub(super) fn forget_settled_copies(&mut self) {
        let log = &self.raft.raft_log;
        let is_settled = |copy: &CheckpointOrigin| {
            copy.index < log.store.base().index
                || copy.index <= log.committed && copy.is_in(self.lineage())
        };
        if log.store.copies().iter().any(is_settled) {
            let kept = log.store.copies().iter().filter(|copy| !is_settled(copy));
            let kept = kept.cloned().collect();
            *self.raft.mut_store().copies_mut() = kept;
        }
    }

    /// Whether the caller's state is a peer's checkpoint, and the log has another entry at its index.
    pub(super) fn is_copy_contradicted(&self) -> bool {
        let CheckpointStanding::Imported(history) = &self.applied.standing else { return false };
        !self.lineage().continues(&history.lineage, self.applied.delivered)
    }

    /// Whether `leader`'s message must wait until the caller's checkpoint has been replaced. If so,
    /// requests the leader's.
    pub(super) fn replaces_checkpoint_first(
        &mut self,
        leader: MemberId,
        message: &RaftMessage,
    ) -> bool {
        let log = &self.raft.raft_log;
        let index = self.applied.delivered;
        let is_assumed = self.applied.standing == CheckpointStanding::Assumed;
        let is_in_doubt = is_assumed && index > log.committed;
        let is_overwritten = match message {
            RaftMessage::Append { after, entries, .. } => {
                let mut sent = (after.index + 1..=index).zip(entries);
                is_in_doubt && sent.any(|(index, (term, _))| !log.match_term(index, *term))
            }
            RaftMessage::Snapshot { base, lineage, .. } if base.index >= index => {
                is_in_doubt && lineage.start_of(index) != self.lineage().start_of(index)
            }
            RaftMessage::Snapshot { base, .. } => {
                is_in_doubt && base.index > log.committed && !log.match_term(base.index, base.term)
            }
            _ => return false,
        };
        let is_abandoned = match &self.applied.standing {
            CheckpointStanding::Imported(history) => {
                self.shown_lineage(leader).is_some_and(|it| !it.continues(&history.lineage, index))
            }
            _ => false,
        };
        if is_overwritten || is_abandoned {
            self.applied.standing = CheckpointStanding::Unknown;
        }
        if self.applied.must_be_replaced() {
            self.import(leader, 0);
        }
        self.applied.must_be_replaced()
    }

    /// Whether the log may continue from `base`. If not, requests `leader`'s checkpoint.
    pub(super) fn can_skip_to(&mut self, leader: MemberId, base: LogId) -> bool {
        let log = &self.raft.raft_log;
        let can = base.index <= self.applied.delivered.max(log.committed)
            || log.match_term(base.index, base.term);
        if !can {
            self.applied.awaited_base = base.index;
            self.import(leader, base.index);
        }
        can
    }

    /// Whether the caller can make no progress without a peer's checkpoint.
    pub(super) fn needs_checkpoint(&self) -> bool {
        let ApplyProgress { delivered, awaited_base, .. } = self.applied;
        self.applied.must_be_replaced()
            || delivered < self.raft.store().base().index
            || delivered.max(self.raft.raft_log.committed) < awaited_base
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
            self.import(from, base);
        }
    }

    /// Whether it has entries in memory.
    /// Whether it has entries in memory, or has some to read for its caller or a follower.
    pub fn needs_memory(&self) -> bool {
        let last = self.raft.raft_log.last_index();
        self.raft.store().has_cached_entries()
            || self.has_committed()
            || self.leadership.is_some() && self.raft.prs().iter().any(|(_, it)| it.matched < last)
    }

    /// Sets its part of the process's memory for entries. A follower that is far behind is sent as
    /// much at a time.
    pub fn limit_memory(&mut self, max_bytes: u64) {
        self.raft.mut_store().max_cache_bytes = max_bytes.min(super::log::MAX_CACHE_BYTES);
        let batch_bytes = max_bytes / super::flow_control::NARROW_WINDOW_MESSAGES as u64;
        self.raft.max_msg_size = batch_bytes.clamp(MIN_BATCH_BYTES, BATCH_BYTES);
    }

    /// Limits how much checkpointed log it keeps for members that are behind.
    pub fn limit_retention(&mut self, max_bytes: u64) {
        self.applied.max_retained_bytes = max_bytes;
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
        let max_bytes = self.applied.max_retained_bytes;
        let slack = self.options.slack_bytes.min(max_bytes);
        // No entry after this may go: it is not committed, synced, delivered and checkpointed.
        let limit = self.deliverable().min(self.applied.checkpointed).min(self.applied.delivered);
        let followers = self.peers().filter_map(|peer| self.progress_of(peer));
        // Each follower holds compaction back to what it has, but only by a bounded amount of log.
        let cuts = followers.map(|follower| {
            let kept = if follower.live {
                // One that is only a few batches behind must not need a copy.
                LIVE_FOLLOWER_BYTES.min(max_bytes.max(self.options.slack_bytes))
            } else {
                slack.saturating_mul(SILENT_FOLLOWER_SLACKS).min(max_bytes)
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

    fn import(&mut self, from: MemberId, at_least: u64) {
        if self.applied.import == CheckpointImportState::Idle(0) {
            self.applied.import = CheckpointImportState::Running;
            let replaces = self.applied.must_be_replaced();
            self.applied.is_replacing = replaces;
            self.effects.checkpoint_request = Some(CheckpointRequest { from, at_least, replaces });
        }
    }

    fn shown_lineage(&self, peer: MemberId) -> Option<&Lineage> {
        Some(&self.sessions.get(peer)?.history()?.lineage)
    }

    fn deliverable(&self) -> u64 {
        self.acknowledgeable().min(self.raft.raft_log.persisted)
    }
}
