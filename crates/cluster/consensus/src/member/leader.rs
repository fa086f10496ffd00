//! What a member does while it leads: proposals, ReadIndex requests, and watching its followers.
//!
//! Within a term, proposals are logged in order of arrival, and a proposal is rejected only if all
//! later ones are too. Callers rely on that, so a leader that cannot continue steps down instead of
//! rejecting one proposal.
//!
//! ReadIndex (section 6.4 of Ongaro's thesis) has its own small messages here. The `raft` crate
//! would use heartbeats, but the answer to each of those may cost an append (see `flow_control.rs`).
//! All requests of one turn share one round, and rounds overlap.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use raft::eraftpb::{Entry, MessageType};
use raft::{ProgressState, Raft};
use snapdex_protocol::failure_detector::NOTICE_ROUNDS;
use snapdex_protocol::fitness::{LeaderFitness, UnfitReason};
use snapdex_protocol::{MemberId, Membership};
use tokio::sync::oneshot;

use super::WINDOW_MESSAGES;
use super::flow_control::send_entries;
use super::leader_transfer::TransferReason;
use super::log::GroupLog;
use super::membership::in_force;
use super::wire::{LeaderFitnessReport, MessageBody};
use super::{HEARTBEAT_TICKS, Member};
use crate::types::{MemberProgress, NotLeader, ProposeError, ReadIndex, WorkAtRisk};

/// On a congested network, more rounds would only make each of them slower.
const MAX_ROUNDS_IN_FLIGHT: usize = 4;
/// A leader that has this much waiting for a majority or for its own disk steps down.
const BACKLOG_BYTES: u64 = 1 << 30;
/// A leader steps down if its own write has taken this long while its followers have gone ahead.
const STALLED_TICKS: u64 = 100;
/// A follower is live if it has answered within this time. A leader needs a live majority.
const LIVE_TICKS: u32 = 30;
/// A follower is caught up if it has what was committed between one and two such periods ago.
const RECENT_TICKS: u64 = 10;

pub struct Proposal {
    pub data: Bytes,
    pub in_term: Option<u64>,
    pub reply: ProposalWaiter,
}

type ProposalWaiter = oneshot::Sender<Result<u64, ProposeError>>;
pub type ReadIndexWaiter = oneshot::Sender<Result<ReadIndex, NotLeader>>;

/// Rejected requests. They are answered at the flush, after the driver has published the new
/// status. If they were answered sooner, a caller could read the status and find this member still
/// leading.
#[derive(Default)]
pub struct PendingRejections {
    proposals: Vec<(ProposalWaiter, ProposeError)>,
    read_indexes: Vec<ReadIndexWaiter>,
}

pub struct LeaderState {
    term: u64,
    followers: Vec<FollowerState>,
    queued: Vec<Proposal>,
    /// Proposals in the log, by index.
    logged: VecDeque<(u64, ProposalWaiter)>,
    /// The commit index that each member is known to have on its disk.
    pub saved_commits: BTreeMap<MemberId, u64>,
    /// Followers may commit up to here before the leader does. See `saved_commits.rs`.
    pub announced: u64,
    unpolled: Vec<ReadIndexWaiter>,
    rounds: VecDeque<ReadIndexRound>,
    last_round: u64,
    /// The commit index at the last two multiples of `RECENT_TICKS`, older first.
    recent_commits: [u64; 2],
    transfer: LeadershipTransfer,
    /// The tick at which the last leadership transfer was given up.
    transfer_failed_at: Option<u64>,
    pub work_at_risk: WorkAtRisk,
    /// A change of voters that may begin once the entry at this index has committed.
    pub barrier: Option<(Membership, u64)>,
}

struct FollowerState {
    id: MemberId,
    silent_ticks: u32,
    /// The last ReadIndex round that it has answered.
    round: u64,
    /// The commit index that it was last sent.
    told: u64,
    fitness_report: LeaderFitnessReport,
    /// How many rounds of probes it has reported since the present reason for a transfer arose.
    probe_rounds: u64,
    /// For how long the leader has been starved beside it, without a break.
    starved_ticks: u64,
}

struct ReadIndexRound {
    number: u64,
    commit: u64,
    waiting: Vec<ReadIndexWaiter>,
}

