//! The task that owns one replica.
//!
//! It gives the replica its two inputs, the shard's Raft log and the feed. It runs the replica's
//! disk work on other threads, and publishes each new state for searches to read without a lock. It
//! takes all that is queued of both inputs in one *turn*, and then [lingers](super::input_batching).

pub mod disk_room;
mod memory_room;
pub mod repair;

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use rand::seq::IteratorRandom;
use snapdex_consensus::{Entry, Event, Events, Group};
use snapdex_disk::DiskMonitor;
use snapdex_index::{CleanupMode, FinishedJob, IndexError, LongStepRunner, Replica};
use snapdex_mvcc::{ChangeBatch, FeedBatch, FeedCursor, Position, Serial, ShardId, Writer};
use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::status::{CleanupStatus, DiskState, LackOfRoom};
use snapdex_protocol::to_database::FeedReply;
use snapdex_protocol::to_node::Backlog;
use snapdex_schema::Mapping;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinError, JoinSet, block_in_place, yield_now};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::disk_room::ReplicaRoom;
use self::repair::RepairBackoff;
use super::feed::{EmptyFeedRange, FeedInbox, OwnFeedReads};
use super::feed_silence::FeedSilence;
use super::idle_checkpoints::IdleCheckpoints;
use super::input_batching::{LatestSearchedPosition, LingerTimer, ReplicaWaker};
use super::jobs::{Hurry, JobPools};
use super::published_state::{CleanupPhase, PublishedReplicaState};
use super::replica_handle::{ForecastRequest, ReplicaHandle};
use super::tail_budget::TailMemoryBudget;
use crate::database::DatabaseClient;
use crate::metrics::Stopwatch;

/// This bounds how much log and feed a restart replays, and so how much of each must be kept.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
/// A turn ends with the entries that bring it to this size. It does not linger then, because more
/// may be waiting.
const TURN_BYTES: usize = 256 << 10;

/// A replica's own read of the feed: where it read from, and the reply.
type FeedRead = BoxFuture<'static, (FeedCursor, FeedReply)>;

/// One input of a turn.
enum ReplicaInput {
    Log(Option<Event>),
    Feed(Option<FeedBatch>),
}

/// The parts of its node that a replica uses.
pub struct ReplicaDependencies {
    pub me: MemberId,
    /// Says which other nodes hold the shard.
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub database: DatabaseClient,
    pub disk: DiskMonitor,
    pub room: ReplicaRoom,
    pub job_pools: JobPools,
    pub tails: TailMemoryBudget,
    pub idle_checkpoints: IdleCheckpoints,
    pub feed_time: Stopwatch,
    pub feed_reads: OwnFeedReads,
    pub cleanup: watch::Receiver<CleanupStatus>,
    pub searched: Arc<LatestSearchedPosition>,
}

/// Identifies a replica, and says how to open its files.
pub struct ReplicaConfig {
    pub shard: ShardId,
    pub dir: PathBuf,
    pub mapping: Arc<Mapping>,
}

/// Owns one replica, and applies its Raft log and the feed to it. The rest of the node uses the
/// replica through a [`ReplicaHandle`].
pub struct ReplicaDriver {
    node: ReplicaDependencies,
    config: ReplicaConfig,
    replica: Replica,
    group: Group,
    waker: ReplicaWaker,
    /// What is wrong with its files, from when that is found until they have been replaced.
    damage: Option<String>,
    repair_backoff: RepairBackoff,
    /// How far the database said that it has trimmed the feed, when it last refused to give it.
    feed_trimmed: Position,
    /// Whether its last attempt to copy a peer for that reason went to the leader.
    has_asked_leader: bool,
    feed_silence: FeedSilence,
    /// An operator's request for a full cleanup, once the replica has reached this position.
    cleanup_wanted: watch::Sender<Option<Position>>,
    cleanup_phase: CleanupPhase,
    aborted: watch::Receiver<Vec<(Serial, Writer)>>,
    forecasts: mpsc::Receiver<ForecastRequest>,
    jobs: JoinSet<Result<FinishedJob>>,
    /// It is held while the replica is behind with its merges.
    merge_hurry: Option<Hurry>,
    run_long: LongStepRunner,
    published: watch::Sender<PublishedReplicaState>,
}

