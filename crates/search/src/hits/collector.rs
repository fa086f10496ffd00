//! Keeping the best hits so far.
//!
//! A doc is first kept as a *contender*, by its rank alone, and most are pushed out again before
//! anything else of them is read. Labels are written at the end, or when so many contenders tie that
//! they could not all be kept.

use std::hint::black_box;

use snapdex_query::Request;
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{Doc, View};

use super::podium::Podium;
use super::provisional::ProvisionalCollector;
use super::rank::Ranking;
use super::source::write_sources;
use super::values::SortValues;
use super::wanted;
use crate::deadline::Deadline;
use crate::label::Label;
use crate::round::{Hit, Hits};

/// How many contenders may tie before they are told apart.
const MOST_TIES: usize = 512;

/// The best hits so far.
pub(crate) struct Collector<'a> {
    request: &'a Request,
    mapping: &'a Mapping,
    pub(super) ranking: Ranking<'a>,
    total: u64,
    max_score: Option<f32>,
    contenders: Best<'a, i64>,
    labelled: Best<'a, Label>,
    /// It is begun once so many contenders have tied that some were labelled.
    pub(super) podium: Option<Podium>,
    after: Option<(i64, Label)>,
    ranks: Vec<i64>,
    /// If the scores are only estimates, this takes all that is offered.
    pub provisional: Option<ProvisionalCollector<'a>>,
}

/// A doc of some part.
#[derive(Clone, Copy)]
struct Found<'a> {
    view: &'a View,
    doc: Doc,
    score: f32,
}

/// The docs that come first by some order, and any that tie with the last of them.
struct Best<'a, Order> {
    wanted: usize,
    kept: Vec<(Order, Found<'a>)>,
    /// How many may be kept before the worst are dropped.
    room: usize,
    /// There are enough docs that are no worse than this.
    worst: Option<Order>,
}

impl<'a> Collector<'a> {
    /// A collector of the best `hits`.
    pub fn new(request: &'a Request, mapping: &'a Mapping, hits: usize) -> Self {
        let ranking = Ranking::of(request);
        let after = request.search_after.as_ref().map(|values| {
            let mut label = Label::default();
            for (key, value) in request.sort.iter().zip(values) {
                label.push_scalar(value.as_ref(), key.descending, key.nulls);
            }
            (ranking.of_scalar(values.first().and_then(Option::as_ref)), label)
        });
        let (contenders, labelled) = (Best::new(hits), Best::new(hits));
        let (total, max_score, podium, ranks) = Default::default();
        Collector {
            request,
            mapping,
            ranking,
            total,
            max_score,
            contenders,
            labelled,
            podium,
            after,
            ranks,
            provisional: None,
        }
    }

    /// A collector that passes all offers on.
    pub fn provisional(request: &'a Request, mapping: &'a Mapping, hits: usize) -> Self {
        let provisional = ProvisionalCollector::new(request, hits);
        let collector = Collector::new(request, mapping, provisional.wanted());
        Collector { provisional: Some(provisional), ..collector }
    }

    /// How many hits it collects.
    pub fn wanted(&self) -> usize {
        self.contenders.wanted
    }

    /// Counts matches towards the total.
    pub fn count(&mut self, matches: u64) {
        self.total += matches;
    }

    /// Any doc with a lower rank than this is on an earlier page. It still counts for `max_score`.
    pub(super) fn first_rank(&self) -> i64 {
        self.after.as_ref().filter(|_| !self.request.max_score).map_or(i64::MIN, |after| after.0)
    }

    /// No doc with a higher rank than this is a hit. `None` until enough docs have been offered.
    pub(super) fn worst_rank(&mut self) -> Option<i64> {
        if let Some(provisional) = &self.provisional {
            return provisional.threshold().map(|score| self.ranking.of_score(score));
        }
        // Waiting for a few more keeps the cost of dropping them constant for each.
        if self.contenders.kept.len() + self.contenders.room / 3 >= self.contenders.room {
            self.contenders.drop_worst();
        }
        self.contenders.worst
    }

    /// Notes that docs will be offered with these scores, which are what ranks them.
    pub(super) fn expect(&mut self, scores: &[f32]) {
        if let Some(provisional) = &mut self.provisional {
            return provisional.expect(scores);
        }
        let mut ranks: Vec<_> = scores.iter().map(|&score| self.ranking.of_score(score)).collect();
        if let Some(last) = self.contenders.wanted.checked_sub(1).filter(|&at| at < ranks.len()) {
            self.contenders.worst = Some(*ranks.select_nth_unstable(last).1);
        }
    }

    /// Considers a block of one part's matches, with their scores.
    pub(super) fn offer(
        &mut self,
        view: &'a View,
        part: &SortValues,
        docs: &[Doc],
        scores: &[f32],
    ) {
        if let Some(provisional) = &mut self.provisional {
            return provisional.offer(view, docs, scores);
        }
        if self.request.max_score {
            self.max_score = scores.iter().copied().chain(self.max_score).reduce(f32::max);
        }
        let mut ranks = std::mem::take(&mut self.ranks);
        self.ranking.rank(part, docs, scores, &mut ranks);
        let (first, mut worst) = (self.first_rank(), self.contenders.worst.unwrap_or(i64::MAX));
        for (at, &rank) in ranks.iter().enumerate() {
            // One comparison, since either of two would go both ways at random.
            if rank.wrapping_sub(first) as u64 <= worst.abs_diff(first) {
                self.admit(part, rank, Found { view, doc: docs[at], score: scores[at] });
                worst = self.contenders.worst.unwrap_or(i64::MAX);
            }
        }
        self.ranks = ranks;
    }

