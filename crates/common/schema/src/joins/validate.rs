//! Checks that joins form a tree, and that expressions read only the tables in their scope.

use super::{Expression, JoinKind, Joins, TableId, TableRow};
use crate::{Document, ErrorKind, FieldType, Key, Mapping, Result, Row, Value};

impl Joins {
    /// Fails unless these joins can make the documents of `mapping`.
    pub fn validate(&self, mapping: &Mapping) -> Result<()> {
        let is_tree = self.tables.iter().enumerate().all(|(at, table)| match &table.join {
            Some(join) => join.parent.index() < at,
            None => at == 0,
        });
        if self.tables.is_empty() || !is_tree || self.columns.len() != mapping.columns.len() {
            return Err(ErrorKind::Invalid.because("the view's tables are not joined to one root"));
        }
        // A write is checked by its own row, which does not show what the others add to an array.
        for field in mapping.fields.iter().filter(|it| matches!(it.kind, FieldType::Vector(_))) {
            if field
                .origins
                .iter()
                .any(|it| is_gathered(&self.columns[it.column.index()], &it.path))
            {
                return Err(ErrorKind::Invalid.because(format!(
                    "the [knn_vector] [{}] cannot be gathered from the rows of a subquery",
                    field.name
                )));
            }
        }
        let mut columns = mapping.columns.iter().zip(&self.columns);
        match columns.find(|(_, it)| !self.is_valid(it, &[TableId::ROOT])) {
            Some((column, _)) => Err(ErrorKind::Invalid.because(format!(
                "the view's column [{}] reads a table outside its subquery",
                column.name
            ))),
            None => self.expect_exact_defaults(mapping),
        }
    }

    /// No write is checked for the values that stand in for missing rows.
    fn expect_exact_defaults(&self, mapping: &Mapping) -> Result<()> {
        for (at, column) in self.columns.iter().enumerate() {
            let mut row = Row { key: Key::Int(0), values: vec![Value::Null; self.columns.len()] };
            for default in self.defaults(column) {
                row.values[at] = default;
                Document::new(mapping, &row).expect_exact()?;
            }
        }
        Ok(())
    }

    /// Whether each value that `row` gives to an array or an object is of the type that it takes.
    pub(super) fn fits_elements(&self, table: TableId, row: &TableRow) -> bool {
        fn fits(it: &Expression, is_json: Option<bool>, table: TableId, row: &TableRow) -> bool {
            match it {
                Expression::Value(it) if it.table != table => true,
                Expression::Value(it) => matches!(
                    (row.values.get(usize::from(it.index)), is_json),
                    (Some(_), None)
                        | (Some(Value::Null), _)
                        | (Some(Value::Json(_)), Some(true))
                        | (Some(Value::Text(_)), Some(false))
                ),
                Expression::Object(members) => {
                    is_json != Some(false)
                        && members.iter().all(|(_, it)| fits(it, Some(true), table, row))
                }
                Expression::Array(it) => {
                    is_json.is_none_or(|is_json| is_json && it.is_json)
                        && fits(&it.element, Some(it.is_json), table, row)
                }
            }
        }
        self.columns.iter().all(|column| fits(column, None, table, row))
    }

    /// `scopes` has the first table of the query, and of each subquery around `expression`.
    fn is_valid(&self, expression: &Expression, scopes: &[TableId]) -> bool {
        match expression {
            Expression::Value(value) => self.is_within(value.table, scopes),
            Expression::Object(members) => members.iter().all(|(_, it)| self.is_valid(it, scopes)),
            Expression::Array(array) => {
                let inner = [scopes, &[array.table]].concat();
                self.join(array.table).is_some_and(|join| {
                    matches!(join.kind, JoinKind::Many) && self.is_within(join.parent, scopes)
                }) && self.is_valid(&array.element, &inner)
                    && array.order.iter().all(|key| self.is_within(key.value.table, &inner))
            }
        }
    }

    fn is_within(&self, table: TableId, scopes: &[TableId]) -> bool {
        match self.join(table).filter(|join| !matches!(join.kind, JoinKind::Many)) {
            Some(lookup) => self.is_within(lookup.parent, scopes),
            None => scopes.contains(&table),
        }
    }
}

/// Whether a path leads to an array of a subquery's rows, or through one.
fn is_gathered(expression: &Expression, path: &str) -> bool {
    match expression {
        Expression::Value(_) => false,
        Expression::Array(_) => true,
        Expression::Object(members) => members.iter().any(|(name, member)| {
            let rest = path.strip_prefix(name.as_str());
            let rest =
                rest.and_then(|it| if it.is_empty() { Some(it) } else { it.strip_prefix('.') });
            rest.is_some_and(|rest| is_gathered(member, rest))
        }),
    }
}
