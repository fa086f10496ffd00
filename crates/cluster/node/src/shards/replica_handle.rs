//! A replica, as the rest of the node sees it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use snapdex_consensus::{Challenge, Entry, Group};
use snapdex_index::{CatchUpError, CatchUpForecast, ReplicaState};
use snapdex_mvcc::{LostCommits, Position, Serial, ShardId, Snapshot, Writer};
use snapdex_protocol::latency::CommitStage;
use snapdex_protocol::maintenance::CleanupProgress;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::status::ReplicaReport;
use snapdex_protocol::to_database::FeedReply;
use snapdex_protocol::to_node::{AppliedSerial, Backlog, LogEntryId, NotLeader};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::acknowledgement::Acknowledger;
use super::feed::EmptyFeedRange;
use super::input_batching::ReplicaWaker;
use super::published_state::{CleanupPhase, PublishedReplicaState};
use crate::database::DatabaseClient;
use crate::raft_group_helpers::{self, Standing};
use crate::witness::{Testimony, Voiding};

/// Asks the driver for the last entry that the replica has applied, and for a forecast from there.
pub type ForecastRequest = oneshot::Sender<(u64, CatchUpForecast)>;

/// A handle on an open replica.
pub struct ReplicaHandle {
    pub shard: ShardId,
    group: Group,
    published: watch::Receiver<PublishedReplicaState>,
    empty_range: EmptyFeedRange,
    waker: ReplicaWaker,
    acknowledger: Acknowledger,
    forecasts: mpsc::Sender<ForecastRequest>,
    voiding: Voiding,
    has_attested: AtomicBool,
    /// The last position that a search waited for until it timed out.
    missed: AtomicU64,
    pub(super) cleanup_wanted: watch::Sender<Option<Position>>,
    /// Writers whose aborts the link has announced ahead of the stream.
    pub(super) aborted: watch::Sender<Vec<(Serial, Writer)>>,
    /// Has the replica deleted, to [start over](super::starting_over).
    pub(super) start_over: Notify,
}

impl ReplicaHandle {
    pub(super) fn new(
        shard: ShardId,
        group: Group,
        published: watch::Receiver<PublishedReplicaState>,
        empty_range: EmptyFeedRange,
        waker: ReplicaWaker,
        forecasts: mpsc::Sender<ForecastRequest>,
    ) -> Self {
        ReplicaHandle {
            shard,
            acknowledger: Acknowledger::new(group.clone(), published.clone(), waker.clone()),
            group,
            published,
            empty_range,
            waker,
            forecasts,
            voiding: Voiding::default(),
            has_attested: AtomicBool::new(false),
            missed: AtomicU64::new(0),
            cleanup_wanted: watch::Sender::default(),
            aborted: watch::Sender::default(),
            start_over: Notify::new(),
        }
    }

    /// Commits a batch to the shard's log, and returns the stream's resulting serial and the batch's entry.
    pub fn append(
        &self,
        batch: Bytes,
    ) -> impl Future<Output = Result<(AppliedSerial, LogEntryId), NotLeader>> + use<> {
        let proposed =
            CommitStage::Replicate.time(raft_group_helpers::propose(&self.group, batch.clone()));
        CommitStage::Append.time(self.acknowledger.clone().acknowledge(batch, proposed))
    }

    /// How far it has indexed its stream, and its backlog, once both are good enough or at the deadline.
    /// It says nothing if waiting for it would not help.
    pub async fn indexed(
        &self,
        through: AppliedSerial,
        tolerated: Backlog,
        until: Instant,
    ) -> Option<(AppliedSerial, Backlog)> {
        let order = |it: AppliedSerial| (it.incarnation, it.serial);
        let is_enough = |now: &PublishedReplicaState| {
            let has_changes = order(now.stream) >= order(through);
            if !has_changes {
                self.waker.wake();
            }
            has_changes && now.backlog <= tolerated
        };
        if !self.is_held_up() {
            drop(timeout_at(until, self.published.clone().wait_for(is_enough)).await);
        }
        let is_held_up = self.is_held_up();
        let now = self.published.borrow();
        (!is_held_up && !now.waits_for_feed).then_some((now.stream, now.backlog))
    }

