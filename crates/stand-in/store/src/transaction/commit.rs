//! Committing.
//!
//! ```text
//!   stage all pieces but the last ─► catch up ─► prepare ─► queue the commit ─► applied ─► unlock
//!                                       ▲                         │
//!                                       └── a capture has begun ──┘
//! ```
//!
//! A large commit is applied between later ones, and is then published by a second operation.
//!
//! Until the commit is queued, any failure is an abort. From then on the outcome is the log's: we
//! either see the commit applied, or end the incarnation and say that we do not know.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use snapdex_link::BatchGuard;
use snapdex_mvcc::Commit;
use snapdex_protocol::latency::CommitStage;
use snapdex_rows::{Result, SqlState, Transaction};
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::change_forwarder::ChangeForwarder;
use crate::leader::{ApplyNotifier, Leader, LeadershipLost};
use crate::replica::LogOperation;

/// How many pieces of one commit wait in the queue, ahead of whoever comes next.
const PIECES_IN_FLIGHT: usize = 2;

/// Going through more changes than this would hold up the other sessions of our thread.
const MAX_INLINE_CHANGES: usize = 2000;

/// Applying more changes than this in one go would hold up other commits for milliseconds. An update
/// counts twice.
const MAX_CHANGES_APPLIED_AT_ONCE: usize = 500;

/// A commit that has taken this long checks whether it is still on its way to the log.
const CHECK_AFTER: Duration = Duration::from_millis(100);

/// A commit between its session and the link's thread. Whoever takes `ready` decides its fate.
#[derive(Default)]
struct CommitHandoff {
    unqueued: Option<UnqueuedCommit>,
    queued: Option<(BatchGuard, Instant)>,
}

/// A commit that waits only for its shards.
struct UnqueuedCommit {
    forwarder: ChangeForwarder,
    notifier: ApplyNotifier,
    last_piece: Bytes,
    gap: Option<u32>,
}

/// Commits `transaction`, which has changes.
pub async fn commit(
    leader: &Arc<Leader>,
    forwarder: ChangeForwarder,
    transaction: Transaction,
) -> Result<()> {
    if leader.is_low_on_disk() && transaction.makes_rows() {
        return Err(SqlState("53100")
            .because("the stores' disks are nearly full; make room, or delete rows or tables"));
    }
    let is_large = change_count(&transaction) > MAX_INLINE_CHANGES;
    let mut pieces = block_if_large(is_large, || transaction.record()).pieces;
    let last_piece = pieces.pop().unwrap_or_default();
    let writer = forwarder.writer();
    let is_staged = !pieces.is_empty();

    let stage = |piece| leader.queue.push(LogOperation::Stage { writer, piece });
    let staged = futures::stream::iter(pieces).map(stage).buffered(PIECES_IN_FLIGHT);
    let outcome = match staged.try_collect().await {
        Ok(()) => prepare_and_log(leader, forwarder, &transaction, last_piece).await,
        Err(LeadershipLost) => Err(LeadershipLost.into()),
    };
    let has_definitions = transaction.has_definitions();
    block_if_large(is_large, || drop(transaction));
    if outcome.is_err() && is_staged {
        let _ = leader.queue.push(LogOperation::Discard { writer }).await;
    }
    if has_definitions {
        leader.sweep_generations(None);
    }
    outcome
}

async fn prepare_and_log(
    leader: &Arc<Leader>,
    mut forwarder: ChangeForwarder,
    transaction: &Transaction,
    last_piece: Bytes,
) -> Result<()> {
    let writer = forwarder.writer();
    // The gap leaves room for more small commits than can be applied in the time that this one takes.
    let changes = change_count(transaction);
    let gap = (changes > MAX_CHANGES_APPLIED_AT_ONCE && !transaction.has_definitions())
        .then(|| u32::try_from(changes).unwrap_or(u32::MAX));
    let (applied, queued_at) = loop {
        let starts = leader.captures.starts();
        forwarder.catch_up(leader, transaction).await?;

        // The link's thread queues the commit as soon as the shards have answered. To wake this
        // session for that would put it behind every statement that is waiting for a thread.
        let preparation = forwarder.preparation();
        let (notifier, mut applied) = oneshot::channel();
        let last_piece = last_piece.clone();
        let unqueued = UnqueuedCommit { forwarder, notifier, last_piece, gap };
        let handoff =
            Arc::new(Mutex::new(CommitHandoff { unqueued: Some(unqueued), queued: None }));
        let queuing_leader = leader.clone();
        let shared = Arc::downgrade(&handoff);
        preparation.start(move |for_feed| queue(&queuing_leader, &shared, starts, for_feed));
        let early = timeout(CHECK_AFTER, &mut applied).await;

        let CommitHandoff { unqueued, queued } = std::mem::take(&mut *handoff.lock());
        if let Some((_batch_guard, queued_at)) = queued {
            break (if let Ok(outcome) = early { outcome } else { applied.await }, queued_at);
        }
        // It was not queued, and now cannot be. Either a shard is slow or has failed, or a capture
        // has begun or ended, or the incarnation is over.
        forwarder = unqueued.expect("it is taken only to be queued").forwarder;
        forwarder.durable().await?;
        if leader.has_ended() {
            return Err(LeadershipLost.into());
        }
    };
    let visible = match applied {
        Ok(()) if gap.is_some() => leader.publish(writer).await,
        applied => applied.map_err(|_| LeadershipLost),
    };
    CommitStage::Log.record(queued_at.elapsed());
    visible.map_err(|LeadershipLost| {
        leader.end();
        SqlState::TRANSACTION_RESOLUTION_UNKNOWN.because(
            "this store lost the lead during the commit; connect again to see whether it took effect",
        )
    })
}

/// Queues a commit whose changes are durable, unless its session has taken it back.
fn queue(
    leader: &Leader,
    handoff: &Weak<Mutex<CommitHandoff>>,
    starts: u64,
    for_feed: Option<Commit>,
) {
    let Some(handoff) = handoff.upgrade().filter(|_| !leader.has_ended()) else { return };
    leader.captures.unless_started_since(starts, || {
        let mut handoff = handoff.lock();
        let Some(UnqueuedCommit { forwarder, notifier, last_piece, gap }) = handoff.unqueued.take()
        else {
            return;
        };
        let writer = forwarder.writer();
        let commit = match gap {
            Some(gap) => LogOperation::CommitLater { writer, last_piece, for_feed, gap },
            None => LogOperation::Commit { writer, last_piece, for_feed },
        };
        forwarder.hand_over();
        handoff.queued = Some((leader.queue.push_with(commit, notifier), Instant::now()));
    });
    // If a capture has begun, the commit was not queued. Dropping its receipt tells the session so.
    if let Some(unqueued) = &mut handoff.lock().unqueued {
        unqueued.notifier = oneshot::channel().0;
    }
}

fn change_count(transaction: &Transaction) -> usize {
    transaction.written_tables().map(|table| transaction.change_count(table.id())).sum()
}

fn block_if_large<T>(is_large: bool, work: impl FnOnce() -> T) -> T {
    if is_large { block_in_place(work) } else { work() }
}
