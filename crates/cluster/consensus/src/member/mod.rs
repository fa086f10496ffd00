//! One member of one Raft group, without I/O, threads or clocks. It takes messages and ticks, and
//! returns effects.
//!
//! The driver calls any of its methods, then [`Member::flush`], and carries out the effects.
//! Messages are sent at once. Writes are made in order, and each is reported with
//! [`Member::synced`] when it is durable. A message that depends on the disk (an acknowledgement, a
//! vote or a request for votes) is held back until then. Nothing else waits, so a leader's entries
//! reach its followers during its own fsync, and a slow disk delays neither heartbeats nor
//! ReadIndex.
//!
//! The `raft` crate decides who votes for whom, what to append and what is committed. Its timers
//! use the thread's random number generator, which a simulation cannot replay, so the timers are
//! implemented here.

mod apply_progress;
mod conf_change;
mod election;
mod flow_control;
mod foreign_logs;
mod history;
mod invariants;
mod leader;
mod leader_transfer;
mod log;
mod log_id;
mod membership;
mod missing_commits;
mod partner_promises;
mod peer_session;
mod provenance;
mod receive;
mod rejoin;
mod saved_commits;
#[cfg(test)]
mod simulation;
mod wire;
mod witness;

use std::collections::{BTreeSet, VecDeque};

use raft::eraftpb::{Message, MessageType};
use raft::{Raft, StateRole};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use snapdex_planted_bugs::Bug;
use snapdex_protocol::fitness::{LeaderFitness, UnfitReason};
use snapdex_protocol::{MemberId, Membership};

use self::apply_progress::ApplyProgress;
pub use self::apply_progress::{CheckpointRequest, InstallWaiter};
use self::conf_change::DesiredMembership;
use self::election::ElectionTimer;
use self::foreign_logs::ComparedLog;
pub use self::history::{CheckpointOrigin, History, Lineage, TermStart, is_outvoted};
use self::leader::{LeaderState, PendingRejections};
pub use self::leader::{Proposal, ReadIndexWaiter};
use self::leader_transfer::LeadershipBackoff;
pub use self::log::{GroupLog, LogReader, LogWrite, RaftLogMetadata, StoredHardState, StoredLog};
pub use self::log_id::LogId;
pub use self::membership::known_membership;
use self::partner_promises::PartnerPromises;
use self::peer_session::{PeerSession, PeerSessions};
use self::provenance::OwnProvenance;
pub use self::rejoin::{GuardedLog, RejoinState, SILENCE_TICKS};
pub use self::wire::{
    Attestation, ExclusivePartnerPromise, KnownMembership, LogCondition, MessageEnvelope,
    RejoinReport, RejoinRole,
};
use self::wire::{MessageBody, RaftMessage};
use self::witness::Attestations;
use crate::types::{Completeness, Options, Progress, StartMode, Status};

/// How often [`Member::tick`] is to be called.
pub const TICK_MS: u64 = 50;
const HEARTBEAT_TICKS: u64 = 3;
/// The most messages that may be in flight to one follower.
const WINDOW_MESSAGES: usize = 64;
/// A disk that hangs would otherwise hold an answer to each of the leader's probes. Any message may be
/// lost, so the oldest are dropped.
const MAX_HELD_MESSAGES: usize = 2 * WINDOW_MESSAGES;
/// The most that one message or one delivery holds, unless it is a single entry.
const BATCH_BYTES: u64 = 1 << 20;

/// A member's identity, and how far its caller has applied the log.
pub struct MemberConfig {
    pub me: MemberId,
    /// The first is the preferred leader. They are the initial members, unless the origin says
    /// otherwise.
    pub members: Vec<MemberId>,
    /// Identifies this start of the member. It is random, and never reused.
    pub boot: u64,
    pub applied: u64,
    /// The lineage of the caller's checkpoint, if it keeps one.
    pub lineage: Option<Lineage>,
    /// The id of the log's folder, if the group waits after a loss. A copy has another id.
    pub folder: Option<u64>,
    pub origin: StartMode,
    pub options: Options,
}

/// What the driver must do after a flush.
#[derive(Default)]
pub struct MemberEffects {
    pub messages: Vec<(MemberId, MessageEnvelope)>,
    pub write: Option<LogWrite>,
    pub checkpoint_request: Option<CheckpointRequest>,
    /// The new leader and the reason, if leadership is being transferred because this member is
    /// unfit. It is only logged.
    pub demotion: Option<(MemberId, UnfitReason)>,
}

