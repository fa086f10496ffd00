//! Finds the best hits of one leaf, and of all leaves.
//!
//! Every list of sort keys goes through the same columnar top-k. Most matches are not hits, so each
//! step costs more per doc than the one before, and sees far fewer docs:
//!
//! ```text
//!   matches ──► pruning ──────► top-k ─────────► collector ───────► _source
//!               skips blocks    integer keys,    ordered keys,      only for the
//!               by their bounds in one part      valid anywhere     hits returned
//! ```
//!
//! - [`sort_column`] turns each sort key, of any type, into integers that order as its values do.
//! - [`top_k`] keeps a part's best docs, and a *threshold* that the k-th best of them sets. It reads
//!   a later sort key only for the docs that tie on the earlier ones.
//! - [`pruning`] uses the threshold to skip blocks of docs, by zone maps or by bounds on scores.
//! - [`collapse`] takes the place of those two if only the best doc of each group is wanted.
//! - [`collector`] combines the parts, and gives each one the threshold that the others have reached.
//! - [`reducer`] runs on the root, and combines the leaves' hits into the page.

mod collapse;
mod collector;
mod distances;
mod lazy_scores;
mod local_scoring;
mod named_queries;
mod nested_hits;
mod nested_sort;
mod ordered_keys;
mod pruning;
mod reducer;
mod sort_column;
mod sort_key_encoding;
mod sort_mode;
mod sort_value;
mod sorted_docs_cache;
mod sorted_postings;
mod source_cache;
mod source_json;
mod top_k;

use snapdex_query::Request;

pub(crate) use self::collector::{SuspendedHits, TopHitsCollector};
pub(crate) use self::local_scoring::{LocalScoreCollector, is_possible as can_score_locally};
pub(crate) use self::ordered_keys::ordered_keys_by;
pub(crate) use self::pruning::PartMatches;
pub(crate) use self::reducer::HitReducer;

/// How many hits there are up to the end of the page.
pub(crate) fn wanted(request: &Request) -> usize {
    if request.size == 0 { 0 } else { request.from + request.size }
}
