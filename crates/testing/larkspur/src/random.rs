//! Random numbers that stay the same from one release to the next, so that a seed reproduces a run.

use std::ops::RangeInclusive;

/// A small, fast generator (SplitMix64) that costs nothing to start.
#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    /// The sequence for `seed`.
    pub fn new(seed: u64) -> Self {
        Random(mix(seed))
    }

    /// An independent sequence for each `number`. This one does not advance.
    pub fn fork(&self, number: u64) -> Self {
        Random(mix(self.0 ^ mix(number)))
    }

    /// 64 random bits.
    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    /// A number from 0 up to, but not including, `bound`.
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    /// A number in `range`.
    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.below(range.end() - range.start() + 1)
    }

    /// A number from 0 up to, but not including, 1.
    pub fn fraction(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// True `percent` times in a hundred.
    pub fn percent(&mut self, percent: u64) -> bool {
        self.below(100) < percent
    }
}

fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// The Zipf-Mandelbrot distribution `Z(n, q)`: a rank `r` below `n`, with probability proportional
/// to `1 / (r + q)`.
///
/// It uses rejection-inversion sampling (Hörmann and Derflinger, 1996), which needs no table. A
/// point is drawn under the curve `1 / x` and rounded. The curve is convex, so each rank gets
/// slightly too much probability, and the excess is rejected and drawn again.
#[derive(Clone, Copy, Debug)]
pub struct Zipf {
    ranks: u64,
    start: f64,
    area: f64,
}

impl Zipf {
    /// The distribution over `ranks` ranks, with `offset` as `q`. Both count as at least 1.
    pub fn new(ranks: u64, offset: u64) -> Self {
        let ranks = ranks.max(1);
        let start = offset.max(1) as f64 - 0.5;
        Zipf { ranks, start, area: (ranks as f64 / start).ln_1p() }
    }

    /// One rank.
    pub fn draw(&self, random: &mut Random) -> u64 {
        loop {
            let point = self.start * (self.area * random.fraction()).exp();
            let rank = ((point - self.start) as u64).min(self.ranks - 1);
            let middle = rank as f64 + self.start + 0.5;
            let uniform = random.fraction();
            // The excess is less than 1 / (11 × middle²), so this cheap test accepts nearly every
            // draw.
            if uniform * middle * middle * 11.0 > 1.0
                || (1.0 - uniform) * middle * (1.0 / (middle - 0.5)).ln_1p() <= 1.0
            {
                return rank;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_come_as_often_as_the_formula_says() {
        const DRAWS: u32 = 1_000_000;
        for (ranks, offset) in [(1, 1), (5, 1), (200, 2), (300, 100)] {
            let zipf = Zipf::new(ranks, offset);
            let mut random = Random::new(ranks);
            let mut counts = vec![0.0; ranks as usize];
            (0..DRAWS).for_each(|_| counts[zipf.draw(&mut random) as usize] += 1.0);

            let weight = |rank: u64| 1.0 / (rank + offset) as f64;
            let total: f64 = (0..ranks).map(weight).sum();
            for (rank, count) in (0..).zip(counts) {
                let expected = f64::from(DRAWS) * weight(rank) / total;
                let deviations = (count - expected).abs() / expected.sqrt();
                assert!(deviations < 5.0, "Z({ranks}, {offset}) gave {rank} {count} times");
            }
        }
    }
}
