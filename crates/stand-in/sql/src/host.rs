//! The interface between SQL sessions and the process that hosts them.
//!
//! Sessions know about SQL and rows, but not about replication or search. The host adds those
//! through three traits, each of which creates the next:
//!
//! ```text
//!   Host ── admit ──► Leadership ── hooks ──► TransactionHooks
//!   the process       one period of           the host's state for
//!                     serving sessions        one transaction
//! ```
//!
//! Any future except that of [`TransactionHooks::commit`] may be dropped while it waits, because of
//! a cancel request, a timeout or a lost connection. A rollback then follows, either to a savepoint
//! or of the whole transaction.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use snapdex_rows::{Database, Error, Result, Savepoint, Snapshot, SqlState, Transaction};
use tokio::sync::mpsc;

/// A process that serves SQL.
#[async_trait]
pub trait Host: Send + Sync + 'static {
    /// Admits a session, or refuses it, usually with 57P03.
    async fn admit(&self) -> Result<Arc<dyn Leadership>>;
}

/// A period during which the host serves sessions, such as one Raft term as leader.
#[async_trait]
pub trait Leadership: Send + Sync {
    /// The tables.
    fn database(&self) -> &Database;

    /// Resolves when the period is over. Its sessions then send this error to their clients, and
    /// close.
    async fn ended(&self) -> Error;

    /// Creates the hooks for a new transaction.
    fn hooks(&self) -> Box<dyn TransactionHooks>;
}

/// The host's state and callbacks for one transaction, like PostgreSQL's `XactCallback`. On abort,
/// it is dropped just before the [`Transaction`].
#[async_trait]
pub trait TransactionHooks: Send {
    /// Returns once the database has applied every commit that was acknowledged before the call. A
    /// statement that needs a new snapshot takes it straight afterwards.
    async fn confirm(&mut self, purpose: SnapshotPurpose) -> Result<()>;

    /// Tells the host that the transaction may have new changes. It is called after each statement
    /// that writes, and after each batch of rows within one. The statement waits for it.
    async fn advance(&mut self, transaction: &Transaction) -> Result<()>;

    /// Records metrics for a write that returned no rows. `took` is its duration, and `lock_wait`
    /// is the part of it that was spent waiting for other transactions.
    fn record_write(&self, _took: Duration, _lock_wait: Duration) {}

    /// The transaction has just rolled back to `savepoint`. A failed statement rolls back at once,
    /// and the client's `ROLLBACK TO` repeats that, so this may be called twice.
    fn rolled_back(&mut self, transaction: &Transaction, savepoint: Savepoint);

    /// The snapshot that a token names, for `SET TRANSACTION SNAPSHOT`.
    async fn import(&mut self, token: &str) -> Result<Snapshot>;

    /// Runs a `snapdex.*` function, after its statement has begun and before that reads or writes
    /// any row. Returns the function's JSON or text, which is empty if it returns nothing.
    async fn call(
        &mut self,
        transaction: &mut Transaction,
        call: SnapdexFunctionCall<'_>,
        notices: &NoticeSender,
    ) -> Result<String>;

    /// Commits a transaction that ran any statement, even if it changed nothing. The future is
    /// never dropped early, so it must limit its own wait. Any error except 08007 means that
    /// nothing was committed.
    async fn commit(self: Box<Self>, transaction: Transaction) -> Result<()>;
}

/// Why a statement needs a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotPurpose {
    /// The client will see data from the snapshot before the transaction commits.
    Read,
    /// A write that returns no rows, and whose snapshot no later statement will use. Until
    /// [`TransactionHooks::commit`] has succeeded, the client can learn only the number of changed
    /// rows. So a host may skip the confirmation, if each of its commits (even an empty one) proves
    /// that it was up to date. If the write fails or changes nothing, a confirmation for
    /// [`SnapshotPurpose::Read`] follows.
    Write,
}

/// A call of a `snapdex.*` function. A call with a NULL argument returns NULL without reaching the
/// host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are those of the functions and their arguments")]
pub enum SnapdexFunctionCall<'a> {
    CreateIndex { table: &'a str, body: &'a str },
    DropIndex { table: &'a str },
    RebuildIndex { table: &'a str, body: Option<&'a str> },
    Search { table: &'a str, body: &'a str },
    Scan { table: &'a str, body: &'a str },
    Snapshot,
}

/// Sends the client a `NOTICE`, even while its statement is still running.
#[derive(Clone)]
pub struct NoticeSender(pub(crate) mpsc::Sender<Error>);

impl NoticeSender {
    /// For work that has no client.
    pub fn discarding() -> NoticeSender {
        NoticeSender(mpsc::channel(1).0)
    }

    /// Sends a notice without waiting. The notice is dropped if the client is far behind.
    pub fn send(&self, message: impl Into<String>) {
        self.send_as(SqlState::SUCCESSFUL_COMPLETION, message);
    }

    pub(crate) fn send_as(&self, state: SqlState, message: impl Into<String>) {
        let _ = self.0.try_send(state.because(message));
    }
}
