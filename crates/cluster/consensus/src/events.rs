//! The events that a group sends to its caller, and the short queue that carries them.
//!
//! Only a few batches are read from the log ahead of the caller. So a slow caller costs no memory,
//! and delays neither its group's replication nor any other group.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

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
    queue: mpsc::Sender<(u64, Event)>,
    wants_room: Arc<AtomicBool>,
    pub epoch: u64,
}

/// The caller's end.
pub struct EventReceiver {
    queue: mpsc::Receiver<(u64, Event)>,
    wants_room: Arc<AtomicBool>,
    pub epoch: u64,
}

pub fn queue() -> (EventSender, EventReceiver) {
    let (sender, receiver) = mpsc::channel(QUEUED_EVENTS);
    let wants_room = Arc::new(AtomicBool::new(false));
    let event_sender = EventSender { queue: sender, wants_room: wants_room.clone(), epoch: 0 };
    (event_sender, EventReceiver { queue: receiver, wants_room, epoch: 0 })
}

impl EventSender {
    /// Whether a batch may be pushed. If not, the caller notifies the driver when it has taken one.
    pub fn has_room_for_entries(&self) -> bool {
        let has_room = || QUEUED_EVENTS - self.queue.capacity() < QUEUED_BATCHES;
        if !has_room() {
            self.wants_room.swap(true, SeqCst);
        }
        has_room() && !self.queue.is_closed()
    }

    /// Queues `event`, or drops it if the caller is far behind: exports and imports are retried.
    pub fn push(&self, event: Event) {
        let _ = self.queue.try_send((self.epoch, event));
    }
}

impl EventReceiver {
    /// The next event. Calls `made_room` if the driver is waiting to push more.
    pub async fn next(&mut self, made_room: impl Fn()) -> Option<Event> {
        loop {
            let (epoch, event) = self.queue.recv().await?;
            if self.wants_room.swap(false, SeqCst) {
                made_room();
            }
            if epoch == self.epoch || matches!(event, Event::Import(_)) {
                return Some(event);
            }
        }
    }
}
