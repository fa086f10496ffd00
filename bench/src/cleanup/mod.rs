//! The scenarios that cleanup is judged by: what dead versions cost, and what a long report holds.
//!
//! They hunt for no peak, and they reach for levers that only Snapdex has, so they are not scripts.
//! They share the traffic, the checks and the figures of those that are.

mod cpu_comparison;
pub mod dead_versions;
mod finance_sql;
mod growth_check;
pub mod report;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;

use crate::system::{ReplicaTotals, Snapdex};

const TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Waits until what the index holds passes a test.
async fn wait_until(system: &Snapdex, is_done: impl Fn(&ReplicaTotals) -> bool) -> Result<()> {
    let began = Instant::now();
    loop {
        let index = system.read().await?.index;
        if is_done(&index) {
            return Ok(());
        }
        ensure!(began.elapsed() < TIMEOUT, "after {TIMEOUT:?} the index still holds {index:?}");
        sleep(POLL_INTERVAL).await;
    }
}