    /// What the database has shown about this replica since it was opened.
    pub(super) fn standing(&self) -> Standing {
        if self.published.borrow().state.failure().is_some() {
            Standing::Failed
        } else if self.has_attested.load(Relaxed) {
            Standing::Attested
        } else {
            Standing::Unproven
        }
    }

    /// Passes on the link's notice that an entry is committed.
    pub fn committed(&self, LogEntryId { index, term }: LogEntryId) {
        self.group.hear_of_commit(term, index);
    }

    /// Attests that the replica and its log hold all that the database relies on, if they do. `map`
    /// must be as current as the database's, because it says who else may be in the group.
    pub async fn attest(
        &self,
        challenge: Challenge,
        testimony: Testimony,
        database: &DatabaseClient,
        map: Arc<ClusterMap>,
    ) -> Option<()> {
        if !testimony.is_current(&map) {
            return None;
        }
        let relied_on = self.voiding.relied_on(self.shard, challenge, &testimony, database).await?;
        let (request, forecast) = oneshot::channel();
        self.forecasts.send(request).await.ok()?;
        let (applied, mut forecast) = forecast.await.ok()?;
        // No snapshot needs a generation that is still being built, but its builder relies on it.
        let is_serving = testimony.generations().any(|it| it == self.shard.generation);
        while is_serving && forecast.cursor().position < testimony.fresh.snapshot.position {
            let reply = database.read_feed(forecast.cursor(), Some(vec![self.shard])).await;
            let FeedReply::Batch(batch) = reply else { return None };
            forecast.feed(&batch).ok()?;
        }
        let judge = |entry: Option<&Entry>| {
            if let Some(batch) = entry.and_then(|entry| postcard::from_bytes(&entry.data).ok()) {
                forecast.apply(batch);
            }
            let is_enough = (!is_serving || forecast.is_caught_up())
                && relied_on.mark.is_none_or(|(of, mark)| forecast.has_reached(of, mark));
            self.has_attested.fetch_or(is_enough, Relaxed);
            is_enough.then(|| map.member_nodes(ReplicaGroup::Shard(self.shard)))
        };
        self.group.attest(challenge, applied, judge).await;
        Some(())
    }

    /// Waits for a state that proves itself caught up to `snapshot`.
    pub async fn proven(
        &self,
        snapshot: &Snapshot,
        until: Instant,
    ) -> Result<ReplicaState, CatchUpError> {
        let state =
            self.state(until, |state| state.proves(snapshot) != Err(CatchUpError::Behind)).await;
        let verdict = state.proves(snapshot);
        if verdict == Err(CatchUpError::Behind) {
            self.missed.store(snapshot.position.max(snapshot.nonce.since).0, Relaxed);
        }
        verdict.map(|()| self.waker.wake_siblings(snapshot.position)).map(|()| state)
    }

    /// The newest state, if that proves the snapshot.
    pub fn proven_now(&self, snapshot: &Snapshot) -> Result<ReplicaState, CatchUpError> {
        let mut state = self.published.borrow().state.clone();
        state.skip_empty_range(&self.empty_range.clone().range());
        state.proves(snapshot).map(|()| state)
    }

    /// The first state that is acceptable, or the latest state at the deadline.
    async fn state(
        &self,
        until: Instant,
        is_acceptable: impl Fn(&ReplicaState) -> bool,
    ) -> ReplicaState {
        let mut published = self.published.clone();
        let mut empty_range = self.empty_range.clone();
        loop {
            let mut state = published.borrow_and_update().state.clone();
            state.skip_empty_range(&empty_range.range());
            if is_acceptable(&state) {
                return state;
            }
            self.waker.wake();
            tokio::select! {
                Ok(()) = published.changed() => {}
                () = empty_range.changed() => {}
                () = sleep_until(until) => return state,
            }
        }
    }

    /// See [`ReplicaState::lost_commits`].
    pub fn lost_commits(&self, has_stream: bool) -> Option<Arc<LostCommits>> {
        let state = &self.published.borrow().state;
        if has_stream { state.lost_commits() } else { state.lost_commits_so_far() }
    }