impl ReplicaDriver {
    /// Makes the driver of an open replica, and the handle on it.
    pub fn new(
        node: ReplicaDependencies,
        config: ReplicaConfig,
        replica: Replica,
        group: Group,
        empty_range: EmptyFeedRange,
    ) -> (ReplicaDriver, ReplicaHandle) {
        let cleanup_phase = CleanupPhase::None;
        let state = PublishedReplicaState::of(
            &replica,
            replica.checkpoint().position,
            cleanup_phase,
            Position(0),
        );
        let published = watch::Sender::new(state);
        let waker = ReplicaWaker::new(node.searched.clone());
        let (forecast_requests, forecasts) = mpsc::channel(1);
        let handle = ReplicaHandle::new(
            config.shard,
            group.clone(),
            published.subscribe(),
            empty_range,
            waker.clone(),
            forecast_requests,
        );
        let driver = ReplicaDriver {
            node,
            config,
            replica,
            group,
            waker,
            damage: None,
            repair_backoff: RepairBackoff::default(),
            feed_trimmed: Position(0),
            has_asked_leader: false,
            feed_silence: FeedSilence::begin(),
            cleanup_wanted: handle.cleanup_wanted.clone(),
            cleanup_phase,
            aborted: handle.aborted.subscribe(),
            forecasts,
            jobs: JoinSet::new(),
            merge_hurry: None,
            // The thread's other replicas must not wait for a long step.
            run_long: Arc::new(|step| block_in_place(step)),
            published,
        };
        (driver, handle)
    }

    /// Runs until `stop`, and returns once nothing more will be written to the replica's folder.
    pub async fn run(
        mut self,
        mut events: Events,
        mut inbox: FeedInbox,
        stop: CancellationToken,
    ) -> Result<()> {
        let result = stop.run_until_cancelled(self.drive(&mut events, &mut inbox)).await;
        while self.jobs.join_next().await.is_some() {}
        result.unwrap_or(Ok(()))
    }

