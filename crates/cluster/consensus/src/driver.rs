//! The one thread that runs every group's member.
//!
//! In each *turn* it takes all the input that has gathered, flushes the members that were touched,
//! and then sends one bundle to each peer and one list of changes to the writer. It never waits for
//! an fsync or for a caller. Ticks that it misses are not made up, so a process that was starved of
//! CPU reads its peers' heartbeats before it can suspect them.
//!
//! After a crowded turn it pauses. More is surely on its way, and what comes during a pause costs
//! no wake-up here, and shares its bundles and its fsync. A lone caller never makes a turn crowded.
//!
//! For the same reason, while proposals are frequent, news of a commit waits for the next bundle to the
//! same peer. A follower has little use for it until the database has logged the commit too.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use snapdex_protocol::fitness::{Fitness, Handicap};
use snapdex_protocol::monitor::Observation;
use snapdex_protocol::{MemberId, Message, Network};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::AbortHandle;

use crate::disk::{Change, Failure};
use crate::events::{Event, Import, Outlet};
use crate::member::{Confirmation, Envelope, Member, Need, Proposal, TICK_MS};
use crate::transfer::{Export, Fetched, Fetcher};
use crate::types::{GroupId, Progress, Status};

const TICK: Duration = Duration::from_millis(TICK_MS);
const INPUTS_A_TURN: usize = 4096;
/// A turn is crowded if it has this many calls and messages.
const CROWDED_TURN: usize = 4;
const PAUSE: Duration = Duration::from_micros(250);
/// With so many proposals, another bundle is likely to leave before the longest hold is over.
const FREQUENT_PROPOSALS_PER_TICK: usize = 25;
const LONGEST_HOLD: Duration = Duration::from_millis(5);
const BUNDLE_BYTES: usize = 1 << 20;
/// Peers' messages are dropped while this much of them waits. Callers bound their own requests.
const INBOX_BYTES: usize = 256 << 20;
const RELEASE_TICKS: u64 = snapdex_runtime::memory::PERIOD.as_millis() as u64 / TICK_MS;
const COMPLAIN_TICKS: u64 = 10_000 / TICK_MS;

/// Messages of any groups, from one process to another.
#[derive(Serialize, Deserialize)]
pub struct Bundle {
    from: MemberId,
    envelopes: Vec<(GroupId, Envelope)>,
}

impl Message for Bundle {
    const METHOD: u16 = 100;
}

/// One joining of a group, so that what is meant for it never reaches a later one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Seat {
    pub group: GroupId,
    pub boot: u64,
}

pub enum Input {
    Join(Box<Hosted>),
    Remove(GroupId),
    Call(Seat, Call),
    Bundle(Bundle, usize),
    Export(GroupId, Export),
    Synced(Vec<Option<Seat>>),
    Observed(Observation),
    Vouch,
    Stop,
}

pub enum Call {
    Propose(Proposal),
    Confirm(Confirmation),
    HearOfCommit { term: u64, index: u64 },
    Checkpointed(u64),
    AimFor(Vec<MemberId>),
    Progress(oneshot::Sender<Progress>),
    RestartAfter { index: u64, epoch: u64 },
    Abstain(bool),
    MadeRoom,
    Fetched(Fetched),
    Imported(Option<u64>),
    Synced,
}

/// The way to the driver. What is sent after it has stopped is dropped, which fails its reply.
#[derive(Clone)]
pub struct Inbox {
    inputs: Sender<Input>,
    bundled_bytes: Arc<AtomicUsize>,
}

impl Inbox {
    pub fn new() -> (Inbox, Receiver<Input>) {
        let (inputs, receiver) = std::sync::mpsc::channel();
        (Inbox { inputs, bundled_bytes: Arc::default() }, receiver)
    }

    pub fn send(&self, input: Input) {
        let _ = self.inputs.send(input);
    }

    pub fn call(&self, seat: Seat, call: Call) {
        self.send(Input::Call(seat, call));
    }

