//! Runs a search request over views, and returns the one answer that `query/README.md` specifies.
//!
//! This crate knows nothing of snapshots. A view says which docs of a part (a segment or the tail)
//! are visible, and no other doc is scored or counted. The views of an index are spread over
//! *leaves*, one for each node that takes part, and a *root* combines the leaves' responses. Some
//! facts cannot be known by one leaf alone, such as a term's document frequency, or whether the
//! leaf's tenth brand is the tenth overall. The root works these out in *rounds*:
//!
//! ```text
//!   RootSearch ─── RoundRequest ───► each LeafSearch     matching ─► scoring ─► hits
//!     ▲                                 │                   └──────► aggregation
//!     └──────── RoundResponse ──────────┘
//!     └─► reduce ─► SearchResult ─► json
//! ```
//!
//! A leaf needs nothing from an earlier round, although [`MatchesBetweenRounds`] and [`SearchCaches`] can
//! save it work. If there is only one leaf, [`search_locally`] runs the same steps in one call.
//! This crate does no I/O and starts no threads.

// Matches list every variant, so that the compiler shows each place that must handle a new kind of
// query, aggregation or field.
#![warn(clippy::wildcard_enum_match_arm)]

mod aggregation;
mod aggregation_shape;
mod block_join;
mod cache;
mod column_encoding;
mod deadline;
mod doc_numbers;
mod doc_set;
mod exact_sum;
mod expansion;
mod histogram_steps;
mod hits;
mod joint_aggregations;
mod json;
mod json_writer;
mod lazy_doc_set;
mod leaf;
mod matching;
mod messages;
mod metric_state;
mod ordered_key;
mod outlines;
mod prefix_counts;
mod reduce;
mod restriction;
mod root;
mod scoring;
mod stages;
mod suggest;
mod summary;
mod vector_distance;

pub use cache::{
    CacheLimits, CacheStatistics, IndexCacheHandle, SearchCaches, SummaryLimits, query_key,
};
pub use deadline::{ExecutionPhase, YieldCheck};
pub use joint_aggregations::JointAggregations;
pub use json::{HitRank, ResponseMetadata, SearchResult};
pub use leaf::{LeafSearch, MatchesBetweenRounds};
pub use messages::{RoundRequest, RoundResponse};
pub use outlines::outlines_suffice;
pub use restriction::restrict;
pub use root::{RootSearch, RoundOutcome, depends_only_on_matches, search_locally};
