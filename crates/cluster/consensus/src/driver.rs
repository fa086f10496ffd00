//! The driver, which runs this process's member of every group.
//!
//! In each *turn* (a Ready cycle, in etcd's terms) it takes all queued input and flushes the
//! members that the input touched. It then sends one message batch to each peer and one list of
//! changes to the log's writer. It never waits for an fsync or for a caller. Missed ticks are not
//! made up, so a process that was starved of CPU reads its peers' heartbeats before its election
//! timer can fire.
//!
//! The driver has a thread of its own. But while that is idle, a thread that brings a small message,
//! a proposal or the news of an fsync runs the turn itself: see [`crate::lending_queue`].
//!
//! After a busy turn its thread pauses briefly, as more input is likely to follow. Input that arrives
//! during the pause costs no wake-up, and shares its message batches and its fsync. A single caller
//! never makes a turn busy.
//!
//! For the same reason, while proposals are frequent, a commit notice waits for the next batch to
//! the same peer. A follower has little use for it until the database has logged the commit too.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use snapdex_protocol::failure_detector::HealthObservation;
use snapdex_protocol::fitness::{LeaderFitness, UnfitReason};
use snapdex_protocol::{MemberId, Membership, Network};
use snapdex_runtime::disk_budget::{DiskBudget, DiskUse};
use snapdex_runtime::memory::{Charge, MemoryShare};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::AbortHandle;

use crate::checkpoint_transfer::{CheckpointExportRequest, CheckpointFetcher, FetchedCheckpoint};
use crate::events::{CheckpointImport, Event, EventSender, Room};
use crate::lending_queue::{Idle, LendingQueue};
use crate::log_store::{LogChange, LogStore};
use crate::member::{
    Attestation, CheckpointOrigin, CheckpointRequest, InstallWaiter, LogId, Member,
    MessageEnvelope, Proposal, ReadIndexWaiter, TICK_MS,
};
use crate::message_batch::{self, MessageBatch};
use crate::types::{Challenge, Completeness, Entry, GroupId, Progress, Status, WorkAtRisk};

const TICK: Duration = Duration::from_millis(TICK_MS);
/// Larger input is left to the driver's own thread.
const MAX_BORROWED_BYTES: usize = 64 << 10;
/// So is all input for this many ticks after a turn has read the disk.
const TICKS_AFTER_READ: u64 = 4;
/// A turn is busy if it has this many calls and messages.
const BUSY_TURN_INPUTS: usize = 16;
const PAUSE: Duration = Duration::from_micros(250);
/// At this rate of proposals, another batch is likely to be sent within `MAX_HOLD`.
const FREQUENT_PROPOSALS_PER_TICK: usize = 25;
const MAX_HOLD: Duration = Duration::from_millis(5);
/// Callers that wait get this much in each tick even if there is no memory, since the entries that
/// have taken it may be for a caller that is stuck.
const OVERDRAFT_BYTES_PER_TICK: usize = 256 << 10;
const CACHE_FLUSH_TICKS: u64 = snapdex_runtime::memory::FLUSH_INTERVAL.as_millis() as u64 / TICK_MS;
const WARNING_TICKS: u64 = 10_000 / TICK_MS;

/// Identifies one joining of a group, so that input for it never reaches a later joining.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct GroupJoinId {
    pub group: GroupId,
    pub boot: u64,
}

pub enum DriverInput {
    Join(Box<RunningMember>),
    Remove(GroupId),
    Call(GroupJoinId, RaftGroupCommand),
    Messages(MessageBatch),
    Export(GroupId, CheckpointExportRequest),
    Synced(Vec<Option<GroupJoinId>>),
    Observed(HealthObservation),
    Vouch,
    HandOver(oneshot::Sender<()>),
    Stop,
}

pub enum RaftGroupCommand {
    Propose(Proposal),
    ReadIndex(ReadIndexWaiter),
    CommitNotice { term: u64, index: u64 },
    Checkpointed(u64),
    SetTargetMembers(Vec<MemberId>),
    HearOfMembership(Membership),
    Progress(oneshot::Sender<Progress>),
    PrepareInstall(CheckpointOrigin, InstallWaiter),
    RestartAfter { origin: CheckpointOrigin, epoch: u64 },
    Abstain(bool),
    SetWorkAtRisk(WorkAtRisk),
    AcceptLoss,
    SetCompleteness(Completeness),
    Challenge(oneshot::Sender<Challenge>),
    ReadAfter(u64, oneshot::Sender<Option<(LogId, Vec<Entry>)>>),
    Attest(Challenge, Attestation),
    MadeRoom,
    Fetched { files: FetchedCheckpoint, replaces: bool },
    Imported(Option<CheckpointOrigin>),
    Synced,
}

