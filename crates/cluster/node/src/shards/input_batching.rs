//! Batching a replica's input: a busy replica lingers between turns, unless its state is needed.
//!
//! Applying a change costs far less than waking up to do it. The CPU caches are cold, and whatever
//! the change touches must be copied, because searches hold the previous state. But the only way to
//! observe whether a change has been applied is to ask for a state that has it. So after a turn the
//! replica lets its input accumulate, until such a request comes or a short time has passed.
//!
//! A search checks its replicas one after another. When the first has caught up, the feed has
//! arrived for all of them, so they are all woken then and catch up in parallel.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use snapdex_mvcc::Position;
use tokio::sync::Notify;
use tokio::time::{Instant, Sleep, sleep};

/// No answer depends on this limit, and no search or commit waits for it.
const MAX_LINGER: Duration = Duration::from_millis(25);

/// The latest position at which any of a node's replicas has been searched.
#[derive(Default)]
pub struct LatestSearchedPosition {
    position: AtomicU64,
    risen: Notify,
}

/// Wakes one lingering replica.
#[derive(Clone)]
pub struct ReplicaWaker {
    own: Arc<Notify>,
    searched: Arc<LatestSearchedPosition>,
}

/// One replica's pause between turns.
pub struct LingerTimer {
    waker: ReplicaWaker,
    end: Pin<Box<Sleep>>,
    is_on: bool,
}

impl ReplicaWaker {
    pub fn new(searched: Arc<LatestSearchedPosition>) -> Self {
        ReplicaWaker { own: Arc::default(), searched }
    }

    /// Asks for a turn, now or with the next input. If the published state is still too old, call
    /// this again.
    pub fn wake(&self) {
        self.own.notify_one();
    }

    /// Tells the node's other replicas that they are about to be searched at `position`.
    pub fn wake_siblings(&self, Position(position): Position) {
        let LatestSearchedPosition { position: latest, risen } = &*self.searched;
        if latest.load(Relaxed) < position && latest.fetch_max(position, Relaxed) < position {
            risen.notify_waiters();
        }
    }
}

impl LingerTimer {
    pub fn new(waker: ReplicaWaker) -> Self {
        LingerTimer { waker, end: Box::pin(sleep(Duration::ZERO)), is_on: false }
    }

    /// Begins to linger. This consumes any pending wake-up, so a state must be published
    /// afterwards.
    pub fn begin(&mut self) {
        let _ = self.waker.own.notified().now_or_never();
        self.end.as_mut().reset(Instant::now() + MAX_LINGER);
        self.is_on = true;
    }

    /// Waits until the replica should take its next turn. It is cancel-safe.
    pub async fn over(&mut self, has_feed: impl Fn() -> bool) {
        while self.is_on {
            self.is_on = tokio::select! {
                () = self.waker.searched.risen.notified() => !has_feed(),
                () = self.waker.own.notified() => false,
                () = &mut self.end => false,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn length(
        linger: &mut LingerTimer,
        has_feed: bool,
        meanwhile: impl FnOnce(),
    ) -> Duration {
        let began = Instant::now();
        linger.begin();
        tokio::join!(biased; linger.over(|| has_feed), async { meanwhile() });
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn lingering_ends_early_only_for_somebody_who_needs_the_replica() {
        let searched = Arc::new(LatestSearchedPosition::default());
        let own = ReplicaWaker::new(searched.clone());
        let other = ReplicaWaker::new(searched);
        let linger = &mut LingerTimer::new(own.clone());
        assert_eq!(length(linger, false, || own.wake()).await, Duration::ZERO);
        assert_eq!(length(linger, true, || other.wake_siblings(Position(2))).await, Duration::ZERO);
        own.wake();
        assert_eq!(length(linger, true, || other.wake()).await, MAX_LINGER);
        assert_eq!(length(linger, true, || other.wake_siblings(Position(2))).await, MAX_LINGER);
        assert_eq!(length(linger, false, || other.wake_siblings(Position(3))).await, MAX_LINGER);
    }
}
