//! A busy replica rests between turns, unless somebody needs it.
//!
//! Applying a change costs far less than waking up to do it: the caches are cold, and whatever the
//! change touches must be copied, since searches hold the last state. Yet nobody can tell whether a
//! change has been applied, except by asking for a state that has it. So after a turn the replica
//! lets its inputs gather, until somebody does ask or a little time has passed.
//!
//! A search asks its replicas one after another. When the first can answer, the feed has come for
//! them all, so all are roused then and take their turns side by side.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use snapdex_mvcc::Position;
use tokio::sync::Notify;
use tokio::time::{Instant, Sleep, sleep};

/// The longest rest. No answer depends on it, and no search or commit waits for it.
const REST: Duration = Duration::from_millis(25);

/// The latest position at which any of a node's replicas has been searched.
#[derive(Default)]
pub struct Demand {
    position: AtomicU64,
    risen: Notify,
}

/// Ends one replica's rest.
#[derive(Clone)]
pub struct Bell {
    own: Arc<Notify>,
    demand: Arc<Demand>,
}

/// One replica's rest.
pub struct Rest {
    bell: Bell,
    end: Pin<Box<Sleep>>,
    is_on: bool,
}

impl Bell {
    pub fn new(demand: Arc<Demand>) -> Self {
        Bell { own: Arc::default(), demand }
    }

    /// Asks for a turn, now or with the next input. Whoever is not content with the state that it
    /// publishes must ring again.
    pub fn ring(&self) {
        self.own.notify_one();
    }

    /// Tells the node's other replicas that they are about to be searched at `position`.
    pub fn foretell(&self, Position(position): Position) {
        let Demand { position: latest, risen } = &*self.demand;
        if latest.load(Relaxed) < position && latest.fetch_max(position, Relaxed) < position {
            risen.notify_waiters();
        }
    }
}

impl Rest {
    pub fn new(bell: Bell) -> Self {
        Rest { bell, end: Box::pin(sleep(Duration::ZERO)), is_on: false }
    }

    /// Begins a rest. It answers those who have rung, so a state must be published afterwards.
    pub fn begin(&mut self) {
        let _ = self.bell.own.notified().now_or_never();
        self.end.as_mut().reset(Instant::now() + REST);
        self.is_on = true;
    }

    /// Waits until the rest is over. It is cancel-safe.
    pub async fn over(&mut self, has_feed: impl Fn() -> bool) {
        while self.is_on {
            self.is_on = tokio::select! {
                () = self.bell.demand.risen.notified() => !has_feed(),
                () = self.bell.own.notified() => false,
                () = &mut self.end => false,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn length(rest: &mut Rest, has_feed: bool, meanwhile: impl FnOnce()) -> Duration {
        let began = Instant::now();
        rest.begin();
        tokio::join!(biased; rest.over(|| has_feed), async { meanwhile() });
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_rest_ends_early_only_for_somebody_who_needs_the_replica() {
        let demand = Arc::new(Demand::default());
        let own = Bell::new(demand.clone());
        let other = Bell::new(demand);
        let rest = &mut Rest::new(own.clone());
        assert_eq!(length(rest, false, || own.ring()).await, Duration::ZERO);
        assert_eq!(length(rest, true, || other.foretell(Position(2))).await, Duration::ZERO);
        own.ring();
        assert_eq!(length(rest, true, || other.ring()).await, REST);
        assert_eq!(length(rest, true, || other.foretell(Position(2))).await, REST);
        assert_eq!(length(rest, false, || other.foretell(Position(3))).await, REST);
    }
}