/// The driver's input queue. Input that is sent after the driver has stopped is dropped, so its
/// caller gets an error.
#[derive(Clone)]
pub struct DriverInbox {
    inputs: Arc<LendingQueue<DriverInput, Box<TurnState>>>,
    /// The size of the peers' messages that are queued: of those with entries, and of the others.
    queued_bytes: Arc<[AtomicUsize; 2]>,
    /// Messages of either kind are dropped while this many bytes of that kind are queued. Callers limit
    /// their own requests.
    max_bytes: usize,
}

impl DriverInbox {
    pub fn new(max_bytes: usize) -> DriverInbox {
        DriverInbox {
            inputs: Arc::new(LendingQueue::new()),
            queued_bytes: Arc::default(),
            max_bytes,
        }
    }

    pub fn send(&self, input: DriverInput) {
        self.inputs.push(input);
    }

    /// Queues input of this size, for which the caller will call [`DriverInbox::run_turn`].
    pub fn queue(&self, input: DriverInput, bytes: usize) {
        if bytes <= MAX_BORROWED_BYTES {
            self.inputs.push_quietly(input);
        } else {
            self.inputs.push(input);
        }
    }

    /// Runs a turn on this thread if the driver is idle, and otherwise leaves it to the driver's.
    pub fn run_turn(&self) {
        self.inputs.borrow(|mut state, inputs| {
            let TurnState { driver, context } = &mut *state;
            inputs.into_iter().for_each(|input| driver.take(input, context));
            driver.flush(context);
            state.into_idle()
        });
    }

    pub fn call(&self, join_id: GroupJoinId, call: RaftGroupCommand) {
        self.send(DriverInput::Call(join_id, call));
    }

    /// Resolves to whether a peer's checkpoint may be installed now.
    pub async fn prepare_install(&self, join_id: GroupJoinId, files: &FetchedCheckpoint) -> bool {
        let (waiter, is_ready) = oneshot::channel();
        self.call(join_id, RaftGroupCommand::PrepareInstall(files.origin.clone(), waiter));
        is_ready.await.is_ok()
    }

    pub fn take_batch(&self, mut batch: MessageBatch) {
        let has_room = self.queued_bytes.each_ref().map(|it| it.load(Relaxed) < self.max_bytes);
        batch.envelopes.retain(|(_, envelope)| has_room[usize::from(envelope.entry_bytes() == 0)]);
        let sizes = batch.sizes_by_kind();
        for (queued, bytes) in self.queued_bytes.iter().zip(sizes) {
            queued.fetch_add(bytes, Relaxed);
        }
        if !batch.envelopes.is_empty() {
            self.queue(DriverInput::Messages(batch), sizes.iter().sum());
            self.run_turn();
        }
    }
}

/// A member, with the channels that connect it to its caller.
pub struct RunningMember {
    join_id: GroupJoinId,
    member: Member,
    event_sender: EventSender,
    /// The entries that wait for the disk, and their size in each write.
    unsynced: Charge,
    unsynced_writes: VecDeque<usize>,
    /// Whether it is in the driver's queue of those that wait for memory to deliver entries.
    is_starved: bool,
    status: watch::Sender<Status>,
    /// See [`Group::log_changes`](crate::Group::log_changes).
    pub log_changes: Arc<AtomicU64>,
    fetching: Option<AbortHandle>,
    /// While the caller installs a checkpoint, it is handed no entries.
    installing: bool,
    touched: bool,
}

impl RunningMember {
    pub fn new(
        join_id: GroupJoinId,
        member: Member,
        event_sender: EventSender,
        unsynced: Charge,
        status: watch::Sender<Status>,
    ) -> Self {
        RunningMember {
            join_id,
            member,
            event_sender,
            unsynced,
            unsynced_writes: VecDeque::new(),
            is_starved: false,
            status,
            log_changes: Arc::default(),
            fetching: None,
            installing: false,
            touched: false,
        }
    }

