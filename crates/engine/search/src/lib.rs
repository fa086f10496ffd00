//! Runs a request over views, and gives the one answer that `docs/search.md` specifies.
//!
//! Nothing here knows of snapshots: a view says which docs exist, and no other doc is scored or
//! counted. The views of an index are spread over *shares*, one for each node that takes part. What
//! a share cannot know alone, such as a word's frequency or whether its tenth brand is the tenth of
//! all, is settled in rounds:
//!
//! ```text
//!   Gather ─── Round ───► each Share                 matching ─► scoring ─► hits
//!     ▲                      │                          └──────► aggregation
//!     └────── Partials ──────┘
//!     └─► merging ─► Answer ─► json
//! ```
//!
//! A share needs nothing from an earlier round, though its [`SavedMatches`] and its [`SearchCaches`] may save
//! it work. With only one share, [`search_locally`] takes the same steps in place. There is no I/O here,
//! and there are no threads.

// A new kind of query, aggregation or field must be considered wherever the kinds are told apart.
#![warn(clippy::wildcard_enum_match_arm)]

mod aggregation;
mod bitmap;
mod cache;
mod column_encoding;
mod deadline;
mod doc_set;
mod exact_sum;
mod histogram_steps;
mod hits;
mod json;
mod json_writer;
mod leaf;
mod matching;
mod messages;
mod metric_state;
mod ordered_key;
mod reduce;
mod root;
mod scoring;

pub use cache::{CacheHandle, CacheLimits, CacheStatistics, SearchCaches, query_key};
pub use deadline::YieldCheck;
pub use json::{ResponseMetadata, SearchResult};
pub use leaf::{LeafSearch, SavedMatches};
pub use messages::{RoundRequest, RoundResponse};
pub use root::{RootSearch, RoundOutcome, depends_only_on_matches, search_locally};
