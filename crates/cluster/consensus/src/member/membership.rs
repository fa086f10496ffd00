//! Which membership is in force, and how the log keeps it.
//!
//! A change is an empty entry, and its membership is recorded in the log's metadata. So it is
//! written and overwritten with its entry, survives compaction, and is known after a restart
//! without reading the log. It travels beside its entry, or with the snapshot that lets a follower
//! go on from a peer's checkpoint. The first entry of all records the initial members.
//!
//! A membership is in force on a member from when it is in that member's log, committed or not, as
//! in Ongaro's thesis. A leader changes one member at a time, and only once it has committed the
//! last change and an entry of its own. So a log has a *settled* membership, which is known to be
//! committed, and at most one that is *pending*, and any majority of one overlaps any majority of
//! the other. The `raft` crate would wait until the caller has applied a change. That needs a
//! commit index which is never lost, so it is simply told what is in force.
//!
//! A new voter helps to commit nothing until it has the entry that promotes it. Until then it takes
//! itself for a learner, so the rejoin rule would not look for committed entries in its log.

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use raft::{ProgressTracker, StateRole};
use snapdex_protocol::{MemberId, Membership};

use super::wire::KnownMembership;
use super::{Member, WINDOW_MESSAGES};

static EMPTY_MEMBERSHIP: Membership =
    Membership { index: 0, term: 0, voters: Vec::new(), learners: Vec::new() };

/// The membership in force in a log with these memberships. A new member's empty log has no
/// members.
pub fn in_force<'a>(logged: &'a [Membership], given: &'a Membership) -> &'a Membership {
    logged.last().unwrap_or(if given.index == 0 { given } else { &EMPTY_MEMBERSHIP })
}

/// The memberships that a member knows from its log, which is committed up to `commit`, and from
/// its caller.
pub fn known_membership(logged: &[Membership], commit: u64, given: &Membership) -> KnownMembership {
    let is_pending = logged.last().is_some_and(|last| last.index > commit);
    let (settled, pending) = logged.split_at(logged.len() - usize::from(is_pending));
    let settled = settled.last();
    if settled.map_or(0, |settled| settled.index) < given.index {
        return KnownMembership { settled: given.clone(), pending: None };
    }
    KnownMembership { settled: settled.unwrap_or(given).clone(), pending: pending.first().cloned() }
}

impl Member {
    /// The membership in force.
    pub(super) fn membership(&self) -> &Membership {
        in_force(self.raft.store().memberships(), &self.given)
    }

    pub(super) fn known_membership(&self) -> KnownMembership {
        known_membership(self.raft.store().memberships(), self.raft.raft_log.committed, &self.given)
    }

    pub(super) fn is_voter(&self, id: MemberId) -> bool {
        self.membership().voters.contains(&id)
    }

    /// The other voters and learners.
    pub(super) fn peers(&self) -> impl Iterator<Item = MemberId> {
        self.membership().members().filter(|&id| id != self.me())
    }

    /// Records the initial membership on the first entry of a new group's log.
    pub(super) fn note_initial_members(&mut self) {
        if self.raft.state == StateRole::Leader && self.membership().index == 0 {
            let index = self.raft.raft_log.last_index();
            let term = self.raft.term;
            let initial_members = Membership { index, term, ..self.given.clone() };
            self.raft.mut_store().memberships_mut().push(initial_members);
        }
    }

    /// Logs a membership change. It takes effect first, so a member is never sent the entry that
    /// removes it.
    pub(super) fn change_membership(&mut self, next: Membership) {
        // Consecutive memberships must have overlapping majorities.
        let voters = &self.membership().voters;
        let added = next.voters.iter().filter(|id| !voters.contains(id)).count();
        let removed = voters.iter().filter(|id| !next.voters.contains(id)).count();
        assert!(added + removed <= 1, "voters change one at a time");
        assert!(self.is_settled(), "a change begins only after the previous one has committed");

        let committed = self.raft.raft_log.committed;
        if let Some(promoted) = next.voters.iter().find(|id| !voters.contains(id))
            && let Some(progress) = self.raft.mut_prs().get_mut(promoted.0)
        {
            progress.matched = progress.matched.min(committed);
        }
        let index = self.raft.raft_log.last_index() + 1;
        let term = self.raft.term;
        self.raft.mut_store().memberships_mut().push(Membership { index, term, ..next });
        self.enforce_membership();
        self.log_empty_entries(1);
    }

    /// How much of the log up to `index`, which `follower` has acknowledged, counts as being on it.
    pub(super) fn countable_index(&self, follower: MemberId, index: u64) -> u64 {
        let committed = self.raft.raft_log.committed;
        let lacks_promotion = matches!(
            self.raft.store().memberships(),
            [.., before, now] if index < now.index
                && now.voters.contains(&follower)
                && !before.voters.contains(&follower)
        );
        if lacks_promotion { index.min(committed) } else { index }
    }

    /// Updates the memberships after a leader's message has changed the log, which used to start
    /// after `old_base`.
    pub(super) fn follow_memberships(&mut self, old_base: u64, sent: Vec<Membership>) {
        let log = &self.raft.raft_log;
        let base = log.first_index() - 1;
        let logged = log.store.memberships();
        // Keep the memberships whose entries are still in the log. A new base means that a snapshot
        // has replaced the whole log, so none is kept.
        let stands = |m: &&Membership| m.index <= base || log.match_term(m.index, m.term);
        let kept = if base == old_base { logged.iter().take_while(stands).count() } else { 0 };
        let after = logged[..kept].last().map_or(0, |last| last.index);
        // Add the memberships that were sent, if the log accepted their entries.
        let is_taken = |m: &Membership| match base == old_base {
            true => m.index > after.max(base) && log.match_term(m.index, m.term),
            false => true,
        };
        let taken: Vec<_> = sent.into_iter().filter(is_taken).collect();
        if self.raft.state == StateRole::Follower && (kept < logged.len() || !taken.is_empty()) {
            self.raft.mut_store().memberships_mut().splice(kept.., taken);
            self.enforce_membership();
        }
    }

    /// Applies the membership in force to the `raft` crate, the sessions and the leader's state.
    pub(super) fn enforce_membership(&mut self) {
        let membership = self.membership().clone();
        self.pairing.follow_voters(&membership.voters);
        if self.raft.state != StateRole::Leader {
            *self.raft.mut_prs() = ProgressTracker::new(WINDOW_MESSAGES);
        }
        let known = self.raft.prs().conf().to_conf_state();
        let new_voters = membership.voters.iter().filter(|id| !known.voters.contains(&id.0));
        let new_learners = membership.learners.iter().filter(|id| !known.learners.contains(&id.0));
        let gone = known.voters.iter().chain(&known.learners).map(|&id| MemberId(id));
        let changes = (new_voters.map(|&id| (ConfChangeType::AddNode, id)))
            .chain(new_learners.map(|&id| (ConfChangeType::AddLearnerNode, id)))
            .chain(
                gone.filter(|&id| !membership.includes(id))
                    .map(|id| (ConfChangeType::RemoveNode, id)),
            );
        for (change_type, MemberId(node_id)) in changes {
            let single = ConfChangeSingle { change_type, node_id, ..Default::default() };
            let change = ConfChangeV2 { changes: vec![single].into(), ..Default::default() };
            self.raft.apply_conf_change(&change).expect("a well-formed membership keeps a voter");
        }
        let peers: Vec<_> = self.peers().collect();
        peers.iter().for_each(|&peer| self.sessions.begin(peer));
        if let Some(leadership) = &mut self.leadership {
            leadership.lead(&peers);
        }
    }
}
