//! Forwarding a transaction's changes to the link.
//!
//! The transaction keeps a list of its changes to each table. The forwarder keeps a cursor into
//! that list for each generation. The cursor of a new generation starts at zero, so that generation
//! also gets the transaction's earlier changes. This is why an index build need not wait for open
//! transactions to end.

use std::collections::BTreeMap;

use snapdex_link as link;
use snapdex_mvcc::{Command, Generation, OwnChanges};
use snapdex_rows::{
    CommandId, Result, Row, RowChange, RowChangeKind, Savepoint, TableId, Transaction,
};
use tokio::sync::watch;

use crate::leader::{ChangeCapture, Leader};

/// How many changes are copied out of the transaction at a time.
const CHUNK: usize = 256;
/// The command of the changes that rewind a backfill. Statements are numbered from 1.
const REWIND_COMMAND: CommandId = CommandId(0);

/// Sends one transaction's changes to the link. Dropping it tells the shards that the transaction
/// aborted.
pub struct ChangeForwarder {
    writer: u64,
    link: link::Transaction,
    /// How many of its table's changes each generation has been sent.
    cursors: BTreeMap<Generation, (TableId, usize)>,
}

/// One effort to catch up, which a commit may have to repeat. Once a build has overtaken it, the
/// table's later builds wait until it is dropped. So it must not be kept during a wait for a lock or
/// for a client.
pub struct CatchUp {
    /// How many captures had started when it began.
    starts: u64,
    /// Reports to the builds that wait. It is `None` until a build overtakes this writer.
    progress: Option<watch::Sender<()>>,
}

impl CatchUp {
    pub fn begin(leader: &Leader) -> CatchUp {
        CatchUp { starts: leader.captures.starts(), progress: None }
    }
}

impl ChangeForwarder {
    pub fn new(leader: &Leader) -> ChangeForwarder {
        let writer = leader.new_writer();
        ChangeForwarder { writer, link: leader.link.transaction(writer), cursors: BTreeMap::new() }
    }

    pub fn writer(&self) -> u64 {
        self.writer
    }

    /// Whether some change has not been sent to `capture` yet.
    fn has_unsent(&self, transaction: &Transaction, capture: &ChangeCapture) -> bool {
        self.sent(capture) < transaction.change_count(capture.table)
    }

    /// Sends all unsent changes to every generation that still captures when this returns.
    pub async fn catch_up(&mut self, leader: &Leader, transaction: &Transaction) -> Result<()> {
        self.continue_catch_up(leader, transaction, &mut CatchUp::begin(leader)).await
    }

    /// Like [`Self::catch_up`], as part of an effort that may have begun earlier.
    pub async fn continue_catch_up(
        &mut self,
        leader: &Leader,
        transaction: &Transaction,
        catch_up: &mut CatchUp,
    ) -> Result<()> {
        while let Some(capture) =
            leader.captures.find(|capture| self.has_unsent(transaction, capture))
        {
            let is_overtaken =
                self.sent(&capture) == 0 && leader.captures.starts() != catch_up.starts;
            if is_overtaken {
                let progress = catch_up.progress.get_or_insert_default();
                leader.overtaken_writers.register(capture.table, progress.subscribe());
            }
            if let Some(progress) = &catch_up.progress {
                progress.send_replace(());
            }
            for change in transaction.changes(capture.table, self.sent(&capture), CHUNK) {
                self.send(&capture, change).await?;
                self.cursors.entry(capture.generation()).or_insert((capture.table, 0)).1 += 1;
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(())
    }

    /// Sends a change that only this transaction's searches see, and that is never committed.
    pub async fn send_rewind(
        &mut self,
        capture: &ChangeCapture,
        kind: RowChangeKind,
        row: Row,
    ) -> Result<()> {
        self.link.rewind_with(Command(REWIND_COMMAND.0));
        self.send(capture, RowChange { command: REWIND_COMMAND, kind, row }).await
    }

    /// Records a rollback to a savepoint. The shards are told only if it undid a change that was
    /// sent.
    pub fn rolled_back(&mut self, transaction: &Transaction, savepoint: Savepoint) {
        let undone = Command(savepoint.first_command().0)..Command(transaction.command().0 + 1);
        for (table, sent) in self.cursors.values_mut() {
            let left = transaction.change_count(*table);
            if *sent > left {
                *sent = left;
                self.link.roll_back(undone.clone());
            }
        }
    }

    /// Describes the transaction's own changes for a search. Call [`Self::catch_up`] first.
    pub fn own(&self, transaction: &Transaction) -> Option<OwnChanges> {
        self.link.own(Command(transaction.last_change()?.0 + 1))
    }

    /// Gives the shards time to index the changes of a large transaction, before it commits.
    pub async fn await_indexing(&self) -> Result<()> {
        Ok(self.link.await_indexing().await?)
    }

    /// The prepare phase of the commit, which makes all sent changes durable on the shards.
    pub fn preparation(&self) -> link::PendingCommit {
        self.link.preparation()
    }

    /// Waits until all sent changes are durable.
    pub async fn durable(&self) -> Result<()> {
        Ok(self.link.durable().await?)
    }

    /// Drops the forwarder without sending an abort. The shards will learn the outcome from the
    /// feed.
    pub fn hand_over(self) {
        self.link.disarm_abort();
    }

    fn sent(&self, capture: &ChangeCapture) -> usize {
        self.cursors.get(&capture.generation()).map_or(0, |(_, sent)| *sent)
    }

    async fn send(&mut self, capture: &ChangeCapture, change: RowChange) -> Result<()> {
        let (ChangeCapture { index, projection, .. }, RowChange { command, kind, row }) =
            (capture, change);
        let command = Command(command.0);
        let routing = projection.routing(&row);
        match kind {
            RowChangeKind::Created => {
                self.link.version(index, command, &routing, projection.row(&row)).await?;
            }
            RowChangeKind::Ended => {
                self.link.side_record(index, command, &routing, projection.key(&row)).await?;
            }
        }
        Ok(())
    }
}
