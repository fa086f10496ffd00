//! A limit on the rate of operators' requests.
//!
//! These requests make the stores or Raft's threads work, so a flood of them would slow commits.
//! Each endpoint has a limit of its own, so that a flood of one does not keep an operator from another.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::routing::MethodRouter;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// After a pause, the requests of this much time may begin at once.
const BURST: Duration = Duration::from_secs(2);

/// A token bucket, kept as the time at which the next request may begin.
struct RateLimiter {
    interval: Duration,
    next_start: Mutex<Instant>,
}

/// Makes requests wait in line, so that `per_second` of them begin in each second.
pub fn rate_limited<S>(per_second: u32, handlers: MethodRouter<S>) -> MethodRouter<S>
where
    S: Clone + Send + Sync + 'static,
{
    let pace = async |State(limiter): State<Arc<RateLimiter>>, request: Request, next: Next| {
        limiter.wait().await;
        next.run(request).await
    };
    handlers.route_layer(from_fn_with_state(Arc::new(RateLimiter::new(per_second)), pace))
}

impl RateLimiter {
    fn new(per_second: u32) -> RateLimiter {
        let interval = Duration::from_secs(1) / per_second;
        RateLimiter { interval, next_start: Mutex::new(Instant::now()) }
    }

    async fn wait(&self) {
        let mut next_start = self.next_start.lock().await;
        let now = Instant::now();
        if *next_start > now {
            sleep_until(*next_start).await;
        }
        *next_start = now.checked_sub(BURST).unwrap_or(now).max(*next_start) + self.interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_begins_at_once_and_a_flood_at_the_rate() {
        let limiter = RateLimiter::new(10);
        tokio::time::sleep(100 * BURST).await;
        let began = Instant::now();
        for _ in 0..21 {
            limiter.wait().await;
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
        futures::future::join_all((0..50).map(|_| limiter.wait())).await;
        assert_eq!(began.elapsed(), Duration::from_secs(5));
    }
}
