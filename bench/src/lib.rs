//! The driver of the Larkspur benchmark: a faceted search, exact at its snapshot, while the database takes
//! writes.
//!
//! ```text
//!   scenarios ──► peak_search ──► traffic ──► system    the system under test
//!       │                            │
//!       └─────────► check ◄──────────┘                  answers are saved under load, and checked later
//! ```
//!
//! A scenario is a short script of traffic steps, and does not depend on the system that it measures. A
//! system knows only the cluster topology that a scenario asks for. The two scenarios in `cleanup` are the
//! exception, because they use controls that only Snapdex has.

mod check;
mod cleanup;
mod core_assignment;
mod full;
mod hostile;
mod memory;
mod options;
mod pair;
mod peak_search;
mod percentiles;
mod performance_cliffs;
mod profile;
mod report;
mod scenarios;
mod system;
mod text;
mod traffic;
mod usage;
mod varied;
mod views;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use snapdex_larkspur::Catalogue;
use tokio::signal::unix::{SignalKind, signal};

use crate::core_assignment::CoreAssignment;
pub use crate::options::Options;
use crate::options::Scenario;
use crate::options::SystemName;
pub use crate::pair::{PairOptions, compare_builds};
pub use crate::report::BenchmarkReport;
use crate::scenarios::{ScenarioContext, ScenarioScript};
use crate::system::{
    ClusterTopology, FaultInjectingCluster, OpenSearch, Postgres, ProcessSandbox, Snapdex,
    SystemUnderTest, Table,
};
use crate::traffic::Traffic;

/// In a test, a run that takes this long has hung.
const TEST_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// Starts a system, runs a scenario against it, and removes it again.
pub fn run(options: &Options) -> Result<BenchmarkReport> {
    run_through(options, |system| system)
}

/// As [`run`], with whatever `wrap` puts between the driver and the system.
fn run_through(
    options: &Options,
    wrap: impl FnOnce(Arc<dyn SystemUnderTest>) -> Arc<dyn SystemUnderTest>,
) -> Result<BenchmarkReport> {
    let began = Instant::now();
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut report = BenchmarkReport::default();
    if !options.varied.compare.is_empty() {
        report.add(varied::compare_files(&options.varied.compare)?);
        return Ok(report);
    }
    println!("{} on {}: {} rows, --seed {seed}", options.scenario, options.system, options.rows);
    report.add(json!({
           "scenario": options.scenario.to_string(),
           "system": options.system.to_string(),
           "rows": options.rows,
           "seed": seed,
           "hold_seconds": options.hold_seconds,
    "result_cache": !options.no_result_cache,
    "source": !options.no_source,
       }));

    if options.postgres {
        let is_ready = matches!(
            options.scenario,
            Scenario::Slice
                | Scenario::Writes
                | Scenario::Hostile
                | Scenario::Failover
                | Scenario::Views
        );
        ensure!(is_ready, "--postgres is only for slice, writes, failover, hostile and views");
        // Built now, while this process still has every core.
        snapdex_tests::extension();
        report.add(json!({"database": "postgres"}));
    }
    if options.secure {
        ensure!(matches!(options.scenario, Scenario::Slice), "--secure is only for slice");
        report.add(json!({"secure": true}));
    }

    rlimit::increase_nofile_limit(u64::MAX)?;
    match (options.scenario, options.system) {
        (Scenario::Dead, SystemName::Snapdex) => {
            cleanup::dead_versions::run(options, seed, &mut report)?
        }
        (Scenario::Report, SystemName::Snapdex) => {
            cleanup::report::run(options, seed, &mut report)?
        }
        (Scenario::Full, SystemName::Snapdex) => full::run(options, seed, &mut report)?,
        (Scenario::Cliffs, SystemName::Snapdex) => {
            performance_cliffs::run(options, seed, &mut report)?
        }
        (Scenario::Hostile, SystemName::Snapdex) => hostile::run(options, seed, &mut report)?,
        (Scenario::Memory, SystemName::Snapdex) => memory::run(options, seed, &mut report)?,
        (Scenario::Failover, SystemName::Snapdex) if options.postgres => {
            scenarios::promotions::run(options, seed, &mut report)?
        }
        (Scenario::Varied, _) => varied::run(options, seed, &mut report)?,
        (Scenario::Views, SystemName::Snapdex) if !options.postgres => {
            bail!("views needs --postgres")
        }
        (Scenario::Views, _) => views::run(options, seed, &mut report)?,
        (Scenario::Text, _) => text::run(options, seed, &mut report)?,
        _ => run_script(options, seed, wrap, &mut report)?,
    }
    report.add(json!({"run_seconds": began.elapsed().as_secs()}));
    Ok(report)
}

