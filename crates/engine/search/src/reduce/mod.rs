//! The root's side of the aggregations: reduces the leaves' replies to the exact buckets.
//!
//! The tree is resolved from the top down. First the root selects the buckets of an aggregation,
//! and only then does it ask the leaves for their contents. So every bucket that is ever created is
//! in the response. Whether a request exceeds the limit on buckets therefore depends only on its
//! answer, and not on the leaves, their parts, or invisible rows.
//!
//! There are three ways to select buckets. The largest groups can nearly always be proved from each
//! leaf's own largest ([`top_by_count`]). The first groups by a metric can often be proved in a
//! similar way ([`top_by_metric`]). In all other cases the root reads every group, one bounded page
//! at a time ([`paging`]).

mod bucket_selection;
mod empty_buckets;
mod order;
mod paging;
mod percentiles;
mod pipelines;
mod reducer;
mod replies;
mod requests;
mod state;
mod top_by_count;
mod top_by_metric;

pub(crate) use pipelines::{PipedBucket, apply_pipelines};
pub(crate) use reducer::AggregationReducer;
pub(crate) use state::{AggregationReduceState, Bucket};
