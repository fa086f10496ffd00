//! One member of one group, without I/O, threads or clocks: messages and ticks in, effects out.
//!
//! Whoever drives it calls any of its methods, then [`Member::flush`], and carries out the effects.
//! Messages go at once. Writes are made in order, and each is reported with [`Member::synced`] when
//! it is durable. A message that speaks for the disk (an acknowledgement, a vote, a request for
//! votes) stays inside until then. Nothing else waits, so a leader's entries reach its followers
//! while its own fsync runs, and a slow disk delays neither heartbeats nor confirmations.
//!
//! The `raft` crate decides who votes for whom, what to append and what is committed. Its timers
//! draw on the thread's random numbers, which no simulation can replay, so time is kept here.

mod applied;
mod election;
mod leader;
mod log;
mod receive;
mod rejoin;
mod session;
#[cfg(test)]
mod simulation;
mod wire;

use std::collections::VecDeque;

use raft::eraftpb::ConfState;
use raft::{Raft, StateRole};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use snapdex_protocol::MemberId;

use self::applied::Applied;
pub use self::applied::Need;
use self::election::Election;
pub use self::leader::{Confirmation, Proposal};
use self::leader::{Leadership, Refusals};
pub use self::log::{Archive, Hard, Log, Outline, Stored, Write};
use self::rejoin::Rejoin;
use self::session::Session;
use self::wire::{Body, RaftMessage};
pub use self::wire::{Envelope, Point};
use crate::types::{Options, Origin, Progress, Status};

/// How often [`Member::tick`] is to be called.
pub const TICK_MS: u64 = 50;
const HEARTBEAT_TICKS: u64 = 3;
/// The most that one message or one delivery holds, unless it is a single entry.
const BATCH_BYTES: u64 = 1 << 20;

/// Who a member is, and where its caller stands.
pub struct Setup {
    pub me: MemberId,
    /// The first is the preferred leader.
    pub members: Vec<MemberId>,
    /// Random, and never the same twice.
    pub boot: u64,
    pub applied: u64,
    pub origin: Origin,
    pub options: Options,
}

/// What the driver is to do.
#[derive(Default)]
pub struct Effects {
    pub messages: Vec<(MemberId, Envelope)>,
    pub write: Option<Write>,
    pub need: Option<Need>,
}

pub struct Member {
    raft: Raft<Log>,
    members: Vec<MemberId>,
    options: Options,
    sessions: Vec<Session>,
    rejoin: Rejoin,
    is_abstaining: bool,
    election: Election,
    /// Present while this member leads.
    leadership: Option<Leadership>,
    refusals: Refusals,
    applied: Applied,
    unsynced: VecDeque<Unsynced>,
    effects: Effects,
    ticks: u64,
    random: SmallRng,
}

/// A write that is on its way to the disk.
struct Unsynced {
    /// The log will be durable up to here, as far as no later write replaces it.
    last: u64,
    changes_vote: bool,
    /// The tick in which it was handed over.
    since: u64,
    promises: Vec<(MemberId, Envelope)>,
}