fn run_script(
    options: &Options,
    seed: u64,
    wrap: impl FnOnce(Arc<dyn SystemUnderTest>) -> Arc<dyn SystemUnderTest>,
    report: &mut BenchmarkReport,
) -> Result<()> {
    let script = options.scenario.script()?;
    let (system, cores) = start(options, script.shape(options), report)?;
    let system = wrap(system);
    let catalogue = Catalogue::new(seed, options.rows);
    drive(&cores.driver.clone(), || system.logs(), async {
        if !load(options, &*system, &Table::listings(&catalogue), report).await? {
            return Ok(());
        }
        report.add(script.at_rest(&*system, options.hold()).await?);
        let traffic = Traffic::start(system.clone(), catalogue, seed, options.hold()).await?;
        if script.begins_with_pins() {
            traffic.start_pinning().await?;
        }
        let hold = options.hold();
        let fixed_rate = options.rate;
        let parts = options.parts.clone();
        play(script, ScenarioContext { traffic, cores, hold, fixed_rate, parts }, report).await
    })
}

/// Shares the cores out, and starts the system that the options name.
fn start(
    options: &Options,
    shape: ClusterTopology,
    report: &mut BenchmarkReport,
) -> Result<(Arc<dyn SystemUnderTest>, CoreAssignment)> {
    let stores = if options.postgres { 1 } else { shape.stores };
    let shape = ClusterTopology { shards: options.shards.unwrap_or(shape.shards), stores, ..shape };
    let cores = match options.scenario {
        Scenario::Wide => CoreAssignment::in_common(&core_assignment::allowed()?, shape.nodes),
        _ => CoreAssignment::share_out(&core_assignment::allowed()?, shape.nodes),
    };
    let began = Instant::now();
    println!("{shape}\n{cores}");
    report.add(json!({
        "fixed_rate": options.rate,
        "nodes": shape.nodes,
        "shards": shape.shards,
        "node_cores": cores.of_nodes(),
        "pinned": cores.are_separate(),
    }));
    let system: Arc<dyn SystemUnderTest> = match options.system {
        SystemName::Snapdex if matches!(options.scenario, Scenario::Failover) => {
            Arc::new(FaultInjectingCluster::start(options, shape, &cores)?)
        }
        SystemName::Snapdex if matches!(options.scenario, Scenario::Wide) => {
            Arc::new(FaultInjectingCluster::start_small(options, shape, &cores)?)
        }
        SystemName::Snapdex => Arc::new(Snapdex::start(options, shape, &cores)?),
        SystemName::Opensearch => Arc::new(OpenSearch::start(options, shape, &cores)?),
        SystemName::Postgres => Arc::new(Postgres::start(options, &cores)?),
    };
    report.add(json!({"start_seconds": began.elapsed().as_secs_f64()}));
    Ok((system, cores))
}

/// Loads the table unless the system began with it, and says whether the run goes on from there.
async fn load(
    options: &Options,
    system: &dyn SystemUnderTest,
    table: &Table,
    report: &mut BenchmarkReport,
) -> Result<bool> {
    if let Some(folder) = &options.start_from {
        let saved = ProcessSandbox::saved_figures(folder)?;
        let asked = report.figures();
        for name in ["scenario", "system", "rows", "seed", "shards", "source"] {
            ensure!(saved[name] == asked[name], "the folder was saved with {name} {}", saved[name]);
        }
        report.add(saved["load"].clone());
    } else {
        let loaded = system.load(table).await.context("cannot load the table")?;
        report.add(loaded.clone());
        if let Some(folder) = &options.save_to {
            let mut figures = report.figures();
            figures["load"] = loaded;
            report.add(json!({"checked": 0, "wrong": 0}));
            return system.save(folder, &figures).await.map(|()| false);
        }
    }
    system.open().await.map(|()| true)
}

/// Runs `playing` on the driver's `cores` until it ends or a signal comes. A failure shows `logs`.
fn drive(
    cores: &[usize],
    logs: impl FnOnce() -> String,
    playing: impl Future<Output = Result<()>>,
) -> Result<()> {
    core_assignment::pin_this_thread(cores)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            played = playing => played.inspect_err(|_| eprintln!("{}", logs())),
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
            () = tokio::time::sleep(TEST_TIMEOUT), if cfg!(test) => {
                bail!("the run has not ended after {TEST_TIMEOUT:?}\n{}", logs())
            }
        }
    })
}

async fn play(
    script: &dyn ScenarioScript,
    run: ScenarioContext,
    report: &mut BenchmarkReport,
) -> Result<()> {
    script.play(&run, report).await?;
    report.add(run.traffic.stop().await);
    // Scans take the database's memory and cores, so they come after everything is measured.
    report.add(run.footprint().await?);
    run.traffic.compare_at_rest().await?;
    report.add(run.traffic.evidence().judge(run.traffic.system(), run.hold / 2).await?);
    Ok(())
}

#[cfg(test)]
mod tests;
