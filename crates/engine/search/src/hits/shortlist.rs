//! The page of hits, out of each share's best.
//!
//! The whole page may lie on one share, but if rows are spread by chance, each of 14 has at most
//! seven of the top twenty. So shares are first asked for only as many as they are likely to supply,
//! which spares them most of the ranking and the `_source`s. Whatever a share left out comes after
//! the last that it sent. If that one is not before the end of the page, the share is finished with.
//! Otherwise it is asked again, for a whole page.
//!
//! If words are scored, the first round adds up their statistics, and its hits are
//! [provisional](super::provisional).

use snapdex_query::Request;
use snapdex_schema::Result;

use super::{provisional, wanted};
use crate::label::Label;
use crate::round::{Hit, Hits, Partial, Scoring, Task, WordStatistics, malformed};
use crate::scoring::Words;

/// A share is asked for this many standard deviations more than its part of the page.
const MARGIN: f64 = 3.5;

/// What the gatherer knows of the hits.
pub(crate) struct Shortlist<'a> {
    request: &'a Request,
    /// The latest from each share.
    shares: Vec<Hits>,
    /// The shares that may have left out a hit of the page.
    open: Vec<usize>,
    statistics: Vec<WordStatistics>,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Counting {
        provisional_hits: usize,
    },
    /// Shares are asked for so many hits.
    Ranking(usize),
    Settled,
}

impl<'a> Shortlist<'a> {
    pub fn new(request: &'a Request, shares: usize) -> Self {
        let words = Words::of(request);
        let hits = likely_hits(wanted(request), 1.0 / shares as f64);
        let stage = if shares == 1 || words.is_empty() {
            Stage::Ranking(hits)
        } else if provisional::is_possible(request, &words) {
            Stage::Counting { provisional_hits: hits }
        } else {
            Stage::Counting { provisional_hits: 0 }
        };
        let shares = vec![Hits::default(); shares];
        Shortlist { request, shares, open: Vec::new(), statistics: Vec::new(), stage }
    }

    pub fn add_share(&mut self) {
        self.shares.push(Hits::default());
    }

    /// What the next round asks about hits.
    pub fn task(&self) -> Task {
        match self.stage {
            Stage::Counting { provisional_hits } => Task::Count { provisional_hits },
            Stage::Ranking(hits) if self.shares.len() == 1 => Task::Rank(hits, Scoring::Own),
            Stage::Ranking(hits) => Task::Rank(hits, Scoring::Given(self.statistics.clone())),
            Stage::Settled => Task::None,
        }
    }

    /// Takes the replies of the `asked` shares to that task.
    pub fn absorb(&mut self, asked: &[usize], partials: &mut [Partial]) -> Result<()> {
        if let Stage::Settled = self.stage {
            return Ok(());
        }
        for (&share, partial) in asked.iter().zip(&mut *partials) {
            self.shares[share] = partial.hits.take().ok_or_else(malformed)?;
        }
        self.open = match self.stage {
            Stage::Counting { .. } => self.absorb_statistics(asked, partials)?,
            Stage::Ranking(_) | Stage::Settled => self.cut_short(asked),
        };
        let wanted = wanted(self.request);
        self.stage = match self.stage {
            _ if self.open.is_empty() => Stage::Settled,
            Stage::Counting { provisional_hits: 0 } => {
                let most = self.shares.iter().map(|share| share.total).max().unwrap_or(0);
                Stage::Ranking(likely_hits(wanted, most as f64 / self.total() as f64))
            }
            Stage::Counting { .. } => Stage::Ranking(wanted),
            Stage::Ranking(hits) if hits < wanted => Stage::Ranking(wanted),
            Stage::Ranking(_) | Stage::Settled => return Err(malformed()),
        };
        Ok(())
    }

