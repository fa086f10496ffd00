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
mod rank;
mod source;
mod values;

use snapdex_query::Request;
use snapdex_schema::Result;

pub(crate) use self::collector::Collector;
pub(crate) use self::part::offer_part;
use crate::round::{Hit, Hits, malformed};

/// The page that the request asks for, out of every share's best.
pub(crate) fn merge(request: &Request, shares: impl Iterator<Item = Option<Hits>>) -> Result<Hits> {
    let mut all = Hits::default();
    for share in shares {
        let share = share.ok_or_else(malformed)?;
        all.total = all.total.saturating_add(share.total);
        all.max_score = all.max_score.into_iter().chain(share.max_score).reduce(f32::max);
        all.best.extend(share.best);
    }
    // Labels tie only if the snapshot sees a key twice, and even then it has just one answer.
    all.best.sort_unstable_by(|a, b| {
        (&a.label, &a.source, a.score.to_bits()).cmp(&(&b.label, &b.source, b.score.to_bits()))
    });
    all.best = all.best.into_iter().skip(request.from).take(request.size).collect();
    let is_sound = |hit: &Hit| hit.label.has_values(request.sort.len() + 1);
    if all.best.iter().all(is_sound) { Ok(all) } else { Err(malformed()) }
}

/// How many hits a share must supply, since the whole page may be its own.
pub(crate) fn wanted(request: &Request) -> usize {
    if request.size == 0 { 0 } else { request.from + request.size }
}
