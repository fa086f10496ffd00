//! The values that a statement works out before it acts: subqueries, and calls of the host.
//!
//! They all see the statement's snapshot, and none sees the statement's own writes.

use std::time::Duration;

use snapdex_rows::Table;

use super::Execution;
use super::cursor::Cursor;
use crate::accounting::Memory;
use crate::error::{Result, SqlState};
use crate::expr::{Env, eval_all};
use crate::plan::{Hoisted, Query, Reduction, Service};
use crate::value::Value;
use crate::{Call, scheduling};

impl Execution<'_> {
    pub(super) async fn hoist(
        &mut self,
        all: &[Hoisted],
        tables: &[Table],
        env: &mut Env,
        memory: &mut Memory,
    ) -> Result<()> {
        for hoisted in all {
            let value = match hoisted {
                Hoisted::Value(expr) => expr.eval(&[], env)?,
                Hoisted::Call(service, args) => match eval_all(args, &[], env)? {
                    args if args.iter().any(Value::is_null) => Value::Null,
                    args => self.call(*service, &args).await?,
                },
                Hoisted::Subquery(query, reduction) => {
                    let cursor = Cursor::open(query, tables, &self.work.transaction, env)?;
                    reduce(cursor, query, *reduction, env).await?
                }
            };
            memory.hold_bytes(value.size_bytes())?;
            scheduling::prepare_for(value.size_bytes()).await;
            env.hoisted.push(value);
        }
        Ok(())
    }

    async fn call(&mut self, service: Service, args: &[Value]) -> Result<Value> {
        let text = |place: usize| args[place].text();
        let call = match service {
            Service::CreateIndex => Call::CreateIndex { table: text(0), body: text(1) },
            Service::DropIndex => Call::DropIndex { table: text(0) },
            Service::RebuildIndex => {
                Call::RebuildIndex { table: text(0), body: args.get(1).map(Value::text) }
            }
            Service::Search => Call::Search { table: text(0), body: text(1) },
            Service::Scan => Call::Scan { table: text(0), body: text(1) },
            Service::Snapshot => Call::Snapshot,
            Service::Sleep => {
                let time = Duration::try_from_secs_f64(args[0].float()).unwrap_or_default();
                tokio::time::sleep(time).await;
                return Ok("".into());
            }
            Service::Setting => {
                return Ok(self.work.setting(&text(0).to_lowercase(), self.settings)?.into());
            }
            Service::BackendPid => return Ok(Value::Int(self.backend.pid.into())),
            Service::BlockingPids => {
                let pids = self.backend.blocking_pids(args[0].int() as i32, self.database);
                return Ok(Value::Array(
                    pids.into_iter().map(|pid| Value::Int(pid.into())).collect(),
                ));
            }
        };
        if let Call::Scan { .. } = call {
            scheduling::move_to_background().await;
        }
        let answer = self.work.escort.call(&mut self.work.transaction, call, self.notices).await?;
        scheduling::prepare_for(answer.len()).await;
        Ok(answer.into())
    }
}

async fn reduce(
    mut cursor: Cursor,
    query: &Query,
    reduction: Reduction,
    env: &Env,
) -> Result<Value> {
    let mut items = Vec::new();
    let mut memory = Memory::default();
    while let Some(row) = cursor.next(query, env).await? {
        match reduction {
            Reduction::Exists => return Ok(true.into()),
            Reduction::Scalar if !items.is_empty() => {
                return Err(SqlState::CARDINALITY_VIOLATION
                    .because("more than one row returned by a subquery used as an expression"));
            }
            _ => memory.hold(&row)?,
        }
        items.extend(row);
    }
    Ok(match reduction {
        Reduction::Exists => false.into(),
        Reduction::Scalar => items.pop().into(),
        Reduction::Array => items.into(),
    })
}
