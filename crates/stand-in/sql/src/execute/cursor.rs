//! A query in progress.
//!
//! Each clause pulls rows from the one before, and is a method here:
//!
//! ```text
//!   next ◄── sorted ◄── projected ◄── grouped ◄── filtered ◄── input
//!   LIMIT    ORDER BY   DISTINCT      GROUP BY    WHERE        FROM
//! ```
//!
//! Only sorting, grouping and DISTINCT hold rows. A cursor borrows nothing, so a portal can keep it
//! while other statements run; its query is passed to each call instead.

use std::vec::IntoIter;

use foldhash::HashSet;
use futures::future::BoxFuture;
use snapdex_rows::{Table, Transaction};

use super::access::{Access, KeyOrder};
use super::aggregate::{Groups, Totals};
use super::pace::Pace;
use super::scan::{Columns, Scan};
use super::sort::{SortedRows, Sorter};
use crate::accounting::{Held, Memory};
use crate::error::{Result, SqlState};
use crate::expr::{Env, Expr, Op, eval_all};
use crate::plan::{Query, Source};
use crate::value::Value;

type Next = Result<Option<Vec<Value>>>;

pub(crate) struct Cursor {
    input: Input,
    totals: Option<Totals>,
    distinct: (HashSet<Vec<Value>>, Memory),
    needs_sort: bool,
    sorted: Option<SortedRows<()>>,
    window: Window,
    pace: Pace,
}

enum Input {
    Table(Box<Scan>),
    /// The place of the next row.
    Values(usize),
    Series {
        next: Option<i64>,
        last: i64,
        step: i64,
    },
    Items(Held<IntoIter<Value>>),
    Query(Box<Cursor>),
}

/// What is left of OFFSET and LIMIT.
pub(super) struct Window {
    to_skip: u64,
    to_give: u64,
}

impl Window {
    pub fn of(query: &Query, env: &Env) -> Result<Window> {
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
        Ok(Window { to_skip: offset.unwrap_or(0), to_give: limit.unwrap_or(u64::MAX) })
    }

    pub fn is_open(&self) -> bool {
        self.to_give > 0
    }

    /// Counts a row, and says whether it is one to give.
    pub fn admits(&mut self) -> bool {
        let is_given = self.to_skip == 0;
        *(if is_given { &mut self.to_give } else { &mut self.to_skip }) -= 1;
        is_given
    }
}

/// Starts to read a query's table, and says whether its rows will still need sorting.
pub(super) fn scan(
    query: &Query,
    table: &Table,
    transaction: &Transaction,
    env: &Env,
) -> Result<(Scan, bool)> {
    let key = Op::Column(table.schema().key);
    let order = match (&query.order[..], &query.grouping) {
        ([only], None) if query.outputs[only.output].op == key => {
            Some(KeyOrder { is_descending: only.is_descending, is_limited: query.limit.is_some() })
        }
        _ => None,
    };
    let used = match &query.grouping {
        Some(grouping) => {
            let aggregated = grouping.aggregates.iter().flat_map(|it| [&it.argument, &it.filter]);
            Columns::of(grouping.keys.iter().chain(aggregated))
        }
        None => Columns::of(&query.outputs),
    };
    let access = Access::choose(table, query.filter.as_ref(), order, env)?;
    let is_sorted = query.order.is_empty() || (order.is_some() && access.is_in_key_order());
    Ok((Scan::new(table, transaction.view(table), access, query.filter.as_ref(), used), !is_sorted))
}

