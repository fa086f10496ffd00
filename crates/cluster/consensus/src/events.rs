//! The events that a group sends to its caller, and the short queue that carries them.
//!
//! Only a few batches are read from the log ahead of the caller. So a slow caller costs no memory,
//! and delays neither its group's replication nor any other group. The queues of all groups have one
//! share of memory, of which half is only for callers that are waiting.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use snapdex_runtime::memory::{Charge, MemoryShare};
use tokio::sync::mpsc;

use crate::checkpoint_transfer::{CheckpointExportRequest, FetchedCheckpoint};
use crate::types::Entry;

const QUEUED_BATCHES: usize = 4;
const QUEUED_EVENTS: usize = 16;

/// Something that the owner of a group's state must act on.
pub enum Event {
    /// The next entries, in order and without gaps.
    Committed(Vec<Entry>),
    /// A peer asks for our checkpoint, to install it (Raft's InstallSnapshot).
    Export(CheckpointExportRequest),
    /// A peer's checkpoint, because the log cannot bring this member up to date.
    Import(CheckpointImport),
}

/// A peer's checkpoint, to be installed. Dropping it instead means that it is fetched again later.
pub struct CheckpointImport {
    /// Holds its files, already synced. They may be moved; what is left is deleted.
    pub dir: PathBuf,
    /// The last entry that it includes.
    pub index: u64,
    /// Whether it must be installed even if the caller's state is at that index or a later one,
    /// because that state may be of another history.
    pub replaces: bool,
    _files: FetchedCheckpoint,
    outcome: CheckpointImportReporter,
}

/// Reports how an import ended, exactly once.
struct CheckpointImportReporter(Option<Box<dyn FnOnce(bool) + Send + Sync>>);

impl CheckpointImport {
    pub(crate) fn new(
        files: FetchedCheckpoint,
        replaces: bool,
        report: impl FnOnce(bool) + Send + Sync + 'static,
    ) -> Self {
        let outcome = CheckpointImportReporter(Some(Box::new(report)));
        CheckpointImport {
            dir: files.dir.clone(),
            index: files.origin.index,
            replaces,
            _files: files,
            outcome,
        }
    }

    /// Reports that the checkpoint is durably installed, or that the state was already past it.
    /// Delivery continues from the state that the caller now has.
    pub fn done(mut self) {
        self.outcome.report(true);
    }
}

impl CheckpointImportReporter {
    fn report(&mut self, is_done: bool) {
        if let Some(report) = self.0.take() {
            report(is_done);
        }
    }
}

impl Drop for CheckpointImportReporter {
    fn drop(&mut self) {
        self.report(false);
    }
}

/// The driver's end of the queue. The *epoch* increases when the caller asks for entries from
/// another index. Queued entries and exports of earlier epochs are discarded, since they were meant
/// for the state that it has replaced.
pub struct EventSender {
    queue: mpsc::Sender<QueuedEvent>,
    demand: Arc<Demand>,
    memory: MemoryShare,
    pub epoch: u64,
}

/// The caller's end.
pub struct EventReceiver {
    queue: mpsc::Receiver<QueuedEvent>,
    demand: Arc<Demand>,
    pub epoch: u64,
}

struct QueuedEvent {
    epoch: u64,
    event: Event,
    memory: Charge,
}

/// Each end sets its own flag before it reads the other's, so one of them sees both.
#[derive(Default)]
struct Demand {
    driver_wants_room: AtomicBool,
    caller_is_waiting: AtomicBool,
}

/// Marks the caller as waiting, until it is dropped.
struct WaitingCaller<'a>(&'a Demand);

/// Whether a batch may be pushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Free,
    /// Not before the caller has notified the driver.
    Unwanted,
    /// The caller is waiting for it, but the other groups' queues have taken all the memory.
    OutOfMemory,
}

/// A queue whose entries are charged to `memory`.
pub fn queue(memory: MemoryShare) -> (EventSender, EventReceiver) {
    let (sender, receiver) = mpsc::channel(QUEUED_EVENTS);
    let demand = Arc::<Demand>::default();
    let event_sender = EventSender { queue: sender, demand: demand.clone(), memory, epoch: 0 };
    (event_sender, EventReceiver { queue: receiver, demand, epoch: 0 })
}

impl EventSender {
    pub fn room_for_entries(&self) -> Room {
        let room = || {
            let queued = QUEUED_EVENTS - self.queue.capacity();
            let may_read_ahead = self.memory.used_bytes() < self.memory.limit_bytes() / 2;
            let is_awaited = queued == 0 && self.demand.caller_is_waiting.load(SeqCst);
            if self.queue.is_closed() || queued >= QUEUED_BATCHES || !(may_read_ahead || is_awaited)
            {
                Room::Unwanted
            } else if self.memory.is_full() {
                Room::OutOfMemory
            } else {
                Room::Free
            }
        };
        if room() != Room::Free {
            self.demand.driver_wants_room.swap(true, SeqCst);
            return room();
        }
        Room::Free
    }

    /// Queues `event`, or drops it if the caller is far behind: exports and imports are retried.
    /// Returns the size of its entries.
    pub fn push(&self, event: Event) -> usize {
        let bytes = match &event {
            Event::Committed(entries) => {
                entries.iter().map(|entry| size_of::<Entry>() + entry.data.len()).sum()
            }
            Event::Export(_) | Event::Import(_) => 0,
        };
        let memory = self.memory.charge(bytes);
        let _ = self.queue.try_send(QueuedEvent { epoch: self.epoch, event, memory });
        bytes
    }
}

impl EventReceiver {
    /// The next event. Calls `made_room` if the driver is waiting to push more, to any group.
    pub async fn next(&mut self, made_room: impl Fn()) -> Option<Event> {
        self.demand.caller_is_waiting.store(true, SeqCst);
        let demand = &*self.demand;
        let _waiting = WaitingCaller(demand);
        loop {
            if self.queue.is_empty() && demand.driver_wants_room.swap(false, SeqCst) {
                made_room();
            }
            let QueuedEvent { epoch, event, memory } = self.queue.recv().await?;
            let was_full = memory.share().is_full();
            drop(memory);
            if demand.driver_wants_room.swap(false, SeqCst) || was_full {
                made_room();
            }
            if epoch == self.epoch || matches!(event, Event::Import(_)) {
                return Some(event);
            }
        }
    }
}

impl Drop for WaitingCaller<'_> {
    fn drop(&mut self) {
        self.0.caller_is_waiting.store(false, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    fn batch(bytes: usize) -> Event {
        Event::Committed(vec![Entry {
            index: 1,
            term: 1,
            nonce: None,
            data: vec![0; bytes].into(),
        }])
    }

    #[test]
    fn queues_that_nobody_empties_leave_memory_for_a_caller_that_waits() {
        let memory = MemoryShare::new(1 << 20);
        let stuck = Vec::from_iter((0..100).map(|_| queue(memory.clone())));
        for (sender, _) in &stuck {
            while sender.room_for_entries() == Room::Free {
                sender.push(batch(64 << 10));
            }
        }
        assert!(!memory.is_full());

        let (sender, mut receiver) = queue(memory.clone());
        assert_eq!(sender.room_for_entries(), Room::Unwanted);
        let is_notified = Cell::new(false);
        let mut next = pin!(receiver.next(|| is_notified.set(true)));
        assert!(next.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        assert!(is_notified.get());
        assert_eq!(sender.room_for_entries(), Room::Free);
        let _others = memory.charge(1 << 20);
        assert_eq!(sender.room_for_entries(), Room::OutOfMemory);
    }
}
