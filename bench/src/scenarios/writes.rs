//! `writes`: the target's 60 shards on six nodes, and as many commits as they will take.

use anyhow::Result;
use async_trait::async_trait;
use serde_json::json;

use super::{Run, Script, held_rate};
use crate::report::Report;
use crate::series::{Series, millis};
use crate::system::Shape;
use crate::traffic::{Goal, Rates};

const SEARCHES_PER_SECOND: f64 = 500.0;
const FIRST_WRITES_PER_SECOND: f64 = 1_000.0;
/// Five of them commit.
const LARGE_EDITS: u32 = 7;

pub struct Writes;

#[async_trait(?Send)]
impl Script for Writes {
    fn shape(&self, _rows: u64) -> Shape {
        Shape { nodes: 6, stores: 3, shards: 60, copies: 3 }
    }

    async fn play(&self, run: &Run, report: &mut Report) -> Result<()> {
        let Run { traffic, hold, .. } = run;
        let rates = |writes| Rates { searches: SEARCHES_PER_SECOND, writes };
        run.warm_up(rates(FIRST_WRITES_PER_SECOND)).await?;

        traffic.begin_part("commits");
        let held = run.peak(Goal::Commits, FIRST_WRITES_PER_SECOND, 6, rates).await?;

        traffic.begin_part("large_commits");
        let edits = traffic.time_edits(5_000, LARGE_EDITS, *hold / 6);
        let timings = traffic.during(held.rates, edits).await?;
        let edits: Series = timings.iter().map(|timing| millis(timing.edit)).collect();
        let commits: Series = timings.iter().filter_map(|t| t.commit.map(millis)).collect();
        run.sample(held.rates).await?;

        let committed = held.commit_millis.len();
        report.add(json!({
            "commits_per_second": held_rate(&held, committed),
            "hold": run.figures(&held),
            "feed_at_each_node": {
                "messages_per_second": held.used.feed_messages / held.seconds,
                "bytes_per_second": held.used.feed_bytes / held.seconds,
                "bytes_per_commit": held.used.feed_bytes / committed as f64,
            },
            "transaction_of_5000_rows": {
                "update_p50_ms": edits.percentile(50),
                "commit_p50_ms": commits.percentile(50),
                "commit_worst_ms": commits.percentile(100),
            },
        }));
        Ok(())
    }
}
