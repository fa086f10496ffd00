//! The queue of changes to one shard, and the task that empties it.
//!
//! One batch is in flight at a time, and is repeated until a leader says that it is durable. What
//! arrives meanwhile, from any writer, makes the next batch. The queue is bounded, so a writer
//! that outruns the shard waits; and each shard has its own, so one that is stuck holds up only the
//! writers that touch it.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_mvcc::{Batch, Change, Incarnation, Serial, ShardId};
use snapdex_protocol::to_node::Append;
use snapdex_schema::{ErrorKind, Result};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::nodes::{Leader, Nodes, PATIENCE};

const MAX_BATCH_BYTES: usize = 1 << 20;
/// An empty queue keeps no more room than this, however long it has been.
const KEPT_ROOM_CHANGES: usize = 256;
/// Changes that nobody is waiting for are held this long, so that a short transaction's travel
/// together with its commit.
const LINGER: Duration = Duration::from_millis(20);

/// The stream from this incarnation to one shard.
pub struct Stream {
    shard: ShardId,
    /// The shard's name in errors.
    label: String,
    capacity_bytes: usize,
    queue: Mutex<Queue>,
    /// Tells the sender that the queue is no longer empty, or has become urgent.
    stirred: Notify,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct Queue {
    changes: VecDeque<Change>,
    bytes: usize,
    /// The last change queued.
    last: Serial,
    /// The last change that somebody is waiting for.
    wanted: Serial,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// A majority has the changes up to here on disk.
    Durable(Serial),
    /// The generation is gone, so changes to it no longer matter.
    Dropped,
    /// This incarnation is over.
    Fenced,
    /// The shard does not have what it was sent: its disks or the database's went back in time.
    Lost,
}

impl Stream {
    pub fn new(shard: ShardId, index_name: &str, capacity_bytes: usize) -> Self {
        Stream {
            shard,
            label: format!("shard {} of index [{index_name}]", shard.number),
            capacity_bytes,
            queue: Mutex::default(),
            stirred: Notify::new(),
            state: watch::Sender::new(State::Durable(Serial(0))),
        }
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// Queues a change, once there is room.
    pub async fn send(&self, change: Change) -> Result<Serial> {
        let has_room = || self.queue.lock().bytes < self.capacity_bytes;
        if !has_room() {
            self.wait_until(|_| has_room()).await?;
        }
        Ok(self.push(change))
    }

    /// Queues a change, room or not.
    pub fn push(&self, change: Change) -> Serial {
        let is_open = matches!(*self.state.borrow(), State::Durable(_));
        let mut queue = self.queue.lock();
        queue.last.0 += 1;
        if is_open {
            queue.bytes += size_bytes(&change);
            queue.changes.push_back(change);
            if queue.changes.len() == 1 || self.is_filling(&queue) {
                self.stirred.notify_one();
            }
        }
        queue.last
    }

    /// Has the changes up to `serial` sent without lingering.
    pub fn hurry(&self, serial: Serial) {
        let mut queue = self.queue.lock();
        queue.wanted = queue.wanted.max(serial);
        self.stirred.notify_one();
    }

    /// Waits until a majority of the shard's replicas has the changes up to `serial` on disk.
    pub async fn durable(&self, serial: Serial) -> Result<()> {
        self.hurry(serial);
        self.wait_until(|durable| durable >= serial).await
    }

    async fn wait_until(&self, is_done: impl Fn(Serial) -> bool) -> Result<()> {
        let mut state = self.state.subscribe();
        let problem = loop {
            let now = *state.borrow_and_update();
            match now {
                State::Durable(serial) if is_done(serial) => return Ok(()),
                State::Durable(_) => {}
                State::Dropped => return Ok(()),
                State::Fenced => break "no longer hears this database, which has a new leader",
                State::Lost => {
                    break "has lost step with the database; drop the index and create it again";
                }
            }
            if timeout(PATIENCE, state.changed()).await.is_err() {
                break "cannot make changes durable; run `snapdex status` to see which nodes are down";
            }
        };
        Err(ErrorKind::Unavailable.because(format!("{} {problem}", self.label)))
    }

    /// Ends the stream because its generation is being dropped.
    pub fn close_dropped(&self) {
        self.close(State::Dropped);
    }

    /// Ends the stream because its incarnation is over.
    pub fn close_fenced(&self) {
        self.close(State::Fenced);
    }

    fn close(&self, end: State) {
        self.advance(end);
        let mut queue = self.queue.lock();
        (queue.changes, queue.bytes) = Default::default();
    }

    /// Moves to `next`, unless the stream has ended.
    fn advance(&self, next: State) {
        self.state.send_if_modified(|state| {
            let is_open = matches!(state, State::Durable(_));
            if is_open {
                *state = next;
            }
            is_open
        });
    }

    /// Sends the queue to the shard until the stream ends.
    pub async fn run(&self, incarnation: Incarnation, nodes: &Nodes) {
        let mut state = self.state.subscribe();
        let ended = async {
            let _ = state.wait_for(|state| !matches!(state, State::Durable(_))).await;
        };
        tokio::select! {
            end = self.deliver(incarnation, nodes) => self.close(end),
            () = ended => {}
        }
    }

    async fn deliver(&self, incarnation: Incarnation, nodes: &Nodes) -> State {
        let layout = nodes.layout(self.shard.generation).await;
        let Some(members) = layout.shards.get(usize::from(self.shard.number)) else {
            return State::Lost;
        };
        let mut leader = Leader::among(members.clone());
        // The first batch is empty, to learn that the shard is at 0. A restored database uses an
        // incarnation twice, and its changes would be skipped as repeats of those that it forgot.
        self.stirred_until(|queue| !queue.changes.is_empty()).await;
        let (mut sent, mut changes) = (Serial(0), Vec::new());
        loop {
            let first = Serial(sent.0 + 1);
            sent.0 += changes.len() as u64;
            let batch = postcard::to_stdvec(&Batch { incarnation, first, changes });
            let batch = batch.expect("plain data always encodes").into();
            let applied = leader.call(&nodes.network, &Append { shard: self.shard, batch }).await;
            if applied.incarnation > incarnation {
                return State::Fenced;
            }
            if (applied.incarnation, applied.serial) != (incarnation, sent) {
                tracing::error!("{} was sent change {sent}, but is at {applied:?}", self.label);
                return State::Lost;
            }
            self.advance(State::Durable(sent));
            changes = self.next_changes(sent).await;
        }
    }

    /// Waits until a batch is due, and takes it off the queue.
    async fn next_changes(&self, sent: Serial) -> Vec<Change> {
        loop {
            self.stirred_until(|queue| !queue.changes.is_empty()).await;
            let urgent = self.stirred_until(|queue| queue.wanted > sent || self.is_filling(queue));
            let _ = timeout(LINGER, urgent).await;

            let mut queue = self.queue.lock();
            let (mut changes, mut bytes) = (Vec::new(), 0);
            while bytes < MAX_BATCH_BYTES
                && let Some(change) = queue.changes.pop_front()
            {
                bytes += size_bytes(&change);
                changes.push(change);
            }
            queue.bytes -= bytes;
            if queue.changes.is_empty() {
                queue.changes.shrink_to(KEPT_ROOM_CHANGES);
            }
            if !changes.is_empty() {
                return changes;
            }
        }
    }

    async fn stirred_until(&self, holds: impl Fn(&Queue) -> bool) {
        while !holds(&self.queue.lock()) {
            self.stirred.notified().await;
        }
    }

    fn is_filling(&self, queue: &Queue) -> bool {
        queue.bytes >= self.capacity_bytes / 4
    }
}

fn size_bytes(change: &Change) -> usize {
    size_of::<Change>()
        + match change {
            Change::Version(_, row) | Change::Base(row) => row.size_bytes(),
            Change::SideRecord(_, key) => key.size_bytes(),
            Change::Abort(_) | Change::BaseComplete(_) => 0,
        }
}
