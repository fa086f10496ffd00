//! Summaries of heavy terms, for searches that may not use the result caches.
//!
//! A summary describes all the docs that one term has in some large segments, hidden or not: the
//! state of a facet over them, or the best of them. It depends on no snapshot and on no query. A
//! search whose matches are mostly that term's docs starts from the summary, and corrects it. Its
//! cost then follows the docs that differ, and not those that match.
//!
//! The densest terms also have their hidden docs kept, so that their frequencies are subtractions
//! (see `cache::term_visibility`).
//!
//! What is summarised follows the *shapes* of requests, such as "the top ten brands of a word of the
//! title". Which terms are summarised follows only the segments: a [`sweep`] goes through a
//! field's [heavy terms](heavy_terms) from the heaviest down, whether or not anybody has asked for
//! them.
//!
//! ```text
//!   terms, by docs   ████████ ██████ █████ ████ ███ ███ ██ ██ ██ █ █ █
//!   top ten brands   ├──────────── summarised ───────────►
//!   price ranges     ├───── summarised ──────►
//! ```
//!
//! With result caches on, there are no summaries. The caches then compute the same states for just
//! the terms that are asked for, which is cheaper (see `journal/summaries.md`). A restricted search
//! has none either, because they count rows that it may not read.

mod heavy_terms;
mod sweep;

pub(crate) use heavy_terms::{HeavyTerm, estimated_docs};
pub(crate) use sweep::{Sweep, advance};
