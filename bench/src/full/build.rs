//! The stage that builds the index, and times it.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_larkspur::Catalogue;
use tokio::time::sleep;

use super::stage_result_files::{IndexBuildRecord, StageResultsFolder};
use crate::options::Options;
use crate::scenarios::{shards_for, wait_for_merges};
use crate::system::{ClusterTopology, IndexOptions, RemoteCluster, SystemUnderTest, Table};

const COPIES: u16 = 3;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

pub async fn run(
    options: &Options,
    hosts: &RemoteCluster,
    nodes: usize,
    catalogue: &Catalogue,
    records: &StageResultsFolder,
) -> Result<Value> {
    let table = Table::listings(catalogue);
    let shards = shards_for(catalogue.rows());
    let shape = ClusterTopology {
        nodes,
        stores: 3,
        shards: options.shards.unwrap_or(shards),
        copies: COPIES,
    };
    hosts.wait_for_green().await?;
    create_table(hosts, &table, catalogue).await?;

    let began = Instant::now();
    let body = IndexOptions::new(options, shape).apply_to(table.index);
    tokio::select! {
        created = hosts.create_index(&body) => created?,
        () = show_progress(hosts, began) => {}
    }
    hosts.wait_for_green().await?;
    let build_seconds = began.elapsed().as_secs_f64();
    println!("built the index in {build_seconds:.1} s");

    let (merged, index_bytes) =
        wait_for_merges(async || hosts.read_counters().await, options.hold() / 4).await?;
    let built = IndexBuildRecord {
        nodes,
        shards: shape.shards,
        has_source: !options.no_source,
        build_seconds,
        merge_seconds: (merged - began).as_secs_f64() - build_seconds,
        disk_bytes_per_row: index_bytes / f64::from(COPIES) / catalogue.rows() as f64,
        pin: hosts.pin().await?.0,
    };
    records.write("built", &built)?;
    let mut figures = built.figures();
    figures["wrong"] = json!(0);
    Ok(figures)
}

/// It would be hours before the judge found that the stores had been given another catalogue.
async fn create_table(hosts: &RemoteCluster, table: &Table, catalogue: &Catalogue) -> Result<()> {
    const LAST: &str = "SELECT id, title FROM listings ORDER BY id DESC LIMIT 1";
    let session = hosts.session().await?;
    session.batch_execute(&format!("DROP TABLE IF EXISTS {}", table.name)).await?;
    session.batch_execute(table.create).await?;
    let found = session.query_opt(LAST, &[]).await?.map(|row| (row.get(0), row.get(1)));
    let id = catalogue.rows() as i64;
    ensure!(
        found == Some((id, catalogue.listing(id).title())),
        "the stores have other rows; start each as larkspur-store, with this --rows and --seed"
    );
    Ok(())
}

async fn show_progress(hosts: &RemoteCluster, began: Instant) {
    loop {
        sleep(PROGRESS_INTERVAL).await;
        if let Ok(counters) = hosts.read_counters().await {
            let millions = counters.live_versions / f64::from(COPIES) / 1e6;
            println!("{:4} s: {millions:.1} M rows", began.elapsed().as_secs());
        }
    }
}