    async fn drive(&mut self, events: &mut Events, inbox: &mut FeedInbox) -> Result<()> {
        let mut reading = None;
        // Replicas that start together should not all checkpoint together.
        let first = Instant::now() + CHECKPOINT_INTERVAL.mul_f64(rand::random());
        let mut checkpoints = interval_at(first, CHECKPOINT_INTERVAL);
        checkpoints.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut cleanup_wanted = self.cleanup_wanted.subscribe();
        cleanup_wanted.mark_changed();
        let mut disk = self.node.disk.subscribe();
        let mut scrubbing = self.scrub();
        disk.mark_changed();
        let mut empty_range = inbox.empty_range.clone();
        let mut linger = LingerTimer::new(self.waker.clone());
        let mut subscription = inbox.empty_range.clone();
        let mut knows_full = self.follow_memory();
        loop {
            // A repair or a peer's checkpoint may have replaced the replica.
            self.replica.set_long_step_runner(self.run_long.clone());
            if subscription.take_change() {
                self.feed_silence = FeedSilence::begin();
            }
            let waits_for_feed = self.waits_for_feed();
            let received = self.replica.cursor();
            let (is_reading, is_awaited) = (reading.is_some(), cleanup_wanted.borrow().is_some());
            let takes_feed = self.replica.takes_feed();
            let takes_entries = self.replica.takes_entries();
            let takes_log = takes_entries && !waits_for_feed;
            let assembles = self.replica.is_assembling() && !self.replica.is_backlogged();
            let memory_changed = self.memory_changed(!takes_entries && !assembles, knows_full);
            let takes_log = takes_log && self.node.room.lacks != Some(LackOfRoom::Rows);
            let assembles = assembles && self.has_room_to_assemble();
            let input = async {
                linger.over(|| !inbox.is_empty()).await;
                if !takes_feed {
                    let log = next_input(takes_log.then_some(&mut *events), None, received);
                    return inbox.discard_during(log).await;
                }
                let inbox = (!is_reading).then_some(&mut *inbox);
                next_input(takes_log.then_some(&mut *events), inbox, received).await
            };
            tokio::select! {
                first = input => {
                    let inbox = (!is_reading).then_some(&mut *inbox);
                    if !self.turn(first, events, inbox, &mut linger).await? {
                        reading = Some(self.read_feed(Duration::ZERO));
                    }
                }
                Some((after, reply)) = OptionFuture::from(reading.as_mut()), if takes_feed => {
                    let is_taken = self.take_reply(after, reply, events).await?;
                    reading = (!is_taken).then(|| self.read_feed(RETRY_PAUSE));
                }
                Some(done) = self.jobs.join_next() => self.finish(done)?,
                () = yield_now(), if assembles => {
                    self.replica.set_tail_bytes(self.tail_bytes());
                    self.replica.continue_assembly();
                }
                _ = checkpoints.tick() => {
                    self.pass(&mut empty_range);
                    if self.node.idle_checkpoints.skips(self.replica.idle_positions()) {
                        self.replica.forget_symbol_tables();
                    } else {
                        self.start_checkpoint();
                        self.start_merge();
                    }
                }
                Some(request) = self.forecasts.recv() => {
                    self.pass(&mut empty_range);
                    drop(request.send((self.replica.log_index(), self.replica.forecast())));
                }
                _ = disk.changed() => {}
                () = sleep(disk_room::CHECK_INTERVAL), if self.node.room.needs_watching() => {}
                Ok(()) = self.aborted.changed() => {
                    for &(serial, writer) in self.aborted.borrow().iter() {
                        self.replica.abort_early(writer, serial);
                    }
                }
                found = &mut scrubbing => {
                    self.note_scrubbed(found);
                    scrubbing = self.scrub();
                }
                () = memory_changed => {}
                _ = cleanup_wanted.changed() => {}
                () = empty_range.changed(), if is_awaited => {}
                () = subscription.changed(), if waits_for_feed => {
                    self.feed_silence = FeedSilence::begin();
                }
            }
            if !self.is_intact() {
                self.replica.stop_sharing_memory();
                self.merge_hurry = None;
                inbox.discard_during(self.repair(events)).await?;
                reading = Some(self.read_feed(Duration::ZERO));
            }
            knows_full = self.follow_memory();
            self.follow_disk();
            self.start_wanted_cleanup(&mut empty_range);
            self.advance_cleanup_phase();
            if self.replica.seal_is_due() {
                self.start_checkpoint();
            }
            self.publish();
        }
    }

    /// Applies `first` and all the input that is queued behind it. Returns false if the replica has
    /// missed part of the feed, and must now read the feed by itself.
    async fn turn(
        &mut self,
        first: ReplicaInput,
        events: &mut Events,
        mut inbox: Option<&mut FeedInbox>,
        linger: &mut LingerTimer,
    ) -> Result<bool> {
        linger.begin();
        self.replica.set_tail_bytes(self.tail_bytes());
        let mut next = Some(first).filter(|_| self.is_intact());
        let mut bytes = 0;
        while let Some(input) = next {
            match input {
                ReplicaInput::Log(Some(Event::Committed(entries))) => bytes += self.apply(entries),
                ReplicaInput::Log(event) => self.take(event).await?,
                ReplicaInput::Feed(Some(batch)) if self.feed(&batch) => {}
                ReplicaInput::Feed(_) => return Ok(false),
            }
            if bytes >= TURN_BYTES {
                self.waker.wake();
            }
            let takes_log = bytes < TURN_BYTES && self.replica.takes_entries();
            let events = takes_log.then_some(&mut *events);
            let received = self.replica.cursor();
            let inbox = inbox.as_deref_mut().filter(|_| self.replica.takes_feed());
            next = next_input(events, inbox, received).now_or_never();
        }
        Ok(true)
    }

