//! Finding the visible docs of one part that a query matches.
//!
//! A query is compiled into a [`Filter`], which tests many docs at once. The candidates come from
//! the query's rarest required clause if that clause is rare, and otherwise from the view's bitmap:
//!
//! ```text
//!   rarest clause ──► a list ──► the view ──► the other clauses, cheapest first ──► matches
//!   the view ──► windows of a bitmap ──► all the clauses, cheapest first ──► matches
//! ```
//!
//! Scores are not computed here, so that a candidate which fails costs no more than it must.
//!
//! A request that wants only a page and a total may not need the matches at all: see [`mod@count`].

mod compile;
mod count;
mod filter;
mod geo;
mod lazy_matches;
mod numeric_range;
mod pattern;
mod phrase;
mod planner;
mod postings_cursor;
mod sloppy;
mod spans;
mod term_states;
mod value_filters;
mod vector;

pub(crate) use compile::QueryCompiler;
pub(crate) use count::{count, is_worth_counting};
pub(crate) use filter::{Filter, NestedFilter};
pub(crate) use lazy_matches::LazyMatches;
pub(crate) use phrase::PhraseMatcher;
pub(crate) use planner::{find, find_all, find_among};
pub(crate) use postings_cursor::PostingsCursor;
pub(crate) use spans::SpanMatcher;
pub(crate) use term_states::{PartLookups, TermPlaces, TermStates};
pub(crate) use vector::VectorMatcher;
