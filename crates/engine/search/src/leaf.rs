//! A leaf's side of one round.
//!
//! First the leaf finds each part's matches and counts the scored terms. Only then are the scores
//! known, so the best hits are picked afterwards. Aggregations see the same matches, before
//! `post_filter`.
//!
//! With several leaves, the true scores are known only in the next round. A leaf that is given its
//! [`MatchesBetweenRounds`] continues from them. Otherwise it finds the matches again.

use std::cmp::Reverse;
use std::ops::Range;
use std::rc::Rc;

use snapdex_query::{CountAnswer, CountQuestion, Query, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{PartReader, View};

use crate::aggregation::{AggregationContext, MatchAggregator};
use crate::cache::{CachingMatcher, IndexCacheHandle};
use crate::deadline::{Deadline, ExecutionPhase, YieldCheck};
use crate::doc_set::DocSet;
use crate::hits::{LocalScoreCollector, PartMatches, TopHitsCollector, can_score_locally, wanted};
use crate::lazy_doc_set::{LazyDocSet, LeafDocs};
use crate::matching::{Filter, LazyMatches, PartLookups, QueryCompiler, find_among};
use crate::messages::{
    AggregationReply, AggregationRequests, HitsRequest, LocallyScoredHits, RoundRequest,
    RoundResponse, StatisticsSource, TermFindings, TermStatistics, TermsRequest, TopHits,
    malformed,
};
use crate::scoring::{ScoredTerms, organic_and_pins, scoring_at_least};
use crate::suggest;

/// A request, and the views that it is run over.
pub struct LeafSearch<'a> {
    request: &'a Request,
    mapping: &'a Mapping,
    views: &'a [View],
    cache: IndexCacheHandle<'a>,
    deadline: Rc<Deadline>,
    /// The whole index's statistics, if the request is one that has been rewritten.
    statistics: Option<Vec<TermStatistics>>,
    /// The matches, once they have been found.
    matches: Option<MatchAggregator<'a>>,
    /// One for each part that has matches, if the matches were found for hits.
    candidates: Option<Vec<HitCandidates>>,
}

/// The matches of one part that can be hits.
struct HitCandidates {
    lookups: PartLookups,
    /// The matches that pass `post_filter`, unless all of them do.
    narrowed: Option<LazyDocSet>,
    count: u64,
}

/// A leaf's matches, saved between two rounds.
pub struct MatchesBetweenRounds {
    /// Each set comes with the index of its view.
    matches: Vec<(usize, LazyDocSet)>,
    candidates: Vec<HitCandidates>,
}

impl MatchesBetweenRounds {
    /// About how much memory they take.
    pub fn size_bytes(&self) -> usize {
        let narrowed = self.candidates.iter().flat_map(|part| &part.narrowed);
        let sets = self.matches.iter().map(|(_, docs)| docs).chain(narrowed);
        let lookups = self.candidates.iter().map(|part| part.lookups.held_bytes());
        size_of_val(&self.candidates[..])
            + sets.map(LazyDocSet::held_bytes).chain(lookups).sum::<usize>()
    }
}

impl<'a> LeafSearch<'a> {
    /// Creates a leaf search over views that have been [restricted](crate::restrict). It fails with
    /// `Unavailable` once the deadline has passed.
    pub fn new(
        request: &'a Request,
        mapping: &'a Mapping,
        views: &'a [View],
        cache: IndexCacheHandle<'a>,
        deadline: impl YieldCheck,
    ) -> Self {
        let deadline = Rc::new(Deadline::new(deadline));
        let cache = cache.for_request(request);
        LeafSearch {
            request,
            mapping,
            views,
            cache,
            deadline,
            statistics: None,
            matches: None,
            candidates: None,
        }
    }

