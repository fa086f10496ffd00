//! Measures the latency of sellers' searches, and how much their uncommitted edits slow down shoppers.
//!
//! The sellers in the normal mix search a few times a minute, which is too seldom for a p99. So several
//! hundred extra sellers edit and search. Together they write several times as many rows as the mix does.
//!
//! Uncommitted edits have a small effect compared with a merge, a report or a busy host, any of which can
//! double the p99 of a step. So steps with and without the edits alternate, and the median steps are
//! compared:
//!
//! ```text
//!   ▫▫ open, settle ▪▪▪▪ roll back, settle ▫▫▫▫ open, settle ▪▪▪▪ … ▫▫
//! ```
//!
//! The settling time lets the nodes seal the segments that so many rows produce. That is the cost of
//! writing the rows, which is the same whether or not their transactions stay open.

use anyhow::Result;
use serde_json::{Value, json};

use super::ScenarioContext;
use crate::percentiles::{SortedMeasurements, millis};
use crate::traffic::{ArrivalRates, LatencyGoal, LoadStepResult};

const EDITS_PER_SECOND: u32 = 10;
const OPEN_EDITS: u64 = 100;
/// What a seller of the mix has edited halfway through.
const ROWS_PER_OPEN_EDIT: u64 = 1_500;
const TURNS: usize = 3;
const STEPS_PER_HOLD: u32 = 60;
const STEPS_TO_SETTLE: u32 = 2;
/// Each turn has this many steps before the edits and after them, and twice as many beside them.
const STEPS_AROUND: usize = 2;

pub async fn time_sellers(run: &ScenarioContext, rates: ArrivalRates) -> Result<Value> {
    let ScenarioContext { traffic, hold, .. } = run;
    traffic.begin_part("sellers");
    let length = *hold / 2;
    let count = (length * EDITS_PER_SECOND).as_secs() as u32;
    let (shoppers, timings) = tokio::try_join!(
        traffic.step(rates, length, LatencyGoal::None),
        traffic.time_edits(1_000, count, length)
    )?;
    let searches: SortedMeasurements = timings.iter().map(|timing| millis(timing.search)).collect();
    let edits: SortedMeasurements = timings.iter().map(|timing| millis(timing.edit)).collect();
    Ok(json!({
        "seller_search_p99_ms": searches.percentile(99),
        "seller_search_p50_ms": searches.percentile(50),
        "seller_search_worst_ms": searches.percentile(100),
        "seller_searches_timed": searches.len(),
        "seller_edit_p50_ms": edits.percentile(50),
        "beside_sellers": {
            "lasted": shoppers.is_whole,
            "searches_per_second": shoppers.searches_per_second(),
            "search_p50_ms": shoppers.search_millis.percentile(50),
            "search_p99_ms": shoppers.search_millis.percentile(99),
        },
    }))
}

pub async fn measure_open_edits(run: &ScenarioContext, rates: ArrivalRates) -> Result<Value> {
    let ScenarioContext { traffic, hold, .. } = run;
    traffic.begin_part("open_edits");
    let length = *hold / STEPS_PER_HOLD;
    let settle = async || traffic.step(rates, length * STEPS_TO_SETTLE, LatencyGoal::None).await;
    let measure = async |count, steps: &mut Vec<LoadStepResult>| {
        for _ in 0..count {
            steps.push(traffic.step(rates, length, LatencyGoal::None).await?);
        }
        anyhow::Ok(())
    };
    // A small table must keep most of its rows for the other writers.
    let rows = ROWS_PER_OPEN_EDIT.min(traffic.rows() / OPEN_EDITS / 4);
    let mut beside = Vec::new();
    let mut alone = Vec::new();
    for _ in 0..TURNS {
        measure(STEPS_AROUND, &mut alone).await?;
        let while_open = async {
            settle().await?;
            measure(2 * STEPS_AROUND, &mut beside).await
        };
        traffic.beside_open_edits(OPEN_EDITS, rows, while_open).await?;
        settle().await?;
        measure(STEPS_AROUND, &mut alone).await?;
    }
    let every_other = |first| alone.iter().skip(first).step_by(2).collect::<Vec<_>>();
    Ok(json!({
        "slowdown_by_100_open_edits": slowdown(&Vec::from_iter(&beside), &Vec::from_iter(&alone)),
        "slowdown_by_chance": slowdown(&every_other(0), &every_other(1)),
    }))
}

fn slowdown(steps: &[&LoadStepResult], against: &[&LoadStepResult]) -> Value {
    let ratio = |figure: fn(&LoadStepResult) -> f64| {
        let median = |steps: &[&LoadStepResult]| {
            SortedMeasurements::from_iter(steps.iter().copied().map(figure)).percentile(50)
        };
        median(steps) / median(against)
    };
    let p99_of_all = |steps: &[&LoadStepResult]| {
        SortedMeasurements::from_iter(steps.iter().flat_map(|step| step.search_millis.iter()))
            .percentile(99)
    };
    json!({
        "node_cpu_per_search": ratio(LoadStepResult::node_cpu_millis_a_search),
        "search_p50": ratio(|step| step.search_millis.percentile(50)),
        "search_p99": ratio(|step| step.search_millis.percentile(99)),
        "search_p99_of_all_steps": p99_of_all(steps) / p99_of_all(against),
    })
}
