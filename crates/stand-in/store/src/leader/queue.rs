//! The leader's queue for the log.
//!
//! Operations are logged in the order in which they were queued, many to an entry. A few entries
//! are in flight at once, and what arrives while they all are makes the next. Each entry also
//! becomes a batch of the feed for every node, so under load operations gather for a moment first.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use snapdex_link::{BatchGuard, Batcher};
use snapdex_protocol::latency::CommitStage;
use tokio::sync::oneshot;

use crate::replica::{Operation, Replica};

/// An entry ends with the operation that takes it past this size.
const ENTRY_BYTES: usize = 512 << 10;
const MAX_ENTRIES_IN_FLIGHT: usize = 8;
/// An entry that takes longer than this has the next sent after it.
const LONGEST_WAIT: Duration = Duration::from_millis(1);

/// Is sent when this store has applied an operation, and dropped if the incarnation ends first.
pub type Receipt = oneshot::Sender<()>;

/// The incarnation is over. What it had queued may yet be committed, by the next.
#[derive(Clone, Copy, Debug)]
pub struct Deposed;

/// Operations on their way to the log.
pub struct Queue(Batcher<(Operation, Receipt)>);

impl Queue {
    pub fn new() -> Queue {
        Queue(Batcher::new(LONGEST_WAIT, CommitStage::LogQueue))
    }

    /// Queues `operation` at once. The future resolves when this store has applied it.
    pub fn push(&self, operation: Operation) -> impl Future<Output = Result<(), Deposed>> + use<> {
        let (receipt, applied) = oneshot::channel();
        let present = self.push_with(operation, receipt);
        async move {
            let _present = present;
            applied.await.map_err(|_| Deposed)
        }
    }

    /// Queues `operation` for a caller that has the other end of `receipt`.
    pub fn push_with(&self, operation: Operation, receipt: Receipt) -> BatchGuard {
        self.0.push((operation, receipt))
    }

    pub fn close(&self) {
        self.0.close();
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
        let mut bytes = 0;
        let fills = |(operation, _): &(Operation, Receipt)| {
            bytes += operation.size_bytes();
            bytes >= ENTRY_BYTES
        };
        self.0.next(fills).await.into_iter().unzip()
    }
}

/// Proposes one entry at once, if this store still leads in `term`, and waits until it is applied.
pub fn log<'a>(
    replica: &'a Replica,
    term: u64,
    operations: &[Operation],
) -> impl Future<Output = Result<(), Deposed>> + use<'a> {
    let entry = postcard::to_stdvec(operations).expect("plain data always encodes");
    let committed = CommitStage::LogReplicate.time(replica.group.propose(entry.into(), Some(term)));
    async move {
        let log_index = committed.await.map_err(|_| Deposed)?;
        CommitStage::LogApply.time(replica.state.reaches(log_index)).await;
        Ok(())
    }
}
