//! Choosing the access path to a table's rows.
//!
//! The conditions of a filter limit the values that a column can have. An access path built from
//! them must return every matching row exactly once. It may return other rows too, because the
//! whole filter is still applied. The choice follows fixed rules, without statistics.

use std::ops::Bound;

use snapdex_rows::{Key, RowSelection, Table};

use super::column_set::ColumnSet;
use crate::error::Result;
use crate::expr::{ComparisonOperator, EvalContext, Expr, ExprKind};
use crate::scheduling::{LIST_ITEM_BYTES, count_work};
use crate::value::Value;

pub(super) enum AccessPath {
    /// These keys, in this order.
    Keys(Vec<Key>),
    /// The rows with each of these values in an indexed column.
    Values(usize, Vec<Value>),
    Range(RowSelection),
}

/// A request for rows in primary key order.
#[derive(Clone, Copy)]
pub(super) struct KeyOrder {
    pub is_descending: bool,
    /// Whether only the first few are wanted.
    pub is_limited: bool,
}

/// The values that one column can have in the matching rows. The bounds are inclusive.
#[derive(Default)]
struct ColumnConstraint {
    /// A sorted list of the only possible values.
    among: Option<Vec<Value>>,
    low: Option<Value>,
    high: Option<Value>,
}

impl AccessPath {
    pub fn choose(
        table: &Table,
        filter: Option<&Expr>,
        order: Option<KeyOrder>,
        env: &EvalContext,
    ) -> Result<AccessPath> {
        let constraint = |column| match filter {
            Some(filter) => ColumnConstraint::of(filter, column, env),
            None => Ok(ColumnConstraint::default()),
        };
        let descending = order.is_some_and(|order| order.is_descending);
        let key = constraint(table.schema().key)?;
        if let Some(values) = &key.among {
            let keys = values.iter().map(to_key);
            return Ok(AccessPath::Keys(if descending {
                keys.rev().collect()
            } else {
                keys.collect()
            }));
        }
        let mut index_range = None;
        // Each column takes a pass over the filter, so only those that it names are tried, and once.
        let mut untried = ColumnSet::of(filter.filter(|_| !table.indexes().is_empty()));
        let terms =
            if untried.is_empty() { 0 } else { filter.iter().flat_map(|it| it.nodes()).count() };
        for column in
            table.indexes().iter().map(|index| index.column).filter(|it| untried.remove(*it))
        {
            count_work(terms * LIST_ITEM_BYTES)?;
            match constraint(column)? {
                ColumnConstraint { among: Some(values), .. } => {
                    return Ok(AccessPath::Values(column, values));
                }
                ColumnConstraint { low: None, high: None, .. } => {}
                ColumnConstraint { low, high, .. } => {
                    let datum = |end: Value| end.into_datum(table.schema().columns[column].kind);
                    let low = low.map(datum);
                    let high = high.map(datum);
                    index_range.get_or_insert(RowSelection::Values { column, low, high });
                }
            }
        }
        let prefers_keys = key.low.is_some()
            || key.high.is_some()
            || order.is_some_and(|order| order.is_limited || index_range.is_none());
        let bound =
            |end: Option<Value>| end.as_ref().map(to_key).map_or(Bound::Unbounded, Bound::Included);
        Ok(AccessPath::Range(match prefers_keys {
            true => RowSelection::Keys { low: bound(key.low), high: bound(key.high), descending },
            false => index_range.unwrap_or(RowSelection::All),
        }))
    }

    /// Whether the rows come in the requested key order.
    pub fn is_in_key_order(&self) -> bool {
        matches!(self, AccessPath::Keys(_) | AccessPath::Range(RowSelection::Keys { .. }))
    }
}

impl ColumnConstraint {
    fn of(filter: &Expr, column: usize, env: &EvalContext) -> Result<ColumnConstraint> {
        let terms = || filter.args.iter().map(|term| ColumnConstraint::of(term, column, env));
        let compares = |subject: &Expr, other: &Expr| {
            subject.op == ExprKind::Column(column) && other.is_fixed()
        };
        Ok(match (&filter.op, &filter.args[..]) {
            (ExprKind::And, _) => terms().try_fold(ColumnConstraint::default(), |all, term| {
                term.map(|term| all.and(term))
            })?,
            (ExprKind::Or, _) => {
                let lists = terms().map(|term| term.map(|term| term.among));
                let lists = lists.collect::<Result<Option<Vec<_>>>>()?;
                lists.map_or_else(ColumnConstraint::default, |lists| {
                    ColumnConstraint::among(lists.concat())
                })
            }
            (ExprKind::Member, [subject, array]) if compares(subject, array) => {
                ColumnConstraint::among(array.eval(&[], env)?.items().to_vec())
            }
            (ExprKind::Compare(comparison), [left, right]) if compares(left, right) => {
                ColumnConstraint::compared(*comparison, right.eval(&[], env)?)?
            }
            (ExprKind::Compare(comparison), [left, right]) if compares(right, left) => {
                ColumnConstraint::compared(comparison.mirrored(), left.eval(&[], env)?)?
            }
            _ => ColumnConstraint::default(),
        })
    }

    fn among(mut values: Vec<Value>) -> ColumnConstraint {
        values.retain(|value| !value.is_null());
        values.sort();
        values.dedup();
        ColumnConstraint { among: Some(values), ..ColumnConstraint::default() }
    }

    fn compared(comparison: ComparisonOperator, value: Value) -> Result<ColumnConstraint> {
        count_work(value.size_bytes())?;
        let any = ColumnConstraint::default();
        Ok(match comparison {
            _ if value.is_null() => ColumnConstraint::among(Vec::new()),
            ComparisonOperator::Equal => ColumnConstraint::among(vec![value]),
            ComparisonOperator::Less | ComparisonOperator::AtMost => {
                ColumnConstraint { high: Some(value), ..any }
            }
            ComparisonOperator::Greater | ComparisonOperator::AtLeast => {
                ColumnConstraint { low: Some(value), ..any }
            }
            ComparisonOperator::Unequal => any,
        })
    }

    fn and(self, other: ColumnConstraint) -> ColumnConstraint {
        ColumnConstraint {
            among: self.among.into_iter().chain(other.among).min_by_key(Vec::len),
            low: self.low.into_iter().chain(other.low).max(),
            high: self.high.into_iter().chain(other.high).min(),
        }
    }
}

fn to_key(value: &Value) -> Key {
    if let Value::Int(key) = value { Key::Int(*key) } else { Key::Text(value.text().into()) }
}
