//! Loading the demo: a shop's catalogue, through several `COPY` sessions at once.
//!
//! `dev.json` records when a load begins and when it ends. So an interrupted load starts again, and
//! a finished load never overwrites the user's later changes.

mod catalogue;
mod goods;
mod tables;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use futures::future::try_join_all;

use self::catalogue::ShopCatalogue;
use self::tables::LoadPlan;
use super::dev_folder::{DatabaseKind, DemoLoadProgress, DevFolder};
use crate::cluster_http_client::ClusterHttpClient;
use crate::terminal::{count, row_bar, spinner, warn};

const SESSIONS: usize = 6;

#[derive(Args)]
pub struct DemoArguments {
    /// Load and index a catalogue of this many listings, unless one was loaded before
    #[arg(long, value_name = "ROWS", value_parser = value_parser!(u64).range(..=1 << 40))]
    demo: Option<u64>,
    /// Fill that catalogue with the benchmark's listings, whose words are made up
    // A million different words load an index as real text does, which the shop's few hundred do
    // not. It is off because nobody can read them. Turn it on to measure. See journal/console.md.
    #[arg(long, requires = "demo", env = "SNAPDEX_BENCHMARK_DATA")]
    benchmark_data: bool,
}

impl DemoArguments {
    /// Whether the cluster has the shop's catalogue, or will have once [`load`] has run.
    pub fn gives_shop(&self, home: &DevFolder) -> bool {
        match (home.topology().demo, self.demo) {
            (Some(DemoLoadProgress::Loaded { is_shop, .. }), _)
            | (Some(DemoLoadProgress::Loading { is_shop, .. }), None) => is_shop,
            (_, asked) => asked.is_some() && !self.benchmark_data,
        }
    }
}

/// Loads the demo if it was requested or is unfinished. Returns whether it did.
pub async fn load(
    home: &mut DevFolder,
    client: &ClusterHttpClient,
    arguments: &DemoArguments,
) -> Result<bool> {
    let rows = match (home.topology().demo, arguments.demo) {
        (None, None) => return Ok(false),
        (Some(DemoLoadProgress::Loaded { rows, .. }), asked) => {
            if asked.is_some_and(|asked| asked != rows) {
                let rows = count(rows, "row");
                warn(format_args!("Keeping the demo of {rows}. For another, give another --dir."));
            }
            return Ok(false);
        }
        (_, Some(rows)) | (Some(DemoLoadProgress::Loading { rows, .. }), None) => rows,
    };
    let is_shop = arguments.gives_shop(home);
    let shop = ShopCatalogue { listings: rows };
    let plan = match home.topology().database {
        _ if !is_shop => tables::benchmark(rows),
        DatabaseKind::Postgres => tables::shop_with_view(shop),
        DatabaseKind::StandIn | DatabaseKind::Managed => tables::flat_shop(shop),
    };
    make_room(client, &plan, home.topology().demo).await?;
    home.save_demo(DemoLoadProgress::Loading { rows, is_shop })?;
    fill(client, &plan, rows)
        .await
        .context("cannot load the demo; run this again to start it afresh")?;
    home.save_demo(DemoLoadProgress::Loaded { rows, is_shop })?;
    Ok(true)
}

/// Drops what an interrupted load has left. Fails if a table of the user's is in the way.
async fn make_room(
    client: &ClusterHttpClient,
    plan: &LoadPlan,
    progress: Option<DemoLoadProgress>,
) -> Result<()> {
    let session = client.session().await?;
    for &(kind, name) in plan.relations {
        if let Some(DemoLoadProgress::Loading { is_shop, .. }) = progress
            && (is_shop || name == "listings")
        {
            session.batch_execute(&format!("DROP {kind} IF EXISTS {name}")).await?;
        }
        ensure!(
            session.batch_execute(&format!("SELECT 1 FROM {name} LIMIT 1")).await.is_err(),
            "the demo's table, {name}, exists already; drop it, or leave out --demo"
        );
    }
    Ok(())
}

async fn fill(client: &ClusterHttpClient, plan: &LoadPlan, listings: u64) -> Result<()> {
    let sessions = try_join_all((0..SESSIONS).map(|_| client.session())).await?;
    for statement in &plan.before_copy {
        sessions[0].batch_execute(statement).await?;
    }
    for (table, rows) in &plan.tables {
        let bar = match *table {
            "listings" => row_bar("Loading the listings", listings),
            _ => spinner("Loading their sellers and variants"),
        };
        rows.copy(table, &sessions, |copied| bar.inc(copied)).await?;
    }
    if let Some(statement) = &plan.after_copy {
        let _spinner = spinner("Indexing the view that joins them");
        sessions[0].batch_execute(statement).await?;
    }
    Ok(())
}
