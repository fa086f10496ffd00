//! Running a plan.
//!
//! A statement takes its snapshot, locks its tables, works out its hoisted values, and then acts.
//! A write is finished before this returns. A query is only started: its [`Results`] hold their own
//! view of the tables, and make each row when it is asked for.

mod access;
mod aggregate;
mod copy;
mod cursor;
mod define;
mod hoist;
mod lines;
mod lock;
mod pace;
mod scan;
mod sort;
mod write;

use std::sync::Arc;

use snapdex_rows::{Database, Isolation, Table};

pub(crate) use copy::Loader;

use crate::accounting::{Held, Memory};
use crate::backends::Backend;
use crate::error::{Result, SqlState};
use crate::expr::Env;
use crate::function::Context;
use crate::plan::{Action, Plan, Query, Source};
use crate::settings::Values;
use crate::value::Value;
use crate::work::Work;
use crate::{Notices, Purpose};
use cursor::Cursor;

/// What a statement has of its session.
pub(crate) struct Execution<'a> {
    pub work: &'a mut Work,
    pub database: &'a Database,
    pub settings: &'a Values,
    pub backend: &'a Backend,
    pub notices: &'a Notices,
}

pub(crate) enum Outcome {
    Rows(Results),
    Changed(u64),
    Defined,
    /// The statement goes on, with rows from the client.
    CopyIn(Box<Loader>),
}

pub(crate) enum Results {
    Streamed(Arc<Plan>, Box<(Cursor, Env, Memory)>),
    Held(Held<std::vec::IntoIter<Vec<Value>>>),
}

impl Results {
    /// Results that are too small to be charged for.
    pub fn of(rows: Vec<Vec<Value>>) -> Results {
        Results::Held(Memory::default().keep_with(rows))
    }

    pub async fn next(&mut self) -> Result<Option<Vec<Value>>> {
        match self {
            Results::Held(rows) => Ok(rows.next()),
            Results::Streamed(plan, state) => match &plan.action {
                Action::Query(query) => state.0.next(query, &state.1).await,
                _ => Ok(None),
            },
        }
    }
}

impl Execution<'_> {
    /// Starts a statement. `is_alone` says that it is all of its transaction.
    /// Returns the purpose for which it took a new snapshot, if it took one.
    pub async fn begin(&mut self, plan: &Plan, is_alone: bool) -> Result<Option<Purpose>> {
        let Work { escort, transaction, is_read_only, .. } = self.work;
        if *is_read_only && !plan.only_reads() {
            return Err(SqlState::READ_ONLY_SQL_TRANSACTION.because(format!(
                "cannot execute this {} in a read-only transaction",
                plan.verb()
            )));
        }
        let is_read_committed = transaction.isolation() == Isolation::ReadCommitted;
        let ignores_snapshot = is_read_committed
            && matches!(plan.action, Action::Query(_))
            && plan.tables.is_empty()
            && plan.hoisted.is_empty();
        let purpose = (transaction.needs_snapshot() && !ignores_snapshot).then(|| {
            let returns_nothing = plan.fields().is_none() && plan.hoisted.is_empty();
            // Under REPEATABLE READ, the statements that follow read at this snapshot too.
            let is_last_use =
                is_alone || is_read_committed && matches!(plan.action, Action::Write(_));
            if returns_nothing && is_last_use { Purpose::Write } else { Purpose::Read }
        });
        if let Some(purpose) = purpose {
            escort.confirm(purpose).await?;
        }
        transaction.begin_statement().map(|()| purpose)
    }

    /// Locks the plan's tables, unless one is no longer the table that the plan was bound to.
    pub async fn open(&mut self, plan: &Plan) -> Result<Option<Vec<Table>>> {
        let mut tables = Vec::with_capacity(plan.tables.len());
        for (name, id) in &plan.tables {
            let opening = self.work.transaction.open(name);
            let table = lock::within(self.settings.lock_timeout, opening).await?;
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
    ) -> Result<Outcome> {
        let zone = self.settings.zone.clone();
        let context = Context { zone, began_micros: self.work.began_micros };
        let mut env = Env { parameters, hoisted: Vec::new(), context };
        let mut memory = Memory::default();
        if !plan.hoisted.is_empty() {
            Box::pin(self.hoist(&plan.hoisted, tables, &mut env, &mut memory)).await?;
        }
        let outcome = match &plan.action {
            Action::Query(
                query @ Query { source: Source::Table(place), locking: Some(how), .. },
            ) => {
                let rows = Box::pin(self.lock_rows(query, *how, &tables[*place], &env)).await?;
                Outcome::Rows(Results::Held(rows))
            }
            Action::Query(query) => {
                let cursor = Cursor::open(query, tables, &self.work.transaction, &env)?;
                Outcome::Rows(Results::Streamed(plan.clone(), Box::new((cursor, env, memory))))
            }
            Action::Write(write) => self.write(write, tables, &env).await?,
            Action::CopyIn(copy) => {
                let loader = Loader::new(copy.clone(), tables[copy.table].clone(), env);
                return Ok(Outcome::CopyIn(Box::new(loader)));
            }
            Action::Define(definition) => {
                // Checking a name goes through all the tables.
                crate::scheduling::move_to_background().await;
                let defining = Box::pin(self.define(definition, tables));
                defining.await.map(|()| Outcome::Defined)?
            }
        };
        self.end(!plan.only_reads()).await.map(|()| outcome)
    }

    async fn end(&mut self, may_have_written: bool) -> Result<()> {
        if may_have_written {
            self.work.escort.advance(&self.work.transaction).await?;
        }
        self.work.transaction.end_statement();
        Ok(())
    }
}
