//! Sums that are exact, and so the same in any order.
//!
//! Every finite double is a whole number of 2^−1074, so doubles can be added as integers and
//! rounded once, at the end. While values go by, the sum is a row of wide limbs, each standing for
//! 32 bits: a value touches one limb, which has room for the carries of 2^42 others. Only a finished
//! sum becomes a big integer, to be shipped and added to those of other shares.

use std::ops::Range;

use num_bigint::{BigInt, Sign};
use serde::{Deserialize, Serialize};
use snapdex_segment::{number_to_double, vectorised};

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
        let (significand, shift) = parts_of(double);
        let shift = shift as usize;
        let signed = if double < 0.0 { -(significand as i64) } else { significand as i64 };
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

    /// One limb of the first `buckets` buckets. Integers of 64 bits are added to limb 0.
    pub fn limb(&mut self, limb: usize, buckets: usize) -> &mut [i128] {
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

/// A double's magnitude is `significand × 2^shift` units.
#[inline(always)]
fn parts_of(double: f64) -> (u64, u64) {
    let exponent = double.abs().to_bits() >> FRACTION_BITS;
    let fraction = double.to_bits() & ((1 << FRACTION_BITS) - 1);
    (fraction | u64::from(exponent > 0) << FRACTION_BITS, exponent.saturating_sub(1))
}

/// The limbs that hold all of some doubles, given as a column's numbers, if those are finite and few
/// limbs do. The last takes up to 63 bits of each.
pub(crate) fn limbs_of(numbers: &[i64]) -> Option<Range<usize>> {
    const MAX_LIMBS: usize = 4;
    /// The shift of the infinities and NaN.
    const NOT_FINITE: u64 = 2046;
    let (least, most) = vectorised(
        #[inline(always)]
        || {
            numbers.iter().fold((u64::MAX, 0), |(least, most), &number| {
                let (significand, shift) = parts_of(number_to_double(number));
                (least.min(if significand == 0 { u64::MAX } else { shift }), most.max(shift))
            })
        },
    );
    let first = least.min(most) as usize / LIMB_BITS;
    let top_bit = most as usize + FRACTION_BITS as usize;
    let last = top_bit.saturating_sub(62).div_ceil(LIMB_BITS).max(first);
    (most < NOT_FINITE && last < FINITE_LIMBS && last - first < MAX_LIMBS)
        .then_some(first..last + 1)
}

/// Replaces `digits` with what each double has in one of those limbs.
pub(crate) fn digits_of(numbers: &[i64], limb: usize, is_last: bool, digits: &mut Vec<i64>) {
    let start = (limb * LIMB_BITS) as u64;
    let mask = if is_last { u64::MAX } else { (1 << LIMB_BITS) - 1 };
    digits.resize(numbers.len(), 0);
    vectorised(
        #[inline(always)]
        || {
            for (digit, &number) in digits.iter_mut().zip(numbers) {
                let (significand, shift) = parts_of(number_to_double(number));
                // Shifting by 63 already leaves nothing of a significand within the mask.
                let raised = significand << shift.saturating_sub(start).min(63);
                let bits = (raised >> start.saturating_sub(shift).min(63) & mask) as i64;
                *digit = if number < 0 { -bits } else { bits };
            }
        },
    );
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
        fn digits_add_up_to_their_doubles(
            scale in POSITIVE | NORMAL | SUBNORMAL,
            ratios in prop::collection::vec((-1.0..1.0f64, 0..70i32), 1..9),
        ) {
            let doubles = ratios.iter().map(|&(ratio, shift)| scale * ratio / 2f64.powi(shift));
            let numbers: Vec<_> = doubles.clone().map(|it| number_of_double(it) as i64).collect();
            let Some(limbs) = limbs_of(&numbers) else { return Ok(()) };
            let mut plain = Sums::default();
            doubles.for_each(|double| plain.add_double(0, double, 1));
            let mut sum = Sums::default();
            let mut digits = Vec::new();
            for limb in limbs.clone() {
                digits_of(&numbers, limb, limb + 1 == limbs.end, &mut digits);
                sum.limb(limb, 1)[0] += digits.iter().map(|&it| i128::from(it)).sum::<i128>();
            }
            prop_assert_eq!(sum.total(0), plain.total(0));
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