    /// Whether the replica should apply no more of its log until it hears from the feed. It goes on
    /// while a commit that it has heard of waits for its changes.
    fn waits_for_feed(&self) -> bool {
        self.feed_silence.has_filled(self.node.tails.bytes())
            && self.replica.state().position() == self.replica.received()
    }

    /// Acts on what the replica has read by itself from `after`. Returns false if it must read again.
    async fn take_reply(
        &mut self,
        after: FeedCursor,
        reply: FeedReply,
        events: &mut Events,
    ) -> Result<bool> {
        Ok(match reply {
            FeedReply::Batch(batch) => self.is_intact() && self.feed(&batch),
            FeedReply::Trimmed(trimmed) => {
                self.feed_trimmed = trimmed.position;
                self.publish();
                self.replica.stop_sharing_memory();
                self.copy_from_peer(trimmed.position, events).await?;
                self.replica.received() >= trimmed.position
            }
            FeedReply::Diverged(_) if self.replica.cursor() == after => {
                self.replica.fail_as_diverged();
                false
            }
            // The verdict is about a state that has been replaced since.
            FeedReply::Diverged(_) => false,
        })
    }

    /// Returns whether the replica accepted the batch.
    fn feed(&mut self, batch: &FeedBatch) -> bool {
        self.node.feed_time.time(|| self.replica.feed(batch)).is_ok()
    }

    /// Applies committed entries, and returns their total size.
    ///
    /// An entry that cannot be decoded is logged and skipped. Every replica skips the same entry,
    /// and the stream's serial does not advance. So its changes are never acknowledged to the link,
    /// and no commit that needs them becomes visible without them.
    fn apply(&mut self, entries: Vec<Entry>) -> usize {
        for entry in &entries {
            let batch = decode_batch(entry).unwrap_or_else(|error| {
                tracing::error!("shard {} skips a committed entry: {error:#}", self.config.shard);
                None
            });
            self.replica.apply(entry.index, batch);
        }
        let bytes = entries.iter().map(|entry| entry.data.len()).sum();
        self.feed_silence.count_applied(bytes);
        bytes
    }

    fn publish(&self) {
        let durable_position = self.published.borrow().durable_position;
        self.publish_at(durable_position);
    }

    fn publish_at(&self, durable_position: Position) {
        let mut state = PublishedReplicaState::of(
            &self.replica,
            durable_position,
            self.cleanup_phase,
            self.feed_trimmed,
        );
        state.waits_for_feed = self.waits_for_feed();
        state.lacks_room = self.node.room.lacks;
        if !self.jobs.is_empty() {
            state.backlog =
                if self.merge_hurry.is_some() { Backlog::Excess } else { Backlog::Ordinary };
        }
        self.published.send_replace(state);
    }

    /// Advances the replica over the range of the feed that has nothing for it, if it has reached
    /// that range.
    fn pass(&mut self, empty_range: &mut EmptyFeedRange) {
        let _ = self.replica.feed(&empty_range.range());
    }

    /// Starts an operator's cleanup once the replica has reached its position. The state is
    /// published before `cleanup_wanted` is cleared. Otherwise `ReplicaHandle::clean_up` could see
    /// no request and no cleanup in progress, and report that it is done.
    fn start_wanted_cleanup(&mut self, empty_range: &mut EmptyFeedRange) {
        let Some(through) = *self.cleanup_wanted.borrow() else { return };
        self.pass(empty_range);
        if through <= self.replica.state().position() {
            self.replica.request_cleanup();
            self.cleanup_phase = CleanupPhase::Removing;
            self.start_merge();
            self.publish();
            self.cleanup_wanted.send_if_modified(|now| now.take_if(|at| *at == through).is_some());
        }
    }

