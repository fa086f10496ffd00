//! Sums that are exact, and so the same in any order.
//!
//! Every finite double is a whole number of 2^−1074, so doubles can be added as integers and
//! rounded once, at the end. While values go by, the sum is a row of wide limbs, each standing for
//! 32 bits: a value touches one limb, which has room for the carries of 2^42 others. Only a finished
//! sum becomes a big integer, to be shipped and added to those of other shares.

use num_bigint::{BigInt, Sign};

const LIMB_BITS: usize = 32;
const FRACTION_BITS: u32 = 52;
/// The smallest double is 2 to the minus this.
pub(crate) const DOUBLE_SHIFT: u64 = 1074;

/// A sum in progress, of integers or else of doubles.
pub(crate) struct Sum([i128; 64]);

impl Sum {
    pub fn new() -> Self {
        Sum([0; 64])
    }

    #[inline]
    pub fn add_integer(&mut self, integer: i128) {
        self.0[0] += i128::from(integer as u64);
        self.0[64 / LIMB_BITS] += integer >> 64;
    }

    /// Adds a double in units of 2^−1074. One that is not finite makes the total meaningless.
    #[inline]
    pub fn add_double(&mut self, double: f64) {
        let exponent = (double.abs().to_bits() >> FRACTION_BITS) as usize;
        let fraction = double.to_bits() & ((1 << FRACTION_BITS) - 1);
        let significand = i128::from(fraction | u64::from(exponent > 0) << FRACTION_BITS);
        let shift = exponent.saturating_sub(1);
        let units = significand << (shift % LIMB_BITS);
        self.0[shift / LIMB_BITS] += if double < 0.0 { -units } else { units };
    }

    pub fn total(&self) -> BigInt {
        let limbs = self.0.iter().enumerate().filter(|&(_, &limb)| limb != 0);
        limbs.map(|(place, &limb)| BigInt::from(limb) << (place * LIMB_BITS)).sum()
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
        let mut sum = Sum::new();
        doubles.iter().for_each(|&double| sum.add_double(double));
        nearest_double(&sum.total(), DOUBLE_SHIFT)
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
            let mut sum = Sum::new();
            for &integer in &integers {
                sum.add_integer(integer);
                prop_assert_eq!(nearest_double(&integer.into(), 0), integer as f64);
            }
            prop_assert_eq!(sum.total(), integers.into_iter().map(BigInt::from).sum::<BigInt>());
        }
    }
}
