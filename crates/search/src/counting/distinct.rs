//! The distinct values of a field of numbers, for `cardinality`.
//!
//! Ten million distinct values would each miss the cache in a hash table, and be dear to ship as
//! labels. Sorting them is several times quicker, and puts them in the order that pages need.

use snapdex_query::Values;
use snapdex_schema::{Mapping, Result};

use crate::column::NumberColumn;
use crate::deadline::Deadline;
use crate::docs::Rows;
use crate::round::NumberPage;

/// How many numbers a share that needs no pages holds at once, at the least.
const OWN_PAGE: usize = 1 << 22;
/// So many numbers are sorted first, which shows whether they repeat.
const FIRST_SORT: usize = 1 << 14;

/// The least distinct numbers of those that go by.
struct Least {
    numbers: Vec<i64>,
    limit: usize,
    /// No number above this is wanted. It is `None` until some have been let go.
    last: Option<i64>,
    /// At this length, `numbers` is thinned out.
    full: usize,
    is_repetitive: bool,
}

/// How many distinct numbers some rows have.
pub(super) fn count_numbers(
    values: &Values,
    mapping: &Mapping,
    rows: &Rows,
    deadline: &Deadline,
) -> Result<u64> {
    let (mut count, mut after) = (0, None);
    loop {
        let page = number_page(values, mapping, rows, (after, OWN_PAGE), deadline)?;
        (count, after) = (count + page.numbers.len() as u64, page.numbers.last().copied());
        if !page.has_more {
            return Ok(count);
        }
    }
}

/// The first distinct numbers after one, up to `limit` of them. All must fit 64 bits.
pub(super) fn number_page(
    values: &Values,
    mapping: &Mapping,
    rows: &Rows,
    (after, limit): (Option<i64>, usize),
    deadline: &Deadline,
) -> Result<NumberPage> {
    let Some(first) = after.map_or(Some(i64::MIN), |after| after.checked_add(1)) else {
        return Ok(NumberPage { numbers: Vec::new(), has_more: false });
    };
    let (mut least, mut block) = (Least::new(limit.clamp(1, OWN_PAGE)), Vec::new());
    for (view, docs) in rows.parts() {
        let reader = view.part().reader();
        let column = NumberColumn::open(values, mapping, &reader);
        docs.each_block(deadline, |docs| {
            if !column.gather(docs, &mut block) {
                block.clear();
                column.each(docs, |_, number| block.push(number as i64));
            }
            least.offer(&mut block, first);
            Ok(())
        })?;
    }
    Ok(least.finish())
}

impl Least {
    fn new(limit: usize) -> Self {
        let full = FIRST_SORT.min(2 * limit);
        Least { numbers: Vec::new(), limit, last: None, full, is_repetitive: true }
    }

    /// Takes those of `block` from `first` on.
    fn offer(&mut self, block: &mut [i64], first: i64) {
        let (span, mut kept) = (self.last.unwrap_or(i64::MAX).abs_diff(first), 0);
        for at in 0..block.len() {
            let number = block[at];
            block[kept] = number;
            kept += usize::from(number.wrapping_sub(first) as u64 <= span);
        }
        self.numbers.extend_from_slice(&block[..kept]);
        if self.numbers.len() >= self.full {
            self.thin_out();
        }
    }

    fn thin_out(&mut self) {
        let before = self.numbers.len();
        if self.is_repetitive {
            self.sort();
            self.is_repetitive = self.numbers.len() < before - before / 8;
        } else {
            // Where hardly any repeat, cutting off the greatest needs no sort.
            self.numbers.select_nth_unstable(self.limit - 1);
            self.cut();
        }
        let wanted = if self.is_repetitive { 2 * self.numbers.len() } else { usize::MAX };
        self.full = wanted.max(self.full).min(2 * self.limit);
    }

    fn sort(&mut self) {
        self.numbers.sort_unstable();
        self.numbers.dedup();
        self.cut();
    }

    fn cut(&mut self) {
        if self.numbers.len() > self.limit {
            self.numbers.truncate(self.limit);
            self.last = self.numbers.last().copied();
        }
    }

    fn finish(mut self) -> NumberPage {
        if !self.is_repetitive && self.numbers.len() > self.limit {
            self.thin_out();
        }
        self.sort();
        NumberPage { numbers: self.numbers, has_more: self.last.is_some() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn number() -> impl Strategy<Value = i64> {
        prop_oneof![8 => -20..20i64, 8 => any::<i64>(), 1 => Just(i64::MIN), 1 => Just(i64::MAX)]
    }

    proptest! {
        #[test]
        fn pages_have_each_number_once_and_in_order(numbers in vec(number(), 0..300), limit in 1..40usize) {
            let (mut read, mut first) = (Vec::new(), Some(i64::MIN));
            while let Some(from) = first {
                let mut least = Least::new(limit);
                numbers.clone().chunks_mut(7).for_each(|block| least.offer(block, from));
                let page = least.finish();
                prop_assert!(page.numbers.len() <= limit);
                first = page.numbers.last().filter(|_| page.has_more).and_then(|it| it.checked_add(1));
                read.extend(page.numbers);
            }
            prop_assert_eq!(read, Vec::from_iter(BTreeSet::from_iter(numbers)));
        }
    }
}
