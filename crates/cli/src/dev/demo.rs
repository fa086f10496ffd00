//! Loading the demo: a Larkspur catalogue, through several `COPY` sessions at once.
//!
//! `dev.json` records when a load begins and when it ends. So an interrupted load starts again, and
//! a finished load never overwrites the user's later changes.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use snapdex_larkspur::{Catalogue, CopyRowSource, table};

use super::dev_folder::{DemoLoadProgress, DevFolder};
use crate::cluster_http_client::ClusterHttpClient;
use crate::terminal::{count, row_bar, warn};

const SEED: u64 = 1;
const SHARDS: u16 = 6;
const REPLICAS: u16 = 2;
const SESSIONS: usize = 6;

/// Loads the demo if it was requested or is unfinished. Returns whether it did.
pub async fn load(
    home: &mut DevFolder,
    client: &ClusterHttpClient,
    asked: Option<u64>,
) -> Result<bool> {
    let rows = match (home.topology().demo, asked) {
        (None, None) => return Ok(false),
        (Some(DemoLoadProgress::Loaded { rows }), _) => {
            if asked.is_some_and(|asked| asked != rows) {
                let rows = count(rows, "row");
                warn(format_args!("Keeping the demo of {rows}. For another, give another --dir."));
            }
            return Ok(false);
        }
        (Some(DemoLoadProgress::Loading { rows }), _) => asked.unwrap_or(rows),
        (None, Some(rows)) => {
            let probe = format!("SELECT 1 FROM {} LIMIT 1", table::NAME);
            ensure!(
                client.session().await?.batch_execute(&probe).await.is_err(),
                "the demo's table, {}, exists already; drop it, or leave out --demo",
                table::NAME
            );
            rows
        }
    };
    home.save_demo(DemoLoadProgress::Loading { rows })?;
    fill(client, rows).await.context("cannot load the demo; run this again to start it afresh")?;
    home.save_demo(DemoLoadProgress::Loaded { rows })?;
    Ok(true)
}

async fn fill(client: &ClusterHttpClient, rows: u64) -> Result<()> {
    let bar = row_bar("Loading the demo", rows);
    let session = client.session().await?;
    session.batch_execute(&format!("DROP TABLE IF EXISTS {}", table::NAME)).await?;
    session.batch_execute(table::CREATE).await?;
    session.batch_execute(&table::create_index(SHARDS, REPLICAS)).await?;

    let sessions = try_join_all((0..SESSIONS).map(|_| client.session())).await?;
    let rows = CopyRowSource::of(&Catalogue::new(SEED, rows));
    rows.copy(table::NAME, &sessions, |copied| bar.inc(copied)).await
}
