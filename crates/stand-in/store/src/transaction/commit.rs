//! Committing a transaction. This is a two-phase commit: the shards prepare, and the store's log
//! holds the decision.
//!
//! ```text
//!   stage all pieces but the last ─► catch up ─► prepare ─► queue the commit ─► applied ─► unlock
//!                                       ▲                         │
//!                                       └── a capture started ────┘
//! ```
//!
//! A large commit is written between later commits. A second operation then makes it visible.
//!
//! Until the commit is queued, any failure aborts the transaction. After that, the log decides.
//! Either we see the commit applied, or we end the incarnation and report that the outcome is
//! unknown.
//!
//! A commit to an indexed table also has the map confirm the epoch, while the shards prepare and again
//! before it is acknowledged. So a database that `adopt` has replaced acknowledges none.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use snapdex_link::BatchInFlightGuard;
use snapdex_mvcc::Commit;
use snapdex_protocol::latency::CommitStage;
use snapdex_rows::{Result, SqlState, Transaction};
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::change_forwarder::{CatchUp, ChangeForwarder};
use crate::index_descriptor::{catalogue_entry, expect_rebuildable};
use crate::leader::{ApplyNotifier, Confirmation, Leader, LeadershipLost, begin_confirmation};
use crate::replica::{LogOperation, Spacing};
use crate::table_budget::TableMemoryBudget;

/// The maximum number of pieces of one commit in the queue. This limits how long it delays others.
const PIECES_IN_FLIGHT: usize = 2;

/// Processing more changes than this inline would delay the other sessions on the thread.
const MAX_INLINE_CHANGES: usize = 2000;

/// Applying more changes than this at once would delay other commits for milliseconds. All these
/// limits count changes by their [cost](Transaction::write_cost).
const MAX_CHANGES_APPLIED_AT_ONCE: usize = 500;

/// Writing more changes than this takes so long that smaller large commits must be able to go ahead.
/// That costs the commit one more entry in the log.
const MAX_CHANGES_AWAITED: usize = 20_000;

/// After this time, a waiting session checks whether its commit has been queued.
const CHECK_AFTER: Duration = Duration::from_millis(100);

/// Passes a commit from its session to the link's thread. The side that takes `unqueued` owns the
/// commit: the link's thread queues it, and the session retries or aborts it.
#[derive(Default)]
struct CommitHandoff {
    unqueued: Option<CommitAwaitingDurability>,
    queued: Option<(BatchInFlightGuard, Instant)>,
}

/// A commit that will be queued as soon as its changes are durable on the shards.
struct CommitAwaitingDurability {
    forwarder: ChangeForwarder,
    notifier: ApplyNotifier,
    last_piece: Bytes,
    spacing: Option<Spacing>,
}

/// Commits `transaction`, which has changes.
pub async fn commit(
    leader: &Arc<Leader>,
    table_budget: &TableMemoryBudget,
    forwarder: ChangeForwarder,
    transaction: Transaction,
) -> Result<()> {
    leader.expect_no_loss().await?;
    if leader.is_low_on_disk() && transaction.makes_rows() {
        return Err(SqlState("53100").because(
            "the stores' disks are nearly full; free some space, or delete rows or tables",
        ));
    }
    let room = table_budget.admit(&leader.database, &transaction)?;
    let is_large = transaction.write_cost() > MAX_INLINE_CHANGES;
    block_if_large(is_large, || expect_rebuildable(&transaction))?;
    let mut pieces = block_if_large(is_large, || transaction.record()).pieces;
    // All pieces but the last are logged first. They have no effect until the last one commits
    // them.
    let last_piece = pieces.pop().unwrap_or_default();
    let writer = forwarder.writer();
    let is_staged = !pieces.is_empty();
    let is_indexed = writes_indexed_table(&transaction);

    let stage = |piece| leader.queue.push(LogOperation::Stage { writer, piece });
    let staged = futures::stream::iter(pieces).map(stage).buffered(PIECES_IN_FLIGHT);
    let outcome = match staged.try_collect().await {
        Ok(()) => {
            let confirmation = confirm_beside_shards(leader, is_indexed);
            prepare_and_log(leader, forwarder, &transaction, last_piece, confirmation).await
        }
        Err(LeadershipLost) => Err(LeadershipLost.into()),
    };
    // The commit has been applied or has failed, so the locks can be released.
    let has_definitions = transaction.has_definitions();
    let newly_indexed = transaction.newly_indexed_tables();
    block_if_large(is_large, || drop(transaction));
    drop(room);
    if outcome.is_err() && is_staged {
        let _ = leader.queue.push(LogOperation::Discard { writer }).await;
    }
    if has_definitions {
        leader.sweep_generations(None);
    }
    let begun = outcome?;
    if is_indexed && !begun.unwrap_or_else(|| leader.confirm_epoch()).await {
        return Err(SqlState::TRANSACTION_RESOLUTION_UNKNOWN.because(
            "the stores have this commit, but the search cluster has not confirmed that they are \
             still its database; connect again to see whether it took effect",
        ));
    }
    // Otherwise the session's next statements would scan the tables that it has just indexed.
    for table in newly_indexed {
        leader.has_filled_indexes(&table).await;
    }
    Ok(())
}

