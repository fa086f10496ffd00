//! The scenarios, and the figures that they all report.
//!
//! Every period is a multiple of the hold, so a short hold makes a quick run of the same script.

mod failover;
mod persistent_faults;
pub mod promotions;
mod sellers;
mod slice;
mod wide;
mod writes;

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use async_trait::async_trait;
use serde_json::{Value, json};

pub use self::slice::{FIRST_SHARE, WRITES_PER_SECOND, shards_for};
use crate::core_assignment::CoreAssignment;
use crate::options::{Options, Scenario, SliceMeasurement};
use crate::peak_search::{self, StartingRate, TrialResult};
use crate::report::BenchmarkReport;
use crate::system::{ClusterTopology, NodeCounters, SystemUnderTest};
use crate::traffic::{ArrivalRates, LatencyGoal, LoadStepResult, Traffic};
use crate::usage;

/// The driver was the limit if it used this much of its cores, or was this late with 1% of requests.
const DRIVER_BUSY_SHARE: f64 = 0.8;
const DRIVER_LATE_MILLIS: f64 = 10.0;

/// The nodes are idle when they use less than this among them. They get so many glances to be.
const IDLE_CORES: f64 = 0.5;
const IDLE_POLLS: u32 = 4;
const MAX_POLLS: u32 = 60;

/// What a scenario does.
#[async_trait(?Send)]
pub trait ScenarioScript {
    /// The set-up that it needs.
    fn shape(&self, options: &Options) -> ClusterTopology;

    /// Whether the report runs from the start. If not, the script starts it.
    fn begins_with_pins(&self) -> bool {
        true
    }

    /// Figures of the loaded system, from before there is any traffic.
    async fn at_rest(&self, _: &dyn SystemUnderTest, _hold: Duration) -> Result<Value> {
        Ok(json!({}))
    }

    /// Runs against a loaded system, and adds its figures to the report.
    async fn play(&self, run: &ScenarioContext, report: &mut BenchmarkReport) -> Result<()>;
}

/// What a script has to work with.
pub struct ScenarioContext {
    pub traffic: Traffic,
    pub cores: CoreAssignment,
    pub hold: Duration,
    pub fixed_rate: Option<u32>,
    pub parts: Vec<SliceMeasurement>,
}

impl Scenario {
    pub fn script(self) -> Result<&'static dyn ScenarioScript> {
        match self {
            Scenario::Slice => Ok(&slice::NodeShareScenario),
            Scenario::Failover => Ok(&failover::FailoverScenario),
            Scenario::Writes => Ok(&writes::WritesScenario),
            Scenario::Wide => Ok(&wide::ManyNodesScenario),
            _ => bail!("{self} runs only with --system snapdex"),
        }
    }
}

impl ScenarioContext {
    async fn warm_up(&self, rates: ArrivalRates) -> Result<()> {
        self.wait_until_idle().await?;
        self.traffic.begin_part("warm_up");
        self.traffic.step(rates, self.hold / 12, LatencyGoal::None).await.map(drop)
    }

    async fn wait_until_idle(&self) -> Result<()> {
        wait_until_idle(self.traffic.system(), self.hold).await
    }

    /// The hold at the highest rate that meets `goal`. It climbs for at most `holds` holds' time.
    async fn peak(
        &self,
        goal: LatencyGoal,
        start: StartingRate,
        hold: Duration,
        holds: u32,
        rates: impl Fn(f64) -> ArrivalRates,
    ) -> Result<LoadStepResult> {
        if let Some(rate) = self.fixed_rate {
            let step = self.traffic.step(rates(rate.into()), hold, LatencyGoal::None).await?;
            return Ok(step.judged_by(goal));
        }
        let attempt = |rate, length| self.traffic.step(rates(rate), length, goal);
        peak_search::find(start, hold, hold * holds, attempt).await
    }

    /// Takes the samples that would have disturbed a measurement, under the same load.
    async fn sample(&self, rates: ArrivalRates) -> Result<()> {
        self.traffic.begin_part("samples");
        if self.traffic.system().is_peer() {
            return self.traffic.during(rates, self.traffic.compare_with_database()).await;
        }
        let sampling = async {
            self.traffic.sample_fresh_searches().await?;
            self.traffic.check_seller_searches().await
        };
        self.traffic.during(rates, sampling).await
    }