    fn call(&mut self, call: RaftGroupCommand, inbox: &DriverInbox) {
        match call {
            RaftGroupCommand::Propose(proposal) => self.member.propose(proposal),
            RaftGroupCommand::ReadIndex(reply) => self.member.read_index(reply),
            RaftGroupCommand::CommitNotice { term, index } => {
                self.member.hear_of_commit(term, index)
            }
            RaftGroupCommand::Checkpointed(index) => self.member.checkpointed(index),
            RaftGroupCommand::SetTargetMembers(members) => self.member.set_target_members(members),
            RaftGroupCommand::HearOfMembership(it) => self.member.hear_of_membership(it),
            RaftGroupCommand::Progress(reply) => drop(reply.send(self.member.progress())),
            RaftGroupCommand::PrepareInstall(origin, waiter) => {
                self.member.prepare_install(origin, waiter)
            }
            RaftGroupCommand::RestartAfter { origin, epoch } => {
                self.member.restart_after(origin.clone());
                self.event_sender.epoch = epoch;
                // If the new state still needs an import, the member will ask again.
                if let Some(import) = self.fetching.take_if(|_| !self.installing) {
                    import.abort();
                    self.member.imported(Some(origin));
                }
            }
            RaftGroupCommand::Abstain(is_abstaining) => self.member.abstain(is_abstaining),
            RaftGroupCommand::SetWorkAtRisk(work) => self.member.set_work_at_risk(work),
            RaftGroupCommand::AcceptLoss => self.member.accept_loss(),
            RaftGroupCommand::SetCompleteness(it) => self.member.set_completeness(it),
            RaftGroupCommand::Challenge(reply) => _ = reply.send(self.member.challenge()),
            RaftGroupCommand::ReadAfter(index, reply) => {
                drop(reply.send(self.member.read_after(index)))
            }
            RaftGroupCommand::Attest(challenge, attestation) => {
                self.member.attest(challenge, attestation)
            }
            RaftGroupCommand::MadeRoom => {}
            RaftGroupCommand::Fetched { files, replaces } => {
                let inbox = inbox.clone();
                let join_id = self.join_id;
                let origin = files.origin.clone();
                let report = move |is_done: bool| {
                    inbox.call(join_id, RaftGroupCommand::Imported(is_done.then_some(origin)))
                };
                self.event_sender
                    .push(Event::Import(CheckpointImport::new(files, replaces, report)));
                self.installing = true;
            }
            RaftGroupCommand::Imported(origin) => {
                self.member.imported(origin);
                (self.fetching, self.installing) = (None, false);
            }
            RaftGroupCommand::Synced => {
                self.log_changes.fetch_add(1, SeqCst);
                let bytes = self.unsynced_writes.pop_front().unwrap_or(0);
                self.unsynced.set(self.unsynced.bytes() - bytes);
                self.member.synced();
            }
        }
    }

    /// Entries are dropped while too many wait for the disk. The leader then sends them again.
    fn receive(&mut self, from: MemberId, envelope: MessageEnvelope) {
        let bytes = envelope.entry_bytes();
        if bytes == 0 || self.unsynced.has_fair_room_for(bytes) {
            self.member.receive(from, envelope);
        }
    }

    fn publish_status(&self, me: MemberId) {
        let status = self.member.status();
        let old = *self.status.borrow();
        if status != old {
            self.status.send_replace(status);
            if (status.leader == Some(me)) != (old.leader == Some(me)) {
                let verb = if status.leader == Some(me) { "leading" } else { "no longer leading" };
                tracing::debug!("{verb} group {} in term {}", self.join_id.group, status.term);
            }
        }
    }
}

impl Drop for RunningMember {
    fn drop(&mut self) {
        self.fetching.iter().for_each(AbortHandle::abort);
        self.status.send_modify(|status| {
            (status.leader, status.voting, status.has_rejoined) = (None, false, false)
        });
    }
}

/// The resources that the driver uses.
pub struct RaftDriverResources {
    pub me: MemberId,
    pub network: Network,
    pub runtime: Handle,
    pub fetcher: Arc<CheckpointFetcher>,
    pub inbox: DriverInbox,
    pub disk: LogStore,
    pub budget: DiskBudget,
    /// The groups that have entries in memory, or to read, share this equally.
    pub cache_bytes: usize,
    pub deliveries: MemoryShare,
    pub writer: Sender<Vec<(GroupId, LogChange, Option<GroupJoinId>)>>,
}