pub struct Member {
    raft: Raft<GroupLog>,
    /// The committed membership that the caller knew of at the start, or else the initial members.
    given: Membership,
    /// The one that the caller has named since.
    heard: Membership,
    target: DesiredMembership,
    options: Options,
    sessions: PeerSessions,
    rejoin: RejoinState,
    pairing: PartnerPromises,
    attestations: Attestations,
    provenance: OwnProvenance,
    /// It is `None` until a caller whose data cannot be recomputed has said.
    completeness: Option<Completeness>,
    /// Whether its log or its checkpoint has turned out to be of another history.
    is_foreign: bool,
    /// Whether it is foreign because it has given way to a log with the commits that it lacks.
    is_superseded: bool,
    compared: ComparedLog,
    /// The commit index at the last flush, and the term by which that entry was committed.
    known_commit: (u64, u64),
    /// The last entry that a leader has said is on its own disk.
    leader_saved: LogId,
    is_abstaining: bool,
    fitness: LeaderFitness,
    backoff: LeadershipBackoff,
    stopping: Option<leader_transfer::StoppingAs>,
    election: ElectionTimer,
    /// Present while this member leads.
    leadership: Option<LeaderState>,
    rejections: PendingRejections,
    applied: ApplyProgress,
    unsynced: VecDeque<UnsyncedWrite>,
    /// See [`Member::hold_proposals`].
    holds_proposals: bool,
    effects: MemberEffects,
    ticks: u64,
    random: SmallRng,
}

/// A write that is not yet durable.
struct UnsyncedWrite {
    /// The log will be durable up to this index. It is lowered if a later write replaces those
    /// entries.
    last: u64,
    /// The commit index that it saves.
    commit: u64,
    /// Whether it changes the term, the vote or the provenance.
    changes_vote: bool,
    /// The tick in which the write was issued.
    since: u64,
    held_messages: Vec<(MemberId, MessageEnvelope)>,
    install_waiters: Vec<InstallWaiter>,
}

