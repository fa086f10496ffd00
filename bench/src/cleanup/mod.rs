//! The scenarios that cleanup is judged by: what dead versions cost, and what a long report holds.
//!
//! They hunt for no peak, and they reach for levers that only Snapdex has, so they are not scripts.
//! They share the traffic, the checks and the figures of those that are.

mod accounts;
mod contest;
pub mod dead;
mod levels;
pub mod report;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;

use crate::system::{Holdings, Snapdex};

const PATIENCE: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Waits until what the index holds passes a test.
async fn wait_until(system: &Snapdex, is_done: impl Fn(&Holdings) -> bool) -> Result<()> {
    let began = Instant::now();
    loop {
        let index = system.read().await?.index;
        if is_done(&index) {
            return Ok(());
        }
        ensure!(began.elapsed() < PATIENCE, "after {PATIENCE:?} the index still holds {index:?}");
        sleep(POLL_INTERVAL).await;
    }
}
