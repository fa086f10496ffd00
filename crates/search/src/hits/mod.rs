//! The best hits of a share, and of all shares.
//!
//! Most matches are no hit, so each step is dearer than the last and sees far fewer docs:
//!
//! ```text
//!   matches ──► bounds ──────► rank ────────► label ─────────► _source
//!               on blocks      one integer    the whole order   of those returned
//! ```
//!
//! Bounds are the impacts of postings if the order is by score, and the zones of a column if it is
//! by a number. They only ever rule out docs that are worse than enough others already seen.

mod collector;
mod part;
mod podium;
mod provisional;
mod rank;
mod shortlist;
mod source;
mod values;

use snapdex_query::Request;

pub(crate) use self::collector::Collector;
pub(crate) use self::part::offer_part;
pub(crate) use self::provisional::ProvisionalHits;
pub(crate) use self::shortlist::Shortlist;

/// How many hits there are up to the end of the page.
pub(crate) fn wanted(request: &Request) -> usize {
    if request.size == 0 { 0 } else { request.from + request.size }
}
