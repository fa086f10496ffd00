//! Which tables can be indexed, and where an index's values are in their rows.

use serde::{Deserialize, Serialize};
use snapdex_link::MAX_ROW_BYTES;
use snapdex_query as query;
use snapdex_schema::{Column, ColumnType, ErrorKind, IndexDefinition, Key, Result, Row, Value};

use crate::pg::{self, Attribute, ColumnKind, MappedColumn, Table, Tuple};

/// The columns that an index reads.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Projection {
    key: MappedColumn,
    routing: MappedColumn,
    fields: Vec<MappedColumn>,
}

impl Projection {
    /// Reads the body of `create_index`.
    pub fn parse(table: &Table, body: &str) -> Result<(IndexDefinition, Projection)> {
        let name = table.name();
        let attributes = table.attributes();
        let key = attributes
            .iter()
            .find(|attribute| Some(attribute.column_index) == table.key_column_index());
        let key = key.ok_or_else(|| ErrorKind::Invalid.because("the table has no key"))?;
        let describe = |attribute: &Attribute| Column {
            name: attribute.name.clone(),
            kind: attribute.kind.map_or(ColumnType::Unsupported, column_type),
            is_array: attribute.kind == Some(ColumnKind::TextArray),
        };
        let columns: Vec<_> = attributes.iter().map(describe).collect();
        let definition = query::parse_definition(&name, &[&key.name], &columns, body)?;

        let find = |name: &str| {
            let attribute = attributes.iter().find(|attribute| attribute.name == name);
            attribute.and_then(Attribute::column).ok_or_else(|| {
                ErrorKind::Invalid.because(format!("the type of column [{name}] is not supported"))
            })
        };
        let fields = definition.mapping.columns.iter().map(|column| find(&column.name));
        let fields = fields.collect::<Result<_>>()?;
        let projection = Projection {
            key: find(&key.name)?,
            routing: find(definition.routed_by().unwrap_or(&key.name))?,
            fields,
        };
        Ok((definition, projection))
    }

    pub fn key_kind(&self) -> ColumnKind {
        self.key.kind
    }

    /// Whether the table's primary key has a new version, and no other live row with its key.
    pub fn has_unique_key(&self, table: &Table, old: Option<&Tuple>, new: &Tuple) -> Result<bool> {
        // A HOT update that keeps the key inherits the old version's entry in the B-tree.
        if new.is_heap_only() && old.is_some_and(|old| old.has_same_bytes(new, self.key)) {
            return Ok(true);
        }
        pg::is_only_row_with_key(table, new, self.key)
    }

    /// The indexes of the columns that it reads.
    pub fn column_indexes(&self) -> Vec<u16> {
        self.columns().map(|column| column.column_index).collect()
    }

    fn columns(&self) -> impl Iterator<Item = &MappedColumn> {
        [&self.key, &self.routing].into_iter().chain(&self.fields)
    }

    /// Whether an update left all that the index reads as it was.
    pub fn is_unchanged(&self, old: &Tuple, new: &Tuple) -> bool {
        self.columns().all(|&column| old.has_same_bytes(new, column))
    }

    /// Fails if the index could not hold the row, unless the table no longer has the index's columns.
    pub fn check(&self, tuple: &Tuple) -> Result<()> {
        if self.columns().all(|&column| tuple.has_column(column)) {
            self.routing(tuple)?;
            self.row(tuple)?;
        }
        Ok(())
    }

    pub fn key(&self, tuple: &Tuple) -> Result<Key> {
        match tuple.value(self.key)? {
            Value::Int(key) => Ok(Key::Int(key)),
            Value::Text(key) => Ok(Key::Text(key)),
            _ => Err(ErrorKind::Invalid.because("a row of an indexed table has no key")),
        }
    }

    pub fn routing(&self, tuple: &Tuple) -> Result<Value> {
        let value = tuple.value(self.routing)?;
        // The column need not be mapped, and then the limit on a row does not cover it.
        if value.size_bytes() > MAX_ROW_BYTES {
            let reason = format!("a routing value has more than {MAX_ROW_BYTES} bytes");
            return Err(ErrorKind::Invalid.because(reason));
        }
        Ok(value)
    }

    pub fn row(&self, tuple: &Tuple) -> Result<Row> {
        let mut values = Vec::with_capacity(self.fields.len());
        for &column in &self.fields {
            values.push(tuple.value(column)?);
        }
        let row = Row { key: self.key(tuple)?, values };
        if row.size_bytes() > MAX_ROW_BYTES {
            return Err(ErrorKind::Invalid.because(format!(
                "row {} has more than {MAX_ROW_BYTES} bytes in its mapped columns",
                row.key
            )));
        }
        Ok(row)
    }
}

fn column_type(kind: ColumnKind) -> ColumnType {
    match kind {
        ColumnKind::BigInt => ColumnType::BigInt,
        ColumnKind::Integer => ColumnType::Integer,
        ColumnKind::SmallInt => ColumnType::SmallInt,
        ColumnKind::Double => ColumnType::Double,
        ColumnKind::Numeric { scale } => ColumnType::Numeric { scale },
        ColumnKind::Text | ColumnKind::TextArray => ColumnType::Text,
        ColumnKind::Boolean => ColumnType::Boolean,
        ColumnKind::Timestamptz => ColumnType::Timestamptz,
    }
}
