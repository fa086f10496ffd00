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
//!
//! **Its cost** would be a second round trip, if followers had to hear of the commit from the leader.
//! But in a group of two or three, the leader and any one follower are a majority. So the leader says
//! what its own disk has, and a follower that has an entry of the leader's term on disk too knows by
//! Raft's usual rule that it is committed. That leaves one round trip and two fsyncs:
//!
//! ```text
//!   leader     Append ─┬─ fsync ─ LeaderSaved ─┐       ┌─► commit ─ fsync ─┬─► acknowledge
//!   follower           └────────► fsync ───────┴─► commit ─ fsync ─ CommitSaved
//! ```
//!
//! The rejoin rule needs every commit that rests on a lost disk to be complete once the others have
//! heard of the restart. That still holds, since a follower that hears of it has no leader. A ReadIndex
//! must cover what a follower may have committed, so it waits for all that has been announced.

use snapdex_protocol::MemberId;

use super::Member;
use super::log_id::LogId;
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

    /// If this member leads, tells the followers that are a majority with it that its disk has `last`.
    pub(super) fn announce_saved_entries(&mut self, last: LogId) {
        let is_own_entry = self.leadership.is_some() && last.term == self.raft.term;
        // A term's first entry and a change of members are committed only by the leader.
        let is_steady = self.raft.commit_to_current_term() && self.is_membership_settled();
        if !(is_own_entry && is_steady && self.saves_commits()) {
            return;
        }
        let me = self.me();
        let is_enough =
            |&peer: &MemberId| self.membership().has_majority(|id| id == me || id == peer);
        for peer in Vec::from_iter(self.peers().filter(is_enough)) {
            self.leadership.iter_mut().for_each(|leadership| leadership.announced = last.index);
            self.send(peer, MessageBody::LeaderSaved(last));
        }
    }

    pub(super) fn note_leader_saved(&mut self, from: MemberId, last: LogId) {
        if last.term == self.raft.term && self.leader() == Some(from) {
            self.leader_saved = last;
        }
    }

    /// Commits what both the leader and this follower have on disk.
    pub(super) fn commit_with_leader(&mut self) {
        let LogId { term, index } = self.leader_saved;
        let index = index.min(self.raft.raft_log.persisted);
        if self.leader().is_none() {
            self.leader_saved = LogId::default();
        } else if index > self.raft.raft_log.committed && self.rejoin.is_recovered() {
            self.hear_of_commit(term, index);
        }
    }

    /// Tells the leader the commit index of the latest write, once that write is durable.
    pub(super) fn report_saved_commit(&mut self) {
        if let Some(leader) = self.leader().filter(|&id| id != self.me() && self.saves_commits()) {
            self.send(leader, MessageBody::CommitSaved { index: self.raft.store().hard.commit });
        }
    }
}
