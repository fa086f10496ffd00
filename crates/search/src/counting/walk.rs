//! Following a round's asks down the tree of aggregations.

use std::slice;

use foldhash::HashMap;
use snapdex_query::{Aggregation, AggregationKind};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::View;

use super::counts::Counts;
use super::fixed::{count_ranges, in_range, matching};
use super::grouping::Grouping;
use super::metrics::figures;
use super::ordinals::OrdinalCounts;
use crate::deadline::Deadline;
use crate::docs::Rows;
use crate::label::Label;
use crate::round::{Ask, Asks, Group, Page, Reply, malformed};

/// One share's replies, where `matches` are the rows that the query matches in `views`.
pub(crate) fn reply_to(
    asks: &Asks,
    aggregations: &[Aggregation],
    mapping: &Mapping,
    views: &[View],
    matches: &Rows,
    deadline: &Deadline,
) -> Result<Vec<Reply>> {
    let mut walk = Walk {
        mapping,
        views,
        deadline,
        asks: asks.list.iter(),
        allowance: asks.allowance,
        replies: Vec::new(),
        ordinals: OrdinalCounts::default(),
        all_labels: HashMap::default(),
    };
    walk.level(aggregations, matches)?;
    Ok(walk.replies)
}

struct Walk<'a> {
    mapping: &'a Mapping,
    views: &'a [View],
    deadline: &'a Deadline,
    asks: slice::Iter<'a, Ask>,
    allowance: usize,
    replies: Vec<Reply>,
    ordinals: OrdinalCounts,
    /// For each `terms` that wants empty buckets, the labels of all visible rows, in order.
    all_labels: HashMap<*const Aggregation, Vec<Label>>,
}

impl Walk<'_> {
    fn level(&mut self, aggregations: &[Aggregation], rows: &Rows) -> Result<()> {
        aggregations.iter().try_for_each(|aggregation| self.reply(aggregation, rows))
    }

    fn reply(&mut self, aggregation: &Aggregation, rows: &Rows) -> Result<()> {
        self.deadline.spend(16)?;
        let reply = match (self.asks.next().ok_or_else(malformed)?, &aggregation.kind) {
            (Ask::Skip, _) => return Ok(()),
            (Ask::Each, _) => return self.each(aggregation, rows),
            (Ask::Within(labels), _) => return self.within(aggregation, rows, labels),
            (Ask::Count(labels), _) => {
                let counts = self.count(aggregation, rows, Counts::of_all())?;
                self.replies.extend(labels.iter().map(|label| Reply::Count(counts.get(label))));
                return Ok(());
            }
            (Ask::Figures, AggregationKind::Metric(metric)) => {
                Reply::Figures(figures(&metric.values, self.mapping, rows, self.deadline)?.into())
            }
            (Ask::Figures, _) => return Err(malformed()),
            (Ask::Distinct, _) => {
                Reply::Count(self.count(aggregation, rows, Counts::of_all())?.len() as u64)
            }
            (&Ask::Top { size, spare }, _) => {
                // One more than may be sent, since the reply names the best of the rest.
                let wanted = size.max(1).saturating_add(spare).saturating_add(1);
                let grouping = Grouping::new(&aggregation.kind, self.mapping, self.deadline)?;
                let counts = grouping.count_largest(rows, wanted, &mut self.ordinals)?;
                Reply::Top(counts.into_top(size, spare, self.allowance).into())
            }
            (Ask::Page { after, limit }, _) => {
                Reply::Page(self.page(aggregation, rows, after, self.allowance.min(*limit))?)
            }
        };
        self.replies.push(reply);
        Ok(())
    }

    fn count(&mut self, of: &Aggregation, rows: &Rows, mut counts: Counts) -> Result<Counts> {
        let grouping = Grouping::new(&of.kind, self.mapping, self.deadline)?;
        grouping.count(rows, &mut counts, &mut self.ordinals)?;
        Ok(counts)
    }

    fn page(
        &mut self,
        aggregation: &Aggregation,
        rows: &Rows,
        after: &Option<Label>,
        limit: usize,
    ) -> Result<Page> {
        let mut counts = self.count(aggregation, rows, Counts::of_first(limit, after.clone()))?;
        if matches!(&aggregation.kind, AggregationKind::Terms(terms) if terms.min_doc_count == 0) {
            let labels = self.all_labels(aggregation)?;
            let first = labels.partition_point(|label| Some(label) <= after.as_ref());
            // More than fit, so that the page knows whether it is the last.
            let labels = labels[first..].iter().take(limit.saturating_add(2));
            labels.for_each(|label| counts.add(label, 0));
        }
        Ok(counts.into_page(self.allowance))
    }

    fn all_labels(&mut self, aggregation: &Aggregation) -> Result<&[Label]> {
        let key = std::ptr::from_ref(aggregation);
        if !self.all_labels.contains_key(&key) {
            let mut visible = Rows::default();
            self.views.iter().for_each(|view| visible.add_visible(view));
            let groups = self.count(aggregation, &visible, Counts::of_all())?.into_groups();
            let mut labels: Vec<_> = groups.into_iter().map(|Group { label, .. }| label).collect();
            labels.sort_unstable();
            self.all_labels.insert(key, labels);
        }
        Ok(&self.all_labels[&key])
    }

    fn within(&mut self, aggregation: &Aggregation, rows: &Rows, labels: &[Label]) -> Result<()> {
        let grouping = Grouping::new(&aggregation.kind, self.mapping, self.deadline)?;
        match grouping.split(rows, labels)? {
            Some(groups) => {
                groups.into_iter().try_for_each(|rows| self.level(&aggregation.subs, &rows))
            }
            None => (labels.chunks(labels.len().div_ceil(2)))
                .try_for_each(|half| self.within(aggregation, rows, half)),
        }
    }

    fn each(&mut self, aggregation: &Aggregation, rows: &Rows) -> Result<()> {
        let (mapping, deadline, subs) = (self.mapping, self.deadline, &aggregation.subs);
        let mut enter = |bucket: Rows| {
            self.replies.push(Reply::Count(bucket.len()));
            self.level(subs, &bucket)
        };
        match &aggregation.kind {
            AggregationKind::Filter(query) => enter(matching(query, mapping, rows, deadline)?),
            AggregationKind::Filters(filters) => (filters.queries.iter())
                .try_for_each(|query| enter(matching(query, mapping, rows, deadline)?)),
            AggregationKind::Ranges(ranges) if subs.is_empty() => {
                let counts = count_ranges(ranges, mapping, rows, deadline)?;
                self.replies.extend(counts.into_iter().map(Reply::Count));
                Ok(())
            }
            AggregationKind::Ranges(ranges) => ranges.buckets.iter().try_for_each(|bucket| {
                enter(in_range(&ranges.values, &bucket.range, mapping, rows, deadline)?)
            }),
            _ => Err(malformed()),
        }
    }
}