    /// Adds up the statistics, and scores any provisional hits with them. Returns the open shares.
    fn absorb_statistics(
        &mut self,
        asked: &[usize],
        partials: &mut [Partial],
    ) -> Result<Vec<usize>> {
        let words = Words::of(self.request);
        self.statistics = words.add_up(partials.iter().map(|it| it.statistics.clone()))?;
        let whole = words.weigh(self.statistics.clone())?;

        // For each share that left any match out, a label that none of those comes before.
        let mut bounds = Vec::new();
        for (&at, partial) in asked.iter().zip(partials) {
            let share = &mut self.shares[at];
            let Some(provisional) = partial.provisional.take() else {
                bounds.extend(share.has_more.then(|| (at, Label::default())));
                continue;
            };
            let leaf = words.weigh(std::mem::take(&mut partial.statistics))?;
            let (best, bound) = provisional.rescore(&self.request.query, &leaf, &whole)?;
            let scores = best.iter().map(|hit| hit.score).filter(|_| self.request.max_score);
            share.max_score = scores.reduce(f32::max);
            share.best = best;
            bounds.extend(bound.map(|bound| (at, bound)));
        }
        let end = self.end_of_page();
        bounds.retain(|(_, bound)| end.is_none_or(|end| bound <= end));
        Ok(bounds.into_iter().map(|(at, _)| at).collect())
    }

    /// Those of the shares that have just ranked which have more, and whose last hit is on the page.
    fn cut_short(&self, asked: &[usize]) -> Vec<usize> {
        let mut open: Vec<_> =
            asked.iter().copied().filter(|&at| self.shares[at].has_more).collect();
        if !open.is_empty()
            && let Some(end) = self.end_of_page()
        {
            open.retain(|&at| self.shares[at].best.iter().all(|hit| hit.label < *end));
        }
        open
    }

    /// The shares that may have left out a hit of the page. The end of the page can only move
    /// forward as more hits come, so a share that is not among them never will be.
    pub fn open_shares(&self) -> Vec<usize> {
        self.open.clone()
    }

    /// The last hit of the page, if there are enough so far to fill it.
    fn end_of_page(&self) -> Option<&Label> {
        let hits = self.shares.iter().flat_map(|share| &share.best);
        let mut labels: Vec<_> = hits.map(|hit| &hit.label).collect();
        let last = wanted(self.request).checked_sub(1).filter(|&last| last < labels.len())?;
        Some(*labels.select_nth_unstable(last).1)
    }

    /// The page, once no share is open.
    pub fn take(&mut self) -> Result<Hits> {
        let (Request { from, size, sort, .. }, total) = (self.request, self.total());
        let max_score = self.shares.iter().flat_map(|share| share.max_score).reduce(f32::max);
        let mut best: Vec<_> = self.shares.drain(..).flat_map(|share| share.best).collect();
        // Labels tie only if the snapshot sees a key twice, and even then it has just one answer.
        best.sort_unstable_by(|a, b| {
            (&a.label, &a.source, a.score.to_bits()).cmp(&(&b.label, &b.source, b.score.to_bits()))
        });
        let best: Vec<Hit> = best.into_iter().skip(*from).take(*size).collect();
        match best.iter().all(|hit| hit.label.has_values(sort.len() + 1)) {
            true => Ok(Hits { total, max_score, best, has_more: false }),
            false => Err(malformed()),
        }
    }

    fn total(&self) -> u64 {
        self.shares.iter().map(|share| share.total).fold(0, u64::saturating_add)
    }
}

/// How many of `wanted` hits to ask of a share that has this `part` of the matches. One more than
/// it supplies shows that it has no others. To save only a few is not worth the risk.
fn likely_hits(wanted: usize, part: f64) -> usize {
    let mean = wanted as f64 * part;
    let likely = (mean + MARGIN * (mean * (1.0 - part)).sqrt()).ceil() + 1.0;
    if likely < 0.75 * wanted as f64 { likely as usize } else { wanted }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_more_shares_there_are_the_fewer_hits_each_is_asked_for() {
        assert_eq!([1.0, 2.0, 14.0, 300.0].map(|it| likely_hits(20, 1.0 / it)), [20, 20, 7, 2]);
        assert_eq!([0, 1, 10_000].map(|wanted| likely_hits(wanted, 1.0 / 14.0)), [0, 1, 806]);
    }
}
