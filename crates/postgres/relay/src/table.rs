//! A table's columns and rows, whether they are read inside the server or through a connection.

use serde::{Deserialize, Serialize};
use snapdex_schema::{Column, Result, Value};

use crate::sql_type::SqlType;

/// One of a table's columns.
#[derive(Clone)]
pub struct Attribute {
    /// The column's index from 0, counting dropped columns.
    pub column_index: u16,
    /// Its name and type.
    pub column: Column,
    /// Whether it is generated when it is read, so that no stored row has its value.
    pub is_virtual: bool,
}

impl Attribute {
    /// The column, as an index reads it.
    pub fn mapped(&self) -> MappedColumn {
        let kind = SqlType { element: self.column.kind, is_array: self.column.is_array };
        MappedColumn { column_index: self.column_index, kind }
    }
}

/// A column that an index reads.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappedColumn {
    /// Its index in a row.
    pub column_index: u16,
    /// Its type.
    pub kind: SqlType,
}

/// What an index's definition is checked against.
pub trait TableColumns {
    /// The table's name, without its schema.
    fn name(&self) -> String;

    /// The columns that have not been dropped.
    fn attributes(&self) -> Vec<Attribute>;

    /// The indexes of the primary key's columns, in its order. There are none if it is deferrable.
    fn key_column_indexes(&self) -> Vec<u16>;

    /// The name of a column's collation, unless it has none, the default, or one that compares bytes.
    fn declared_collation(&self, column_index: u16) -> Option<String>;
}

/// One row of a table.
pub trait TableRow {
    /// A column's value, as an index takes it.
    fn value(&self, column: MappedColumn) -> Result<Value>;

    /// What an error calls the row.
    fn describe(&self) -> String;
}
