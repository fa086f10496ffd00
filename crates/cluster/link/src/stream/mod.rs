//! The stream of changes to one shard, and the task that sends it.
//!
//! ```text
//!   writers ──► ChangeQueue ── a batch at a time ──► SendWindow ◄──► the shard's leader
//! ```
//!
//! [`ChangeQueue`] and [`SendWindow`] decide what to send and what an acknowledgement means. They
//! have no I/O and no clock, so the simulation runs them too. This module adds the lock, the timers
//! and the network.
//!
//! Both are bounded, so a writer that is faster than the shard waits. Each shard has its own pair,
//! so a stuck shard delays only the writers that change it.

mod bulk_pacing;
mod disk_gate;
mod encoded_changes;
mod outage;
mod queue;
mod send_window;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, MutexGuard};
use snapdex_mvcc::{Change, Incarnation, Serial, ShardId, Writer};
use snapdex_protocol::latency::CommitStage;
use snapdex_protocol::map::ReplicaGroup;
use snapdex_protocol::to_node::{AppendBatch, AppendReply, CommitNotice, LogEntryId};
use snapdex_schema::{Error, ErrorKind, Result};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::bulk_pacing::BulkPacer;
use self::disk_gate::DiskGate;
pub use self::disk_gate::LastRoom;
pub use self::encoded_changes::{EncodedChanges, encode};
use self::outage::OutageDetector;
pub use self::queue::{ChangeQueue, FlushUrgency};
pub use self::send_window::{AckOutcome, SendWindow, SentBatch};
use crate::latch::CountdownLatch;
use crate::node_client::{LeaderClient, NodeClient, PROGRESS_TIMEOUT};

/// Changes that nobody waits for are held this long, so that a short transaction's changes are sent
/// together at its commit.
const LINGER: Duration = Duration::from_millis(20);
/// When a leader has acknowledged nothing new for this long, its followers are told of the last
/// committed entry.
const NOTIFY_DELAY: Duration = Duration::from_millis(50);

/// A writer counts as blocked when its shard has made no progress for this long. That leaves time
/// to give up a build before the writer fails, at [`PROGRESS_TIMEOUT`].
const BLOCKED_WRITER_DELAY: Duration = Duration::from_secs(6);

/// How often a waiting writer asks whether its shard is down. It waits this long even in an outage,
/// which may just have ended.
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// For so long, whoever waits for the replicas' reports has them fetched early.
const EAGER_POLLING: Duration = Duration::from_millis(200);

/// A queue is much shorter than the window, since a commit waits for all that is ahead of it.
const QUEUES_PER_WINDOW: usize = 4;

/// A stream remembers this many aborts for the replicas that have yet to apply them.
const MAX_UNAPPLIED_ABORTS: usize = 16;

const NOT_DURABLE: &str =
    "cannot make changes durable; run `snapdex status` to see which nodes are down";

/// The stream from this incarnation to one shard.
pub struct ChangeStream {
    shard: ShardId,
    /// The shard's name in errors.
    label: String,
    capacity_bytes: usize,
    queue: Mutex<ChangeQueue>,
    pacer: Mutex<BulkPacer>,
    /// Tells the sender that the next batch has become due sooner.
    wakeup: Notify,
    /// The last change that a search waits for, possibly at a follower.
    read_waits_for: watch::Sender<Serial>,
    /// What the replicas last said that they have.
    replicated: watch::Sender<ReplicationProgress>,
    state: watch::Sender<StreamState>,
    /// The callers that wait for a change to be durable. Several batches are in flight at once, so
    /// if all of them watched `state`, most wake-ups would be useless.
    waiters: Mutex<Waiters>,
    /// Tells the sender that no answer to what it has sent so far counts. Like `state`, it changes
    /// only under the lock of `waiters`.
    voided: watch::Sender<()>,
    advanced_at: Mutex<Instant>,
    /// When the leader last reported having applied more. One batch of a view's backfill can make so
    /// many documents that its answer takes minutes.
    applied_at: Mutex<Instant>,
    /// Whether a writer has waited for [`BLOCKED_WRITER_DELAY`] since this was last asked.
    has_blocked_writer: AtomicBool,
    outage: OutageDetector,
    pub disk_gate: DiskGate,
    /// What has left the queue, and is not durable yet.
    undurable_bytes: AtomicUsize,
    unapplied_aborts: Mutex<VecDeque<(Serial, Writer)>>,
}

