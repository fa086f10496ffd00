//! What happened in each second of a step, in a form that several drivers can add up.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A latency is rounded up to this many leading bits, and so by less than one part in 64.
const KEPT_BITS: u32 = 7;
const TICK_MILLIS: u32 = 10;
const TICKS_PER_SECOND: u32 = 1000 / TICK_MILLIS;

/// How many requests took each number of microseconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

/// The requests that were due in one second.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PerSecondStats {
    pub searches: Histogram,
    pub commits: Histogram,
    /// How long after they were due the driver got round to them.
    pub lateness: Histogram,
    pub failed_searches: u64,
    pub failed_writes: u64,
    /// A bit for each tick of this second in which some commit was acknowledged.
    commit_ticks: u128,
}

/// The seconds of a step, from its start.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Timeline(pub Vec<PerSecondStats>);

impl Histogram {
    pub fn count(&mut self, latency: Duration) {
        let micros = latency.as_micros() as u64;
        let dropped_bits = (u64::BITS - micros.leading_zeros()).saturating_sub(KEPT_BITS);
        *self.0.entry(micros.next_multiple_of(1 << dropped_bits)).or_default() += 1;
    }

    pub fn len(&self) -> u64 {
        self.0.values().sum()
    }

    /// The least latency that so many in a thousand do not exceed, or 0 if there are none.
    pub fn millis(&self, per_mille: u64) -> f64 {
        let mut left = (self.len() * per_mille).div_ceil(1000);
        let found = self.0.iter().find(|&(_, &count)| {
            left = left.saturating_sub(count);
            left == 0
        });
        found.map_or(0.0, |(&micros, _)| micros as f64 / 1000.0)
    }

    fn add(&mut self, other: &Histogram) {
        other.0.iter().for_each(|(&micros, count)| *self.0.entry(micros).or_default() += count);
    }
}

impl PerSecondStats {
    /// All of these seconds as one.
    pub fn sum<'a>(seconds: impl IntoIterator<Item = &'a PerSecondStats>) -> PerSecondStats {
        let mut sum = PerSecondStats::default();
        seconds.into_iter().for_each(|second| sum.add(second));
        sum
    }

    /// The longest time in these seconds in which no commit was acknowledged.
    pub fn commit_pause_millis<'a>(seconds: impl IntoIterator<Item = &'a PerSecondStats>) -> u32 {
        let mut pause = 0;
        let mut longest = 0;
        for second in seconds {
            for tick in 0..TICKS_PER_SECOND {
                pause = if second.commit_ticks >> tick & 1 == 0 { pause + TICK_MILLIS } else { 0 };
                longest = longest.max(pause);
            }
        }
        longest
    }

    fn add(&mut self, other: &PerSecondStats) {
        self.searches.add(&other.searches);
        self.commits.add(&other.commits);
        self.lateness.add(&other.lateness);
        self.failed_searches += other.failed_searches;
        self.failed_writes += other.failed_writes;
        self.commit_ticks |= other.commit_ticks;
    }
}

impl Timeline {
    /// The second in which `time` falls.
    pub fn at(&mut self, time: Duration) -> &mut PerSecondStats {
        let place = time.as_secs() as usize;
        self.0.resize_with(self.0.len().max(place + 1), PerSecondStats::default);
        &mut self.0[place]
    }

    pub fn count_commit(&mut self, due: Duration, took: Duration) {
        self.at(due).commits.count(took);
        self.at(due + took).commit_ticks |= 1 << ((due + took).subsec_millis() / TICK_MILLIS);
    }

    /// Adds what another driver saw of the same step.
    pub fn add(&mut self, other: &Timeline) {
        self.0.resize_with(self.0.len().max(other.0.len()), PerSecondStats::default);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| ours.add(theirs));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_of_all_requests_and_a_pause_is_one_for_every_driver() {
        let millis = Duration::from_millis;
        let [mut first, mut second] = [Timeline::default(), Timeline::default()];
        (0..990).for_each(|_| first.count_commit(millis(0), millis(1)));
        (0..10).for_each(|_| second.count_commit(millis(1000), millis(500)));
        first.add(&second);
        let all = PerSecondStats::sum(&first.0).commits;
        assert!(matches!([990, 999].map(|at| all.millis(at)), [1.0..1.02, 500.0..508.0]));
        assert_eq!(PerSecondStats::commit_pause_millis(&first.0), 1490);
    }
}
