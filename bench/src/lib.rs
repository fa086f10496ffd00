//! The driver of Larkspur, the benchmark: a faceted search, exact at its snapshot, while the
//! database takes writes.
//!
//! ```text
//!   scenarios ──► peak ──► traffic ──► system        what is measured, and how it is reached
//!       │                     │
//!       └──────► check ◄──────┘                      answers kept under load, judged afterwards
//! ```
//!
//! A scenario is a short script over steps of traffic, and knows nothing of the system that it
//! measures. A system knows nothing of scenarios but the shape that they ask for. The two in
//! `cleanup` are the exception, since they work Snapdex's own levers.

mod check;
mod cleanup;
mod cores;
mod options;
mod peak;
mod report;
mod scenarios;
mod series;
mod system;
mod traffic;
mod usage;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde_json::json;
use snapdex_larkspur::Catalogue;
use tokio::signal::unix::{SignalKind, signal};

use crate::cores::Cores;
pub use crate::options::Options;
use crate::options::SystemName;
pub use crate::report::Report;
use crate::scenarios::{Run, Scenario, Script};
use crate::system::{Snapdex, System};
use crate::traffic::Traffic;

const LOADING_10_MILLION_ROWS: Duration = Duration::from_secs(90);

/// Starts a system, runs a scenario against it, and removes it again.
pub fn run(options: &Options) -> Result<Report> {
    run_through(options, |system| system)
}

/// As [`run`], with whatever `wrap` puts between the driver and the system.
fn run_through(
    options: &Options,
    wrap: impl FnOnce(Arc<dyn System>) -> Arc<dyn System>,
) -> Result<Report> {
    let began = Instant::now();
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    println!("{} on {}: {} rows, --seed {seed}", options.scenario, options.system, options.rows);
    let mut report = Report::default();
    report.add(json!({
        "scenario": options.scenario.to_string(),
        "system": options.system.to_string(),
        "rows": options.rows,
        "seed": seed,
        "hold_seconds": options.hold_seconds,
    }));

    rlimit::increase_nofile_limit(u64::MAX)?;
    match (options.scenario, options.system) {
        (Scenario::Dead, SystemName::Snapdex) => cleanup::dead::run(options, seed, &mut report)?,
        (Scenario::Report, SystemName::Snapdex) => {
            cleanup::report::run(options, seed, &mut report)?
        }
        _ => run_script(options, seed, wrap, &mut report)?,
    }
    report.add(json!({"run_seconds": began.elapsed().as_secs()}));
    Ok(report)
}

fn run_script(
    options: &Options,
    seed: u64,
    wrap: impl FnOnce(Arc<dyn System>) -> Arc<dyn System>,
    report: &mut Report,
) -> Result<()> {
    let script = options.scenario.script()?;
    let start = match options.system {
        SystemName::Snapdex => Snapdex::start,
        other => bail!("the driver cannot run {other} yet; use --system snapdex"),
    };
    let mut shape = script.shape(options.rows);
    shape.shards = options.shards.unwrap_or(shape.shards);
    let cores = Cores::share_out(&cores::allowed()?, shape.nodes);
    println!("{shape}\n{cores}");
    report.add(json!({
        "fixed_rate": options.rate,
        "nodes": shape.nodes,
        "shards": shape.shards,
        "node_cores": cores.of_nodes(),
        "pinned": cores.are_separate(),
    }));

    let began = Instant::now();
    let system = wrap(Arc::new(start(options, shape, &cores)?));
    let catalogue = Catalogue::new(seed, options.rows);
    drive(&cores.driver.clone(), || system.logs(), async {
        report.add(system.load(&catalogue).await.context("cannot load the catalogue")?);
        let traffic = Traffic::start(system.clone(), catalogue, seed, options.hold()).await?;
        let allowed = LOADING_10_MILLION_ROWS * options.rows.div_ceil(10_000_000) as u32;
        let overrun = began.elapsed().saturating_sub(allowed);
        let run = Run { traffic, cores, hold: options.hold(), fixed_rate: options.rate, overrun };
        play(script, run, report).await
    })
}

/// Runs `playing` on the driver's `cores` until it ends or a signal comes. A failure shows `logs`.
fn drive(
    cores: &[usize],
    logs: impl FnOnce() -> String,
    playing: impl Future<Output = Result<()>>,
) -> Result<()> {
    cores::pin_this_thread(cores)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            played = playing => played.inspect_err(|_| eprintln!("{}", logs())),
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })
}

async fn play(script: &dyn Script, run: Run, report: &mut Report) -> Result<()> {
    script.play(&run, report).await?;
    report.add(run.traffic.stop().await);
    // Scans take the database's memory and cores, so they come after everything is measured.
    report.add(run.footprint().await?);
    report.add(run.traffic.evidence().judge(run.traffic.system(), run.hold).await?);
    Ok(())
}

#[cfg(test)]
mod tests;
