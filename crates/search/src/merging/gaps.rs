//! Giving a histogram its empty buckets.

use std::collections::BTreeSet;

use snapdex_query::Histogram;
use snapdex_schema::Result;

use super::tally::{Bucket, Budget};
use crate::label::Label;
use crate::round::Group;
use crate::steps::{next_step, step_of_bound};

/// Adds a bucket for each step that has none, from the lowest step or bound to the highest.
pub(super) fn fill(buckets: &mut Vec<Bucket>, of: &Histogram, budget: &mut Budget) -> Result<()> {
    if buckets.is_empty() && of.extended_bounds.len() < 2 {
        return Ok(());
    }
    let present: BTreeSet<_> =
        buckets.iter().filter_map(|bucket| bucket.label.first_number()).collect();
    let bounds = of.extended_bounds.iter().filter_map(|bound| step_of_bound(&of.steps, bound));
    let ends: Vec<_> =
        bounds.chain(present.first().copied()).chain(present.last().copied()).collect();
    let descending = of.order.last().is_some_and(|by_key| by_key.descending);

    let steps =
        std::iter::successors(ends.iter().min().copied(), |&step| next_step(&of.steps, step));
    let steps = steps.take_while(|step| Some(step) <= ends.iter().max());
    for step in steps.filter(|step| !present.contains(step)) {
        budget.add_buckets(1)?;
        buckets.push(Bucket::new(Group { label: Label::of_number(step, descending), count: 0 }));
    }
    Ok(())
}
