//! Running a plan.
//!
//! A statement takes its snapshot, locks its tables, runs its init plans, and then runs its action.
//! A write finishes before `run` returns. A query is only started: its [`ResultRows`] hold their
//! own view of the tables, and produce each row on demand.

mod access_path;
mod aggregate;
mod column_set;
mod copy;
mod copy_lines;
mod cursor;
mod ddl;
mod init_plan;
mod lock;
mod scan;
mod sort;
mod write;
mod yield_check;

use std::sync::Arc;

use snapdex_rows::{Database, Isolation, Table};

pub(crate) use copy::CopyLoader;

use crate::backends::Backend;
use crate::error::{Result, SqlState};
use crate::expr::EvalContext;
use crate::function::FunctionContext;
use crate::memory_accounting::{MemoryCharge, MemoryChargedIterator};
use crate::plan::{Plan, PlanAction, Query, QuerySource};
use crate::session_transaction::SessionTransaction;
use crate::settings::SettingValues;
use crate::value::Value;
use crate::{NoticeSender, SnapshotPurpose};
use cursor::Cursor;

/// The parts of a session that a running statement uses.
pub(crate) struct StatementExecutor<'a> {
    pub session_txn: &'a mut SessionTransaction,
    pub database: &'a Database,
    pub settings: &'a SettingValues,
    pub backend: &'a Backend,
    pub notices: &'a NoticeSender,
}

pub(crate) enum StatementOutcome {
    Rows(ResultRows),
    Changed(u64),
    Defined,
    /// The statement continues, with rows from the client.
    CopyIn(Box<CopyLoader>),
}

pub(crate) enum ResultRows {
    Streamed(Arc<Plan>, Box<(Cursor, EvalContext, MemoryCharge)>),
    Held(MemoryChargedIterator<std::vec::IntoIter<Vec<Value>>>),
}

impl ResultRows {
    /// Results that are too small to be charged for.
    pub fn of(rows: Vec<Vec<Value>>) -> ResultRows {
        ResultRows::Held(MemoryCharge::default().keep_with(rows))
    }

    pub async fn next(&mut self) -> Result<Option<Vec<Value>>> {
        match self {
            ResultRows::Held(rows) => Ok(rows.next()),
            ResultRows::Streamed(plan, state) => match &plan.action {
                PlanAction::Query(query) => state.0.next(query, &state.1).await,
                _ => Ok(None),
            },
        }
    }
}

impl StatementExecutor<'_> {
    /// Starts a statement. `is_alone` means that it is the only statement of its transaction. If it
    /// takes a new snapshot, it returns the snapshot's purpose.
    pub async fn begin(&mut self, plan: &Plan, is_alone: bool) -> Result<Option<SnapshotPurpose>> {
        let SessionTransaction { hooks, transaction, is_read_only, .. } = self.session_txn;
        if *is_read_only && !plan.only_reads() {
            return Err(SqlState::READ_ONLY_SQL_TRANSACTION.because(format!(
                "cannot execute this {} in a read-only transaction",
                plan.verb()
            )));
        }
        transaction.set_lock_timeout(self.settings.lock_timeout);
        let is_read_committed = transaction.isolation() == Isolation::ReadCommitted;
        let ignores_snapshot = is_read_committed
            && matches!(plan.action, PlanAction::Query(_))
            && plan.tables.is_empty()
            && plan.init_plans.is_empty();
        let purpose = (transaction.needs_snapshot() && !ignores_snapshot).then(|| {
            let returns_nothing = plan.fields().is_none() && plan.init_plans.is_empty();
            // Under REPEATABLE READ, the statements that follow read at this snapshot too.
            let is_last_use =
                is_alone || is_read_committed && matches!(plan.action, PlanAction::Write(_));
            if returns_nothing && is_last_use {
                SnapshotPurpose::Write
            } else {
                SnapshotPurpose::Read
            }
        });
        if let Some(purpose) = purpose {
            hooks.confirm(purpose).await?;
        }
        transaction.begin_statement().map(|()| purpose)
    }

    /// Locks the plan's tables. Returns `None` if one has been replaced since the plan was bound.
    pub async fn open(&mut self, plan: &Plan) -> Result<Option<Vec<Table>>> {
        let mut tables = Vec::with_capacity(plan.tables.len());
        for (name, id) in &plan.tables {
            let table = self.session_txn.transaction.open_before_reading(name).await?;
            if table.id() != *id {
                return Ok(None);
            }
            tables.push(table);
        }
        Ok(Some(tables))
    }

    pub async fn run(
        &mut self,
        plan: &Arc<Plan>,
        tables: &[Table],
        parameters: Vec<Value>,
    ) -> Result<StatementOutcome> {
        let zone = self.settings.zone.clone();
        let context = FunctionContext { zone, began_micros: self.session_txn.began_micros };
        let mut env = EvalContext { parameters, init_plans: Vec::new(), context };
        let mut memory = MemoryCharge::default();
        if self.session_txn.transaction.has_definitions() {
            memory.hold_bytes(tables.iter().map(Table::handle_bytes).sum())?;
        }
        if !plan.init_plans.is_empty() {
            Box::pin(self.run_init_plans(&plan.init_plans, tables, &mut env, &mut memory)).await?;
        }
        let outcome = match &plan.action {
            PlanAction::Query(
                query @ Query { source: QuerySource::Table(ordinal), locking: Some(how), .. },
            ) => {
                let rows = Box::pin(self.lock_rows(query, *how, &tables[*ordinal], &env)).await?;
                StatementOutcome::Rows(ResultRows::Held(rows))
            }
            PlanAction::Query(query) => {
                let cursor = Cursor::open(query, tables, &self.session_txn.transaction, &env)?;
                StatementOutcome::Rows(ResultRows::Streamed(
                    plan.clone(),
                    Box::new((cursor, env, memory)),
                ))
            }
            PlanAction::Write(write) => self.write(write, tables, &env).await?,
            PlanAction::CopyIn(copy) => {
                let loader = CopyLoader::new(copy.clone(), tables[copy.table].clone(), env);
                return Ok(StatementOutcome::CopyIn(Box::new(loader)));
            }
            PlanAction::Define(definition) => {
                // Checking that a name is free iterates over all tables.
                crate::scheduling::move_to_background().await;
                let defining = Box::pin(self.define(definition, tables));
                defining.await.map(|()| StatementOutcome::Defined)?
            }
        };
        self.end(!plan.only_reads()).await.map(|()| outcome)
    }

    async fn end(&mut self, may_have_written: bool) -> Result<()> {
        if may_have_written {
            self.session_txn.hooks.advance(&self.session_txn.transaction).await?;
        }
        self.session_txn.transaction.end_statement();
        Ok(())
    }
}
