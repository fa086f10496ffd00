//! What a view computes from the rows of one of its tables.

use std::collections::BTreeSet;
use std::slice;

use pgrx::pg_sys::{self, NodeTag, Oid};
use serde::{Deserialize, Serialize};
use snapdex_query::array_value;
use snapdex_schema::joins::TableRow;
use snapdex_schema::{ColumnType, ErrorKind, Key, Result, Value};

use super::ViewResult;
use super::evaluation::{EvaluatedRow, RowEvaluator, RowExpression};
use super::immutability::{expect_immutable, expect_immutable_json, has_fixed_json};
use super::node::Node;
use crate::pg::{MappedColumn, SqlType, Table, TableId, Tuple};

/// One use of a table in a view. Each `usize` in it is an index of `expressions`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct TableProjection {
    pub table: TableId,
    /// All the columns that it reads.
    pub(super) columns: Vec<MappedColumn>,
    /// If so, it also depends on their names, and on there being no others.
    pub(super) reads_whole_row: bool,
    /// The columns among which a unique key must be, if its join is to find one row.
    pub(super) unique_columns: Option<BTreeSet<u16>>,
    /// The functions and the types in its expressions that are not PostgreSQL's own.
    pub(super) functions: BTreeSet<u32>,
    pub(super) types: BTreeSet<u32>,
    expressions: Vec<RowExpression>,
    /// The conditions without which a row counts as missing.
    on: Vec<usize>,
    /// The conditions of [`TableRow::passes`].
    filters: Vec<usize>,
    join_keys: Vec<KeyExpression>,
    values: Vec<ValueExpression>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct KeyExpression {
    columns: Vec<usize>,
    /// Unless these are true, the key equals nothing.
    only_if: Vec<usize>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ValueExpression {
    expression: usize,
    /// Whether it is an element of an SQL array that an index holds as JSON.
    is_json_element: bool,
    if_null: Value,
}

/// Reads rows as a [`TableProjection`] says, for as long as the table stays locked and unaltered.
pub struct TableRowReader {
    projection: TableProjection,
    evaluator: RowEvaluator,
}

/// A row's join keys and values.
type RowParts = (Vec<Option<Key>>, Vec<Value>);

impl TableProjection {
    /// Whether a parallel worker may compute it. Any added type but an enum may hide a domain, whose
    /// constraints can call any function.
    pub fn is_parallel_safe(&self) -> bool {
        // SAFETY: these only read the catalogues.
        unsafe {
            let is_safe =
                |&it: &u32| pg_sys::func_parallel(it.into()) as u8 == pg_sys::PROPARALLEL_SAFE;
            self.functions.iter().all(is_safe)
                && self.types.iter().all(|&it| pg_sys::type_is_enum(it.into()))
        }
    }

    pub(super) fn new(table: &Table, on: &[Node], filters: &[Node]) -> ViewResult<TableProjection> {
        let key =
            table.key_column_indexes().into_iter().map(|it| stored_column(table, it as i16 + 1));
        let key = key.collect::<ViewResult<Vec<_>>>()?;
        if key.iter().any(|it| it.kind.is_array || it.kind.element.key_type().is_none()) {
            let name = table.name();
            return Err(format!(
                "reads \"{name}\", whose primary key is not of {}",
                ColumnType::KEY_NAMES
            ));
        }
        let mut it = TableProjection {
            table: table.id(),
            columns: key,
            reads_whole_row: false,
            unique_columns: None,
            functions: BTreeSet::new(),
            types: BTreeSet::new(),
            expressions: Vec::new(),
            on: Vec::new(),
            filters: Vec::new(),
            join_keys: Vec::new(),
            values: Vec::new(),
        };
        it.on = it.add_all(table, on)?;
        it.filters = it.add_all(table, filters)?;
        Ok(it)
    }

    pub(super) fn add_join_key(
        &mut self,
        table: &Table,
        columns: &[Node],
        only_if: &[Node],
    ) -> ViewResult<u16> {
        let key = KeyExpression {
            columns: self.add_all(table, columns)?,
            only_if: self.add_all(table, only_if)?,
        };
        Ok(find_or_push(&mut self.join_keys, key) as u16)
    }

    pub(super) fn add_value(
        &mut self,
        table: &Table,
        node: Node,
        kind: SqlType,
        is_json_element: bool,
    ) -> ViewResult<u16> {
        let value = ValueExpression {
            expression: self.add(table, node, kind)?,
            is_json_element,
            if_null: Value::Null,
        };
        u16::try_from(find_or_push(&mut self.values, value)).or(Err("has too many values".into()))
    }

    /// Whether an update left all that it reads as it was.
    pub fn is_unchanged(&self, old: &Tuple, new: &Tuple) -> bool {
        self.columns.iter().all(|&column| old.has_same_bytes(new, column))
    }

    /// Has `default` stand in for the NULLs of one of its values.
    pub(super) fn set_default(&mut self, value: u16, default: Value) {
        self.values[usize::from(value)].if_null = default;
    }

    /// The index of the column that one of its values is.
    pub fn column_of_value(&self, value: u16) -> Option<u16> {
        match self.expressions[self.values[usize::from(value)].expression] {
            RowExpression::Column(column) => Some(column.column_index),
            RowExpression::Computed(..) => None,
        }
    }

    /// Evaluates an expression that names no column.
    pub(super) fn constant(
        &mut self,
        table: &Table,
        node: Node,
        kind: SqlType,
    ) -> ViewResult<Result<Value>> {
        let expression = self.checked(table, node, kind)?;
        let evaluator = RowEvaluator::new(table, slice::from_ref(&expression), true);
        Ok(evaluator.with_row(table, None, |row| row.value(0)))
    }

    fn add_all(&mut self, table: &Table, nodes: &[Node]) -> ViewResult<Vec<usize>> {
        nodes.iter().map(|&node| self.add(table, node, node.kind())).collect()
    }

    fn add(&mut self, table: &Table, node: Node, kind: SqlType) -> ViewResult<usize> {
        let expression = self.checked(table, node, kind)?;
        Ok(find_or_push(&mut self.expressions, expression))
    }

    /// The number 0 stands for the whole row.
    fn add_column(&mut self, table: &Table, number: i16) -> ViewResult<()> {
        if number != 0 {
            find_or_push(&mut self.columns, stored_column(table, number)?);
            return Ok(());
        }
        self.reads_whole_row = true;
        for column in Vec::from_iter(table.forms().iter().copied().filter(|it| !it.attisdropped)) {
            if !has_fixed_json(column.atttypid) {
                return Err(format!(
                    "reads a whole row of \"{}\", whose JSON depends on settings; name its columns, as in \
                     jsonb_build_object('id', id)",
                    table.name()
                ));
            }
            expect_immutable_json(column.atttypid)?;
            self.add_column(table, column.attnum)?;
        }
        Ok(())
    }

    /// Checks an expression, and records what it depends on.
    fn checked(
        &mut self,
        table: &Table,
        expression: Node,
        kind: SqlType,
    ) -> ViewResult<RowExpression> {
        use NodeTag::*;
        let if_added = |id: Oid| Some(id.to_u32()).filter(|&id| id >= pg_sys::FirstNormalObjectId);
        for node in expression.descendants() {
            self.functions.extend(node.functions().into_iter().filter_map(if_added));
            if matches!(
                node.tag(),
                T_Const
                    | T_FuncExpr
                    | T_OpExpr
                    | T_FieldSelect
                    | T_CoerceToDomain
                    | T_CoerceViaIO
                    | T_RowExpr
            ) {
                self.types.extend(if_added(node.type_id()));
            } else if let Some(variable) = node.cast::<pg_sys::Var>() {
                self.add_column(table, variable.varattno)?;
            }
        }
        expect_immutable(expression)?;
        RowExpression::of(expression, kind)
    }
}

impl TableRowReader {
    pub fn new(table: &Table, projection: &TableProjection) -> TableRowReader {
        use ColumnType::{Citext, Enum, Unsupported, Vector};
        // An added type may have a cast to `json`.
        let may_be_added = |it: &MappedColumn| {
            matches!(it.kind.element, Citext | Enum | Unsupported | Vector { .. })
        };
        let runs_user_code = !projection.functions.is_empty()
            || !projection.types.is_empty()
            || projection.columns.iter().any(may_be_added);
        let evaluator = RowEvaluator::new(table, &projection.expressions, runs_user_code);
        TableRowReader { projection: projection.clone(), evaluator }
    }

    /// Reads the row with this primary key, unless it counts as missing. As in SQL, a row that does not
    /// pass has nothing else computed, apart from the key by which it is found if it `is_optional`.
    pub fn read(
        &self,
        table: &Table,
        tuple: &Tuple,
        key: Key,
        is_optional: bool,
    ) -> Result<Option<TableRow>> {
        for &column in &self.projection.columns {
            tuple.datum(column)?;
        }
        self.evaluator.with_row(table, Some(tuple), |row| {
            if !are_true(row, &self.projection.on)? {
                return Ok(None);
            }
            let passes = are_true(row, &self.projection.filters)?;
            if !passes && !is_optional {
                return Ok(None);
            }
            let values = if passes { self.values(row)? } else { Vec::new() };
            Ok(Some(TableRow { key, join_keys: self.join_keys(row)?, values, passes }))
        })
    }

    /// Reads a row of NULLs, unless that does not pass.
    pub(super) fn read_nulls(&self, table: &Table) -> Result<Option<RowParts>> {
        self.evaluator.with_row(table, None, |row| {
            let passes = are_true(row, &self.projection.filters)?;
            passes.then(|| Ok((self.join_keys(row)?, self.values(row)?))).transpose()
        })
    }

    fn join_keys(&self, row: &EvaluatedRow) -> Result<Vec<Option<Key>>> {
        let column = |&at: &usize| {
            let kind = self.projection.expressions[at].kind().element.key_type();
            Ok((kind.expect("a join has only such keys"), row.value(at)?))
        };
        let key = |KeyExpression { columns, only_if }: &KeyExpression| {
            if !are_true(row, only_if)? {
                return Ok(None);
            }
            let columns = columns.iter().map(column).collect::<Result<Vec<_>>>()?;
            if columns.iter().any(|(_, value)| *value == Value::Null) {
                return Ok(None);
            }
            Key::of_columns(columns).map(Some).ok_or_else(|| {
                ErrorKind::Invalid
                    .because("an indexed view cannot join by a time outside the years 1 to 9999")
            })
        };
        self.projection.join_keys.iter().map(key).collect()
    }

    fn values(&self, row: &EvaluatedRow) -> Result<Vec<Value>> {
        let value = |&ValueExpression { expression, is_json_element, ref if_null }| {
            let kind = self.projection.expressions[expression].kind().element;
            Ok(match row.value(expression)? {
                Value::Null => if_null.clone(),
                value if is_json_element => json_element(kind, value),
                value => value,
            })
        };
        self.projection.values.iter().map(value).collect()
    }
}

/// A value as it is written within an array of its type.
pub(super) fn json_element(kind: ColumnType, value: Value) -> Value {
    match array_value(kind, vec![value]) {
        Value::Json(array) => Value::Json(array[1..array.len() - 1].into()),
        _ => unreachable!("only an array of strings is not JSON"),
    }
}

fn are_true(row: &EvaluatedRow, conditions: &[usize]) -> Result<bool> {
    for &condition in conditions {
        if row.value(condition)? != Value::Bool(true) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn stored_column(table: &Table, number: i16) -> ViewResult<MappedColumn> {
    let name = table.name();
    match table.attributes().into_iter().find(|it| it.column_index as i16 == number - 1) {
        Some(it) if !it.is_virtual => Ok(it.mapped()),
        Some(it) => {
            Err(format!("reads the virtual generated column \"{}\" of \"{name}\"", it.column.name))
        }
        None => Err(format!("reads a system column of \"{name}\"")),
    }
}

fn find_or_push<T: PartialEq>(all: &mut Vec<T>, item: T) -> usize {
    all.iter().position(|it| *it == item).unwrap_or_else(|| {
        all.push(item);
        all.len() - 1
    })
}
