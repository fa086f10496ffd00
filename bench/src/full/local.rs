//! Every stage at once, against a small cluster on this machine.
//!
//! Two drivers play two rounds. In the second a node loses its disk, and then the leading store is
//! killed. This shows that the stages work, and says nothing of speed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use snapdex_larkspur::Catalogue;
use snapdex_tests::{Cluster, Process};
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use super::stage_result_files::{StageResultsFolder, now};
use super::{build, load_driver, resource_monitor};
use crate::options::{DriverRound, LoadStepSpec, Options};
use crate::report::BenchmarkReport;
use crate::system::{RemoteCluster, generate_rows};
use crate::traffic::LoadDriverNumber;

const NODES: usize = 4;
const DRIVERS: u64 = 2;
/// Time for the drivers to open their sessions.
const LEAD_SECONDS: u64 = 2;
/// Long enough for health to show it.
const OUTAGE: Duration = Duration::from_secs(2);

pub fn run(options: &Options, seed: u64, report: &mut BenchmarkReport) -> Result<()> {
    let cluster = Arc::new(start(options, seed)?);
    let scratch = TempDir::with_prefix_in("snapdex-records-", &options.dir)?;
    let records = StageResultsFolder(options.full.records.clone().unwrap_or(scratch.path().into()));
    std::fs::create_dir_all(&records.0)?;
    let folders: Vec<_> = cluster.processes().iter().map(|each| each.dir.clone()).collect();
    let catalogue = Catalogue::new(seed, options.rows);
    crate::drive(&crate::core_assignment::allowed()?, || cluster.logs(), async {
        tokio::select! {
            watched = resource_monitor::run(&folders, &records) => watched,
            played = play(options, &cluster, &catalogue, seed, &records) => played,
        }
    })?;
    drop(cluster);
    super::judge(options, &catalogue, &records, report)
}

/// Starts a cluster, and then starts its stores again as the benchmark's own.
fn start(options: &Options, seed: u64) -> Result<Cluster> {
    let mut cluster = Cluster::options().nodes(NODES).under(&options.dir).start()?;
    generate_rows(&mut cluster, options.rows, seed).map(|()| cluster)
}

async fn play(
    options: &Options,
    cluster: &Arc<Cluster>,
    catalogue: &Catalogue,
    seed: u64,
    records: &StageResultsFolder,
) -> Result<()> {
    let addresses = |all: Vec<&Process>| Vec::from_iter(all.iter().map(|it| it.address.clone()));
    let hosts = RemoteCluster::connect(&addresses(cluster.nodes()), &addresses(cluster.stores()));
    build::run(options, &hosts, NODES, catalogue, records).await?;

    let minute = options.hold();
    let searches = Some(options.rate.unwrap_or(200).into());
    let steady = LoadStepSpec { searches, writes: 1_000.0, length: minute, is_pipelined: false };
    let round = async |orders: Vec<LoadStepSpec>| {
        let start_seconds = now() as u64 + LEAD_SECONDS;
        let one = async |number| {
            let seat = LoadDriverNumber { number, of: DRIVERS };
            let orders = orders.clone();
            let round = DriverRound { start_seconds, seat, orders, minute };
            load_driver::run(hosts.clone(), catalogue, seed, &round, records).await
        };
        try_join_all((0..DRIVERS).map(one)).await
    };
    let given = options.full.steps.clone();
    round(if given.is_empty() { vec![steady; 2] } else { given }).await?;

    let cluster = cluster.clone();
    let hurting = async { spawn_blocking(move || hurt(&cluster)).await? };
    let length = minute.max(OUTAGE * 5);
    tokio::try_join!(round(vec![LoadStepSpec { length, ..steady }]), hurting).map(drop)
}

fn hurt(cluster: &Cluster) -> Result<()> {
    std::thread::sleep(Duration::from_secs(LEAD_SECONDS + 1));
    for (victim, loses_disk) in
        [(cluster.nodes()[0].name.clone(), true), (cluster.store_leader()?, false)]
    {
        cluster.kill(&victim)?;
        if loses_disk {
            cluster.wipe(&victim)?;
        }
        std::thread::sleep(OUTAGE);
        cluster.restart(&victim)?;
        cluster.wait_for_green()?;
    }
    Ok(())
}
