//! Membership changes (Raft's ConfChange): how a leader moves its group to the caller's target
//! members.
//!
//! The leader computes each step from the membership in force, so a new leader or a new target
//! simply continues from there. No step reduces the group's ability to commit more than necessary:
//!
//! - A new member becomes a learner only once it answers, and a voter only once it is *in sync*:
//!   caught up and recovered. A silent learner is dropped until it answers again, because members
//!   that restart together would wait for it (see `rejoin.rs`).
//! - A voter is removed only while an in-sync majority stays, and there are more voters than the
//!   target has or a learner is ready to vote. A voter that is not in sync goes first. One that is
//!   in sync goes only if all who stay are in sync.
//! - No voter is added while only a bare majority answers. The silent voters are removed first, even
//!   those that the target has, which are added again when they answer. A new voter would end the
//!   pairing promises, and a member that then restarted would wait for the silent ones.
//! - A leader never removes itself. It transfers leadership, and its successor removes it.
//!
//! A group that has a witness can abandon a committed change (see `rejoin.rs`), of which the cluster
//! map may have heard. The map, and the members that it starts, go by the highest index. So a leader
//! that hears of such a membership *supersedes* it: it logs its own again, at a higher index.
//!
//! There the voters may also go on without this leader, by the word of a learner that knows of no
//! change. So before each change of voters it commits an empty entry, the *barrier*, which it logs only
//! once a learner that is to vote has the membership in force. A voter that helps to commit it and then
//! loses its disk finds that membership in the learner's report. If the voters have gone on already, the
//! barrier never commits. Otherwise two changes could make this leader and the learner a second group.

use raft::eraftpb::Entry;
use snapdex_protocol::{MemberId, Membership};

use super::Member;
use super::partner_promises::HEARD_TICKS;
use super::peer_session::PeerSession;

/// A learner that has not been heard from for this long is dropped.
const LEARNER_SILENT_TICKS: u32 = 200;
/// A newcomer must have been heard from within this time.
const NEWCOMER_SILENT_TICKS: u32 = 10;
/// Empty entries that only lengthen the log reach at most this far beyond the commit index.
const PADDING_ENTRIES: u64 = 1024;

/// The members that the caller wants, the preferred leader first.
pub struct DesiredMembership {
    pub members: Vec<MemberId>,
    /// Whether the caller has set a target. Until then, `members` only orders the preferred
    /// leaders.
    pub is_named: bool,
}

impl Member {
    /// Sets the target members. An empty list withdraws them, and one with duplicates is ignored.
    pub fn set_target_members(&mut self, members: Vec<MemberId>) {
        if members.is_empty() {
            self.target.is_named = false;
        } else if Membership::initial(&members).is_well_formed() {
            self.target = DesiredMembership { members, is_named: true };
        }
    }

    /// Records the membership that the caller now takes to be the group's latest committed one.
    pub fn hear_of_membership(&mut self, membership: Membership) {
        self.heard = membership;
    }

    /// The target members that are not in the group yet, if this member leads.
    pub(super) fn newcomers(&self) -> impl Iterator<Item = MemberId> {
        let changes_members = self.target.is_named && self.leadership.is_some();
        self.target
            .members
            .iter()
            .copied()
            .filter(move |&id| changes_members && !self.membership().includes(id))
    }

    /// Whether this member leads, and has committed both the last change and an entry of its own.
    pub(super) fn is_settled(&self) -> bool {
        self.leadership.is_some()
            && self.membership().index <= self.raft.raft_log.committed
            && self.raft.commit_to_current_term()
    }

    /// Makes one change towards the target members, if one is safe now.
    pub(super) fn advance_membership(&mut self) {
        if !self.is_settled() {
            return;
        }
        if let Some(index) = self.abandoned_change() {
            self.supersede(index);
        } else if self.target.is_named
            && let Some(next) = self.next_membership()
            && self.pass_barrier(&next)
        {
            self.change_membership(next);
        }
    }

    /// Returns whether the change to `next` may begin. If not, logs its barrier when that is due.
    fn pass_barrier(&mut self, next: &Membership) -> bool {
        let now = self.membership();
        if !self.options.has_witness || next.voters == now.voters {
            return true;
        }
        let barrier = self.leadership.as_ref().and_then(|leadership| leadership.barrier.as_ref());
        if let Some((_, index)) = barrier.filter(|(change, _)| change == next) {
            return *index <= self.raft.raft_log.committed;
        }
        let is_informed = |&id| self.progress_of(id).is_some_and(|it| it.matched >= now.index);
        if next.voters.iter().filter(|id| !now.voters.contains(id)).all(is_informed) {
            self.log_empty_entries(1);
            let barrier = (next.clone(), self.raft.raft_log.last_index());
            self.leadership.iter_mut().for_each(|it| it.barrier = Some(barrier.clone()));
        }
        false
    }

