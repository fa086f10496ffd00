//! Reading the rows of a table that pass a filter.
//!
//! Unpacking a value costs more than skipping it. So a row's filtered columns are unpacked first,
//! and the others that the statement uses only if it passes.

use snapdex_rows::{Row, Rows, Selection, Table, Version, View};

use super::access::Access;
use super::budget::Pace;
use crate::error::Result;
use crate::expr::{Env, Expr, Op};
use crate::value::Value;

pub(super) struct Scan {
    table: Table,
    view: View,
    /// What is left of the path, last first.
    access: Access,
    /// The rows with the present key or value, or in the range.
    rows: Found,
    filtered: Columns,
    used: Columns,
    pace: Pace,
}

enum Found {
    Keyed(Vec<Version>),
    /// An index may offer rows that have another value, and would offer them again for that one.
    Valued(Box<Rows>, usize, Value),
    Ranged(Box<Rows>),
}

/// Which of a table's columns some expressions read.
pub(super) struct Columns(Vec<bool>);

impl Columns {
    pub fn of<'a>(table: &Table, exprs: impl IntoIterator<Item = &'a Expr>) -> Columns {
        let mut is_read = vec![false; table.schema().columns.len()];
        for node in exprs.into_iter().flat_map(Expr::nodes) {
            if let Op::Column(place) = node.op {
                is_read[place] = true;
            }
        }
        Columns(is_read)
    }

    /// The row, with NULL in the other columns.
    pub fn unpack(&self, row: &Row) -> Vec<Value> {
        if !self.0.contains(&true) {
            return Vec::new();
        }
        row.project(|place| self.0[place]).into_iter().map(Value::from).collect()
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
        let mut rows = Found::Keyed(Vec::new());
        match &mut access {
            Access::Keys(keys) => keys.reverse(),
            Access::Values(_, values) => values.reverse(),
            Access::Range(selection) => {
                rows = Found::Ranged(Box::new(view.rows(selection.clone())))
            }
        }
        let filtered = Columns::of(table, filter);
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
        let passes = filter.map_or(Ok(true), |it| it.holds(&self.filtered.unpack(row), env))?;
        Ok(passes.then(|| self.used.unpack(row)))
    }

    fn look_up(&mut self) -> Option<Found> {
        match &mut self.access {
            Access::Keys(keys) => Some(Found::Keyed(self.view.get(&keys.pop()?).collect())),
            Access::Values(column, values) => {
                let (column, value) = (*column, values.pop()?);
                let end = Some(value.clone().into_datum(self.table.schema().columns[column].kind));
                let rows =
                    self.view.rows(Selection::Values { column, low: end.clone(), high: end });
                Some(Found::Valued(Box::new(rows), column, value))
            }
            Access::Range(_) => None,
        }
    }
}

impl Found {
    fn next(&mut self) -> Option<Version> {
        match self {
            Found::Keyed(versions) => (!versions.is_empty()).then(|| versions.remove(0)),
            Found::Valued(rows, column, value) => {
                rows.find(|version| Value::from(version.row.get(*column)) == *value)
            }
            Found::Ranged(rows) => rows.next(),
        }
    }
}
