//! Walking the tallies: once to ask about what is open, and once more to take in the replies.
//!
//! The two walks must visit the same tallies in the same order, since nothing else ties a reply to
//! its ask.

use std::mem;

use snapdex_query::{Aggregation, AggregationKind, MetricKind};
use snapdex_schema::{Mapping, Result};

use super::best::beats_the_rest;
use super::choice::Wanted;
use super::gaps::Gaps;
use super::order;
use super::pages::Pager;
use super::replies::Replies;
use super::tally::{Bucket, Budget, Choice, Stage, Tally};
use super::top::{Verdict, judge};
use crate::label::Label;
use crate::round::{
    Ask, Asks, GroupList, Reply, Top, add_up_groups, are_plain_numbers, inline_metrics, malformed,
};

/// About how many groups all shares together may send in one round.
const ROUND_GROUPS: usize = 1 << 20;
/// How many groups a sub-aggregation counts as, where groups must be weighed to be put in order.
const WEIGHING_GROUPS: usize = 8;
/// The least allowance of a reply, however many there are.
const MIN_ALLOWANCE: usize = 4;
/// The most groups that a share adds to its top, to save a second round.
const SPARE_GROUPS: usize = 2048;
/// How many groups a share adds to its first by a metric, so that the rest are far behind.
const SPARE_CANDIDATES: usize = 100;

/// The aggregations of one search.
pub(crate) struct Merger<'a> {
    aggregations: &'a [Aggregation],
    tallies: Vec<Tally>,
    context: Context<'a>,
}

struct Context<'a> {
    mapping: &'a Mapping,
    shares: usize,
    budget: Budget,
    gaps: Gaps,
}

/// One round's asks, while they are being listed.
#[derive(Default)]
struct Asking {
    list: Vec<Ask>,
    /// Into how many portions the round's groups are divided.
    portions: usize,
}

impl<'a> Merger<'a> {
    pub fn new(
        aggregations: &'a [Aggregation],
        mapping: &'a Mapping,
        shares: usize,
    ) -> Result<Self> {
        let mut context =
            Context { mapping, shares, budget: Budget::default(), gaps: Gaps::default() };
        Ok(Merger { aggregations, tallies: context.open_all(aggregations)?, context })
    }

    pub fn asks(&self) -> Asks {
        let mut asking = Asking::default();
        self.context.ask_all(&self.tallies, self.aggregations, &mut asking);
        let allowance = ROUND_GROUPS / (asking.portions * self.context.shares).max(1);
        Asks { list: asking.list, allowance: allowance.max(MIN_ALLOWANCE) }
    }

    /// Takes each share's replies to the last [`asks`](Self::asks).
    pub fn absorb(&mut self, shares: impl Iterator<Item = Vec<Reply>>) -> Result<()> {
        let mut replies = Replies::new(shares);
        self.context.absorb_all(&mut self.tallies, self.aggregations, &mut replies)?;
        replies.finish()
    }

    /// Whether there is no more to ask.
    pub fn is_settled(&self) -> bool {
        self.tallies.iter().all(Tally::is_settled)
    }

    /// The tallies, once they are settled.
    pub fn take(&mut self) -> Vec<Tally> {
        order::sort_all(&mut self.tallies, self.aggregations, self.context.mapping);
        mem::take(&mut self.tallies)
    }
}

