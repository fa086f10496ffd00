//! How a member handles a peer's message.
//!
//! Raft sees a message only if it comes from the peer's current boot, is of our history, is well
//! formed, is allowed by the rejoin rule, and refers to no index beyond our log (on which the `raft`
//! crate would panic).

use raft::StateRole;
use snapdex_protocol::MemberId;

use super::Member;
use super::peer_session::PeerSession;
use super::wire::{MessageBody, MessageEnvelope, RaftMessage, RejoinReport, RejoinRole};

/// A follower takes no more entries while this much waits for its disk.
const UNSYNCED_BYTES: u64 = 64 << 20;

impl Member {
    pub fn receive(&mut self, from: MemberId, envelope: MessageEnvelope) {
        if from == self.me() || from.0 == raft::INVALID_ID || self.is_foreign {
            return;
        }
        let Some(check) = self.sessions.admit(from, &envelope) else { return };
        let was_open = self.is_open(from);
        if check.restarted {
            self.forget(from);
        }
        if let MessageBody::Hello { greeting, .. } = &envelope.body
            && check.current
        {
            self.compare_with(from, greeting);
        }
        let is_unmet = self.sessions.get(from).and_then(PeerSession::history).is_none();
        let is_asked = matches!(envelope.body, MessageBody::Hello { wants_reply: true, .. });
        if !check.current || is_unmet || is_asked {
            self.say_hello(from, is_unmet);
        }
        if !check.current || self.is_foreign {
            return;
        }
        // A peer of another history never reports, so with a witness it is left out as if it were silent.
        if !(self.options.has_witness
            && self.sessions.get(from).is_some_and(PeerSession::is_foreign))
        {
            self.update_rejoin(|rejoin| rejoin.heard(from));
        }
        if !self.is_open(from) {
            return;
        }
        if !was_open {
            self.probe(from);
            self.campaign_if_preferred();
        }
        match envelope.body {
            _ if !self.may_receive(from, &envelope.body) => {}
            MessageBody::Hello { .. } => {}
            MessageBody::Ask { round, wants_attestation } => {
                if wants_attestation {
                    self.note_attestation_request(from);
                }
                self.report(from, round);
            }
            MessageBody::Report(report) if report.is_well_formed() => {
                if let Some(promise) =
                    report.promise.as_ref().filter(|_| !self.rejoin.is_recovered())
                {
                    self.pairing.inherit(from, promise);
                }
                self.update_rejoin(|rejoin| rejoin.reported(from, *report));
            }
            MessageBody::Report(_) => {}
            MessageBody::Pairing(message) => self.receive_pairing(from, message),
            _ if self.rejoin.min_term().is_none() || self.is_abstaining => {}
            MessageBody::Raft { term, message } => self.receive_raft(from, term, message),
            MessageBody::Fitness(fitness_report) => {
                if let Some(leadership) = &mut self.leadership {
                    leadership.note_fitness_report(from, fitness_report);
                }
            }
            MessageBody::Commit { term, index, .. } => self.learn_commit(from, term, index),
            MessageBody::CommitSaved { index } => self.note_saved_commit(from, index),
            MessageBody::LeaderSaved(last) => self.note_leader_saved(from, last),
            MessageBody::Everywhere { index } => self.applied.everywhere = index,
            MessageBody::Poll { term, .. } | MessageBody::PollReply { term, .. }
                if term != self.raft.term => {}
            MessageBody::Poll { term, round } => {
                self.send(from, MessageBody::PollReply { term, round })
            }
            MessageBody::PollReply { round, .. } => match &mut self.leadership {
                Some(leadership) => leadership.polled(from, round),
                None => self.recounted(from),
            },
        }
    }

    /// Discards everything that an earlier boot of `peer` reported.
    fn forget(&mut self, peer: MemberId) {
        self.raft.msgs.retain(|message| message.to != peer.0);
        if self.leadership.is_some() {
            self.forget_follower(peer);
        } else if self.raft.state == StateRole::Candidate || self.leader() == Some(peer) {
            self.step_down();
            self.election.shorten_timeout();
        }
    }

    fn report(&mut self, to: MemberId, round: u64) {
        let role = match (&self.leadership, self.rejoin.min_term()) {
            (Some(_), _) => RejoinRole::Leader,
            (None, Some(_)) => RejoinRole::Follower,
            (None, None) => RejoinRole::Recovering,
        };
        let last = self.log_id(self.raft.raft_log.last_index());
        let is_voter = self.is_voter(self.me());
        let known_membership = self.known_membership();
        let report = RejoinReport {
            round,
            term: self.raft.term,
            last,
            role,
            is_voter,
            known_membership,
            promise: self.pairing.held_from(to).cloned(),
            condition: self.log_condition(to),
            is_abstaining: self.is_abstaining,
            attestation: self.attestation_for(to),
        };
        self.send(to, MessageBody::Report(report.into()));
    }

