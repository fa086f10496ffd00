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

use futures::{StreamExt, TryStreamExt};
use snapdex_protocol::latency::Stage;
use snapdex_rows::{Result, SqlState, Transaction};
use tokio::task::block_in_place;

use super::relay::Relay;
use crate::leader::{Deposed, Leader};
use crate::replica::Operation;

/// How many pieces of one commit wait in the queue, ahead of whoever comes next.
const PIECES_IN_FLIGHT: usize = 2;

/// Going through more changes than this would hold up the other sessions of our thread.
const MAX_INLINE_CHANGES: usize = 2000;

/// Applying more changes than this in one go would hold up other commits for milliseconds. An update
/// counts twice.
const MAX_CHANGES_APPLIED_AT_ONCE: usize = 500;

/// Commits `transaction`, which has changes.
pub async fn commit(leader: &Leader, relay: Relay, transaction: Transaction) -> Result<()> {
    if leader.is_cramped() && transaction.makes_rows() {
        return Err(SqlState("53100")
            .because("the stores' disks are nearly full; make room, or delete rows or tables"));
    }
    let is_large = change_count(&transaction) > MAX_INLINE_CHANGES;
    let mut pieces = labour(is_large, || transaction.record()).pieces;
    let last_piece = pieces.pop().unwrap_or_default();
    let (writer, is_staged) = (relay.writer(), !pieces.is_empty());

    let stage = |piece| leader.queue.push(Operation::Stage { writer, piece });
    let staged = futures::stream::iter(pieces).map(stage).buffered(PIECES_IN_FLIGHT);
    let outcome = match staged.try_collect().await {
        Ok(()) => decide(leader, relay, &transaction, last_piece).await,
        Err(Deposed) => Err(Deposed.into()),
    };
    let has_definitions = transaction.has_definitions();
    labour(is_large, || drop(transaction));
    if outcome.is_err() && is_staged {
        let _ = leader.queue.push(Operation::Discard { writer }).await;
    }
    if has_definitions {
        leader.sweep_generations(None);
    }
    outcome
}

async fn decide(
    leader: &Leader,
    mut relay: Relay,
    transaction: &Transaction,
    last_piece: bytes::Bytes,
) -> Result<()> {
    let writer = relay.writer();
    // The gap leaves room for more small commits than can be applied in the time that this one takes.
    let changes = change_count(transaction);
    let gap = (changes > MAX_CHANGES_APPLIED_AT_ONCE && !transaction.has_definitions())
        .then(|| u32::try_from(changes).unwrap_or(u32::MAX));
    let applied = loop {
        relay.catch_up(leader, transaction).await?;
        let for_feed = relay.prepare().await?;
        if leader.has_ended() {
            return Err(Deposed.into());
        }
        let last_piece = last_piece.clone();
        let commit = match gap {
            Some(gap) => Operation::CommitLater { writer, last_piece, for_feed, gap },
            None => Operation::Commit { writer, last_piece, for_feed },
        };
        let owed = |capture: &_| relay.owes(transaction, capture);
        if let Some(applied) = leader.captures.unless_owed(owed, || leader.queue.push(commit)) {
            break applied;
        }
    };
    relay.hand_over();
    let visible = async {
        applied.await?;
        if gap.is_some() { leader.publish(writer).await } else { Ok(()) }
    };
    Stage::Log.time(visible).await.map_err(|Deposed| {
        leader.end();
        SqlState::TRANSACTION_RESOLUTION_UNKNOWN.because(
            "this store lost the lead during the commit; connect again to see whether it took effect",
        )
    })
}

fn change_count(transaction: &Transaction) -> usize {
    transaction.written_tables().map(|table| transaction.change_count(table.id())).sum()
}

fn labour<T>(is_large: bool, work: impl FnOnce() -> T) -> T {
    if is_large { block_in_place(work) } else { work() }
}