impl Cursor {
    pub(super) fn open(
        query: &Query,
        tables: &[Table],
        transaction: &Transaction,
        env: &Env,
    ) -> Result<Cursor> {
        let mut needs_sort = !query.order.is_empty();
        let input = match &query.source {
            Source::Table(place) => {
                let rows;
                (rows, needs_sort) = scan(query, &tables[*place], transaction, env)?;
                Input::Table(Box::new(rows))
            }
            Source::Values(_) => Input::Values(0),
            Source::Series(args) => series(&eval_all(args, &[], env)?)?,
            Source::Unnest(array) => {
                let array = array.eval(&[], env)?;
                Input::Items(Memory::of(array.size_bytes())?.keep_with(Vec::from(array.items())))
            }
            Source::Query(inner) => {
                Input::Query(Box::new(Cursor::open(inner, tables, transaction, env)?))
            }
        };
        Ok(Cursor {
            input,
            totals: None,
            distinct: Default::default(),
            needs_sort,
            sorted: None,
            window: Window::of(query, env)?,
            pace: Pace::default(),
        })
    }

    pub(super) async fn next(&mut self, query: &Query, env: &Env) -> Next {
        while self.window.is_open()
            && let Some(mut row) = self.sorted(query, env).await?
        {
            if self.window.admits() {
                row.truncate(query.fields.len());
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    async fn sorted(&mut self, query: &Query, env: &Env) -> Next {
        if std::mem::take(&mut self.needs_sort) {
            let wanted = self.window.to_skip.saturating_add(self.window.to_give);
            let mut sorter = Sorter::new(&query.order, wanted);
            while let Some(row) = self.projected(query, env).await? {
                sorter.push(row, ()).await?;
            }
            self.sorted = Some(sorter.finish().await?);
        }
        let Some(sorted) = &mut self.sorted else { return self.projected(query, env).await };
        self.pace.step().await;
        Ok(sorted.next().map(|(row, ())| row))
    }

    async fn projected(&mut self, query: &Query, env: &Env) -> Next {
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

    async fn grouped(&mut self, query: &Query, env: &Env) -> Next {
        let Some(grouping) = &query.grouping else { return self.filtered(query, env).await };
        if self.totals.is_none() {
            let mut groups = Groups::new(grouping);
            while let Some(row) = self.filtered(query, env).await? {
                groups.add(grouping, &row, env)?;
            }
            self.totals = Some(groups.finish());
        }
        while let Some(row) = self.totals.as_mut().map_or(Ok(None), |all| all.next(grouping))? {
            self.pace.step().await;
            if grouping.having.as_ref().map_or(Ok(true), |having| having.holds(&row, env))? {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    async fn filtered(&mut self, query: &Query, env: &Env) -> Next {
        if let Input::Table(scan) = &mut self.input {
            return Ok(scan.next(query.filter.as_ref(), env).await?.map(|(_, row)| row));
        }
        while let Some(row) = self.made_up(&query.source, env).await? {
            self.pace.step().await;
            if query.filter.as_ref().map_or(Ok(true), |filter| filter.holds(&row, env))? {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// The next row of any source but a table.
    async fn made_up(&mut self, source: &Source, env: &Env) -> Next {
        match (&mut self.input, source) {
            (Input::Values(next), Source::Values(rows)) => {
                *next += 1;
                rows.get(*next - 1).map(|row| eval_all(row, &[], env)).transpose()
            }
            (Input::Series { next, last, step }, _) => {
                let number =
                    next.filter(|next| if *step > 0 { next <= last } else { next >= last });
                *next = number.and_then(|number| number.checked_add(*step));
                Ok(number.map(|number| vec![number.into()]))
            }
            (Input::Items(items), _) => Ok(items.next().map(|item| vec![item])),
            (Input::Query(cursor), Source::Query(query)) => cursor.next_boxed(query, env).await,
            _ => Ok(None),
        }
    }

    /// A future cannot contain itself.
    fn next_boxed<'a>(&'a mut self, query: &'a Query, env: &'a Env) -> BoxFuture<'a, Next> {
        Box::pin(self.next(query, env))
    }
}

fn series(args: &[Value]) -> Result<Input> {
    let next = (!args.iter().any(Value::is_null)).then(|| args[0].int());
    if args[2] == Value::Int(0) {
        return Err(SqlState::INVALID_PARAMETER_VALUE.because("step size cannot equal zero"));
    }
    Ok(Input::Series { next, last: args[1].int(), step: args[2].int() })
}
