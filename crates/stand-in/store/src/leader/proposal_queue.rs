//! The leader's queue of operations to propose to the Raft log.
//!
//! Operations are logged in queue order, many in each entry (group commit). A few entries are in
//! flight at once, and the operations that arrive meanwhile form the next entry. Each entry also
//! becomes a batch of the feed for every node. So under load, operations wait briefly to form
//! larger entries.
//!
//! A commit to an indexed table is acknowledged only after a confirmation of the epoch that began once it
//! had been applied. That is asked for here, once for each entry, so the round is under way while the
//! sessions wait for their threads and release their locks.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use snapdex_link::{BatchInFlightGuard, Batcher};
use snapdex_protocol::latency::CommitStage;
use tokio::sync::oneshot;

use super::Confirmation;
use crate::replica::{LogOperation, StoreReplica};

/// An entry ends after the first operation that makes it this large.
const ENTRY_BYTES: usize = 512 << 10;
const MAX_ENTRIES_IN_FLIGHT: usize = 8;
/// The longest that the next entry waits for the previous one to finish.
const MAX_BATCH_WAIT: Duration = Duration::from_millis(1);

/// Fires when this store has applied an operation. It is dropped if the incarnation ends first. If the
/// entry has commits for the shards, it carries a confirmation that began after they were all applied.
pub type ApplyNotifier = oneshot::Sender<Option<Confirmation>>;

/// The error for an incarnation that has ended. Operations that it had proposed may still commit
/// under the next leader.
#[derive(Clone, Copy, Debug)]
pub struct LeadershipLost;

/// The operations that wait to be proposed.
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
            applied.await.map(drop).map_err(|_| LeadershipLost)
        }
    }

    /// Queues `operation`. The caller waits on the receiver of `notifier`.
    pub fn push_with(
        &self,
        operation: LogOperation,
        notifier: ApplyNotifier,
    ) -> BatchInFlightGuard {
        self.0.push((operation, notifier))
    }

    pub fn close(&self) {
        self.0.close();
    }

    /// Proposes what is queued, until an entry fails.
    pub async fn drain(
        &self,
        replica: &StoreReplica,
        term: u64,
        confirm_epoch: impl Fn() -> Confirmation,
    ) -> LeadershipLost {
        let mut in_flight = FuturesOrdered::new();
        loop {
            tokio::select! {
                Some(outcome) = in_flight.next() => {
                    let Ok((notifiers, is_for_shards)): Result<(Vec<ApplyNotifier>, bool), _> = outcome else {
                        return LeadershipLost;
                    };
                    let confirmation = is_for_shards.then(&confirm_epoch);
                    notifiers.into_iter().for_each(|notifier| _ = notifier.send(confirmation.clone()));
                }
                batch = self.next_batch(), if in_flight.len() < MAX_ENTRIES_IN_FLIGHT => {
                    let (operations, notifiers) = batch;
                    let logged = log(replica, term, &operations);
                    let is_for_shards =
                        operations.iter().any(|it| matches!(it, LogOperation::Commit { for_feed: Some(_), .. }));
                    in_flight.push_back(async move { logged.await.map(|()| (notifiers, is_for_shards)) });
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
    let entry = LogOperation::encode(operations);
    let committed = CommitStage::LogReplicate.time(replica.group.propose(entry, Some(term)));
    async move {
        let log_index = committed.await.map_err(|_| LeadershipLost)?;
        CommitStage::LogApply.time(replica.state.reaches(log_index)).await;
        Ok(())
    }
}
