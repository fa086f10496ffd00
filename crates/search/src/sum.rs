//! Sums that are exact, and so the same in any order.
//!
//! Every finite double is a whole number of 2^−1074, so doubles can be added as integers and
//! rounded once, at the end. While values go by, the sum is a row of wide limbs, each standing for
//! 32 bits: a value touches one limb, which has room for the carries of 2^42 others. Only a finished
//! sum becomes a big integer, to be shipped and added to those of other shares.

use num_bigint::{BigInt, Sign};
use serde::{Deserialize, Serialize};

use crate::label::number_of_double;

const LIMB_BITS: usize = 32;
const FRACTION_BITS: u32 = 52;
/// The smallest double is 2 to the minus this.
pub(crate) const DOUBLE_SHIFT: u64 = 1074;

/// The limbs after those of finite numbers count the −∞s, the +∞s and the NaNs.
const FINITE_LIMBS: usize = 64;

/// A sum in progress for each of many buckets, of integers or else of doubles.
///
/// It is indexed by limb and then by bucket, and both grow as needed. Real values use only a few limbs.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sums(Vec<Vec<i128>>);

impl Sums {
    /// Where integers of 64 bits are added, for the first `buckets` buckets.
    pub fn integers(&mut self, buckets: usize) -> &mut [i128] {
        self.limb(0, buckets)
    }

    /// Adds any integer if `sign` is 1, and takes it away if that is −1.
    #[inline]
    pub fn add_wide_integer(&mut self, bucket: usize, integer: i128, sign: i64) {
        self.add(0, bucket, i128::from(integer as u64), sign);
        self.add(64 / LIMB_BITS, bucket, integer >> 64, sign);
    }

    /// The same for a double, in units of 2^−1074.
    #[inline]
    pub fn add_double(&mut self, bucket: usize, double: f64, sign: i64) {
        if !double.is_finite() {
            let kind = if double.is_nan() { 2 } else { usize::from(double > 0.0) };
            return self.add(FINITE_LIMBS + kind, bucket, 1, sign);
        }
        let exponent = (double.abs().to_bits() >> FRACTION_BITS) as usize;
        let fraction = double.to_bits() & ((1 << FRACTION_BITS) - 1);
        let significand = (fraction | u64::from(exponent > 0) << FRACTION_BITS) as i64;
        let signed = if double < 0.0 { -significand } else { significand };
        let shift = exponent.saturating_sub(1);
        let units = i128::from(signed * sign) * i128::from(1i64 << (shift % LIMB_BITS));
        self.add(shift / LIMB_BITS, bucket, units, 1);
    }

    #[inline]
    fn add(&mut self, limb: usize, bucket: usize, units: i128, sign: i64) {
        let units = units * i128::from(sign);
        match self.0.get_mut(limb).and_then(|sums| sums.get_mut(bucket)) {
            Some(sum) => *sum += units,
            None => self.limb(limb, bucket + 1)[bucket] += units,
        }
    }

    fn limb(&mut self, limb: usize, buckets: usize) -> &mut [i128] {
        self.0.resize(self.0.len().max(limb + 1), Vec::new());
        let sums = &mut self.0[limb];
        sums.resize(sums.len().max(buckets), 0);
        sums
    }

    fn get(&self, limb: usize, bucket: usize) -> i128 {
        self.0.get(limb).and_then(|sums| sums.get(bucket)).copied().unwrap_or(0)
    }

    /// The sum of a bucket's finite numbers.
    pub fn total(&self, bucket: usize) -> BigInt {
        let limbs = (1..self.0.len().min(FINITE_LIMBS)).map(|limb| (limb, self.get(limb, bucket)));
        let limbs = limbs.filter(|&(_, units)| units != 0);
        limbs.fold(self.get(0, bucket).into(), |sum: BigInt, (limb, units)| {
            sum + (BigInt::from(units) << (limb * LIMB_BITS))
        })
    }

    /// A bucket's sum of integers, if no wide one has been added to any.
    #[inline]
    pub fn narrow_total(&self, bucket: usize) -> Option<i128> {
        (self.0.len() <= 1).then(|| self.get(0, bucket))
    }

