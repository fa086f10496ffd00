//! Exact sums, which therefore do not depend on the order of the rows. This is a superaccumulator
//! (Kulisch; Neal, "Fast exact summation using small and large superaccumulators", 2015).
//!
//! Every finite double is a whole multiple of 2^−1074, so doubles can be added as integers and
//! rounded once, at the end. During collection a sum is an array of wide limbs, each worth 2^16
//! times the previous one. A value is shifted by fewer than 32 bits and added to one limb, which
//! leaves room for the carries of 2^42 other values. Only a finished sum becomes a big integer,
//! which is sent to the root and added to those of other leaves.

use num_bigint::{BigInt, Sign};
use serde::{Deserialize, Serialize};
use snapdex_schema::Value;
use snapdex_segment::{number_to_double, vectorised};

use crate::ordered_key::number_of_double;

const LIMB_BITS: usize = 16;
/// A limb takes the doubles of this many exponents, and a low digit has this many bits.
pub(crate) const DIGIT_BITS: usize = 32;
const FRACTION_BITS: u32 = 52;
/// The smallest double is 2 to the minus this.
pub(crate) const DOUBLE_SHIFT: u64 = 1074;

/// The limbs after those of finite numbers count the −∞s, the +∞s, the NaNs, and the NaNs of decimals.
const FINITE_LIMBS: usize = 272;

/// A sum in progress for each of many buckets, of integers or else of doubles.
///
/// Only the limbs in use are stored, each with its index and one value per bucket. Real data uses
/// few limbs.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ExactSums(Vec<(usize, Vec<i128>)>);

impl ExactSums {
    /// Adds any integer if `sign` is 1, and takes it away if that is −1.
    #[inline]
    pub fn add_wide_integer(&mut self, bucket: usize, integer: i128, sign: i64) {
        if integer == Value::DECIMAL_NAN {
            return self.add(FINITE_LIMBS + 3, bucket, 1, sign);
        }
        self.add(0, bucket, i128::from(integer as u64), sign);
        self.add(64 / LIMB_BITS, bucket, integer >> 64, sign);
    }

    /// Adds or subtracts a double, in units of 2^−1074.
    #[inline]
    pub fn add_double(&mut self, bucket: usize, double: f64, sign: i64) {
        if !double.is_finite() {
            let kind = if double.is_nan() { 2 } else { usize::from(double > 0.0) };
            return self.add(FINITE_LIMBS + kind, bucket, 1, sign);
        }
        let (significand, shift) = parts_of(double);
        let shift = shift as usize;
        let signed = if double < 0.0 { -(significand as i64) } else { significand as i64 };
        let units = i128::from(signed * sign) * i128::from(1i64 << (shift % DIGIT_BITS));
        self.add((shift - shift % DIGIT_BITS) / LIMB_BITS, bucket, units, 1);
    }

    /// Adds or subtracts the square of any integer.
    pub fn add_square_of_integer(&mut self, bucket: usize, integer: i128, sign: i64) {
        let low = u128::from(integer.unsigned_abs() as u64);
        let high = integer.unsigned_abs() >> 64;
        self.add_shifted(bucket, low * low, 0, sign);
        if high > 0 {
            self.add_shifted(bucket, low * high, 65, sign);
            self.add_shifted(bucket, high * high, 128, sign);
        }
    }

    /// Adds or subtracts the square of a double, in units of 2^−2148. What it adds for one that is not
    /// finite has no meaning.
    #[inline]
    pub fn add_square_of_double(&mut self, bucket: usize, double: f64, sign: i64) {
        let (significand, shift) = parts_of(double);
        self.add_shifted(bucket, u128::from(significand).pow(2), 2 * shift as usize, sign);
    }

    /// Adds or subtracts `magnitude × 2^shift`.
    #[inline]
    fn add_shifted(&mut self, bucket: usize, magnitude: u128, shift: usize, sign: i64) {
        let limb = (shift - shift % DIGIT_BITS) / LIMB_BITS;
        let shifted = |half: u128| i128::from(half as u64) << (shift % DIGIT_BITS);
        self.add(limb, bucket, shifted(magnitude) & i128::from(u64::MAX), sign);
        self.add(
            limb + 64 / LIMB_BITS,
            bucket,
            shifted(magnitude >> 64) + (shifted(magnitude) >> 64),
            sign,
        );
    }

