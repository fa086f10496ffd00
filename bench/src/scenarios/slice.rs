//! `slice`: one node's share of the target, on three nodes with a full copy each.
//!
//! ```text
//!   warm up ─► peak with no writes ─► peak with writes ─► sellers ─► peak with no cache ─► samples
//! ```
//!
//! The peak with no writes comes first, while the index has no dead versions. It has no merge or
//! checkpoint to outlast, so its hold is shorter, which can only raise the cost of writes. Each search
//! for a peak begins flat out, which warms the system for that traffic and says where to look.

use anyhow::Result;
use async_trait::async_trait;
use serde_json::{Value, json};

use super::sellers::{measure_open_edits, time_sellers};
use super::{ScenarioContext, ScenarioScript, held_rate};
use crate::options::{Options, SliceMeasurement};
use crate::peak_search::StartingRate;
use crate::report::BenchmarkReport;
use crate::system::ClusterTopology;
use crate::traffic::{ArrivalRates, LatencyGoal};

/// The target has 2 billion rows in 60 shards.
const ROWS_PER_SHARD: u64 = 2_000_000_000_u64.div_ceil(60);
pub const WRITES_PER_SECOND: f64 = 1_875.0;
/// Trials begin at this share of the rate flat out.
pub const FIRST_SHARE: f64 = 0.8;
/// Steps at these shares of it serve only to plot latency against load.
const LIGHT_SHARES: [f64; 2] = [0.2, 0.5];
/// A peer's ways are tried at this share of its rate flat out, which is near where it peaks.
const SHARE_FOR_WAYS: f64 = 0.6;
const HOLDS_PER_PEAK: u32 = 2;
const QUIET_HOLDS_PER_HOLD: u32 = 3;
/// Shoppers go on at this share of their peak while sellers are measured.
const SHARE_BESIDE_SELLERS: f64 = 0.8;

pub struct NodeShareScenario;

#[async_trait(?Send)]
impl ScenarioScript for NodeShareScenario {
    fn shape(&self, &Options { rows, .. }: &Options) -> ClusterTopology {
        ClusterTopology { nodes: 3, stores: 3, shards: shards_for(rows), copies: 3 }
    }

    async fn play(&self, run: &ScenarioContext, report: &mut BenchmarkReport) -> Result<()> {
        let system = run.traffic.system();
        run.wait_until_idle().await?;
        report.add(json!({"after_build": run.sizes().await?}));
        let is_quiet_first = run.parts.contains(&SliceMeasurement::Quiet);
        let writes = if is_quiet_first { 0.0 } else { WRITES_PER_SECOND };
        if system.is_peer() {
            report.add(warm_up_peer(run, writes).await?);
        } else {
            report.add(warm_up_caches(run, writes).await?);
        }

        if is_quiet_first {
            find_peak(run, "without_writes", 0.0, report).await?;
        }
        let mut last = find_peak(run, "with_writes", WRITES_PER_SECOND, report).await?;
        if is_quiet_first {
            report.add(cost_of_writes(&report.figures()));
        }
        if run.parts.contains(&SliceMeasurement::Sellers) {
            let rates = ArrivalRates { searches: last.searches * SHARE_BESIDE_SELLERS, ..last };
            report.add(measure_open_edits(run, rates).await?);
            report.add(time_sellers(run, rates).await?);
        }
        if run.parts.contains(&SliceMeasurement::Uncached) {
            system.use_result_cache(false);
            last = find_peak(run, "without_cache", WRITES_PER_SECOND, report).await?;
            // A cache is the likelier to be wrong, so it is what the samples are taken with.
            system.use_result_cache(true);
        }
        run.sample(last).await
    }
}

/// As many shards as make none larger than the target's.
pub fn shards_for(rows: u64) -> u16 {
    rows.div_ceil(ROWS_PER_SHARD) as u16
}

