//! `slice`: one node's share of the target, on three nodes with a full copy each.
//!
//! The peak with no writes comes first, while the index has no dead versions. The second number
//! comes last: the sellers of the mix search a few times a minute, which is too seldom for a p99,
//! so a hundred more edit and search, one after another, on top of the traffic that was held.

use anyhow::Result;
use async_trait::async_trait;
use serde_json::json;

use super::{Run, Script, held_rate};
use crate::report::Report;
use crate::series::{Series, millis};
use crate::system::Shape;
use crate::traffic::{Goal, Rates, Step};

/// The target has 2 billion rows in 60 shards.
const ROWS_A_SHARD: u64 = 2_000_000_000 / 60;
const WRITES_PER_SECOND: f64 = 1_875.0;
const FIRST_SEARCHES_PER_CORE: f64 = 50.0;
const EDITS_A_SECOND: u32 = 5;

pub struct Slice;

#[async_trait(?Send)]
impl Script for Slice {
    fn shape(&self, rows: u64) -> Shape {
        Shape { nodes: 3, stores: 3, shards: rows.div_ceil(ROWS_A_SHARD) as u16, copies: 3 }
    }

    async fn play(&self, run: &Run, report: &mut Report) -> Result<()> {
        let Run { traffic, hold, .. } = run;
        let cores = run.cores.of_nodes() as f64;
        let find_peak = |first_rate, writes, holds| {
            run.peak(Goal::Searches, first_rate, holds, move |searches| Rates { searches, writes })
        };
        let per_core = |step: &Step| held_rate(step, step.search_millis.len()) / cores;

        let first_rate = FIRST_SEARCHES_PER_CORE * cores;
        run.warm_up(Rates { searches: first_rate, writes: 0.0 }).await?;
        println!("raising the search rate, with no writes");
        let quiet = find_peak(first_rate, 0.0, 3).await?;

        println!("raising the search rate, with writes");
        let busy = find_peak(quiet.rates.searches / 2.0, WRITES_PER_SECOND, 4).await?;

        println!("timing a seller's search after a 1,000-row edit");
        let length = *hold / 3;
        let count = (length * EDITS_A_SECOND).as_secs() as u32;
        let timings = traffic.during(busy.rates, traffic.time_edits(1_000, count, length)).await?;
        let searches: Series = timings.iter().map(|timing| millis(timing.search)).collect();
        run.sample(busy.rates).await?;

        report.add(json!({
            "searches_per_second_per_core": per_core(&busy),
            "searches_per_second_per_core_without_writes": per_core(&quiet),
            "seller_search_p99_ms": searches.percentile(99),
            "seller_search_p50_ms": searches.percentile(50),
            "seller_searches_timed": searches.len(),
            "with_writes": run.figures(&busy),
            "without_writes": run.figures(&quiet),
        }));
        Ok(())
    }
}
