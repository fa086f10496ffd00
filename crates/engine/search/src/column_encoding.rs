//! Converts the values in a request to the integers that a numeric column stores.

use std::ops::RangeInclusive;

use snapdex_query::{Range, Scalar};

use crate::ordered_key::number_of;

/// The number that a column stores for −0.
const NEGATIVE_ZERO: i128 = -1;

/// The numbers of a column that lie in a range.
pub(crate) fn numbers_in(range: &Range) -> RangeInclusive<i128> {
    let from = range.from.as_ref().map_or(i128::MIN, |from| *numbers_equal_to(from).start());
    match range.to.as_ref().map(|to| numbers_equal_to(to).start().checked_sub(1)) {
        None => from..=i128::MAX,
        Some(Some(last)) => from..=last,
        Some(None) => RangeInclusive::new(1, 0),
    }
}

/// The numbers of a column that equal a value: one, except that a double has two zeros.
pub(crate) fn numbers_equal_to(value: &Scalar) -> RangeInclusive<i128> {
    match (value, number_of(value)) {
        (Scalar::Double(_), 0) => NEGATIVE_ZERO..=0,
        (_, number) => number..=number,
    }
}
