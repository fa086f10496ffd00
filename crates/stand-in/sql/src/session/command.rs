//! Running the statements that control a session or its transaction.

use super::Session;
use crate::error::{Error, Result, SqlState};
use crate::settings;
use crate::syntax::{SessionCommand, SettingAssignment};
use crate::value::Value;
use crate::wire::Severity;

/// The result of a session command: a command tag, or the value for SHOW.
pub(super) enum CommandResult {
    Tag(&'static str),
    Shown(Value),
}

impl Session<'_> {
    /// `is_alone` says that no other statement shares the command's implicit transaction.
    pub(super) async fn command(
        &mut self,
        command: &SessionCommand,
        is_alone: bool,
    ) -> Result<CommandResult> {
        if !command.ends_failure() {
            self.block.session_txn(&*self.leadership, &self.backend)?;
        }
        Ok(CommandResult::Tag(match command {
            SessionCommand::Begin { tag, modes } => self.begin(modes).map(|()| *tag)?,
            SessionCommand::Commit if !self.block.has_failed() => {
                self.warn_outside_block();
                self.commit().await.map(|()| "COMMIT")?
            }
            SessionCommand::Commit | SessionCommand::Rollback => {
                self.warn_outside_block();
                self.portals.clear();
                self.block.roll_back();
                "ROLLBACK"
            }
            SessionCommand::Savepoint(name) => self.block.savepoint(name).map(|()| "SAVEPOINT")?,
            SessionCommand::Release(name) => {
                self.block.release(name)?;
                let depth = self.block.depth();
                self.portals.values_mut().for_each(|portal| portal.depth = portal.depth.min(depth));
                "RELEASE"
            }
            SessionCommand::RollbackTo(name) => {
                self.block.roll_back_to(name)?;
                self.portals.retain(|_, portal| portal.depth < self.block.depth());
                "ROLLBACK"
            }
            SessionCommand::Set { tag, assignments, is_local } => {
                if *is_local && is_alone {
                    self.warn(self.block.require_explicit("SET LOCAL or SET TRANSACTION").err());
                }
                self.set(assignments, *is_local).map(|()| *tag)?
            }
            SessionCommand::SetSnapshot(token) => {
                self.import_snapshot(token).await.map(|()| "SET")?
            }
            SessionCommand::ResetAll => {
                self.block.settings.reset_all();
                "RESET"
            }
            SessionCommand::Show(name) => {
                let (session_txn, settings) =
                    self.block.session_txn(&*self.leadership, &self.backend)?;
                return Ok(CommandResult::Shown(session_txn.setting(name, settings.now())?.into()));
            }
            SessionCommand::Deallocate(Some(name)) => {
                self.statement(name)?;
                self.statements.remove(name);
                "DEALLOCATE"
            }
            SessionCommand::Deallocate(None) => {
                self.statements.retain(|name, _| name.is_empty());
                "DEALLOCATE ALL"
            }
            SessionCommand::DiscardAll => self.discard_all().map(|()| "DISCARD ALL")?,
            SessionCommand::NoOp(tag) => tag,
        }))
    }

    fn begin(&mut self, modes: &[SettingAssignment]) -> Result<()> {
        let again = || {
            SqlState::ACTIVE_SQL_TRANSACTION.because("there is already a transaction in progress")
        };
        self.warn(self.block.is_explicit().then(again));
        self.set(modes, true)?;
        self.block.begin();
        Ok(())
    }

    fn set(&mut self, assignments: &[SettingAssignment], is_local: bool) -> Result<()> {
        let is_nested = self.block.depth() > 0;
        let (session_txn, settings) = self.block.session_txn(&*self.leadership, &self.backend)?;
        for (name, value) in assignments {
            match (name.as_str(), value.as_deref()) {
                ("transaction_isolation", level) => {
                    let before = session_txn.transaction.isolation();
                    session_txn.set_isolation(level.unwrap_or("read committed"))?;
                    if is_nested && session_txn.transaction.isolation() != before {
                        session_txn.transaction.set_isolation(before)?;
                        return Err(after_savepoint("SET TRANSACTION ISOLATION LEVEL"));
                    }
                }
                ("transaction_read_only", value) => {
                    session_txn.set_read_only(settings::switch(name, value.unwrap_or("off"))?)?;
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
        let (session_txn, _) = self.block.session_txn(&*self.leadership, &self.backend)?;
        session_txn.transaction.may_import_snapshot()?;
        let snapshot = self.client.run_interruptibly(session_txn.hooks.import(token)).await?;
        session_txn.transaction.import_snapshot(&snapshot)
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
