//! Holding a shared round trip back while the node is busy, as Nagle's algorithm holds back a packet.
//!
//! All the searches that are waiting share one round trip, whose system calls and wake-ups cost as
//! much as a light search does. But it is so quick that few searches arrive during it. While there are
//! more searches at work than cores, a new one would only queue, so it may as well wait for company.
//! A client that sends one search at a time is never delayed. See `journal/search-overheads.md`.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// The longest that a round is held back.
const MAX_DELAY: Duration = Duration::from_millis(2);

/// Counts the searches that can keep a core busy without the next round.
#[derive(Default)]
pub struct RoundPacer {
    cores: usize,
    working: AtomicUsize,
    has_idle_core: Notify,
}

/// Counts a search as being at work, until it is dropped.
pub struct WorkingSearch<'a>(&'a RoundPacer);

impl RoundPacer {
    pub fn new(cores: usize) -> Self {
        RoundPacer { cores, ..RoundPacer::default() }
    }

    pub fn begin_work(&self) -> WorkingSearch<'_> {
        self.working.fetch_add(1, SeqCst);
        WorkingSearch(self)
    }

    /// Waits until a core may fall idle, or else until [`MAX_DELAY`] after `since`.
    pub async fn hold_back(&self, since: Instant) {
        // This is made first, so that it also hears of a search that ends just after the count is read.
        let has_idle_core = self.has_idle_core.notified();
        if self.working.load(SeqCst) > self.cores && since.elapsed() < MAX_DELAY {
            let _ = timeout_at(since + MAX_DELAY, has_idle_core).await;
        }
    }
}

impl Drop for WorkingSearch<'_> {
    fn drop(&mut self) {
        if self.0.working.fetch_sub(1, SeqCst) == self.0.cores + 1 {
            self.0.has_idle_core.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn delay(pacer: &RoundPacer, since: Instant, meanwhile: impl FnOnce()) -> Duration {
        let began = Instant::now();
        tokio::join!(biased; pacer.hold_back(since), async { meanwhile() });
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_waits_only_briefly_and_only_while_searches_outnumber_the_cores() {
        let pacer = RoundPacer::new(2);
        let _working = [pacer.begin_work(), pacer.begin_work()];
        let start = Instant::now();
        assert_eq!(delay(&pacer, start, || {}).await, Duration::ZERO);
        let third = pacer.begin_work();
        assert_eq!(delay(&pacer, start, || {}).await, MAX_DELAY);
        assert_eq!(delay(&pacer, start, || {}).await, Duration::ZERO);
        assert_eq!(delay(&pacer, Instant::now(), || drop(third)).await, Duration::ZERO);
    }
}
