//! Offering one part's matches as hits, without looking at those that cannot be.

use snapdex_query::{Query, Request, SortBy, SortKey};
use snapdex_schema::Result;
use snapdex_segment::{Doc, Keywords, Numbers, Ordinal, Terms, View};

use super::collector::Collector;
use super::podium::Podium;
use super::rank::{Ranking, has_one_score};
use super::values::SortValues;
use crate::cache::Cache;
use crate::column::Column;
use crate::deadline::Deadline;
use crate::docs::{BLOCK_DOCS, DocSet};
use crate::matching::Compiler;
use crate::scoring::{Prospects, Scorer, Weights, needs_scores};

/// Bounds are worth reading only if there are this many matches for each that must be read.
const MATCHES_A_ZONE: u64 = 4;
/// If one doc in so many matches, the first terms of a keyword are likely to have enough of them.
const DENSE_RATIO: u64 = 16;
/// Fewer matches than this are simply all offered.
const FEW_MATCHES: u64 = 256;

/// Offers the collector those of `matches` that might be hits.
pub(crate) fn offer_part<'a>(
    request: &Request,
    weights: &Weights,
    (part, view): (Compiler, &'a View),
    matches: &DocSet,
    cache: Cache,
    hits: &mut Collector<'a>,
) -> Result<()> {
    let scored = if needs_scores(request) { &request.query } else { &Query::All };
    let values = SortValues::open(&request.sort, part.mapping, part.reader);
    let count = matches.len();
    if let Some(contest) = weights.contest(scored).filter(|_| wants_only_the_best(request))
        && let Some((docs, scores)) =
            contest.finalists((part, view), (hits.wanted(), count), cache)?
    {
        hits.offer(view, &values, &docs, &scores);
        hits.leave(view, &values);
        return Ok(());
    }
    let (scorer, ranking) = (Scorer::new(scored, weights, part)?, hits.ranking);
    let (deadline, scores) = (part.deadline, Vec::new());
    let mut offers = Offers { view, values: &values, matches, scorer, scores, hits, deadline };
    let prospects =
        || Some(Prospects::new(scored, weights, part)).filter(|it| it.is_cheaper_than(count));
    if count >= FEW_MATCHES
        // Zones are visited out of order, in which no cursor can follow.
        && has_one_score(scored)
        && ranking.of_zone(&values, 0).is_some()
        && offers.zones().len() as u64 <= count / MATCHES_A_ZONE
    {
        offers.best_zones_first(offers.hits.wanted())?;
    } else if count >= FEW_MATCHES
        && ranking.is_by_best_score()
        && let Some(mut prospects) = prospects()
    {
        if offers.hits.worst_rank().is_none() && request.search_after.is_none() {
            let scorer = || Scorer::new(scored, weights, part);
            offers.set_bar(prospects.likeliest(), scorer)?;
        }
        offers.only_prospects(prospects)?;
    } else if count >= FEW_MATCHES
        && request.search_after.is_none()
        && !request.max_score
        && let Some(Column::Keywords(column)) = ranking.column(&values)
        && let Some(ordinals) = column.sorted_ordinals()
    {
        let (wanted, is_dense) =
            (offers.hits.wanted(), DENSE_RATIO * count >= part.reader.len().into());
        let podium = Podium::new(wanted, ranking.is_last);
        if is_dense && has_one_score(scored) && ranking.has_values_first(view, count, wanted) {
            offers.best_terms_first(column.terms(), podium)?;
        } else {
            offers.best_ordinals(ordinals, podium)?;
        }
    } else {
        matches.each_block(deadline, |docs| offers.offer(docs))?;
    }
    offers.hits.leave(view, &values);
    Ok(())
}

/// Whether the hits are the matches that score best, with nothing to leave any out or to break ties.
fn wants_only_the_best(request: &Request) -> bool {
    matches!(&request.sort[..], [SortKey { by: SortBy::Score, descending: true, .. }])
        && request.search_after.is_none()
        && request.post_filter.is_none()
}

/// One part's matches on their way to the collector.
struct Offers<'a, 'p, 'v> {
    view: &'a View,
    values: &'p SortValues<'v>,
    matches: &'p DocSet,
    scorer: Scorer<'p>,
    scores: Vec<f32>,
    hits: &'p mut Collector<'a>,
    deadline: &'p Deadline,
}

