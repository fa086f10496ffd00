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

use crate::replica::{LogOperation, StoreReplica};

/// An entry ends with the operation that takes it past this size.
const ENTRY_BYTES: usize = 512 << 10;
const MAX_ENTRIES_IN_FLIGHT: usize = 8;
/// An entry that takes longer than this has the next sent after it.
const MAX_BATCH_WAIT: Duration = Duration::from_millis(1);

/// Is sent when this store has applied an operation, and dropped if the incarnation ends first.
pub type ApplyNotifier = oneshot::Sender<()>;

/// The incarnation is over. What it had queued may yet be committed, by the next.
#[derive(Clone, Copy, Debug)]
pub struct LeadershipLost;

/// Operations on their way to the log.
pub struct ProposalQueue(Batcher<(LogOperation, ApplyNotifier)>);

impl ProposalQueue {
    pub fn new() -> ProposalQueue {
        ProposalQueue(Batcher::new(MAX_BATCH_WAIT, CommitStage::LogQueue))
    }

    /// Queues `operation` at once. The future resolves when this store has applied it.
    pub fn push(
        &self,
        operation: LogOperation,
    ) -> impl Future<Output = Result<(), LeadershipLost>> + use<> {
        let (notifier, applied) = oneshot::channel();
        let batch_guard = self.push_with(operation, notifier);
        async move {
            let _batch_guard = batch_guard;
            applied.await.map_err(|_| LeadershipLost)
        }
    }

    /// Queues `operation` for a caller that has the other end of `receipt`.
    pub fn push_with(&self, operation: LogOperation, notifier: ApplyNotifier) -> BatchGuard {
        self.0.push((operation, notifier))
    }

    pub fn close(&self) {
        self.0.close();
    }

    /// Proposes what is queued, until an entry fails.
    pub async fn drain(&self, replica: &StoreReplica, term: u64) -> LeadershipLost {
        let mut in_flight = FuturesOrdered::new();
        loop {
            tokio::select! {
                Some(outcome) = in_flight.next() => {
                    let Ok(notifiers): Result<Vec<ApplyNotifier>, _> = outcome else { return LeadershipLost };
                    notifiers.into_iter().for_each(|notifier| _ = notifier.send(()));
                }
                batch = self.next_batch(), if in_flight.len() < MAX_ENTRIES_IN_FLIGHT => {
                    let (operations, notifiers) = batch;
                    let logged = log(replica, term, &operations);
                    in_flight.push_back(async { logged.await.map(|()| notifiers) });
                }
            }
        }
    }

    async fn next_batch(&self) -> (Vec<LogOperation>, Vec<ApplyNotifier>) {
        let mut bytes = 0;
        let fills = |(operation, _): &(LogOperation, ApplyNotifier)| {
            bytes += operation.size_bytes();
            bytes >= ENTRY_BYTES
        };
        self.0.next(fills).await.into_iter().unzip()
    }
}

/// Proposes one entry at once, if this store still leads in `term`, and waits until it is applied.
pub fn log<'a>(
    replica: &'a StoreReplica,
    term: u64,
    operations: &[LogOperation],
) -> impl Future<Output = Result<(), LeadershipLost>> + use<'a> {
    let entry = postcard::to_stdvec(operations).expect("plain data always encodes");
    let committed = CommitStage::LogReplicate.time(replica.group.propose(entry.into(), Some(term)));
    async move {
        let log_index = committed.await.map_err(|_| LeadershipLost)?;
        CommitStage::LogApply.time(replica.state.reaches(log_index)).await;
        Ok(())
    }
}
