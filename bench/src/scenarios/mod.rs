//! The scenarios, and the figures that they all report.
//!
//! Every period is a multiple of the hold. With a hold of a minute they add up to less than ten,
//! which leaves the rest of a run's twelve for loading. A load that takes longer leaves less time
//! to seek peaks in.

mod slice;
mod writes;

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};
use async_trait::async_trait;
use clap::ValueEnum;
use serde_json::{Value, json};

use crate::cores::Cores;
use crate::peak::{self, Attempt};
use crate::report::Report;
use crate::system::Shape;
use crate::traffic::{Goal, Rates, Step, Traffic};
use crate::usage;

/// The driver was the limit if it used this much of its cores, or was this late with 1% of requests.
const DRIVER_BUSY_SHARE: f64 = 0.8;
const DRIVER_LATE_MILLIS: f64 = 10.0;

/// The time that a scenario may spend on all its peaks.
const HOLDS_FOR_PEAKS: u32 = 7;

/// The nodes are idle when they use less than this among them. They get so many chances to be.
const IDLE_CORES: f64 = 0.5;
const IDLE_GLANCES: u32 = 30;

/// The scenarios, by name.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Scenario {
    /// One node's share of the target: the search rate rises until p99 breaks
    Slice,
    /// 60 shards on 6 nodes: the write rate rises until commit p99 breaks
    Writes,
    /// One shard with 50 M dead versions, against the same shard clean
    Dead,
    /// A pinned report under writes, with cleanup and a restart: do memory and disk level off?
    Report,
    /// Not yet
    Failover,
    /// Not yet
    Full,
}

/// What a scenario does.
#[async_trait(?Send)]
pub trait Script {
    /// The set-up for a catalogue of `rows` listings.
    fn shape(&self, rows: u64) -> Shape;

    /// Runs against a loaded system, and adds its figures to the report.
    async fn play(&self, run: &Run, report: &mut Report) -> Result<()>;
}

/// What a script has to work with.
pub struct Run {
    pub traffic: Traffic,
    pub cores: Cores,
    pub hold: Duration,
    pub fixed_rate: Option<u32>,
    /// How much longer the load took than is allowed for it.
    pub overrun: Duration,
}

impl Scenario {
    pub fn script(self) -> Result<&'static dyn Script> {
        match self {
            Scenario::Slice => Ok(&slice::Slice),
            Scenario::Writes => Ok(&writes::Writes),
            Scenario::Dead | Scenario::Report => bail!("{self} runs only with --system snapdex"),
            other => bail!("the driver cannot run {other} yet"),
        }
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl Run {
    async fn warm_up(&self, rates: Rates) -> Result<()> {
        self.wait_until_idle().await?;
        println!("warming up");
        self.traffic.step(rates, self.hold / 12, Goal::None).await.map(drop)
    }

    /// A build leaves merges behind it, which are no part of any scenario.
    async fn wait_until_idle(&self) -> Result<()> {
        let nodes = self.traffic.system().processes()?.nodes;
        let cpu_seconds = || nodes.iter().copied().map(usage::cpu_seconds).sum::<Result<f64>>();
        let glance = self.hold / 60;
        for _ in 0..IDLE_GLANCES {
            let before = cpu_seconds()?;
            tokio::time::sleep(glance).await;
            if cpu_seconds()? - before < IDLE_CORES * glance.as_secs_f64() {
                break;
            }
        }
        Ok(())
    }

    /// The hold at the highest rate that meets `goal`, sought for at most `holds` holds' time.
    async fn peak(
        &self,
        goal: Goal,
        first_rate: f64,
        holds: u32,
        rates: impl Fn(f64) -> Rates,
    ) -> Result<Step> {
        if let Some(rate) = self.fixed_rate {
            let step = self.traffic.step(rates(rate.into()), self.hold, Goal::None).await?;
            return Ok(step.judged_by(goal));
        }
        let attempt = |rate, length| self.traffic.step(rates(rate), length, goal);
        let allowance = (self.hold * holds).saturating_sub(self.overrun * holds / HOLDS_FOR_PEAKS);
        peak::find(first_rate, self.hold, allowance, attempt).await
    }

    /// Takes the samples that would have disturbed a measurement, under the same load.
    async fn sample(&self, rates: Rates) -> Result<()> {
        let sampling = async {
            self.traffic.sample_fresh_searches().await?;
            self.traffic.check_seller_searches().await
        };
        self.traffic.during(rates, sampling).await
    }

    /// What every scenario reports of a hold.
    fn figures(&self, step: &Step) -> Value {
        let Step { seconds, search_millis, commit_millis, matches, used, .. } = step;
        let driver_busy_share = used.driver_cpu_seconds / seconds / self.cores.driver.len() as f64;
        let driver_lateness = step.lateness_millis.percentile(99);
        json!({
            "held": step.passed(),
            "searches_per_second": search_millis.len() as f64 / seconds,
            "search_p50_ms": search_millis.percentile(50),
            "search_p99_ms": search_millis.percentile(99),
            "transactions_offered_per_second": step.rates.writes,
            "commits_per_second": commit_millis.len() as f64 / seconds,
            "commit_p50_ms": commit_millis.percentile(50),
            "commit_p99_ms": commit_millis.percentile(99),
            "failed_requests": step.failures,
            "matches_mean": matches.mean(),
            "matches_p99": matches.percentile(99),
            "repeated_share": step.repeats as f64 / search_millis.len() as f64,
            "node_cpu_ms_per_million_matches": used.node_cpu_seconds * 1e9 / matches.sum(),
            "node_cores_busy": used.node_cpu_seconds / seconds,
            "store_cores_busy": used.store_cpu_seconds / seconds,
            "driver_cores_busy": used.driver_cpu_seconds / seconds,
            "driver_lateness_p99_ms": driver_lateness,
            "driver_was_the_limit":
                driver_busy_share > DRIVER_BUSY_SHARE || driver_lateness > DRIVER_LATE_MILLIS,
        })
    }

    /// The memory and disk that the system has come to use.
    pub async fn footprint(&self) -> Result<Value> {
        let system = self.traffic.system();
        let (processes, counters) = (system.processes()?, system.counters().await?);
        let most_mib = |pids: &[u32]| {
            pids.iter().try_fold(0, |most, &pid| {
                anyhow::Ok(most.max(usage::peak_memory_bytes(pid)? >> 20))
            })
        };
        Ok(json!({
            "node_peak_memory_mib": most_mib(&processes.nodes)?,
            "store_peak_memory_mib": most_mib(&processes.stores)?,
            "disk_bytes_per_row": counters.index_bytes / counters.live_versions,
            "dead_versions_per_row": counters.dead_versions / counters.live_versions,
        }))
    }
}

/// Requests a second over a hold. A rate that was not held counts for nothing.
fn held_rate(step: &Step, requests: usize) -> f64 {
    if step.passed() { requests as f64 / step.seconds } else { 0.0 }
}
