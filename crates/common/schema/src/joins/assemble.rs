//! Makes the document of one row of the root table, by nested-loop joins.
//!
//! A join by a unique key can still find two rows: a REPEATABLE READ writer sees both its own row and
//! one with the same key that has been deleted since its snapshot. PostgreSQL then returns one match or
//! both, depending on its plan, so here it is an error.

use std::cmp::Ordering;
use std::rc::Rc;

use super::{
    ArrayExpression, ArrayOrder, Expression, Join, JoinKind, Joins, RowAddress, TableId, TableRow,
    ValueRef,
};
use crate::{Row, Value};

/// A join by a unique key found several rows in the table with this name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the view's join finds two rows of [{0}] with the same unique key")]
pub struct AmbiguousJoin(pub String);

/// The stored rows that one snapshot sees.
pub trait RowFinder {
    /// Why they could not be read or joined.
    type Error: From<AmbiguousJoin>;

    /// The rows at `address`, in any order.
    fn find(&mut self, address: &RowAddress) -> Result<Vec<Rc<TableRow>>, Self::Error>;

    /// Accounts for about this many more bytes of the document, before they are made. A value that
    /// each element of an array repeats makes a document far larger than its rows.
    fn reserve(&mut self, bytes: usize) -> Result<(), Self::Error>;
}

/// One row of a join's result: for each table, its row, if it has been joined and has one.
type Tuple = Vec<Option<Rc<TableRow>>>;

impl Joins {
    /// The row that the view has for one row of its root table, if it has one.
    pub fn assemble<F: RowFinder>(
        &self,
        root: Rc<TableRow>,
        finder: &mut F,
    ) -> Result<Option<Row>, F::Error> {
        self.assemble_columns(root, finder, |_| true)
    }

    /// The same row with NULL in each column that [gathers rows](Expression::gathers_rows).
    pub fn outline<F: RowFinder>(
        &self,
        root: Rc<TableRow>,
        finder: &mut F,
    ) -> Result<Option<Row>, F::Error> {
        self.assemble_columns(root, finder, |column| !column.gathers_rows())
    }

    fn assemble_columns<F: RowFinder>(
        &self,
        root: Rc<TableRow>,
        finder: &mut F,
        is_wanted: impl Fn(&Expression) -> bool,
    ) -> Result<Option<Row>, F::Error> {
        let key = root.key.clone();
        let mut tuple = vec![None; self.tables.len()];
        if !self.extend(&mut tuple, TableId::ROOT, Some(root), finder)? {
            return Ok(None);
        }
        let values = self.columns.iter().map(|column| match is_wanted(column) {
            true => self.evaluate(column, &tuple, finder),
            false => Ok(Value::Null),
        });
        Ok(Some(Row { key, values: values.collect::<Result<_, _>>()? }))
    }

    /// The values of a document that has only what one row gives it.
    pub(super) fn values_from_one_row(&self, table: TableId, row: &TableRow) -> Vec<Value> {
        fn evaluate(expression: &Expression, table: TableId, row: &TableRow) -> Value {
            match expression {
                Expression::Value(it) if it.table == table => at(&row.values, it.index).clone(),
                Expression::Value(_) => Value::Null,
                Expression::Object(members) => {
                    object(members.iter().map(|(name, it)| (name, evaluate(it, table, row))))
                }
                Expression::Array(it) => array(it, vec![evaluate(&it.element, table, row)]),
            }
        }
        self.columns.iter().map(|column| evaluate(column, table, row)).collect()
    }

    /// The values that `expression` can take from no row at all, each with only one default in it.
    pub(super) fn defaults(&self, expression: &Expression) -> Vec<Value> {
        match expression {
            Expression::Value(it) => vec![self.value(*it, &vec![None; self.tables.len()]).clone()],
            Expression::Object(members) => {
                let each = members.iter().flat_map(|(name, it)| {
                    self.defaults(it).into_iter().map(move |value| object([(name, value)]))
                });
                each.collect()
            }
            Expression::Array(it) => {
                let elements = self.defaults(&it.element).into_iter();
                elements.map(|value| array(it, vec![value])).chain([it.if_empty.clone()]).collect()
            }
        }
    }

