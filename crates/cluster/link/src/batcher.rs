//! A queue that collects items into batches, and releases one batch at a time.
//!
//! A round of replication costs a dozen thread wake-ups and an fsync on every replica, whether it
//! carries one commit or a hundred. If each commit started its own round, a few thousand commits
//! per second would keep every core busy.
//!
//! So a batch waits until the previous batch has completed, much as in Nagle's algorithm.
//!
//! - A single caller finds no batch in flight, and never waits. Nor do clients that all arrive
//!   together.
//! - When rounds are fast, a batch of several items is still followed by a short pause, the
//!   *spacing*. This sustains itself only above 2,000 items per second, where rounds begin to cost
//!   whole cores.
//! - The spacing ends as soon as the next batch is as large as the last. So callers that come straight
//!   back never wait for a timer, which could not bring any more of them.
//! - The busier the cluster, the longer a round takes, and the more items the next batch carries.
//! - The wait for a slow or stuck batch is limited.
//!
//! With few callers there is little to share, and waiting for the last batch would add half a round
//! to each. So an [overlapping](Batcher::overlapping) queue releases their items at once. The number of
//! callers is their rate times the length of a round, so batching begins again when either grows.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_protocol::latency::CommitStage;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// The pause after a batch for each item beyond its first, and the longest such pause.
const SPACING_PER_ITEM: Duration = Duration::from_micros(500);
const MAX_SPACING: Duration = Duration::from_millis(2);

/// Batches may overlap while there are at most this many callers, and the last batch had at most half
/// as many. The second limit keeps a high rate in batches just after one has completed.
const FEW_CALLERS: usize = 32;

/// Collects items from many callers for one consumer. The queue is bounded because each caller
/// waits for the outcome of its item.
pub struct Batcher<T> {
    max_wait: Duration,
    /// The latency stage that records how long the first item of each batch waited.
    stage: CommitStage,
    waiting: Mutex<BatcherState<T>>,
    wakeup: Arc<Notify>,
    /// Each caller that waits for an outcome has a clone.
    callers: Arc<()>,
    overlaps: bool,
}

/// Delays the next batch while it exists. Keep it until the item's outcome is known.
#[must_use]
pub struct BatchInFlightGuard {
    _batch: Arc<WakeConsumerOnDrop>,
    _caller: Arc<()>,
}

/// Wakes the consumer when it is dropped, which is when all of a batch's callers have their
/// outcomes.
struct WakeConsumerOnDrop(Arc<Notify>);

struct BatcherState<T> {
    items: VecDeque<T>,
    /// The batch that `items` will form. `ahead` is the last batch that was released.
    next: Arc<WakeConsumerOnDrop>,
    ahead: Weak<WakeConsumerOnDrop>,
    /// When the next batch is due if `ahead` has completed. `latest` applies if it has not.
    earliest: Instant,
    latest: Instant,
    /// When the first of `items` came.
    oldest: Instant,
    /// How many items the last batch had.
    last_count: usize,
    /// Whether `items` are due even while `ahead` is in flight.
    is_urgent: bool,
    is_closed: bool,
}

impl<T> Batcher<T> {
    /// An empty queue. A batch delays the next one for at most `max_wait` after its release.
    pub fn new(max_wait: Duration, stage: CommitStage) -> Self {
        let wakeup = Arc::new(Notify::new());
        let waiting = BatcherState {
            items: VecDeque::new(),
            next: Arc::new(WakeConsumerOnDrop(wakeup.clone())),
            ahead: Weak::new(),
            latest: Instant::now(),
            earliest: Instant::now(),
            oldest: Instant::now(),
            last_count: 0,
            is_urgent: false,
            is_closed: false,
        };
        Batcher {
            max_wait,
            stage,
            waiting: Mutex::new(waiting),
            wakeup,
            callers: Arc::default(),
            overlaps: false,
        }
    }

    /// The same queue with no spacing, whose batches do not wait for one another while it has few
    /// callers.
    pub fn overlapping(self) -> Self {
        Batcher { overlaps: true, ..self }
    }

    /// Queues `item`, or drops it if the queue is closed.
    pub fn push(&self, item: T) -> BatchInFlightGuard {
        let mut waiting = self.waiting.lock();
        waiting.is_urgent = self.overlaps
            && Arc::strong_count(&self.callers) <= FEW_CALLERS
            && waiting.last_count <= FEW_CALLERS / 2;
        let guard =
            BatchInFlightGuard { _batch: waiting.next.clone(), _caller: self.callers.clone() };
        let is_first = waiting.items.is_empty();
        if !waiting.is_closed {
            waiting.items.push_back(item);
        }
        if is_first {
            waiting.oldest = Instant::now();
        }
        let is_due_sooner = waiting.is_urgent || waiting.items.len() == waiting.last_count;
        drop(waiting);
        if is_first || is_due_sooner {
            self.wakeup.notify_one();
        }
        guard
    }

    /// Waits until a batch is due, and takes items in order until `fills` returns true. Any
    /// remaining items are then due at once. This is cancel-safe.
    pub async fn next(&self, mut fills: impl FnMut(&T) -> bool) -> Vec<T> {
        loop {
            let due = {
                let mut waiting = self.waiting.lock();
                let now = Instant::now();
                match waiting.due() {
                    Some(due) if due <= now => return self.take(&mut waiting, &mut fills, now),
                    later => later,
                }
            };
            match due {
                Some(due) => drop(timeout_at(due, self.wakeup.notified()).await),
                None => self.wakeup.notified().await,
            }
        }
    }

    /// How many callers are waiting for their outcomes.
    pub(crate) fn callers(&self) -> usize {
        Arc::strong_count(&self.callers) - 1
    }