    /// A search of the same views for what the request was rewritten to.
    pub(crate) fn of_rewritten<'r>(
        &self,
        request: &'r Request,
        statistics: Vec<TermStatistics>,
    ) -> LeafSearch<'r>
    where
        'a: 'r,
    {
        let LeafSearch { mapping, views, cache, .. } = *self;
        let deadline = self.deadline.clone();
        let statistics = Some(statistics);
        LeafSearch {
            request,
            mapping,
            views,
            cache,
            deadline,
            statistics,
            matches: None,
            candidates: None,
        }
    }

    /// Continues from matches that were saved for exactly the same request and views.
    pub fn resume(&mut self, MatchesBetweenRounds { matches, candidates }: MatchesBetweenRounds) {
        let mut rows = LeafDocs::default();
        matches.into_iter().for_each(|(place, docs)| rows.add(&self.views[place], docs));
        self.matches = Some(MatchAggregator::new(&self.request.query, rows));
        self.candidates = Some(candidates);
    }

    /// The matches so far, if they would help a later round to pick hits.
    pub fn into_saved_matches(self) -> Option<MatchesBetweenRounds> {
        let mut places = self.views.iter().enumerate();
        let place =
            |(view, docs): (&View, _)| Some((places.find(|it| std::ptr::eq(it.1, view))?.0, docs));
        let matches = self.matches?.into_rows().into_parts().map(place).collect::<Option<_>>()?;
        Some(MatchesBetweenRounds { matches, candidates: self.candidates? })
    }

    /// Computes the response to one round.
    pub fn reply(&mut self, round: &RoundRequest) -> Result<RoundResponse> {
        self.deadline.enter(ExecutionPhase::Query);
        self.deadline.check()?;
        if self.request.stages.is_some() {
            let stage = self.request.stage_after(&round.rankings);
            let mut leaf = self.of_rewritten(&stage, Vec::new());
            leaf.statistics = None;
            return leaf.reply(round);
        }
        match &round.terms {
            TermsRequest::Find => {
                return Ok(RoundResponse {
                    findings: self.find_terms()?,
                    counts: self.count_for_suggesters(&round.questions)?,
                    ..Default::default()
                });
            }
            TermsRequest::Rewrite(findings) if self.statistics.is_none() => {
                let (request, statistics) = findings.rewrite(self.request)?;
                return self.of_rewritten(&request, statistics).reply(round);
            }
            TermsRequest::Rewrite(_) | TermsRequest::None => {}
        }
        let terms = ScoredTerms::of(self.request);
        let mut response = RoundResponse::default();
        response.hits = match &round.task {
            HitsRequest::None => None,
            HitsRequest::Rank(..) if self.needs_only_a_total() => {
                Some(TopHits { total: self.parts().map(View::count).sum(), ..TopHits::default() })
            }
            &HitsRequest::Count { provisional_hits } => {
                response.statistics = self.find(&terms, true)?;
                if provisional_hits > 0 {
                    if !can_score_locally(self.request, &terms) {
                        return Err(malformed());
                    }
                    let statistics = response.statistics.clone();
                    response.provisional =
                        self.rank_provisionally(provisional_hits, &terms, statistics)?;
                }
                Some(self.rank(0..0, &terms, terms.empty_statistics())?)
            }
            HitsRequest::Rank(hits, StatisticsSource::Local) => {
                let counted = self.find(&terms, self.statistics.is_none())?;
                let statistics = self.statistics.clone().unwrap_or(counted);
                // This leaf has all the rows, so it knows which hits come before the page.
                Some(self.rank(self.request.from..*hits, &terms, statistics)?)
            }
            HitsRequest::Rank(hits, StatisticsSource::Global(statistics)) => {
                if self.candidates.is_none() {
                    self.find(&terms, false)?;
                }
                let statistics = self.statistics.as_ref().unwrap_or(statistics);
                Some(self.rank(0..*hits, &terms, statistics.clone())?)
            }
        };
        response.counts = self.count_for_suggesters(&round.questions)?;
        self.deadline.enter(ExecutionPhase::Aggregations);
        response.replies = self.aggregate(&round.requests)?;
        Ok(response)
    }

    /// Makes the request's lookups, and counts the scored terms that it names.
    fn find_terms(&self) -> Result<TermFindings> {
        self.with_open_parts(|parts| TermFindings::find(self.request, parts, self.cache))
    }

    fn count_for_suggesters(&self, questions: &[CountQuestion]) -> Result<Vec<CountAnswer>> {
        if questions.is_empty() {
            return Ok(Vec::new());
        }
        self.with_open_parts(|parts| {
            questions
                .iter()
                .map(|it| suggest::answer(it, self.mapping, parts, self.cache))
                .collect()
        })
    }

    fn with_open_parts<T>(&self, read: impl FnOnce(&[(QueryCompiler, &View)]) -> T) -> T {
        let readers = Vec::from_iter(self.parts().map(|view| view.part().reader()));
        let parts = Vec::from_iter(readers.iter().map(|it| self.compiler(it)).zip(self.parts()));
        read(&parts)
    }

    /// The matches of a part that reach the request's `min_score`.
    fn with_min_score(&self, part: QueryCompiler, matches: LazyDocSet) -> Result<LazyDocSet> {
        let Some(min_score) = self.request.min_score else { return Ok(matches) };
        let terms = ScoredTerms::of(self.request);
        let weights = terms.weights(self.statistics.clone().unwrap_or_default())?;
        let request = weights.with_given_scores(self.request);
        let query = request.query_before_rescoring();
        Ok(scoring_at_least(min_score, (query, &weights), part, matches.listed()?)?.into())
    }

    /// Finds the matches. If `counts_terms` is set, it also returns the statistics of the scored
    /// terms.
    fn find(&mut self, terms: &ScoredTerms, counts_terms: bool) -> Result<Vec<TermStatistics>> {
        let request = self.request;
        let mut statistics = terms.empty_statistics();
        let mut rows = LeafDocs::default();
        let mut candidates = Vec::new();
        // A page that is ranked by several terms or clauses needs all the matches, as aggregations
        // do.
        let is_plain = !terms.has_words() || matches!(request.query, Query::Word { .. });
        let may_count = is_plain
            && request.aggregations.is_empty()
            && request.collapse.is_none()
            && request.post_filter.is_none()
            && request.min_score.is_none();
        let matcher = CachingMatcher::new(&request.query, self.mapping, self.views, self.cache)
            .counting(may_count);
        for (view, term_states) in self.parts().zip(terms.all_term_states(self.parts())?) {
            let reader = view.part().reader();
            let part = self.compiler(&reader).with_term_states(&term_states);
            let matches = self.with_min_score(part, matcher.find(part, view)?)?;
            let count = matches.len();
            debug_assert!(count <= view.count(), "hidden docs were counted as matches");
            if counts_terms {
                let known = matches!(request.query, Query::Word { .. }).then_some(count);
                terms.count(part, view, known, self.cache, &mut statistics)?;
            }
            if count > 0 {
                let narrowed = self.narrow(part, &matches)?.map(LazyDocSet::from);
                let count = narrowed.as_ref().map_or(count, LazyDocSet::len);
                candidates.push(HitCandidates { lookups: term_states.lookups, narrowed, count });
                rows.add(view, matches);
            }
        }
        self.matches = Some(MatchAggregator::new(&request.query, rows));
        self.candidates = Some(candidates);
        Ok(statistics)
    }

    /// The best of the matches that have been found, up to the end of `page`. Those before its
    /// start need no `_source`.
    fn rank(
        &self,
        page: Range<usize>,
        terms: &ScoredTerms,
        statistics: Vec<TermStatistics>,
    ) -> Result<TopHits> {
        let weights = terms.weights(statistics)?;
        let k = page.end.min(wanted(self.request));
        let request = weights.with_given_scores(self.request);
        let mut collector = TopHitsCollector::new(&request, &weights, self.cache, k);
        if k > 0 {
            self.each_part(terms, |matches| collector.collect(matches))?;
        }
        collector.finish(self.total(), page.start, self.mapping, &self.deadline)
    }

    /// Like [`rank`](Self::rank), but by this leaf's own statistics. The result has what the root
    /// needs to score the hits again.
    fn rank_provisionally(
        &self,
        hits: usize,
        terms: &ScoredTerms,
        statistics: Vec<TermStatistics>,
    ) -> Result<Option<LocallyScoredHits>> {
        // The scores of pins are so large that the root could prove nothing about the others.
        if organic_and_pins(&self.request.query).is_some() {
            return Ok(None);
        }
        let hits = hits.min(wanted(self.request));
        let weights = terms.weights(statistics)?;
        let mut collector = LocalScoreCollector::new(self.request, hits);
        self.each_part(terms, |matches| collector.collect(matches, &weights, self.cache))?;
        let Some(mut candidates) = collector.finish(self.total()) else { return Ok(None) };
        for ((view, _), HitCandidates { lookups, .. }) in self.parts_with_candidates() {
            if candidates.has_any_in(view) {
                let reader = view.part().reader();
                candidates.read(
                    self.compiler(&reader).with_term_states(&terms.term_states(lookups)),
                    view,
                )?;
            }
        }
        candidates.finish(self.mapping, self.cache, &self.deadline).map(Some)
    }

    /// The parts that have matches which can be hits.
    fn parts_with_candidates(
        &self,
    ) -> impl Iterator<Item = ((&'a View, &LazyDocSet), &HitCandidates)> {
        let matches = self.matches.iter().flat_map(|matches| matches.rows().parts());
        matches.zip(self.candidates.iter().flatten()).filter(|(_, part)| part.count > 0)
    }

    /// How many matches can be hits.
    fn total(&self) -> u64 {
        self.parts_with_candidates().map(|(_, part)| part.count).sum()
    }

    /// Visits those matches, a part at a time.
    fn each_part<'s>(
        &'s self,
        terms: &ScoredTerms,
        mut visit: impl FnMut(PartMatches<'s, '_>) -> Result<()>,
    ) -> Result<()> {
        // The largest part tightens the threshold most for the others.
        let mut largest_first: Vec<_> = self.parts_with_candidates().collect();
        largest_first.sort_by_key(|(_, part)| Reverse(part.count));
        for ((view, matches), HitCandidates { lookups, narrowed, count }) in largest_first {
            let reader = view.part().reader();
            let term_states = terms.term_states(lookups);
            let part = self.compiler(&reader).with_term_states(&term_states);
            let docs = narrowed.as_ref().unwrap_or(matches);
            let docs = &LazyMatches::new(part, view, docs, &self.request.query);
            visit(PartMatches { view, part, docs, count: *count })?;
        }
        Ok(())
    }

    fn needs_only_a_total(&self) -> bool {
        let Request { query, post_filter, min_score, size, .. } = self.request;
        let unscored = if let Query::Constant { filter, .. } = query { filter } else { query };
        *size == 0 && post_filter.is_none() && min_score.is_none() && matches!(unscored, Query::All)
    }

    /// The matches that pass `post_filter`, unless that is all of them.
    fn narrow(&self, part: QueryCompiler, matches: &LazyDocSet) -> Result<Option<DocSet>> {
        match self.request.post_filter.as_ref().map(|query| part.filter(query)).transpose()? {
            None | Some(Filter::All) => Ok(None),
            Some(filter) => {
                find_among(filter, matches.listed()?, part.reader.len(), &self.deadline).map(Some)
            }
        }
    }

    fn parts(&self) -> impl Iterator<Item = &'a View> + use<'a> {
        self.views.iter().filter(|view| view.count() > 0)
    }

    fn compiler<'r>(&'r self, reader: &'r PartReader) -> QueryCompiler<'r> {
        QueryCompiler::new(self.mapping, reader, &self.deadline)
    }

    fn aggregate(&mut self, requests: &AggregationRequests) -> Result<Vec<AggregationReply>> {
        if requests.list.is_empty() {
            return Ok(Vec::new());
        }
        let LeafSearch { request, mapping, views, cache, .. } = *self;
        let mut of_hits;
        let (aggregator, aggregations) = if requests.are_of_inner_hits {
            of_hits = MatchAggregator::new(&request.query, self.possible_hits()?);
            (&mut of_hits, std::slice::from_ref(request.inner_hits().ok_or_else(malformed)?))
        } else {
            let matches = match self.matches.take() {
                Some(matches) => matches,
                None => MatchAggregator::new(&request.query, self.find_matches()?),
            };
            (self.matches.insert(matches), &request.aggregations[..])
        };
        let statistics = self.statistics.as_deref().unwrap_or_default();
        let context = AggregationContext {
            request,
            statistics,
            mapping,
            views,
            cache,
            deadline: &self.deadline,
        };
        aggregator.reply_to(aggregations, requests, cache, context, views)
    }

    /// The matches that pass `post_filter`.
    fn possible_hits(&mut self) -> Result<LeafDocs<'a>> {
        if self.candidates.is_none() {
            self.find(&ScoredTerms::of(self.request), false)?;
        }
        let mut rows = LeafDocs::default();
        for ((view, matches), part) in self.parts_with_candidates() {
            rows.add(view, part.narrowed.as_ref().unwrap_or(matches).clone());
        }
        Ok(rows)
    }

    fn find_matches(&self) -> Result<LeafDocs<'a>> {
        let mut matches = LeafDocs::default();
        let matcher =
            CachingMatcher::new(&self.request.query, self.mapping, self.views, self.cache);
        for view in self.parts() {
            let reader = view.part().reader();
            let part = self.compiler(&reader);
            matches.add(view, self.with_min_score(part, matcher.find(part, view)?)?);
        }
        Ok(matches)
    }
}
