//! Reading the rows of a table that pass a filter.
//!
//! Unpacking a value costs more than skipping it. So a row's filtered columns are unpacked first,
//! and the others that the statement uses only if it passes.

use snapdex_rows::{Row, RowIterator, RowSelection, Table, TableView, Version};

use super::access_path::AccessPath;
use super::column_set::ColumnSet;
use super::yield_check::YieldCheck;
use crate::error::Result;
use crate::expr::{EvalContext, Expr};
use crate::scheduling::count_work;
use crate::value::Value;

pub(super) struct TableScan {
    table: Table,
    view: TableView,
    /// The keys or values that remain to be looked up, in reverse order.
    access: AccessPath,
    /// The rows with the current key or value, or in the range.
    rows: ScanCandidateRows,
    filtered: ColumnSet,
    used: ColumnSet,
    yield_check: YieldCheck,
}

enum ScanCandidateRows {
    Keyed(Vec<Version>),
    /// With the column, and the value that was looked up.
    Valued(Box<RowIterator>, usize, Value),
    Ranged(Box<RowIterator>),
}

pub(super) fn unpack_all(row: &Row) -> Vec<Value> {
    row.values().into_iter().map(Value::from).collect()
}

impl TableScan {
    pub fn new(
        table: &Table,
        view: TableView,
        mut access: AccessPath,
        filter: Option<&Expr>,
        used: ColumnSet,
    ) -> TableScan {
        let mut rows = ScanCandidateRows::Keyed(Vec::new());
        match &mut access {
            AccessPath::Keys(keys) => keys.reverse(),
            AccessPath::Values(_, values) => values.reverse(),
            AccessPath::Range(selection) => {
                rows = ScanCandidateRows::Ranged(Box::new(view.rows(selection.clone())))
            }
        }
        let filtered = ColumnSet::of(filter);
        TableScan {
            table: table.clone(),
            view,
            access,
            rows,
            filtered,
            used,
            yield_check: YieldCheck::default(),
        }
    }

    /// The next version that passes `filter`, and the values of its used columns.
    pub async fn next(
        &mut self,
        filter: Option<&Expr>,
        env: &EvalContext,
    ) -> Result<Option<(Version, Vec<Value>)>> {
        loop {
            self.yield_check.step().await;
            match self.rows.next() {
                Some(version) if self.rows.is_false_match(&version) => {}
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
    pub fn admit(
        &self,
        row: &Row,
        filter: Option<&Expr>,
        env: &EvalContext,
    ) -> Result<Option<Vec<Value>>> {
        count_work(row.size_bytes())?;
        let passes = filter.map_or(Ok(true), |it| it.holds(&self.filtered.unpack(row), env))?;
        Ok(passes.then(|| self.used.unpack(row)))
    }

    /// A version that has passed the filter, and the values of its used columns.
    pub fn unpack(&self, version: Version) -> Result<(Version, Vec<Value>)> {
        count_work(version.row.size_bytes())?;
        let values = self.used.unpack(&version.row);
        Ok((version, values))
    }

    fn look_up(&mut self) -> Option<ScanCandidateRows> {
        match &mut self.access {
            AccessPath::Keys(keys) => {
                Some(ScanCandidateRows::Keyed(self.view.get(&keys.pop()?).collect()))
            }
            AccessPath::Values(column, values) => {
                let column = *column;
                let value = values.pop()?;
                let end = Some(value.clone().into_datum(self.table.schema().columns[column].kind));
                let rows =
                    self.view.rows(RowSelection::Values { column, low: end.clone(), high: end });
                Some(ScanCandidateRows::Valued(Box::new(rows), column, value))
            }
            AccessPath::Range(_) => None,
        }
    }
}

impl ScanCandidateRows {
    fn next(&mut self) -> Option<Version> {
        match self {
            ScanCandidateRows::Keyed(versions) => {
                (!versions.is_empty()).then(|| versions.remove(0))
            }
            ScanCandidateRows::Valued(rows, ..) | ScanCandidateRows::Ranged(rows) => rows.next(),
        }
    }

    /// Whether an index lookup returned a row with a different value. Such a row must be skipped,
    /// because the lookup of its own value would return it again.
    fn is_false_match(&self, version: &Version) -> bool {
        let ScanCandidateRows::Valued(_, column, value) = self else { return false };
        Value::from(version.row.get(*column)) != *value
    }
}
