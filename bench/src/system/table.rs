//! A table to be loaded and indexed, described once for every system.

use anyhow::Result;
use futures::future::try_join_all;
use serde_json::{Value, json};
use snapdex_larkspur::{Catalogue, CopyRowSource, table};
use tokio_postgres::{Client, NoTls};

use super::ClusterTopology;
use crate::options::Options;

const SESSIONS: usize = 12;

/// A table's definition and rows. Its first column is the key.
#[derive(Clone)]
pub struct Table {
    pub name: &'static str,
    pub create: &'static str,
    /// A create-index body, which maps the other columns in their order.
    pub index: Value,
    pub rows: CopyRowSource,
}

/// What a run's options change in any create-index body.
pub struct IndexOptions {
    settings: Vec<(String, Value)>,
    pub(super) has_source: bool,
}

impl Table {
    pub fn listings(catalogue: &Catalogue) -> Table {
        let index = serde_json::from_str(&table::index_body(1, 0)).expect("the body is JSON");
        Table {
            name: table::NAME,
            create: table::CREATE,
            index,
            rows: CopyRowSource::of(catalogue),
        }
    }

    /// Copies the rows into a database that has the table already.
    pub async fn copy_to(&self, connection: &str) -> Result<()> {
        let sessions = try_join_all((0..SESSIONS).map(|_| connect(connection))).await?;
        self.rows.copy(self.name, &sessions, drop).await
    }
}

impl IndexOptions {
    /// Only the numbers of shards and replicas.
    pub fn of_shape(shape: ClusterTopology) -> IndexOptions {
        let settings = vec![
            ("number_of_shards".into(), json!(shape.shards)),
            ("number_of_replicas".into(), json!(shape.copies - 1)),
        ];
        IndexOptions { settings, has_source: true }
    }

    pub fn new(options: &Options, shape: ClusterTopology) -> IndexOptions {
        let cache = ("index.requests.cache.enable".into(), json!(!options.no_result_cache));
        let fixed = IndexOptions::of_shape(shape).settings.into_iter().chain([cache]);
        let given = options.index_setting.iter().map(|(name, value)| (name.clone(), json!(value)));
        IndexOptions { settings: fixed.chain(given).collect(), has_source: !options.no_source }
    }

    pub fn apply_to(&self, mut body: Value) -> Value {
        for (name, value) in &self.settings {
            body["settings"][name] = value.clone();
        }
        body["mappings"]["_source"] = json!({"enabled": self.has_source});
        body
    }
}

/// A session, given a libpq connection string.
pub async fn connect(connection: &str) -> Result<Client> {
    if let Some(tls) = snapdex_tests::tls::for_sql() {
        let (client, connection) = tokio_postgres::connect(connection, tls).await?;
        tokio::spawn(connection);
        return Ok(client);
    }
    let (client, connection) = tokio_postgres::connect(connection, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// The first row that a statement returns, as text. NULL is empty.
pub async fn first_row(session: &Client, statement: &str) -> Result<Vec<String>> {
    let row =
        session.simple_query(statement).await?.into_iter().find_map(|message| match message {
            tokio_postgres::SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        });
    let row = row.ok_or_else(|| anyhow::anyhow!("the database returned no row"))?;
    Ok((0..row.len()).map(|at| row.get(at).unwrap_or_default().to_owned()).collect())
}
