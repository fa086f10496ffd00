//! The ratio of two builds' costs, and how far it can be trusted.
//!
//! The estimate is a ratio of sums, so a rare but costly event such as a merge counts in full. Neighbouring
//! rounds are not independent, so the interval comes from the method of batch means: the rounds are cut into
//! a few long blocks, and the delta method is applied to the blocks' sums.

/// A part of a case has at least this many rounds, however short it is.
pub const BLOCKS: usize = 10;
/// The 97.5th percentile of Student's t with `BLOCKS - 1` degrees of freedom.
const T_QUANTILE: f64 = 2.262;

/// What the same work cost each build, round by round.
#[derive(Default)]
pub struct PairedSamples {
    rounds: Vec<[f64; 2]>,
    units: f64,
}

impl PairedSamples {
    /// Adds a round in which each build did `units` of work, such as searches.
    pub fn push(&mut self, costs: [f64; 2], units: usize) {
        self.rounds.push(costs);
        self.units += units as f64;
    }

    pub fn rounds(&self) -> usize {
        self.rounds.len()
    }

    /// Each build's cost per unit.
    pub fn means(&self) -> [f64; 2] {
        sums(&self.rounds).map(|sum| sum / self.units)
    }

    /// The new build's cost over the old one's, and half the width of its 95% confidence interval.
    pub fn ratio(&self) -> (f64, f64) {
        assert!(self.rounds() >= BLOCKS);
        let [old, new] = sums(&self.rounds);
        let ratio = new / old;
        let start = |block: usize| block * self.rounds() / BLOCKS;
        let blocks = (0..BLOCKS).map(|block| sums(&self.rounds[start(block)..start(block + 1)]));
        let squares: f64 = blocks.map(|[old, new]| (new - ratio * old).powi(2)).sum();
        let standard_error = (squares * BLOCKS as f64 / (BLOCKS - 1) as f64).sqrt() / old.abs();
        (ratio, T_QUANTILE * standard_error)
    }
}

fn sums(rounds: &[[f64; 2]]) -> [f64; 2] {
    [0, 1].map(|build| rounds.iter().map(|costs| costs[build]).sum())
}

#[cfg(test)]
mod tests {
    use snapdex_larkspur::Random;

    use super::*;

    #[test]
    fn the_interval_holds_the_true_ratio_19_times_in_20_on_a_machine_that_drifts() {
        let random = &mut Random::new(1);
        let mut covered = 0;
        for _ in 0..2_000 {
            let mut samples = PairedSamples::default();
            for round in 0..205 {
                let slowness = 2.0 + (f64::from(round) / 20.0).sin();
                let costs =
                    [1.0, 1.05].map(|cost| cost * slowness * (0.9 + random.fraction() / 5.0));
                samples.push(costs, 1);
            }
            let (ratio, margin) = samples.ratio();
            assert!(margin < 0.04, "{margin}");
            covered += u32::from((ratio - 1.05).abs() <= margin);
        }
        assert!((1_860..1_950).contains(&covered), "{covered}");
    }
}
