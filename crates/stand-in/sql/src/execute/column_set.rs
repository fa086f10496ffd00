//! The columns of a row that a statement needs.

use snapdex_rows::Row;

use crate::expr::{Expr, ExprKind};
use crate::value::Value;

/// The sorted ordinals of the columns that some expressions read.
pub(super) struct ColumnSet(Vec<usize>);

impl ColumnSet {
    pub fn of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> ColumnSet {
        let ordinal = |node: &Expr| {
            if let ExprKind::Column(ordinal) = node.op { Some(ordinal) } else { None }
        };
        let mut ordinals: Vec<_> =
            exprs.into_iter().flat_map(Expr::nodes).filter_map(ordinal).collect();
        ordinals.sort_unstable();
        ordinals.dedup();
        ColumnSet(ordinals)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes a column, and returns whether it was there.
    pub fn remove(&mut self, column: usize) -> bool {
        self.0.binary_search(&column).map(|at| self.0.remove(at)).is_ok()
    }

    /// Unpacks the row up to the last of these columns, with NULL in the other columns.
    pub fn unpack(&self, row: &Row) -> Vec<Value> {
        let mut values = Vec::new();
        values.resize_with(self.0.last().map_or(0, |last| last + 1), Value::default);
        row.project(&self.0, |ordinal, datum| values[ordinal] = datum.into());
        values
    }
}
