//! What sessions need from the process around them.
//!
//! Sessions know SQL and rows, and nothing of replication or search. Three traits, each made by the
//! one before, let the process add those:
//!
//! ```text
//!   Host ── admit ──► Tenure ── escort ──► Escort
//!   the process       one spell of         its state for
//!                     serving sessions     one transaction
//! ```
//!
//! Any future but that of [`TransactionHooks::commit`] may be dropped while it waits, because of a cancel
//! request, a timeout or the client's death. A rollback, to a savepoint or entire, then follows.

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

/// A spell in which the host serves sessions, such as one term as leader.
#[async_trait]
pub trait Leadership: Send + Sync {
    /// The tables.
    fn database(&self) -> &Database;

    /// Resolves when the spell is over. Its sessions then tell their clients this, and close.
    async fn ended(&self) -> Error;

    /// The state for a transaction that is beginning.
    fn hooks(&self) -> Box<dyn TransactionHooks>;
}

/// Goes with one transaction from beginning to end. Unless it commits, it is dropped
/// just before the [`Transaction`] is.
#[async_trait]
pub trait TransactionHooks: Send {
    /// Returns once the database's present holds every commit that was acknowledged before the
    /// call. A statement that needs a new snapshot takes it straight afterwards.
    async fn confirm(&mut self, purpose: SnapshotPurpose) -> Result<()>;

    /// The transaction may have new changes. Called after each statement that writes, and about
    /// every thousand rows within one, which waits meanwhile.
    async fn advance(&mut self, transaction: &Transaction) -> Result<()>;

    /// A statement has changed rows or found none to change, and has no rows to return. It `took` this long, and `lock_wait`
    /// was the part that it spent waiting for other transactions. This is only for metrics.
    fn record_write(&self, _took: Duration, _lock_wait: Duration) {}

    /// The transaction has just rolled back to `savepoint`. A statement that fails after a
    /// savepoint does that at once, so this may come twice.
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

    /// Commits a transaction that ran any statement, even if that changed nothing.
    /// It is always awaited to its end, so it must bound its
    /// own wait. An error means that nothing was committed, unless it is 08007.
    async fn commit(self: Box<Self>, transaction: Transaction) -> Result<()>;
}

/// What a statement wants a snapshot for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotPurpose {
    /// Anything that shows the client what the snapshot holds before the transaction commits.
    Read,
    /// A write that returns no rows, and whose snapshot no later statement will use. Until
    /// [`TransactionHooks::commit`] has succeeded, the client can learn only how many rows it would change.
    /// A host whose commits, even the empty ones, prove that it was current need not confirm this.
    /// If the write fails or changes nothing, a confirmation for [`SnapshotPurpose::Read`] follows.
    Write,
}

/// A call of a `snapdex.*` function. One with a NULL argument is NULL, and is never made.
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
    /// Never waits: a notice is left out if the client is far behind.
    pub fn send(&self, message: impl Into<String>) {
        self.send_as(SqlState::SUCCESSFUL_COMPLETION, message);
    }

    pub(crate) fn send_as(&self, state: SqlState, message: impl Into<String>) {
        let _ = self.0.try_send(state.because(message));
    }
}