/// Searches flat out while the caches fill, and reports the first and the last seconds of that.
async fn warm_up_caches(run: &ScenarioContext, writes: f64) -> Result<Value> {
    let flat_out = async |length| {
        let rates = ArrivalRates::flat_out(writes);
        let step = run.traffic.step(rates, length, LatencyGoal::None).await?;
        anyhow::Ok(json!({
            "searches_per_second_flat_out": step.searches_per_second(),
            "node_cpu_ms_per_search": step.node_cpu_millis_a_search(),
            "transactions_offered_per_second": writes,
        }))
    };
    run.traffic.begin_part("warm_up");
    let cold = flat_out(run.hold / 12).await?;
    flat_out(run.hold / 3).await?;
    let warm = flat_out(run.hold / 12).await?;
    Ok(json!({"cold": cold, "warm": warm}))
}

/// Searches flat out in each of a peer's ways, since a JVM is slow to compile its searches. Then
/// tries each at one rate, and keeps the way with the lowest p99.
async fn warm_up_peer(run: &ScenarioContext, writes: f64) -> Result<Value> {
    let traffic = &run.traffic;
    let ways = run.traffic.system().ways();
    let step = async |place, rates| {
        traffic.system().use_way(place).await?;
        traffic.step(rates, run.hold / 6, LatencyGoal::None).await
    };
    traffic.begin_part("warm_up");
    let mut most: f64 = 0.0;
    // The cheapest way comes last, when the rate is nearest to what it will be.
    for place in (0..ways.len()).rev() {
        most = most.max(step(place, ArrivalRates::flat_out(writes)).await?.searches_per_second());
    }
    let rates = ArrivalRates { searches: most * SHARE_FOR_WAYS, writes };
    let mut p99s = Vec::new();
    for place in 0..ways.len() {
        p99s.push(step(place, rates).await?.search_millis.percentile(99));
    }
    let best = (0..ways.len()).min_by(|&a, &b| p99s[a].total_cmp(&p99s[b])).unwrap_or(0);
    traffic.system().use_way(best).await?;
    Ok(
        json!({"way": ways[best], "p99_ms_by_way": ways.iter().zip(p99s).map(|(&way, p99)| (way, p99)).collect::<Value>()}),
    )
}

/// The share of searches that writes take away: at the peak, and for a given amount of CPU.
fn cost_of_writes(figures: &Value) -> Value {
    let ratio = |name: &str| {
        Some(figures["with_writes"][name].as_f64()? / figures["without_writes"][name].as_f64()?)
    };
    json!({"cost_of_writes": {
        "peak": ratio("searches_per_second").map(|ratio| 1.0 - ratio),
        "node_cpu": ratio("node_cpu_ms_per_search").map(|ratio| 1.0 - ratio.recip()),
    }})
}

/// Reports a peak under the name `part`, and returns its rates.
pub async fn find_peak(
    run: &ScenarioContext,
    part: &'static str,
    writes: f64,
    to: &mut BenchmarkReport,
) -> Result<ArrivalRates> {
    run.traffic.begin_part(part);
    let flat_out =
        run.traffic.step(ArrivalRates::flat_out(writes), run.hold / 12, LatencyGoal::None).await?;
    let most = flat_out.searches_per_second();
    let rates = |searches| ArrivalRates { searches, writes };
    for share in LIGHT_SHARES.into_iter().filter(|_| run.fixed_rate.is_none()) {
        run.traffic.step(rates(most * share), run.hold / 30, LatencyGoal::None).await?;
    }
    let hold = if writes > 0.0 { run.hold } else { run.hold / QUIET_HOLDS_PER_HOLD };
    let held = run
        .peak(
            LatencyGoal::Searches,
            StartingRate::Guess(most * FIRST_SHARE),
            hold,
            HOLDS_PER_PEAK,
            rates,
        )
        .await?;

    let headline = match part {
        "with_writes" => "searches_per_second_per_core".into(),
        _ => format!("searches_per_second_per_core_{part}"),
    };
    let per_core = held_rate(&held, held.search_millis.len()) / run.cores.of_nodes() as f64;
    let mut figures = run.figures(&held);
    figures["searches_per_second_flat_out"] = json!(most);
    to.add(json!({headline: per_core, part: figures}));
    Ok(held.rates)
}
