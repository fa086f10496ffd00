//! `snapdex rebuild`: calls `snapdex.rebuild_index`, so that an operator needs no SQL client.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use tokio_postgres::Client;

use crate::cluster_http_client::ClusterHttpClient;
use crate::cluster_location::ClusterLocation;
use crate::indexed_table;
use crate::terminal::{say, spinner};

/// Build an index again from its table
///
/// Use this when a shard has lost all its replicas. It does not need the old shards. Searches and
/// commits go on meanwhile. The new index takes over at one commit; if the command fails or is
/// interrupted before that, nothing has changed. A connector, though, finishes a build that it has
/// been asked for. Snapshots from before the rebuild cannot be searched afterwards.
#[derive(Args)]
pub struct Arguments {
    /// The table, which needs no schema, or the index's name over HTTP
    table: String,
    /// A new create-index body, to change the mapping or the number of shards
    #[arg(long, value_name = "FILE")]
    body: Option<PathBuf>,
    #[command(flatten)]
    location: ClusterLocation,
}

pub async fn run(Arguments { table, body, location }: Arguments) -> Result<()> {
    let read = |path: PathBuf| {
        std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    };
    let body = body.map(read).transpose()?;
    let found = find(&location.client()?, &table).await;
    let (session, relation) = &found.with_context(|| format!("cannot rebuild {table}"))?;
    let spinner = spinner("Rebuilding");
    let rebuilt = rebuild(session, relation, body).await;
    drop(spinner);
    rebuilt.with_context(|| format!("cannot rebuild {table}"))?;
    say(format_args!("The index {table} has been built again."));
    Ok(())
}

async fn rebuild(session: &Client, relation: &str, body: Option<String>) -> Result<()> {
    let call = async || match &body {
        Some(body) => {
            session.execute("SELECT snapdex.rebuild_index($1, $2)", &[&relation, body]).await
        }
        None => session.execute("SELECT snapdex.rebuild_index($1)", &[&relation]).await,
    };
    if !indexed_table::is_postgres(session).await {
        return Ok(call().await.map(drop)?);
    }
    // By itself, the statement would go on and commit after this command had been interrupted.
    indexed_table::begin_untimed(session, "READ COMMITTED").await?;
    session.batch_execute("SET LOCAL client_connection_check_interval = '1s'").await?;
    call().await?;
    session.batch_execute("COMMIT").await?;

    // Without the extension, that has only asked for the build.
    if session.batch_execute("SELECT 'snapdex.wait_for_index'::regproc").await.is_ok() {
        indexed_table::begin_untimed(session, "READ COMMITTED").await?;
        session.execute("SELECT snapdex.wait_for_index($1)", &[&relation]).await?;
        session.batch_execute("COMMIT").await?;
    }
    Ok(())
}

/// A session in the table's database, and the table's name there.
async fn find(client: &ClusterHttpClient, name: &str) -> Result<(Client, String)> {
    let session = client.session().await?;
    if !indexed_table::is_postgres(&session).await {
        return Ok((session, name.into()));
    }
    // A name that may have a schema or quotes is first left to SQL, so that no table called
    // `shop.items` can stand in for the one in `shop`.
    let relation = if name.contains(['.', '"']) {
        let query =
            "SELECT 1 WHERE $1 LIKE '%\"%' OR to_regnamespace(split_part($1, '.', 1)) IS NOT NULL";
        session.query_opt(query, &[&name]).await.ok().flatten().map(|_| name.to_owned())
    } else {
        indexed_table::find_in_postgres(&session, name).await?
    };
    Ok(match relation {
        Some(relation) => (session, relation),
        None => indexed_table::connect(client, name).await?.unwrap_or((session, name.into())),
    })
}
