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
//! A share needs nothing from an earlier round, though its [`Findings`] and its [`Caches`] may save
//! it work. With only one share, [`answer`] takes the same steps in place. There is no I/O here,
//! and there are no threads.

// A new kind of query, aggregation or field must be considered wherever the kinds are told apart.
#![warn(clippy::wildcard_enum_match_arm)]

mod aggregation;
mod bitmap;
mod cache;
mod column;
mod deadline;
mod docs;
mod figures;
mod gather;
mod hits;
mod json;
mod label;
mod matching;
mod merging;
mod round;
mod scoring;
mod share;
mod steps;
mod sum;
mod text;

pub use cache::{Cache, CacheLimits, CacheReport, Caches, query_key};
pub use deadline::Pace;
pub use gather::{Gather, Step, answer, depends_only_on_matches};
pub use json::{Answer, Envelope};
pub use round::{Partial, Round};
pub use share::{Findings, Share};