    pub fn take_bundle(&self, bundle: Bundle) {
        if self.bundled_bytes.load(Relaxed) < INBOX_BYTES {
            let bytes = bundle.envelopes.iter().map(|(_, envelope)| envelope.size_bytes()).sum();
            self.bundled_bytes.fetch_add(bytes, Relaxed);
            self.send(Input::Bundle(bundle, bytes));
        }
    }
}

/// A member, and its ties to the caller.
pub struct Hosted {
    seat: Seat,
    member: Member,
    outlet: Outlet,
    status: watch::Sender<Status>,
    fetching: Option<AbortHandle>,
    /// While the caller installs a checkpoint, it is handed no entries.
    installing: bool,
    touched: bool,
}

impl Hosted {
    pub fn new(seat: Seat, member: Member, outlet: Outlet, status: watch::Sender<Status>) -> Self {
        Hosted { seat, member, outlet, status, fetching: None, installing: false, touched: false }
    }

    fn call(&mut self, call: Call, inbox: &Inbox) {
        match call {
            Call::Propose(proposal) => self.member.propose(proposal),
            Call::Confirm(reply) => self.member.confirm(reply),
            Call::HearOfCommit { term, index } => self.member.hear_of_commit(term, index),
            Call::Checkpointed(index) => self.member.checkpointed(index),
            Call::AimFor(members) => self.member.aim_for(members),
            Call::Progress(reply) => drop(reply.send(self.member.progress())),
            Call::RestartAfter { index, epoch } => {
                self.member.restart_after(index);
                self.outlet.epoch = epoch;
                // If the new state still needs an import, the member will ask again.
                if let Some(import) = self.fetching.take_if(|_| !self.installing) {
                    import.abort();
                    self.member.imported(Some(index));
                }
            }
            Call::Abstain(is_abstaining) => self.member.abstain(is_abstaining),
            Call::MadeRoom => {}
            Call::Fetched(files) => {
                let inbox = inbox.clone();
                let seat = self.seat;
                let report = move |index| inbox.call(seat, Call::Imported(index));
                self.outlet.push(Event::Import(Import::new(files, report)));
                self.installing = true;
            }
            Call::Imported(index) => {
                self.member.imported(index);
                (self.fetching, self.installing) = (None, false);
            }
            Call::Synced => self.member.synced(),
        }
    }

    /// Hands the caller one batch, if it can take one, and says whether another could follow.
    fn deliver(&mut self) -> bool {
        let can_deliver = |hosted: &Hosted| {
            !hosted.installing
                && hosted.member.has_committed()
                && hosted.outlet.has_room_for_entries()
        };
        if can_deliver(self) {
            self.outlet.push(Event::Committed(self.member.take_committed()));
        }
        can_deliver(self)
    }

    fn publish_status(&self, me: MemberId) {
        let status = self.member.status();
        let old = *self.status.borrow();
        if status != old {
            self.status.send_replace(status);
            if (status.leader == Some(me)) != (old.leader == Some(me)) {
                let verb = if status.leader == Some(me) { "leading" } else { "no longer leading" };
                tracing::debug!("{verb} group {} in term {}", self.seat.group, status.term);
            }
        }
    }
}

impl Drop for Hosted {
    fn drop(&mut self) {
        self.fetching.iter().for_each(AbortHandle::abort);
        self.status.send_modify(|status| (status.leader, status.voting) = (None, false));
    }
}

/// What the driver works with.
pub struct Surroundings {
    pub me: MemberId,
    pub network: Network,
    pub runtime: Handle,
    pub fetcher: Arc<Fetcher>,
    pub inbox: Inbox,
    pub failure: Failure,
    pub writer: Sender<Vec<(GroupId, Change, Option<Seat>)>>,
}

/// What waits to be sent to one peer.
struct Outgoing {
    since: Instant,
    envelopes: Vec<(GroupId, Envelope)>,
}

#[derive(Default)]
struct Driver {
    groups: HashMap<GroupId, Box<Hosted>>,
    touched: Vec<GroupId>,
    changes: Vec<(GroupId, Change, Option<Seat>)>,
    outgoing: HashMap<MemberId, Outgoing>,
    /// When what was left in `outgoing` must go.
    held_until: Option<Instant>,
    proposals_this_tick: usize,
    are_proposals_frequent: bool,
    vouched: bool,
    fitness: Fitness,
    ticks: u64,
}

