//! A search index as the database keeps it, and a table's rows as that index takes them.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Generation, Position};
use snapdex_protocol::to_database::CatalogueEntry;
use snapdex_query as query;
use snapdex_rows::bigdecimal::ToPrimitive;
use snapdex_rows::{self as rows, ColumnType, Datum, Result, Schema, SqlState, Table};
use snapdex_schema::{IndexDefinition, Key, Row, Value};

/// What is attached to an indexed table.
#[derive(Serialize, Deserialize)]
pub struct Descriptor {
    pub generation: Generation,
    /// If it took the place of one with the same mapping, the first snapshot that it can answer.
    pub answers_since: Option<Position>,
    pub definition: Arc<IndexDefinition>,
}

/// Where an index's key, routing value and fields are in its table's rows.
pub struct Projection {
    key: usize,
    routing: usize,
    /// The mapped columns in the table's order, and the place of each among the fields.
    columns: Vec<usize>,
    places: Vec<usize>,
}

impl Descriptor {
    pub fn of(table: &Table) -> Option<Descriptor> {
        postcard::from_bytes(&table.attachment()?.descriptor).ok()
    }

    pub fn to_bytes(&self) -> Bytes {
        postcard::to_stdvec(self).expect("plain data always encodes").into()
    }
}

/// The table's index, as nodes hear of it. This is asked often, so it reads only the first fields.
pub fn catalogue_entry(table: &Table) -> Option<CatalogueEntry> {
    let attachment = table.attachment()?;
    let ((generation, answers_since), _): ((_, Option<_>), _) =
        postcard::take_from_bytes(&attachment.descriptor).ok()?;
    let since = answers_since.unwrap_or(Position(attachment.since.0));
    Some(CatalogueEntry { name: table.schema().name.clone(), generation, since, instead: None })
}

/// Reads the body of `create_index`.
pub fn parse_definition(schema: &Schema, body: &str) -> Result<IndexDefinition> {
    let describe = |column: &rows::Column| query::Column {
        name: column.name.clone(),
        kind: column_type(column.kind),
    };
    let columns: Vec<_> = schema.columns.iter().map(describe).collect();
    Ok(query::parse_definition(&schema.name, &columns[schema.key].name, &columns, body)?)
}

fn column_type(kind: ColumnType) -> query::ColumnType {
    match kind {
        ColumnType::BigInt => query::ColumnType::BigInt,
        ColumnType::Integer => query::ColumnType::Integer,
        ColumnType::Double => query::ColumnType::Double,
        ColumnType::Numeric(Some(digits)) if digits.precision.max(digits.scale) <= 255 => {
            let (precision, scale) = (digits.precision as u8, digits.scale as u8);
            query::ColumnType::Numeric { precision, scale }
        }
        ColumnType::Numeric(_) => query::ColumnType::Other(kind.to_string()),
        ColumnType::Text => query::ColumnType::Text,
        ColumnType::Boolean => query::ColumnType::Boolean,
        ColumnType::Timestamptz => query::ColumnType::Timestamptz,
        ColumnType::TextArray => query::ColumnType::TextArray,
    }
}

impl Projection {
    pub fn new(schema: &Schema, definition: &IndexDefinition) -> Result<Projection> {
        let find = |name: &str| {
            let missing = || format!("index [{}] names no column \"{name}\"", definition.name);
            schema.find(name).ok_or_else(|| SqlState::INTERNAL_ERROR.because(missing()))
        };
        let fields = definition.mapping.fields.iter().map(|field| find(&field.name));
        let mut fields: Vec<_> = fields.collect::<Result<Vec<_>>>()?.into_iter().zip(0..).collect();
        fields.sort_unstable();
        let (columns, places) = fields.into_iter().unzip();
        Ok(Projection {
            key: schema.key,
            routing: find(&definition.routing_column)?,
            columns,
            places,
        })
    }

    pub fn key(&self, row: &rows::Row) -> Key {
        row.key(self.key)
    }

    pub fn routing(&self, row: &rows::Row) -> Value {
        value(row.get(self.routing))
    }

    pub fn row(&self, row: &rows::Row) -> Row {
        let mut values = Vec::from_iter(self.places.iter().map(|_| Value::Null));
        let mut places = self.places.iter();
        row.project(&self.columns, |_, datum| {
            values[*places.next().expect("each column has a place")] = value(datum);
        });
        Row { key: self.key(row), values }
    }
}

#[inline]
fn value(datum: Datum) -> Value {
    match datum {
        Datum::Null => Value::Null,
        Datum::Bool(value) => Value::Bool(value),
        Datum::Int(value) => Value::Int(value),
        Datum::Double(value) => Value::Double(value),
        // It has its column's scale. Only a routing value can be too long, and any shard will do.
        Datum::Numeric(value) => {
            value.into_bigint_and_scale().0.to_i128().map_or(Value::Null, Value::Decimal)
        }
        Datum::Text(text) => Value::Text(text),
        Datum::Timestamp(micros) => Value::Date(micros),
        Datum::TextArray(texts) => Value::Texts(texts),
    }
}
