//! Carrying out the statements that steer a session.

use super::Session;
use crate::error::{Error, Result, SqlState};
use crate::settings;
use crate::syntax::{Assignment, Command};
use crate::value::Value;
use crate::wire::Severity;

/// What a command has to say.
pub(super) enum Answer {
    Tag(&'static str),
    Shown(Value),
}

impl Session<'_> {
    /// `is_alone` says that no other statement shares the command's implicit transaction.
    pub(super) async fn command(&mut self, command: &Command, is_alone: bool) -> Result<Answer> {
        if !command.ends_failure() {
            self.block.work(&*self.tenure, &self.backend)?;
        }
        Ok(Answer::Tag(match command {
            Command::Begin { tag, modes } => self.begin(modes).map(|()| *tag)?,
            Command::Commit if !self.block.has_failed() => {
                self.warn_outside_block();
                self.commit().await.map(|()| "COMMIT")?
            }
            Command::Commit | Command::Rollback => {
                self.warn_outside_block();
                self.portals.clear();
                self.block.roll_back();
                "ROLLBACK"
            }
            Command::Savepoint(name) => self.block.savepoint(name).map(|()| "SAVEPOINT")?,
            Command::Release(name) => {
                self.block.release(name)?;
                let depth = self.block.depth();
                self.portals.values_mut().for_each(|portal| portal.depth = portal.depth.min(depth));
                "RELEASE"
            }
            Command::RollbackTo(name) => {
                self.block.roll_back_to(name)?;
                self.portals.retain(|_, portal| portal.depth < self.block.depth());
                "ROLLBACK"
            }
            Command::Set { tag, assignments, is_local } => {
                if *is_local && is_alone {
                    self.warn(self.block.require_explicit("SET LOCAL or SET TRANSACTION").err());
                }
                self.set(assignments, *is_local).map(|()| *tag)?
            }
            Command::SetSnapshot(token) => self.import_snapshot(token).await.map(|()| "SET")?,
            Command::ResetAll => {
                self.block.settings.reset_all();
                "RESET"
            }
            Command::Show(name) => {
                let (work, settings) = self.block.work(&*self.tenure, &self.backend)?;
                return Ok(Answer::Shown(work.setting(name, settings.now())?.into()));
            }
            Command::Deallocate(Some(name)) => {
                self.statement(name)?;
                self.statements.remove(name);
                "DEALLOCATE"
            }
            Command::Deallocate(None) => {
                self.statements.retain(|name, _| name.is_empty());
                "DEALLOCATE ALL"
            }
            Command::DiscardAll => self.discard_all().map(|()| "DISCARD ALL")?,
            Command::Needless(tag) => tag,
        }))
    }

    fn begin(&mut self, modes: &[Assignment]) -> Result<()> {
        let again = || {
            SqlState::ACTIVE_SQL_TRANSACTION.because("there is already a transaction in progress")
        };
        self.warn(self.block.is_explicit().then(again));
        self.set(modes, true)?;
        self.block.begin();
        Ok(())
    }

    fn set(&mut self, assignments: &[Assignment], is_local: bool) -> Result<()> {
        let is_nested = self.block.depth() > 0;
        let (work, settings) = self.block.work(&*self.tenure, &self.backend)?;
        for (name, value) in assignments {
            match (name.as_str(), value.as_deref()) {
                ("transaction_isolation", level) => {
                    let before = work.transaction.isolation();
                    work.set_isolation(level.unwrap_or("read committed"))?;
                    if is_nested && work.transaction.isolation() != before {
                        work.transaction.set_isolation(before)?;
                        return Err(after_savepoint("SET TRANSACTION ISOLATION LEVEL"));
                    }
                }
                ("transaction_read_only", value) => {
                    work.set_read_only(settings::switch(name, value.unwrap_or("off"))?)?;
                }
                (_, value) => settings.set(name, value, is_local)?,
            }
        }
        Ok(())
    }

    async fn import_snapshot(&mut self, token: &str) -> Result<()> {
        if self.block.depth() > 0 {
            return Err(after_savepoint("SET TRANSACTION SNAPSHOT"));
        }
        let (work, _) = self.block.work(&*self.tenure, &self.backend)?;
        work.transaction.may_import_snapshot()?;
        let snapshot = self.client.attend(work.escort.import(token)).await?;
        work.transaction.import_snapshot(&snapshot)
    }

    fn discard_all(&mut self) -> Result<()> {
        if self.block.is_explicit() {
            return Err(SqlState::ACTIVE_SQL_TRANSACTION
                .because("DISCARD ALL cannot run inside a transaction block"));
        }
        self.statements.clear();
        self.portals.clear();
        self.block.settings.reset_all();
        Ok(())
    }

    fn warn_outside_block(&mut self) {
        let none =
            || SqlState::NO_ACTIVE_SQL_TRANSACTION.because("there is no transaction in progress");
        self.warn((!self.block.is_explicit()).then(none));
    }

    fn warn(&mut self, warning: Option<Error>) {
        if let Some(warning) = warning {
            self.client.connection.report(Severity::Warning, &warning);
        }
    }
}

fn after_savepoint(command: &str) -> Error {
    SqlState::ACTIVE_SQL_TRANSACTION
        .because(format!("{command} must not be called in a subtransaction"))
}