    fn advance_cleanup_phase(&mut self) {
        if self.cleanup_phase == CleanupPhase::Removing
            && self.jobs.is_empty()
            && !self.replica.is_cleaning()
        {
            self.start_checkpoint();
            self.cleanup_phase = CleanupPhase::Saving;
        }
        if self.cleanup_phase == CleanupPhase::Saving && self.jobs.is_empty() {
            self.cleanup_phase = CleanupPhase::None;
        }
    }

    async fn take(&mut self, event: Option<Event>) -> Result<()> {
        match event.context("its Raft group has stopped")? {
            _ if !self.is_intact() => {}
            Event::Committed(entries) => _ = self.apply(entries),
            Event::Export(export) => {
                let checkpoint = self.replica.checkpoint();
                // An empty checkpoint is not offered, because it would replace the peer's data with
                // nothing.
                if checkpoint.log_index > 0 {
                    block_in_place(|| export.provide(checkpoint.log_index, &checkpoint.files));
                }
            }
            Event::Import(import) => {
                let is_past_it =
                    !import.replaces && import.index <= self.replica.last_taken_index();
                if is_past_it || self.install(&import.dir).await? {
                    import.done();
                }
            }
        }
        Ok(())
    }

    /// Tries to replace the replica with a peer's, because the feed up to `trimmed` is gone.
    ///
    /// The group's events are taken meanwhile: commits wait for them if this replica leads, and so
    /// does the peer if it is trying to copy this one.
    async fn copy_from_peer(&mut self, trimmed: Position, events: &mut Events) -> Result<()> {
        let Some(any_peer) = self.any_peer() else { return Ok(()) };
        let shard = self.config.shard;
        let group = self.group.clone();
        tracing::warn!("shard {shard} needs feed that is no longer kept, so it copies a peer");
        // A follower's checkpoint may be from before the leader's log begins, and a second copy would
        // follow. But the leader may lack the feed too, so every other attempt asks any peer.
        self.has_asked_leader = !self.has_asked_leader;
        let (me, asks_leader) = (self.node.me, self.has_asked_leader);
        let mut fetching = pin!(async {
            let leader = OptionFuture::from(asks_leader.then(|| await_leader(&group))).await;
            group.fetch(leader.flatten().filter(|&leader| leader != me).unwrap_or(any_peer)).await
        });
        while self.replica.received() < trimmed && self.is_intact() {
            tokio::select! {
                fetched = &mut fetching => {
                    if let Ok(fetched) = fetched && self.install(&fetched.dir).await? {
                        events.restart_after(fetched.origin.clone());
                    }
                    break;
                }
                event = events.next(), if self.replica.takes_entries() => self.take(event).await?,
                () = yield_now(), if self.replica.is_assembling() && !self.replica.is_backlogged() => {
                    self.replica.continue_assembly();
                }
            }
            self.publish();
        }
        Ok(())
    }

    /// One of the other nodes that hold the shard, at random.
    fn any_peer(&self) -> Option<MemberId> {
        let map = self.node.map.borrow();
        let replica_nodes =
            map.replica_nodes(ReplicaGroup::Shard(self.config.shard)).iter().copied();
        replica_nodes.filter(|&replica_node| replica_node != self.node.me).choose(&mut rand::rng())
    }

    /// Installs a peer's checkpoint, unless it turns out to be damaged.
    async fn install(&mut self, fetched: &Path) -> Result<bool> {
        self.replica.stop_sharing_memory();
        while let Some(done) = self.jobs.join_next().await {
            self.apply_job_result(done)?;
        }
        self.merge_hurry = None;
        let shard = self.config.shard;
        let mapping = self.config.mapping.clone();
        match block_in_place(|| Replica::install(&self.config.dir, fetched, shard, mapping)) {
            Ok(replica) => self.replica = replica,
            Err(error @ IndexError::Damaged { .. }) => {
                tracing::warn!("shard {shard} cannot use a peer's checkpoint: {error}");
                return Ok(false);
            }
            Err(error) => return Err(error.into()),
        }
        tracing::info!("shard {shard} has installed a peer's checkpoint");
        self.note_checkpoint();
        Ok(true)
    }

