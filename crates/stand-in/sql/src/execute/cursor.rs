//! A query in progress.
//!
//! This is the iterator (Volcano) model. Each clause is a method that pulls rows from the one
//! before:
//!
//! ```text
//!   next ◄── sorted ◄── projected ◄── grouped ◄── filtered ◄── input
//!   LIMIT    ORDER BY   DISTINCT      GROUP BY    WHERE        FROM
//! ```
//!
//! Only sorting, grouping and DISTINCT hold rows, and they charge for them. So a cursor yields only
//! *between* rows. It borrows nothing, so a portal can keep it while other statements run; its query
//! is passed to each call instead.

use std::vec::IntoIter;

use foldhash::HashSet;
use futures::future::BoxFuture;
use snapdex_rows::{Table, Transaction};

use super::access_path::{AccessPath, KeyOrder};
use super::aggregate::{FinishedGroups, HashAggregator};
use super::column_set::ColumnSet;
use super::scan::TableScan;
use super::sort::{SortedRows, Sorter};
use super::yield_check::YieldCheck;
use crate::error::{Result, SqlState};
use crate::expr::{EvalContext, Expr, ExprKind, eval_all};
use crate::memory_accounting::MemoryCharge;
use crate::plan::{Query, QuerySource};
use crate::value::Value;

type NextRow = Result<Option<Vec<Value>>>;

pub(crate) struct Cursor {
    input: CursorInput,
    finished_groups: Option<FinishedGroups>,
    distinct: (HashSet<Vec<Value>>, MemoryCharge),
    needs_sort: bool,
    sorted: Option<SortedRows<()>>,
    limit_offset: LimitOffset,
    yield_check: YieldCheck,
    /// The charge for its input, such as a list of keys. Many portals can copy that from one plan.
    _memory: MemoryCharge,
}

enum CursorInput {
    Table(Box<TableScan>),
    /// The index of the next row.
    Values(usize),
    Series {
        next: Option<i64>,
        last: i64,
        step: i64,
    },
    Items(IntoIter<Value>),
    Query(Box<Cursor>),
}

/// The remaining counts of OFFSET and LIMIT.
pub(super) struct LimitOffset {
    to_skip: u64,
    to_return: u64,
}

impl LimitOffset {
    pub fn of(query: &Query, env: &EvalContext) -> Result<LimitOffset> {
        let count = |count: &Option<Expr>, state: SqlState, clause: &str| {
            let Some(Value::Int(count)) = count.as_ref().map(|it| it.eval(&[], env)).transpose()?
            else {
                return Ok(None);
            };
            let negative = |_| state.because(format!("{clause} must not be negative"));
            u64::try_from(count).map(Some).map_err(negative)
        };
        let offset = count(&query.offset, SqlState::INVALID_ROW_COUNT_IN_OFFSET, "OFFSET")?;
        let limit = count(&query.limit, SqlState::INVALID_ROW_COUNT_IN_LIMIT, "LIMIT")?;
        Ok(LimitOffset { to_skip: offset.unwrap_or(0), to_return: limit.unwrap_or(u64::MAX) })
    }

    pub fn is_open(&self) -> bool {
        self.to_return > 0
    }

    /// Counts a row, and returns whether it is past the OFFSET.
    pub fn admits(&mut self) -> bool {
        let is_returned = self.to_skip == 0;
        *(if is_returned { &mut self.to_return } else { &mut self.to_skip }) -= 1;
        is_returned
    }
}

/// Starts to read a query's table, and says whether its rows will still need sorting.
pub(super) fn scan(
    query: &Query,
    table: &Table,
    transaction: &Transaction,
    env: &EvalContext,
) -> Result<(TableScan, bool)> {
    let key = ExprKind::Column(table.schema().key);
    let order = match (&query.order[..], &query.grouping) {
        ([only], None) if query.outputs[only.output].op == key => {
            Some(KeyOrder { is_descending: only.is_descending, is_limited: query.limit.is_some() })
        }
        _ => None,
    };
    let used = match &query.grouping {
        Some(grouping) => {
            let aggregated = grouping.aggregates.iter().flat_map(|it| [&it.argument, &it.filter]);
            ColumnSet::of(grouping.keys.iter().chain(aggregated))
        }
        None => ColumnSet::of(&query.outputs),
    };
    let access = AccessPath::choose(table, query.filter.as_ref(), order, env)?;
    let is_sorted = query.order.is_empty() || (order.is_some() && access.is_in_key_order());
    Ok((
        TableScan::new(table, transaction.view(table), access, query.filter.as_ref(), used),
        !is_sorted,
    ))
}

impl Cursor {
    pub(super) fn open(
        query: &Query,
        tables: &[Table],
        transaction: &Transaction,
        env: &EvalContext,
    ) -> Result<Cursor> {
        let mut memory = MemoryCharge::default();
        let cursor = memory.hold_result(|| Cursor::uncharged(query, tables, transaction, env))?;
        Ok(Cursor { _memory: memory, ..cursor })
    }

