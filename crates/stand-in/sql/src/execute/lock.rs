//! Locking the rows that a statement has found.
//!
//! Under READ COMMITTED, a row may have changed while we waited for its lock. The statement then
//! continues with the newest version, if that still passes its filter. PostgreSQL calls this
//! recheck EvalPlanQual.

use futures::FutureExt;
use snapdex_rows::{RowLockOutcome, Table, Version};

use super::StatementExecutor;
use super::cursor::{self, LimitOffset};
use super::scan::TableScan;
use super::sort::Sorter;
use super::yield_check::YieldCheck;
use crate::error::{Result, SqlState};
use crate::expr::{EvalContext, Expr, eval_all};
use crate::memory_accounting::{MemoryCharge, MemoryChargedIterator};
use crate::plan::{LockWaitPolicy, Query};
use crate::value::Value;

/// A version, and the values of the columns that the statement uses.
pub(super) type MatchedRow = (Version, Vec<Value>);

/// Returns the outcome if the lock needs no wait, and `None` otherwise. We never wait, so a
/// deadlock also gives `None`.
fn at_once<T>(locking: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    match locking.now_or_never() {
        Some(Err(error)) if error.state == SqlState::DEADLOCK_DETECTED => Ok(None),
        outcome => outcome.transpose(),
    }
}

/// A table scan together with its filter.
pub(super) struct FilteredScan<'a> {
    pub table: &'a Table,
    pub scan: TableScan,
    pub filter: Option<&'a Expr>,
    pub env: &'a EvalContext,
}

impl FilteredScan<'_> {
    pub async fn next(&mut self) -> Result<Option<MatchedRow>> {
        self.scan.next(self.filter, self.env).await
    }
}

impl StatementExecutor<'_> {
    /// Locks a row, and returns its newest version. Returns `None` if the row was deleted, was
    /// skipped, or no longer passes the filter.
    pub(super) async fn lock(
        &mut self,
        search: &FilteredScan<'_>,
        (version, values): MatchedRow,
        wait_policy: LockWaitPolicy,
    ) -> Result<Option<MatchedRow>> {
        let _memory = MemoryCharge::of_current_row(values.iter().map(Value::size_bytes).sum())?;
        let locking = self.session_txn.transaction.lock(search.table, &version);
        let locked = match wait_policy {
            LockWaitPolicy::Wait => locking.await?,
            LockWaitPolicy::Skip => at_once(locking)?.unwrap_or(RowLockOutcome::Gone),
            LockWaitPolicy::Fail => at_once(locking)?.ok_or_else(|| {
                let name = &search.table.schema().name;
                SqlState::LOCK_NOT_AVAILABLE
                    .because(format!("could not obtain lock on row in relation \"{name}\""))
            })?,
        };
        Ok(match locked {
            RowLockOutcome::Unchanged => Some((version, values)),
            RowLockOutcome::Newer(newer) => {
                let values = search.scan.admit(&newer.row, search.filter, search.env)?;
                values.map(|values| (newer, values))
            }
            RowLockOutcome::Gone => None,
        })
    }

    /// `SELECT … FOR UPDATE`: sorts first, and then locks rows only until it has enough.
    pub(super) async fn lock_rows(
        &mut self,
        query: &Query,
        wait_policy: LockWaitPolicy,
        table: &Table,
        env: &EvalContext,
    ) -> Result<MemoryChargedIterator<std::vec::IntoIter<Vec<Value>>>> {
        let mut scan_memory = MemoryCharge::default();
        let (scan, needs_sort) = scan_memory
            .hold_result(|| cursor::scan(query, table, &self.session_txn.transaction, env))?;
        let mut search = FilteredScan { table, scan, filter: query.filter.as_ref(), env };
        let mut sorted = None;
        if needs_sort {
            let mut sorter = Sorter::new(&query.order, u64::MAX);
            while let Some((version, values)) = search.next().await? {
                let row = eval_all(&query.outputs, &values, env)?;
                // The sorter would not charge for these, so they are unpacked again later.
                drop(values);
                sorter.push(row, version).await?;
            }
            sorted = Some(sorter.finish().await?.map(|(_, version)| version));
        }
        let mut limit_offset = LimitOffset::of(query, env)?;
        let mut rows = Vec::new();
        let mut memory = MemoryCharge::default();
        let mut yield_check = YieldCheck::default();
        while limit_offset.is_open() {
            if yield_check.step().await {
                self.session_txn.hooks.advance(&self.session_txn.transaction).await?;
            }
            let found = match &mut sorted {
                Some(sorted) => sorted.next().map(|it| search.scan.unpack(it)).transpose()?,
                None => search.next().await?,
            };
            let Some(found) = found else { break };
            if let Some((_, values)) = self.lock(&search, found, wait_policy).await?
                && limit_offset.admits()
            {
                let row = eval_all(&query.outputs[..query.fields.len()], &values, env)?;
                memory.hold(&row)?;
                rows.push(row);
            }
        }
        Ok(memory.keep_with(rows))
    }
}