/// What waits to be sent to one peer.
struct PeerSendQueue {
    since: Instant,
    envelopes: Vec<(GroupId, MessageEnvelope)>,
}

#[derive(Default)]
struct RaftDriver {
    groups: HashMap<GroupId, Box<RunningMember>>,
    touched: Vec<GroupId>,
    /// The groups whose callers wait for entries that there was no memory for, oldest first.
    starved: VecDeque<GroupId>,
    overdraft_bytes: usize,
    changes: Vec<(GroupId, LogChange, Option<GroupJoinId>)>,
    outgoing: HashMap<MemberId, PeerSendQueue>,
    /// When the messages that are held in `outgoing` must be sent.
    held_until: Option<Instant>,
    /// There is none before the first turn.
    next_tick: Option<Instant>,
    proposals_this_tick: usize,
    are_proposals_frequent: bool,
    vouched: bool,
    /// It is told once no group is handing over its leadership.
    handover_waiter: Option<oneshot::Sender<()>>,
    fitness: LeaderFitness,
    ticks: u64,
    /// The tick from which other threads may run turns.
    lends_from: u64,
}

/// All that a thread needs to run a turn.
struct TurnState {
    driver: RaftDriver,
    context: RaftDriverResources,
}

impl TurnState {
    fn into_idle(self: Box<Self>) -> Idle<Box<Self>> {
        let RaftDriver { held_until, next_tick, ticks, lends_from, .. } = self.driver;
        let timer = held_until.into_iter().chain(next_tick).min();
        let until = timer.filter(|_| self.driver.touched.is_empty()).unwrap_or_else(Instant::now);
        Idle { state: self, until, may_lend: ticks >= lends_from }
    }
}

impl Drop for TurnState {
    fn drop(&mut self) {
        self.context.inbox.inputs.close();
    }
}

/// Runs turns until told to stop.
pub fn run(context: RaftDriverResources) {
    let queue = context.inbox.inputs.clone();
    let mut state = Box::new(TurnState { driver: RaftDriver::default(), context });
    loop {
        let inputs;
        (state, inputs) = queue.next(state.into_idle());
        let TurnState { driver, context } = &mut *state;
        let stops = inputs.iter().any(|input| matches!(input, DriverInput::Stop));
        let weight = |input: &DriverInput| match input {
            DriverInput::Messages(batch) => batch.envelopes.len(),
            _ => 1,
        };
        let is_busy = inputs.iter().map(weight).sum::<usize>() >= BUSY_TURN_INPUTS;
        inputs.into_iter().for_each(|input| driver.take(input, context));
        if stops {
            return driver.write(context);
        }
        driver.tick_if_due(context);
        driver.flush(context);
        if is_busy && driver.touched.is_empty() {
            std::thread::sleep(PAUSE);
        }
    }
}

impl RaftDriver {
    fn tick_if_due(&mut self, context: &RaftDriverResources) {
        let now = Instant::now();
        if now >= *self.next_tick.get_or_insert(now + TICK) {
            self.tick(context);
            self.next_tick = Some(Instant::now() + TICK);
        }
    }

    fn take(&mut self, input: DriverInput, context: &RaftDriverResources) {
        match input {
            DriverInput::Join(mut running) => {
                let group = running.join_id.group;
                if self.vouched {
                    running.member.vouch();
                }
                running.member.set_fitness(self.fitness);
                self.groups.insert(group, running);
                self.touch(group);
            }
            DriverInput::Remove(group) => {
                self.groups.remove(&group);
                self.changes.push((group, LogChange::Remove, None));
            }
            DriverInput::Call(join_id, call) => self.call(join_id, call, context),
            DriverInput::Messages(batch) => {
                for (queued, bytes) in context.inbox.queued_bytes.iter().zip(batch.sizes_by_kind())
                {
                    queued.fetch_sub(bytes, Relaxed);
                }
                let MessageBatch { from, envelopes } = batch;
                for (group, envelope) in envelopes {
                    if let Some(running) = self.touch(group) {
                        running.receive(from, envelope);
                    }
                }
            }
            DriverInput::Export(group, mut export) => {
                if let Some(running) = self.groups.get(&group)
                    && running.member.may_export()
                    && !running.installing
                {
                    export.history = running.member.checkpoint_history();
                    running.event_sender.push(Event::Export(export));
                }
            }
            DriverInput::Synced(join_ids) => {
                join_ids
                    .into_iter()
                    .flatten()
                    .for_each(|join_id| self.call(join_id, RaftGroupCommand::Synced, context));
            }
            DriverInput::Observed(HealthObservation { fitness, down }) => {
                self.fitness = fitness;
                for running in self.groups.values_mut() {
                    running.member.set_fitness(fitness);
                    running.member.set_down(&down);
                }
            }
            DriverInput::Vouch => {
                self.vouched = true;
                self.groups.values_mut().for_each(|running| running.member.vouch());
            }
            DriverInput::HandOver(waiter) => {
                self.handover_waiter = Some(waiter);
                self.groups.values_mut().for_each(|running| running.member.prepare_to_stop());
            }
            DriverInput::Stop => {}
        }
    }

