//! How the numbers of a [sort column](super::sort_column) become its keys.

use snapdex_segment::vectorised;

use crate::ordered_key::number_of_double;

/// The keys of values lie between these two, which leaves the ends of `i64` for NULL.
pub(super) const LEAST_VALUE_KEY: i64 = i64::MIN + 1;
pub(super) const GREATEST_VALUE_KEY: i64 = i64::MAX - 1;

/// What a column of doubles holds for −0, which sorts as 0.
pub(super) const NEGATIVE_ZERO: i64 = -1;

/// Turns the integers of a column into keys.
#[derive(Clone, Copy)]
pub(super) struct SortKeyEncoding {
    /// All ones for a descending sort, and otherwise zero.
    pub inversion: i64,
    /// Ordinals are multiplied by four, which leaves keys for texts that the part does not have.
    pub shift: u32,
    pub is_double: bool,
}

impl SortKeyEncoding {
    #[inline(always)]
    pub fn key(self, number: i64) -> i64 {
        let number = if self.is_double && number == NEGATIVE_ZERO { 0 } else { number };
        let clamped = number.clamp(LEAST_VALUE_KEY >> self.shift, GREATEST_VALUE_KEY >> self.shift);
        (clamped << self.shift) ^ self.inversion
    }

    #[inline]
    pub fn key_of_score(self, score: f32) -> i64 {
        number_of_double(score.into()) as i64 ^ self.inversion
    }

    pub fn apply(self, numbers: &mut [i64]) {
        vectorised(
            #[inline(always)]
            || numbers.iter_mut().for_each(|number| *number = self.key(*number)),
        );
    }
}

pub(super) fn saturate(number: i128) -> i64 {
    number.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
