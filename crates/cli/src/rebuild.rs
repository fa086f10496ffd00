//! `snapdex rebuild`: calls `snapdex.rebuild_index`, so that an operator needs no SQL client.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;

use crate::cluster_location::ClusterLocation;
use crate::indexed_table::{FoundTable, TableFinder};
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
    /// A body with the mappings, aliases or settings to change. Whatever it leaves out stays as it is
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
    let client = location.client()?;
    let rebuilding = async {
        let found = TableFinder::new(&client).await?.by_any_name(&table).await?;
        let _spinner = spinner("Rebuilding");
        rebuild(&found, body).await
    };
    rebuilding.await.with_context(|| format!("cannot rebuild {table}"))?;
    say(format_args!("The index {table} has been built again."));
    Ok(())
}

async fn rebuild(
    FoundTable { session, relation }: &FoundTable,
    body: Option<String>,
) -> Result<()> {
    let (call, arguments) = match &body {
        Some(body) => ("SELECT snapdex.rebuild_index($1, $2)", vec![relation.as_str(), body]),
        None => ("SELECT snapdex.rebuild_index($1)", vec![relation.as_str()]),
    };
    if !session.is_postgres() {
        return Ok(session.client.execute_raw(call, arguments).await.map(drop)?);
    }
    session.run(call, &arguments).await?;
    // Without the extension, that has only asked for the build.
    if session.text("SELECT to_regproc('snapdex.wait_for_index')::text", &[]).await?.is_some() {
        session.run("SELECT snapdex.wait_for_index($1)", &[relation]).await?;
    }
    Ok(())
}