    fn admit(&mut self, part: &SortValues, rank: i64, found: Found<'a>) {
        match &self.after {
            Some((after, _)) if rank < *after => {}
            // It may be on an earlier page, so it must not push any contender out.
            Some((after, _)) if rank == *after => self.label(part, found),
            _ => {
                let podium = self.podium.as_mut().filter(|_| self.ranking.is_exact(part, rank));
                if podium.is_some_and(|podium| !podium.admits(rank, &part.keys, found.doc)) {
                    return;
                }
                self.contenders.push(rank, found);
            }
        }
        self.settle_ties(found.view, part, 2);
    }

    /// Ends the offers of one part.
    pub(super) fn leave(&mut self, view: &View, part: &SortValues) {
        self.settle_ties(view, part, 1);
    }

    /// Labels the part's contenders that tie for last, if there are too many by some factor. The
    /// better ones stay, since it is by them that the worst rank will improve.
    fn settle_ties(&mut self, view: &View, part: &SortValues, factor: usize) {
        if self.contenders.kept.len() > factor * (2 * self.contenders.wanted + MOST_TIES) {
            self.contenders.drop_worst();
            let worst = self.contenders.worst;
            self.label_part(view, part, |rank| Some(rank) == worst);
            if self.ranking.is_last && self.podium.is_none() {
                self.podium = Some(Podium::new(self.contenders.wanted, true));
            }
        }
    }

    /// Labels some of one part's contenders. Others' wait, since a search opens one part at a time.
    fn label_part(&mut self, view: &View, part: &SortValues, is_chosen: impl Fn(i64) -> bool) {
        let kept = &mut self.contenders.kept;
        let others = kept.iter().rposition(|(_, found)| !std::ptr::eq(found.view, view));
        let own = others.map_or(0, |last| last + 1)..;
        let own: Vec<_> = kept.extract_if(own, |(rank, _)| is_chosen(*rank)).collect();
        // A loop that only loads lets the cache misses overlap.
        own.iter().for_each(|(_, found)| _ = black_box(part.keys.get(found.doc)));
        own.into_iter().for_each(|(_, found)| self.label(part, found));
    }

    fn label(&mut self, part: &SortValues, found: Found<'a>) {
        let mut label = part.label(found.doc, found.score);
        if self.after.as_ref().is_none_or(|(_, after)| label > *after) {
            part.push_key(&mut label, found.doc, false);
            self.labelled.push(label, found);
        }
    }

    pub fn finish(mut self, deadline: &Deadline) -> Result<Hits> {
        self.contenders.drop_worst();
        while let Some(&(_, Found { view, .. })) = self.contenders.kept.last() {
            let reader = view.part().reader();
            self.label_part(
                view,
                &SortValues::open(&self.request.sort, self.mapping, &reader),
                |_| true,
            );
        }
        self.labelled.drop_worst();
        let mut kept = self.labelled.kept;
        kept.sort_unstable_by_key(|(_, found)| std::ptr::from_ref(found.view));
        let mut best = Vec::with_capacity(kept.len());
        for of_part in kept.chunk_by(|a, b| std::ptr::eq(a.1.view, b.1.view)) {
            let first = best.len();
            best.extend(of_part.iter().map(|(label, found)| Hit {
                label: label.into(),
                score: found.score,
                source: String::new(),
            }));
            if let Some(fields) = &self.request.source {
                let (reader, hits) = (of_part[0].1.view.part().reader(), &mut best[first..]);
                let docs: Vec<_> = of_part.iter().map(|(_, found)| found.doc).collect();
                write_sources(fields, self.mapping, &reader, &docs, hits, deadline)?;
            }
        }
        let is_short = self.contenders.wanted < wanted(self.request);
        let has_more =
            is_short && (self.contenders.wanted..self.total as usize).contains(&best.len());
        Ok(Hits { total: self.total, max_score: self.max_score, best, has_more })
    }
}

impl<'a, Order: Ord + Clone> Best<'a, Order> {
    fn new(wanted: usize) -> Self {
        Best { wanted, kept: Vec::new(), room: 2 * wanted, worst: None }
    }

    fn push(&mut self, order: Order, found: Found<'a>) {
        if self.worst.as_ref().is_none_or(|worst| order <= *worst) {
            self.kept.push((order, found));
            if self.kept.len() >= self.room {
                self.drop_worst();
            }
        }
    }

    /// Those that stay keep their order, and so each part's stay together.
    fn drop_worst(&mut self) {
        if let Some(last) = self.wanted.checked_sub(1).filter(|&at| at < self.kept.len()) {
            let mut orders: Vec<_> = self.kept.iter().map(|(order, _)| order).collect();
            let worst = Order::clone(orders.select_nth_unstable(last).1);
            self.kept.retain(|(order, _)| *order <= worst);
            self.room = 2 * self.kept.len();
            self.worst = Some(worst);
        }
    }
}