/// How far a shard's replicas have applied this stream.
#[derive(Clone, Copy, Default)]
pub struct ReplicationProgress {
    /// Every replica has the changes up to here.
    pub everywhere: Serial,
    /// The leader has them up to here, if one answered.
    pub at_leader: Option<Serial>,
}

#[derive(Default)]
struct Waiters {
    waiting: Vec<(Serial, DurabilityWaiter)>,
    /// The last change of which a caller has been told that it is durable.
    relied_on: Serial,
}

enum DurabilityWaiter {
    /// A task, which looks at the state when it is woken.
    Task(oneshot::Sender<()>),
    /// This is counted down only if the change becomes durable.
    Latch(Arc<CountdownLatch>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StreamState {
    /// A majority has the changes up to here on disk.
    Durable(Serial),
    /// The generation is gone, so changes to it no longer matter.
    Dropped,
    /// A later incarnation has taken over.
    Fenced,
    /// The shard lacks changes that it was sent: its disks or the database's were reverted.
    /// Callers wait for the generation to be dropped.
    Lost,
}

impl ChangeStream {
    pub fn new(shard: ShardId, index_name: &str, capacity_bytes: usize) -> Self {
        ChangeStream {
            shard,
            label: format!("shard {} of index [{index_name}]", shard.number),
            capacity_bytes,
            queue: Mutex::new(ChangeQueue::new(capacity_bytes / QUEUES_PER_WINDOW)),
            pacer: Mutex::default(),
            wakeup: Notify::new(),
            read_waits_for: watch::Sender::default(),
            replicated: watch::Sender::default(),
            state: watch::Sender::new(StreamState::Durable(Serial(0))),
            waiters: Mutex::default(),
            voided: watch::Sender::default(),
            advanced_at: Mutex::new(Instant::now()),
            applied_at: Mutex::new(Instant::now()),
            has_blocked_writer: AtomicBool::new(false),
            outage: OutageDetector::default(),
            disk_gate: DiskGate::default(),
            undurable_bytes: AtomicUsize::new(0),
            unapplied_aborts: Mutex::default(),
        }
    }

    /// The same for an index whose analysers multiply its texts. A batch is acknowledged once it has
    /// been indexed, so its batches must be smaller, or a busy shard would seem to be down.
    pub fn with_text_growth(mut self, growth: usize) -> Self {
        const MIN_QUEUE_BYTES: usize = 16 << 10;
        const ORDINARY_GROWTH: usize = 8;
        let bytes = self.capacity_bytes / QUEUES_PER_WINDOW / growth.div_ceil(ORDINARY_GROWTH);
        *self.queue.get_mut() = ChangeQueue::new(bytes.max(MIN_QUEUE_BYTES));
        self
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// Waits until the shard's disks have room for a writer's new row, or fails if they have none.
    pub async fn admit_row(&self, is_bulk: bool) -> Result<()> {
        self.admit(is_bulk, || self.as_writer(self.room(is_bulk))).await
    }

    /// The same for a row whose refusal costs its index.
    pub async fn admit_costly_row(&self, is_bulk: bool) -> Result<()> {
        if self.disk_gate.is_open(is_bulk) {
            return Ok(());
        }
        Box::pin(async {
            tokio::select! {
                biased;
                () = self.ended() => Ok(()),
                outcome = self.disk_gate.admit_costly(is_bulk) => outcome.map_err(|it| self.no_room(&it)),
            }
        })
        .await
    }

    /// The wait for `room` in the queue is part of this, since a shard without disk space may never make any.
    async fn admit<F>(&self, is_bulk: bool, room: impl FnOnce() -> F) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        if self.disk_gate.is_open(is_bulk) && (!is_bulk || self.has_room(is_bulk)) {
            return Ok(());
        }
        let admitted = async {
            self.disk_gate.opened(is_bulk).await;
            room().await
        };
        // It is boxed so that the futures of the rows which need not wait stay small.
        Box::pin(async {
            tokio::select! {
                biased;
                () = self.ended() => Ok(()),
                outcome = admitted => outcome,
                refusal = self.disk_refusal(is_bulk, Instant::now()) => Err(refusal),
            }
        })
        .await
    }

    /// Waits until the shard must refuse rows for want of disk space, and returns the error for them.
    pub async fn disk_refusal(&self, is_bulk: bool, arrived: Instant) -> Error {
        self.no_room(&self.disk_gate.refusal(is_bulk, arrived).await)
    }

    fn no_room(&self, reason: &str) -> Error {
        ErrorKind::Overloaded.because(format!("{} {reason}", self.label))
    }

    async fn ended(&self) {
        let has_ended = |state: &StreamState| !matches!(state, StreamState::Durable(_));
        let _ = self.state.subscribe().wait_for(has_ended).await;
    }

    /// Queues a writer's change, once there is room. Returns its serial and its size in bytes.
    pub async fn send(&self, change: Change, is_bulk: bool) -> Result<(Serial, usize)> {
        if !self.has_room(is_bulk) {
            self.as_writer(self.room(is_bulk)).await?;
        }
        Ok(self.enqueue(is_bulk, |queue| queue.push(&change)))
    }

    /// Empties `run`, which is bulk work, into the queue once there is room.
    pub async fn send_encoded(&self, run: &mut EncodedChanges) -> Result<()> {
        self.admit(true, || self.room(true)).await?;
        if !self.has_room(true) {
            self.room(true).await?;
        }
        self.enqueue(true, |queue| queue.append(run));
        Ok(())
    }

    fn has_room(&self, is_bulk: bool) -> bool {
        let durable = match *self.state.borrow() {
            StreamState::Durable(durable) => durable,
            _ => Serial(u64::MAX),
        };
        self.has_room_at(durable, is_bulk)
    }

    fn has_room_at(&self, durable: Serial, is_bulk: bool) -> bool {
        let must_wait = is_bulk && durable < self.pacer.lock().awaited();
        let queue = self.queue.lock();
        let unwritten_bytes = (queue.size_bytes() + self.undurable_bytes.load(Relaxed)) as u64;
        !must_wait
            && queue.has_room()
            && (!is_bulk || unwritten_bytes < self.disk_gate.bulk_bytes())
    }

    async fn room(&self, is_bulk: bool) -> Result<()> {
        self.wait_until(Serial(0), |durable| self.has_room_at(durable, is_bulk)).await
    }

    fn enqueue(
        &self,
        is_bulk: bool,
        add: impl FnOnce(&mut ChangeQueue) -> Serial,
    ) -> (Serial, usize) {
        self.update_queue(|queue| {
            let before = queue.size_bytes();
            let (last, bytes) = (add(queue), queue.size_bytes() - before);
            if is_bulk {
                self.disk_gate.spend(bytes);
                if self.pacer.lock().add(last, bytes) {
                    queue.flush(last);
                }
            }
            (last, bytes)
        })
    }

    /// Notes that a writer which is not doing bulk work commits.
    pub fn record_short_commit(&self) {
        self.pacer.lock().record_short_commit();
    }

    /// Queues a change, even if the queue is full.
    pub fn push(&self, change: Change) -> Serial {
        self.update_queue(|queue| queue.push(&change))
    }

    /// Sends all that has been queued without waiting for [`LINGER`], and returns the last serial.
    pub fn flush_all(&self) -> Serial {
        let last = self.queue.lock().last();
        self.flush(last);
        last
    }

    /// Remembers the abort at `serial`, so that it can be announced to replicas that have no room to
    /// reach it.
    pub fn remember_abort(&self, serial: Serial, writer: Writer) {
        let mut aborts = self.unapplied_aborts.lock();
        aborts.push_front((serial, writer));
        aborts.truncate(MAX_UNAPPLIED_ABORTS);
    }

    /// The remembered aborts that some replica has yet to apply.
    pub fn unapplied_aborts(&self) -> Vec<(ShardId, Serial, Writer)> {
        let everywhere = self.replicated.borrow().everywhere;
        let mut aborts = self.unapplied_aborts.lock();
        aborts.retain(|&(serial, _)| serial > everywhere);
        aborts.iter().map(|&(serial, writer)| (self.shard, serial, writer)).collect()
    }

    /// Sends the changes up to `serial` without waiting for [`LINGER`].
    pub fn flush(&self, serial: Serial) {
        self.update_queue(|queue| queue.flush(serial));
    }

    /// Like [`flush`](Self::flush), and the followers are told as soon as the changes are durable.
    pub fn flush_for_read(&self, serial: Serial) {
        self.flush(serial);
        self.read_waits_for.send_if_modified(|read_waits_for| {
            std::mem::replace(read_waits_for, serial.max(*read_waits_for)) < serial
        });
    }

    fn update_queue<T>(&self, change: impl FnOnce(&mut ChangeQueue) -> T) -> T {
        let mut queue = self.queue.lock();
        let due = queue.due();
        let result = change(&mut queue);
        if queue.due() != due {
            self.wakeup.notify_one();
        }
        result
    }

    /// Waits until a majority of the shard's replicas has the changes up to `serial` on disk.
    pub async fn durable(&self, serial: Serial) -> Result<()> {
        self.wait_until(serial, |durable| durable >= serial).await
    }

    /// Waits until the shard's leader reports having applied the changes up to `serial`, or has reported
    /// no progress for a whole timeout since the caller `began` to wait.
    pub async fn applied_or_stalled(&self, serial: Serial, began: Instant, poll_wanted: &Notify) {
        while self.replicated.borrow().at_leader < Some(serial)
            && matches!(*self.state.borrow(), StreamState::Durable(_))
            && began.max(*self.applied_at.lock()).elapsed() < PROGRESS_TIMEOUT
        {
            // The link polls each second in any case, but a small build should not take so long.
            if began.elapsed() < EAGER_POLLING {
                poll_wanted.notify_one();
            }
            sleep(LINGER).await;
        }
    }

    /// Counts `latch` down when the changes up to `serial` are durable. That is at once if they are
    /// durable already or the generation was dropped. If the stream ends meanwhile, the latch is
    /// not counted down.
    pub fn count_down_when_durable(&self, serial: Serial, latch: &Arc<CountdownLatch>) {
        let mut waiters = self.waiters.lock();
        let now = *self.state.borrow();
        match now {
            StreamState::Durable(durable) if durable < serial => {
                waiters.waiting.push((serial, DurabilityWaiter::Latch(latch.clone())));
            }
            StreamState::Durable(_) | StreamState::Dropped => {
                waiters.relied_on = waiters.relied_on.max(serial);
                drop(waiters);
                latch.count_down();
            }
            StreamState::Fenced | StreamState::Lost => {}
        }
    }

    /// Takes no change for durable any more that nobody relies on yet, until the shard has answered a
    /// batch that is sent from now on. Returns the last change that somebody does rely on.
    pub fn void_acknowledgements(&self) -> Serial {
        let waiters = self.waiters.lock();
        self.state.send_modify(|state| {
            if let StreamState::Durable(durable) = state {
                *durable = waiters.relied_on.min(*durable);
            }
        });
        self.voided.send_replace(());
        waiters.relied_on
    }

    /// Waits until `is_done` holds. It is tested now, and after each advance that reaches `least`.
    async fn wait_until(&self, least: Serial, is_done: impl Fn(Serial) -> bool) -> Result<()> {
        let problem = loop {
            let woken = {
                // The state is read under this lock, so `advance` cannot miss the new waiter.
                let mut waiters = self.waiters.lock();
                let now = *self.state.borrow();
                match now {
                    StreamState::Durable(serial) if is_done(serial) => {
                        waiters.relied_on = waiters.relied_on.max(least);
                        return Ok(());
                    }
                    StreamState::Durable(_) | StreamState::Lost => {}
                    StreamState::Dropped => return Ok(()),
                    StreamState::Fenced => {
                        break "rejects this database process, because there is a new leader";
                    }
                }
                // Remove waiters that have given up, so that they do not pile up on a stuck shard.
                if waiters.waiting.len() == waiters.waiting.capacity() {
                    waiters.waiting.retain(
                        |(_, it)| !matches!(it, DurabilityWaiter::Task(task) if task.is_closed()),
                    );
                }
                let (waiter, woken) = oneshot::channel();
                waiters.waiting.push((least, DurabilityWaiter::Task(waiter)));
                woken
            };
            if !self.wait_while_advancing(woken).await {
                break NOT_DURABLE;
            }
        };
        Err(ErrorKind::Unavailable.because(format!("{} {problem}", self.label)))
    }

    /// Waits to be `woken`. Returns false if the shard has made no progress for a whole timeout.
    async fn wait_while_advancing(&self, mut woken: oneshot::Receiver<()>) -> bool {
        let mut deadline = Instant::now() + PROGRESS_TIMEOUT;
        while timeout_at(deadline, &mut woken).await.is_err() {
            let advanced_at = *self.advanced_at.lock();
            deadline = advanced_at.max(*self.applied_at.lock()) + PROGRESS_TIMEOUT;
            if deadline <= Instant::now() {
                return false;
            }
        }
        true
    }

    /// Runs a writer's wait for this stream, and notes if the shard makes no progress meanwhile.
    /// It fails if the shard is down.
    pub async fn as_writer(&self, wait: impl Future<Output = Result<()>>) -> Result<()> {
        let watch = async {
            let began = Instant::now();
            loop {
                sleep(OUTAGE_POLL_INTERVAL).await;
                let stalled = began.max(*self.advanced_at.lock()).elapsed();
                self.has_blocked_writer.fetch_or(stalled >= BLOCKED_WRITER_DELAY, Relaxed);
                if self.outage.refuses_writer() {
                    let reason = format!("{} is down, and {NOT_DURABLE}", self.label);
                    return Err(ErrorKind::Unavailable.because(reason));
                }
            }
        };
        tokio::select! {
            biased;
            outcome = wait => outcome,
            refusal = watch => refusal,
        }
    }

    /// Whether writers that wait for the shard are being refused.
    pub fn is_down(&self) -> bool {
        self.outage.is_outage() || self.disk_gate.refuses_all()
    }

    /// Whether a writer has been blocked since the last call.
    pub fn take_blocked_writer(&self) -> bool {
        self.has_blocked_writer.swap(false, Relaxed)
    }

    /// Records what the shard's replicas have reported. Call it about once per second.
    pub fn record_replication(&self, replicated: ReplicationProgress) {
        let before = self.replicated.send_replace(replicated);
        if before.at_leader.is_some() && replicated.at_leader > before.at_leader {
            *self.applied_at.lock() = Instant::now();
        }
    }

    /// Whether the stream has ended because the shard lacks changes that cannot be sent again.
    pub fn is_lost(&self) -> bool {
        *self.state.borrow() == StreamState::Lost
    }

    /// Ends the stream because its generation is being dropped.
    pub fn close_dropped(&self) {
        self.close(StreamState::Dropped);
    }

    /// Ends the stream because its incarnation is over.
    pub fn close_fenced(&self) {
        self.close(StreamState::Fenced);
    }

    fn close(&self, end: StreamState) {
        self.advance(self.waiters.lock(), end);
        self.queue.lock().close();
    }

    /// Moves to `next`, unless the stream has ended. A lost one can still be dropped or fenced. Only
    /// progress restarts a waiter's timeout.
    fn advance(&self, mut waiters: MutexGuard<Waiters>, next: StreamState) {
        let has_moved = self.state.send_if_modified(|state| {
            let moves = match state {
                StreamState::Durable(_) => *state != next,
                StreamState::Lost => matches!(next, StreamState::Dropped | StreamState::Fenced),
                StreamState::Dropped | StreamState::Fenced => false,
            };
            if moves {
                *state = next;
            }
            moves
        });
        if has_moved {
            *self.advanced_at.lock() = Instant::now();
            let is_due =
                |least: Serial| !matches!(next, StreamState::Durable(serial) if serial < least);
            let due: Vec<_> = waiters.waiting.extract_if(.., |(least, _)| is_due(*least)).collect();
            // A task looks at the state again, but a latch does not.
            let latches = due.iter().filter(|(_, it)| matches!(it, DurabilityWaiter::Latch(_)));
            waiters.relied_on = latches.map(|(least, _)| *least).fold(waiters.relied_on, Ord::max);
            drop(waiters);
            for (_, waiter) in due {
                match (waiter, next) {
                    (DurabilityWaiter::Task(task), _) => _ = task.send(()),
                    (DurabilityWaiter::Latch(latch), StreamState::Durable(_)) => latch.count_down(),
                    // The caller that closes a stream may hold locks that the latch's action needs.
                    (
                        DurabilityWaiter::Latch(_),
                        StreamState::Dropped | StreamState::Fenced | StreamState::Lost,
                    ) => {}
                }
            }
        }
    }

    /// Sends the queue to the shard until the stream ends.
    pub async fn run<F: Future<Output = ()>>(
        &self,
        incarnation: Incarnation,
        nodes: &NodeClient,
        before_refusing_writers: impl Fn() -> F,
    ) {
        let outages = self.outage.run(
            || nodes.reaches_majority(ReplicaGroup::Shard(self.shard)),
            before_refusing_writers,
        );
        tokio::select! {
            end = self.deliver(incarnation, nodes) => self.close(end),
            never = outages => never,
            () = self.ended() => {}
        }
    }

    async fn deliver(&self, incarnation: Incarnation, nodes: &NodeClient) -> StreamState {
        let layout = nodes.layout(self.shard.generation).await;
        if usize::from(self.shard.number) >= layout.shards.len() {
            return StreamState::Lost;
        }
        let leader = &LeaderClient::of(ReplicaGroup::Shard(self.shard));
        // A lone replica has every change as soon as it is durable.
        let retained_bytes = |replicas| if replicas > 0 { self.capacity_bytes } else { 0 };
        let mut window = SendWindow::new(incarnation, self.capacity_bytes)
            .retaining(retained_bytes(layout.definition.replicas));
        let mut replicated = self.replicated.subscribe();
        let mut durable_at_last_report = Serial(0);
        let mut calls = FuturesUnordered::new();
        // The first batch does not wait for a write. It tells the replicas that no more will come
        // from earlier incarnations, so one that still lacks some of that finds out.
        tokio::select! {
            () = self.wait_for_queue(|due| due != FlushUrgency::Never) => {}
            _ = replicated.wait_for(|replicated| replicated.at_leader.is_some()) => {}
        }
        let mut unannounced = None;
        let mut notify_timer = Box::pin(sleep(NOTIFY_DELAY));
        let mut read_waits_for = self.read_waits_for.subscribe();
        let mut announced = Serial(0);
        let mut voided = self.voided.subscribe();
        let mut next_changes = Box::pin(self.next_changes());
        loop {
            if let Some(logged) = unannounced.take_if(|_| *read_waits_for.borrow() > announced) {
                self.notify_replicas(logged, nodes);
                announced = window.durable();
            }
            while let Some((batch, sent)) = window.send() {
                let append = AppendBatch { shard: self.shard, batch };
                let call = async move {
                    let began = Instant::now();
                    let reply = leader.call(nodes, &append).await;
                    self.pacer.lock().record_round_trip(began.elapsed());
                    (sent, reply)
                };
                calls.push(CommitStage::ShardsAppend.time(call));
            }
            if !calls.is_empty() {
                self.outage.record_sent();
            }
            let (sent, AppendReply { applied, logged, is_busy }) = tokio::select! {
                biased;
                Ok(()) = voided.changed() => {
                    calls.clear();
                    window.rewind();
                    window.probe();
                    continue;
                }
                Some(answered) = calls.next() => answered,
                changes = &mut next_changes, if window.has_room() => {
                    window.add(changes);
                    self.undurable_bytes.store(window.undurable_bytes(), Relaxed);
                    next_changes.set(self.next_changes());
                    continue;
                }
                Ok(()) = read_waits_for.changed() => continue,
                Ok(()) = replicated.changed() => {
                    let ReplicationProgress { everywhere, at_leader } = *replicated.borrow();
                    // The index may have been given more replicas.
                    if let Some(layout) = nodes.map.get().routings.get(&self.shard.generation) {
                        window = window.retaining(retained_bytes(layout.definition.replicas));
                    }
                    window.release(everywhere);
                    // The leader reports less than was durable, so the shard may have lost changes.
                    // Searches would wait for them, so we must not wait for the next write to find
                    // out. Only the answer to a batch is conclusive.
                    if at_leader.is_some_and(|serial| serial < durable_at_last_report) {
                        window.probe();
                    }
                    durable_at_last_report = window.durable();
                    continue;
                }
                () = &mut notify_timer, if unannounced.is_some() => {
                    unannounced.take().inspect(|&logged| self.notify_replicas(logged, nodes));
                    continue;
                }
            };
            self.outage.record_answer();
            nodes.is_busy.store(is_busy, Relaxed);
            unannounced = unannounced.max(Some(logged));
            notify_timer.as_mut().reset(Instant::now() + NOTIFY_DELAY);
            match window.answered(sent, applied) {
                AckOutcome::Durable => {}
                AckOutcome::Gap => {
                    calls.clear();
                    window.rewind();
                }
                AckOutcome::Fenced => return StreamState::Fenced,
                AckOutcome::Lost => {
                    tracing::error!("{} answered {applied:?} to {sent:?}", self.label);
                    return StreamState::Lost;
                }
            }
            self.undurable_bytes.store(window.undurable_bytes(), Relaxed);
            let waiters = self.waiters.lock();
            if !voided.borrow().has_changed() {
                self.advance(waiters, StreamState::Durable(window.durable()));
            }
        }
    }

    fn notify_replicas(&self, logged: LogEntryId, nodes: &NodeClient) {
        let map = nodes.map.get();
        let shard = self.shard;
        let layout = map.routings.get(&shard.generation);
        let replicas = layout.and_then(|layout| layout.shards.get(usize::from(shard.number)));
        for peer in replicas.into_iter().flatten().filter_map(|&node| nodes.network.peer(node)) {
            peer.send(&CommitNotice { shard, logged });
        }
    }

    /// Waits until a batch is due, and takes it off the queue.
    async fn next_changes(&self) -> EncodedChanges {
        self.wait_for_queue(|due| due != FlushUrgency::Never).await;
        let _ = timeout(LINGER, self.wait_for_queue(|due| due == FlushUrgency::Now)).await;
        self.queue.lock().take()
    }

    async fn wait_for_queue(&self, holds: impl Fn(FlushUrgency) -> bool) {
        while !holds(self.queue.lock().due()) {
            self.wakeup.notified().await;
        }
    }
}

#[cfg(test)]
mod tests;