impl Context<'_> {
    fn open_all(&mut self, aggregations: &[Aggregation]) -> Result<Vec<Tally>> {
        self.budget.add_results(aggregations.len())?;
        aggregations.iter().map(|aggregation| self.open(aggregation)).collect()
    }

    fn open(&mut self, aggregation: &Aggregation) -> Result<Tally> {
        let count = match &aggregation.kind {
            AggregationKind::Metric(metric) => return Ok(self.open_metric(metric.kind)),
            AggregationKind::Filter(_) => {
                return Ok(fixed(vec![self.open_all(&aggregation.subs)?]));
            }
            AggregationKind::Filters(filters) => filters.queries.len(),
            AggregationKind::Ranges(ranges) => ranges.buckets.len(),
            AggregationKind::Terms(_)
            | AggregationKind::Histogram(_)
            | AggregationKind::Composite(_) => {
                return Ok(Tally::Choosing(Box::new(Choice::new(aggregation, self.shares))));
            }
        };
        self.budget.add_buckets(count)?;
        Ok(fixed((0..count).map(|_| self.open_all(&aggregation.subs)).collect::<Result<_>>()?))
    }

    fn ask_all(&self, tallies: &[Tally], aggregations: &[Aggregation], asking: &mut Asking) {
        for (tally, aggregation) in tallies.iter().zip(aggregations) {
            self.ask(tally, aggregation, asking);
        }
    }

    fn ask(&self, tally: &Tally, aggregation: &Aggregation, asking: &mut Asking) {
        match tally {
            _ if tally.is_settled() => asking.list.push(Ask::Skip),
            Tally::Skipped | Tally::Figures(_) => asking.list.push(Ask::Figures),
            Tally::OwnDistinct => asking.list.push(Ask::Distinct),
            Tally::Distinct(pager, _) if self.is_of_numbers(aggregation) => {
                asking.portions += 1;
                asking.list.push(Ask::Numbers { after: pager.last_number() });
            }
            Tally::Distinct(pager, _) => asking.page(pager, usize::MAX, 1),
            Tally::Fixed { buckets, .. } => {
                asking.list.push(Ask::Each);
                buckets.iter().for_each(|it| self.ask_all(&it.subs, &aggregation.subs, asking));
            }
            Tally::Choosing(choice) => self.ask_to_choose(&choice.stage, aggregation, asking),
            Tally::Chosen { buckets, .. } => self.ask_within(buckets, aggregation, asking),
        }
    }

    fn is_of_numbers(&self, of: &Aggregation) -> bool {
        matches!(&of.kind, AggregationKind::Metric(it) if are_plain_numbers(&it.values, self.mapping))
    }

    fn ask_to_choose(&self, stage: &Stage, aggregation: &Aggregation, asking: &mut Asking) {
        let wanted = Wanted::of(aggregation);
        match stage {
            Stage::Top { is_long: true } => {
                asking.portions += 1;
                asking.list.push(Ask::Top { size: usize::MAX, spare: 0 });
            }
            Stage::Top { is_long: false } => {
                let spare = if self.shares == 1 { 0 } else { SPARE_GROUPS };
                asking.portions += 1;
                asking.list.push(Ask::Top { size: wanted.size, spare });
            }
            Stage::Best if self.shares == 1 => {
                asking.portions += 1;
                asking.list.push(Ask::Best { size: wanted.size, min_count: wanted.min_count });
            }
            Stage::Best => {
                // Every share will be asked about the groups of all.
                asking.portions += self.shares;
                asking
                    .list
                    .push(Ask::Best { size: 2 * wanted.size + SPARE_CANDIDATES, min_count: 1 });
            }
            Stage::Recount { unsure: labels, .. } | Stage::Verify { labels, .. } => {
                asking.list.push(Ask::Count(labels.clone()));
            }
            Stage::Page(pager) => {
                let is_inline =
                    |path: &&[usize]| inline_metrics(aggregation).any(|it| *path == [it.0]);
                let is_weighed =
                    wanted.is_ranked && !order::paths(aggregation).iter().all(is_inline);
                let weighed = if is_weighed { count_all(&aggregation.subs) } else { 0 };
                asking.page(pager, wanted.page_limit(), 1 + WEIGHING_GROUPS * weighed);
            }
            Stage::Weigh(_, buckets) => self.ask_within(buckets, aggregation, asking),
        }
    }

    fn ask_within(&self, buckets: &[Bucket], aggregation: &Aggregation, asking: &mut Asking) {
        let open = buckets.iter().filter(|bucket| !bucket.is_settled());
        asking.list.push(Ask::Within(open.clone().map(|bucket| bucket.label.clone()).collect()));
        open.for_each(|bucket| self.ask_all(&bucket.subs, &aggregation.subs, asking));
    }

    fn absorb_all(
        &mut self,
        tallies: &mut [Tally],
        aggregations: &[Aggregation],
        replies: &mut Replies,
    ) -> Result<()> {
        let mut open = tallies.iter_mut().zip(aggregations).filter(|(it, _)| !it.is_settled());
        open.try_for_each(|(tally, aggregation)| self.absorb(tally, aggregation, replies))
    }

    fn absorb(&mut self, tally: &mut Tally, of: &Aggregation, replies: &mut Replies) -> Result<()> {
        match tally {
            Tally::Skipped => {}
            Tally::Figures(figures) => *figures = Some(replies.figures()?),
            Tally::OwnDistinct => {
                *tally = match replies.own_distinct()? {
                    Some(count) => Tally::Distinct(Pager::Finished, count),
                    None => Tally::Distinct(Pager::After(None), 0),
                };
            }
            Tally::Distinct(pager, count) if self.is_of_numbers(of) => {
                *count += pager.absorb_numbers(replies.number_pages()?)?;
            }
            Tally::Distinct(pager, count) => *count += pager.absorb(replies.pages()?)?.len() as u64,
            Tally::Fixed { buckets, counted } => {
                *counted = true;
                for bucket in buckets {
                    bucket.count = replies.count()?;
                    self.absorb_all(&mut bucket.subs, &of.subs, replies)?;
                }
            }
            Tally::Choosing(choice) => match self.choose(choice, of, replies)? {
                Some(stage) => choice.stage = stage,
                None => *tally = self.close(choice, of)?,
            },
            Tally::Chosen { buckets, .. } => self.absorb_within(buckets, of, replies)?,
        }
        Ok(())
    }

    fn absorb_within(
        &mut self,
        buckets: &mut [Bucket],
        of: &Aggregation,
        replies: &mut Replies,
    ) -> Result<()> {
        buckets.iter_mut().try_for_each(|it| self.absorb_all(&mut it.subs, &of.subs, replies))
    }

    /// Takes a choice one step on, and gives its next stage unless it has been made.
    fn choose(
        &mut self,
        choice: &mut Choice,
        of: &Aggregation,
        replies: &mut Replies,
    ) -> Result<Option<Stage>> {
        const READ_ALL: Stage = Stage::Page(Pager::After(None));
        let wanted = Wanted::of(of);
        let (pager, found) = match mem::replace(&mut choice.stage, READ_ALL) {
            Stage::Top { is_long } => {
                let Some(tops) = replies.tops()?.map(with_common_metrics) else {
                    return Ok(Some(READ_ALL));
                };
                choice.total = tops.iter().map(|top| top.total).fold(0, u64::saturating_add);
                match judge(&tops, wanted.size, wanted.min_count) {
                    Verdict::Unproven if !is_long && wanted.min_count > 0 && self.shares > 1 => {
                        return Ok(Some(Stage::Top { is_long: true }));
                    }
                    Verdict::Unproven => return Ok(Some(READ_ALL)),
                    Verdict::Among { sure, unsure } if unsure.is_empty() => {
                        (Pager::Finished, wanted.buckets(sure, of))
                    }
                    Verdict::Among { sure, unsure } => {
                        return Ok(Some(Stage::Recount { sure, unsure }));
                    }
                }
            }
            Stage::Recount { mut sure, unsure } => {
                sure.extend(replies.groups(unsure, of)?);
                (Pager::Finished, wanted.buckets(sure, of))
            }
            Stage::Best => {
                let Some(tops) = replies.tops()?.map(with_common_metrics) else {
                    return Ok(Some(READ_ALL));
                };
                choice.total = tops.iter().map(|top| top.total).fold(0, u64::saturating_add);
                let (groups, rests): (Vec<_>, Vec<_>) =
                    tops.into_iter().map(|top| (top.groups.to_groups(), top.best_of_rest)).unzip();
                let mut groups = groups.into_iter().flatten().collect();
                add_up_groups(&mut groups);
                let rests: Vec<_> = rests.into_iter().flatten().collect();
                if self.shares > 1 && !rests.is_empty() {
                    let labels = groups.into_iter().map(|group| group.label).collect();
                    return Ok(Some(Stage::Verify { labels, rests }));
                }
                let mut found = wanted.buckets(groups, of);
                if self.needs_weighing(&mut found, of) {
                    return Ok(Some(Stage::Weigh(Pager::Finished, found)));
                }
                (Pager::Finished, found)
            }
            Stage::Verify { labels, rests } => {
                let mut found = wanted.buckets(replies.groups(labels, of)?, of);
                // Later keys may not be known yet, but only the first matters to the proof.
                order::sort(&mut found, of, self.mapping);
                let last = found.get(wanted.size.saturating_sub(1));
                if last.and_then(|it| beats_the_rest(it, &rests, of, self.mapping)) != Some(true) {
                    return Ok(Some(READ_ALL));
                }
                if self.needs_weighing(&mut found, of) {
                    return Ok(Some(Stage::Weigh(Pager::Finished, found)));
                }
                (Pager::Finished, found)
            }
            Stage::Page(mut pager) => {
                let pages = replies.pages()?;
                choice.total = pages.iter().map(|page| page.total).fold(0, u64::saturating_add);
                let mut found = wanted.buckets(pager.absorb(pages)?, of);
                if wanted.is_ranked && self.needs_weighing(&mut found, of) {
                    return Ok(Some(Stage::Weigh(pager, found)));
                }
                (pager, found)
            }
            Stage::Weigh(pager, mut found) => {
                self.absorb_within(&mut found, of, replies)?;
                if !found.iter().all(Bucket::is_settled) {
                    return Ok(Some(Stage::Weigh(pager, found)));
                }
                (pager, found)
            }
        };
        self.keep_best(&mut choice.best, found, of)?;
        let is_full = !wanted.is_ranked && choice.best.len() == wanted.size;
        Ok((!is_full && !matches!(pager, Pager::Finished)).then_some(Stage::Page(pager)))
    }

    /// Opens the sub-aggregations that the order depends on, and says whether any is not known yet.
    fn needs_weighing(&self, buckets: &mut [Bucket], of: &Aggregation) -> bool {
        let paths = order::paths(of);
        buckets.iter_mut().for_each(|it| self.open_along(&paths, &of.subs, &mut it.subs));
        !buckets.iter().all(Bucket::is_settled)
    }

    fn keep_best(
        &mut self,
        best: &mut Vec<Bucket>,
        found: Vec<Bucket>,
        of: &Aggregation,
    ) -> Result<()> {
        let wanted = Wanted::of(of);
        let before = best.len();
        if best.is_empty() {
            *best = found
        } else {
            best.extend(found)
        }
        if wanted.is_ranked {
            order::sort(best, of, self.mapping);
        }
        best.truncate(wanted.size);
        best.shrink_to_fit();
        // These may yet give way to better ones, but the response will have at least as many.
        self.budget.add_buckets(best.len() - before)
    }

    /// Makes buckets of the best groups, with their sub-aggregations still to be asked about.
    fn close(&mut self, choice: &mut Choice, of: &Aggregation) -> Result<Tally> {
        let mut buckets = mem::take(&mut choice.best);
        let values = Wanted::of(of).values;
        if !buckets.iter().all(|bucket| bucket.label.has_values(values)) {
            return Err(malformed());
        }
        if let AggregationKind::Histogram(histogram) = &of.kind
            && histogram.min_doc_count == 0
        {
            self.gaps.fill(&mut buckets, histogram, &mut self.budget)?;
        }
        if !of.subs.is_empty() {
            // The same groups are then asked about in the same words, whatever their counts are,
            // which lets the shares answer from their caches.
            buckets.sort_unstable_by(|a, b| a.label.cmp(&b.label));
            buckets.iter_mut().try_for_each(|bucket| self.open_subs(bucket, of))?;
        }
        let others =
            buckets.iter().map(|bucket| bucket.count).fold(choice.total, u64::saturating_sub);
        Ok(Tally::Chosen { buckets, others })
    }

    /// Opens the sub-aggregations of a chosen bucket, except for the metrics that are known already.
    fn open_subs(&mut self, bucket: &mut Bucket, of: &Aggregation) -> Result<()> {
        self.budget.add_results(of.subs.len())?;
        bucket.subs.resize_with(of.subs.len(), || Tally::Skipped);
        for (tally, sub) in bucket.subs.iter_mut().zip(&of.subs) {
            if !matches!(tally, Tally::Figures(Some(_))) {
                *tally = self.open(sub)?;
            }
            if let (Tally::Figures(figures), 0) = (tally, bucket.count) {
                figures.get_or_insert_default();
            }
        }
        Ok(())
    }

    /// Opens the sub-aggregations that lie on some paths, which go through filters to a metric.
    fn open_along(&self, paths: &[&[usize]], aggregations: &[Aggregation], tallies: &mut [Tally]) {
        for (place, (aggregation, tally)) in aggregations.iter().zip(tallies).enumerate() {
            let rests = paths.iter().filter_map(|path| path.strip_prefix(&[place]));
            if rests.clone().next().is_none() || !matches!(tally, Tally::Skipped) {
                continue;
            }
            *tally = if let AggregationKind::Metric(metric) = &aggregation.kind {
                self.open_metric(metric.kind)
            } else {
                let mut subs: Vec<_> = aggregation.subs.iter().map(|_| Tally::Skipped).collect();
                self.open_along(&Vec::from_iter(rests), &aggregation.subs, &mut subs);
                fixed(vec![subs])
            };
        }
    }

    fn open_metric(&self, kind: MetricKind) -> Tally {
        match (kind, self.shares) {
            (MetricKind::Cardinality, 1) => Tally::OwnDistinct,
            (MetricKind::Cardinality, _) => Tally::Distinct(Pager::After(None), 0),
            _ => Tally::Figures(None),
        }
    }
}

impl Asking {
    fn page(&mut self, pager: &Pager, limit: usize, portions: usize) {
        let after = if let Pager::After(after) = pager { after.clone() } else { None };
        self.portions += portions;
        self.list.push(Ask::Page { after, limit });
    }
}

/// A share with very many groups leaves some metrics out. The others' figures for those are then of
/// no use, and the chosen buckets are asked for them in a later round.
fn with_common_metrics(mut tops: Vec<Top>) -> Vec<Top> {
    let lists = tops.iter().map(|top| &top.groups).filter(|groups| groups.len() > 0);
    if let Some(common) = lists.map(GroupList::metrics_per_group).min() {
        tops.iter_mut().for_each(|top| top.groups.truncate_metrics(common));
    }
    tops
}

fn count_all(aggregations: &[Aggregation]) -> usize {
    aggregations.iter().map(|aggregation| 1 + count_all(&aggregation.subs)).sum()
}

fn fixed(subs: Vec<Vec<Tally>>) -> Tally {
    let buckets = subs.into_iter().map(|subs| Bucket { label: Label::default(), count: 0, subs });
    Tally::Fixed { buckets: buckets.collect(), counted: false }
}
