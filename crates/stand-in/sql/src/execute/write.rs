//! INSERT, UPDATE and DELETE, a row at a time. A statement's view does not hold its own writes, so
//! it can read a table while it changes it.

use snapdex_rows::{Insertion, OnConflict, Row, Table};

use super::access::Access;
use super::cursor::Cursor;
use super::lock::{Search, within};
use super::pace::Pace;
use super::scan::{Columns, Scan, unpack_all};
use super::{Execution, Outcome, Results};
use crate::accounting::Memory;
use crate::error::Result;
use crate::expr::{Env, Expr, eval_all};
use crate::plan::{Change, Conflict, Contention, Update, Write};
use crate::scheduling::count_work;
use crate::value::Value;

/// What a statement has written so far.
#[derive(Default)]
pub(super) struct Tally {
    pub count: u64,
    returned: Vec<Vec<Value>>,
    memory: Memory,
    pace: Pace,
}

impl Execution<'_> {
    pub(super) async fn write(
        &mut self,
        write: &Write,
        tables: &[Table],
        env: &Env,
    ) -> Result<Outcome> {
        let table = &tables[write.table];
        let returning = &write.returning[..];
        let mut tally = Tally::default();
        match &write.change {
            Change::Insert { query, row, conflict } => {
                let mut cursor = Cursor::open(query, tables, &self.work.transaction, env)?;
                while let Some(values) = cursor.next(query, env).await? {
                    let row = new_row(table, row, &values, env)?;
                    if let Some(row) = self.insert(table, row, conflict, env).await? {
                        self.count(&mut tally, &row, returning, env).await?;
                    }
                }
            }
            Change::Update(update) => {
                let filter = update.filter.as_ref();
                self.alter(table, filter, Some(update), returning, env, &mut tally).await?;
            }
            Change::Delete(filter) => {
                self.alter(table, filter.as_ref(), None, returning, env, &mut tally).await?;
            }
        }
        Ok(match returning {
            [] => Outcome::Changed(tally.count),
            _ => Outcome::Rows(Results::Held(tally.memory.keep_with(tally.returned))),
        })
    }

    /// Returns the row that was written, if one was.
    pub(super) async fn insert(
        &mut self,
        table: &Table,
        row: Row,
        conflict: &Conflict,
        env: &Env,
    ) -> Result<Option<Row>> {
        let transaction = &mut self.work.transaction;
        let timeout = self.settings.lock_timeout;
        let on_conflict = match conflict {
            Conflict::Fail => OnConflict::Fail,
            Conflict::Skip => OnConflict::Skip,
            Conflict::Update(_) => OnConflict::Lock,
        };
        let insertion =
            within(timeout, transaction.insert(table, row.clone(), on_conflict)).await?;
        let Insertion::Conflict(rival) = insertion else { return Ok(Some(row)) };
        let Conflict::Update(update) = conflict else { return Ok(None) };
        count_work(rival.row.size_bytes())?;
        let both = [unpack_all(&rival.row), unpack_all(&row)].concat();
        if !update.filter.as_ref().map_or(Ok(true), |filter| filter.holds(&both, env))? {
            return Ok(None);
        }
        let row = updated_row(table, &rival.row, update, &both, env)?;
        within(timeout, transaction.update(table, &rival, row.clone())).await?;
        Ok(Some(row))
    }

    /// Updates the rows that pass `filter`, or else deletes them.
    async fn alter(
        &mut self,
        table: &Table,
        filter: Option<&Expr>,
        update: Option<&Update>,
        returning: &[Expr],
        env: &Env,
        tally: &mut Tally,
    ) -> Result<()> {
        let assigned = update.into_iter().flat_map(|update| &update.assignments);
        let used = Columns::of(assigned.map(|(_, value)| value));
        let access = Access::choose(table, filter, None, env)?;
        let scan = Scan::new(table, self.work.transaction.view(table), access, filter, used);
        let mut search = Search { table, scan, filter, env };
        let timeout = self.settings.lock_timeout;
        while let Some(found) = search.next().await? {
            let Some((old, values)) = self.lock(&search, found, Contention::Wait).await? else {
                continue;
            };
            let transaction = &mut self.work.transaction;
            let row = match update {
                Some(update) => {
                    let new = updated_row(table, &old.row, update, &values, env)?;
                    within(timeout, transaction.update(table, &old, new.clone()))
                        .await
                        .map(|()| new)
                }
                None => within(timeout, transaction.delete(table, &old)).await.map(|()| old.row),
            };
            self.count(tally, &row?, returning, env).await?;
        }
        Ok(())
    }

    /// Counts a row that was written, and now and then lets the host catch up.
    pub(super) async fn count(
        &mut self,
        tally: &mut Tally,
        row: &Row,
        returning: &[Expr],
        env: &Env,
    ) -> Result<()> {
        tally.count += 1;
        count_work(row.size_bytes())?;
        if !returning.is_empty() {
            let returned = eval_all(returning, &unpack_all(row), env)?;
            tally.memory.hold(&returned)?;
            tally.returned.push(returned);
        }
        if tally.pace.step_written().await {
            self.work.escort.advance(&self.work.transaction).await?;
        }
        Ok(())
    }
}

pub(super) fn new_row(table: &Table, columns: &[Expr], values: &[Value], env: &Env) -> Result<Row> {
    let mut datums = Vec::with_capacity(columns.len());
    for (value, column) in columns.iter().zip(&table.schema().columns) {
        datums.push(value.eval(values, env)?.into_datum(column.kind));
    }
    table.schema().row(datums)
}

fn updated_row(
    table: &Table,
    old: &Row,
    update: &Update,
    values: &[Value],
    env: &Env,
) -> Result<Row> {
    let schema = table.schema();
    let changes = update.assignments.iter().map(|(place, value)| {
        Ok((*place, value.eval(values, env)?.into_datum(schema.columns[*place].kind)))
    });
    schema.changed_row(old, changes.collect::<Result<_>>()?)
}
