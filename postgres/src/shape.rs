//! Which tables can be indexed, and where an index's values are in their rows.

use serde::{Deserialize, Serialize};
use snapdex_link::MAX_ROW_BYTES;
use snapdex_query::{self as query, ColumnType};
use snapdex_schema::{ErrorKind, IndexDefinition, Key, Result, Row, Value};

use crate::pg::{self, Attribute, Cells, Column, Kind, Table};

/// The columns that an index reads.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    key: Column,
    routing: Column,
    fields: Vec<Column>,
}

impl Shape {
    /// Reads the body of `create_index`.
    pub fn parse(table: &Table, body: &str) -> Result<(IndexDefinition, Shape)> {
        let name = table.name();
        let attributes = table.attributes();
        let key = attributes.iter().find(|attribute| Some(attribute.place) == table.key_place());
        let key = key.ok_or_else(|| ErrorKind::Invalid.because("the table has no key"))?;
        let describe = |attribute: &Attribute| query::Column {
            name: attribute.name.clone(),
            kind: column_type(attribute, attribute.place == key.place),
        };
        let columns: Vec<_> = attributes.iter().map(describe).collect();
        let definition = query::parse_definition(&name, &key.name, &columns, body)?;

        let find = |name: &str| {
            let attribute = attributes.iter().find(|attribute| attribute.name == name);
            attribute.and_then(Attribute::column).ok_or_else(|| {
                ErrorKind::Invalid.because(format!("the type of column [{name}] is not supported"))
            })
        };
        let fields = definition.mapping.fields.iter().map(|field| find(&field.name));
        let fields = fields.collect::<Result<_>>()?;
        let shape =
            Shape { key: find(&key.name)?, routing: find(&definition.routing_column)?, fields };
        Ok((definition, shape))
    }

    pub fn key_kind(&self) -> Kind {
        self.key.kind
    }

    /// Whether the table's primary key has a new version, and no other live row with its key.
    pub fn has_unique_key(&self, table: &Table, old: Option<&Cells>, new: &Cells) -> Result<bool> {
        // A HOT update that keeps the key inherits the old version's entry in the B-tree.
        if new.is_heap_only() && old.is_some_and(|old| old.is_stored_alike(new, self.key)) {
            return Ok(true);
        }
        pg::is_only_row_with_key(table, new, self.key)
    }

    /// The places of the columns that it reads.
    pub fn places(&self) -> Vec<u16> {
        self.columns().map(|column| column.place).collect()
    }

    fn columns(&self) -> impl Iterator<Item = &Column> {
        [&self.key, &self.routing].into_iter().chain(&self.fields)
    }

    /// Whether an update left all that the index reads as it was.
    pub fn is_unchanged(&self, old: &Cells, new: &Cells) -> bool {
        self.columns().all(|&column| old.is_stored_alike(new, column))
    }

    pub fn key(&self, cells: &Cells) -> Result<Key> {
        match cells.value(self.key)? {
            Value::Int(key) => Ok(Key::Int(key)),
            Value::Text(key) => Ok(Key::Text(key)),
            _ => Err(ErrorKind::Invalid.because("a row of an indexed table has no key")),
        }
    }

    pub fn routing(&self, cells: &Cells) -> Result<Value> {
        let value = cells.value(self.routing)?;
        // The column need not be mapped, and then the limit on a row does not cover it.
        if value.size_bytes() > MAX_ROW_BYTES {
            let reason = format!("a routing value has more than {MAX_ROW_BYTES} bytes");
            return Err(ErrorKind::Invalid.because(reason));
        }
        Ok(value)
    }

    pub fn row(&self, cells: &Cells) -> Result<Row> {
        let mut values = Vec::with_capacity(self.fields.len());
        for &column in &self.fields {
            values.push(cells.value(column)?);
        }
        let row = Row { key: self.key(cells)?, values };
        if row.size_bytes() > MAX_ROW_BYTES {
            return Err(ErrorKind::Invalid.because(format!(
                "row {} has more than {MAX_ROW_BYTES} bytes in its mapped columns",
                row.key
            )));
        }
        Ok(row)
    }
}

fn column_type(attribute: &Attribute, is_key: bool) -> ColumnType {
    match attribute.kind {
        Some(Kind::BigInt) => ColumnType::BigInt,
        Some(Kind::Integer | Kind::SmallInt) if is_key => ColumnType::BigInt,
        Some(Kind::Integer | Kind::SmallInt) => ColumnType::Integer,
        Some(Kind::Double) => ColumnType::Double,
        Some(Kind::Numeric { scale }) => ColumnType::Numeric { precision: 38, scale },
        Some(Kind::Text) => ColumnType::Text,
        Some(Kind::Boolean) => ColumnType::Boolean,
        Some(Kind::Timestamptz) => ColumnType::Timestamptz,
        Some(Kind::TextArray) => ColumnType::TextArray,
        None => ColumnType::Other(attribute.type_name.clone()),
    }
}
