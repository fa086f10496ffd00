//! The table and the index, each read a page at a time at the same snapshot.

use std::cell::Cell;
use std::slice;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use snapdex_query::limits::MAX_RESULT_WINDOW as PAGE_ROWS;
use snapdex_schema::{Key, KeyType, PrimaryKey};
use tokio_postgres::types::Type;
use tokio_postgres::{Column, Row, Statement};

use super::table_value::TableValue;
use crate::cluster_http_client::{ClusterHttpClient, Refusal, SEARCH_TIMEOUT};
use crate::indexed_table::FoundTable;

pub struct TableAndIndex<'a> {
    client: &'a ClusterHttpClient,
    index_path: String,
    has_source: bool,
    columns: Vec<String>,
    /// For each of those, whether a view gathers it from several rows.
    are_gathered: Vec<bool>,
    key: PrimaryKey,
    /// Its transaction holds the snapshot, which keeps `token` valid.
    session: tokio_postgres::Client,
    token: String,
    pages: TablePager,
    /// How many hits to ask for. It is halved whenever a page is too large for a node.
    index_page_rows: Cell<usize>,
}

/// How the table is read in the index's order of keys, which for text is bytewise.
enum TablePager {
    /// By ranges of the stand-in's primary key.
    Keyed { first: Statement, later: Statement },
    /// Through one cursor, because PostgreSQL's index on a text key may use any collation.
    Cursor,
}

/// A row of the table, with a cell for each of [`TableAndIndex::columns`].
pub struct TableRow {
    pub key: Key,
    pub cells: Vec<TableValue>,
}

/// A row of the index.
pub struct Hit {
    pub key: Key,
    pub source: Value,
}

impl<'a> TableAndIndex<'a> {
    pub async fn open(
        client: &'a ClusterHttpClient,
        table: &str,
        found: FoundTable,
    ) -> Result<Self> {
        let FoundTable { session, relation } = found;
        let is_postgres = session.is_postgres();
        let relation = if is_postgres { relation } else { identifier(&relation) };
        session.begin("REPEATABLE READ").await?;
        let session = session.client;
        if is_postgres {
            // The snapshot must come after any migration that we wait for.
            session.batch_execute(&format!("LOCK {relation} IN ACCESS SHARE MODE")).await?;
        }
        let token = session.query_one("SELECT snapdex.snapshot()", &[]).await?.try_get(0)?;

        let index_path = format!("/{}", path_segment(table));
        let mapping = client.get(&format!("{index_path}/_mapping")).await?;
        let mapping = &mapping[table]["mappings"];
        let meta = &mapping["_meta"];
        let key = meta["key_columns"]
            .as_array()
            .map_or(slice::from_ref(&meta["key_column"]), Vec::as_slice);
        let key = key.iter().map(|name| name.as_str().context("the mapping names no key"));
        let key = key.collect::<Result<Vec<_>>>()?;
        let has_source = mapping["_source"].is_null();
        let properties = mapping["properties"].as_object().filter(|_| has_source);
        let mut columns: Vec<_> =
            properties.into_iter().flat_map(|all| all.keys().cloned()).collect();
        let copies = meta["fields_without_column"].as_array().cloned().unwrap_or_default();
        columns.retain(|name| !copies.iter().any(|it| it == name));
        let gathered = meta["gathered_columns"].as_array().cloned().unwrap_or_default();
        let are_gathered =
            columns.iter().map(|name| gathered.iter().any(|it| it == name)).collect();

        let names = key.iter().copied().chain(columns.iter().map(String::as_str));
        let names: Vec<_> = names.map(identifier).collect();
        let select = format!("SELECT {} FROM {relation}", names.join(", "));
        let described = session.prepare(&select).await?;
        let typed: Vec<_> =
            names.iter().zip(described.columns().iter().map(Column::type_)).collect();
        let (key_columns, value_columns) = typed.split_at(key.len());
        let key_types = key_columns.iter().map(|(_, kind)| key_type(kind));
        let key =
            PrimaryKey { columns: key.into_iter().map(String::from).zip(key_types).collect() };
        let pages = if is_postgres {
            session.batch_execute(&cursor(&relation, key_columns, value_columns)).await?;
            TablePager::Cursor
        } else {
            let order = format!("ORDER BY {} LIMIT {PAGE_ROWS}", names[0]);
            let first = session.prepare(&format!("{select} {order}")).await?;
            let later =
                session.prepare(&format!("{select} WHERE {} > $1 {order}", names[0])).await?;
            TablePager::Keyed { first, later }
        };
        Ok(TableAndIndex {
            client,
            index_path,
            has_source,
            columns,
            are_gathered,
            key,
            session,
            token,
            pages,
            index_page_rows: Cell::new(PAGE_ROWS),
        })
    }

    pub fn has_source(&self) -> bool {
        self.has_source
    }

    pub fn key(&self) -> &PrimaryKey {
        &self.key
    }

    /// The columns whose values can be compared.
    pub fn columns(&self) -> &[String] {
        &self.columns
    }

