//! One share's side of a round.
//!
//! First each part's matches are found, and its words counted. Only then are the scores known, and
//! the best hits picked from the matches. The aggregations see the same matches, before `post_filter`.
//!
//! With several shares the scores are known only in the next round. A share that is given back its
//! [`Findings`] goes on from where it was, and any other finds the matches again.

use std::cmp::Reverse;
use std::ops::Range;

use snapdex_query::{Query, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{PartReader, View};

use crate::aggregation::{Context, Matches};
use crate::cache::{Cache, Recall};
use crate::deadline::{Deadline, Pace};
use crate::docs::{DocSet, LazyDocSet, Rows};
use crate::hits::{Collector, PartMatches, ProvisionalCollector, ProvisionalHits, wanted};
use crate::matching::{Compiler, Filter, MatchSet, Ordinals, find_among};
use crate::round::{Asks, Hits, Partial, Reply, Round, Scoring, Task, WordStatistics};
use crate::scoring::Words;

/// A request, and the views that it is run over.
pub struct Share<'a> {
    request: &'a Request,
    mapping: &'a Mapping,
    views: &'a [View],
    cache: Cache<'a>,
    deadline: Deadline,
    /// If this share has found them already.
    matches: Option<Matches<'a>>,
    /// One for each part of the matches, if they were found for the sake of hits.
    candidates: Option<Vec<Candidates>>,
}

/// Those of one part's matches that can be hits.
struct Candidates {
    ordinals: Ordinals,
    /// Which they are, if `post_filter` leaves any out.
    narrowed: Option<LazyDocSet>,
    count: u64,
}

/// What a share has found, to be kept until its next round.
pub struct Findings {
    /// Each with the place of its view.
    matches: Vec<(usize, LazyDocSet)>,
    candidates: Vec<Candidates>,
}

impl Findings {
    /// About how much memory they take.
    pub fn size_bytes(&self) -> usize {
        let narrowed = self.candidates.iter().flat_map(|part| &part.narrowed);
        let sets = self.matches.iter().map(|(_, docs)| docs).chain(narrowed);
        size_of_val(&self.candidates[..]) + sets.map(LazyDocSet::held_bytes).sum::<usize>()
    }
}

impl<'a> Share<'a> {
    /// A share that has done nothing yet. It fails as `Unavailable` once past the deadline.
    pub fn new(
        request: &'a Request,
        mapping: &'a Mapping,
        views: &'a [View],
        cache: Cache<'a>,
        deadline: impl Pace,
    ) -> Self {
        let deadline = Deadline::new(deadline);
        let cache = cache.for_request(request);
        Share { request, mapping, views, cache, deadline, matches: None, candidates: None }
    }

    /// Goes on from what a share found with the very same request and views.
    pub fn resume(&mut self, Findings { matches, candidates }: Findings) {
        let mut rows = Rows::default();
        matches.into_iter().for_each(|(place, docs)| rows.add(&self.views[place], docs));
        (self.matches, self.candidates) =
            (Some(Matches::new(self.request, rows)), Some(candidates));
    }

    /// What it has found, if that would help it to pick its hits.
    pub fn into_findings(self) -> Option<Findings> {
        let mut places = self.views.iter().enumerate();
        let place =
            |(view, docs): (&View, _)| Some((places.find(|it| std::ptr::eq(it.1, view))?.0, docs));
        let matches = self.matches?.into_rows().into_parts().map(place).collect::<Option<_>>()?;
        Some(Findings { matches, candidates: self.candidates? })
    }

    /// Works out the reply to a round.
    pub fn reply(&mut self, round: &Round) -> Result<Partial> {
        self.deadline.check()?;
        let words = Words::of(self.request);
        let mut partial = Partial::default();
        partial.hits = match &round.task {
            Task::None => None,
            Task::Rank(..) if self.needs_only_a_total() => {
                Some(Hits { total: self.parts().map(View::count).sum(), ..Hits::default() })
            }
            &Task::Count { provisional_hits } => {
                partial.statistics = self.find(&words, true)?;
                if provisional_hits > 0 {
                    let statistics = partial.statistics.clone();
                    partial.provisional =
                        self.rank_provisionally(provisional_hits, &words, statistics)?;
                }
                Some(self.rank(0..0, &words, words.nothing())?)
            }
            Task::Rank(hits, Scoring::Own) => {
                let statistics = self.find(&words, true)?;
                // This share has all the rows, so it knows which hits come before the page.
                Some(self.rank(self.request.from..*hits, &words, statistics)?)
            }
            Task::Rank(hits, Scoring::Given(statistics)) => {
                if self.candidates.is_none() {
                    self.find(&words, false)?;
                }
                Some(self.rank(0..*hits, &words, statistics.clone())?)
            }
        };
        partial.replies = self.aggregate(&round.asks)?;
        Ok(partial)
    }

