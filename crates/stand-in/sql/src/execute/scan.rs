//! Reading the rows of a table that pass a filter.
//!
//! Unpacking a value costs more than skipping it. So a row's filtered columns are unpacked first,
//! and the others that the statement uses only if it passes.

use snapdex_rows::{Row, Rows, Selection, Table, Version, View};

use super::access::Access;
use super::pace::Pace;
use crate::error::Result;
use crate::expr::{Env, Expr, Op};
use crate::scheduling::count_work;
use crate::value::Value;

pub(super) struct Scan {
    table: Table,
    view: View,
    /// What is left of the path, last first.
    access: Access,
    /// The rows with the present key or value, or in the range.
    rows: Candidates,
    filtered: Columns,
    used: Columns,
    pace: Pace,
}

enum Candidates {
    Keyed(Vec<Version>),
    /// With the column, and the value that was looked up.
    Valued(Box<Rows>, usize, Value),
    Ranged(Box<Rows>),
}

/// The places of the columns that some expressions read, in order.
pub(super) struct Columns(Vec<usize>);

impl Columns {
    pub fn of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Columns {
        let place = |node: &Expr| if let Op::Column(place) = node.op { Some(place) } else { None };
        let mut places: Vec<_> =
            exprs.into_iter().flat_map(Expr::nodes).filter_map(place).collect();
        places.sort_unstable();
        places.dedup();
        Columns(places)
    }

    /// The row as far as the last of these columns, with NULL in the others.
    fn unpack(&self, row: &Row) -> Vec<Value> {
        let mut values = Vec::new();
        values.resize_with(self.0.last().map_or(0, |last| last + 1), Value::default);
        row.project(&self.0, |place, datum| values[place] = datum.into());
        values
    }
}

pub(super) fn unpack_all(row: &Row) -> Vec<Value> {
    row.values().into_iter().map(Value::from).collect()
}

impl Scan {
    pub fn new(
        table: &Table,
        view: View,
        mut access: Access,
        filter: Option<&Expr>,
        used: Columns,
    ) -> Scan {
        let mut rows = Candidates::Keyed(Vec::new());
        match &mut access {
            Access::Keys(keys) => keys.reverse(),
            Access::Values(_, values) => values.reverse(),
            Access::Range(selection) => {
                rows = Candidates::Ranged(Box::new(view.rows(selection.clone())))
            }
        }
        let filtered = Columns::of(filter);
        Scan { table: table.clone(), view, access, rows, filtered, used, pace: Pace::default() }
    }

    /// The next version that passes `filter`, and the values of its used columns.
    pub async fn next(
        &mut self,
        filter: Option<&Expr>,
        env: &Env,
    ) -> Result<Option<(Version, Vec<Value>)>> {
        loop {
            self.pace.step().await;
            match self.rows.next() {
                Some(version) if self.rows.is_stray(&version) => {}
                Some(version) => {
                    if let Some(values) = self.admit(&version.row, filter, env)? {
                        return Ok(Some((version, values)));
                    }
                }
                None => match self.look_up() {
                    Some(rows) => self.rows = rows,
                    None => return Ok(None),
                },
            }
        }
    }

    /// The values of the row's used columns, if it passes.
    pub fn admit(&self, row: &Row, filter: Option<&Expr>, env: &Env) -> Result<Option<Vec<Value>>> {
        count_work(row.size_bytes())?;
        let passes = filter.map_or(Ok(true), |it| it.holds(&self.filtered.unpack(row), env))?;
        Ok(passes.then(|| self.used.unpack(row)))
    }

    fn look_up(&mut self) -> Option<Candidates> {
        match &mut self.access {
            Access::Keys(keys) => Some(Candidates::Keyed(self.view.get(&keys.pop()?).collect())),
            Access::Values(column, values) => {
                let column = *column;
                let value = values.pop()?;
                let end = Some(value.clone().into_datum(self.table.schema().columns[column].kind));
                let rows =
                    self.view.rows(Selection::Values { column, low: end.clone(), high: end });
                Some(Candidates::Valued(Box::new(rows), column, value))
            }
            Access::Range(_) => None,
        }
    }
}

impl Candidates {
    fn next(&mut self) -> Option<Version> {
        match self {
            Candidates::Keyed(versions) => (!versions.is_empty()).then(|| versions.remove(0)),
            Candidates::Valued(rows, ..) | Candidates::Ranged(rows) => rows.next(),
        }
    }

    /// An index may offer a row that has another value, and would offer it again for that one.
    fn is_stray(&self, version: &Version) -> bool {
        let Candidates::Valued(_, column, value) = self else { return false };
        Value::from(version.row.get(*column)) != *value
    }
}
