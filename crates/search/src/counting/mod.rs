//! One share's side of the aggregations: answering asks about sets of rows.
//!
//! The usual aggregations are counted in [`slots`]. The rest of this folder is the general way, which
//! can answer any ask. There, each aggregation makes its own pass over its rows, a column at a time.
//! To go into buckets, the rows are shared out among them, and the sub-aggregations run on each set
//! in turn. Only buckets that the gatherer names are gone into, so memory follows the number of rows
//! and the depth of the request, never the product of the numbers of groups.

mod combinations;
mod counts;
mod distinct;
mod fixed;
mod grouping;
mod metrics;
mod ordinals;
mod slots;
mod source;
mod walk;

pub(crate) use slots::Ground;
pub(crate) use walk::Matches;
