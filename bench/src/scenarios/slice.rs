//! `slice`: one node's share of the target, on three nodes with a full copy each.
//!
//! ```text
//!   warm up ─► peak with no writes ─► peak with writes ─► sellers ─► peak with no cache ─► samples
//! ```
//!
//! The peak with no writes comes first, while the index has no dead versions. Each search for a
//! peak begins flat out, which warms the system for that traffic and says where to look.
//!
//! The sellers of the mix search a few times a minute, which is too seldom for a p99. So some
//! hundreds more edit and search, on top of shoppers who leave room for their edits.

use anyhow::Result;
use async_trait::async_trait;
use clap::ValueEnum;
use serde_json::{Value, json};

use super::{Run, Script, held_rate};
use crate::options::Options;
use crate::peak::Start;
use crate::report::Report;
use crate::series::{Series, millis};
use crate::system::Shape;
use crate::traffic::{Goal, Rates, Step};

/// The target has 2 billion rows in 60 shards.
const ROWS_A_SHARD: u64 = 2_000_000_000_u64.div_ceil(60);
pub const WRITES_PER_SECOND: f64 = 1_875.0;
/// Trials begin at this share of the rate flat out.
pub const FIRST_SHARE: f64 = 0.8;
/// Steps at these shares of it serve only to plot latency against load.
const LIGHT_SHARES: [f64; 2] = [0.2, 0.5];
/// A peer's ways are tried at this share of its rate flat out, which is near where it peaks.
const SHARE_FOR_WAYS: f64 = 0.6;
const HOLDS_A_PEAK: u32 = 2;
/// Shoppers go on at this share of their peak while sellers are measured.
const SHARE_BESIDE_SELLERS: f64 = 0.8;
const EDITS_A_SECOND: u32 = 10;
const OPEN_EDITS: u64 = 100;
/// What a seller of the mix has edited halfway through.
const ROWS_AN_OPEN_EDIT: u64 = 1_500;

/// What can be measured besides the peak with writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Part {
    /// The peak with no writes
    Quiet,
    /// A seller's search after an edit, and what 100 open edits cost shoppers
    Sellers,
    /// The peak with writes again, with the result cache off
    Uncached,
    /// Nothing more
    None,
}

pub struct Slice;

#[async_trait(?Send)]
impl Script for Slice {
    fn shape(&self, &Options { rows, .. }: &Options) -> Shape {
        Shape { nodes: 3, stores: 3, shards: shards_for(rows), copies: 3 }
    }

    async fn play(&self, run: &Run, report: &mut Report) -> Result<()> {
        let system = run.traffic.system();
        run.wait_until_idle().await?;
        report.add(json!({"after_build": run.sizes().await?}));
        let is_quiet_first = run.parts.contains(&Part::Quiet);
        if system.is_peer() {
            let writes = if is_quiet_first { 0.0 } else { WRITES_PER_SECOND };
            report.add(warm_up_peer(run, writes).await?);
        }

        if is_quiet_first {
            find_peak(run, "without_writes", 0.0, report).await?;
        }
        let mut last = find_peak(run, "with_writes", WRITES_PER_SECOND, report).await?;
        if run.parts.contains(&Part::Sellers) {
            let rates = Rates { searches: last.searches * SHARE_BESIDE_SELLERS, ..last };
            report.add(measure_open_edits(run, rates).await?);
            report.add(time_sellers(run, rates).await?);
        }
        if run.parts.contains(&Part::Uncached) {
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
    rows.div_ceil(ROWS_A_SHARD) as u16
}

/// Searches flat out in each of a peer's ways, since a JVM is slow to compile its searches. Then
/// tries each at one rate, and keeps the way with the lowest p99.
async fn warm_up_peer(run: &Run, writes: f64) -> Result<Value> {
    let (traffic, ways) = (&run.traffic, run.traffic.system().ways());
    let step = async |place, rates| {
        traffic.system().use_way(place).await?;
        traffic.step(rates, run.hold / 6, Goal::None).await
    };
    traffic.begin_part("warm_up");
    let mut most: f64 = 0.0;
    // The cheapest way comes last, when the rate is nearest to what it will be.
    for place in (0..ways.len()).rev() {
        most = most.max(step(place, Rates::flat_out(writes)).await?.searches_per_second());
    }
    let (rates, mut p99s) = (Rates { searches: most * SHARE_FOR_WAYS, writes }, Vec::new());
    for place in 0..ways.len() {
        p99s.push(step(place, rates).await?.search_millis.percentile(99));
    }
    let best = (0..ways.len()).min_by(|&a, &b| p99s[a].total_cmp(&p99s[b])).unwrap_or(0);
    traffic.system().use_way(best).await?;
    Ok(
        json!({"way": ways[best], "p99_ms_by_way": ways.iter().zip(p99s).map(|(&way, p99)| (way, p99)).collect::<Value>()}),
    )
}

/// Reports a peak under the name `part`, and returns its rates.
pub async fn find_peak(
    run: &Run,
    part: &'static str,
    writes: f64,
    to: &mut Report,
) -> Result<Rates> {
    run.traffic.begin_part(part);
    let flat_out = run.traffic.step(Rates::flat_out(writes), run.hold / 12, Goal::None).await?;
    let most = flat_out.searches_per_second();
    let rates = |searches| Rates { searches, writes };
    for share in LIGHT_SHARES.into_iter().filter(|_| run.fixed_rate.is_none()) {
        run.traffic.step(rates(most * share), run.hold / 30, Goal::None).await?;
    }
    let held =
        run.peak(Goal::Searches, Start::Guess(most * FIRST_SHARE), HOLDS_A_PEAK, rates).await?;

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

async fn time_sellers(run: &Run, rates: Rates) -> Result<Value> {
    run.traffic.begin_part("sellers");
    let length = run.hold / 2;
    let count = (length * EDITS_A_SECOND).as_secs() as u32;
    let timings = run.traffic.during(rates, run.traffic.time_edits(1_000, count, length)).await?;
    let searches: Series = timings.iter().map(|timing| millis(timing.search)).collect();
    Ok(json!({
        "seller_search_p99_ms": searches.percentile(99),
        "seller_search_p50_ms": searches.percentile(50),
        "seller_search_worst_ms": searches.percentile(100),
        "seller_searches_timed": searches.len(),
    }))
}

/// Compares a step beside open edits with the steps before and after it, so that drift cancels.
async fn measure_open_edits(run: &Run, rates: Rates) -> Result<Value> {
    let Run { traffic, hold, .. } = run;
    traffic.begin_part("open_edits");
    let step = || traffic.step(rates, *hold / 6, Goal::None);
    let before = step().await?;
    // A small table must keep most of its rows for the other writers.
    let rows = ROWS_AN_OPEN_EDIT.min(traffic.rows() / OPEN_EDITS / 4);
    let beside = traffic.beside_open_edits(OPEN_EDITS, rows, step()).await?;
    let after = step().await?;
    let ratio =
        |figure: fn(&Step) -> f64| 2.0 * figure(&beside) / (figure(&before) + figure(&after));
    Ok(json!({"slowdown_by_100_open_edits": {
        "node_cpu_per_search": ratio(Step::node_cpu_millis_a_search),
        "search_p50": ratio(|step| step.search_millis.percentile(50)),
        "search_p99": ratio(|step| step.search_millis.percentile(99)),
    }}))
}
