//! Locking the rows that a statement has found.
//!
//! Under READ COMMITTED, a row may have changed while we waited for it. The statement then goes on
//! with the newest version, if that still passes its filter, as PostgreSQL does.

use std::time::Duration;

use futures::FutureExt;
use snapdex_rows::{Locked, Table, Version};

use super::Execution;
use super::cursor::{self, Window};
use super::pace::Pace;
use super::scan::Scan;
use super::sort::Sorter;
use crate::accounting::{Held, Memory};
use crate::error::{Result, SqlState};
use crate::expr::{Env, Expr, eval_all};
use crate::plan::{Contention, Query};
use crate::value::Value;

/// A version, and the values of the columns that the statement uses.
pub(super) type Found = (Version, Vec<Value>);

/// Bounds a future that waits for nothing but locks.
pub(super) async fn within<T>(
    timeout: Option<Duration>,
    locking: impl Future<Output = Result<T>>,
) -> Result<T> {
    let Some(timeout) = timeout else { return locking.await };
    tokio::time::timeout(timeout, locking).await.unwrap_or_else(|_| {
        Err(SqlState::LOCK_NOT_AVAILABLE.because("canceling statement due to lock timeout"))
    })
}

/// The outcome, if it takes no waiting. A wait that would have been a deadlock is just a wait.
fn at_once<T>(locking: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    match locking.now_or_never() {
        Some(Err(error)) if error.state == SqlState::DEADLOCK_DETECTED => Ok(None),
        outcome => outcome.transpose(),
    }
}

/// What a statement is looking for, and where.
pub(super) struct Search<'a> {
    pub table: &'a Table,
    pub scan: Scan,
    pub filter: Option<&'a Expr>,
    pub env: &'a Env,
}

impl Search<'_> {
    pub async fn next(&mut self) -> Result<Option<Found>> {
        self.scan.next(self.filter, self.env).await
    }
}

impl Execution<'_> {
    /// Locks a row, and returns it as it now is, unless it is no longer one to act on.
    pub(super) async fn lock(
        &mut self,
        search: &Search<'_>,
        (version, values): Found,
        contention: Contention,
    ) -> Result<Option<Found>> {
        let locking = self.work.transaction.lock(search.table, &version);
        let locked = match contention {
            Contention::Wait => within(self.settings.lock_timeout, locking).await?,
            Contention::Skip => at_once(locking)?.unwrap_or(Locked::Gone),
            Contention::Fail => at_once(locking)?.ok_or_else(|| {
                let name = &search.table.schema().name;
                SqlState::LOCK_NOT_AVAILABLE
                    .because(format!("could not obtain lock on row in relation \"{name}\""))
            })?,
        };
        Ok(match locked {
            Locked::Unchanged => Some((version, values)),
            Locked::Newer(newer) => {
                let values = search.scan.admit(&newer.row, search.filter, search.env)?;
                values.map(|values| (newer, values))
            }
            Locked::Gone => None,
        })
    }

    /// `SELECT … FOR UPDATE`: sorts first, and then locks rows only until it has enough.
    pub(super) async fn lock_rows(
        &mut self,
        query: &Query,
        contention: Contention,
        table: &Table,
        env: &Env,
    ) -> Result<Held<std::vec::IntoIter<Vec<Value>>>> {
        let (scan, needs_sort) = cursor::scan(query, table, &self.work.transaction, env)?;
        let mut search = Search { table, scan, filter: query.filter.as_ref(), env };
        let mut sorted = None;
        if needs_sort {
            let mut sorter = Sorter::new(&query.order, u64::MAX);
            while let Some(found) = search.next().await? {
                sorter.push(eval_all(&query.outputs, &found.1, env)?, found).await?;
            }
            sorted = Some(sorter.finish().await?.map(|(_, found)| found));
        }
        let mut window = Window::of(query, env)?;
        let mut rows = Vec::new();
        let mut memory = Memory::default();
        let mut pace = Pace::default();
        while window.is_open() {
            pace.step().await;
            let found = match &mut sorted {
                Some(sorted) => sorted.next(),
                None => search.next().await?,
            };
            let Some(found) = found else { break };
            if let Some((_, values)) = self.lock(&search, found, contention).await?
                && window.admits()
            {
                let row = eval_all(&query.outputs[..query.fields.len()], &values, env)?;
                memory.hold(&row)?;
                rows.push(row);
            }
        }
        Ok(memory.keep_with(rows))
    }
}
