//! The table and the index, each read a page at a time at the same snapshot.

use std::cell::Cell;

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use snapdex_query::limits::MAX_RESULT_WINDOW as PAGE_ROWS;
use snapdex_schema::{Key, KeyType};
use tokio_postgres::types::Type;
use tokio_postgres::{Column, Row, Statement};

use super::table_value::TableValue;
use crate::cluster_http_client::{ClusterHttpClient, Refusal, SEARCH_TIMEOUT};
use crate::indexed_table;

pub struct TableAndIndex<'a> {
    client: &'a ClusterHttpClient,
    index_path: String,
    has_source: bool,
    columns: Vec<String>,
    key_type: KeyType,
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
    pub async fn open(client: &'a ClusterHttpClient, table: &str) -> Result<Self> {
        let index_path = format!("/{}", path_segment(table));
        let mapping = client.get(&format!("{index_path}/_mapping")).await?;
        let mapping = &mapping[table]["mappings"];
        let key = mapping["_meta"]["key_column"].as_str().context("the mapping names no key")?;
        let has_source = mapping["_source"]["enabled"] != false;
        let properties = mapping["properties"].as_object().filter(|_| has_source);
        let columns: Vec<_> = properties.into_iter().flat_map(|all| all.keys().cloned()).collect();

        let session = client.session().await?;
        let is_postgres = indexed_table::is_postgres(&session).await;
        session.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        let token = session.query_one("SELECT snapdex.snapshot()", &[]).await?.try_get(0)?;

        let relation = if is_postgres {
            let found = indexed_table::find_in_postgres(&session, table).await?;
            found.context("the database has no such index")?
        } else {
            identifier(table)
        };
        let key = identifier(key);
        let others: String = columns.iter().map(|name| format!(", {}", identifier(name))).collect();
        let select = format!("SELECT {key}{others} FROM {relation}");
        let order = format!("ORDER BY {key} LIMIT {PAGE_ROWS}");
        let first = session.prepare(&format!("{select} {order}")).await?;
        let is_text = matches!(
            first.columns().first().map(Column::type_),
            Some(&Type::TEXT | &Type::VARCHAR)
        );
        let pages = if is_postgres {
            let bytewise = if is_text { r#"COLLATE "C""# } else { "" };
            let cursor = format!("DECLARE pages CURSOR FOR {select} ORDER BY {key} {bytewise}");
            session.batch_execute(&cursor).await.map(|()| TablePager::Cursor)?
        } else {
            let later = session.prepare(&format!("{select} WHERE {key} > $1 {order}")).await?;
            TablePager::Keyed { first, later }
        };
        let key_type = if is_text { KeyType::Text } else { KeyType::Int };
        Ok(TableAndIndex {
            client,
            index_path,
            has_source,
            columns,
            key_type,
            session,
            token,
            pages,
            index_page_rows: Cell::new(PAGE_ROWS),
        })
    }

    pub fn has_source(&self) -> bool {
        self.has_source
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
        match after {
            None => {}
            Some(Key::Int(key)) => body["search_after"] = json!([key]),
            Some(Key::Text(key)) => body["search_after"] = json!([key]),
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
        let key = match row.try_get(0)? {
            TableValue::Plain(Value::String(key)) => Key::Text(key),
            TableValue::Plain(key) => Key::Int(key.as_i64().context("a key is not an integer")?),
            key => bail!("{key} is no key"),
        };
        let cells = (1..row.len()).map(|at| row.try_get(at)).collect::<Result<_, _>>()?;
        Ok(TableRow { key, cells })
    }

    fn hit(&self, hit: &mut Value) -> Result<Hit> {
        let id = hit["_id"].as_str().context("a hit has no _id")?;
        let key = match self.key_type {
            KeyType::Int => {
                Key::Int(id.parse().with_context(|| format!("a hit has the _id {id}"))?)
            }
            KeyType::Text | KeyType::Uuid => Key::Text(id.into()),
        };
        Ok(Hit { key, source: hit["_source"].take() })
    }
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