    fn call(
        &mut self,
        join_id: GroupJoinId,
        call: RaftGroupCommand,
        context: &RaftDriverResources,
    ) {
        self.proposals_this_tick += usize::from(matches!(call, RaftGroupCommand::Propose(_)));
        if let Some(running) =
            self.touch(join_id.group).filter(|running| running.join_id == join_id)
        {
            running.call(call, &context.inbox);
        }
    }

    /// The group, if it is joined. It will be flushed at the end of the turn.
    fn touch(&mut self, group: GroupId) -> Option<&mut RunningMember> {
        let running = self.groups.get_mut(&group)?;
        if !std::mem::replace(&mut running.touched, true) {
            self.touched.push(group);
        }
        Some(running)
    }

    fn tick(&mut self, context: &RaftDriverResources) {
        let caching = self.groups.values().filter(|it| it.member.needs_memory()).count();
        let cache_bytes = (context.cache_bytes / caching.max(1)) as u64;
        // Members that are behind can copy a checkpoint instead, so the log gives up their entries first.
        let space = context.budget.space();
        let retained_bytes = match space.is_short_for(DiskUse::Bulk) {
            true => space.reserve_bytes / 4 / self.groups.len().max(1) as u64,
            false => u64::MAX,
        };
        for group in self.groups.keys().copied().collect::<Vec<_>>() {
            if let Some(running) = self.touch(group) {
                running.member.limit_memory(cache_bytes);
                running.member.limit_retention(retained_bytes);
                if context.disk.failure().is_set() {
                    running.member.abstain(true);
                }
                running.member.tick();
            }
        }
        let is_done = |_: &mut _| self.groups.values().all(|it| !it.member.is_handing_over());
        if let Some(waiter) = self.handover_waiter.take_if(is_done) {
            let _ = waiter.send(());
        }
        self.are_proposals_frequent =
            std::mem::take(&mut self.proposals_this_tick) >= FREQUENT_PROPOSALS_PER_TICK;
        self.overdraft_bytes = OVERDRAFT_BYTES_PER_TICK;
        self.ticks += 1;
        if self.ticks.is_multiple_of(CACHE_FLUSH_TICKS) {
            snapdex_runtime::memory::flush_thread_cache();
        }
        if self.ticks.is_multiple_of(WARNING_TICKS) {
            self.warn_about_silent_peers(context);
        }
    }

    /// Logs which silent peers keep groups from voting, so that an operator can act.
    fn warn_about_silent_peers(&self, context: &RaftDriverResources) {
        let mut groups_by_peer = std::collections::BTreeMap::<_, usize>::new();
        for peer in self.groups.values().flat_map(|running| running.member.awaited()) {
            *groups_by_peer.entry(context.network.name_of(peer)).or_default() += 1;
        }
        for (peer, groups) in groups_by_peer {
            tracing::warn!(
                "{groups} group(s) cannot vote here until {peer} says what it holds; \
                 start it, or vouch for the survivors if it is gone for good"
            );
        }
    }

