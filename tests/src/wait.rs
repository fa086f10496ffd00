//! Waiting for a condition, so that no test has to guess how long something takes.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

/// How long the harness waits for anything. It is meant to catch a hang, not to judge speed.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Repeats `attempt` until it succeeds, or returns its last error after [`TIMEOUT`].
pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => thread::sleep(POLL_INTERVAL),
            outcome => return outcome.with_context(|| format!("gave up waiting for {what}")),
        }
    }
}
