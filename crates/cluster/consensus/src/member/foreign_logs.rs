//! What a member does about logs of another history (see `history.rs`).
//!
//! Every `Hello` shows the sender's history. A member exchanges nothing else with a peer until it
//! has seen that peer's, nor while that conflicts with its own. It compares them again as its own
//! log grows, because a log that is behind the fork agrees with both branches. So a foreign log sets
//! nobody's bounds, gets no vote and is given no entries.
//!
//! A group that has a witness can fork while both sides go on running (see `rejoin.rs`). There a
//! leader is followed only once it has shown a history that reaches its term. And a partner that
//! holds a promise may be the one that was left behind, so it says so only once it has attested.
//!
//! A member that a majority of the voters contradicts is *foreign*. It stops for good, and its caller
//! starts it again with nothing, which the rejoin rule allows for a minority. Without such a majority,
//! neither side gives way. A history that has lost commits does not count (see `missing_commits.rs`).
//! A peer that cannot tell yet counts if a sound one has committed all of its entries that may note a
//! loss.

use raft::StateRole;
use snapdex_planted_bugs::Bug;
use snapdex_protocol::MemberId;
use snapdex_protocol::status::RejoinObstacle;

use super::Member;
use super::history::{self, History, Lineage, TermStart};
use super::peer_session::PeerSession;
use super::rejoin::SILENCE_TICKS;
use super::wire::{Greeting, HistoryStanding, MessageBody, RaftMessage, SentTerms};

/// What a comparison depends on, of a member's own log. Entries that only lengthen a term whose
/// first entry is known to be committed change nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ComparedLog {
    last_start: Option<TermStart>,
    has_second_entry: bool,
    committed_terms: usize,
}

impl Member {
    pub(super) fn history(&self) -> History {
        History {
            lineage: self.lineage().clone(),
            last: self.log_id(self.raft.raft_log.last_index()),
            commit: self.raft.raft_log.committed,
            commit_term: self.commit_term(),
        }
    }

    pub(super) fn lineage(&self) -> &Lineage {
        self.raft.store().lineage()
    }

    /// The term by which the entry at the commit index was committed.
    pub(super) fn commit_term(&self) -> u64 {
        let (index, term) = self.known_commit;
        if index == self.raft.raft_log.committed { term } else { self.raft.term }
    }

    pub(super) fn say_hello(&mut self, to: MemberId, wants_reply: bool) {
        // With a witness, the peer may have broken its promise, and gone on without this member.
        let is_current = !self.options.has_witness || self.attestation_for(to).is_some();
        let promised = self.pairing.promised_history(to).filter(|_| is_current).cloned();
        let greeting =
            Greeting { history: self.history(), promised, standing: self.history_standing() };
        self.send(to, MessageBody::Hello { wants_reply, greeting: greeting.into() });
    }

    /// Greets the followers of a new leader, so that they need not ask for its history.
    pub(super) fn show_history_as_leader(&mut self) {
        if self.options.has_witness && self.leadership.is_some() {
            Vec::from_iter(self.peers()).into_iter().for_each(|peer| self.say_hello(peer, false));
        }
    }

    /// Whether `message` is from a leader whose last greeting may be from before a fork.
    pub(super) fn is_from_uncompared_leader(
        &self,
        from: MemberId,
        term: u64,
        message: &RaftMessage,
    ) -> bool {
        use RaftMessage::{Append, Heartbeat, Snapshot};
        let shown = self.sessions.get(from).and_then(|session| session.history());
        self.options.has_witness
            && matches!(message, Append { .. } | Heartbeat { .. } | Snapshot { .. })
            && term >= self.raft.term
            && shown.is_none_or(|history| history.last.term < term)
    }

    /// Takes a peer's `Hello`.
    pub(super) fn compare_with(&mut self, peer: MemberId, greeting: &Greeting) {
        if greeting.history.is_well_formed() {
            let own = self.history();
            let is_foreign = conflict(&own, &greeting.history);
            self.sessions.greeted(peer, greeting, is_foreign);
            if is_foreign && self.options.has_witness && self.pairing.held_from(peer).is_some() {
                self.note_attestation_request(peer);
            }
            // A partner that holds the promise of our earlier boot was in a majority with that boot.
            // Its own log may end before the fork, so the log of that boot is compared too.
            let promised = greeting.promised.as_ref().filter(|_| self.rejoin.min_term().is_none());
            let is_by_partner = greeting.standing == HistoryStanding::Sound
                && promised
                    .is_some_and(|it| is_foreign || it.is_well_formed() && conflict(&own, it));
            self.is_superseded |= self.is_ready_to_yield();
            if is_by_partner || is_foreign && self.is_outvoted(&own) || self.is_superseded {
                self.is_foreign = true;
                self.step_down();
            }
        }
    }

    /// Compares the peers' histories again, if this member's has changed in a way that matters.
    pub(super) fn compare_again(&mut self) {
        let log = &self.raft.raft_log;
        let last_start = self.lineage().starts().last().copied();
        let now = ComparedLog {
            last_start,
            has_second_entry: last_start.is_some_and(|start| start.index < log.last_index()),
            committed_terms: self.lineage().terms_through(log.committed),
        };
        if std::mem::replace(&mut self.compared, now) != now {
            let own = self.history();
            self.sessions.compare(|theirs| conflict(&own, theirs));
        }
    }

