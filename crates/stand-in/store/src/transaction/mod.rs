//! The store's state for one transaction, apart from its rows: its change forwarder, snapshot
//! tokens and index builds.

mod change_forwarder;
mod commit;
mod index_build;
mod oracle_scan;
mod snapdex_functions;
mod tokens;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use snapdex_mvcc::Generation;
use snapdex_protocol::latency::CommitStage;
use snapdex_protocol::to_database::DatabaseError;
use snapdex_rows::{Position, Result, Savepoint, Snapshot, TableId, Transaction};
use snapdex_sql::{NoticeSender, SnapdexFunctionCall, SnapshotPurpose};

use self::change_forwarder::ChangeForwarder;
use self::index_build::IndexBuild;
use self::tokens::TransactionTokens;
use crate::leader::{Leader, LeadershipLost, OpenTransactionGuard};
use crate::memory_budgets::MemoryBudgets;
use crate::write_budget::WriteMemoryReservation;

/// The store's hooks for one transaction. An abort drops the fields in order. Tokens must be closed
/// before the shards learn of the abort, because an open token promises that its writes are there.
pub struct StoreTransaction {
    exports: TransactionTokens,
    forwarder: ChangeForwarder,
    builds: Vec<IndexBuild>,
    /// The snapshot of each table's last search, and the generation that answered it.
    answered: HashMap<TableId, (Position, Generation)>,
    memory: WriteMemoryReservation,
    budgets: Arc<MemoryBudgets>,
    open: OpenTransactionGuard,
    leader: Arc<Leader>,
    /// Whether the transaction used a snapshot for which leadership has not been confirmed.
    is_unconfirmed: bool,
}

impl StoreTransaction {
    pub fn new(leader: Arc<Leader>, budgets: Arc<MemoryBudgets>) -> StoreTransaction {
        let exports = TransactionTokens::new(leader.clone());
        let forwarder = ChangeForwarder::new(&leader);
        let open = leader.open_transactions.open(forwarder.writer());
        StoreTransaction {
            exports,
            forwarder,
            builds: Vec::new(),
            answered: HashMap::new(),
            memory: budgets.changes.empty_reservation(),
            budgets,
            open,
            leader,
            is_unconfirmed: false,
        }
    }

    /// What the transaction holds of the budget for changes.
    fn size_bytes(&self, transaction: &Transaction) -> usize {
        transaction.size_bytes() + self.exports.size_bytes()
    }
}

#[async_trait]
impl snapdex_sql::TransactionHooks for StoreTransaction {
    async fn confirm(&mut self, purpose: SnapshotPurpose) -> Result<()> {
        // A commit that reaches the log in our Raft term also proves leadership, so a write needs
        // no round of heartbeats.
        self.is_unconfirmed = purpose == SnapshotPurpose::Write;
        if !self.is_unconfirmed {
            self.leader.confirm().await?;
        }
        Ok(())
    }

    async fn advance(&mut self, transaction: &Transaction) -> Result<()> {
        self.memory.grow_to(self.size_bytes(transaction))?;
        self.forwarder.catch_up(&self.leader, transaction).await
    }

    fn record_write(&self, took: Duration, lock_wait: Duration) {
        CommitStage::Statement.record(took);
        if !lock_wait.is_zero() {
            CommitStage::LockWait.record(lock_wait);
        }
    }

    fn rolled_back(&mut self, transaction: &Transaction, savepoint: Savepoint) {
        self.exports.close_from(Some(savepoint.first_command()));
        self.forwarder.rolled_back(transaction, savepoint);
        self.memory.shrink_to(self.size_bytes(transaction));
        self.builds.retain(|build| build.command < savepoint.first_command());
    }

    async fn import(&mut self, token: &str) -> Result<Snapshot> {
        match self.leader.resolve(token, Duration::ZERO).await {
            Ok((snapshot, _)) => Ok(snapshot),
            Err(DatabaseError::Failed(error)) => Err(error.into()),
            Err(DatabaseError::NotLeading) => Err(LeadershipLost.into()),
        }
    }

    async fn call(
        &mut self,
        transaction: &mut Transaction,
        call: SnapdexFunctionCall<'_>,
        notices: &NoticeSender,
    ) -> Result<String> {
        match call {
            SnapdexFunctionCall::Search { table, body } => {
                return self.search(transaction, table, body).await;
            }
            SnapdexFunctionCall::Scan { table, body } => {
                return self.scan(transaction, table, body).await;
            }
            SnapdexFunctionCall::Snapshot => return self.snapshot(transaction).await,
            SnapdexFunctionCall::CreateIndex { table, body } => {
                self.create_index(transaction, table, body, notices).await?;
            }
            SnapdexFunctionCall::RebuildIndex { table, body } => {
                self.rebuild_index(transaction, table, body, notices).await?;
            }
            SnapdexFunctionCall::DropIndex { table } => self.drop_index(transaction, table).await?,
        }
        Ok(String::new())
    }

    async fn commit(self: Box<Self>, transaction: Transaction) -> Result<()> {
        let StoreTransaction {
            exports,
            forwarder,
            builds,
            memory,
            budgets,
            open,
            leader,
            is_unconfirmed,
            ..
        } = *self;
        drop(exports);
        builds.iter().for_each(|build| leader.captures.begin_commit(build.generation()));
        builds.iter().try_for_each(IndexBuild::expect_capturing)?;
        let outcome = if transaction.has_changes() {
            CommitStage::Commit
                .time(commit::commit(&leader, &budgets.tables, forwarder, transaction))
                .await
        } else if is_unconfirmed {
            leader.confirm().await.map_err(Into::into)
        } else {
            Ok(())
        };
        drop((builds, memory, open));
        outcome
    }
}
