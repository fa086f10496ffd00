//! Finding the highest rate that can be held.
//!
//! Short trials double the rate until p99 breaks, and then halve the gap between the last rate that
//! passed and the first that broke. A trial is too short to meet every merge and checkpoint, so the
//! rate counts only once it has been held. Each hold that breaks lowers it: a little while there is
//! time to spare, and a lot for what may be the last try.

use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;

const TRIALS_A_HOLD: u32 = 20;
const HALVINGS: usize = 3;
/// A trial that just passed is at the edge, where a hold would nearly always break.
const FIRST_HOLD_SHARE: f64 = 0.95;
const LOWEST_RATE: f64 = 10.0;

/// The outcome of running at one rate for a time.
pub trait Attempt {
    /// Whether it lasted its time, within its limits.
    fn passed(&self) -> bool;
}

/// The hold that passed, or the last that broke if `allowance` leaves no time for another.
pub async fn find<A: Attempt, F: Future<Output = Result<A>>>(
    first_rate: f64,
    hold: Duration,
    allowance: Duration,
    attempt: impl Fn(f64, Duration) -> F,
) -> Result<A> {
    let deadline = Instant::now() + allowance;
    // One stall is enough to break a short trial, and must not end the climb.
    let passes = async |rate| {
        let trial = || attempt(rate, hold / TRIALS_A_HOLD);
        anyhow::Ok(trial().await?.passed() || trial().await?.passed())
    };

    let (mut good, mut bad) = (0.0, first_rate);
    while passes(bad).await? {
        (good, bad) = (bad, bad * 2.0);
    }
    for _ in 0..HALVINGS {
        let middle = (good + bad) / 2.0;
        *(if passes(middle).await? { &mut good } else { &mut bad }) = middle;
    }

    let mut rate = good.max(bad / 2.0) * FIRST_HOLD_SHARE;
    loop {
        let held = attempt(rate.max(LOWEST_RATE), hold).await?;
        if held.passed() || Instant::now() + hold > deadline {
            return Ok(held);
        }
        rate *= if Instant::now() + 2 * hold > deadline { 0.7 } else { 0.9 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLD: Duration = Duration::from_secs(60);

    impl Attempt for Option<f64> {
        fn passed(&self) -> bool {
            self.is_some()
        }
    }

    /// The peak of a system that manages one rate briefly and another for long.
    async fn peak(briefly: f64, for_long: f64) -> Option<f64> {
        let attempt = |rate: f64, length| async move {
            tokio::time::sleep(length).await;
            Ok((rate <= if length == HOLD { for_long } else { briefly }).then_some(rate))
        };
        find(500.0, HOLD, 5 * HOLD, attempt).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_rate_that_was_held_counts() {
        assert!(matches!(peak(7_300.0, 7_300.0).await, Some(6_500.0..=7_300.0)));
        assert!(matches!(peak(7_300.0, 5_000.0).await, Some(3_500.0..=5_000.0)));
        assert!(matches!(peak(200.0, 200.0).await, Some(150.0..=200.0)));
        assert_eq!(peak(7_300.0, 0.0).await, None);
    }
}
