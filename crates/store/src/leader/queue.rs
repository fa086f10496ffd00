//! The leader's queue for the log.
//!
//! Operations are logged in the order in which they were queued, many to an entry. A few entries
//! are in flight at once, and what arrives while they all are makes the next. Whoever queues an
//! operation waits for it, which is what bounds the queue.

use std::collections::VecDeque;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::replica::{Operation, Replica};

/// An entry ends with the operation that takes it past this size.
const ENTRY_BYTES: usize = 512 << 10;
const MAX_ENTRIES_IN_FLIGHT: usize = 4;

type Receipt = oneshot::Sender<()>;

/// The incarnation is over. What it had queued may yet be committed, by the next.
#[derive(Clone, Copy, Debug)]
pub struct Deposed;

/// Operations on their way to the log.
pub struct Queue {
    /// `None` once the queue is closed.
    waiting: Mutex<Option<VecDeque<(Operation, Receipt)>>>,
    stirred: Notify,
}

impl Queue {
    pub fn new() -> Queue {
        Queue { waiting: Mutex::new(Some(VecDeque::new())), stirred: Notify::new() }
    }

    /// Queues `operation` at once. The future resolves when this store has applied it.
    pub fn push(&self, operation: Operation) -> impl Future<Output = Result<(), Deposed>> + use<> {
        let (receipt, applied) = oneshot::channel();
        if let Some(waiting) = &mut *self.waiting.lock() {
            waiting.push_back((operation, receipt));
        }
        self.stirred.notify_one();
        async move { applied.await.map_err(|_| Deposed) }
    }

    pub fn close(&self) {
        self.waiting.lock().take();
    }

    /// Proposes what is queued, until an entry fails.
    pub async fn drain(&self, replica: &Replica, term: u64) -> Deposed {
        let mut in_flight = FuturesOrdered::new();
        loop {
            tokio::select! {
                Some(outcome) = in_flight.next() => {
                    let Ok(receipts): Result<Vec<Receipt>, _> = outcome else { return Deposed };
                    receipts.into_iter().for_each(|receipt| _ = receipt.send(()));
                }
                batch = self.next_batch(), if in_flight.len() < MAX_ENTRIES_IN_FLIGHT => {
                    let (operations, receipts) = batch;
                    let logged = log(replica, term, &operations);
                    in_flight.push_back(async { logged.await.map(|()| receipts) });
                }
            }
        }
    }

    async fn next_batch(&self) -> (Vec<Operation>, Vec<Receipt>) {
        loop {
            let (mut batch, mut bytes) = (<(Vec<_>, Vec<_>)>::default(), 0);
            if let Some(waiting) = &mut *self.waiting.lock() {
                while bytes < ENTRY_BYTES
                    && let Some(queued) = waiting.pop_front()
                {
                    bytes += queued.0.size_bytes();
                    batch.extend([queued]);
                }
            }
            if bytes > 0 {
                return batch;
            }
            self.stirred.notified().await;
        }
    }
}

/// Proposes one entry at once, if this store still leads in `term`, and waits until it is applied.
pub fn log<'a>(
    replica: &'a Replica,
    term: u64,
    operations: &[Operation],
) -> impl Future<Output = Result<(), Deposed>> + use<'a> {
    let entry = postcard::to_stdvec(operations).expect("plain data always encodes");
    let committed = replica.group.propose(entry.into(), Some(term));
    async move {
        replica.state.reaches(committed.await.map_err(|_| Deposed)?).await;
        Ok(())
    }
}