    #[inline]
    fn add(&mut self, limb: usize, bucket: usize, units: i128, sign: i64) {
        self.limb(limb, bucket + 1)[bucket] += units * i128::from(sign);
    }

    /// One limb of the first `buckets` buckets. Integers of 64 bits are added to limb 0.
    #[inline]
    pub fn limb(&mut self, limb: usize, buckets: usize) -> &mut [i128] {
        let place = self.0.iter().position(|it| it.0 == limb).unwrap_or_else(|| {
            self.0.push((limb, Vec::new()));
            self.0.len() - 1
        });
        let sums = &mut self.0[place].1;
        sums.resize(sums.len().max(buckets), 0);
        sums
    }

    /// The non-zero limbs of a bucket, each with its index.
    fn limbs(&self, bucket: usize) -> impl Iterator<Item = (usize, i128)> {
        let limbs = self.0.iter().filter_map(move |(limb, sums)| Some((*limb, *sums.get(bucket)?)));
        limbs.filter(|&(_, units)| units != 0)
    }

    /// The sum of a bucket's finite numbers.
    pub fn total(&self, bucket: usize) -> BigInt {
        let finite = self.limbs(bucket).filter(|&(limb, _)| limb < FINITE_LIMBS);
        let terms = finite.map(|(limb, units)| BigInt::from(units) << (limb * LIMB_BITS));
        terms.reduce(|sum, term| sum + term).unwrap_or_default()
    }

    /// A bucket's sum of integers, if no wide one has been added to any.
    #[inline]
    pub fn narrow_total(&self, bucket: usize) -> Option<i128> {
        match &self.0[..] {
            [] => Some(0),
            [(0, sums)] => Some(sums.get(bucket).copied().unwrap_or(0)),
            _ => None,
        }
    }

    /// The least and the greatest of a bucket's numbers that are not finite, as a column's numbers.
    pub fn non_finite_extremes(&self, bucket: usize) -> Option<(i128, i128)> {
        let kinds = [f64::NEG_INFINITY, f64::INFINITY, f64::NAN].map(number_of_double);
        let kinds = [kinds[0], kinds[1], kinds[2], Value::DECIMAL_NAN]
            .into_iter()
            .zip(FINITE_LIMBS..FINITE_LIMBS + 4);
        let present = kinds.filter(|&(_, limb)| self.limbs(bucket).any(|it| it.0 == limb));
        let mut numbers = present.map(|(number, _)| number);
        let least = numbers.next()?;
        Some((least, numbers.next_back().unwrap_or(least)))
    }

    /// The sums of some buckets, which are in ascending order.
    pub fn selected(&self, buckets: &[u32]) -> ExactSums {
        let select = |(limb, sums): &(usize, Vec<i128>)| {
            (
                *limb,
                buckets.iter().map_while(|&bucket| sums.get(bucket as usize).copied()).collect(),
            )
        };
        ExactSums(self.0.iter().map(select).collect())
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(|(_, sums)| size_of_val(&sums[..])).sum()
    }
}

/// A double's magnitude is `significand × 2^shift` units.
#[inline(always)]
fn parts_of(double: f64) -> (u64, u64) {
    let exponent = double.abs().to_bits() >> FRACTION_BITS;
    let fraction = double.to_bits() & ((1 << FRACTION_BITS) - 1);
    (fraction | u64::from(exponent > 0) << FRACTION_BITS, exponent.saturating_sub(1))
}

/// The limbs that some doubles, given as a column's numbers, are added to. It is `None` if a double
/// is not finite, or if many limbs are needed. Doubles whose exponents differ by at most 16 need
/// only one.
pub(crate) fn limbs_of(numbers: &[i64]) -> Option<impl Iterator<Item = usize> + use<>> {
    const MAX_LIMBS: usize = 3;
    /// The shift of the infinities and NaN.
    const NOT_FINITE: u64 = 2046;
    let (least, most) = vectorised(
        #[inline(always)]
        || {
            let mut least = u64::MAX;
            let mut most = 0;
            for &number in numbers {
                // These are the bits of the double's magnitude. A zero wraps round, and is left
                // out.
                let magnitude = (number ^ number >> 63) as u64;
                least = least.min(magnitude.wrapping_sub(1));
                most = most.max(magnitude);
            }
            (least.saturating_add(1), most)
        },
    );
    let [least, most] = [least, most].map(|bits| parts_of(f64::from_bits(bits)).1);
    let limbs = least.min(most) as usize / LIMB_BITS..most as usize / LIMB_BITS + 1;
    let limbs = limbs.step_by(DIGIT_BITS / LIMB_BITS);
    (most < NOT_FINITE && limbs.len() <= MAX_LIMBS).then_some(limbs)
}

