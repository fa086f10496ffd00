//! Loading the demo: a Larkspur catalogue, through several `COPY` sessions at once.
//!
//! The home records that a load has begun and that it has ended. So an interrupted load starts
//! again, and a finished one is never repeated over what the user has done with it since.

use std::pin::pin;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use snapdex_larkspur::{Catalogue, table};
use tokio::task::spawn_blocking;

use super::home::{Demo, Home};
use crate::client::Client;
use crate::terminal::{count, row_bar, warn};

const SEED: u64 = 1;
const SHARDS: u16 = 6;
const REPLICAS: u16 = 2;
const SESSIONS: usize = 6;
const ROWS_A_COPY: i64 = 5_000;

/// Loads the demo if it is asked for or unfinished, and says whether it did.
pub async fn load(home: &mut Home, client: &Client, asked: Option<u64>) -> Result<bool> {
    let rows = match (home.shape().demo, asked) {
        (None, None) => return Ok(false),
        (Some(Demo::Loaded { rows }), _) => {
            if asked.is_some_and(|asked| asked != rows) {
                let rows = count(rows, "row");
                warn(format_args!("Keeping the demo of {rows}. For another, give another --dir."));
            }
            return Ok(false);
        }
        (Some(Demo::Loading { rows }), _) => asked.unwrap_or(rows),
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
    home.save_demo(Demo::Loading { rows })?;
    fill(client, rows).await.context("cannot load the demo; run this again to start it afresh")?;
    home.save_demo(Demo::Loaded { rows })?;
    Ok(true)
}

async fn fill(client: &Client, rows: u64) -> Result<()> {
    let bar = row_bar("Loading the demo", rows);
    let session = client.session().await?;
    session.batch_execute(&format!("DROP TABLE IF EXISTS {}", table::NAME)).await?;
    session.batch_execute(table::CREATE).await?;
    session.batch_execute(&table::create_index(SHARDS, REPLICAS)).await?;

    let catalogue = Catalogue::new(SEED, rows);
    let next_id = AtomicI64::new(catalogue.ids().start);
    try_join_all((0..SESSIONS).map(|_| copy(client, &catalogue, &next_id, &bar))).await?;
    Ok(())
}

/// Copies one run of listings after another, until none is left.
async fn copy(
    client: &Client,
    catalogue: &Catalogue,
    next_id: &AtomicI64,
    bar: &ProgressBar,
) -> Result<()> {
    let session = client.session().await?;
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
        bar.inc(sink.finish().await?);
    }
}
