//! Following a round's asks down the tree of aggregations.

use std::slice;

use foldhash::HashMap;
use snapdex_query::{Aggregation, AggregationKind, Metric, Request};
use snapdex_schema::{Mapping, Result};

use super::counts::Counts;
use super::distinct::{count_numbers, number_page};
use super::fixed::{count_ranges, in_range, matching};
use super::grouping::Grouping;
use super::metrics::figures;
use super::ordinals::OrdinalCounts;
use super::slots::{Cube, Facet, Ground, reply_together};
use crate::cache::{Cache, Memo};
use crate::deadline::Deadline;
use crate::docs::Rows;
use crate::label::Label;
use crate::round::{Ask, Asks, Group, Page, Reply, are_plain_numbers, malformed};

/// The most facets in one pass. Each has an array of counts meanwhile.
const FACETS_A_PASS: usize = 12;
/// The most cubes that are kept from round to round.
const KEPT_CUBES: usize = 4;

/// The rows that a query matches in one share, and what earlier rounds have learnt of them.
pub(crate) struct Matches<'a> {
    request: &'a Request,
    rows: Rows<'a>,
    /// It is opened when something is first counted.
    memo: Option<Option<Memo<'a>>>,
    cubes: Cubes,
}

type Cubes = HashMap<*const Aggregation, Cube>;

impl<'a> Matches<'a> {
    pub fn new(request: &'a Request, rows: Rows<'a>) -> Self {
        Matches { request, rows, memo: None, cubes: Cubes::default() }
    }

    pub fn rows(&self) -> &Rows<'a> {
        &self.rows
    }

    pub fn into_rows(self) -> Rows<'a> {
        self.rows
    }

    /// The share's replies to one round.
    pub fn reply_to(
        &mut self,
        asks: &Asks,
        cache: Cache<'a>,
        ground: Ground,
    ) -> Result<Vec<Reply>> {
        let Matches { request, ref rows, .. } = *self;
        let open = || Memo::open(cache, &request.query, rows);
        let mut walk = Walk {
            mapping: ground.mapping,
            deadline: ground.deadline,
            ground,
            matches: &self.rows,
            memo: self.memo.get_or_insert_with(open).as_ref(),
            cubes: &mut self.cubes,
            asks: asks.list.iter(),
            allowance: asks.allowance,
            replies: Vec::new(),
            ordinals: OrdinalCounts::default(),
            all_labels: HashMap::default(),
        };
        walk.level(&self.request.aggregations, &self.rows)?;
        Ok(walk.replies)
    }
}

struct Walk<'a> {
    mapping: &'a Mapping,
    deadline: &'a Deadline,
    ground: Ground<'a>,
    /// The rows of the top level, which are those that `memo` and `cubes` are about.
    matches: &'a Rows<'a>,
    memo: Option<&'a Memo<'a>>,
    cubes: &'a mut Cubes,
    asks: slice::Iter<'a, Ask>,
    allowance: usize,
    replies: Vec<Reply>,
    ordinals: OrdinalCounts,
    /// For each `terms` that wants empty buckets, the labels of all visible rows, in order.
    all_labels: HashMap<*const Aggregation, Vec<Label>>,
}

impl Walk<'_> {
    fn level(&mut self, mut aggregations: &[Aggregation], rows: &Rows) -> Result<()> {
        // Slots count in 32 bits.
        let len = u32::try_from(rows.len()).ok().filter(|_| self.ground.cache.has_slots());
        let is_top = std::ptr::eq(rows, self.matches);
        while let Some(first) = aggregations.first() {
            let mut done = len.map_or(Ok(0), |_| self.facets(aggregations, rows, is_top))?;
            if done == 0 {
                match len.and_then(|len| self.cube(first, len, is_top)) {
                    Some(cube) => self.reply_from(cube, first, rows, is_top)?,
                    None => self.reply(first, rows)?,
                }
                done = 1;
            }
            aggregations = &aggregations[done..];
        }
        Ok(())
    }

    /// Answers for as many of the first aggregations as are facets, and says how many that was.
    fn facets(&mut self, aggregations: &[Aggregation], rows: &Rows, is_top: bool) -> Result<usize> {
        let asked = aggregations.iter().zip(self.asks.as_slice()).take(FACETS_A_PASS);
        let facets: Vec<_> =
            asked.map_while(|(of, ask)| Facet::new(of, ask, self.allowance, self.ground)).collect();
        if let Some(last) = facets.len().checked_sub(1) {
            self.deadline.spend(16 * facets.len())?;
            self.asks.nth(last);
            let memo = self.memo.filter(|_| is_top);
            self.replies.extend(reply_together(&facets, rows, memo, self.ground)?);
        }
        Ok(facets.len())
    }

    fn cube(&mut self, of: &Aggregation, rows: u32, is_top: bool) -> Option<Cube> {
        let kept = is_top.then(|| self.cubes.remove(&std::ptr::from_ref(of))).flatten();
        let is_asked = !matches!(self.asks.as_slice(), [Ask::Skip, ..]);
        kept.or_else(|| is_asked.then(|| Cube::new(of, rows as usize, self.ground))?)
    }

    fn reply_from(
        &mut self,
        cube: Cube,
        of: &Aggregation,
        rows: &Rows,
        is_top: bool,
    ) -> Result<()> {
        let (memo, asks) = (self.memo.filter(|_| is_top), (&mut self.asks, self.allowance));
        cube.reply((rows, memo), asks, &mut self.replies, self.ground)?;
        if is_top && self.cubes.len() < KEPT_CUBES {
            self.cubes.insert(of, cube);
        }
        Ok(())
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
            (&Ask::Numbers { after }, AggregationKind::Metric(Metric { values, .. })) => {
                let page = (after, self.allowance);
                Reply::Numbers(number_page(values, self.mapping, rows, page, self.deadline)?)
            }
            (Ask::Figures | Ask::Numbers { .. }, _) => return Err(malformed()),
            (Ask::Distinct, AggregationKind::Metric(Metric { values, .. }))
                if are_plain_numbers(values, self.mapping) =>
            {
                Reply::Count(count_numbers(values, self.mapping, rows, self.deadline)?)
            }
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
            self.ground.views.iter().for_each(|view| visible.add_visible(view));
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
