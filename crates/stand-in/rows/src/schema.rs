//! A table's columns, and the checks on new rows.

use serde::{Deserialize, Serialize};

use crate::{ColumnType, Datum, Result, Row, SqlState};

const MAX_COLUMNS: usize = 1600;

/// A row must fit in one log entry.
const MAX_ROW_BYTES: usize = 16 << 20;
/// So must a table's definition, whose defaults can be far longer than the statement that made them.
const MAX_SCHEMA_BYTES: usize = MAX_ROW_BYTES;

/// A table's definition, from `CREATE TABLE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// The table's name.
    pub name: String,
    /// Its columns, in order.
    pub columns: Vec<Column>,
    /// The ordinal of the primary key's column, which is `bigint`, `integer` or `text`.
    pub key: usize,
}

/// One column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Its type.
    pub kind: ColumnType,
    /// Whether NULL is rejected. This is always true for the primary key.
    pub not_null: bool,
    /// The text of its `DEFAULT` expression. Only the SQL layer interprets it.
    pub default: Option<String>,
}

impl Column {
    /// A column that takes NULL, and has no default.
    pub fn new(name: impl Into<String>, kind: ColumnType) -> Column {
        Column { name: name.into(), kind, not_null: false, default: None }
    }
}

impl Schema {
    /// The ordinal of the column with this name.
    pub fn find(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    /// The approximate memory that the definition uses.
    pub(crate) fn size_bytes(&self) -> usize {
        let column_bytes = |Column { name, default, .. }: &Column| {
            size_of::<Column>() + name.len() + default.as_ref().map_or(0, String::len)
        };
        self.columns.iter().map(column_bytes).sum()
    }

    /// Checks a value for each column, rounds decimals, and packs them into a row.
    pub fn row(&self, mut values: Vec<Datum>) -> Result<Row> {
        if values.len() != self.columns.len() {
            return Err(SqlState::INTERNAL_ERROR.because("a row needs one value for each column"));
        }
        for (column, value) in self.columns.iter().zip(&mut values) {
            column.kind.fit(value)?;
        }
        values.iter().enumerate().try_for_each(|(ordinal, value)| self.allow(ordinal, value))?;
        within_limit(Row::pack(&values))
    }

    /// As [`Schema::row`], for `old` with new values in some columns. The others are not unpacked.
    pub fn changed_row(&self, old: &Row, mut changes: Vec<(usize, Datum)>) -> Result<Row> {
        changes.sort_by_key(|(ordinal, _)| *ordinal);
        for (ordinal, value) in &mut changes {
            self.columns[*ordinal].kind.fit(value)?;
        }
        changes.iter().try_for_each(|(ordinal, value)| self.allow(*ordinal, value))?;
        within_limit(old.with(&changes))
    }

    fn allow(&self, ordinal: usize, value: &Datum) -> Result<()> {
        let column = &self.columns[ordinal];
        if matches!(value, Datum::Null) && (column.not_null || ordinal == self.key) {
            return Err(SqlState::NOT_NULL_VIOLATION.because(format!(
                "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                column.name, self.name
            )));
        }
        Ok(())
    }

    pub(crate) fn check(&self) -> Result<()> {
        if self.columns.len() > MAX_COLUMNS {
            return Err(SqlState::TOO_MANY_COLUMNS
                .because(format!("tables can have at most {MAX_COLUMNS} columns")));
        }
        if self.size_bytes() > MAX_SCHEMA_BYTES {
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.because(format!(
                "a table's columns and their defaults may take at most {MAX_SCHEMA_BYTES} bytes"
            )));
        }
        for (ordinal, Column { name, .. }) in self.columns.iter().enumerate() {
            if self.find(name) != Some(ordinal) {
                return Err(SqlState::DUPLICATE_COLUMN
                    .because(format!("column \"{name}\" specified more than once")));
            }
        }
        match self.columns.get(self.key).map(|column| column.kind) {
            Some(ColumnType::BigInt | ColumnType::Integer | ColumnType::Text) => Ok(()),
            _ => Err(SqlState::FEATURE_NOT_SUPPORTED
                .because("a table needs a primary key of one bigint or text column")),
        }
    }
}

fn within_limit(row: Row) -> Result<Row> {
    match row.size_bytes() {
        ..=MAX_ROW_BYTES => Ok(row),
        size => Err(SqlState::PROGRAM_LIMIT_EXCEEDED
            .because(format!("row is too big: size {size}, maximum size {MAX_ROW_BYTES}"))),
    }
}
