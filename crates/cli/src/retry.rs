//! Waiting for what gives no notice: a port, a lock, or the end of a stranger's process.

use std::time::Duration;

use tokio::time::{Instant, sleep};

pub const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Repeats `attempt` until it succeeds, or returns its last error once `time_limit` is spent.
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