    /// Whether a peer that is up has a log of another history.
    pub(super) fn has_foreign_peer(&self) -> bool {
        self.sessions.iter().any(|it| it.is_foreign() && it.was_heard_within(SILENCE_TICKS))
    }

    pub(super) fn obstacle(&self) -> Option<RejoinObstacle> {
        if self.is_foreign {
            Some(RejoinObstacle::Foreign)
        } else if self.leader().is_some() {
            None
        } else if self.may_hold_missing_commits() {
            Some(RejoinObstacle::MayHoldMissingCommits)
        } else if self.has_foreign_peer() {
            Some(RejoinObstacle::RivalHistories)
        } else {
            let last = self.log_id(self.raft.raft_log.last_index());
            (self.rejoin.may_have_lost_commits() || self.rejoin.has_lost_membership(last))
                .then_some(RejoinObstacle::MajorityLost)
        }
    }

    /// Whether the caller may install a peer's checkpoint that came with this history.
    pub(super) fn may_install(&self, history: &History) -> bool {
        history.is_well_formed() && !conflict(&self.history(), history)
    }

    /// Whether a peer may copy the caller's checkpoint.
    pub fn may_export(&self) -> bool {
        self.rejoin.min_term().is_some()
            && !self.applied.must_be_replaced()
            && matches!(self.obstacle(), None | Some(RejoinObstacle::MajorityLost))
    }

    /// Records the start of this member's term, once it has won an election.
    pub(super) fn note_own_term(&mut self) {
        let term = self.raft.term;
        let is_noted = self.lineage().starts().last().is_some_and(|start| start.term == term);
        if self.raft.state == StateRole::Leader && !is_noted {
            let index = self.raft.raft_log.last_index();
            let start = TermStart { index, term, nonce: self.sessions.boot() };
            self.raft.mut_store().lineage_mut().push(start);
        }
    }

    /// Updates the lineage after a leader's message has changed the log, which used to start after
    /// `old_base`.
    pub(super) fn follow_terms(&mut self, old_base: u64, sent: SentTerms) {
        let log = &self.raft.raft_log;
        let base = log.first_index() - 1;
        let mut sent = match sent {
            SentTerms::Lineage(lineage) if base != old_base => {
                *self.raft.mut_store().lineage_mut() = lineage;
                return;
            }
            SentTerms::Lineage(_) => Vec::new(),
            SentTerms::Starts(starts) => starts,
        };
        // Keep the terms whose first entries are still in the log, and add those that it accepted.
        let starts = self.lineage().starts();
        let is_logged = |it: &TermStart| it.index > base && log.match_term(it.index, it.term);
        let stands = |start: &TermStart| start.index <= base || is_logged(start);
        let kept = starts.iter().rposition(stands).map_or(0, |at| at + 1);
        let after = starts[..kept].last().map_or(0, |start| start.index);
        sent.retain(|start| start.index > after && is_logged(start));
        if kept < starts.len() || !sent.is_empty() {
            let lineage = self.raft.mut_store().lineage_mut();
            lineage.truncate(kept);
            sent.into_iter().for_each(|start| lineage.push(start));
        }
    }

    /// The members of which a majority decides between histories. The caller says who they are, since
    /// a foreign log may name others.
    ///
    /// During a move they are the voters, and not the target members. A learner takes the log of any
    /// leader, so it could make a majority of the target with one that was left out.
    ///
    /// But a membership with one voter may be that voter's word alone. It needs nobody's help to
    /// recover on a disk of any history, and the caller then hears of the membership on that disk.
    pub(super) fn deciding_members(&self) -> &[MemberId] {
        let known = [&self.heard, &self.given].into_iter().find(|known| known.index > 0);
        let known = known.filter(|it| self.options.has_witness && it.voters.len() > 1);
        known.map_or(&self.target.members, |it| &it.voters)
    }

    /// A peer that has fallen silent may have given up its log since, so it does not count.
    fn is_outvoted(&self, own: &History) -> bool {
        let members = self.deciding_members();
        let sessions = members.iter().filter_map(|&member| self.sessions.get(member));
        let heard = sessions.filter(|session| session.was_heard_within(SILENCE_TICKS));
        let rivals = Vec::from_iter(heard.filter_map(|session| {
            let theirs = session.history()?;
            own.conflicts_with(theirs).then_some((session, theirs))
        }));
        let is_sound = |session: &PeerSession| session.standing() == HistoryStanding::Sound;
        let sound = Vec::from_iter(rivals.iter().filter(|(session, _)| is_sound(session)));
        let counted = rivals.iter().filter(|(session, theirs)| {
            let answers_for = |other: &History| match session.standing() {
                HistoryStanding::Unknown => other.covers_commits_of(theirs),
                HistoryStanding::UnchangedSince(index) => {
                    index <= other.commit && !other.conflicts_with(theirs)
                }
                _ => false,
            };
            is_sound(session) || sound.iter().any(|(_, other)| answers_for(other))
        });
        let counted = Vec::from_iter(counted.map(|&(_, theirs)| theirs));
        history::is_agreeing_majority(&counted, members.len())
    }
}

fn conflict(own: &History, theirs: &History) -> bool {
    own.conflicts_with(theirs) && !Bug::ForeignLogTrusted.is_planted()
}