    /// Whether it has reached the last position that it was late for. It is only a hint for replica
    /// selection.
    pub fn seems_current(&self) -> bool {
        let missed = Position(self.missed.load(Relaxed));
        missed == Position(0) || {
            let mut state = self.published.borrow().state.clone();
            state.skip_empty_range(&self.empty_range.clone().range());
            state.is_ready() && state.position() >= missed
        }
    }

    /// Waits until the replica has finished cleaning up, or until the deadline. With a position, it
    /// first requests a full cleanup for when the replica has reached that position. A replica that
    /// is being built has nothing to remove yet.
    pub async fn clean_up(&self, through: Option<Position>, until: Instant) -> CleanupProgress {
        let mut published = self.published.clone();
        if !published.borrow().state.is_ready() {
            return CleanupProgress::DONE;
        }
        if through.is_some() {
            self.cleanup_wanted.send_replace(through);
        }
        let position = published.borrow().state.position();
        let cleaning = async {
            let _ = self.cleanup_wanted.subscribe().wait_for(Option::is_none).await;
            let _ = published.wait_for(|now| !now.is_cleaning).await;
        };
        let done = timeout_at(until, cleaning).await.is_ok();
        // Under writes there may always be another job to wait for, so a timeout here is not an
        // error.
        drop(
            timeout_at(until, published.wait_for(|now| now.cleanup_phase == CleanupPhase::None))
                .await,
        );
        let now = published.borrow().clone();
        let is_stuck = match *self.cleanup_wanted.borrow() {
            _ if done => false,
            // It has yet to reach the horizon, and cannot without its group.
            Some(_) => {
                let has_leader = self.group.status().borrow().leader.is_some();
                now.state.position() == position && (!has_leader || self.is_held_up())
            }
            // No rewrite fits on the disk, or the disk has failed.
            None => now.is_cleaning && now.backlog == Backlog::None,
        };
        let removable_versions = now.state.stats().removable_versions;
        CleanupProgress { done: done || is_stuck, removable_versions, is_stuck }
    }

    /// Whether only a peer's files, or more disk space, can get it any further.
    pub(super) fn is_held_up(&self) -> bool {
        let lacks_room = self.published.borrow().lacks_room.is_some();
        lacks_room || self.needs_copy()
    }

    fn needs_copy(&self) -> bool {
        let PublishedReplicaState { state, lacks_feed, .. } = self.published.borrow().clone();
        let lacks_log = self.group.status().borrow().needs_checkpoint;
        lacks_feed || lacks_log || state.failure().is_some() || !state.is_intact()
    }

    /// The replica's report, once it has reached `expected` or the deadline has passed.
    pub async fn report(&self, expected: Option<&Snapshot>, until: Instant) -> ReplicaReport {
        let position = expected.map_or(Position(0), |snapshot| snapshot.position);
        let state = self.state(until, |state| state.position() >= position).await;
        // The link compares `ready` with `stream`, so the two must be from the same moment.
        let PublishedReplicaState {
            received,
            durable_position,
            stream,
            lacks_room,
            state: latest,
            ..
        } = self.published.borrow().clone();
        let stats = state.stats();
        let proof = expected.map(|snapshot| state.proves(snapshot));
        ReplicaReport {
            shard: self.shard,
            group: self.group.report().await,
            ready: latest.is_ready() && latest.is_intact(),
            failed: state.failure().is_some()
                || matches!(proof, Some(Err(CatchUpError::Failed(_)))),
            needs_copy: self.needs_copy(),
            lacks_room,
            position: stats.position,
            received,
            durable_position,
            stream,
            live_versions: stats.live_versions,
            dead_versions: stats.dead_versions,
            pinned_versions: stats.pinned_versions,
            removable_versions: stats.removable_versions,
            unresolved_versions: stats.unresolved_versions,
            side_records: stats.side_records,
            orphaned_side_records: stats.orphaned_side_records,
            oversized_documents: state.oversized_documents(),
            horizon: stats.horizon,
            segments: stats.segments,
            disk_bytes: stats.disk_bytes,
        }
    }
}