/// Runs turns until told to stop.
pub fn run(around: &Surroundings, inputs: &Receiver<Input>) {
    let mut driver = Driver::default();
    let mut next_tick = Instant::now() + TICK;
    loop {
        let idle = driver.touched.is_empty();
        let until = driver.held_until.map_or(next_tick, |held| held.min(next_tick));
        let wait =
            if idle { until.saturating_duration_since(Instant::now()) } else { Duration::ZERO };
        let first = inputs.recv_timeout(wait).ok();
        let mut crowd = 0;
        for input in first.into_iter().chain(inputs.try_iter().take(INPUTS_A_TURN)) {
            if let Input::Stop = input {
                return driver.write(around);
            }
            crowd += match &input {
                Input::Bundle(bundle, _) => bundle.envelopes.len(),
                _ => 1,
            };
            driver.take(input, around);
        }
        if Instant::now() >= next_tick {
            driver.tick(around);
            next_tick = Instant::now() + TICK;
        }
        driver.flush(around);
        if crowd >= CROWDED_TURN && driver.touched.is_empty() {
            std::thread::sleep(PAUSE);
        }
    }
}

impl Driver {
    fn take(&mut self, input: Input, around: &Surroundings) {
        match input {
            Input::Join(mut hosted) => {
                let group = hosted.seat.group;
                if self.vouched {
                    hosted.member.vouch();
                }
                hosted.member.set_fitness(self.fitness);
                self.groups.insert(group, hosted);
                self.touch(group);
            }
            Input::Remove(group) => {
                self.groups.remove(&group);
                self.changes.push((group, Change::Remove, None));
            }
            Input::Call(seat, call) => self.call(seat, call, around),
            Input::Bundle(Bundle { from, envelopes }, bytes) => {
                around.inbox.bundled_bytes.fetch_sub(bytes, Relaxed);
                for (group, envelope) in envelopes {
                    if let Some(hosted) = self.touch(group) {
                        hosted.member.receive(from, envelope);
                    }
                }
            }
            Input::Export(group, export) => {
                if let Some(hosted) = self.groups.get(&group) {
                    hosted.outlet.push(Event::Export(export));
                }
            }
            Input::Synced(seats) => {
                seats.into_iter().flatten().for_each(|seat| self.call(seat, Call::Synced, around));
            }
            Input::Observed(Observation { fitness, down }) => {
                self.fitness = fitness;
                for hosted in self.groups.values_mut() {
                    hosted.member.set_fitness(fitness);
                    hosted.member.set_down(&down);
                }
            }
            Input::Vouch => {
                self.vouched = true;
                self.groups.values_mut().for_each(|hosted| hosted.member.vouch());
            }
            Input::Stop => {}
        }
    }

    fn call(&mut self, seat: Seat, call: Call, around: &Surroundings) {
        self.proposals_this_tick += usize::from(matches!(call, Call::Propose(_)));
        if let Some(hosted) = self.touch(seat.group).filter(|hosted| hosted.seat == seat) {
            hosted.call(call, &around.inbox);
        }
    }

    /// The group, if it is joined. It will be flushed at the end of the turn.
    fn touch(&mut self, group: GroupId) -> Option<&mut Hosted> {
        let hosted = self.groups.get_mut(&group)?;
        if !std::mem::replace(&mut hosted.touched, true) {
            self.touched.push(group);
        }
        Some(hosted)
    }

    fn tick(&mut self, around: &Surroundings) {
        for group in self.groups.keys().copied().collect::<Vec<_>>() {
            if let Some(hosted) = self.touch(group) {
                if around.failure.is_set() {
                    hosted.member.abstain(true);
                }
                hosted.member.tick();
            }
        }
        self.are_proposals_frequent =
            std::mem::take(&mut self.proposals_this_tick) >= FREQUENT_PROPOSALS_PER_TICK;
        self.ticks += 1;
        if self.ticks.is_multiple_of(RELEASE_TICKS) {
            snapdex_runtime::memory::release();
        }
        if self.ticks.is_multiple_of(COMPLAIN_TICKS) {
            self.complain(around);
        }
    }

