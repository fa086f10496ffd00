//! Running a statement's init plans: the subqueries and session functions that are evaluated once,
//! before it reads or writes any row.
//!
//! They all see the statement's snapshot, and none sees the statement's own writes.

use std::time::Duration;

use snapdex_rows::Table;

use super::StatementExecutor;
use super::cursor::Cursor;
use super::yield_check::YieldCheck;
use crate::error::{Result, SqlState};
use crate::expr::{EvalContext, ExprKind, eval_all};
use crate::memory_accounting::MemoryCharge;
use crate::plan::{InitPlan, Query, SessionFunction, SubqueryKind};
use crate::value::Value;
use crate::{SnapdexFunctionCall, scheduling};

impl StatementExecutor<'_> {
    pub(super) async fn run_init_plans(
        &mut self,
        all: &[InitPlan],
        tables: &[Table],
        env: &mut EvalContext,
        memory: &mut MemoryCharge,
    ) -> Result<()> {
        self.open_searched_tables(all, env).await?;
        let mut yield_check = YieldCheck::default();
        for init_plan in all {
            let value = match init_plan {
                InitPlan::Value(expr) => expr.eval(&[], env)?,
                InitPlan::Call(session_function, args) => match eval_all(args, &[], env)? {
                    args if args.iter().any(Value::is_null) => Value::Null,
                    args => {
                        let _args = MemoryCharge::of(args.iter().map(Value::size_bytes).sum())?;
                        self.call(*session_function, &args).await?
                    }
                },
                InitPlan::Subquery(query, reduction) => {
                    let cursor = Cursor::open(query, tables, &self.session_txn.transaction, env)?;
                    reduce(cursor, query, *reduction, env).await?
                }
            };
            memory.hold_bytes(value.size_bytes())?;
            scheduling::prepare_for(value.size_bytes()).await;
            env.init_plans.push(value);
            yield_check.step().await;
        }
        Ok(())
    }

    /// Locks the tables that will be searched, so that a statement which has to wait while one is
    /// replaced searches the new one. A name that comes from another init plan is not known yet.
    async fn open_searched_tables(&mut self, all: &[InitPlan], env: &EvalContext) -> Result<()> {
        for init_plan in all {
            if let InitPlan::Call(SessionFunction::Search | SessionFunction::Scan, args) = init_plan
                && !args[0].nodes().any(|node| matches!(node.op, ExprKind::InitPlan(_)))
            {
                let name = args[0].eval(&[], env)?;
                match self.session_txn.transaction.open_before_reading(name.text()).await {
                    Err(error) if error.state != SqlState::UNDEFINED_TABLE => return Err(error),
                    // The call itself reports a table that does not exist.
                    _ => {}
                }
            }
        }
        Ok(())
    }

    async fn call(&mut self, session_function: SessionFunction, args: &[Value]) -> Result<Value> {
        let text = |ordinal: usize| args[ordinal].text();
        let call = match session_function {
            SessionFunction::CreateIndex => {
                SnapdexFunctionCall::CreateIndex { table: text(0), body: text(1) }
            }
            SessionFunction::DropIndex => SnapdexFunctionCall::DropIndex { table: text(0) },
            SessionFunction::RebuildIndex => SnapdexFunctionCall::RebuildIndex {
                table: text(0),
                body: args.get(1).map(Value::text),
            },
            SessionFunction::Search => {
                SnapdexFunctionCall::Search { table: text(0), body: text(1) }
            }
            SessionFunction::Scan => SnapdexFunctionCall::Scan { table: text(0), body: text(1) },
            SessionFunction::Snapshot => SnapdexFunctionCall::Snapshot,
            SessionFunction::Sleep => {
                let time = Duration::try_from_secs_f64(args[0].float()).unwrap_or_default();
                tokio::time::sleep(time).await;
                return Ok("".into());
            }
            SessionFunction::Setting => {
                return Ok(self
                    .session_txn
                    .setting(&text(0).to_lowercase(), self.settings)?
                    .into());
            }
            SessionFunction::BackendPid => return Ok(Value::Int(self.backend.pid.into())),
            SessionFunction::BlockingPids => {
                let pids = self.backend.blocking_pids(args[0].int() as i32, self.database);
                return Ok(Value::Array(
                    pids.into_iter().map(|pid| Value::Int(pid.into())).collect(),
                ));
            }
        };
        if let SnapdexFunctionCall::Scan { .. } = call {
            scheduling::move_to_background().await;
        }
        let answer = self
            .session_txn
            .hooks
            .call(&mut self.session_txn.transaction, call, self.notices)
            .await?;
        let _answer = MemoryCharge::of(answer.len())?;
        scheduling::prepare_for(answer.len()).await;
        Ok(answer.into())
    }
}

async fn reduce(
    mut cursor: Cursor,
    query: &Query,
    reduction: SubqueryKind,
    env: &EvalContext,
) -> Result<Value> {
    let mut items = Vec::new();
    let mut memory = MemoryCharge::default();
    while let Some(row) = cursor.next(query, env).await? {
        match reduction {
            SubqueryKind::Exists => return Ok(true.into()),
            SubqueryKind::Scalar if !items.is_empty() => {
                return Err(SqlState::CARDINALITY_VIOLATION
                    .because("more than one row returned by a subquery used as an expression"));
            }
            _ => memory.hold(&row)?,
        }
        items.extend(row);
    }
    Ok(match reduction {
        SubqueryKind::Exists => false.into(),
        SubqueryKind::Scalar => items.pop().into(),
        SubqueryKind::Array => items.into(),
    })
}
