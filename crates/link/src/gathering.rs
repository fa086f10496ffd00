//! A queue that waits for company, when company is likely.
//!
//! A round of replication costs a dozen thread wake-ups and an fsync on every replica, whether it
//! carries one commit or a hundred. On a fast disk a round is over before the next commit comes, so
//! batches do not grow by themselves, and a few thousand commits a second keep every core busy.
//!
//! So the first to arrive waits for others. How long depends on the *crowd*: the most callers that
//! have lately been in progress at once.
//!
//! - One or a few never wait, so a lone commit is as fast as it can be.
//! - A larger crowd waits longer, up to a limit.
//! - Nobody waits once the whole crowd has arrived. A fixed set of clients that each wait for their
//!   last commit would otherwise stand idle, with nobody left to come.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// A crowd of this size does not wait, and each caller beyond it adds so much.
const FEW: usize = 3;
const WAIT_A_CALLER: Duration = Duration::from_micros(300);
/// The crowd is remembered for between one and two such periods.
const PERIOD: Duration = Duration::from_millis(50);

/// Items from many callers, for one taker. Each caller waits for the outcome of its item, which is
/// what bounds the queue.
pub struct Gathering<T> {
    longest_wait: Duration,
    waiting: Mutex<Waiting<T>>,
    /// Has a clone for each [`Presence`].
    present: Arc<()>,
    stirred: Notify,
}

/// Counts its holder among the crowd. Keep it until the item's outcome is known.
#[must_use]
pub struct Presence {
    _counted: Arc<()>,
}

struct Waiting<T> {
    items: VecDeque<T>,
    /// When the items are to go, if there are any.
    due: Instant,
    crowd: Crowd,
    is_closed: bool,
}

struct Crowd {
    /// The most callers at once in the last period, and in this one.
    most: [usize; 2],
    period_began: Instant,
}

impl<T> Gathering<T> {
    /// An empty queue, in which no item is held for longer than `longest_wait`.
    pub fn new(longest_wait: Duration) -> Self {
        let now = Instant::now();
        let crowd = Crowd { most: [0; 2], period_began: now };
        let waiting = Waiting { items: VecDeque::new(), due: now, crowd, is_closed: false };
        let (present, stirred) = Default::default();
        Gathering { longest_wait, waiting: Mutex::new(waiting), present, stirred }
    }

    /// Queues `item`, or drops it if the queue is closed.
    pub fn push(&self, item: T) -> Presence {
        let (presence, now) = (Presence { _counted: self.present.clone() }, Instant::now());
        let mut waiting = self.waiting.lock();
        if waiting.is_closed {
            return presence;
        }
        let crowd = waiting.crowd.note(Arc::strong_count(&self.present) - 1, now);
        waiting.items.push_back(item);
        if waiting.items.len() >= crowd {
            waiting.due = now;
        } else if waiting.items.len() == 1 {
            let wait = WAIT_A_CALLER.saturating_mul(crowd.saturating_sub(FEW) as u32);
            waiting.due = now + wait.min(self.longest_wait);
        } else {
            return presence;
        }
        drop(waiting);
        self.stirred.notify_one();
        presence
    }

    /// Waits until some items are due, and takes them in order until one `fills` the batch. The
    /// rest are then due at once. It is cancel-safe.
    pub async fn next(&self, mut fills: impl FnMut(&T) -> bool) -> Vec<T> {
        loop {
            let due = {
                let Waiting { items, due, .. } = &mut *self.waiting.lock();
                if !items.is_empty() && *due <= Instant::now() {
                    let count = items.iter().position(&mut fills).map_or(items.len(), |at| at + 1);
                    return items.drain(..count).collect();
                }
                (!items.is_empty()).then_some(*due)
            };
            match due {
                Some(due) => drop(timeout_at(due, self.stirred.notified()).await),
                None => self.stirred.notified().await,
            }
        }
    }

    /// Drops the items that wait, and all that come later.
    pub fn close(&self) {
        let mut waiting = self.waiting.lock();
        (waiting.items, waiting.is_closed) = (VecDeque::new(), true);
    }
}

impl Crowd {
    /// Takes in that so many callers are `present`, and returns the crowd's size.
    fn note(&mut self, present: usize, now: Instant) -> usize {
        let age = now.saturating_duration_since(self.period_began);
        if age >= PERIOD {
            self.most = [if age < 2 * PERIOD { self.most[1] } else { 0 }, 0];
            self.period_began = now;
        }
        self.most[1] = self.most[1].max(present);
        self.most[0].max(self.most[1])
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const LONGEST_WAIT: Duration = Duration::from_millis(3);

    fn at_once(gathering: &Gathering<usize>) -> Option<Vec<usize>> {
        gathering.next(|_| false).now_or_never()
    }

    /// A queue through which `callers` have just been together.
    fn after_a_crowd(callers: usize) -> Gathering<usize> {
        let gathering = Gathering::new(LONGEST_WAIT);
        let _present: Vec<_> = (0..callers).map(|item| gathering.push(item)).collect();
        assert_eq!(at_once(&gathering), Some((0..callers).collect()));
        gathering
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_callers_never_wait() {
        let gathering = after_a_crowd(FEW);
        let _present = gathering.push(7);
        assert_eq!(at_once(&gathering), Some(vec![7]));
    }

    #[tokio::test(start_paused = true)]
    async fn one_of_a_crowd_waits_for_others_but_not_for_long() {
        let (gathering, began) = (after_a_crowd(1000), Instant::now());
        let _first = gathering.push(1);
        assert_eq!(at_once(&gathering), None);
        let _second = gathering.push(2);
        assert_eq!(gathering.next(|_| false).await, [1, 2]);
        assert_eq!(began.elapsed(), LONGEST_WAIT);
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_once_the_whole_crowd_has_come() {
        let gathering = after_a_crowd(20);
        let mut present: Vec<_> = (0..19).map(|item| gathering.push(item)).collect();
        assert_eq!(at_once(&gathering), None);
        present.push(gathering.push(19));
        assert_eq!(gathering.next(|item| *item == 2).now_or_never(), Some(vec![0, 1, 2]));
        assert_eq!(at_once(&gathering), Some((3..20).collect()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_soon_forgotten() {
        let gathering = after_a_crowd(1000);
        tokio::time::advance(2 * PERIOD).await;
        let _present = gathering.push(7);
        assert_eq!(at_once(&gathering), Some(vec![7]));
    }
}