impl Member {
    /// Fails, with the reason, if `setup` makes no sense.
    pub fn new(setup: Setup, stored: Stored, archive: Box<dyn Archive>) -> Result<Self, String> {
        let Setup { me, members, boot, applied, origin, options } = setup;
        let peers = || members.iter().copied().filter(|&id| id != me);
        let distinct = members.iter().enumerate().all(|(at, id)| !members[..at].contains(id));
        if !distinct || !members.contains(&me) {
            return Err("its members must be distinct, and include this one".into());
        }
        if members.len() == 1 && !(stored.outline.base.index..=stored.last).contains(&applied) {
            return Err("its log and its checkpoint do not meet, and it has no other copy".into());
        }
        let rejoin = match origin {
            Origin::New if stored.hard == Hard::default() && applied == 0 => Rejoin::whole(),
            _ => Rejoin::suspect(peers()),
        };
        let voters =
            ConfState { voters: members.iter().map(|id| id.0).collect(), ..Default::default() };
        let quiet = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&raft_config(me), Log::new(voters, stored, archive), &quiet);
        let raft = raft.map_err(|error| error.to_string())?;
        let mut member = Member {
            election: Election::new(raft.term),
            raft,
            sessions: peers().map(|peer| Session::new(peer, boot)).collect(),
            members,
            options,
            rejoin,
            is_abstaining: false,
            leadership: None,
            refusals: Refusals::default(),
            applied: Applied::new(applied),
            unsynced: VecDeque::new(),
            effects: Effects::default(),
            ticks: 0,
            random: SmallRng::seed_from_u64(boot),
        };
        member.greet();
        member.stand_if_preferred();
        member.update_rejoin(|_| ());
        Ok(member)
    }

    pub fn status(&self) -> Status {
        let voting = self.rejoin.is_whole() && !self.is_abstaining;
        Status { term: self.raft.term, leader: self.leader(), voting }
    }

    pub fn progress(&self) -> Progress {
        let log = &self.raft.raft_log;
        let (base, commit, last) = (log.first_index() - 1, log.committed, log.last_index());
        let membership = snapdex_protocol::Membership::founding(&self.members);
        Progress { base, commit, last, membership, members: self.member_progress() }
    }

    /// So far only the order of the same members can change.
    pub fn aim_for(&mut self, members: Vec<MemberId>) {
        if members.len() == self.members.len() && self.members.iter().all(|m| members.contains(m)) {
            self.members = members;
        }
    }

    /// The silent peers that keep this member a suspect.
    pub fn awaited(&self) -> Vec<MemberId> {
        if self.rejoin.floor().is_none() { self.rejoin.awaited() } else { Vec::new() }
    }

    /// Takes the operator's word that the members which still answer have lost nothing.
    pub fn vouch(&mut self) {
        self.rejoin.vouch();
    }

    /// A member that abstains is to Raft as one that is cut off, but still tells suspects what it
    /// holds.
    pub fn abstain(&mut self, is_abstaining: bool) {
        if !std::mem::replace(&mut self.is_abstaining, is_abstaining) && is_abstaining {
            self.step_down();
        }
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        self.update_rejoin(Rejoin::tick);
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
    pub fn flush(&mut self) -> Effects {
        self.flush_refusals();
        self.flush_leader();
        self.flush_log();
        for message in std::mem::take(&mut self.raft.msgs) {
            let (to, term) = (MemberId(message.to), message.term);
            if let Some(message) = RaftMessage::from_raft(message) {
                self.send(to, Body::Raft { term, message });
            }
        }
        self.trim_cache();
        self.raft.store().end_turn();
        std::mem::take(&mut self.effects)
    }

    /// Notes that the oldest write not yet reported is durable.
    pub fn synced(&mut self) {
        let Some(write) = self.unsynced.pop_front() else { return };
        self.effects.messages.extend(write.promises);
        let last = self.point(write.last);
        self.raft.on_persist_entries(last.index, last.term);
        self.follow_role();
        self.update_rejoin(|_| ());
    }

    /// Turns what Raft has changed since the last turn into a write.
    fn flush_log(&mut self) {
        let hard = Hard {
            term: self.raft.term,
            vote: self.raft.vote,
            commit: self.raft.raft_log.committed,
        };
        let log = &mut self.raft.raft_log;
        let restored = log.unstable_snapshot().as_ref().map(|snapshot| snapshot.get_metadata());
        let restored =
            restored.map(|metadata| Point { term: metadata.term, index: metadata.index });
        if let Some(base) = restored {
            log.store.reset(base);
            log.stable_snap(base.index);
            self.unsynced.iter_mut().for_each(|write| write.last = 0);
        }
        let entries = log.unstable_entries().to_vec();
        if let (Some(first), Some(last)) = (entries.first(), entries.last()) {
            log.store.append(&entries);
            log.stable_entries(last.index, last.term);
            self.unsynced.iter_mut().for_each(|write| write.last = write.last.min(first.index - 1));
        }
        let changes_vote = (hard.term, hard.vote) != (log.store.hard.term, log.store.hard.vote);
        let outline = log.store.take_outline();
        if changes_vote || outline.is_some() || !entries.is_empty() {
            log.store.hard = hard;
            self.unsynced.push_back(Unsynced {
                last: log.last_index(),
                changes_vote,
                since: self.ticks,
                promises: Vec::new(),
            });
            self.effects.write =
                Some(self.raft.store().write(restored.is_some(), entries, outline));
        }
    }

    fn send(&mut self, to: MemberId, body: Body) {
        let is_promise = matches!(&body, Body::Raft { message, .. } if message.is_promise());
        let Some(session) = self.session(to) else { return };
        let envelope = session.wrap(self.rejoin.is_whole(), body);
        match self.unsynced.back_mut() {
            Some(write) if is_promise => write.promises.push((to, envelope)),
            _ => self.effects.messages.push((to, envelope)),
        }
    }

    /// Sends `body` to the peers whose sessions `choose` accepts.
    fn send_to(&mut self, choose: impl Fn(&Session) -> bool, body: Body) {
        for at in 0..self.sessions.len() {
            if choose(&self.sessions[at]) {
                self.send(self.sessions[at].peer, body.clone());
            }
        }
    }

    fn greet(&mut self) {
        self.send_to(|session| !session.is_open(), Body::Hello { wants_reply: true });
    }

    fn ask(&mut self) {
        if !self.rejoin.is_whole() {
            self.send_to(Session::is_open, Body::Ask { fenced: self.rejoin.is_fenced() });
        }
    }

    /// Tells the rejoin rule something, and does what follows from it.
    fn update_rejoin(&mut self, update: impl FnOnce(&mut Rejoin)) {
        if self.rejoin.is_whole() {
            return;
        }
        let was_fenced = self.rejoin.is_fenced();
        update(&mut self.rejoin);
        if !was_fenced && self.rejoin.is_fenced() {
            self.ask();
        }
        let Some(floor) = self.rejoin.floor() else { return };
        if self.raft.term < floor {
            self.raft.become_follower(floor, raft::INVALID_ID);
            self.election = Election::new(floor);
        }
        if self.raft.store().hard.term >= floor && !self.is_syncing_vote() {
            self.rejoin.synced(self.point(self.raft.raft_log.persisted));
            self.stand_if_preferred();
        }
    }

    /// Brings the rest of the member into line with the role that Raft has just given it.
    fn follow_role(&mut self) {
        // A lone member wins its election at once, and must not use a term that it could forget.
        let is_synced = self.raft.store().hard.term == self.raft.term && !self.is_syncing_vote();
        let leads = (self.raft.state == StateRole::Leader && is_synced).then_some(self.raft.term);
        if self.leadership.as_ref().map(Leadership::term) != leads {
            self.end_leadership();
            self.leadership = leads.map(|_| Leadership::new(&self.raft, &self.sessions));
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

    fn majority(&self) -> usize {
        raft::majority(self.members.len())
    }

    fn session(&self, peer: MemberId) -> Option<&Session> {
        self.sessions.iter().find(|session| session.peer == peer)
    }

    /// The entry at `index`, with term 0 if the log does not have it.
    fn point(&self, index: u64) -> Point {
        Point { term: self.raft.raft_log.term(index).unwrap_or(0), index }
    }
}

fn raft_config(me: MemberId) -> raft::Config {
    raft::Config {
        id: me.0,
        election_tick: election::LOYALTY_TICKS,
        heartbeat_tick: HEARTBEAT_TICKS as usize,
        max_size_per_msg: BATCH_BYTES,
        max_inflight_msgs: leader::WINDOW_MESSAGES,
        check_quorum: true,
        pre_vote: true,
        skip_bcast_commit: true,
        ..Default::default()
    }
}
