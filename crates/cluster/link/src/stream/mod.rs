//! The stream of changes to one shard, and the task that sends it.
//!
//! ```text
//!   writers ──► ChangeQueue ── a batch at a time ──► SendWindow ◄──► the shard's leader
//! ```
//!
//! [`ChangeQueue`] and [`SendWindow`] decide what to send and what an acknowledgement means. They
//! have no I/O and no clock, so the simulation runs them too. [`ChangeStream`] adds the lock, the
//! timers and the network, in three parts: [`admission`] lets writers add to the queue, [`sender`]
//! sends it, and [`waiters`] tells callers when their changes are durable.
//!
//! Both are bounded, so a writer that is faster than the shard waits. Each shard has its own pair,
//! so a stuck shard delays only the writers that change it.

mod admission;
mod bulk_pacing;
mod disk_gate;
mod encoded_changes;
mod indexing_poll;
mod leader_calls;
mod outage;
mod queue;
mod replica_debt;
mod send_window;
mod sender;
mod waiters;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_mvcc::{Change, Serial, ShardId, Writer};
use snapdex_schema::IndexDefinition;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use self::bulk_pacing::BulkPacer;
use self::disk_gate::DiskGate;
pub use self::disk_gate::LastRoom;
pub use self::encoded_changes::{EncodedChanges, encode};
pub use self::indexing_poll::{IndexingPoll, ShardReplicas};
use self::outage::OutageDetector;
pub use self::queue::{ChangeQueue, FlushUrgency};
pub use self::replica_debt::{ReplicaDebt, Work};
pub use self::send_window::{AckOutcome, SendWindow, SentBatch};
use self::waiters::{StreamState, Waiters};

/// Changes that nobody waits for are held this long, so that a short transaction's changes are sent
/// together at its commit.
const LINGER: Duration = Duration::from_millis(20);
/// The total bytes that an index's streams may have in flight, unless it has very few or very many
/// shards.
const WINDOW_BYTES: usize = 64 << 20;
/// A queue is much shorter than the window, since a commit waits for all that is ahead of it.
const QUEUES_PER_WINDOW: usize = 4;

/// A stream remembers this many aborts for the replicas that have yet to apply them.
const MAX_UNAPPLIED_ABORTS: usize = 16;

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
    /// When more last became durable, or was seen to be on its way there.
    advanced_at: Mutex<Instant>,
    /// Whether a writer has waited for [`BLOCKED_WRITER_DELAY`] since this was last asked.
    has_blocked_writer: AtomicBool,
    outage: OutageDetector,
    pub disk_gate: DiskGate,
    urgent_debt: ReplicaDebt,
    bulk_debt: ReplicaDebt,
    pub replicas: ShardReplicas,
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

impl ChangeStream {
    pub fn new(replicas: ShardReplicas, definition: &Arc<IndexDefinition>) -> Self {
        let shard = replicas.shard;
        let analysed = definition.clone();
        let capacity_bytes =
            (WINDOW_BYTES / usize::from(definition.shards)).clamp(256 << 10, 4 << 20);
        ChangeStream {
            shard,
            label: format!("shard {} of index [{}]", shard.number, definition.name),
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
            has_blocked_writer: AtomicBool::new(false),
            outage: OutageDetector::default(),
            disk_gate: DiskGate::default(),
            urgent_debt: ReplicaDebt::urgent(),
            bulk_debt: ReplicaDebt::bulk(definition.shards, move || analysed.mapping.text_growth()),
            replicas,
            undurable_bytes: AtomicUsize::new(0),
            unapplied_aborts: Mutex::default(),
        }
    }

    pub fn shard(&self) -> ShardId {
        self.shard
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
}

#[cfg(test)]
mod tests;