    /// Adds to `tuple` a row of `table`, or the lack of one, and then all that is looked up from it.
    /// Returns whether the joins and conditions keep the tuple.
    fn extend<F: RowFinder>(
        &self,
        tuple: &mut Tuple,
        table: TableId,
        row: Option<Rc<TableRow>>,
        finder: &mut F,
    ) -> Result<bool, F::Error> {
        if row.as_ref().is_some_and(|row| !row.passes) {
            return Ok(false);
        }
        tuple[table.index()] = row;
        let lookups = self.joined_to(table).filter(|(_, it)| !matches!(it.kind, JoinKind::Many));
        for (lookup, join) in lookups {
            let mut rows = matches(lookup, join, tuple, finder)?;
            if rows.len() > 1 {
                return Err(AmbiguousJoin(self.tables[lookup.index()].name.clone()).into());
            }
            let is_dropped = rows.is_empty() && matches!(join.kind, JoinKind::Inner);
            if is_dropped || !self.extend(tuple, lookup, rows.pop(), finder)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn evaluate<F: RowFinder>(
        &self,
        expression: &Expression,
        tuple: &Tuple,
        finder: &mut F,
    ) -> Result<Value, F::Error> {
        Ok(match expression {
            Expression::Value(value) => {
                let value = self.value(*value, tuple);
                finder.reserve(value.content_bytes())?;
                value.clone()
            }
            Expression::Object(members) => {
                let member_bytes = |(name, _): &(String, _)| name.len() + r#""": , "#.len();
                finder.reserve(members.iter().map(member_bytes).sum())?;
                let values =
                    members.iter().map(|(name, it)| Ok((name, self.evaluate(it, tuple, finder)?)));
                object(values.collect::<Result<Vec<_>, F::Error>>()?)
            }
            Expression::Array(it) => {
                let elements = self.elements(it, tuple, finder)?;
                if elements.is_empty() {
                    finder.reserve(it.if_empty.content_bytes())?;
                }
                array(it, elements)
            }
        })
    }

    /// An array's elements, in an order that does not depend on where their rows are stored.
    fn elements<F: RowFinder>(
        &self,
        array: &ArrayExpression,
        outer: &Tuple,
        finder: &mut F,
    ) -> Result<Vec<Value>, F::Error> {
        let join = self.join(array.table).expect("an array's table is not the root");
        let mut elements = Vec::new();
        for row in matches(array.table, join, outer, finder)? {
            let mut tuple = outer.clone();
            if self.extend(&mut tuple, array.table, Some(row.clone()), finder)? {
                elements.push((self.evaluate(&array.element, &tuple, finder)?, row.clone(), tuple));
            }
        }
        elements.sort_by(|(a, a_row, a_tuple), (b, b_row, b_tuple)| {
            let by = |key: &ArrayOrder| {
                key.compare(self.value(key.value, a_tuple), self.value(key.value, b_tuple))
            };
            let order = array.order.iter().map(by).find(|order| order.is_ne());
            order.unwrap_or_else(|| (&a_row.key, text_of(a)).cmp(&(&b_row.key, text_of(b))))
        });
        elements.dedup_by(|a, b| array.is_distinct && a.0 == b.0);
        Ok(elements.into_iter().map(|(element, _, _)| element).collect())
    }

    fn value<'a>(&'a self, ValueRef { table, index }: ValueRef, tuple: &'a Tuple) -> &'a Value {
        match (&tuple[table.index()], self.join(table)) {
            (Some(row), _) => at(&row.values, index),
            (None, Some(Join { kind: JoinKind::Left { if_missing }, .. })) => at(if_missing, index),
            (None, _) => &Value::Null,
        }
    }
}

impl ArrayOrder {
    fn compare(&self, a: &Value, b: &Value) -> Ordering {
        let ascending = match (a, b) {
            (Value::Null, _) | (_, Value::Null) => {
                let is_late = |value: &Value| (*value == Value::Null) != self.nulls_first;
                return is_late(a).cmp(&is_late(b));
            }
            (Value::Bool(a), Value::Bool(b)) => a.cmp(b),
            (Value::Int(a), Value::Int(b)) | (Value::Date(a), Value::Date(b)) => a.cmp(b),
            (Value::Decimal(a), Value::Decimal(b)) => a.cmp(b),
            // As in PostgreSQL, NaN lies above every number.
            (Value::Double(a), Value::Double(b)) => {
                a.partial_cmp(b).unwrap_or_else(|| a.is_nan().cmp(&b.is_nan()))
            }
            (Value::Text(a), Value::Text(b)) => a.cmp(b),
            _ => Ordering::Equal,
        };
        if self.descending { ascending.reverse() } else { ascending }
    }
}

/// The rows of `table` that are joined to its parent's row in `tuple`.
fn matches<F: RowFinder>(
    table: TableId,
    join: &Join,
    tuple: &Tuple,
    finder: &mut F,
) -> Result<Vec<Rc<TableRow>>, F::Error> {
    match tuple[join.parent.index()].as_ref().and_then(|parent| parent.join_key(join.parent_key)) {
        Some(key) => finder.find(&RowAddress::new(table, join.own_key, key)),
        None => Ok(Vec::new()),
    }
}

fn at(values: &[Value], index: u16) -> &Value {
    values.get(usize::from(index)).unwrap_or(&Value::Null)
}

fn object<'a>(members: impl IntoIterator<Item = (&'a String, Value)>) -> Value {
    let member = |(name, value)| format!("{}: {}", serde_json::json!(name), json_of(&value));
    Value::Json(format!("{{{}}}", Vec::from_iter(members.into_iter().map(member)).join(", ")))
}

fn array(array: &ArrayExpression, elements: Vec<Value>) -> Value {
    if elements.is_empty() {
        array.if_empty.clone()
    } else if array.is_json {
        let mut json = String::with_capacity(elements.iter().map(|it| json_of(it).len() + 2).sum());
        for element in elements {
            json += if json.is_empty() { "[" } else { ", " };
            json += json_of(&element);
        }
        Value::Json(json + "]")
    } else {
        let text = |element| if let Value::Text(text) = element { Some(text) } else { None };
        Value::Texts(elements.into_iter().map(text).collect())
    }
}

fn json_of(value: &Value) -> &str {
    if let Value::Json(json) = value { json } else { "null" }
}

fn text_of(value: &Value) -> Option<&str> {
    if let Value::Text(text) | Value::Json(text) = value { Some(text) } else { None }
}