    /// Commits up to `index` if we have that entry. By Raft's log matching property, our log then
    /// equals the leader's up to there.
    pub fn hear_of_commit(&mut self, term: u64, index: u64) {
        // Until its history has been compared, its entry may only have the same numbers.
        let has_rejoined = self.rejoin.min_term().is_some() && self.obstacle().is_none();
        let is_following = has_rejoined && self.leadership.is_none() && term == self.raft.term;
        let log = &mut self.raft.raft_log;
        if is_following && index <= log.last_index() && log.match_term(index, term) {
            log.commit_to(index);
        }
    }

    fn learn_commit(&mut self, from: MemberId, term: u64, index: u64) {
        let in_log = index <= self.raft.raft_log.last_index();
        if term == self.raft.term && self.leader() == Some(from) && in_log {
            self.raft.raft_log.commit_to(index);
        }
    }

    fn receive_raft(&mut self, from: MemberId, term: u64, message: RaftMessage) {
        if !message.is_well_formed(term) {
            return;
        }
        if self.is_from_uncompared_leader(from, term, &message) {
            return self.say_hello(from, true);
        }
        if matches!(message, RaftMessage::Heartbeat { .. }) {
            self.send(from, MessageBody::Fitness(self.fitness_report()));
            // The last report may have been lost.
            self.report_saved_commit();
        }
        if term >= self.raft.term && self.replaces_checkpoint_first(from, &message) {
            return;
        }
        let log = &self.raft.raft_log;
        let allowed = match message {
            RaftMessage::Append { .. } => log.store.bytes_after(log.persisted) < UNSYNCED_BYTES,
            RaftMessage::Appended { index } | RaftMessage::Heartbeat { commit: index } => {
                index <= log.last_index()
            }
            RaftMessage::Snapshot { base, .. } => {
                term >= self.raft.term && self.can_skip_to(from, base)
            }
            RaftMessage::PreVote { last } if !self.rejoin.may_vote(term, last) => {
                // The candidate may be the only member that can lead, and lack only our term. Tell
                // it the term.
                let message = RaftMessage::PreVoteReply { granted: false };
                return self.send(from, MessageBody::Raft { term: self.raft.term, message });
            }
            RaftMessage::Vote { last, .. } => self.rejoin.may_vote(term, last),
            RaftMessage::VoteReply { granted: true } => self.count_vote(from, term),
            RaftMessage::TimeoutNow => self.may_campaign(),
            _ => true,
        };
        match message {
            _ if !allowed => {}
            RaftMessage::Appended { index } => {
                let countable = self.countable_index(from, index);
                self.step(from, term, RaftMessage::Appended { index: countable });
                if term == self.raft.term {
                    self.resume_sending_after(from, index);
                }
            }
            RaftMessage::HeartbeatReply => self.note_heartbeat_reply(from, term),
            _ => self.step(from, term, message),
        }
    }

    pub(super) fn step(&mut self, from: MemberId, term: u64, mut message: RaftMessage) {
        let is_answer = message.is_answer();
        if let Some(leadership) = self.leadership.as_mut().filter(|l| is_answer && l.term() == term)
        {
            leadership.answered(from);
        }
        let base = self.raft.raft_log.first_index() - 1;
        let memberships = message.take_memberships();
        let terms = message.take_terms();
        let mut message = message.into_raft(self.me());
        (message.from, message.term) = (from.0, term);
        self.step_raft(message);
        if let Some(memberships) = memberships {
            self.follow_memberships(base, memberships);
        }
        if let Some(terms) = terms {
            self.follow_terms(base, terms);
        }
        self.compare_again();
    }

    pub(super) fn step_raft(&mut self, message: raft::eraftpb::Message) {
        // Before it campaigns, the crate reads every unapplied entry in search of membership
        // changes. Ours are kept elsewhere, and the caller may be gigabytes behind.
        self.raft.raft_log.applied = self.raft.raft_log.committed;
        // `step` fails only for proposals, and those do not come this way.
        let _ = self.raft.step(message);
        self.note_initial_members();
        self.note_own_term();
        self.follow_role();
    }

    /// Becomes a follower with no known leader, in the same term.
    pub(super) fn step_down(&mut self) {
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.follow_role();
    }
}
