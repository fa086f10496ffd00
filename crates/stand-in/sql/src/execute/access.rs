//! Choosing how to reach a table's rows.
//!
//! The terms of a filter say which values a column can have. An access path built from them must
//! reach every row that passes, each once, and may reach more: the whole filter is still applied.
//! There are no statistics, only an order of preference.

use std::ops::Bound;

use snapdex_rows::{Key, Selection, Table};

use crate::error::Result;
use crate::expr::{Comparison, Env, Expr, Op};
use crate::value::Value;

pub(super) enum Access {
    /// These keys, in this order.
    Keys(Vec<Key>),
    /// The rows with each of these values in an indexed column.
    Values(usize, Vec<Value>),
    Range(Selection),
}

/// A wish for rows in the order of their keys.
#[derive(Clone, Copy)]
pub(super) struct KeyOrder {
    pub is_descending: bool,
    /// Whether only the first few are wanted.
    pub is_limited: bool,
}

/// What is known of one column in the rows that pass. The ends are inclusive.
#[derive(Default)]
struct Constraint {
    /// It is one of these, which are in order.
    among: Option<Vec<Value>>,
    low: Option<Value>,
    high: Option<Value>,
}

impl Access {
    pub fn choose(
        table: &Table,
        filter: Option<&Expr>,
        order: Option<KeyOrder>,
        env: &Env,
    ) -> Result<Access> {
        let constraint = |column| match filter {
            Some(filter) => Constraint::of(filter, column, env),
            None => Ok(Constraint::default()),
        };
        let descending = order.is_some_and(|order| order.is_descending);
        let key = constraint(table.schema().key)?;
        if let Some(values) = &key.among {
            let keys = values.iter().map(to_key);
            return Ok(Access::Keys(if descending {
                keys.rev().collect()
            } else {
                keys.collect()
            }));
        }
        let mut index_range = None;
        for column in table.indexes().iter().map(|index| index.column) {
            match constraint(column)? {
                Constraint { among: Some(values), .. } => {
                    return Ok(Access::Values(column, values));
                }
                Constraint { low: None, high: None, .. } => {}
                Constraint { low, high, .. } => {
                    let datum = |end: Value| end.into_datum(table.schema().columns[column].kind);
                    let low = low.map(datum);
                    let high = high.map(datum);
                    index_range.get_or_insert(Selection::Values { column, low, high });
                }
            }
        }
        let prefers_keys = key.low.is_some()
            || key.high.is_some()
            || order.is_some_and(|order| order.is_limited || index_range.is_none());
        let bound =
            |end: Option<Value>| end.as_ref().map(to_key).map_or(Bound::Unbounded, Bound::Included);
        Ok(Access::Range(match prefers_keys {
            true => Selection::Keys { low: bound(key.low), high: bound(key.high), descending },
            false => index_range.unwrap_or(Selection::All),
        }))
    }

    /// Whether rows come in the order of keys that was wished for.
    pub fn is_in_key_order(&self) -> bool {
        matches!(self, Access::Keys(_) | Access::Range(Selection::Keys { .. }))
    }
}

impl Constraint {
    fn of(filter: &Expr, column: usize, env: &Env) -> Result<Constraint> {
        let terms = || filter.args.iter().map(|term| Constraint::of(term, column, env));
        let compares =
            |subject: &Expr, other: &Expr| subject.op == Op::Column(column) && other.is_fixed();
        Ok(match (&filter.op, &filter.args[..]) {
            (Op::And, _) => terms()
                .try_fold(Constraint::default(), |all, term| term.map(|term| all.and(term)))?,
            (Op::Or, _) => {
                let lists = terms().map(|term| term.map(|term| term.among));
                let lists = lists.collect::<Result<Option<Vec<_>>>>()?;
                lists.map_or_else(Constraint::default, |lists| Constraint::among(lists.concat()))
            }
            (Op::Member, [subject, array]) if compares(subject, array) => {
                Constraint::among(array.eval(&[], env)?.items().to_vec())
            }
            (Op::Compare(comparison), [left, right]) if compares(left, right) => {
                Constraint::compared(*comparison, right.eval(&[], env)?)
            }
            (Op::Compare(comparison), [left, right]) if compares(right, left) => {
                Constraint::compared(comparison.mirrored(), left.eval(&[], env)?)
            }
            _ => Constraint::default(),
        })
    }

    fn among(mut values: Vec<Value>) -> Constraint {
        values.retain(|value| !value.is_null());
        values.sort();
        values.dedup();
        Constraint { among: Some(values), ..Constraint::default() }
    }

    fn compared(comparison: Comparison, value: Value) -> Constraint {
        let any = Constraint::default();
        match comparison {
            _ if value.is_null() => Constraint::among(Vec::new()),
            Comparison::Equal => Constraint::among(vec![value]),
            Comparison::Less | Comparison::AtMost => Constraint { high: Some(value), ..any },
            Comparison::Greater | Comparison::AtLeast => Constraint { low: Some(value), ..any },
            Comparison::Unequal => any,
        }
    }

    fn and(self, other: Constraint) -> Constraint {
        Constraint {
            among: self.among.into_iter().chain(other.among).min_by_key(Vec::len),
            low: self.low.into_iter().chain(other.low).max(),
            high: self.high.into_iter().chain(other.high).min(),
        }
    }
}

fn to_key(value: &Value) -> Key {
    if let Value::Int(key) = value { Key::Int(*key) } else { Key::Text(value.text().into()) }
}
