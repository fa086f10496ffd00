//! Transaction blocks and savepoints.
//!
//! An error undoes work at once, back to the last savepoint or else entirely, so that a failed
//! block holds no lock that it can never use. The block itself stays, and refuses statements, until
//! the client rolls back.

use std::sync::Arc;
use std::time::Duration;

use pgwire::messages::response::TransactionStatus;
use snapdex_rows::Savepoint;

use crate::Tenure;
use crate::accounting::Memory;
use crate::backends::Backend;
use crate::error::{Result, SqlState};
use crate::settings::Settings;
use crate::work::Work;

const MAX_SAVEPOINTS: usize = 1 << 20;

pub(super) struct Block {
    status: TransactionStatus,
    /// The transaction, which begins when something first needs it, and the settings before it.
    work: Option<(Work, Settings)>,
    marks: Vec<Mark>,
    pub settings: Settings,
    owner: Arc<str>,
}

/// A savepoint, with all else that a rollback to it restores.
struct Mark {
    name: String,
    savepoint: Savepoint,
    settings: Settings,
    is_read_only: bool,
    _memory: Memory,
}

impl Block {
    pub fn new(settings: Settings, owner: Arc<str>) -> Block {
        Block { status: TransactionStatus::Idle, work: None, marks: Vec::new(), settings, owner }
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
        self.work.as_ref().is_some_and(|(work, _)| work.transaction.has_changes())
    }

    /// The size of the transaction's changes.
    pub fn changed_bytes(&self) -> usize {
        self.work.as_ref().map_or(0, |(work, _)| work.transaction.size_bytes())
    }

    /// How many savepoints are open.
    pub fn depth(&self) -> usize {
        self.marks.len()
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
    pub fn work(
        &mut self,
        tenure: &dyn Tenure,
        backend: &Backend,
    ) -> Result<(&mut Work, &mut Settings)> {
        self.check()?;
        let work = match &mut self.work {
            Some((work, _)) => work,
            none => {
                let work = Work::begin(tenure, self.owner.clone(), self.settings.now())?;
                backend.begins(work.transaction.lock_owner());
                &mut none.insert((work, self.settings.clone())).0
            }
        };
        Ok((work, &mut self.settings))
    }

    pub fn begin(&mut self) {
        self.status = TransactionStatus::Transaction;
    }

    /// Ends the block, whether or not the commit succeeds.
    pub async fn commit(&mut self) -> Result<()> {
        let Some((work, before)) = self.end() else { return Ok(()) };
        let committed = work.commit().await;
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

    fn end(&mut self) -> Option<(Work, Settings)> {
        self.status = TransactionStatus::Idle;
        self.marks.clear();
        self.work.take()
    }

    /// Returns the depth from which all was undone.
    pub fn fail(&mut self) -> usize {
        let is_explicit = self.is_explicit();
        if self.marks.is_empty() {
            self.roll_back()
        } else {
            self.restore_last_mark()
        }
        if is_explicit {
            self.status = TransactionStatus::Error;
        }
        self.depth()
    }

    pub fn savepoint(&mut self, name: &str) -> Result<()> {
        self.require_explicit("SAVEPOINT")?;
        if self.marks.len() == MAX_SAVEPOINTS {
            return Err(
                SqlState::PROGRAM_LIMIT_EXCEEDED.because("too many savepoints; release some")
            );
        }
        let is_shared = self.marks.last().is_some_and(|mark| mark.settings.is_same(&self.settings));
        let settings_bytes = if is_shared { 0 } else { self.settings.size_bytes() };
        let memory = Memory::of(size_of::<Mark>() + name.len() + settings_bytes)?;
        self.marks.extend(self.work.as_ref().map(|(work, _)| Mark {
            name: name.into(),
            savepoint: work.transaction.savepoint(),
            settings: self.settings.clone(),
            is_read_only: work.is_read_only,
            _memory: memory,
        }));
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        self.require_explicit("RELEASE SAVEPOINT")?;
        let place = self.find(name)?;
        if let Some((work, _)) = &mut self.work {
            work.is_read_only = self.marks[place].is_read_only;
        }
        self.marks.truncate(place);
        Ok(())
    }

    pub fn roll_back_to(&mut self, name: &str) -> Result<()> {
        self.require_explicit("ROLLBACK TO SAVEPOINT")?;
        self.marks.truncate(self.find(name)? + 1);
        self.restore_last_mark();
        self.status = TransactionStatus::Transaction;
        Ok(())
    }

    fn restore_last_mark(&mut self) {
        if let (Some((work, _)), Some(mark)) = (&mut self.work, self.marks.last()) {
            work.roll_back_to(mark.savepoint);
            work.transaction.end_statement();
            work.is_read_only = mark.is_read_only;
            self.settings = mark.settings.clone();
        }
    }

    fn find(&self, name: &str) -> Result<usize> {
        self.marks.iter().rposition(|mark| mark.name == name).ok_or_else(|| {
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
