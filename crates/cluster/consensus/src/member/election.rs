//! When a member starts an election, and when a vote counts.
//!
//! Election timeouts are staggered in the order of the group's member list, so votes are seldom
//! split. A member that knows that there is no leader (because it or its leader has just restarted)
//! uses a short timeout. That is harmless when it is wrong, because a pre-vote changes nothing.
//!
//! A voter may lose its disk just after voting, and the rejoin rule must be able to find that vote
//! by asking a majority. With three members it can, because the candidate and the voter are a
//! majority already. With more, the candidate first gathers a majority of votes and then
//! *recounts*: it polls the voters, and a vote counts only if the same boot of the voter answers.

use raft::eraftpb::{Message, MessageType};
use raft::{Raft, StateRole};
use rand::RngExt;
use snapdex_protocol::MemberId;

use super::Member;
use super::log::GroupLog;
use super::wire::{MessageBody, RaftMessage};

/// A member that has heard from its leader within this time votes for nobody else.
pub const LEADER_LEASE_TICKS: usize = 16;
const ELECTION_TIMEOUT_TICKS: usize = 18;
const TICKS_PER_RANK: usize = 3;
/// The leader's own polls are numbered from 1.
const RECOUNT_ROUND: u64 = 0;

pub struct ElectionTimer {
    term: u64,
    has_short_timeout: bool,
    /// Terms since this member last knew a leader. The timeout grows with it, because slow disks
    /// need longer.
    leaderless_terms: usize,
    jitter_ticks: usize,
    /// The members that have granted their votes in this term, if a recount is needed.
    voters: Vec<MemberId>,
}

impl ElectionTimer {
    pub fn new(term: u64) -> Self {
        ElectionTimer {
            term,
            has_short_timeout: true,
            leaderless_terms: 0,
            jitter_ticks: 0,
            voters: Vec::new(),
        }
    }

    pub fn shorten_timeout(&mut self) {
        self.has_short_timeout = true;
    }

    pub fn follow(&mut self, raft: &Raft<GroupLog>) {
        if raft.term != self.term {
            // A member that rejoins moves up to a term in which there is no election to wait for.
            self.has_short_timeout &= self.leaderless_terms == 0 && raft.vote == raft::INVALID_ID;
            self.term = raft.term;
            self.leaderless_terms += 1;
            self.voters.clear();
        }
        if raft.leader_id != raft::INVALID_ID {
            (self.has_short_timeout, self.leaderless_terms) = (false, 0);
        }
    }

    fn timeout_ticks(&self, rank: usize) -> usize {
        let stagger = rank * TICKS_PER_RANK + self.jitter_ticks;
        // A new group's members join at different times, and the preferred leader may be the last.
        // So in term 0 only that member uses the short timeout.
        if self.has_short_timeout && (rank == 0 || self.term > 0) {
            2 + stagger
        } else {
            ELECTION_TIMEOUT_TICKS * self.leaderless_terms.clamp(1, 4) + stagger
        }
    }
}

impl Member {
    pub(super) fn tick_election(&mut self) {
        // Time spent waiting for our own fsync does not count towards the timeout.
        if self.is_syncing_vote() && self.leader().is_none() {
            return;
        }
        self.raft.election_elapsed += 1;
        let order = &self.target.members;
        let rank = order.iter().position(|&id| id == self.me()).unwrap_or(order.len());
        let rank = if self.fitness_report().backoff.is_some() { order.len() } else { rank };
        if self.raft.election_elapsed >= self.election.timeout_ticks(rank) {
            // A recovering member starts no election, but must not go on counting on a silent leader.
            if !self.rejoin.is_recovered() && self.leader().is_some() {
                self.step_down();
            }
            self.campaign();
        }
    }

    pub(super) fn campaign_if_preferred(&mut self) {
        if self.election.has_short_timeout && self.target.members[0] == self.me() {
            self.campaign();
        }
    }

    /// Whether this member may start an election. The `raft` crate requires a new leader's log to
    /// be synced, and a log that is behind the caller's state lacks committed entries.
    pub(super) fn may_campaign(&self) -> bool {
        let log = &self.raft.raft_log;
        self.status().voting
            && log.persisted == log.last_index()
            && log.last_index() >= self.applied.delivered()
            && !self.applied.must_be_replaced()
    }

    fn campaign(&mut self) {
        if self.may_campaign() {
            self.election.shorten_timeout();
            self.election.jitter_ticks = self.random.random_range(0..TICKS_PER_RANK);
            self.raft.election_elapsed = 0;
            self.step_raft(Message { msg_type: MessageType::MsgHup, ..Default::default() });
        }
    }

    /// Records a granted vote. Returns whether Raft may count it now, without a recount.
    pub(super) fn count_vote(&mut self, from: MemberId, term: u64) -> bool {
        let needed = self.membership().voters.len() / 2;
        if term != self.raft.term || !self.is_candidate() || !self.is_voter(from) {
            return false;
        }
        let voters = &mut self.election.voters;
        if needed > 1 && voters.len() < needed && !voters.contains(&from) {
            voters.push(from);
            if voters.len() == needed {
                let voters = voters.clone();
                self.send_to(
                    |s| voters.contains(&s.peer),
                    MessageBody::Poll { term, round: RECOUNT_ROUND },
                );
            }
        }
        needed <= 1
    }

    /// Counts the vote of a member that has answered the recount.
    pub(super) fn recounted(&mut self, from: MemberId) {
        if self.is_candidate() && self.election.voters.contains(&from) {
            self.step(from, self.raft.term, RaftMessage::VoteReply { granted: true });
        }
    }

    fn is_candidate(&self) -> bool {
        self.raft.state == StateRole::Candidate && self.may_campaign()
    }
}