impl Offers<'_, '_, '_> {
    fn offer(&mut self, docs: &[Doc]) -> Result<()> {
        self.scorer.score(docs, &mut self.scores, self.deadline)?;
        self.hits.offer(self.view, self.values, docs, &self.scores);
        Ok(())
    }

    /// Tells the collector what enough of some likely docs score, before any is offered.
    fn set_bar<'s>(
        &mut self,
        mut docs: Vec<Doc>,
        scorer: impl FnOnce() -> Result<Scorer<'s>>,
    ) -> Result<()> {
        let wanted = self.hits.wanted();
        docs.retain(|&doc| self.matches.contains(doc));
        docs.truncate(3 * wanted);
        docs.sort_unstable();
        if docs.len() >= wanted {
            scorer()?.score(&docs, &mut self.scores, self.deadline)?;
            self.hits.expect(&self.scores);
        }
        Ok(())
    }

    /// Offers every match until a score is known that a hit needs, and then only the prospects.
    fn only_prospects(&mut self, mut prospects: Prospects) -> Result<()> {
        let (mut from, mut docs) = (Doc(0), Vec::new());
        while !self.least_score().is_some_and(|least| prospects.has_all_that_reach(least)) {
            self.matches.next_docs(from, FEW_MATCHES as usize, &mut docs);
            let Some(last) = docs.last() else { return Ok(()) };
            from = Doc(last.0 + 1);
            self.deadline.spend(docs.len())?;
            self.offer(&docs)?;
        }
        prospects.begin_at(from);
        while let Some(least) = self.least_score()
            && prospects.next(least, &mut docs, self.deadline)?
        {
            // Few reach the score, so it is cheaper to ask which are matches afterwards.
            self.scorer.score(&docs, &mut self.scores, self.deadline)?;
            for (&doc, &score) in docs.iter().zip(&self.scores) {
                if score >= least && self.matches.contains(doc) {
                    self.hits.offer(self.view, self.values, &[doc], &[score]);
                }
            }
        }
        Ok(())
    }

    fn least_score(&mut self) -> Option<f32> {
        Some(Ranking::score_of(self.hits.worst_rank()?))
    }

    /// Offers only the matches with the best ordinals so far, and NULLs, so that few texts are read.
    fn best_ordinals(&mut self, column: Keywords, mut podium: Podium) -> Result<()> {
        let (ranking, mut ordinals, mut docs) = (self.hits.ranking, Vec::new(), Vec::new());
        self.matches.each_block(self.deadline, |block| {
            column.gather(block, &mut ordinals);
            docs.clear();
            for (&doc, &ordinal) in block.iter().zip(&ordinals) {
                let rank = ranking.of_number(Some(ordinal.0.into()));
                if ordinal == Ordinal::NULL || podium.admits(rank, &self.values.keys, doc) {
                    docs.push(doc);
                }
            }
            self.offer(&docs)
        })
    }

    /// Offers the matches among the docs of each term in turn, until there have been enough.
    fn best_terms_first(&mut self, terms: Terms, mut podium: Podium) -> Result<()> {
        let (ranking, keys, mut docs) = (self.hits.ranking, &self.values.keys, Vec::new());
        let rank_of = |ordinal: u32| ranking.of_number(Some(ordinal.into()));
        let is_reversed = rank_of(1) < rank_of(0);
        for nth in 0..terms.len() {
            let ordinal = if is_reversed { terms.len() - 1 - nth } else { nth };
            let (rank, mut postings) = (rank_of(ordinal), terms.postings(Ordinal(ordinal)));
            if rank > podium.worst_rank() {
                break;
            }
            while postings.next_block() {
                self.deadline.spend(postings.docs().len())?;
                if podium.may_admit_any(rank, keys, postings.docs()) {
                    postings.docs().clone_into(&mut docs);
                    self.matches.retain(&mut docs);
                    docs.retain(|&doc| podium.admits(rank, keys, doc));
                    self.offer(&docs)?;
                }
            }
        }
        Ok(())
    }

    /// The zones from the first match to the last.
    fn zones(&self) -> std::ops::Range<u32> {
        let reach = self.matches.reach();
        reach.start.0 / Numbers::ZONE_DOCS..reach.end.0.div_ceil(Numbers::ZONE_DOCS)
    }

    /// Offers the zones with the best bounds, in ever larger batches, until the rest are too poor.
    fn best_zones_first(&mut self, wanted: usize) -> Result<()> {
        let (ranking, first_rank) = (self.hits.ranking, self.hits.first_rank());
        let best_rank = |zone| {
            let ranks = ranking.of_zone(self.values, zone)?;
            (*ranks.end() >= first_rank).then_some((*ranks.start(), zone))
        };
        let mut zones: Vec<_> = self.zones().filter_map(best_rank).collect();
        let (mut batch, mut docs) = (wanted.div_ceil(2), Vec::new());
        loop {
            let worst = self.hits.worst_rank().unwrap_or(i64::MAX);
            zones.retain(|&(rank, _)| rank <= worst);
            if let Some(podium) = &self.hits.podium {
                zones.retain(|&(rank, zone)| podium.may_admit(rank, &self.values.keys, zone));
            }
            self.deadline.spend(zones.len())?;
            let Some(last) = batch.min(zones.len()).checked_sub(1) else { return Ok(()) };
            zones.select_nth_unstable(last);
            zones[..=last].sort_unstable_by_key(|&(_, zone)| zone);
            for some in zones[..=last].chunks(BLOCK_DOCS / Numbers::ZONE_DOCS as usize) {
                docs.clear();
                for &(_, zone) in some {
                    let [start, end] = [zone, zone + 1].map(|at| Doc(at * Numbers::ZONE_DOCS));
                    self.matches.push_docs(&mut docs, start..end);
                }
                self.deadline.spend(docs.len())?;
                self.offer(&docs)?;
            }
            zones.drain(..=last);
            batch += batch.div_ceil(2);
        }
    }
}