    /// Reads the feed for this replica alone, after a pause.
    fn read_feed(&self, pause: Duration) -> FeedRead {
        let database = self.node.database.clone();
        let received = self.replica.cursor();
        let shard = self.config.shard;
        let reads = self.node.feed_reads.clone();
        Box::pin(async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            (received, reads.read(database, received, shard).await)
        })
    }

    /// Cleanups are merges too.
    fn start_merge(&mut self) {
        self.apply_setting();
        self.replica.set_room(self.merge_room());
        self.replica.limit_segment_docs(self.node.job_pools.max_merge_docs);
        while self.may_write()
            && let Some(job) = self.replica.start_merge()
        {
            let segments = self.node.tails.memory.segments.clone();
            self.jobs.spawn(self.node.job_pools.clone().merge(job, segments));
        }
        let is_behind = self.replica.is_behind_with_merges();
        self.merge_hurry = is_behind.then(|| self.node.job_pools.merges.hurry());
    }

    fn apply_setting(&mut self) {
        let automatic = self.node.cleanup.borrow().automatic;
        self.replica.set_cleanup(if automatic { CleanupMode::Automatic } else { CleanupMode::Off });
    }

    fn may_write(&mut self) -> bool {
        self.node.disk.state() != DiskState::Failed && self.is_intact()
    }

    /// Applies a finished job, unless the replica is damaged.
    fn apply_job_result(&mut self, done: Result<Result<FinishedJob>, JoinError>) -> Result<()> {
        if self.is_intact() {
            let done = done??;
            block_in_place(|| self.replica.finish(done)).unwrap_or_else(|e| self.note_failure(e));
        }
        Ok(())
    }

    fn finish(&mut self, done: Result<Result<FinishedJob>, JoinError>) -> Result<()> {
        self.apply_job_result(done)?;
        // The next merge comes first, so that no published state looks as if there were none.
        self.start_merge();
        self.note_checkpoint();
        Ok(())
    }

    fn note_checkpoint(&mut self) {
        let checkpoint = self.replica.checkpoint();
        self.group.checkpointed(checkpoint.log_index);
        self.publish_at(checkpoint.position);
    }
}

/// The group's leader, unless there is none for a while. A new member hears of it once it has been added.
async fn await_leader(group: &Group) -> Option<MemberId> {
    let mut status = group.status();
    timeout(LEADER_TIMEOUT, status.wait_for(|status| status.leader.is_some()))
        .await
        .ok()?
        .ok()?
        .leader
}

/// The batch in a log entry. Raft's own entries, such as a new leader's first, are empty and have none.
fn decode_batch(entry: &Entry) -> Result<Option<ChangeBatch>> {
    if entry.data.is_empty() {
        return Ok(None);
    }
    postcard::from_bytes(&entry.data).map(Some).with_context(|| {
        format!(
            "entry {} is not a batch of changes; check that all run the same release",
            entry.index
        )
    })
}

/// The next of either input. The log goes first, since commits wait for their changes.
async fn next_input(
    events: Option<&mut Events>,
    inbox: Option<&mut FeedInbox>,
    received: FeedCursor,
) -> ReplicaInput {
    let batch = inbox.map(|inbox| inbox.next(received));
    tokio::select! {
        biased;
        Some(event) = OptionFuture::from(events.map(Events::next)) => ReplicaInput::Log(event),
        Some(batch) = OptionFuture::from(batch) => ReplicaInput::Feed(batch),
        else => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests;
