//! Finding the visible docs of one part that a query matches.
//!
//! A query is compiled into a [`Filter`], whose one skill is to thin out many docs at once. They come
//! from its rarest required clause if that is rare, and otherwise from the view's bitmap:
//!
//! ```text
//!   rarest clause ──► a list ──► the view ──► the other clauses, cheapest first ──► matches
//!   the view ──► windows of a bitmap ──► all the clauses, cheapest first ──► matches
//! ```
//!
//! Scores are not worked out here, so that a candidate which fails costs no more than it must.

mod census;
mod compile;
mod filter;
mod lead;
mod lexicon;
mod phrase;
mod postings;
mod values;

pub(crate) use census::{Census, visible_docs};
pub(crate) use compile::Compiler;
pub(crate) use filter::Filter;
pub(crate) use lead::{find, find_all, find_among};
pub(crate) use lexicon::{Lexicon, Ordinals};
pub(crate) use phrase::Phrase;
pub(crate) use postings::Cursor;
