//! The database's description of a search index, and the conversion of table rows for that index.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdex_link::{BackfillSender, MAX_ROW_BYTES};
use snapdex_mvcc::{Generation, Position};
use snapdex_protocol::to_database::{IndexCatalogueEntry, NO_GENERATION};
use snapdex_query as query;
use snapdex_rows::{
    self as rows, AttachedSearchIndex, CommitRecord, Database, Datum, Result, RowChange,
    RowChangeKind, Schema, Snapshot, SqlState, Table, Transaction,
};
use snapdex_schema::format7::Versioned;
use snapdex_schema::{Column, ColumnType, IndexDefinition, Key, Row, TextOrder, Value};

/// A row of at most this packed size cannot exceed the link's limit, because each packed byte
/// unpacks to at most one [`Value`].
const MAX_UNCHECKED_ROW_BYTES: usize = MAX_ROW_BYTES / (2 * size_of::<Value>());
/// How many changes are copied out of a transaction at a time.
const CHANGES_PER_COPY: usize = 256;

/// The description of a search index that is stored with its table.
#[derive(Serialize, Deserialize)]
pub struct IndexDescriptor {
    /// It is [`NO_GENERATION`] while the index is stale.
    pub generation: Generation,
    /// The first position that it can answer at, if it replaced an index with the same mapping.
    pub answers_since: Option<Position>,
    pub definition: Arc<IndexDefinition>,
    /// The position of its backfill, if it replaced a committed index.
    pub rebuilt_at: Option<Position>,
    /// The JSON of its mapping's `_source`, whose patterns also apply to the columns that a rebuild adds.
    pub source_options: Option<String>,
}

/// Where an index's key, routing value and columns are in its table's rows.
pub struct Projection {
    key: usize,
    routing: usize,
    columns: Vec<usize>,
    /// The places in `columns` of those that are JSON.
    json_places: Vec<usize>,
}

impl IndexDescriptor {
    pub fn of(table: &Table) -> Option<IndexDescriptor> {
        let ((generation, answers_since, definition), rest) =
            postcard::take_from_bytes(&table.attachment()?.descriptor).ok()?;
        // A descriptor from an earlier format of a store's folder ends before one of these.
        let (rebuilt_at, rest) =
            if rest.is_empty() { (None, rest) } else { postcard::take_from_bytes(rest).ok()? };
        let source_options =
            if rest.is_empty() { None } else { postcard::from_bytes(rest).ok()? };
        Some(IndexDescriptor { generation, answers_since, definition, rebuilt_at, source_options })
    }

    pub fn to_bytes(&self) -> Bytes {
        postcard::to_stdvec(self).expect("plain data always encodes").into()
    }
}

/// The table's index, as it is described to nodes. This is called often, so it decodes only the
/// first fields of the descriptor.
pub fn catalogue_entry(table: &Table) -> Option<IndexCatalogueEntry> {
    entry_of(&table.schema().name, table.attachment()?)
}

/// The indexes that a snapshot sees, with the aliases that they had then and the generations that serve
/// them now.
pub fn entries_at(database: &Database, snapshot: &Snapshot) -> Vec<IndexCatalogueEntry> {
    let entry = |(name, attachment): (String, AttachedSearchIndex)| {
        let aliases = entry_of(&name, &attachment)?.aliases;
        Some(match database.table(&name).as_ref().and_then(catalogue_entry) {
            Some(present) => IndexCatalogueEntry { aliases, ..present },
            None => IndexCatalogueEntry::dropped(name, aliases),
        })
    };
    database.attachments_at(snapshot).into_iter().filter_map(entry).collect()
}

fn entry_of(name: &str, attachment: &AttachedSearchIndex) -> Option<IndexCatalogueEntry> {
    let ((generation, answers_since, marker), rest): ((_, Option<_>, &str), _) =
        postcard::take_from_bytes(&attachment.descriptor).ok()?;
    let (_name, aliases) = match marker == IndexDefinition::MARKER {
        true => postcard::from_bytes(rest).ok()?,
        false => (marker, Vec::new()),
    };
    let since = answers_since.unwrap_or(Position(attachment.since.0));
    Some(IndexCatalogueEntry {
        has_row_security: false,
        text_order: TextOrder::Bytes,
        name: name.into(),
        aliases,
        generation,
        since,
        instead: None,
        rewind_refusal: None,
    })
}

/// The commit that makes the index which `generation` serves stale. It is empty if there is none.
///
/// It is made as it is applied, from the tables as they are then, so it needs no lock. A transaction
/// that is replacing or dropping the index meanwhile just overwrites the stale descriptor.
pub fn stale_marking(database: &Database, generation: Generation) -> CommitRecord {
    let mut transaction = Transaction::begin(database, "marking an index as stale");
    for table in database.tables() {
        if let Some(entry) = catalogue_entry(&table).filter(|entry| entry.generation == generation)
            && let Some(index) = IndexDescriptor::of(&table)
        {
            let answers_since = Some(entry.since);
            let stale = IndexDescriptor {
                generation: NO_GENERATION,
                answers_since,
                rebuilt_at: None,
                ..index
            };
            transaction.attach(&table, Some(stale.to_bytes()));
        }
    }
    transaction.record()
}

