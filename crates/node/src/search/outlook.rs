//! What a coordinator expects of each node. It only steers: no answer depends on it.
//!
//! A node with a queue tells the others how long it is, and one that keeps a share waiting is noted
//! for that too. Either fades within a second, so a node that was slow is soon tried again.
//!
//! A share is *late* when it has taken well over the usual time, reckoned as TCP does for its
//! timeouts. Hedges are paid for out of a budget that finished shares refill, so at worst they add a
//! tenth to the work.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use snapdex_protocol::MemberId;
use tokio::time::Instant;

const HALF_LIFE: Duration = Duration::from_millis(100);
const MAX_WAIT: Duration = Duration::from_secs(5);
const MIN_LATENESS: Duration = Duration::from_millis(10);
const MAX_LATENESS: Duration = Duration::from_millis(100);
/// The usual time is over about this many shares.
const MEMORY: u32 = 32;
const SHARES_A_HEDGE: u32 = 10;
/// Enough for all that are in flight to a node at the moment that it stops.
const MAX_SAVED_HEDGES: u32 = 1000;

/// What has been seen lately.
#[derive(Default)]
pub struct Outlook(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    waits: HashMap<MemberId, (Duration, Instant)>,
    usual: Duration,
    deviation: Duration,
    /// The shares that must finish before the budget is full again.
    owed_shares: u32,
}

impl Outlook {
    /// Notes that `node` keeps shares waiting for this long.
    pub fn note_wait(&self, node: MemberId, wait: Duration) {
        let (now, waits) = (Instant::now(), &mut self.0.lock().waits);
        let known = waits.entry(node).or_insert((Duration::ZERO, now));
        *known = (faded(*known, now).max(wait.min(MAX_WAIT)), now);
    }

    /// Each node that is expected to keep a share waiting, and for how long.
    pub fn waits(&self) -> Vec<(MemberId, Duration)> {
        let (now, waits) = (Instant::now(), &mut self.0.lock().waits);
        waits.retain(|_, known| now - known.1 < 10 * HALF_LIFE);
        waits.iter().map(|(&node, &known)| (node, faded(known, now))).collect()
    }

    pub fn note_finished(&self, took: Duration) {
        let (took, mut seen) = (took.min(MAX_LATENESS), self.0.lock());
        let blend = |old: Duration, new: Duration| (old * (MEMORY - 1) + new) / MEMORY;
        seen.deviation = blend(seen.deviation, took.abs_diff(seen.usual));
        seen.usual = blend(seen.usual, took);
        seen.owed_shares = seen.owed_shares.saturating_sub(1);
    }

    /// The time after which a share is late.
    pub fn lateness(&self) -> Duration {
        let seen = self.0.lock();
        (seen.usual + 4 * seen.deviation).clamp(MIN_LATENESS, MAX_LATENESS)
    }

    /// Pays for a hedge, if the budget allows.
    pub fn buy_hedge(&self) -> bool {
        let owed = &mut self.0.lock().owed_shares;
        let can_pay = *owed + SHARES_A_HEDGE <= MAX_SAVED_HEDGES * SHARES_A_HEDGE;
        *owed += if can_pay { SHARES_A_HEDGE } else { 0 };
        can_pay
    }
}

fn faded((wait, since): (Duration, Instant), now: Instant) -> Duration {
    wait.mul_f32((-(now - since).div_duration_f32(HALF_LIFE)).exp2())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn once_the_savings_are_spent_a_tenth_of_shares_are_hedged() {
        let outlook = Outlook::default();
        assert_eq!((0..5000).filter(|_| outlook.buy_hedge()).count(), 1000);
        let finish_and_hedge = |_: &u32| {
            outlook.note_finished(Duration::ZERO);
            outlook.buy_hedge()
        };
        assert_eq!((0..5000).filter(finish_and_hedge).count(), 500);
    }

    #[test]
    fn lateness_follows_the_usual_time() {
        let outlook = Outlook::default();
        let lateness_after = |millis| {
            (0..1000).for_each(|_| outlook.note_finished(Duration::from_millis(millis)));
            outlook.lateness().as_millis()
        };
        assert!(matches!([1, 40, 5000].map(lateness_after), [10, 39..=41, 99..=100]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_node_is_forgiven() {
        let (outlook, node) = (Outlook::default(), MemberId(1));
        outlook.note_wait(node, Duration::from_millis(400));
        tokio::time::sleep(2 * HALF_LIFE).await;
        outlook.note_wait(node, Duration::from_millis(10));
        assert!(matches!(outlook.waits()[0].1.as_millis(), 99..=100));
        tokio::time::sleep(10 * HALF_LIFE).await;
        assert_eq!(outlook.waits(), []);
    }
}