    /// The least and the greatest of a bucket's doubles that are not finite, as a column's numbers.
    pub fn non_finite_extremes(&self, bucket: usize) -> Option<(i128, i128)> {
        let kinds = [f64::NEG_INFINITY, f64::INFINITY, f64::NAN]
            .into_iter()
            .zip(FINITE_LIMBS..FINITE_LIMBS + 3);
        let present = kinds.filter(|&(_, limb)| self.get(limb, bucket) > 0);
        let mut numbers = present.map(|(double, _)| number_of_double(double));
        let least = numbers.next()?;
        Some((least, numbers.next_back().unwrap_or(least)))
    }

    /// The sums of some buckets, which are in ascending order.
    pub fn selected(&self, buckets: &[u32]) -> Sums {
        let select = |sums: &Vec<i128>| {
            buckets.iter().map_while(|&bucket| sums.get(bucket as usize).copied()).collect()
        };
        Sums(self.0.iter().map(select).collect())
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(|sums| size_of_val(&sums[..])).sum()
    }
}

/// The double nearest to `units / 2^shift`, with ties to even. `shift` is at most [`DOUBLE_SHIFT`].
pub(crate) fn nearest_double(units: &BigInt, shift: u64) -> f64 {
    // The top 64 bits round as the whole would, if the last of them tells whether any are below.
    let dropped = units.bits().saturating_sub(64);
    let top = (units.magnitude() >> dropped).iter_u64_digits().next().unwrap_or(0);
    let inexact = units.trailing_zeros().is_some_and(|zeros| zeros < dropped);
    let magnitude = (top | u64::from(inexact)) as f64 * power_of_two(dropped as i64 - shift as i64);
    if units.sign() == Sign::Minus { -magnitude } else { magnitude }
}

fn power_of_two(exponent: i64) -> f64 {
    match exponent {
        1024.. => f64::INFINITY,
        -1022.. => f64::from_bits(((exponent + 1023) as u64) << FRACTION_BITS),
        _ => f64::from_bits(1 << (exponent + DOUBLE_SHIFT as i64)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::num::f64::{NEGATIVE, NORMAL, POSITIVE, SUBNORMAL};
    use proptest::prelude::*;

    use super::*;

    fn sum_of(doubles: &[f64]) -> f64 {
        let mut sum = Sums::default();
        doubles.iter().for_each(|&double| sum.add_double(1, double, 1));
        nearest_double(&sum.total(1), DOUBLE_SHIFT)
    }

    #[test]
    fn doubles_are_rounded_once() {
        let half = f64::EPSILON / 2.0;
        assert_eq!(sum_of(&[1e100, 1.0, -1e100]), 1.0);
        assert_eq!(sum_of(&[0.1; 10]), 1.0);
        assert_eq!(sum_of(&[1.0, half]), 1.0);
        assert_eq!(sum_of(&[1.0, half, 5e-324]), 1.0 + f64::EPSILON);
        assert_eq!(sum_of(&[f64::MAX, f64::MAX, f64::MIN]), f64::MAX);
        assert_eq!(sum_of(&[f64::MIN, f64::MIN]), f64::NEG_INFINITY);
    }

    proptest! {
        #[test]
        fn two_doubles_add_as_the_processor_adds_them(
            a in POSITIVE | NEGATIVE | NORMAL | SUBNORMAL,
            ratio in -1e3..1e3f64,
        ) {
            let b = (a * ratio).clamp(f64::MIN, f64::MAX);
            prop_assert_eq!(sum_of(&[a, b]), a + b);
        }

        #[test]
        fn integers_outgrow_128_bits(integers: Vec<i128>) {
            let mut sum = Sums::default();
            for &integer in &integers {
                sum.add_wide_integer(1, integer, 1);
                prop_assert_eq!(nearest_double(&integer.into(), 0), integer as f64);
            }
            prop_assert_eq!(sum.total(1), integers.into_iter().map(BigInt::from).sum::<BigInt>());
        }
    }
}