/// The stages of a leadership transfer. Proposals are held back from `Draining` on, so that none
/// ends with an unknown outcome.
#[derive(Clone, Copy)]
enum LeadershipTransfer {
    /// No transfer is in progress. This holds the reason for one, if any, and the ticks for which
    /// it has held.
    Watching(Option<TransferReason>, u32),
    /// Waiting for the successor to have the whole log. This holds the ticks that are left.
    Draining(u32),
    Offered(u32),
}

impl LeaderState {
    pub fn new(raft: &Raft<GroupLog>, peers: &[MemberId]) -> Self {
        let mut leadership = LeaderState {
            term: raft.term,
            followers: Vec::new(),
            queued: Vec::new(),
            logged: VecDeque::new(),
            saved_commits: BTreeMap::new(),
            announced: 0,
            unpolled: Vec::new(),
            rounds: VecDeque::new(),
            last_round: 0,
            recent_commits: [raft.raft_log.last_index(); 2],
            transfer: LeadershipTransfer::Watching(None, 0),
            transfer_failed_at: None,
            work_at_risk: WorkAtRisk::default(),
            barrier: None,
        };
        leadership.lead(peers);
        leadership
    }

    /// Makes `peers` the followers.
    pub fn lead(&mut self, peers: &[MemberId]) {
        self.followers.retain(|follower| peers.contains(&follower.id));
        for &id in peers {
            if self.followers.iter().all(|follower| follower.id != id) {
                let fitness_report = LeaderFitnessReport::default();
                self.followers.push(FollowerState {
                    id,
                    silent_ticks: 0,
                    round: 0,
                    told: 0,
                    fitness_report,
                    probe_rounds: 0,
                    starved_ticks: 0,
                });
            }
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn answered(&mut self, id: MemberId) {
        self.followers.iter_mut().filter(|f| f.id == id).for_each(|f| f.silent_ticks = 0);
    }

    pub fn polled(&mut self, id: MemberId, round: u64) {
        for follower in self.followers.iter_mut().filter(|f| f.id == id && round <= self.last_round)
        {
            (follower.round, follower.silent_ticks) = (follower.round.max(round), 0);
        }
    }

    pub fn note_fitness_report(&mut self, id: MemberId, fitness_report: LeaderFitnessReport) {
        for follower in self.followers.iter_mut().filter(|f| f.id == id) {
            let before = std::mem::replace(&mut follower.fitness_report, fitness_report);
            follower.probe_rounds +=
                u64::from(before.fitness.probe_round != fitness_report.fitness.probe_round);
        }
    }

    /// Whether a store that seems fitter may only be late in noticing what this one has.
    fn may_be_unaware(&self, id: MemberId) -> bool {
        self.followers.iter().any(|follower| {
            follower.id == id
                && follower.fitness_report.fitness.is_of_store()
                && follower.probe_rounds < NOTICE_ROUNDS
        })
    }

    /// Counts one tick in which the leader had `fitness`.
    fn tick_starvation(&mut self, fitness: &LeaderFitness) {
        for follower in &mut self.followers {
            // A silent follower's last report may be from before the machine that they share was starved.
            let is_starved = follower.silent_ticks < LIVE_TICKS
                && fitness.is_starved_beside(&follower.fitness_report.fitness);
            follower.starved_ticks = if is_starved { follower.starved_ticks + 1 } else { 0 };
        }
    }

    pub fn starved_ticks_beside(&self, id: MemberId) -> u64 {
        self.followers.iter().find(|follower| follower.id == id).map_or(0, |it| it.starved_ticks)
    }

    pub fn fitness_report_of(&self, id: MemberId) -> Option<LeaderFitnessReport> {
        self.followers
            .iter()
            .find(|follower| follower.id == id)
            .map(|follower| follower.fitness_report)
    }

    pub fn is_live(&self, id: MemberId) -> bool {
        self.followers.iter().all(|f| f.id != id || f.silent_ticks < LIVE_TICKS)
    }

    /// Answers the proposals up to `committed`.
    fn settle(&mut self, raft: &Raft<GroupLog>, committed: u64) {
        let log = &raft.raft_log;
        while let Some((index, reply)) = self
            .logged
            .pop_front_if(|(index, _)| *index <= committed && log.match_term(*index, self.term))
        {
            let _ = reply.send(Ok(index));
        }
    }

    /// Starts a ReadIndex round for the requests that have arrived since the last. It waits until
    /// the leader has committed an entry in its own term, because only then does it know the commit
    /// index.
    fn start_round(&mut self, raft: &Raft<GroupLog>) -> bool {
        let has_room = self.rounds.len() < MAX_ROUNDS_IN_FLIGHT;
        let due = has_room && !self.unpolled.is_empty() && raft.commit_to_current_term();
        if due {
            self.last_round += 1;
            let waiting = std::mem::take(&mut self.unpolled);
            self.rounds.push_back(ReadIndexRound {
                number: self.last_round,
                commit: raft.raft_log.committed.max(self.announced),
                waiting,
            });
        }
        due
    }

    fn finish_rounds(&mut self, membership: &Membership, committed: u64) {
        let is_answered = |round: &mut ReadIndexRound| {
            round.commit <= committed
                && membership.has_majority(|id| {
                    self.followers.iter().all(|f| f.id != id || f.round >= round.number)
                })
        };
        // An answer to a later round also counts for earlier ones, so rounds finish in order.
        while let Some(round) = self.rounds.pop_front_if(is_answered) {
            for reply in round.waiting {
                let _ = reply.send(Ok(ReadIndex { term: self.term, index: round.commit }));
            }
        }
    }

    fn log_queued(&mut self, raft: &mut Raft<GroupLog>) {
        if self.queued.is_empty() || !matches!(self.transfer, LeadershipTransfer::Watching(..)) {
            return;
        }
        // A second entry of a term is taken as proof that the first is committed (see `history.rs`).
        if !raft.commit_to_current_term() {
            return;
        }
        let mut entries = Vec::with_capacity(self.queued.len());
        for (proposal, index) in self.queued.drain(..).zip(raft.raft_log.last_index() + 1..) {
            entries.push(Entry { data: proposal.data, ..Default::default() });
            self.logged.push_back((index, proposal.reply));
        }
        assert!(
            raft.append_entry(&mut entries),
            "the crate was given no limit to refuse entries by"
        );
    }
}

impl Member {
    pub fn propose(&mut self, proposal: Proposal) {
        let hint = self.leader();
        match &mut self.leadership {
            Some(leadership) if proposal.in_term.is_none_or(|term| term == leadership.term) => {
                leadership.queued.push(proposal);
            }
            _ => self.rejections.proposals.push((proposal.reply, ProposeError::NotLeader { hint })),
        }
    }

    /// Keeps proposals out of the log, while too many entries wait for this member's disk. The followers'
    /// disks suffice to commit, so nothing else would make the callers wait.
    pub fn hold_proposals(&mut self, holds: bool) {
        self.holds_proposals = holds;
    }

    pub fn read_index(&mut self, reply: ReadIndexWaiter) {
        match &mut self.leadership {
            Some(leadership) => leadership.unpolled.push(reply),
            None => self.rejections.read_indexes.push(reply),
        }
    }

    pub(super) fn member_progress(&self) -> Vec<MemberProgress> {
        self.membership().members().filter_map(|id| self.progress_of(id)).collect()
    }

    pub(super) fn progress_of(&self, id: MemberId) -> Option<MemberProgress> {
        let leadership = self.leadership.as_ref()?;
        let matched = self.raft.prs().get(id.0)?.matched;
        let live = leadership.is_live(id);
        let caught_up = live && matched >= leadership.recent_commits[0];
        let voting = live && self.sessions.get(id).is_none_or(|session| session.voting);
        Some(MemberProgress { id, matched, live, caught_up, voting })
    }

    /// Answers all pending requests when this member's leadership has ended.
    pub(super) fn end_leadership(&mut self) {
        let acknowledgeable = self.acknowledgeable();
        let Some(mut leadership) = self.leadership.take() else { return };
        let hint = self.leader();
        leadership.settle(&self.raft, acknowledgeable);
        let PendingRejections { proposals, read_indexes } = &mut self.rejections;
        proposals
            .extend(leadership.logged.into_iter().map(|(_, reply)| (reply, ProposeError::Unknown)));
        proposals.extend(
            leadership.queued.into_iter().map(|p| (p.reply, ProposeError::NotLeader { hint })),
        );
        read_indexes.extend(leadership.rounds.into_iter().flat_map(|round| round.waiting));
        read_indexes.extend(leadership.unpolled);
    }

    pub(super) fn flush_rejections(&mut self) {
        let hint = self.leader();
        for (reply, error) in self.rejections.proposals.drain(..) {
            let _ = reply.send(Err(error));
        }
        for reply in self.rejections.read_indexes.drain(..) {
            let _ = reply.send(Err(NotLeader { hint }));
        }
    }

    /// Resets the progress of a restarted follower. The `raft` crate never lowers it by itself.
    pub(super) fn forget_follower(&mut self, id: MemberId) {
        let next = self.raft.raft_log.last_index() + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(id.0) {
            *progress = raft::Progress::new(next, WINDOW_MESSAGES);
        }
        let Some(leadership) = &mut self.leadership else { return };
        leadership.saved_commits.remove(&id);
        let followers = leadership.followers.iter_mut();
        followers.filter(|follower| follower.id == id).for_each(|follower| follower.told = 0);
    }

    /// If this member leads, sends an append at once to learn how much of the log `id` has.
    pub(super) fn probe(&mut self, id: MemberId) {
        if let (Some(_), Some(progress)) = (&self.leadership, self.raft.mut_prs().get_mut(id.0)) {
            progress.resume();
            self.raft.send_append(id.0);
        }
    }

    pub(super) fn flush_leader(&mut self) {
        let acknowledgeable = self.acknowledgeable();
        let Some(leadership) = &mut self.leadership else { return };
        if !self.holds_proposals {
            leadership.log_queued(&mut self.raft);
        }
        leadership.settle(&self.raft, acknowledgeable);
        for follower in &mut leadership.followers {
            send_entries(&mut self.raft, follower.id);
        }
        let membership = in_force(self.raft.store().memberships(), &self.given);
        // Finishing a round makes room for the next. In a group of one, the new round finishes at
        // once too.
        leadership.finish_rounds(membership, self.raft.raft_log.committed);
        let is_new_round = leadership.start_round(&self.raft);
        leadership.finish_rounds(membership, self.raft.raft_log.committed);
        if is_new_round {
            self.poll();
        }
        self.announce_commit();
        self.offer_lead();
    }

    fn poll(&mut self) {
        if let Some(round) = self.leadership.as_ref().and_then(|l| l.rounds.back()) {
            self.send_to_peers(MessageBody::Poll { term: self.raft.term, round: round.number });
        }
    }

    /// Sends followers the commit index without waiting for the next entry, because their searches
    /// wait for it.
    fn announce_commit(&mut self) {
        let term = self.raft.term;
        let commit = self.raft.raft_log.committed;
        for at in 0.. {
            let Some(follower) = self.leadership.as_mut().and_then(|l| l.followers.get_mut(at))
            else {
                return;
            };
            let id = follower.id;
            let index =
                self.raft.prs().get(id.0).map_or(0, |progress| progress.matched).min(commit);
            if std::mem::replace(&mut follower.told, index) < index {
                let rides_along = self.raft.msgs.iter().any(|message| {
                    message.to == id.0
                        && message.msg_type == MessageType::MsgAppend
                        && message.commit >= index
                });
                if !rides_along {
                    let is_awaited = self.saves_commits();
                    self.send(id, MessageBody::Commit { term, index, is_awaited });
                }
            }
        }
    }

    pub(super) fn tick_leader(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        for follower in &mut leadership.followers {
            follower.silent_ticks = follower.silent_ticks.saturating_add(1);
        }
        leadership.tick_starvation(&self.fitness);
        let log = &self.raft.raft_log;
        if self.ticks.is_multiple_of(RECENT_TICKS) {
            let [_, newer] = leadership.recent_commits;
            leadership.recent_commits = [newer, newer.max(log.committed)];
        }
        let membership = in_force(log.store.memberships(), &self.given);
        if !membership.has_majority(|id| leadership.is_live(id)) || self.is_overwhelmed() {
            return self.step_down();
        }
        if self.ticks.is_multiple_of(HEARTBEAT_TICKS) {
            self.send_heartbeats();
        }
        self.poll();
        if self.tick_transfer() {
            self.advance_membership();
        }
    }

    /// Whether the leader's disk is stalled, or its backlog too large. Followers can commit without
    /// the leader's disk, but the leader's caller would never see the entries.
    fn is_overwhelmed(&self) -> bool {
        let log = &self.raft.raft_log;
        let is_stalled =
            self.unsynced.front().is_some_and(|write| self.ticks - write.since > STALLED_TICKS);
        is_stalled && log.committed > log.persisted
            || log.store.bytes_after(log.committed.min(log.persisted)) > BACKLOG_BYTES
    }

    fn send_heartbeats(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        for (&id, progress) in self.raft.mut_prs().iter_mut() {
            match progress.state {
                // A follower ignores a snapshot until it has the checkpoint's files, so the
                // snapshot is sent again.
                ProgressState::Snapshot => progress.snapshot_failure(),
                // Messages to a silent follower are lost, and Raft would free only one slot of the
                // window per heartbeat.
                ProgressState::Replicate if !leadership.is_live(MemberId(id)) => {}
                _ => continue,
            }
            progress.become_probe();
            progress.pause();
        }
        self.raft.ping();
        let matched = self.raft.prs().iter().map(|(_, progress)| progress.matched);
        self.applied.everywhere = matched.min().unwrap_or(0);
        self.send_to_peers(MessageBody::Everywhere { index: self.applied.everywhere });
    }

    /// Advances the leadership transfer. Returns whether entries may be logged.
    fn tick_transfer(&mut self) -> bool {
        let successor = self.successor();
        let reason = successor.map(|(_, reason)| reason);
        let Some(leadership) = &mut self.leadership else { return false };
        let is_in_doubt = successor.is_some_and(|(id, reason)| {
            matches!(reason, TransferReason::Unfit(_)) && leadership.may_be_unaware(id)
        });
        // The reason's time runs on during a build, so that a series of builds cannot prevent the transfer.
        let awaits_build = leadership.work_at_risk.has_build
            && reason == Some(TransferReason::Unfit(UnfitReason::Degraded));
        let is_due = |reason: TransferReason, held_ticks| {
            let may_retry = |tick| self.ticks >= tick + u64::from(reason.retry_ticks());
            held_ticks >= reason.hold_ticks() && leadership.transfer_failed_at.is_none_or(may_retry)
        };
        leadership.transfer = match leadership.transfer {
            LeadershipTransfer::Watching(before, _) if before != reason => {
                leadership.followers.iter_mut().for_each(|follower| follower.probe_rounds = 0);
                LeadershipTransfer::Watching(reason, 0)
            }
            LeadershipTransfer::Watching(Some(reason), held_ticks)
                if is_due(reason, held_ticks) && !is_in_doubt && !awaits_build =>
            {
                LeadershipTransfer::Draining(reason.timeout_ticks())
            }
            LeadershipTransfer::Watching(_, ticks) => {
                LeadershipTransfer::Watching(reason, ticks.saturating_add(1))
            }
            LeadershipTransfer::Draining(left) if left > 0 && reason.is_some() => {
                LeadershipTransfer::Draining(left - 1)
            }
            LeadershipTransfer::Offered(left) if left > 0 => LeadershipTransfer::Offered(left - 1),
            LeadershipTransfer::Draining(_) | LeadershipTransfer::Offered(_) => {
                leadership.transfer_failed_at = Some(self.ticks);
                LeadershipTransfer::Watching(None, 0)
            }
        };
        matches!(leadership.transfer, LeadershipTransfer::Watching(..))
    }

    fn offer_lead(&mut self) {
        let is_draining = |l: &LeaderState| matches!(l.transfer, LeadershipTransfer::Draining(_));
        let successor =
            self.leadership.as_ref().filter(|l| is_draining(l)).and_then(|_| self.successor());
        let acknowledgeable = self.acknowledgeable();
        let (Some((successor, reason)), Some(leadership)) = (successor, &mut self.leadership)
        else {
            return;
        };
        let last = self.raft.raft_log.last_index();
        let has_all =
            self.raft.prs().get(successor.0).is_some_and(|progress| progress.matched == last);
        if has_all && acknowledgeable == last {
            leadership.transfer = LeadershipTransfer::Offered(reason.timeout_ticks());
            self.raft.send_timeout_now(successor.0);
            if let TransferReason::Unfit(unfit_reason) = reason {
                self.backoff.begin(unfit_reason, self.ticks);
                self.effects.demotion = Some((successor, unfit_reason));
            }
        }
    }
}