fn writes_indexed_table(transaction: &Transaction) -> bool {
    let mut written = transaction.written_tables();
    written.any(|it| {
        transaction.table(&it.schema().name).is_some_and(|it| catalogue_entry(&it).is_some())
    })
}

/// Begins the first confirmation of the epoch. It succeeds at once unless it `is_needed`.
fn confirm_beside_shards(leader: &Leader, is_needed: bool) -> Confirmation {
    let link = leader.link.clone();
    begin_confirmation(async move {
        if is_needed { link.confirm_epoch_beside_shards().await } else { Ok(()) }
    })
}

/// Returns the second confirmation, if one has begun since the commit became visible.
async fn prepare_and_log(
    leader: &Arc<Leader>,
    mut forwarder: ChangeForwarder,
    transaction: &Transaction,
    last_piece: Bytes,
    confirmation: Confirmation,
) -> Result<Option<Confirmation>> {
    let writer = forwarder.writer();
    let spacing = spacing_before(transaction);
    let mut catch_up = CatchUp::begin(leader);
    let (applied, queued_at) = loop {
        // Read before sending the changes: `queue` rejects the commit if a capture starts after
        // this.
        let starts = leader.captures.starts();
        forwarder.continue_catch_up(leader, transaction, &mut catch_up).await?;
        forwarder.await_indexing().await?;

        // The link's thread queues the commit as soon as the shards have answered. If this session
        // were woken to do that, it would wait behind every statement that needs a thread.
        let preparation = forwarder.preparation();
        let (notifier, mut applied) = oneshot::channel();
        let last_piece = last_piece.clone();
        let unqueued = CommitAwaitingDurability { forwarder, notifier, last_piece, spacing };
        let handoff =
            Arc::new(Mutex::new(CommitHandoff { unqueued: Some(unqueued), queued: None }));
        let queuing_leader = leader.clone();
        let shared = Arc::downgrade(&handoff);
        let confirming = confirmation.clone();
        preparation.start(move |for_feed| {
            let mut queuing = Box::pin(async move {
                if confirming.await {
                    queue(&queuing_leader, &shared, starts, for_feed);
                }
            });
            if queuing.as_mut().now_or_never().is_none() {
                tokio::spawn(queuing);
            }
        });
        let early = timeout(CHECK_AFTER, &mut applied).await;

        let CommitHandoff { unqueued, queued } = std::mem::take(&mut *handoff.lock());
        if let Some((_batch_guard, queued_at)) = queued {
            drop(catch_up);
            break (if let Ok(outcome) = early { outcome } else { applied.await }, queued_at);
        }
        // The commit was not queued, and the link's thread can no longer queue it. A shard is slow
        // or has failed, or a capture has started or ended, or the incarnation is over. Wait for
        // the shards here, where an error can be returned, and then try again.
        forwarder = unqueued.expect("it is taken only to be queued").forwarder;
        forwarder.durable().await?;
        if leader.has_ended() {
            return Err(LeadershipLost.into());
        }
        if !confirmation.clone().await {
            return Err(if leader.has_ended() {
                LeadershipLost.into()
            } else {
                SqlState("57014").because(
                "the search cluster's map has not confirmed that this is still its database; run \
                 `snapdex status`",
            )
            });
        }
    };
    // A large commit is durable now, but becomes visible only when it is published.
    let visible = match applied {
        Ok(_) if spacing.is_some() => leader.publish(writer).await.map(|()| None),
        applied => applied.map_err(|_| LeadershipLost),
    };
    CommitStage::Log.record(queued_at.elapsed());
    visible.map_err(|LeadershipLost| {
        leader.end();
        SqlState::TRANSACTION_RESOLUTION_UNKNOWN.because(
            "this store lost leadership during the commit; connect again to see whether it took effect",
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
        let Some(CommitAwaitingDurability { forwarder, notifier, last_piece, spacing }) =
            handoff.unqueued.take()
        else {
            return;
        };
        let writer = forwarder.writer();
        let commit = match spacing {
            Some(spacing) => LogOperation::CommitLarge { writer, last_piece, for_feed, spacing },
            None => LogOperation::Commit { writer, last_piece, for_feed },
        };
        forwarder.hand_over();
        handoff.queued = Some((leader.queue.push_with(commit, notifier), Instant::now()));
    });
    // If a capture has started, the commit was not queued. Dropping its notifier wakes the session,
    // which retries.
    if let Some(unqueued) = &mut handoff.lock().unqueued {
        unqueued.notifier = oneshot::channel().0;
    }
}

/// The positions that a large commit leaves for others, which are more than can be applied while it
/// is written.
fn spacing_before(transaction: &Transaction) -> Option<Spacing> {
    let changes = transaction.write_cost();
    (changes > MAX_CHANGES_APPLIED_AT_ONCE).then(|| Spacing {
        gap: u32::try_from(changes).unwrap_or(u32::MAX),
        leaves_spare: changes > MAX_CHANGES_AWAITED,
    })
}

fn block_if_large<T>(is_large: bool, work: impl FnOnce() -> T) -> T {
    if is_large { block_in_place(work) } else { work() }
}

#[cfg(test)]
mod tests {
    use snapdex_rows::{
        Column, ColumnType, Database, Datum, OnConflict, PendingCommit, Position, Schema,
        SecondaryIndexDefinition,
    };

    use super::*;

    #[tokio::test]
    async fn a_large_commit_lets_others_go_ahead_even_if_it_has_ddl() -> Result<()> {
        let columns = vec![Column::new("id", ColumnType::BigInt)];
        let mut transaction = Transaction::begin(&Database::new(), "a test");
        transaction.create_table(Schema { name: "t".into(), columns, key: 0 }).await?;
        let table = transaction.open("t").await?;
        assert_eq!(spacing_before(&transaction), None);
        for id in 0..1000 {
            let row = table.schema().row(vec![Datum::Int(id)])?;
            transaction.insert(&table, row, OnConflict::Fail).await?;
        }
        assert_eq!(spacing_before(&transaction), Some(Spacing { gap: 1000, leaves_spare: false }));
        Ok(())
    }

    #[tokio::test]
    async fn a_few_costly_rows_make_a_large_commit_that_is_written_a_row_at_a_time() -> Result<()> {
        const ROWS: usize = 10;
        const STEP: usize = 64;
        for (indexes, text_bytes) in [(300, 1), (1, 300_000)] {
            let database = Database::new();
            let column = |at| Column::new(format!("c{at}"), ColumnType::Text);
            let columns = (0..=indexes).map(column).collect();
            let mut setup = Transaction::begin(&database, "a test");
            setup.create_table(Schema { name: "t".into(), columns, key: 0 }).await?;
            for column in 1..=indexes {
                let table = setup.open("t").await?;
                let index = SecondaryIndexDefinition { name: format!("i{column}"), column };
                setup.create_index(&table, index).await?;
            }
            setup.commit()?;

            let mut transaction = Transaction::begin(&database, "a test");
            let table = transaction.open("t").await?;
            for id in 0..ROWS {
                let mut values = vec![Datum::Text("x".repeat(text_bytes)); indexes + 1];
                values[0] = Datum::Text(id.to_string());
                transaction.insert(&table, table.schema().row(values)?, OnConflict::Fail).await?;
            }
            // The gap must last while the rows are written.
            let Spacing { gap, .. } = spacing_before(&transaction).expect("it is large");
            assert!(gap as usize >= ROWS * STEP);
            let mut commit = PendingCommit::begin(&database, transaction.record(), Position(100));
            while !commit.is_written() {
                let before = table.live_rows();
                commit.write(STEP)?;
                assert!(table.live_rows() <= before + 1);
            }
            assert_eq!(table.live_rows(), ROWS as u64);
        }
        Ok(())
    }
}
