//! Saving the commit index before a proposal is acknowledged.
//!
//! **The anomaly.** A group is copied while it runs, and the copy elects a leader. The original
//! commits one more entry, and loses power. One member then starts on a disk of the copy:
//!
//! ```text
//!   term 1 ──┬── term 1     the original's last entry
//!            └── term 2     the copy
//! ```
//!
//! Raft allows just that within one history, unless the entry is committed. If no disk says that it
//! is, the copy's log is elected and overwrites it.
//!
//! **The rule.** In a group whose data cannot be recomputed, each member saves its commit index as
//! soon as that advances, and tells its leader. The leader neither acknowledges nor delivers an entry
//! until a majority has saved an index that covers it. So whichever minority loses its disks, a log
//! is left that conflicts with the copy's (see `history.rs`).
//!
//! This only delays answers. It plays no part in what is committed, or in who may vote.

use snapdex_protocol::MemberId;

use super::Member;
use super::wire::MessageBody;

impl Member {
    /// Whether the rule holds in this group. An only member has nobody to contradict.
    pub(super) fn saves_commits(&self) -> bool {
        self.provenance.is_guarded() && self.peers().next().is_some()
    }

    /// The last index that the caller may be told is committed.
    pub(super) fn acknowledgeable(&self) -> u64 {
        let committed = self.raft.raft_log.committed;
        let Some(leadership) = self.leadership.as_ref().filter(|_| self.saves_commits()) else {
            return committed;
        };
        let saved = &leadership.saved_commits;
        let has_saved = |id, index| saved.get(&id).is_some_and(|&it| it >= index);
        let is_saved = |&index: &u64| self.membership().has_majority(|id| has_saved(id, index));
        saved.values().copied().filter(is_saved).max().unwrap_or(0).min(committed)
    }

    /// Records that the disk of `member` has this commit index.
    pub(super) fn note_saved_commit(&mut self, member: MemberId, index: u64) {
        if let Some(leadership) = &mut self.leadership {
            let saved = leadership.saved_commits.entry(member).or_default();
            *saved = index.max(*saved);
        }
    }

    /// Tells the leader the commit index of the latest write, once that write is durable.
    pub(super) fn report_saved_commit(&mut self) {
        if let Some(leader) = self.leader().filter(|&id| id != self.me() && self.saves_commits()) {
            self.send(leader, MessageBody::CommitSaved { index: self.raft.store().hard.commit });
        }
    }
}