/// Numbers split into two digits each, so that [`SplitSumDigits::MAX_ROWS`] digits can be added
/// within 64 bits. A number is `low + high × 2^32`.
#[derive(Default)]
pub(crate) struct SplitSumDigits {
    pub low: Vec<i64>,
    pub high: Vec<i64>,
}

impl SplitSumDigits {
    pub const MAX_ROWS: usize = 1024;
    /// The largest magnitude of a digit.
    pub const MAX: u64 = 1 << 52;

    /// Cuts integers, and multiplies them by a `sign` of 1 or −1.
    pub fn cut_integers(&mut self, integers: &[i64], sign: i64) {
        self.cut(
            integers,
            #[inline(always)]
            move |integer| (i64::from(integer as u32) * sign, (integer >> DIGIT_BITS) * sign),
        );
    }

    /// Splits the doubles that belong to one of [their limbs](limbs_of). The other doubles get zero
    /// digits.
    pub fn cut_doubles(&mut self, numbers: &[i64], limb: usize, sign: i64) {
        let start = (limb * LIMB_BITS) as u64;
        self.cut(
            numbers,
            #[inline(always)]
            move |number| {
                let (significand, shift) = parts_of(number_to_double(number));
                let shift = shift.wrapping_sub(start);
                let significand = if shift < DIGIT_BITS as u64 { significand } else { 0 };
                let shift = shift % DIGIT_BITS as u64;
                let low = i64::from((significand << shift) as u32);
                let high = (significand >> (DIGIT_BITS as u64 - shift)) as i64;
                if number ^ sign < 0 { (-low, -high) } else { (low, high) }
            },
        );
    }

    #[inline]
    fn cut(&mut self, numbers: &[i64], cut: impl Fn(i64) -> (i64, i64)) {
        self.low.resize(numbers.len(), 0);
        self.high.resize(numbers.len(), 0);
        let rows = self.low.iter_mut().zip(&mut self.high).zip(numbers);
        vectorised(
            #[inline(always)]
            move || rows.for_each(|((low, high), &number)| (*low, *high) = cut(number)),
        );
    }
}

/// The double nearest to `units / 2^shift`, with ties to even. `shift` is at most [`DOUBLE_SHIFT`].
pub(crate) fn nearest_double(units: &BigInt, shift: u64) -> f64 {
    // The top 64 bits round as the whole number would, if the lowest of them is a sticky bit for
    // the rest.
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
        let mut sum = ExactSums::default();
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
            let mut plain = ExactSums::default();
            doubles.for_each(|double| plain.add_double(0, double, 1));
            let mut sum = ExactSums::default();
            let mut digits = SplitSumDigits::default();
            for limb in limbs {
                digits.cut_doubles(&numbers, limb, 1);
                for (&low, &high) in digits.low.iter().zip(&digits.high) {
                    prop_assert!(low.unsigned_abs().max(high.unsigned_abs()) <= SplitSumDigits::MAX);
                    sum.limb(limb, 1)[0] += i128::from(low) + (i128::from(high) << DIGIT_BITS);
                }
            }
            prop_assert_eq!(sum.total(0), plain.total(0));
        }

        #[test]
        fn integers_outgrow_128_bits(integers: Vec<i128>) {
            let mut sum = ExactSums::default();
            for &integer in &integers {
                sum.add_wide_integer(1, integer, 1);
                prop_assert_eq!(nearest_double(&integer.into(), 0), integer as f64);
            }
            prop_assert_eq!(sum.total(1), integers.into_iter().map(BigInt::from).sum::<BigInt>());
        }
    }
}
