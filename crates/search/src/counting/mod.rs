//! One share's side of the aggregations: answering asks about sets of rows.
//!
//! Each aggregation makes its own pass over its rows, a column at a time. To go into buckets, the
//! rows are shared out among them, and the sub-aggregations run on each set in turn. Only buckets
//! that the gatherer names are gone into, so memory follows the number of rows and the depth of the
//! request, never the product of the numbers of groups.

mod combinations;
mod counts;
mod fixed;
mod grouping;
mod leaders;
mod metrics;
mod ordinals;
mod source;
mod walk;

pub(crate) use walk::reply_to;
