//! A facet's counts: all of them, or the largest and a bound on the rest.
//!
//! The cache keeps only the largest. As rows come and go those stay exact, and the bound rises by
//! the most that any other slot has gained. A top can be read off while all of it is above the bound.

use std::cmp::Reverse;

use super::counter::{Count, Counter};

/// The counts of some rows.
#[derive(Clone, Debug, Default)]
pub(super) struct Tally {
    /// Exact, and none of them zero.
    pub counts: Vec<Count>,
    /// No other slot has more rows than this.
    pub bound: u32,
    /// The sum over all slots.
    pub total: u64,
}

impl Tally {
    pub fn complete(counts: Vec<Count>) -> Self {
        Tally { total: counts.iter().map(|count| u64::from(count.rows)).sum(), counts, bound: 0 }
    }

    /// The `n`-th largest count, from 1, or 0 if there are fewer.
    pub fn nth_largest(&self, n: usize) -> u32 {
        if n > self.counts.len() {
            return 0;
        }
        // Once some large counts have been seen, few others get past them.
        let (mut large, mut floor) = (Vec::with_capacity(2 * n + 32), 0);
        for &Count { rows, .. } in &self.counts {
            if rows > floor {
                large.push(Reverse(rows));
                if large.len() == 2 * n + 32 {
                    floor = large.select_nth_unstable(n - 1).1.0;
                    large.truncate(n);
                }
            }
        }
        large.select_nth_unstable(n - 1).1.0
    }

    /// The same, with at most so many counts.
    pub fn largest(&self, most: usize) -> Tally {
        let bound = self.bound.max(self.nth_largest(most.saturating_add(1)));
        let counts = self.counts.iter().copied().filter(|count| count.rows > bound).collect();
        Tally { counts, bound, total: self.total }
    }

    /// The tally once some rows have come and others gone, whose own tallies are complete.
    pub fn corrected(&self, added: &Tally, removed: &Tally) -> Tally {
        let mut gains = Counter::new();
        added.counts.iter().for_each(|count| gains.add(count.slot, count.rows));
        let gained = |&Count { slot, rows }| Count { slot, rows: rows + gains.take(slot) };
        let mut counts: Vec<_> = self.counts.iter().map(gained).collect();
        let (others, mut bound) = (gains.finish(), self.bound);
        match bound {
            0 => counts.extend(others),
            _ => bound += others.iter().map(|count| count.rows).max().unwrap_or(0),
        }
        if !removed.counts.is_empty() {
            let mut losses = Counter::new();
            removed.counts.iter().for_each(|count| losses.add(count.slot, count.rows));
            counts.iter_mut().for_each(|count| count.rows -= losses.take(count.slot));
            counts.retain(|count| count.rows > 0);
            losses.finish();
        }
        Tally { counts, bound, total: self.total + added.total - removed.total }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn tally<'a>(slots: impl IntoIterator<Item = &'a u32>) -> Tally {
        let mut counter = Counter::new();
        slots.into_iter().for_each(|&slot| counter.add(slot, 1));
        Tally::complete(counter.finish())
    }

    fn slots(most: usize) -> impl Strategy<Value = Vec<u32>> {
        vec((1..150u32, 1..150u32).prop_map(|(a, b)| a.min(b)), 0..most)
    }

    proptest! {
        #[test]
        fn corrected_counts_are_exact_and_bound_the_rest(
            (stayed, added, removed) in (slots(500), slots(40), slots(40)),
            kept in 0..160usize,
        ) {
            let base = tally(stayed.iter().chain(&removed)).largest(kept);
            let corrected = base.corrected(&tally(&added), &tally(&removed));
            let plain = tally(stayed.iter().chain(&added));
            prop_assert!(base.counts.len() <= kept);
            prop_assert_eq!(corrected.total, plain.total);
            prop_assert!(corrected.counts.iter().all(|count| plain.counts.contains(count)));
            let is_told = |count: &Count| count.rows <= corrected.bound || corrected.counts.contains(count);
            prop_assert!(plain.counts.iter().all(is_told));
        }

        #[test]
        fn the_nth_largest_is_that_of_a_sort(slots in slots(900), n in 1..40usize) {
            let tally = tally(&slots);
            let mut rows: Vec<_> = tally.counts.iter().map(|count| count.rows).collect();
            rows.sort_unstable_by_key(|&rows| Reverse(rows));
            prop_assert_eq!(tally.nth_largest(n), rows.get(n - 1).copied().unwrap_or(0));
        }
    }
}
