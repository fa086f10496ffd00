//! Filling the table, in any database that speaks PostgreSQL's protocol.

use std::pin::pin;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::Result;
use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use snapdex_larkspur::{Catalogue, table};
use tokio::task::spawn_blocking;
use tokio_postgres::{Client, NoTls};

const SESSIONS: usize = 12;
const ROWS_A_COPY: i64 = 10_000;

/// A session, given a libpq connection string.
pub async fn connect(connection: &str) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(connection, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Makes the table, and copies the whole catalogue into it.
pub async fn fill(connection: &str, catalogue: &Catalogue) -> Result<()> {
    connect(connection).await?.batch_execute(table::CREATE).await?;
    copy_all(connection, catalogue).await
}

/// Copies the whole catalogue into a table that is there already.
pub async fn copy_all(connection: &str, catalogue: &Catalogue) -> Result<()> {
    let next_id = AtomicI64::new(catalogue.ids().start);
    try_join_all((0..SESSIONS).map(|_| copy(connection, catalogue, &next_id))).await?;
    Ok(())
}

async fn copy(connection: &str, catalogue: &Catalogue, next_id: &AtomicI64) -> Result<()> {
    let session = connect(connection).await?;
    loop {
        let first = next_id.fetch_add(ROWS_A_COPY, Ordering::Relaxed);
        let ids = first..catalogue.ids().end.min(first + ROWS_A_COPY);
        if ids.is_empty() {
            return Ok(());
        }
        let catalogue = catalogue.clone();
        let text = spawn_blocking(move || catalogue.copy_text(ids)).await?;
        let mut sink = pin!(session.copy_in(table::COPY).await?);
        sink.send(Bytes::from(text)).await?;
        sink.finish().await?;
    }
}
