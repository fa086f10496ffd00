//! One share's side of a round.
//!
//! The parts are searched one after another. Each block of matches is put by for the aggregations,
//! and then narrowed by `post_filter`, scored, and offered as hits.

use snapdex_query::{Query, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::View;

use crate::counting::reply_to;
use crate::deadline::{Deadline, Pace};
use crate::docs::Rows;
use crate::hits::{Collector, SortColumns, wanted};
use crate::matching::{Compiler, Filter, each_match};
use crate::round::{Asks, Hits, Partial, Reply, Round, Task, WordStatistics};
use crate::scoring::{Scorer, Weights, Words, needs_scores};

/// Works out one share's reply to a round. It fails as `Unavailable` once past the deadline.
pub fn execute(
    request: &Request,
    mapping: &Mapping,
    round: &Round,
    views: &[View],
    deadline: impl Pace,
) -> Result<Partial> {
    Share::new(request, mapping, views, deadline).reply(round)
}

/// A request, and the views that it is run over.
pub(crate) struct Share<'a> {
    request: &'a Request,
    mapping: &'a Mapping,
    views: &'a [View],
    deadline: Deadline,
    /// What the aggregations see, if this share has found it already.
    matches: Option<Rows<'a>>,
}

impl<'a> Share<'a> {
    pub fn new(
        request: &'a Request,
        mapping: &'a Mapping,
        views: &'a [View],
        by: impl Pace,
    ) -> Self {
        Share { request, mapping, views, deadline: Deadline::new(by), matches: None }
    }

    pub fn reply(&mut self, round: &Round) -> Result<Partial> {
        self.deadline.check()?;
        let mut partial = Partial::default();
        match &round.0 {
            Task::Statistics => {
                partial.statistics = Words::of(self.request).count(self.views, &self.deadline)?;
            }
            Task::Search(statistics, asks) => {
                partial.hits = Some(self.search(statistics.clone())?);
                partial.replies = self.aggregate(asks)?;
            }
            Task::Aggregate(asks) => partial.replies = self.aggregate(asks)?,
        }
        Ok(partial)
    }

    fn search(&mut self, statistics: Option<Vec<WordStatistics>>) -> Result<Hits> {
        let words = Words::of(self.request);
        let statistics = statistics.map_or_else(|| words.count(self.views, &self.deadline), Ok)?;
        let weights = words.weigh(statistics)?;
        let (mut hits, mut matches) = (Collector::new(self.request), Rows::default());
        for view in self.views.iter().filter(|view| view.count() > 0) {
            self.search_part(view, &weights, &mut hits, &mut matches)?;
        }
        self.matches = Some(matches);
        hits.finish(self.mapping, &self.deadline)
    }

    fn search_part(
        &self,
        view: &'a View,
        weights: &Weights,
        hits: &mut Collector<'a>,
        matches: &mut Rows<'a>,
    ) -> Result<()> {
        let (request, reader) = (self.request, view.part().reader());
        let part = Compiler { mapping: self.mapping, reader: &reader, deadline: &self.deadline };
        let filter = part.filter(&request.query)?;
        if matches!(filter, Filter::None) {
            return Ok(());
        }
        let mut post_filter = part.filter(request.post_filter.as_ref().unwrap_or(&Query::All))?;
        let (wants_hits, aggregates) = (wanted(request) > 0, !request.aggregations.is_empty());
        if matches!((&filter, &post_filter), (Filter::All, Filter::All)) && !wants_hits {
            hits.count(view.count());
            if aggregates {
                matches.add_visible(view);
            }
            return Ok(());
        }
        let scored = if needs_scores(request) { &request.query } else { &Query::All };
        let (mut scorer, mut scores) = (Scorer::new(scored, weights, part)?, Vec::new());
        let columns = SortColumns::open(&request.sort, self.mapping, view, &reader);
        each_match(filter, view, &self.deadline, |docs| {
            if aggregates {
                matches.extend(view, docs);
            }
            post_filter.retain(docs);
            hits.count(docs.len() as u64);
            if wants_hits {
                scorer.score(docs, &mut scores);
                hits.offer(&columns, docs, &scores);
            }
        })
    }

    fn aggregate(&mut self, asks: &Asks) -> Result<Vec<Reply>> {
        let matches = self.matches.take().map_or_else(|| self.find_matches(), Ok)?;
        let matches = self.matches.insert(matches);
        reply_to(
            asks,
            &self.request.aggregations,
            self.mapping,
            self.views,
            matches,
            &self.deadline,
        )
    }

    fn find_matches(&self) -> Result<Rows<'a>> {
        let mut matches = Rows::default();
        for view in self.views.iter().filter(|view| view.count() > 0) {
            let reader = &view.part().reader();
            let part = Compiler { mapping: self.mapping, reader, deadline: &self.deadline };
            match part.filter(&self.request.query)? {
                Filter::All => matches.add_visible(view),
                filter => {
                    each_match(filter, view, part.deadline, |docs| matches.extend(view, docs))?
                }
            }
        }
        Ok(matches)
    }
}
