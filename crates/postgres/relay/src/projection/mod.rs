//! Where an index's values are in its table's rows.

mod format7;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_link::MAX_ROW_BYTES;
use snapdex_query::{self as query, InferredBody};
use snapdex_schema::{
    Column, ColumnType, Document, ErrorKind, IndexDefinition, Key, Mapping, Result, Row, Value,
};

use crate::table::{Attribute, MappedColumn, TableColumns, TableRow};

/// The column need not be mapped, and then the limit on a row does not cover it.
const MAX_ROUTING_BYTES: usize = 4 << 20;

/// The columns that an index reads.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Projection {
    key: Vec<MappedColumn>,
    /// It is `None` if a key of several columns picks the shard.
    routing: Option<MappedColumn>,
    columns: Vec<MappedColumn>,
    /// The mapping, if it has a field that may refuse a value.
    strict_mapping: Option<Arc<Mapping>>,
}

/// Adds a mapping to a body of `create_index` that has none.
pub fn infer_mapping(table: &impl TableColumns, body: &str) -> Result<InferredBody> {
    let mut attributes = table.attributes();
    // Inference leaves such a column out, with a notice.
    for attribute in attributes.iter_mut().filter(|it| it.is_virtual) {
        attribute.column.kind = ColumnType::Unsupported;
    }
    query::infer_mapping(&columns_of(&attributes), body)
}

/// Refuses a new body whose `_source` excludes a column that the table lacks.
pub fn expect_known_exclusions(table: &impl TableColumns, body: &str) -> Result<()> {
    query::expect_known_exclusions(&columns_of(&table.attributes()), body)
}

fn columns_of(attributes: &[Attribute]) -> Vec<Column> {
    attributes.iter().map(|attribute| attribute.column.clone()).collect()
}

impl Projection {
    /// Reads the body of `create_index`.
    pub fn parse(table: &impl TableColumns, body: &str) -> Result<(IndexDefinition, Projection)> {
        let attributes = table.attributes();
        let with_index = |&index: &u16| attributes.iter().find(|it| it.column_index == index);
        let key: Vec<_> = table.key_column_indexes().iter().filter_map(with_index).collect();
        if key.is_empty() {
            return Err(ErrorKind::Invalid.because("the table has no key"));
        }
        let key_names: Vec<_> = key.iter().map(|it| it.column.name.as_str()).collect();
        let definition =
            query::parse_definition(&table.name(), &key_names, &columns_of(&attributes), body)?;

        let find = |name: &str| {
            let attribute = attributes.iter().find(|it| it.column.name == name);
            attribute.expect("a definition names only the table's columns").mapped()
        };
        let mapping = &definition.mapping;
        let projection = Projection {
            key: key.into_iter().map(Attribute::mapped).collect(),
            routing: definition.routed_by().map(find),
            columns: mapping.columns.iter().map(|column| find(&column.name)).collect(),
            strict_mapping: mapping.inexact_fields().next().map(|_| mapping.clone().into()),
        };
        let read = projection.column_indexes();
        if let Some(Attribute { column, .. }) =
            read.iter().filter_map(with_index).find(|it| it.is_virtual)
        {
            return Err(ErrorKind::Invalid.because(format!(
                "column [{}] is a virtual generated column, whose values are in no stored row; \
                 declare it GENERATED ALWAYS AS (...) STORED",
                column.name
            )));
        }
        Ok((definition, projection))
    }

    /// The same columns, each at the index that `place` gives for its present one.
    pub fn rearranged(&self, place: impl Fn(u16) -> u16) -> Projection {
        let mut it = self.clone();
        for column in it.key.iter_mut().chain(&mut it.routing).chain(&mut it.columns) {
            column.column_index = place(column.column_index);
        }
        it
    }

    /// The columns of the primary key, in its order.
    pub fn key_columns(&self) -> &[MappedColumn] {
        &self.key
    }

    /// The indexes of the columns that it reads.
    pub fn column_indexes(&self) -> Vec<u16> {
        self.all_columns().map(|column| column.column_index).collect()
    }

    /// The name by which its mapping knows the column with this index, if that is mapped or in the key.
    pub fn name_in<'a>(&self, mapping: &'a Mapping, column_index: u16) -> Option<&'a str> {
        let mapped = self.columns.iter().zip(mapping.columns.iter().map(|column| &column.name));
        let key = self.key.iter().zip(mapping.key.columns.iter().map(|(name, _)| name));
        let (_, name) = mapped.chain(key).find(|(it, _)| it.column_index == column_index)?;
        Some(name)
    }

    /// The columns that it reads. Some may be repeated.
    pub fn all_columns(&self) -> impl Iterator<Item = &MappedColumn> {
        self.key.iter().chain(&self.routing).chain(&self.columns)
    }

    /// A row's primary key.
    pub fn key(&self, tuple: &impl TableRow) -> Result<Key> {
        let read = |column: &MappedColumn| {
            let kind = column.kind.element.key_type().expect("a definition has only such keys");
            Ok((kind, tuple.value(*column)?))
        };
        let key = match self.key.as_slice() {
            [only] => Key::of_columns([read(only)?]),
            several => Key::of_columns(several.iter().map(read).collect::<Result<Vec<_>>>()?),
        };
        key.ok_or_else(|| {
            ErrorKind::Invalid.because(
                "the key of an indexed row must not be NULL, or a time outside the years 1 to 9999",
            )
        })
    }

    /// The value that picks a row's shard.
    pub fn routing(&self, tuple: &impl TableRow) -> Result<Value> {
        let Some(column) = self.routing else { return Ok(self.key(tuple)?.into()) };
        let value = tuple.value(column)?;
        if value.size_bytes() > MAX_ROUTING_BYTES {
            let reason = format!("a routing value has more than {MAX_ROUTING_BYTES} bytes");
            return Err(ErrorKind::Invalid.because(reason));
        }
        Ok(value)
    }

    /// A row as the index holds it.
    pub fn row(&self, tuple: &impl TableRow) -> Result<Row> {
        let mut values = Vec::with_capacity(self.columns.len());
        for &column in &self.columns {
            values.push(tuple.value(column)?);
        }
        let row = Row { key: self.key(tuple)?, values };
        if row.size_bytes() > MAX_ROW_BYTES {
            return Err(ErrorKind::Invalid.because(format!(
                "{} has more than {MAX_ROW_BYTES} bytes in its mapped columns",
                tuple.describe()
            )));
        }
        if let Some(mapping) = &self.strict_mapping {
            Document::new(mapping, &row).expect_exact()?;
        }
        Ok(row)
    }
}