    fn uncharged(
        query: &Query,
        tables: &[Table],
        transaction: &Transaction,
        env: &EvalContext,
    ) -> Result<Cursor> {
        let mut needs_sort = !query.order.is_empty();
        let input = match &query.source {
            QuerySource::Table(ordinal) => {
                let rows;
                (rows, needs_sort) = scan(query, &tables[*ordinal], transaction, env)?;
                CursorInput::Table(Box::new(rows))
            }
            QuerySource::Values(_) => CursorInput::Values(0),
            QuerySource::Series(args) => series(&eval_all(args, &[], env)?)?,
            QuerySource::Unnest(array) => {
                CursorInput::Items(Vec::from(array.eval(&[], env)?.items()).into_iter())
            }
            QuerySource::Query(inner) => {
                CursorInput::Query(Box::new(Cursor::uncharged(inner, tables, transaction, env)?))
            }
        };
        Ok(Cursor {
            input,
            finished_groups: None,
            distinct: Default::default(),
            needs_sort,
            sorted: None,
            limit_offset: LimitOffset::of(query, env)?,
            yield_check: YieldCheck::default(),
            _memory: MemoryCharge::default(),
        })
    }

    pub(super) async fn next(&mut self, query: &Query, env: &EvalContext) -> NextRow {
        while self.limit_offset.is_open()
            && let Some(mut row) = self.sorted(query, env).await?
        {
            if self.limit_offset.admits() {
                row.truncate(query.fields.len());
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    async fn sorted(&mut self, query: &Query, env: &EvalContext) -> NextRow {
        if std::mem::take(&mut self.needs_sort) {
            let wanted = self.limit_offset.to_skip.saturating_add(self.limit_offset.to_return);
            let mut sorter = Sorter::new(&query.order, wanted);
            while let Some(row) = self.projected(query, env).await? {
                sorter.push(row, ()).await?;
            }
            self.sorted = Some(sorter.finish().await?);
        }
        let Some(sorted) = &mut self.sorted else { return self.projected(query, env).await };
        self.yield_check.step().await;
        Ok(sorted.next().map(|(row, ())| row))
    }

    async fn projected(&mut self, query: &Query, env: &EvalContext) -> NextRow {
        while let Some(row) = self.grouped(query, env).await? {
            let row = eval_all(&query.outputs, &row, env)?;
            let (seen, memory) = &mut self.distinct;
            if !query.is_distinct {
                return Ok(Some(row));
            } else if !seen.contains(&row) {
                memory.hold(&row)?;
                seen.insert(row.clone());
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    async fn grouped(&mut self, query: &Query, env: &EvalContext) -> NextRow {
        let Some(grouping) = &query.grouping else { return self.filtered(query, env).await };
        if self.finished_groups.is_none() {
            let mut groups = HashAggregator::new(grouping);
            while let Some(row) = self.filtered(query, env).await? {
                groups.add(grouping, &row, env)?;
            }
            self.finished_groups = Some(groups.finish());
        }
        loop {
            self.yield_check.step().await;
            let row = self.finished_groups.as_mut().map_or(Ok(None), |all| all.next(grouping))?;
            let Some(row) = row else { return Ok(None) };
            if grouping.having.as_ref().map_or(Ok(true), |having| having.holds(&row, env))? {
                return Ok(Some(row));
            }
        }
    }

    async fn filtered(&mut self, query: &Query, env: &EvalContext) -> NextRow {
        if let CursorInput::Table(scan) = &mut self.input {
            return Ok(scan.next(query.filter.as_ref(), env).await?.map(|(_, row)| row));
        }
        loop {
            self.yield_check.step().await;
            let Some(row) = self.next_from_source(&query.source, env).await? else {
                return Ok(None);
            };
            if query.filter.as_ref().map_or(Ok(true), |filter| filter.holds(&row, env))? {
                return Ok(Some(row));
            }
        }
    }

    /// The next row of any source but a table.
    async fn next_from_source(&mut self, source: &QuerySource, env: &EvalContext) -> NextRow {
        match (&mut self.input, source) {
            (CursorInput::Values(next), QuerySource::Values(rows)) => {
                *next += 1;
                rows.get(*next - 1).map(|row| eval_all(row, &[], env)).transpose()
            }
            (CursorInput::Series { next, last, step }, _) => {
                let number =
                    next.filter(|next| if *step > 0 { next <= last } else { next >= last });
                *next = number.and_then(|number| number.checked_add(*step));
                Ok(number.map(|number| vec![number.into()]))
            }
            (CursorInput::Items(items), _) => Ok(items.next().map(|item| vec![item])),
            (CursorInput::Query(cursor), QuerySource::Query(query)) => {
                cursor.next_boxed(query, env).await
            }
            _ => Ok(None),
        }
    }

    /// Boxes the recursive call, because a future cannot contain itself.
    fn next_boxed<'a>(
        &'a mut self,
        query: &'a Query,
        env: &'a EvalContext,
    ) -> BoxFuture<'a, NextRow> {
        Box::pin(self.next(query, env))
    }
}

fn series(args: &[Value]) -> Result<CursorInput> {
    let next = (!args.iter().any(Value::is_null)).then(|| args[0].int());
    if args[2] == Value::Int(0) {
        return Err(SqlState::INVALID_PARAMETER_VALUE.because("step size cannot equal zero"));
    }
    Ok(CursorInput::Series { next, last: args[1].int(), step: args[2].int() })
}
