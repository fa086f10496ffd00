//! `writes`: the target's 60 shards on six nodes, and as many commits as they will take.

use anyhow::Result;
use async_trait::async_trait;
use serde_json::{Map, Value, json};

use super::{ScenarioContext, ScenarioScript, held_rate};
use crate::options::Options;
use crate::peak_search::StartingRate;
use crate::percentiles::{SortedMeasurements, millis};
use crate::report::BenchmarkReport;
use crate::system::ClusterTopology;
use crate::traffic::{ArrivalRates, LatencyGoal, LoadStepResult};

const SEARCHES_PER_SECOND: f64 = 500.0;
const WARMING_WRITES_PER_SECOND: f64 = 1_000.0;
/// The target is 25,000 commits, and 2% of transactions roll back.
const FIRST_WRITES_PER_SECOND: f64 = 26_000.0;
/// A smaller table begins lower, or sellers would hold much of it.
const MAX_WRITES_PER_ROW_SECOND: f64 = 0.02;
const HOLDS_PER_PEAK: u32 = 4;
/// Five of them commit.
const LARGE_EDITS: u32 = 7;
/// The feed's cost is compared with and without many open writers, at a rate that leaves cores free.
const ROWS_PER_OPEN_TRANSACTION: u64 = 1_000;
const MAX_OPEN_TRANSACTIONS: u64 = 2_000;
const FEED_WRITES_PER_SECOND: f64 = 5_000.0;

pub struct WritesScenario;

#[async_trait(?Send)]
impl ScenarioScript for WritesScenario {
    fn shape(&self, _: &Options) -> ClusterTopology {
        ClusterTopology { nodes: 6, stores: 3, shards: 60, copies: 3 }
    }

    async fn play(&self, run: &ScenarioContext, report: &mut BenchmarkReport) -> Result<()> {
        let ScenarioContext { traffic, hold, .. } = run;
        let rates = |writes| ArrivalRates { searches: SEARCHES_PER_SECOND, writes };
        run.warm_up(rates(WARMING_WRITES_PER_SECOND)).await?;

        traffic.begin_part("commits");
        let first = FIRST_WRITES_PER_SECOND.min(traffic.rows() as f64 * MAX_WRITES_PER_ROW_SECOND);
        let held = run
            .peak(
                LatencyGoal::Commits,
                StartingRate::Target(first),
                run.hold,
                HOLDS_PER_PEAK,
                rates,
            )
            .await?;

        traffic.begin_part("large_commits");
        let edits = traffic.time_edits(5_000, LARGE_EDITS, *hold / 6);
        let timings = traffic.during(held.rates, edits).await?;
        let edits: SortedMeasurements = timings.iter().map(|timing| millis(timing.edit)).collect();
        let commits: SortedMeasurements =
            timings.iter().filter_map(|t| t.commit.map(millis)).collect();
        run.sample(held.rates).await?;

        let by_open_transactions = feed_by_open_transactions(run, held.rates).await?;

        let committed = held.commit_millis.len();
        report.add(json!({
            "commits_per_second": held_rate(&held, committed),
            "hold": run.figures(&held),
            "feed_at_each_node": feed_at_each_node(&held),
            "feed_by_open_transactions": by_open_transactions,
            "transaction_of_5000_rows": {
                "update_p50_ms": edits.percentile(50),
                "commit_p50_ms": commits.percentile(50),
                "commit_worst_ms": commits.percentile(100),
            },
        }));
        Ok(())
    }
}

async fn feed_by_open_transactions(
    run: &ScenarioContext,
    held: ArrivalRates,
) -> Result<Map<String, Value>> {
    let (ScenarioContext { traffic, hold, .. }, mut figures) = (run, Map::new());
    if !traffic.system().is_peer() {
        traffic.begin_part("open_transactions");
        let rates = ArrivalRates { searches: 0.0, writes: held.writes.min(FEED_WRITES_PER_SECOND) };
        let many = MAX_OPEN_TRANSACTIONS.min(traffic.rows() / ROWS_PER_OPEN_TRANSACTION);
        // With none on both sides, so that the run's age cannot pass for their cost.
        for (open, suffix) in [(0, ""), (many, ""), (0, "_again")] {
            let step = traffic.step(rates, *hold / 12, LatencyGoal::None);
            let step = traffic.beside_open_edits(open, 2, step).await?;
            figures.insert(format!("{open}{suffix}"), feed_at_each_node(&step));
        }
    }
    Ok(figures)
}

fn feed_at_each_node(
    LoadStepResult { used, seconds, commit_millis, .. }: &LoadStepResult,
) -> Value {
    let commits = commit_millis.len() as f64;
    json!({
        "messages_per_second": used.feed_messages / seconds,
        "bytes_per_second": used.feed_bytes / seconds,
        "bytes_per_commit": used.feed_bytes / commits,
        "deliveries_per_commit": used.feed_deliveries / commits,
        "microseconds_per_commit": used.feed_seconds * 1e6 / commits,
    })
}
