//! Polling for things that send no notification: a free port, a lock, or another process's exit.

use std::time::Duration;

use tokio::time::{Instant, sleep};

pub const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Repeats `attempt` until it succeeds, or returns its last error after `time_limit`.
pub async fn retry<T, E>(
    time_limit: Duration,
    mut attempt: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    let deadline = Instant::now() + time_limit;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            outcome => return outcome,
        }
    }
}
