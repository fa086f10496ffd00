//! `snapdex rebuild`: one call of `snapdex.rebuild_index`, for those who have no SQL client to hand.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;

use crate::locate::ClusterLocation;
use crate::terminal::{say, spinner};

/// Build an index again from its table
///
/// This mends an index of which a shard has lost every copy, and needs nothing of the old shards.
/// Searches and commits go on meanwhile. The new index takes over at one commit; if the command
/// fails or is interrupted before that, nothing has changed. Snapshots from before the rebuild
/// cannot be searched afterwards.
#[derive(Args)]
pub struct Arguments {
    /// The table, whose name the index shares
    table: String,
    /// A create-index body to use in place of the old: another mapping, or another number of shards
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
    let session = location.client()?.session().await?;
    let spinner = spinner("Rebuilding");
    let rebuilt = match body {
        Some(body) => {
            session.execute("SELECT snapdex.rebuild_index($1, $2)", &[&table, &body]).await
        }
        None => session.execute("SELECT snapdex.rebuild_index($1)", &[&table]).await,
    };
    drop(spinner);
    rebuilt.with_context(|| format!("cannot rebuild {table}"))?;
    say(format_args!("The index {table} has been built again."));
    Ok(())
}