    /// Drops the items that wait, and all that come later.
    pub fn close(&self) {
        let mut waiting = self.waiting.lock();
        (waiting.items, waiting.is_closed) = (VecDeque::new(), true);
    }

    fn take(
        &self,
        waiting: &mut BatcherState<T>,
        fills: impl FnMut(&T) -> bool,
        now: Instant,
    ) -> Vec<T> {
        self.stage.record(now - waiting.oldest);
        let BatcherState { items, next, ahead, earliest, latest, last_count, .. } = waiting;
        let count = items.iter().position(fills).map_or(items.len(), |at| at + 1);
        if count == items.len() {
            *ahead = Arc::downgrade(&std::mem::replace(
                next,
                Arc::new(WakeConsumerOnDrop(self.wakeup.clone())),
            ));
            *last_count = count;
            let spacing = SPACING_PER_ITEM.saturating_mul(count as u32 - 1).min(MAX_SPACING);
            *earliest = if self.overlaps { now } else { now + spacing.min(self.max_wait) };
            *latest = now + self.max_wait;
        }
        items.drain(..count).collect()
    }
}

impl<T> BatcherState<T> {
    /// When the waiting items are due, if there are any.
    fn due(&self) -> Option<Instant> {
        let due = if self.is_urgent {
            self.oldest
        } else if self.ahead.strong_count() > 0 {
            self.latest
        } else if self.items.len() < self.last_count {
            self.earliest
        } else {
            self.oldest
        };
        (!self.items.is_empty()).then_some(due)
    }
}

impl Drop for WakeConsumerOnDrop {
    fn drop(&mut self) {
        self.0.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MAX_WAIT: Duration = Duration::from_millis(3);

    fn at_once(batcher: &Batcher<usize>) -> Option<Vec<usize>> {
        batcher.next(|_| false).now_or_never()
    }

    /// A queue from which a batch of two has just left.
    fn behind_a_batch() -> (Batcher<usize>, [BatchInFlightGuard; 2]) {
        let batcher = Batcher::new(MAX_WAIT, CommitStage::LogQueue);
        let guard = [0, 1].map(|item| batcher.push(item));
        assert_eq!(at_once(&batcher), Some(vec![0, 1]));
        (batcher, guard)
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_caller_never_waits() {
        let batcher = Batcher::new(MAX_WAIT, CommitStage::LogQueue);
        for item in 0..3 {
            let _guard = batcher.push(item);
            assert_eq!(at_once(&batcher), Some(vec![item]));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_leaves_when_all_of_the_last_are_back() {
        let (batcher, [first, second]) = behind_a_batch();
        tokio::time::advance(SPACING_PER_ITEM).await;
        let began = Instant::now();
        let _guard = [7, 8].map(|item| batcher.push(item));
        drop(first);
        assert_eq!(at_once(&batcher), None);
        let (batch, ()) = tokio::join!(biased; batcher.next(|_| false), async { drop(second) });
        assert_eq!((batch, began.elapsed()), (vec![7, 8], Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_batch_of_several_is_followed_by_spacing() {
        let (batcher, _) = behind_a_batch();
        let _guard = batcher.push(7);
        assert_eq!(at_once(&batcher), None);
        tokio::time::advance(SPACING_PER_ITEM).await;
        assert_eq!(at_once(&batcher), Some(vec![7]));
    }

    #[tokio::test(start_paused = true)]
    async fn spacing_ends_when_as_many_callers_are_back() {
        let ((batcher, _), began) = (behind_a_batch(), Instant::now());
        let _first = batcher.push(7);
        let (batch, _second) =
            tokio::join!(biased; batcher.next(|_| false), async { batcher.push(8) });
        assert_eq!((batch, began.elapsed()), (vec![7, 8], Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_is_stuck_holds_up_one_batch_and_not_for_long() {
        let ((batcher, _stuck), began) = (behind_a_batch(), Instant::now());
        let guard = batcher.push(7);
        assert_eq!(batcher.next(|_| false).await, [7]);
        assert_eq!(began.elapsed(), MAX_WAIT);
        drop(guard);
        let _guard = batcher.push(8);
        assert_eq!(at_once(&batcher), Some(vec![8]));
    }

    #[tokio::test(start_paused = true)]
    async fn batches_overlap_only_while_callers_are_few() {
        let batcher = Batcher::new(MAX_WAIT, CommitStage::ShardsQueue).overlapping();
        let overtake = |item| {
            let guard = batcher.push(item);
            assert_eq!(at_once(&batcher), Some(vec![item]));
            guard
        };
        let few: Vec<_> = (0..FEW_CALLERS).map(overtake).collect();
        let crowd: Vec<_> = (0..FEW_CALLERS - 2).map(|item| batcher.push(item)).collect();
        assert_eq!(at_once(&batcher), None);
        drop(few);
        assert_eq!(at_once(&batcher).map(|batch| batch.len()), Some(crowd.len()));

        let _behind_a_large_batch = batcher.push(7);
        assert_eq!(at_once(&batcher), None);
        drop(crowd);
        assert_eq!(at_once(&batcher), Some(vec![7]));
        drop(overtake(8));
    }

    #[tokio::test(start_paused = true)]
    async fn what_does_not_fit_follows_at_once() {
        let batcher = Batcher::new(MAX_WAIT, CommitStage::LogQueue);
        let _guard: Vec<_> = (0..5).map(|item| batcher.push(item)).collect();
        assert_eq!(batcher.next(|item| *item == 2).now_or_never(), Some(vec![0, 1, 2]));
        assert_eq!(at_once(&batcher), Some(vec![3, 4]));
    }
}
