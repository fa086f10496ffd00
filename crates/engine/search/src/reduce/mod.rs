//! The gatherer's side of the aggregations: from the shares' replies to the true buckets.
//!
//! The tree is settled from the top down. First the buckets of an aggregation are chosen, and only
//! then are the shares asked about what is inside them. So every bucket that is ever made is one of
//! the response's, and whether a request passes the limit on buckets depends on nothing but its
//! answer: not on the shares, nor on their parts, nor on rows that are not visible.
//!
//! There are three ways to choose. The largest groups can nearly always be proved from each share's
//! own largest ([`top_by_count`]), and the first by a metric often can ([`top_by_metric`]). Anything else reads all the groups, a bounded page at a time ([`paging`]).

mod bucket_selection;
mod empty_buckets;
mod order;
mod paging;
mod reducer;
mod replies;
mod state;
mod top_by_count;
mod top_by_metric;

pub(crate) use reducer::AggregationReducer;
pub(crate) use state::{Bucket, ReduceState};
