//! The scenarios that measure cleanup: the cost of dead versions, and the space that a long-running report
//! retains.
//!
//! They do not search for a peak rate, and they use controls that only Snapdex has, so they do not
//! implement `ScenarioScript`. They share their traffic, checks and figures with the other scenarios.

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

/// Waits until every node has heard that automatic cleanup is off.
async fn wait_until_cleanup_is_off(system: &Snapdex) -> Result<()> {
    let began = Instant::now();
    while !system.is_cleanup_off().await? {
        ensure!(began.elapsed() < TIMEOUT, "after {TIMEOUT:?} a node still has cleanup on");
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
