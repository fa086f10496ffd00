//! Finds the table that an index is of. On the stand-in it has the index's name. PostgreSQL's may
//! be in any database and schema, and have any name.

use anyhow::Result;
use snapdex_protocol::status::{ClusterStatus, IndexedTable};
use tokio_postgres::Client;

use crate::cluster_http_client::ClusterHttpClient;

/// Whether the database is PostgreSQL. On the stand-in, asking would abort an open transaction.
pub async fn is_postgres(session: &Client) -> bool {
    session.batch_execute("SELECT 1 FROM pg_collation").await.is_ok()
}

/// Begins a transaction on PostgreSQL that the timeouts set for its applications do not end.
pub async fn begin_untimed(session: &Client, isolation: &str) -> Result<()> {
    let begin = format!(
        "BEGIN ISOLATION LEVEL {isolation}; SET LOCAL statement_timeout = 0;
         SELECT set_config(name, '0', true) FROM pg_settings
         WHERE name IN ('idle_in_transaction_session_timeout', 'transaction_timeout')"
    );
    Ok(session.batch_execute(&begin).await?)
}

/// A session in the database of the index that has this name over HTTP, and the name by which that
/// session knows its table. There is none on the stand-in, or if the nodes cannot say.
pub async fn connect(client: &ClusterHttpClient, index: &str) -> Result<Option<(Client, String)>> {
    let Ok(status) = client.get("/_status").await else { return Ok(None) };
    let mut tables = serde_json::from_value::<ClusterStatus>(status)?.tables.into_iter();
    let Some(IndexedTable { database, oid, .. }) = tables.find(|it| it.index == index) else {
        return Ok(None);
    };
    let session = client.session_in(&database).await?;
    let name = session.query_one("SELECT $1::oid::regclass::text", &[&oid]).await?.try_get(0)?;
    Ok(Some((session, name)))
}

/// The name by which this session of PostgreSQL knows the table, if its database has such an index.
pub async fn find_in_postgres(session: &Client, index: &str) -> Result<Option<String>> {
    // A table that was renamed after a restore from a dump keeps its row under its former name.
    let query =
        "SELECT relation::text FROM snapdex.indexes JOIN pg_class ON pg_class.oid = relation
                 WHERE name = $1 AND relname::text = name::text LIMIT 1";
    let row = session.query_opt(query, &[&index]).await?;
    Ok(row.map(|row| row.try_get(0)).transpose()?)
}
