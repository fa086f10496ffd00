//! Giving a histogram its empty buckets.

use foldhash::HashMap;
use snapdex_query::Histogram;
use snapdex_schema::Result;

use super::state::{Bucket, ResponseSizeBudget};
use crate::histogram_steps::{next_step, step_of_bound};
use crate::ordered_key::OrderedKey;

/// Caches the step that follows each step of each histogram. Computing it needs a calendar, and a
/// histogram inside a thousand buckets has the same steps in all of them.
#[derive(Default)]
pub(super) struct EmptyBucketFiller(HashMap<(usize, i128), Option<i128>>);

impl EmptyBucketFiller {
    /// Adds a bucket for each step that has none, from the lowest step or bound to the highest.
    pub fn fill(
        &mut self,
        buckets: &mut Vec<Bucket>,
        of: &Histogram,
        budget: &mut ResponseSizeBudget,
    ) -> Result<()> {
        let mut present: Vec<_> =
            buckets.iter().filter_map(|bucket| bucket.ordered_key.first_number()).collect();
        present.sort_unstable();
        let [min, max] =
            of.extended_bounds.each_ref().map(|it| step_of_bound(&of.steps, it.as_ref()?));
        let first = min.into_iter().chain(present.first().copied()).min();
        let last = max.into_iter().chain(present.last().copied()).max();
        let descending = of.order.last().is_some_and(|by_key| by_key.descending);

        let address = std::ptr::from_ref(of).addr();
        let next = |&step: &i128| {
            *self.0.entry((address, step)).or_insert_with(|| next_step(&of.steps, step))
        };
        let steps = std::iter::successors(first, next);
        let steps = steps.take_while(|&step| Some(step) <= last);
        for step in steps.filter(|step| present.binary_search(step).is_err()) {
            budget.add_buckets(1)?;
            let ordered_key = OrderedKey::of_number(step, descending);
            buckets.push(Bucket { ordered_key, count: 0, subs: Vec::new() });
        }
        Ok(())
    }
}
