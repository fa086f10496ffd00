//! Runs on the root, and builds the page of hits from each leaf's best.
//!
//! The whole page may lie on one leaf. But if rows are spread at random over 14 leaves, each has at
//! most seven of the top twenty. So leaves are first asked for only as many hits as they are likely
//! to supply, which saves them most of the ranking and of the `_source`s. Every hit that a leaf
//! omitted sorts after the last one that it sent. If that last hit is not before the end of the
//! page, the leaf is done. Otherwise the leaf is asked again, for a whole page.
//!
//! If terms are scored, the first round adds up their statistics, and its hits are
//! [provisional].

use snapdex_query::Request;
use snapdex_schema::Result;

use super::{local_scoring, wanted};
use crate::messages::{
    HitsRequest, RoundResponse, StatisticsSource, TermStatistics, TopHits, malformed,
};
use crate::ordered_key::OrderedKey;
use crate::scoring::ScoredTerms;

/// A leaf is asked for this many standard deviations more than its expected number of hits on the
/// page.
const MARGIN: f64 = 3.5;

/// What the root knows of the hits.
pub(crate) struct HitReducer<'a> {
    request: &'a Request,
    /// The latest response from each leaf.
    leaves: Vec<TopHits>,
    /// The leaves that may have left out a hit of the page.
    open: Vec<usize>,
    statistics: Vec<TermStatistics>,
    phase: HitsPhase,
}

#[derive(Clone, Copy)]
enum HitsPhase {
    Counting {
        provisional_hits: usize,
    },
    /// Leaves are asked for the given number of hits.
    Ranking(usize),
    Done,
}

impl<'a> HitReducer<'a> {
    pub fn new(request: &'a Request, leaves: usize, leaves_know_statistics: bool) -> Self {
        let terms = ScoredTerms::of(request);
        let hits = first_hits(request, 1.0 / leaves as f64);
        let phase = if leaves == 1 || leaves_know_statistics || terms.is_empty() {
            HitsPhase::Ranking(hits)
        } else if local_scoring::is_possible(request, &terms) {
            HitsPhase::Counting { provisional_hits: hits }
        } else {
            HitsPhase::Counting { provisional_hits: 0 }
        };
        let leaves = vec![TopHits::default(); leaves];
        HitReducer { request, leaves, open: Vec::new(), statistics: Vec::new(), phase }
    }

    pub fn add_leaf(&mut self) {
        self.leaves.push(TopHits::default());
    }

    /// What the next round asks about hits.
    pub fn task(&self) -> HitsRequest {
        match self.phase {
            HitsPhase::Counting { provisional_hits } => HitsRequest::Count { provisional_hits },
            HitsPhase::Ranking(hits) if self.leaves.len() == 1 => {
                HitsRequest::Rank(hits, StatisticsSource::Local)
            }
            HitsPhase::Ranking(hits) => {
                HitsRequest::Rank(hits, StatisticsSource::Global(self.statistics.clone()))
            }
            HitsPhase::Done => HitsRequest::None,
        }
    }

    /// Takes the replies of the `asked` leaves to that task.
    pub fn absorb(&mut self, asked: &[usize], responses: &mut [RoundResponse]) -> Result<()> {
        if let HitsPhase::Done = self.phase {
            return Ok(());
        }
        for (&leaf, response) in asked.iter().zip(&mut *responses) {
            self.leaves[leaf] = response.hits.take().ok_or_else(malformed)?;
        }
        self.open = match self.phase {
            HitsPhase::Counting { .. } => self.absorb_statistics(asked, responses)?,
            HitsPhase::Ranking(_) | HitsPhase::Done => self.leaves_cut_short(asked),
        };
        let wanted = wanted(self.request);
        self.phase = match self.phase {
            _ if self.open.is_empty() => HitsPhase::Done,
            HitsPhase::Counting { provisional_hits: 0 } => {
                let most = self.leaves.iter().map(|leaf| leaf.total).max().unwrap_or(0);
                HitsPhase::Ranking(first_hits(self.request, most as f64 / self.total() as f64))
            }
            HitsPhase::Counting { .. } => HitsPhase::Ranking(wanted),
            HitsPhase::Ranking(hits) if hits < wanted => HitsPhase::Ranking(wanted),
            HitsPhase::Ranking(_) | HitsPhase::Done => return Err(malformed()),
        };
        Ok(())
    }

