//! The task that sends a stream's queue to the shard's leader.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use snapdex_mvcc::{Incarnation, Serial};
use snapdex_protocol::map::ReplicaGroup;
use snapdex_protocol::to_node::{AppendReply, CommitNotice, LogEntryId};
use tokio::time::{Instant, sleep, timeout};

use super::leader_calls::{Answer, CallEvent, LeaderCalls};
use super::{
    AckOutcome, ChangeStream, EncodedChanges, FlushUrgency, LINGER, ReplicationProgress,
    SendWindow, StreamState,
};
use crate::node_client::NodeClient;

/// When a leader has acknowledged nothing new for this long, its followers are told of the last
/// committed entry.
const NOTIFY_DELAY: Duration = Duration::from_millis(50);

impl ChangeStream {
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
        // A lone replica has every change as soon as it is durable.
        let retained_bytes = |replicas| if replicas > 0 { self.capacity_bytes } else { 0 };
        let mut window = SendWindow::new(incarnation, self.capacity_bytes)
            .retaining(retained_bytes(layout.definition.replicas));
        let mut replicated = self.replicated.subscribe();
        let mut durable_at_last_report = Serial(0);
        let mut calls = LeaderCalls::new(self.shard, nodes);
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
            if !window.is_empty() {
                self.outage.record_sent();
            }
            let has_room = window.has_room();
            let (Answer { sent, reply, round_trip }, is_of_window) = tokio::select! {
                biased;
                Ok(()) = voided.changed() => {
                    calls.start_over(&mut window);
                    window.probe();
                    continue;
                }
                event = calls.next(&mut window) => match event {
                    CallEvent::Answered(answer) => (answer, true),
                    CallEvent::FoundLeader(answer) => (answer, false),
                    CallEvent::Moved => {
                        self.record_movement();
                        continue;
                    }
                },
                changes = &mut next_changes, if has_room => {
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
            let AppendReply { applied, logged, is_busy } = reply;
            self.pacer.lock().record_round_trip(round_trip);
            nodes.is_busy.store(is_busy, Relaxed);
            unannounced = unannounced.max(Some(logged));
            notify_timer.as_mut().reset(Instant::now() + NOTIFY_DELAY);
            match window.answered(sent, applied) {
                AckOutcome::Durable => {}
                AckOutcome::Gap => calls.start_over(&mut window),
                AckOutcome::Fenced => return StreamState::Fenced,
                AckOutcome::Lost => {
                    tracing::error!("{} answered {applied:?} to {sent:?}", self.label);
                    return StreamState::Lost;
                }
            }
            // A leader that only empty batches can reach is of no use to writers.
            if is_of_window || window.is_empty() {
                self.outage.record_progress();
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
