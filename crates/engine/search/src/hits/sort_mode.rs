//! The one number that a row with several is sorted by.

use snapdex_query::SortMode;
use snapdex_schema::Result;
use snapdex_segment::{Doc, NumberLists, number_to_double};

use crate::deadline::Deadline;
use crate::ordered_key::number_of_double;

/// A field with several numbers in a row, and how they become one.
pub(super) struct ReducedNumbers<'a> {
    pub lists: NumberLists<'a>,
    pub mode: SortMode,
    pub is_double: bool,
    pub deadline: &'a Deadline,
}

impl ReducedNumbers<'_> {
    /// The doc's number, if it has any. `numbers` is a buffer.
    pub fn get(&self, doc: Doc, numbers: &mut Vec<i128>) -> Result<Option<i128>> {
        self.lists.read(doc, numbers)?;
        self.deadline.spend(numbers.len())?;
        Ok(reduce(numbers, self.mode, self.is_double))
    }
}

/// The one number that stands for some ascending ones.
pub(super) fn reduce(numbers: &[i128], mode: SortMode, is_double: bool) -> Option<i128> {
    let sum_divided = |numbers: &[i128], divisor: usize| {
        if is_double {
            let sum: f64 = numbers.iter().map(|&it| number_to_double(it as i64)).sum();
            return number_of_double(sum / divisor as f64);
        }
        let divisor = divisor as i128;
        (2 * numbers.iter().sum::<i128>() + divisor).div_euclid(2 * divisor)
    };
    let last = numbers.len().checked_sub(1)?;
    Some(match mode {
        SortMode::Min => numbers[0],
        SortMode::Max => numbers[last],
        SortMode::Sum => sum_divided(numbers, 1),
        SortMode::Avg => sum_divided(numbers, numbers.len()),
        SortMode::Median if last % 2 == 0 => numbers[last / 2],
        SortMode::Median => sum_divided(&numbers[last / 2..][..2], 2),
    })
}
