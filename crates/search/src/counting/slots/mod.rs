//! Counting in arrays, for the aggregations that most searches ask for.
//!
//! The general way tells groups apart by their labels, in a hash table, and gives each aggregation
//! of each bucket a pass of its own. Here an [`Axis`](axis::Axis) turns a field's values into small
//! numbers, *slots*, that mean the same in every part. A group's count is then an element of an
//! array, and only the groups that are sent get a label.
//!
//! [`Facet`]s that stand side by side are counted in one pass, so that a match is fetched from
//! memory once. A [`Cube`] does the same for aggregations that stand inside each other. Both keep
//! their counts in a [`Memo`](crate::cache::Memo) if there is one. Whatever they cannot do, they
//! decline, and the general way gives the same replies.

mod axis;
mod cells;
mod counter;
mod cube;
mod facet;
mod slices;
mod tally;

pub(super) use cube::Cube;
pub(super) use facet::{Facet, reply_together};
use snapdex_schema::Mapping;
use snapdex_segment::View;

use crate::cache::Cache;
use crate::deadline::Deadline;

/// What a share counts over, and with.
#[derive(Clone, Copy)]
pub(crate) struct Ground<'a> {
    pub mapping: &'a Mapping,
    pub views: &'a [View],
    pub cache: Cache<'a>,
    pub deadline: &'a Deadline,
}