    fn flush(&mut self, context: &RaftDriverResources) {
        let touched = std::mem::take(&mut self.touched);
        for &group in &touched {
            let Some(running) = self.groups.get_mut(&group) else { continue };
            running.touched = false;
            // The status is published first, so that a caller that the flush answers sees an
            // up-to-date status.
            running.publish_status(context.me);
            running.member.hold_proposals(!running.unsynced.has_fair_room_for(0));
            let effects = running.member.flush();
            for (to, envelope) in effects.messages {
                let begin = || PeerSendQueue { since: Instant::now(), envelopes: Vec::new() };
                self.outgoing.entry(to).or_insert_with(begin).envelopes.push((group, envelope));
            }
            if let Some(write) = effects.write {
                let bytes: usize =
                    write.entries.iter().map(|it| size_of_val(it) + it.data.len()).sum();
                running.unsynced.set(running.unsynced.bytes() + bytes);
                running.unsynced_writes.push_back(bytes);
                self.changes.push((group, LogChange::Write(write), Some(running.join_id)));
            }
            if let Some((successor, unfit_reason)) = effects.demotion {
                let why = match unfit_reason {
                    UnfitReason::CutOff => "is cut off from those it must serve",
                    UnfitReason::Degraded => "is slower, or reaches fewer nodes",
                };
                tracing::warn!(
                    "transferring leadership of group {group} to {}, because this process {why}: {:?}",
                    context.network.name_of(successor),
                    self.fitness
                );
            }
            if let Some(checkpoint_request) = effects.checkpoint_request {
                running.fetching = Some(start_import(running.join_id, checkpoint_request, context));
            }
        }
        self.write(context);
        self.send(context);
        while (self.overdraft_bytes > 0 || !context.deliveries.is_full())
            && let Some(group) = self.starved.pop_front()
        {
            self.groups.entry(group).and_modify(|running| running.is_starved = false);
            self.deliver(group);
        }
        touched.into_iter().for_each(|group| self.deliver(group));
        if context.disk.take_has_read() {
            self.lends_from = self.ticks + TICKS_AFTER_READ;
        }
    }

    /// Delivers one batch of the group's entries, if its caller has room.
    fn deliver(&mut self, group: GroupId) {
        let has_entries =
            |running: &RunningMember| !running.installing && running.member.has_committed();
        let Some(running) = self.groups.get_mut(&group).filter(|it| has_entries(it)) else {
            return;
        };
        let room = running.event_sender.room_for_entries();
        if room == Room::Unwanted {
            return;
        }
        if room == Room::OutOfMemory && self.overdraft_bytes == 0 {
            if !std::mem::replace(&mut running.is_starved, true) {
                self.starved.push_back(group);
            }
            return;
        }
        let bytes = running.event_sender.push(Event::Committed(running.member.take_committed()));
        if room == Room::OutOfMemory {
            self.overdraft_bytes = self.overdraft_bytes.saturating_sub(bytes);
        }
        if has_entries(running) {
            self.touch(group);
        }
    }

    fn write(&mut self, context: &RaftDriverResources) {
        if !self.changes.is_empty() {
            let _ = context.writer.send(std::mem::take(&mut self.changes));
        }
    }

    fn send(&mut self, context: &RaftDriverResources) {
        let now = Instant::now();
        let may_wait = |PeerSendQueue { since, envelopes }: &PeerSendQueue| {
            self.are_proposals_frequent
                && now < *since + MAX_HOLD
                && envelopes.iter().all(|(_, envelope)| envelope.is_commit_notice())
        };
        for (to, PeerSendQueue { envelopes, .. }) in self.outgoing.extract_if(|_, it| !may_wait(it))
        {
            if let Some(peer) = context.network.peer(to) {
                message_batch::send(&peer, context.me, envelopes);
            }
        }
        self.held_until = self.outgoing.values().map(|held| held.since + MAX_HOLD).min();
    }
}

fn start_import(
    join_id: GroupJoinId,
    CheckpointRequest { from, at_least, replaces }: CheckpointRequest,
    context: &RaftDriverResources,
) -> AbortHandle {
    let fetcher = context.fetcher.clone();
    let inbox = context.inbox.clone();
    let import = async move {
        match fetcher.fetch(from, join_id.group, at_least).await {
            Ok(files) if inbox.prepare_install(join_id, &files).await => {
                inbox.call(join_id, RaftGroupCommand::Fetched { files, replaces })
            }
            Ok(_) => inbox.call(join_id, RaftGroupCommand::Imported(None)),
            Err(error) => {
                tracing::warn!("group {} is behind, and will try again: {error}", join_id.group);
                inbox.call(join_id, RaftGroupCommand::Imported(None));
            }
        }
    };
    context.runtime.spawn(import).abort_handle()
}