/// Fails if `transaction` has made a row that a stale index could not hold, so that its rebuild
/// would fail. Other indexes check each row as it is sent to them.
pub fn expect_rebuildable(transaction: &Transaction) -> Result<()> {
    for written in transaction.written_tables() {
        let table = transaction.table(&written.schema().name).filter(|it| it.id() == written.id());
        let stale = table.filter(|table| catalogue_entry(table).is_some_and(|it| it.is_stale()));
        let Some(index) = stale.as_ref().and_then(IndexDescriptor::of) else { continue };
        let projection = Projection::new(written.schema(), &index.definition)?;
        for from in (0..transaction.change_count(written.id())).step_by(CHANGES_PER_COPY) {
            for RowChange { kind, row, .. } in
                transaction.changes(written.id(), from, CHANGES_PER_COPY)
            {
                if kind == RowChangeKind::Created && row.size_bytes() > MAX_UNCHECKED_ROW_BYTES {
                    snapdex_link::admit(&index.definition, &projection.row(&row))?;
                }
            }
        }
    }
    Ok(())
}

/// Reads the body of `create_index`.
pub fn parse_definition(schema: &Schema, body: &str) -> Result<IndexDefinition> {
    let describe = |column: &rows::Column| Column {
        name: column.name.clone(),
        kind: column_type(column.kind),
        is_array: column.kind == rows::ColumnType::TextArray,
    };
    let columns: Vec<_> = schema.columns.iter().map(describe).collect();
    query::expect_known_exclusions(&columns, body)?;
    let body = query::infer_mapping(&columns, body)?.body;
    let definition =
        query::parse_definition(&schema.name, &[&columns[schema.key].name], &columns, &body)?;
    if definition.name != schema.name {
        let reason = "[index_name] needs PostgreSQL; on the stand-in an index has its table's name";
        return Err(snapdex_schema::ErrorKind::Invalid.because(reason).into());
    }
    Ok(definition)
}

/// The [`IndexDescriptor::source_options`] of a whole body.
pub fn source_options(body: &str) -> Result<Option<String>> {
    let body = query::read_object(body)?;
    Ok(body.get("mappings").and_then(|it| it.get("_source")).map(ToString::to_string))
}

/// Reads the body of `rebuild_index`. Returns the new definition, and its options of `_source`.
pub fn merge_definition(
    schema: &Schema,
    index: &IndexDescriptor,
    body: &str,
) -> Result<(IndexDefinition, Option<String>)> {
    let former = &index.definition;
    let mut printed = query::body_json(former);
    if let Some(options) = &index.source_options {
        printed["mappings"]["_source"] = options.parse().expect("it was printed from JSON");
    }
    let printed = printed.to_string();
    let whole = query::merge_bodies(&printed, body)?.body;
    let mut merged = parse_definition(schema, &whole)?;
    // Printing may reorder the fields, and open snapshots can be searched only by an equal mapping.
    if parse_definition(schema, &printed).is_ok_and(|it| it.mapping == merged.mapping) {
        merged.mapping = former.mapping.clone();
    }
    Ok((merged, source_options(&whole)?))
}

fn column_type(kind: rows::ColumnType) -> ColumnType {
    use rows::ColumnType::*;
    match kind {
        BigInt => ColumnType::BigInt,
        Integer => ColumnType::Integer,
        Double => ColumnType::Double,
        Numeric(Some(digits)) if digits.precision.max(digits.scale) <= 38 => {
            ColumnType::Numeric { scale: digits.scale as u8 }
        }
        Numeric(_) => ColumnType::Unsupported,
        Text | TextArray => ColumnType::Text,
        Boolean => ColumnType::Boolean,
        Json => ColumnType::Json,
        Timestamptz => ColumnType::Timestamptz,
    }
}

impl Projection {
    pub fn new(schema: &Schema, definition: &IndexDefinition) -> Result<Projection> {
        let find = |name: &str| {
            let missing = || format!("index [{}] names no column \"{name}\"", definition.name);
            schema.find(name).ok_or_else(|| SqlState::INTERNAL_ERROR.because(missing()))
        };
        let columns = definition.mapping.columns.iter().map(|column| find(&column.name));
        let columns = columns.collect::<Result<_>>()?;
        let routing = definition.routing_column.as_deref().map_or(Ok(schema.key), find)?;
        let places = definition.mapping.columns.iter().enumerate();
        let json_places =
            places.filter(|(_, it)| it.kind.is_json()).map(|(place, _)| place).collect();
        Ok(Projection { key: schema.key, routing, columns, json_places })
    }

    pub fn key(&self, row: &rows::Row) -> Key {
        row.key(self.key)
    }

    pub fn routing(&self, row: &rows::Row) -> Value {
        row.get(self.routing).into()
    }

    /// Adds a row to a backfill. A small row cannot be too large for an index, and its values have
    /// the columns' types. So it needs no checks, and is copied without being unpacked.
    pub fn add_to_backfill(&self, row: &rows::Row, sender: &mut BackfillSender) -> Result<()> {
        if row.size_bytes() > MAX_UNCHECKED_ROW_BYTES || !self.json_places.is_empty() {
            return Ok(sender.add(&self.routing(row), self.row(row))?);
        }
        sender.add_encoded(&self.routing(row), |out| {
            row.encode_projection(self.key, &self.columns, out)
        });
        Ok(())
    }

    pub fn row(&self, row: &rows::Row) -> Row {
        let mut data = row.values();
        let mut take = |column: usize| {
            data.get_mut(column).map_or(Datum::Null, |datum| std::mem::replace(datum, Datum::Null))
        };
        let mut values: Vec<Value> =
            self.columns.iter().map(|&column| take(column).into()).collect();
        for &place in &self.json_places {
            if let Value::Text(text) = &mut values[place] {
                values[place] = Value::Json(std::mem::take(text));
            }
        }
        Row { key: self.key(row), values }
    }
}