    /// Adds up the statistics, and scores any provisional hits with them. Returns the open leaves.
    fn absorb_statistics(
        &mut self,
        asked: &[usize],
        responses: &mut [RoundResponse],
    ) -> Result<Vec<usize>> {
        let terms = ScoredTerms::of(self.request);
        self.statistics = terms.add_up(responses.iter().map(|it| it.statistics.clone()))?;
        let whole = terms.weights(self.statistics.clone())?;

        // For each leaf that left any match out, an ordered key that none of those comes before.
        let mut bounds = Vec::new();
        for (&at, response) in asked.iter().zip(responses) {
            let leaf = &mut self.leaves[at];
            let Some(provisional) = response.provisional.take() else {
                bounds.extend(leaf.has_more.then(|| (at, OrderedKey::default())));
                continue;
            };
            let leaf_weights = terms.weights(std::mem::take(&mut response.statistics))?;
            let (best, bound) = provisional.rescore(&self.request.query, &leaf_weights, &whole)?;
            let scores = best.iter().map(|hit| hit.score).filter(|_| self.request.max_score);
            leaf.max_score = scores.reduce(f32::max);
            leaf.best = best;
            bounds.extend(bound.map(|bound| (at, bound)));
        }
        let end = self.end_of_page();
        bounds.retain(|(_, bound)| end.is_none_or(|end| bound <= end));
        Ok(bounds.into_iter().map(|(at, _)| at).collect())
    }

    /// The leaves in `asked` that have more hits, and whose last hit is before the end of the page.
    fn leaves_cut_short(&self, asked: &[usize]) -> Vec<usize> {
        let mut open: Vec<_> =
            asked.iter().copied().filter(|&at| self.leaves[at].has_more).collect();
        if !open.is_empty()
            && let Some(end) = self.end_of_page()
        {
            open.retain(|&at| self.leaves[at].best.iter().all(|hit| hit.ordered_key < *end));
        }
        open
    }

    /// The leaves that may have left out a hit of the page. The end of the page can only move
    /// forward as more hits come, so a leaf that is not among them never will be.
    pub fn open_leaves(&self) -> Vec<usize> {
        self.open.clone()
    }

    /// The last hit of the page, if there are enough so far to fill it.
    fn end_of_page(&self) -> Option<&OrderedKey> {
        let hits = self.leaves.iter().flat_map(|leaf| &leaf.best);
        let mut ordered_keys: Vec<_> = hits.map(|hit| &hit.ordered_key).collect();
        let last = wanted(self.request).checked_sub(1).filter(|&last| last < ordered_keys.len())?;
        Some(*ordered_keys.select_nth_unstable(last).1)
    }

    /// The page, once no leaf is open.
    pub fn take(&mut self) -> Result<TopHits> {
        assert!(self.open.is_empty(), "a leaf may still have a hit for the page");
        TopHits::page(std::mem::take(&mut self.leaves), self.request)
    }

    fn total(&self) -> u64 {
        self.leaves.iter().map(|leaf| leaf.total).fold(0, u64::saturating_add)
    }
}

/// How many hits a leaf is asked for at first. If hits are collapsed, all leaves may have the same
/// groups, so each must send a whole page.
fn first_hits(request: &Request, part: f64) -> usize {
    if request.collapse.is_some() { wanted(request) } else { likely_hits(wanted(request), part) }
}

/// How many of `wanted` hits to request from a leaf that has the fraction `part` of the matches.
/// The number that it supplies is binomial. One extra hit proves that it has no more. A small
/// saving is not worth the risk of another round.
fn likely_hits(wanted: usize, part: f64) -> usize {
    let mean = wanted as f64 * part;
    let likely = (mean + MARGIN * (mean * (1.0 - part)).sqrt()).ceil() + 1.0;
    if likely < 0.75 * wanted as f64 { likely as usize } else { wanted }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_more_leaves_there_are_the_fewer_hits_each_is_asked_for() {
        assert_eq!([1.0, 2.0, 14.0, 300.0].map(|it| likely_hits(20, 1.0 / it)), [20, 20, 7, 2]);
        assert_eq!([0, 1, 10_000].map(|wanted| likely_hits(wanted, 1.0 / 14.0)), [0, 1, 806]);
    }
}
