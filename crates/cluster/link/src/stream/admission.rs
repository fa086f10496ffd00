//! When a writer may add to a stream's queue.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use snapdex_mvcc::{Change, Serial};
use snapdex_protocol::to_node::Backlog;
use snapdex_schema::{Error, ErrorKind, Result};
use tokio::time::{Instant, sleep};

use super::{
    ChangeQueue, ChangeStream, EncodedChanges, IndexingPoll, ReplicaDebt, StreamState, Work,
};

const RETRY_PAUSE: Duration = Duration::from_millis(50);

impl ChangeStream {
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

    /// Queues a writer's change, once there is room. Returns its serial and its size in bytes.
    pub async fn send(&self, change: Change, is_bulk: bool, work: Work) -> Result<(Serial, usize)> {
        self.await_replicas(work).await;
        if !self.has_room(is_bulk) {
            self.as_writer(self.room(is_bulk)).await?;
        }
        Ok(self.enqueue(is_bulk, work, |queue| queue.push(&change)))
    }

    /// Empties `run`, which is bulk work, into the queue once there is room.
    pub async fn send_encoded(&self, run: &mut EncodedChanges) -> Result<()> {
        self.admit(true, || self.room(true)).await?;
        self.await_replicas(Work::Bulk).await;
        if !self.has_room(true) {
            self.room(true).await?;
        }
        self.enqueue(true, Work::Bulk, |queue| queue.append(run));
        Ok(())
    }

    fn debt(&self, work: Work) -> &ReplicaDebt {
        match work {
            Work::Urgent => &self.urgent_debt,
            Work::Bulk => &self.bulk_debt,
        }
    }

    /// Waits until the replicas have little enough left to do for this kind of work.
    async fn await_replicas(&self, work: Work) {
        if self.debt(work).has_room() {
            return;
        }
        Box::pin(async {
            tokio::select! {
                biased;
                () = self.ended() => {}
                () = self.debt(work).until_room() => {}
            }
        })
        .await;
    }

    /// Follows the replicas' debts, until the stream ends.
    pub async fn follow_replicas(&self) {
        let follow = |work| self.debt(work).follow(&self.replicas, || self.durable_serial());
        tokio::select! {
            () = self.ended() => {}
            never = follow(Work::Urgent) => never,
            never = follow(Work::Bulk) => never,
        }
    }

    /// Waits until the replicas have indexed the changes up to `serial`, with no more than the
    /// `tolerated` backlog, or until the `deadline`, which may move.
    pub async fn indexed(
        &self,
        serial: Serial,
        tolerated: Backlog,
        deadline: impl Fn() -> Instant,
    ) {
        let polling = async {
            while Instant::now() < deadline() {
                match self.replicas.ask(serial, tolerated).await.indexed {
                    Some(indexed) if indexed >= serial => return,
                    _ => sleep(RETRY_PAUSE).await,
                }
            }
        };
        tokio::select! {
            biased;
            () = self.ended() => {}
            () = polling => {}
        }
    }

    fn durable_serial(&self) -> Serial {
        match *self.state.borrow() {
            StreamState::Durable(durable) => durable,
            _ => Serial(u64::MAX),
        }
    }

    fn has_room(&self, is_bulk: bool) -> bool {
        self.has_room_at(self.durable_serial(), is_bulk)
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
        work: Work,
        add: impl FnOnce(&mut ChangeQueue) -> Serial,
    ) -> (Serial, usize) {
        self.update_queue(|queue| {
            let before = queue.size_bytes();
            let (last, bytes) = (add(queue), queue.size_bytes() - before);
            let mut window_bytes = usize::MAX;
            if is_bulk {
                self.disk_gate.spend(bytes);
                let mut pacer = self.pacer.lock();
                if pacer.add(last, bytes) {
                    queue.flush(last);
                }
                if work == Work::Bulk {
                    window_bytes = pacer.max_unindexed_bytes();
                }
            }
            if self.debt(work).add(last, bytes, window_bytes) {
                queue.flush(last);
            }
            (last, bytes)
        })
    }

    /// Notes that a writer which is not doing bulk work commits.
    pub fn record_short_commit(&self) {
        self.pacer.lock().record_short_commit();
    }
}