    pub(super) fn log_empty_entries(&mut self, count: usize) {
        let is_logged = self.raft.append_entry(&mut vec![Entry::default(); count]);
        assert!(is_logged, "the crate was given no limit to refuse entries by");
    }

    /// The index of a membership that the caller would not give up for the one in force.
    fn abandoned_change(&self) -> Option<u64> {
        let now = self.membership();
        let outranks = |known: &&Membership| known.index >= now.index && *known != now;
        let known = [&self.given, &self.heard].into_iter().filter(|_| self.options.has_witness);
        known.filter(outranks).map(|known| known.index).max()
    }

    /// Takes a step towards having the membership in force after `index`.
    fn supersede(&mut self, index: u64) {
        let log = &self.raft.raft_log;
        let padding = index.min(log.committed + PADDING_ENTRIES).saturating_sub(log.last_index());
        if padding > 0 {
            self.log_empty_entries(padding as usize);
        }
        if self.raft.raft_log.last_index() >= index {
            self.change_membership(self.membership().clone());
        }
    }

    fn next_membership(&self) -> Option<Membership> {
        let now = self.membership();
        let mut learners = now.learners.iter().copied();
        // Followers do not talk to one another, so a new leader must first give it time to answer.
        let is_gone = |id| {
            self.sessions.get(id).is_none_or(|s| s.silent_ticks >= LEARNER_SILENT_TICKS)
                && self.progress_of(id).is_none_or(|p| !p.live)
        };
        let is_useless = |&id: &MemberId| !self.target.members.contains(&id) || is_gone(id);
        if let Some(id) = learners.clone().find(is_useless).or_else(|| self.leaver()) {
            return Some(without(now, id));
        }
        if let Some(id) = learners.find(|&id| self.is_in_sync(id)) {
            return self.step_towards_promotion(id);
        }
        let mut next = now.clone();
        let answers = |session: &PeerSession| session.was_heard_within(NEWCOMER_SILENT_TICKS);
        next.learners
            .push(self.newcomers().find(|&id| self.sessions.get(id).is_some_and(answers))?);
        next.is_well_formed().then_some(next)
    }

    fn step_towards_promotion(&self, learner: MemberId) -> Option<Membership> {
        let now = self.membership();
        let is_silent = |&id: &MemberId| id != self.me() && !self.has_heard(id, HEARD_TICKS);
        let mut silent = now.voters.iter().copied().filter(is_silent);
        let answering = now.voters.len() - silent.clone().count();
        if answering == now.voters.len() || answering > now.voters.len() / 2 + 1 {
            let mut next = without(now, learner);
            next.voters.push(learner);
            return Some(next);
        }
        let absent = silent.find(|&id| self.is_down(id) || !self.target.members.contains(&id))?;
        // Those that stay may be all that the group has, until the learner votes.
        let stays_in_sync = |&id: &MemberId| is_silent(&id) || self.is_in_sync(id);
        (answering > now.voters.len() / 2 && now.voters.iter().all(stays_in_sync))
            .then(|| without(now, absent))
    }

    /// The voter to remove now.
    fn leaver(&self) -> Option<MemberId> {
        let now = self.membership();
        let is_leaving = |id: &MemberId| !self.target.members.contains(id) && *id != self.me();
        let leaver =
            now.voters.iter().copied().filter(is_leaving).min_by_key(|&id| self.is_in_sync(id))?;
        let next = without(now, leaver);
        let is_safe = match self.is_in_sync(leaver) {
            true => next.voters.iter().all(|&id| self.is_in_sync(id)),
            false => next.has_majority(|id| self.is_in_sync(id)),
        };
        (is_safe && now.voters.len() > self.target.members.len()).then_some(leaver)
    }

    pub(super) fn is_in_sync(&self, id: MemberId) -> bool {
        self.progress_of(id).is_some_and(|progress| progress.caught_up && progress.voting)
    }
}

fn without(membership: &Membership, id: MemberId) -> Membership {
    let mut next = membership.clone();
    next.voters.retain(|&voter| voter != id);
    next.learners.retain(|&learner| learner != id);
    next
}
