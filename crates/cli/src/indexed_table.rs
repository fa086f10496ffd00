//! Finds the table that an index is of. On the stand-in it has the index's name. PostgreSQL's may
//! be in any schema, and another schema may have a table of that name.

use anyhow::Result;
use tokio_postgres::Client;

/// Whether the database is PostgreSQL. On the stand-in, asking would abort an open transaction.
pub async fn is_postgres(session: &Client) -> bool {
    session.batch_execute("SELECT 1 FROM pg_collation").await.is_ok()
}

/// The name by which this session of PostgreSQL knows the table, if it has such an index.
pub async fn find_in_postgres(session: &Client, index: &str) -> Result<Option<String>> {
    // A table that was renamed after a restore from a dump keeps its row under its former name.
    let query =
        "SELECT relation::text FROM snapdex.indexes JOIN pg_class ON pg_class.oid = relation
                 WHERE name = $1 AND relname::text = name::text LIMIT 1";
    let row = session.query_opt(query, &[&index]).await?;
    Ok(row.map(|row| row.try_get(0)).transpose()?)
}
