//! A session's open transaction: the row store's transaction, the host's hooks, and its modes.

use std::sync::Arc;

use snapdex_rows::{Isolation, Savepoint, Transaction};

use crate::error::{Result, SqlState};
use crate::settings::{self, SettingValues};
use crate::value::time;
use crate::{Leadership, TransactionHooks};

pub(crate) struct SessionTransaction {
    /// Declared before `transaction`, so that it is dropped while the locks are still held.
    pub hooks: Box<dyn TransactionHooks>,
    pub transaction: Transaction,
    pub began_micros: i64,
    pub is_read_only: bool,
}

impl SessionTransaction {
    pub fn begin(
        leadership: &dyn Leadership,
        owner: Arc<str>,
        defaults: &SettingValues,
    ) -> Result<SessionTransaction> {
        let mut session_txn = SessionTransaction {
            hooks: leadership.hooks(),
            transaction: Transaction::begin(leadership.database(), owner),
            began_micros: time::now(),
            is_read_only: defaults.is_read_only_by_default,
        };
        session_txn.set_isolation(defaults.default_isolation)?;
        Ok(session_txn)
    }

    pub fn has_run_statements(&self) -> bool {
        self.transaction.command().0 > 0
    }

    pub fn set_isolation(&mut self, level: &str) -> Result<()> {
        self.transaction.set_isolation(match settings::isolation("transaction_isolation", level)? {
            "repeatable read" => Isolation::RepeatableRead,
            _ => Isolation::ReadCommitted,
        })
    }

    pub fn set_read_only(&mut self, is_read_only: bool) -> Result<()> {
        if self.is_read_only && !is_read_only && self.has_run_statements() {
            return Err(SqlState::ACTIVE_SQL_TRANSACTION
                .because("transaction read-write mode must be set before any query"));
        }
        self.is_read_only = is_read_only;
        Ok(())
    }

    /// One of the transaction's modes, or else one of the session's settings.
    pub fn setting<'a>(&self, name: &str, session: &'a SettingValues) -> Result<&'a str> {
        Ok(match (name, self.transaction.isolation()) {
            ("transaction_isolation", Isolation::ReadCommitted) => "read committed",
            ("transaction_isolation", Isolation::RepeatableRead) => "repeatable read",
            ("transaction_read_only", _) if self.is_read_only => "on",
            ("transaction_read_only", _) => "off",
            _ => session.get(name)?,
        })
    }

    pub fn roll_back_to(&mut self, savepoint: Savepoint) {
        self.transaction.roll_back_to(savepoint);
        self.hooks.rolled_back(&self.transaction, savepoint);
    }

    pub async fn commit(self) -> Result<()> {
        if self.has_run_statements() { self.hooks.commit(self.transaction).await } else { Ok(()) }
    }
}
