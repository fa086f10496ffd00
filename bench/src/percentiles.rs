//! Stores every measurement, so that percentiles are exact.

use std::time::Duration;

/// Measurements of one thing, in rising order.
#[derive(Clone, Debug, Default)]
pub struct SortedMeasurements(Vec<f64>);

impl SortedMeasurements {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = f64> {
        self.0.iter().copied()
    }

    pub fn sum(&self) -> f64 {
        self.0.iter().sum()
    }

    pub fn mean(&self) -> f64 {
        self.sum() / self.len().max(1) as f64
    }

    /// The least measurement that `percent` of them do not exceed, or 0 if there are none.
    pub fn percentile(&self, percent: usize) -> f64 {
        let rank = (self.len() * percent).div_ceil(100);
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
    }
}

impl FromIterator<f64> for SortedMeasurements {
    fn from_iter<T: IntoIterator<Item = f64>>(measurements: T) -> Self {
        let mut measurements = Vec::from_iter(measurements);
        measurements.sort_unstable_by(f64::total_cmp);
        SortedMeasurements(measurements)
    }
}

/// A duration in milliseconds.
pub fn millis(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_is_one_of_the_measurements() {
        let up_to = |count: u32| (1..=count).rev().map(f64::from).collect::<SortedMeasurements>();
        assert_eq!(up_to(200).percentile(99), 198.0);
        assert_eq!(up_to(99).percentile(99), 99.0);
        assert_eq!(up_to(5).percentile(50), 3.0);
        assert_eq!(up_to(0).percentile(99), 0.0);
    }
}