impl Member {
    /// Fails, with the reason, if `setup` makes no sense.
    pub fn new(
        setup: MemberConfig,
        stored: StoredLog,
        log_reader: Box<dyn LogReader>,
    ) -> Result<Self, String> {
        let MemberConfig { me, members, boot, applied, lineage, folder, origin, options } = setup;
        let initial_members = Membership::initial(&members);
        let given = match &origin {
            StartMode::Joining(given) => given.clone(),
            StartMode::New | StartMode::Unknown => initial_members.clone(),
        };
        if !initial_members.is_well_formed() || !given.is_well_formed() {
            return Err("it must have members, and they must be distinct".into());
        }
        let is_new =
            origin == StartMode::New && stored.hard == StoredHardState::default() && applied == 0;
        let meets_log = (stored.meta.base.index..=stored.last).contains(&applied);
        let provenance = OwnProvenance::new(folder, &stored);
        let mut log = GroupLog::new(stored, log_reader);
        let known_membership = known_membership(log.memberships(), log.hard.commit, &given);
        let is_alone =
            known_membership.pending.is_none() && known_membership.settled.members().eq([me]);
        let is_foreign = lineage.is_some_and(|lineage| {
            !apply_progress::meet_checkpoint(&mut log, applied, lineage, &initial_members)
        });
        if is_alone && (is_foreign || !meets_log) {
            return Err("its log and its checkpoint do not meet, and it has no other copy".into());
        }
        let is_trusted = is_new || Bug::OlderDiskVotes.is_planted();
        let rejoin = if is_trusted {
            RejoinState::recovered()
        } else {
            RejoinState::recovering(me, known_membership, provenance.guarded_log(&log))
                .with_witness(options.has_witness)
        };
        // An earlier release did not record the term.
        let StoredHardState { commit, commit_term, term, .. } = log.hard;
        let known_commit = (commit, if commit_term == 0 { term } else { commit_term });
        let applied = ApplyProgress::new(applied, &log);
        let quiet = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&raft_config(me), log, &quiet);
        let raft = raft.map_err(|error| error.to_string())?;
        let mut member = Member {
            election: ElectionTimer::new(raft.term),
            raft,
            sessions: PeerSessions::new(boot),
            given,
            heard: Membership::default(),
            target: DesiredMembership { members, is_named: false },
            options,
            rejoin,
            pairing: PartnerPromises::default(),
            attestations: Attestations::new(boot),
            completeness: (!provenance.is_guarded()).then_some(Completeness::Complete),
            provenance,
            is_foreign,
            is_superseded: false,
            compared: ComparedLog::default(),
            known_commit,
            leader_saved: LogId::default(),
            is_abstaining: false,
            fitness: LeaderFitness::default(),
            stopping: None,
            backoff: LeadershipBackoff::default(),
            leadership: None,
            rejections: PendingRejections::default(),
            applied,
            unsynced: VecDeque::new(),
            holds_proposals: false,
            effects: MemberEffects::default(),
            ticks: 0,
            random: SmallRng::seed_from_u64(boot),
        };
        member.enforce_membership();
        member.greet();
        member.campaign_if_preferred();
        member.update_rejoin(|_| ());
        Ok(member)
    }

    pub fn status(&self) -> Status {
        let has_rejoined =
            self.rejoin.is_recovered() && !self.is_foreign && self.is_voter(self.me());
        Status {
            term: self.raft.term,
            leader: self.leader(),
            voting: has_rejoined && !self.is_abstaining,
            has_rejoined,
            obstacle: self.obstacle(),
            is_superseded: self.is_superseded,
            went_back: self.provenance.went_back,
            restored_before_term: self.provenance.restored_before_term,
            needs_checkpoint: self.needs_checkpoint(),
            needs_attestation: self.needs_attestation(),
        }
    }

    pub fn progress(&self) -> Progress {
        let log = &self.raft.raft_log;
        let base = log.first_index() - 1;
        let commit = log.committed;
        let last = log.last_index();
        let membership = self.known_membership().settled;
        let is_settled = self.is_settled();
        Progress {
            base,
            commit,
            last,
            membership,
            is_settled,
            is_paired: self.pairing.is_bound(),
            holds_promise: self.pairing.holds_promise(),
            members: self.member_progress(),
        }
    }

    /// The silent peers that keep this member from recovering, or from being released from a
    /// pairing promise.
    pub fn awaited(&self) -> Vec<MemberId> {
        if self.rejoin.min_term().is_none() {
            self.rejoin.awaited()
        } else {
            self.awaited_partners()
        }
    }

    /// Records an operator's declaration that the reachable members have lost nothing.
    pub fn vouch(&mut self) {
        self.rejoin.vouch();
        self.pairing.vouch();
    }

    /// Records an operator's decision to go on although a majority may have lost commits.
    pub fn accept_loss(&mut self) {
        self.provenance.went_back |= self.rejoin.may_have_lost_commits();
        self.update_rejoin(RejoinState::accept_loss);
    }

    /// An abstaining member looks partitioned to Raft, but it still sends reports to recovering
    /// members.
    pub fn abstain(&mut self, is_abstaining: bool) {
        if !std::mem::replace(&mut self.is_abstaining, is_abstaining) && is_abstaining {
            self.step_down();
        }
    }

    pub fn tick(&mut self) {
        if self.is_foreign {
            return;
        }
        self.ticks += 1;
        self.update_rejoin(RejoinState::tick);
        self.tick_sessions();
        self.tick_pairing();
        if self.ticks.is_multiple_of(HEARTBEAT_TICKS) {
            self.greet();
            self.ask();
        }
        match self.leadership {
            Some(_) => self.tick_leader(),
            None => self.tick_election(),
        }
        self.tick_applied();
    }

    /// Ends a turn.
    pub fn flush(&mut self) -> MemberEffects {
        self.commit_with_leader();
        self.compare_checkpoint();
        self.forget_settled_copies();
        self.flush_rejections();
        self.flush_leader();
        self.flush_log();
        self.compare_again();
        for message in std::mem::take(&mut self.raft.msgs) {
            let to = MemberId(message.to);
            let term = message.term;
            if !self.is_outdated(&message)
                && let Some(message) =
                    RaftMessage::from_raft(message, self.raft.store().memberships(), self.lineage())
            {
                self.send(to, MessageBody::Raft { term, message });
            }
        }
        self.trim_cache();
        self.raft.store().end_turn();
        std::mem::take(&mut self.effects)
    }

    /// Records that the oldest write not yet reported is durable.
    pub fn synced(&mut self) {
        let Some(write) = self.unsynced.pop_front() else { return };
        self.effects.messages.extend(write.held_messages);
        write.install_waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
        self.note_saved_commit(self.me(), write.commit);
        let last = self.log_id(write.last);
        let has_entries = last.index > self.raft.raft_log.persisted;
        self.raft.on_persist_entries(last.index, last.term);
        self.follow_role();
        if has_entries {
            self.announce_saved_entries(last);
        }
        self.update_rejoin(|_| ());
    }

    /// Whether `message` was read from a part of the log that may since have been overwritten or
    /// compacted. Its memberships can no longer be determined, so it is dropped as if the network
    /// had lost it.
    fn is_outdated(&self, message: &Message) -> bool {
        let after = match message.msg_type {
            MessageType::MsgAppend => message.index,
            MessageType::MsgSnapshot => message.get_snapshot().get_metadata().index,
            _ => return false,
        };
        message.term != self.raft.term || after < self.raft.store().base().index
    }

    /// Turns what Raft has changed since the last turn into a write.
    fn flush_log(&mut self) {
        self.assert_may_save();
        self.known_commit = (self.raft.raft_log.committed, self.commit_term());
        let hard = StoredHardState {
            term: self.raft.term,
            vote: self.raft.vote,
            commit: self.raft.raft_log.committed,
            commit_term: self.commit_term(),
            provenance: self.provenance_to_save(),
        };
        let saves_commits = self.saves_commits();
        let log = &mut self.raft.raft_log;
        // If Raft has accepted a snapshot, the log is reset, and writes in flight no longer add to it.
        let restored = log.unstable_snapshot().as_ref().map(|snapshot| snapshot.get_metadata());
        let restored =
            restored.map(|metadata| LogId { term: metadata.term, index: metadata.index });
        if let Some(base) = restored {
            log.store.reset(base);
            log.stable_snap(base.index);
            self.unsynced.iter_mut().for_each(|write| write.last = 0);
        }
        // New entries may overwrite those of writes in flight, which then count only up to them.
        let entries = log.unstable_entries().to_vec();
        if let (Some(first), Some(last)) = (entries.first(), entries.last()) {
            log.store.append(&entries);
            log.stable_entries(last.index, last.term);
            self.unsynced.iter_mut().for_each(|write| write.last = write.last.min(first.index - 1));
        }
        let changes_vote = (hard.term, hard.vote) != (log.store.hard.term, log.store.hard.vote);
        let meta = log.store.take_meta();
        // A newly committed membership is saved at once. Otherwise, after a restart, the group
        // would wait for a member that it has removed.
        let newly_committed = log.store.hard.commit + 1..=hard.commit;
        let settles = log.store.memberships().iter().any(|m| newly_committed.contains(&m.index));
        let is_whole = hard.provenance.folder().is_some();
        let recovers = is_whole && hard.provenance != log.store.hard.provenance;
        let defends = saves_commits && !newly_committed.is_empty();
        if changes_vote || recovers || settles || defends || meta.is_some() || !entries.is_empty() {
            log.store.hard = hard;
            self.unsynced.push_back(UnsyncedWrite {
                last: log.last_index(),
                commit: hard.commit,
                changes_vote: changes_vote || recovers,
                since: self.ticks,
                held_messages: Vec::new(),
                install_waiters: std::mem::take(&mut self.applied.install_waiters),
            });
            self.effects.write = Some(self.raft.store().write(restored.is_some(), entries, meta));
        }
        if defends {
            self.report_saved_commit();
        }
    }

    fn send(&mut self, to: MemberId, body: MessageBody) {
        let is_hello = matches!(body, MessageBody::Hello { .. });
        if !(is_hello || self.is_open(to) && !self.is_foreign) || !self.may_send(to, &body) {
            return;
        }
        let requires_sync = match &body {
            MessageBody::Raft { message, .. } => message.requires_sync(),
            MessageBody::CommitSaved { .. } => true,
            _ => false,
        };
        let Some(session) = self.sessions.get(to) else { return };
        let envelope = session.wrap(self.rejoin.is_recovered(), body);
        match self.unsynced.back_mut() {
            Some(write) if requires_sync => {
                if write.held_messages.len() == MAX_HELD_MESSAGES {
                    write.held_messages.remove(0);
                }
                write.held_messages.push((to, envelope));
            }
            _ => self.effects.messages.push((to, envelope)),
        }
    }

    fn is_open(&self, peer: MemberId) -> bool {
        self.sessions.get(peer).is_some_and(PeerSession::is_open)
    }

    /// Sends `body` to the peers whose sessions `choose` accepts.
    fn send_to(&mut self, choose: impl Fn(&PeerSession) -> bool, body: MessageBody) {
        let chosen = self.sessions.iter().filter(|s| choose(s)).map(|session| session.peer);
        Vec::from_iter(chosen).into_iter().for_each(|peer| self.send(peer, body.clone()));
    }

    fn send_to_peers(&mut self, body: MessageBody) {
        Vec::from_iter(self.peers()).into_iter().for_each(|peer| self.send(peer, body.clone()));
    }

    /// Sends `Hello` to the needed peers that have no open session, to voters that may be down, and
    /// to members that are to be added. While some peer is of another history it greets every
    /// member, so that each side keeps learning who holds which.
    fn greet(&mut self) {
        let needed = self.peers().chain(self.rejoin.asked()).filter(|&id| !self.is_open(id));
        let mut greeted =
            BTreeSet::from_iter(needed.chain(self.quiet_voters()).chain(self.newcomers()));
        if self.has_foreign_peer() {
            let members = self.target.members.iter().chain(self.deciding_members());
            greeted.extend(members.filter(|&&id| id != self.me()));
        }
        for peer in greeted {
            self.sessions.begin(peer);
            self.say_hello(peer, true);
        }
    }

    fn tick_sessions(&mut self) {
        for peer in self.sessions.tick() {
            if !self.membership().includes(peer) && !self.rejoin.asked().contains(&peer) {
                self.sessions.end(peer);
                self.rejoin.dismiss(peer);
            }
        }
    }

    fn ask(&mut self) {
        if let Some(round) = self.rejoin.round() {
            let wants_attestation = self.wants_attestation();
            self.send_to(PeerSession::is_open, MessageBody::Ask { round, wants_attestation });
        }
    }

    /// Applies `update` to the rejoin state, and then acts on any bounds that have become known.
    fn update_rejoin(&mut self, update: impl FnOnce(&mut RejoinState)) {
        if self.rejoin.is_recovered() {
            return;
        }
        let first_valid_round = self.rejoin.first_valid_round();
        update(&mut self.rejoin);
        if let Some(latest) = self.rejoin.restored_log() {
            let latest = latest.max(self.log_id(self.raft.raft_log.last_index()));
            self.provenance.restored_before_term.get_or_insert(latest.term + 1);
            self.provenance.went_back = true;
            self.sessions.note_restore();
        }
        if self.rejoin.first_valid_round().is_some_and(|now| Some(now) != first_valid_round) {
            self.ask();
        }
        let Some(min_term) = self.rejoin.min_term() else { return };
        // Move up to `min_term`. The member has recovered once that term, and a log that reaches
        // `min_log`, are both on disk.
        if self.raft.term < min_term {
            self.raft.become_follower(min_term, raft::INVALID_ID);
            self.election = ElectionTimer::new(min_term);
        }
        let hard = self.raft.store().hard;
        if hard.term >= min_term && self.provenance.is_saved(hard) && !self.is_syncing_vote() {
            self.rejoin.synced(self.log_id(self.raft.raft_log.persisted));
            self.campaign_if_preferred();
        }
    }

    /// Updates the leadership and election state after Raft's role may have changed.
    fn follow_role(&mut self) {
        // A group of one wins its election at once, but must not lead in a term that is not yet on
        // disk.
        let is_synced = self.raft.store().hard.term == self.raft.term && !self.is_syncing_vote();
        let leads = (self.raft.state == StateRole::Leader && is_synced).then_some(self.raft.term);
        if self.leadership.as_ref().map(LeaderState::term) != leads {
            self.end_leadership();
            self.leadership =
                leads.map(|_| LeaderState::new(&self.raft, &Vec::from_iter(self.peers())));
            self.show_history_as_leader();
        }
        self.election.follow(&self.raft);
    }

    fn is_syncing_vote(&self) -> bool {
        self.unsynced.iter().any(|write| write.changes_vote)
    }

    fn me(&self) -> MemberId {
        MemberId(self.raft.id)
    }

    fn leader(&self) -> Option<MemberId> {
        let leader =
            (self.raft.leader_id != raft::INVALID_ID).then_some(MemberId(self.raft.leader_id));
        leader.filter(|&id| id != self.me() || self.leadership.is_some())
    }

    /// The entry at `index`, with term 0 if the log does not have it.
    fn log_id(&self, index: u64) -> LogId {
        LogId { term: self.raft.raft_log.term(index).unwrap_or(0), index }
    }
}

fn raft_config(me: MemberId) -> raft::Config {
    raft::Config {
        id: me.0,
        election_tick: election::LEADER_LEASE_TICKS,
        heartbeat_tick: HEARTBEAT_TICKS as usize,
        max_size_per_msg: BATCH_BYTES,
        max_inflight_msgs: WINDOW_MESSAGES,
        check_quorum: true,
        pre_vote: true,
        skip_bcast_commit: true,
        ..Default::default()
    }
}
