//! Finds the highest rate that the system can sustain.
//!
//! A *trial* is a short run at one rate, and a *hold* is a full-length run. Trials move away from a first
//! guess until one rate has passed and another has failed, and then narrow that interval. A trial is too
//! short to include every merge and checkpoint, so a rate counts only after a hold has passed.
//!
//! A failing hold ends early, while a passing hold takes its full time. So holds start at the limit that
//! the trials found and go down in small steps, which grow only if many are needed.
//!
//! Writes leave dead versions behind, so trials above the sustainable rate would spoil the holds that
//! follow. If there is a target rate, it is therefore held first, and only holds are used to climb from
//! there.

use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;

const TRIALS_PER_HOLD: u32 = 20;
const FIRST_STRIDE: f64 = 1.15;
const LONGEST_STRIDE: f64 = 2.0;
/// Trials end when the rates that passed and broke are as close as this.
const CLOSE_ENOUGH: f64 = 1.08;
/// What each hold that breaks does to the rate. After the last, there is no peak.
const STEPS_DOWN: [f64; 9] = [0.95, 0.95, 0.93, 0.93, 0.93, 0.9, 0.9, 0.8, 0.6];
const LOWEST_RATE: f64 = 10.0;

/// The outcome of running at one rate for a time.
pub trait TrialResult {
    /// Whether it lasted its time, within its limits.
    fn passed(&self) -> bool;
}

/// The rate to try first.
#[derive(Clone, Copy)]
pub enum StartingRate {
    Guess(f64),
    /// No trial goes higher.
    Target(f64),
}

/// The highest hold that passed, or the last that broke if none did. A higher hold is tried after
/// one that passed only if none has broken, and if it would end within `allowance`.
pub async fn find<A: TrialResult, F: Future<Output = Result<A>>>(
    start: StartingRate,
    hold: Duration,
    allowance: Duration,
    attempt: impl Fn(f64, Duration) -> F,
) -> Result<A> {
    let deadline = Instant::now() + allowance;
    let trial = async |rate| anyhow::Ok(attempt(rate, hold / TRIALS_PER_HOLD).await?.passed());
    let mut rate = find_edge(start, trial).await?;

    let mut held = attempt(rate, hold).await?;
    while held.passed() && Instant::now() + hold <= deadline {
        rate *= CLOSE_ENOUGH;
        let higher = attempt(rate, hold).await?;
        if !higher.passed() {
            break;
        }
        held = higher;
    }
    for step in STEPS_DOWN {
        if held.passed() || rate * step < LOWEST_RATE {
            break;
        }
        rate *= step;
        held = attempt(rate, hold).await?;
    }
    Ok(held)
}

/// The highest rate at which a trial passed, or the lowest rate of all if none did.
async fn find_edge(start: StartingRate, trial: impl AsyncFn(f64) -> Result<bool>) -> Result<f64> {
    let (StartingRate::Guess(first_rate) | StartingRate::Target(first_rate)) = start;
    let (mut good, mut bad): (Option<f64>, Option<f64>) = (None, None);
    let mut rate = first_rate;
    let mut stride = FIRST_STRIDE;
    loop {
        // One stall is enough to break a trial, and must not end the climb.
        let passed = trial(rate).await? || (bad.is_none() && trial(rate).await?);
        *(if passed { &mut good } else { &mut bad }) = Some(rate);
        rate = match (good, bad) {
            (Some(good), Some(bad)) if bad / good <= CLOSE_ENOUGH => return Ok(good),
            (Some(good), Some(bad)) => (good * bad).sqrt(),
            (Some(good), None) if matches!(start, StartingRate::Target(_)) => return Ok(good),
            (Some(good), None) => good * stride,
            (None, _) if rate <= LOWEST_RATE => return Ok(LOWEST_RATE),
            (None, _) => (rate / stride).max(LOWEST_RATE),
        };
        stride = (stride * stride).min(LONGEST_STRIDE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLD: Duration = Duration::from_secs(60);

    impl TrialResult for Option<f64> {
        fn passed(&self) -> bool {
            self.is_some()
        }
    }

    /// The peak of a system that manages one rate briefly and another for long.
    async fn peak(briefly: f64, for_long: f64) -> Option<f64> {
        peak_from(StartingRate::Guess(500.0), briefly, for_long).await
    }

    async fn peak_from(start: StartingRate, briefly: f64, for_long: f64) -> Option<f64> {
        let attempt = |rate: f64, length| async move {
            tokio::time::sleep(length).await;
            Ok((rate <= if length == HOLD { for_long } else { briefly }).then_some(rate))
        };
        find(start, HOLD, 5 * HOLD, attempt).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_rate_that_was_held_counts_and_it_is_near_the_highest() {
        assert!(matches!(peak(7_300.0, 7_300.0).await, Some(6_750.0..=7_300.0)));
        assert!(matches!(peak(7_300.0, 5_000.0).await, Some(4_500.0..=5_000.0)));
        assert!(matches!(peak(200.0, 200.0).await, Some(185.0..=200.0)));
        assert_eq!(peak(7_300.0, 0.0).await, None);
        assert_eq!(peak(0.0, 0.0).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_target_is_left_in_either_direction() {
        let from_target =
            |briefly, for_long| peak_from(StartingRate::Target(6_000.0), briefly, for_long);
        assert_eq!(from_target(90_000.0, 6_100.0).await, Some(6_000.0));
        assert!(matches!(from_target(7_300.0, 7_300.0).await, Some(6_750.0..=7_300.0)));
        assert!(matches!(from_target(200.0, 200.0).await, Some(185.0..=200.0)));
    }

    #[tokio::test(start_paused = true)]
    async fn holds_make_up_for_unlucky_trials() {
        assert!(matches!(peak(6_500.0, 7_300.0).await, Some(6_750.0..=7_300.0)));
    }
}
