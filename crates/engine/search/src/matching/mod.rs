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
//!
//! A request that wants only a page and a total may not need the matches at all: see [`mod@count`].

mod bands;
mod census;
mod compile;
mod count;
mod filter;
mod lead;
mod lexicon;
mod match_set;
mod phrase;
mod postings;
mod values;

pub(crate) use census::{Census, visible_docs};
pub(crate) use compile::Compiler;
pub(crate) use count::{count, is_worth_counting};
pub(crate) use filter::Filter;
pub(crate) use lead::{find, find_all, find_among};
pub(crate) use lexicon::{Lexicon, Ordinals};
pub(crate) use match_set::MatchSet;
pub(crate) use phrase::Phrase;
pub(crate) use postings::Cursor;