    /// Waiting is by design, but an operator must be able to find out why.
    fn complain(&self, around: &Surroundings) {
        let mut groups_by_peer = std::collections::BTreeMap::<_, usize>::new();
        for peer in self.groups.values().flat_map(|hosted| hosted.member.awaited()) {
            *groups_by_peer.entry(around.network.name_of(peer)).or_default() += 1;
        }
        for (peer, groups) in groups_by_peer {
            tracing::warn!(
                "{groups} group(s) cannot vote here until {peer} says what it holds; \
                 start it, or vouch for the survivors if it is gone for good"
            );
        }
    }

    fn flush(&mut self, around: &Surroundings) {
        let touched = std::mem::take(&mut self.touched);
        for &group in &touched {
            let Some(hosted) = self.groups.get_mut(&group) else { continue };
            hosted.touched = false;
            // First, so that whoever a flush answers finds a status at least as new.
            hosted.publish_status(around.me);
            let effects = hosted.member.flush();
            for (to, envelope) in effects.messages {
                let begin = || Outgoing { since: Instant::now(), envelopes: Vec::new() };
                self.outgoing.entry(to).or_insert_with(begin).envelopes.push((group, envelope));
            }
            self.changes
                .extend(effects.write.map(|w| (group, Change::Write(w), Some(hosted.seat))));
            if let Some((successor, handicap)) = effects.demotion {
                let why = match handicap {
                    Handicap::CutOff => "is cut off from those it must serve",
                    Handicap::Degraded => "is slower, or reaches fewer nodes",
                };
                tracing::warn!(
                    "transferring leadership of group {group} to {}, because this process {why}: {:?}",
                    around.network.name_of(successor),
                    self.fitness
                );
            }
            if let Some(need) = effects.need {
                hosted.fetching = Some(start_import(hosted.seat, need, around));
            }
        }
        self.write(around);
        self.send(around);
        for group in touched {
            if self.groups.get_mut(&group).is_some_and(|hosted| hosted.deliver()) {
                self.touch(group);
            }
        }
    }

    fn write(&mut self, around: &Surroundings) {
        if !self.changes.is_empty() {
            let _ = around.writer.send(std::mem::take(&mut self.changes));
        }
    }

    fn send(&mut self, around: &Surroundings) {
        let now = Instant::now();
        let may_wait = |Outgoing { since, envelopes }: &Outgoing| {
            self.are_proposals_frequent
                && now < *since + LONGEST_HOLD
                && envelopes.iter().all(|(_, envelope)| envelope.is_news())
        };
        for (to, Outgoing { envelopes, .. }) in self.outgoing.extract_if(|_, it| !may_wait(it)) {
            let Some(peer) = around.network.peer(to) else { continue };
            let mut envelopes = envelopes.into_iter().peekable();
            while envelopes.peek().is_some() {
                let mut bundle = Bundle { from: around.me, envelopes: Vec::new() };
                let mut bytes = 0;
                while let Some(next) = envelopes.next_if(|_| bytes < BUNDLE_BYTES) {
                    bytes += next.1.size_bytes();
                    bundle.envelopes.push(next);
                }
                peer.send(&bundle);
            }
        }
        self.held_until = self.outgoing.values().map(|held| held.since + LONGEST_HOLD).min();
    }
}

fn start_import(seat: Seat, need: Need, around: &Surroundings) -> AbortHandle {
    let fetcher = around.fetcher.clone();
    let inbox = around.inbox.clone();
    let import = async move {
        match fetcher.fetch(need.from, seat.group, need.at_least).await {
            Ok(files) => inbox.call(seat, Call::Fetched(files)),
            Err(error) => {
                tracing::warn!("group {} is behind, and will try again: {error}", seat.group);
                inbox.call(seat, Call::Imported(None));
            }
        }
    };
    around.runtime.spawn(import).abort_handle()
}
