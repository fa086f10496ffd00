//! Committing.
//!
//! ```text
//!   stage all pieces but the last ─► catch up ─► prepare ─► queue the commit ─► applied ─► unlock
//!                                       ▲                         │
//!                                       └── a capture has begun ──┘
//! ```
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

/// Commits `transaction`, which has changes.
pub async fn commit(leader: &Leader, relay: Relay, transaction: Transaction) -> Result<()> {
    if leader.is_cramped() && transaction.makes_rows() {
        return Err(SqlState("53100")
            .because("the stores' disks are nearly full; make room, or delete rows or tables"));
    }
    let count = transaction.written_tables().map(|table| transaction.change_count(table.id()));
    let is_large = count.sum::<usize>() > MAX_INLINE_CHANGES;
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
    let applied = loop {
        relay.catch_up(leader, transaction).await?;
        let for_feed = relay.prepare().await?;
        if leader.has_ended() {
            return Err(Deposed.into());
        }
        let commit =
            Operation::Commit { writer: relay.writer(), last_piece: last_piece.clone(), for_feed };
        let owed = |capture: &_| relay.owes(transaction, capture);
        if let Some(applied) = leader.captures.unless_owed(owed, || leader.queue.push(commit)) {
            break applied;
        }
    };
    relay.hand_over();
    Stage::Log.time(applied).await.map_err(|Deposed| {
        leader.end();
        SqlState::TRANSACTION_RESOLUTION_UNKNOWN.because(
            "this store lost the lead during the commit; connect again to see whether it took effect",
        )
    })
}

fn labour<T>(is_large: bool, work: impl FnOnce() -> T) -> T {
    if is_large { block_in_place(work) } else { work() }
}