    /// What every scenario reports of a hold.
    fn figures(&self, step: &LoadStepResult) -> Value {
        let LoadStepResult { seconds, search_millis, commit_millis, matches, used, .. } = step;
        let driver_busy_share = used.driver_cpu_seconds / seconds / self.cores.driver.len() as f64;
        let driver_lateness = step.lateness_millis.percentile(99);
        json!({
            "held": step.passed(),
            "searches_per_second": step.searches_per_second(),
            "search_p50_ms": search_millis.percentile(50),
            "search_p99_ms": search_millis.percentile(99),
            "transactions_offered_per_second": step.rates.writes,
            "commits_per_second": commit_millis.len() as f64 / seconds,
            "commit_p50_ms": commit_millis.percentile(50),
            "commit_p99_ms": commit_millis.percentile(99),
            "commit_p99_ms_each_second": step.commit_p99_millis_each_second,
            "failed_requests": step.failures,
            "matches_mean": matches.mean(),
            "matches_p99": matches.percentile(99),
            "repeated_share": step.repeats as f64 / search_millis.len() as f64,
            "node_cpu_ms_per_million_matches": used.node_cpu_seconds * 1e9 / matches.sum(),
            "node_cpu_ms_per_search": step.node_cpu_millis_a_search(),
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
        let processes = self.traffic.system().processes()?;
        let most_mib = |pids: &[u32]| {
            pids.iter().try_fold(0, |most, &pid| {
                anyhow::Ok(most.max(usage::peak_memory_bytes(pid)? >> 20))
            })
        };
        let mut figures = self.sizes().await?;
        figures["node_peak_memory_mib"] = most_mib(&processes.nodes)?.into();
        figures["store_peak_memory_mib"] = most_mib(&processes.stores)?.into();
        Ok(figures)
    }

    async fn sizes(&self) -> Result<Value> {
        sizes(self.traffic.system()).await
    }
}

/// What the index takes now. A peer's heap is whatever it was given, and so is left out.
pub async fn sizes(system: &dyn SystemUnderTest) -> Result<Value> {
    let NodeCounters { index_bytes, live_versions, dead_versions, .. } = system.counters().await?;
    let heaps = system.processes()?.nodes.into_iter().map(|pid| Ok(usage::resident_bytes(pid)?[1]));
    let heap_bytes = heaps.sum::<Result<u64>>()? as f64;
    Ok(json!({
        "disk_bytes_per_row": index_bytes / live_versions,
        "dead_versions_per_row": dead_versions / live_versions,
        "heap_bytes_per_version":
            (!system.is_peer()).then_some(heap_bytes / (live_versions + dead_versions)),
    }))
}

/// A build leaves merges behind it, which are no part of any scenario. The nodes must be idle for
/// some seconds running, in which they also give back the memory that the build used.
pub async fn wait_until_idle(system: &dyn SystemUnderTest, hold: Duration) -> Result<()> {
    let nodes = system.processes()?.nodes;
    let glance = hold / 60;
    let mut idle = 0;
    for _ in 0..MAX_POLLS {
        let before = usage::family_cpu_seconds(&nodes)?;
        tokio::time::sleep(glance).await;
        let used = usage::family_cpu_seconds(&nodes)? - before;
        idle = if used < IDLE_CORES * glance.as_secs_f64() { idle + 1 } else { 0 };
        if idle == IDLE_POLLS {
            break;
        }
    }
    Ok(())
}

/// When the index was last being merged before it stayed the same for `quiet`, and its size.
pub async fn wait_for_merges(
    read_counters: impl AsyncFn() -> Result<NodeCounters>,
    quiet: Duration,
) -> Result<(Instant, f64)> {
    let mut changed = Instant::now();
    let mut index_bytes = 0.0;
    while changed.elapsed() < quiet {
        let counters = read_counters().await?;
        let now = counters.index_bytes;
        // A large merge changes nothing until it ends. Manifests change by a few bytes all the time.
        if counters.busy_merge_slots > 0.0 || (now - index_bytes).abs() > now / 1e5 {
            (changed, index_bytes) = (Instant::now(), now);
        }
        tokio::time::sleep(quiet / 8).await;
    }
    Ok((changed, index_bytes))
}

/// Requests a second over a hold. A rate that was not held counts for nothing.
fn held_rate(step: &LoadStepResult, requests: usize) -> f64 {
    if step.passed() { requests as f64 / step.seconds } else { 0.0 }
}