    /// Finds the matches, and gives the statistics of the words if it `counts_words`.
    fn find(&mut self, words: &Words, counts_words: bool) -> Result<Vec<WordStatistics>> {
        let request = self.request;
        let mut statistics = words.nothing();
        let mut rows = Rows::default();
        let mut candidates = Vec::new();
        // A page that is ranked by several words or clauses needs all the matches, as aggregations do.
        let is_plain = words.is_empty() || matches!(request.query, Query::Word { .. });
        let may_count =
            is_plain && request.aggregations.is_empty() && request.post_filter.is_none();
        let recall =
            Recall::new(&request.query, self.mapping, self.views, self.cache).counting(may_count);
        for (view, lexicon) in self.parts().zip(words.lexicons(self.parts())) {
            let reader = view.part().reader();
            let part = self.compiler(&reader).knowing(&lexicon);
            let matches = recall.find(part, view)?;
            let count = matches.len();
            if counts_words {
                let known = matches!(request.query, Query::Word { .. }).then_some(count);
                words.count(part, view, known, self.cache, &mut statistics)?;
            }
            if count > 0 {
                let narrowed = self.narrow(part, &matches)?.map(LazyDocSet::from);
                let count = narrowed.as_ref().map_or(count, LazyDocSet::len);
                candidates.push(Candidates { ordinals: lexicon.ordinals, narrowed, count });
                rows.add(view, matches);
            }
        }
        (self.matches, self.candidates) = (Some(Matches::new(request, rows)), Some(candidates));
        Ok(statistics)
    }

    /// The best of the matches that have been found, up to the end of `page`. Those before its start
    /// need no `_source`.
    fn rank(
        &self,
        page: Range<usize>,
        words: &Words,
        statistics: Vec<WordStatistics>,
    ) -> Result<Hits> {
        let weights = words.weigh(statistics)?;
        let k = page.end.min(wanted(self.request));
        let mut collector = Collector::new(self.request, &weights, self.cache, k);
        if k > 0 {
            self.each_part(words, |matches| collector.collect(matches))?;
        }
        collector.finish(self.total(), page.start, self.mapping, &self.deadline)
    }

    /// The same by this leaf's own statistics, with what the root needs to score them again.
    fn rank_provisionally(
        &self,
        hits: usize,
        words: &Words,
        statistics: Vec<WordStatistics>,
    ) -> Result<Option<ProvisionalHits>> {
        let hits = hits.min(wanted(self.request));
        let weights = words.weigh(statistics)?;
        let mut collector = ProvisionalCollector::new(self.request, hits);
        self.each_part(words, |matches| collector.collect(matches, &weights, self.cache))?;
        let Some(mut finalists) = collector.finish(self.total()) else { return Ok(None) };
        for ((view, _), Candidates { ordinals, .. }) in self.found() {
            if finalists.has_any_in(view) {
                let reader = view.part().reader();
                finalists.read(self.compiler(&reader).knowing(&words.lexicon(ordinals)), view)?;
            }
        }
        finalists.finish(self.mapping, &self.deadline).map(Some)
    }

    /// The parts in which matches have been found that can be hits.
    fn found(&self) -> impl Iterator<Item = ((&View, &LazyDocSet), &Candidates)> {
        let matches = self.matches.iter().flat_map(|matches| matches.rows().parts());
        matches.zip(self.candidates.iter().flatten()).filter(|(_, part)| part.count > 0)
    }

    /// How many matches can be hits.
    fn total(&self) -> u64 {
        self.found().map(|(_, part)| part.count).sum()
    }

    /// Visits those matches, a part at a time.
    fn each_part<'s>(
        &'s self,
        words: &Words,
        mut visit: impl FnMut(PartMatches<'s, '_>) -> Result<()>,
    ) -> Result<()> {
        // The largest part tightens the threshold most for the others.
        let mut largest_first: Vec<_> = self.found().collect();
        largest_first.sort_by_key(|(_, part)| Reverse(part.count));
        for ((view, matches), Candidates { ordinals, narrowed, count }) in largest_first {
            let reader = view.part().reader();
            let lexicon = words.lexicon(ordinals);
            let part = self.compiler(&reader).knowing(&lexicon);
            let docs = narrowed.as_ref().unwrap_or(matches);
            let docs = &MatchSet::new(part, view, docs, &self.request.query);
            visit(PartMatches { view, part, docs, count: *count })?;
        }
        Ok(())
    }

    fn needs_only_a_total(&self) -> bool {
        let Request { query, post_filter, size, .. } = self.request;
        let unscored = if let Query::Constant { filter, .. } = query { filter } else { query };
        *size == 0 && post_filter.is_none() && matches!(unscored, Query::All)
    }

    /// The matches that pass `post_filter`, unless that is all of them.
    fn narrow(&self, part: Compiler, matches: &LazyDocSet) -> Result<Option<DocSet>> {
        match self.request.post_filter.as_ref().map(|query| part.filter(query)).transpose()? {
            None | Some(Filter::All) => Ok(None),
            Some(filter) => {
                find_among(filter, matches, part.reader.len(), &self.deadline).map(Some)
            }
        }
    }

    fn parts(&self) -> impl Iterator<Item = &'a View> + use<'a> {
        self.views.iter().filter(|view| view.count() > 0)
    }

    fn compiler<'r>(&'r self, reader: &'r PartReader) -> Compiler<'r> {
        Compiler::new(self.mapping, reader, &self.deadline)
    }

    fn aggregate(&mut self, asks: &Asks) -> Result<Vec<Reply>> {
        if asks.list.is_empty() {
            return Ok(Vec::new());
        }
        let matches = match self.matches.take() {
            Some(matches) => matches,
            None => Matches::new(self.request, self.find_matches()?),
        };
        let Share { mapping, views, cache, ref deadline, .. } = *self;
        self.matches.insert(matches).reply_to(
            asks,
            cache,
            Context { mapping, views, cache, deadline },
            views,
        )
    }

    fn find_matches(&self) -> Result<Rows<'a>> {
        let mut matches = Rows::default();
        let recall = Recall::new(&self.request.query, self.mapping, self.views, self.cache);
        for view in self.parts() {
            matches.add(view, recall.find(self.compiler(&view.part().reader()), view)?);
        }
        Ok(matches)
    }
}