    /// The next page, given the last key of the one before.
    pub async fn table_page(&self, after: Option<&Key>) -> Result<Vec<TableRow>> {
        let session = &self.session;
        let rows = match (&self.pages, after) {
            (TablePager::Cursor, _) => {
                session.query(&format!("FETCH {PAGE_ROWS} pages"), &[]).await?
            }
            (TablePager::Keyed { first, .. }, None) => session.query(first, &[]).await?,
            (TablePager::Keyed { later, .. }, Some(Key::Int(key))) => {
                session.query(later, &[key]).await?
            }
            (TablePager::Keyed { later, .. }, Some(Key::Text(key))) => {
                session.query(later, &[key]).await?
            }
        };
        rows.iter().map(|row| self.table_row(row)).collect()
    }

    pub async fn index_page(&self, after: Option<&Key>) -> Result<Vec<Hit>> {
        let mut body = json!({"sort": ["_id"]});
        if let Some(key) = after {
            body["search_after"] = json!([self.key.print(key)]);
        }
        let mut answer = loop {
            let rows = self.index_page_rows.get();
            body["size"] = rows.into();
            match self.search(body.clone()).await {
                Err(error) if error.is::<Refusal>() && rows > 1 => {
                    self.index_page_rows.set(rows / 2)
                }
                answer => break answer?,
            }
        };
        let hits = answer.pointer_mut("/hits/hits").and_then(Value::as_array_mut);
        hits.context("the answer has no hits")?.iter_mut().map(|hit| self.hit(hit)).collect()
    }

    pub async fn count_index(&self) -> Result<u64> {
        let answer = self.search(json!({"size": 0})).await?;
        answer["hits"]["total"]["value"].as_u64().context("the answer has no total")
    }

    async fn search(&self, mut body: Value) -> Result<Value> {
        body["pit"] = json!({"id": self.token});
        self.client.post(&format!("{}/_search?{SEARCH_TIMEOUT}", self.index_path), &body).await
    }

    fn table_row(&self, row: &Row) -> Result<TableRow> {
        let cells = (0..row.len()).map(|at| row.try_get(at));
        let mut key = cells.collect::<Result<Vec<TableValue>, _>>()?;
        let cells = key.split_off(self.key.columns.len()).into_iter().zip(&self.are_gathered);
        let cells = cells
            .map(
                |(it, &is_gathered)| if is_gathered { TableValue::Gathered(it.into()) } else { it },
            )
            .collect();
        let id = match key.as_slice() {
            [TableValue::Plain(Value::String(text))] => text.clone(),
            [only] => only.to_string(),
            several => TableValue::list(several),
        };
        let key = self.key.parse(&id).with_context(|| format!("{id} is no key"))?;
        Ok(TableRow { key, cells })
    }

    fn hit(&self, hit: &mut Value) -> Result<Hit> {
        let id = hit["_id"].as_str().context("a hit has no _id")?;
        let key = self.key.parse(id).with_context(|| format!("a hit has the _id {id}"))?;
        Ok(Hit { key, source: hit["_source"].take() })
    }
}

fn key_type(kind: &Type) -> KeyType {
    match *kind {
        Type::INT2 | Type::INT4 | Type::INT8 => KeyType::Int,
        Type::UUID => KeyType::Uuid,
        Type::BOOL => KeyType::Boolean,
        Type::TIMESTAMPTZ => KeyType::Timestamptz,
        Type::TIMESTAMP => KeyType::Timestamp,
        Type::DATE => KeyType::Date,
        _ => KeyType::Text,
    }
}

/// Declares a cursor over PostgreSQL's table in the index's order of keys.
fn cursor(relation: &str, key: &[(&String, &Type)], values: &[(&String, &Type)]) -> String {
    // A cast would give an `inet` another text than its own, and `format` would pad a `char(n)`.
    let text = |&(name, kind): &(&String, &Type)| match *kind {
        Type::INET => format!("format('%s', t.{name})"),
        _ => format!("t.{name}::text"),
    };
    let ordered = |column @ &(name, kind): &(&String, &Type)| match key_type(kind) {
        KeyType::Text => format!(r#"{} COLLATE "C""#, text(column)),
        _ => format!("t.{name}"),
    };
    let values =
        values.iter().map(|(name, kind)| TableValue::selection(&format!("t.{name}"), kind));
    let selected = Vec::from_iter(key.iter().map(text).chain(values)).join(", ");
    let order = Vec::from_iter(key.iter().map(ordered)).join(", ");
    // A role that is subject to policies then gets an error, instead of a part of the table.
    format!(
        "SET LOCAL timezone = 'UTC'; SET LOCAL datestyle = 'ISO'; SET LOCAL row_security = off;
         SET LOCAL extra_float_digits = 1; SET LOCAL bytea_output = hex;
         DECLARE pages CURSOR FOR SELECT {selected} FROM {relation} t ORDER BY {order}"
    )
}

fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Underscores are encoded too, so that a table called `_pins` is not taken for that endpoint.
fn path_segment(name: &str) -> String {
    let encode = |byte: u8| match byte {
        b'0'..=b'9' | b'a'..=b'z' | b'A'..=b'Z' | b'-' => char::from(byte).to_string(),
        _ => format!("%{byte:02X}"),
    };
    name.bytes().map(encode).collect()
}
