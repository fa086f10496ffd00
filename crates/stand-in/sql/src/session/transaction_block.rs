//! Transaction blocks and savepoints.
//!
//! An error rolls back at once, to the last savepoint or else completely. So a failed block does
//! not keep locks that it can never use. The block itself stays open, and rejects statements, until
//! the client rolls back.

use std::sync::Arc;
use std::time::Duration;

use pgwire::messages::response::TransactionStatus;
use snapdex_rows::Savepoint;

use crate::Leadership;
use crate::backends::Backend;
use crate::error::{Result, SqlState};
use crate::memory_accounting::MemoryCharge;
use crate::session_transaction::SessionTransaction;
use crate::settings::Settings;

const MAX_SAVEPOINTS: usize = 1 << 20;

pub(super) struct TransactionBlock {
    status: TransactionStatus,
    /// The transaction, which begins on first use, and the settings from before it began.
    session_txn: Option<(SessionTransaction, Settings)>,
    savepoints: Vec<NamedSavepoint>,
    pub settings: Settings,
    owner: Arc<str>,
}

/// A savepoint, with the session state that a rollback to it restores.
struct NamedSavepoint {
    name: String,
    savepoint: Savepoint,
    settings: Settings,
    is_read_only: bool,
    _memory: MemoryCharge,
}

impl TransactionBlock {
    pub fn new(settings: Settings, owner: Arc<str>) -> TransactionBlock {
        TransactionBlock {
            status: TransactionStatus::Idle,
            session_txn: None,
            savepoints: Vec::new(),
            settings,
            owner,
        }
    }

    pub fn status(&self) -> TransactionStatus {
        self.status
    }

    /// Whether BEGIN opened it.
    pub fn is_explicit(&self) -> bool {
        self.status != TransactionStatus::Idle
    }

    pub fn has_failed(&self) -> bool {
        self.status == TransactionStatus::Error
    }

    pub fn has_changes(&self) -> bool {
        self.session_txn
            .as_ref()
            .is_some_and(|(session_txn, _)| session_txn.transaction.has_changes())
    }

    /// The size of the transaction's changes.
    pub fn changed_bytes(&self) -> usize {
        self.session_txn.as_ref().map_or(0, |(session_txn, _)| session_txn.transaction.size_bytes())
    }

    /// How many savepoints are open.
    pub fn depth(&self) -> usize {
        self.savepoints.len()
    }

    pub fn idle_timeout(&self) -> Option<Duration> {
        self.settings.now().idle_timeout.filter(|_| self.is_explicit())
    }

    pub fn check(&self) -> Result<()> {
        if self.has_failed() {
            return Err(SqlState::IN_FAILED_SQL_TRANSACTION.because(
                "current transaction is aborted, commands ignored until end of transaction block",
            ));
        }
        Ok(())
    }

    /// The transaction, and the settings that it may change.
    pub fn session_txn(
        &mut self,
        leadership: &dyn Leadership,
        backend: &Backend,
    ) -> Result<(&mut SessionTransaction, &mut Settings)> {
        self.check()?;
        let session_txn = match &mut self.session_txn {
            Some((session_txn, _)) => session_txn,
            none => {
                let session_txn =
                    SessionTransaction::begin(leadership, self.owner.clone(), self.settings.now())?;
                backend.begins(session_txn.transaction.lock_owner());
                &mut none.insert((session_txn, self.settings.clone())).0
            }
        };
        Ok((session_txn, &mut self.settings))
    }

    pub fn begin(&mut self) {
        self.status = TransactionStatus::Transaction;
    }

    /// Ends the block, whether or not the commit succeeds.
    pub async fn commit(&mut self) -> Result<()> {
        let Some((session_txn, before)) = self.end() else { return Ok(()) };
        let committed = session_txn.commit().await;
        match committed {
            Ok(()) => self.settings.commit(),
            Err(_) => self.settings = before,
        }
        committed
    }

    pub fn roll_back(&mut self) {
        if let Some((_, before)) = self.end() {
            self.settings = before;
        }
    }

    fn end(&mut self) -> Option<(SessionTransaction, Settings)> {
        self.status = TransactionStatus::Idle;
        self.savepoints.clear();
        self.session_txn.take()
    }

    /// Rolls back after an error. Returns the savepoint depth from which everything was undone.
    pub fn fail(&mut self) -> usize {
        let is_explicit = self.is_explicit();
        if self.savepoints.is_empty() {
            self.roll_back()
        } else {
            self.restore_last_savepoint()
        }
        if is_explicit {
            self.status = TransactionStatus::Error;
        }
        self.depth()
    }

    pub fn savepoint(&mut self, name: &str) -> Result<()> {
        self.require_explicit("SAVEPOINT")?;
        if self.savepoints.len() == MAX_SAVEPOINTS {
            return Err(
                SqlState::PROGRAM_LIMIT_EXCEEDED.because("too many savepoints; release some")
            );
        }
        let is_shared =
            self.savepoints.last().is_some_and(|saved| saved.settings.is_same(&self.settings));
        let settings_bytes = if is_shared { 0 } else { self.settings.size_bytes() };
        let memory = MemoryCharge::of(size_of::<NamedSavepoint>() + name.len() + settings_bytes)?;
        self.savepoints.extend(self.session_txn.as_ref().map(|(session_txn, _)| NamedSavepoint {
            name: name.into(),
            savepoint: session_txn.transaction.savepoint(),
            settings: self.settings.clone(),
            is_read_only: session_txn.is_read_only,
            _memory: memory,
        }));
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        self.require_explicit("RELEASE SAVEPOINT")?;
        let ordinal = self.find(name)?;
        if let Some((session_txn, _)) = &mut self.session_txn {
            session_txn.is_read_only = self.savepoints[ordinal].is_read_only;
        }
        self.savepoints.truncate(ordinal);
        Ok(())
    }

    pub fn roll_back_to(&mut self, name: &str) -> Result<()> {
        self.require_explicit("ROLLBACK TO SAVEPOINT")?;
        self.savepoints.truncate(self.find(name)? + 1);
        self.restore_last_savepoint();
        self.status = TransactionStatus::Transaction;
        Ok(())
    }

    fn restore_last_savepoint(&mut self) {
        if let (Some((session_txn, _)), Some(saved)) =
            (&mut self.session_txn, self.savepoints.last())
        {
            session_txn.roll_back_to(saved.savepoint);
            session_txn.transaction.end_statement();
            session_txn.is_read_only = saved.is_read_only;
            self.settings = saved.settings.clone();
        }
    }

    fn find(&self, name: &str) -> Result<usize> {
        self.savepoints.iter().rposition(|saved| saved.name == name).ok_or_else(|| {
            SqlState::INVALID_SAVEPOINT_SPECIFICATION
                .because(format!("savepoint \"{name}\" does not exist"))
        })
    }

    pub fn require_explicit(&self, command: &str) -> Result<()> {
        if !self.is_explicit() {
            return Err(SqlState::NO_ACTIVE_SQL_TRANSACTION
                .because(format!("{command} can only be used in transaction blocks")));
        }
        Ok(())
    }
}
