//! INSERT, UPDATE and DELETE, one row at a time. A statement's view excludes its own writes, so it
//! can read a table while it changes it (there is no Halloween problem).

use snapdex_rows::{InsertOutcome, OnConflict, Row, Table};

use super::access_path::AccessPath;
use super::column_set::ColumnSet;
use super::cursor::Cursor;
use super::lock::FilteredScan;
use super::scan::{TableScan, unpack_all};
use super::yield_check::YieldCheck;
use super::{ResultRows, StatementExecutor, StatementOutcome};
use crate::error::Result;
use crate::expr::{EvalContext, Expr, eval_all};
use crate::memory_accounting::MemoryCharge;
use crate::plan::{ConflictAction, LockWaitPolicy, Update, Write, WriteKind};
use crate::scheduling::count_work;
use crate::value::{Value, collect_values};

/// What a statement has written so far.
#[derive(Default)]
pub(super) struct StatementWriteProgress {
    pub count: u64,
    returned: Vec<Vec<Value>>,
    memory: MemoryCharge,
    yield_check: YieldCheck,
}

impl StatementExecutor<'_> {
    pub(super) async fn write(
        &mut self,
        write: &Write,
        tables: &[Table],
        env: &EvalContext,
    ) -> Result<StatementOutcome> {
        let table = &tables[write.table];
        let returning = &write.returning[..];
        let mut progress = StatementWriteProgress::default();
        match &write.change {
            WriteKind::Insert { query, row, conflict } => {
                let mut cursor = Cursor::open(query, tables, &self.session_txn.transaction, env)?;
                while let Some(values) = cursor.next(query, env).await? {
                    let row = new_row(table, row, &values, env)?;
                    drop(values);
                    if let Some(row) = self.insert(table, row, conflict, env).await? {
                        self.count(&mut progress, &row, returning, env).await?;
                    } else {
                        // The conflicting row may have been locked.
                        self.advance_after_batch(&mut progress).await?;
                    }
                }
            }
            WriteKind::Update(update) => {
                let filter = update.filter.as_ref();
                self.update_or_delete(table, filter, Some(update), returning, env, &mut progress)
                    .await?;
            }
            WriteKind::Delete(filter) => {
                self.update_or_delete(table, filter.as_ref(), None, returning, env, &mut progress)
                    .await?;
            }
        }
        Ok(match returning {
            [] => StatementOutcome::Changed(progress.count),
            _ => StatementOutcome::Rows(ResultRows::Held(
                progress.memory.keep_with(progress.returned),
            )),
        })
    }

    /// Returns the row that was written, if one was.
    pub(super) async fn insert(
        &mut self,
        table: &Table,
        row: Row,
        conflict: &ConflictAction,
        env: &EvalContext,
    ) -> Result<Option<Row>> {
        let _memory = MemoryCharge::of_current_row(row.size_bytes())?;
        let transaction = &mut self.session_txn.transaction;
        let on_conflict = match conflict {
            ConflictAction::Fail => OnConflict::Fail,
            ConflictAction::Skip => OnConflict::Skip,
            ConflictAction::Update(_) => OnConflict::Lock,
        };
        let insertion = transaction.insert(table, row.clone(), on_conflict).await?;
        let InsertOutcome::Conflict(conflicting) = insertion else { return Ok(Some(row)) };
        let ConflictAction::Update(update) = conflict else { return Ok(None) };
        count_work(conflicting.row.size_bytes())?;
        let both = [unpack_all(&conflicting.row), unpack_all(&row)].concat();
        if !update.filter.as_ref().map_or(Ok(true), |filter| filter.holds(&both, env))? {
            return Ok(None);
        }
        let row = updated_row(table, &conflicting.row, update, &both, env)?;
        drop(both);
        let _memory = MemoryCharge::of_current_row(row.size_bytes())?;
        transaction.update(table, &conflicting, row.clone()).await?;
        Ok(Some(row))
    }

    /// Updates the rows that pass `filter`, or deletes them if `update` is `None`.
    async fn update_or_delete(
        &mut self,
        table: &Table,
        filter: Option<&Expr>,
        update: Option<&Update>,
        returning: &[Expr],
        env: &EvalContext,
        progress: &mut StatementWriteProgress,
    ) -> Result<()> {
        let assigned = update.into_iter().flat_map(|update| &update.assignments);
        let used = ColumnSet::of(assigned.map(|(_, value)| value));
        let access =
            progress.memory.hold_result(|| AccessPath::choose(table, filter, None, env))?;
        let scan =
            TableScan::new(table, self.session_txn.transaction.view(table), access, filter, used);
        let mut search = FilteredScan { table, scan, filter, env };
        while let Some(found) = search.next().await? {
            let Some((old, values)) = self.lock(&search, found, LockWaitPolicy::Wait).await? else {
                continue;
            };
            let transaction = &mut self.session_txn.transaction;
            let row = match update {
                Some(update) => {
                    let new = updated_row(table, &old.row, update, &values, env)?;
                    drop(values);
                    let _memory = MemoryCharge::of_current_row(new.size_bytes())?;
                    transaction.update(table, &old, new.clone()).await.map(|()| new)
                }
                None => transaction.delete(table, &old).await.map(|()| old.row),
            };
            self.count(progress, &row?, returning, env).await?;
        }
        Ok(())
    }

    /// Counts a written row. After each batch of rows, it lets the host forward the changes.
    pub(super) async fn count(
        &mut self,
        progress: &mut StatementWriteProgress,
        row: &Row,
        returning: &[Expr],
        env: &EvalContext,
    ) -> Result<()> {
        progress.count += 1;
        count_work(row.size_bytes())?;
        if !returning.is_empty() {
            let returned = eval_all(returning, &unpack_all(row), env)?;
            progress.memory.hold(&returned)?;
            progress.returned.push(returned);
        }
        self.advance_after_batch(progress).await
    }

    async fn advance_after_batch(&mut self, progress: &mut StatementWriteProgress) -> Result<()> {
        if progress.yield_check.step_written().await {
            self.session_txn.hooks.advance(&self.session_txn.transaction).await?;
        }
        Ok(())
    }
}

pub(super) fn new_row(
    table: &Table,
    columns: &[Expr],
    values: &[Value],
    env: &EvalContext,
) -> Result<Row> {
    let values = eval_all(columns, values, env)?.into_iter().zip(&table.schema().columns);
    table.schema().row(values.map(|(value, column)| value.into_datum(column.kind)).collect())
}

fn updated_row(
    table: &Table,
    old: &Row,
    update: &Update,
    values: &[Value],
    env: &EvalContext,
) -> Result<Row> {
    let schema = table.schema();
    // Values share their texts, but each datum is a copy. So their size is checked first.
    let new = collect_values(update.assignments.iter().map(|(_, value)| value.eval(values, env)))?;
    let ordinals = update.assignments.iter().map(|(ordinal, _)| *ordinal);
    let changes =
        ordinals.zip(new).map(|(at, value)| (at, value.into_datum(schema.columns[at].kind)));
    schema.changed_row(old, changes.collect())
}
