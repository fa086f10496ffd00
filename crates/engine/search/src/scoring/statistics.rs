//! Counting what scores depend on, over visible docs only.
//!
//! A view keeps each field's totals. How many visible docs have a term cannot be kept for every
//! term and snapshot, so it is [counted](visible_docs).

use std::borrow::Cow;

use snapdex_query::{ConstantScore, Expansion, Query, Request, Scalar, Spans, SpansKind};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::View;

use super::bm25::Bm25;
use super::champion_list::SingleTermWeight;
use super::score_kind::ScoreKind;
use crate::cache::{CachingMatcher, IndexCacheHandle, visible_docs};
use crate::matching::{PartLookups, QueryCompiler, TermPlaces, TermStates};
use crate::messages::{TermStatistics, malformed};

/// The terms whose statistics a request needs, in an order that every node agrees on.
pub(crate) struct ScoredTerms<'a> {
    request: &'a Request,
    words: Vec<(FieldId, &'a str)>,
    places: Option<TermPlaces<'a>>,
    /// Their statistics follow those of the words.
    booleans: Vec<(FieldId, bool)>,
}

/// The scored terms with their statistics, from which the BM25 weights follow.
pub(crate) struct QueryWeights<'a> {
    terms: &'a ScoredTerms<'a>,
    statistics: Vec<TermStatistics>,
}

impl<'a> ScoredTerms<'a> {
    pub fn of(request: &'a Request) -> Self {
        let mut terms =
            ScoredTerms { request, words: Vec::new(), places: None, booleans: Vec::new() };
        if request.needs_scores()
            || request.needs_scores_in_buckets()
            || request.min_score.is_some()
        {
            terms.collect(&request.query);
        }
        let of_children = request.nested_hits.iter().map(|it| &it.request);
        of_children.filter(|it| it.needs_scores()).for_each(|it| terms.collect(&it.query));
        terms.words.sort_unstable();
        terms.words.dedup();
        terms.places = TermPlaces::of(&terms.words);
        terms.booleans.sort_unstable();
        terms.booleans.dedup();
        terms
    }

    fn collect(&mut self, query: &'a Query) {
        let kind = ScoreKind::of(query);
        if let ScoreKind::Bm25 { field, terms, .. } = kind {
            self.words.extend(terms.iter().map(|term| (field, term.as_str())));
        }
        if let ScoreKind::Spans { field, spans, .. } = kind {
            self.words.extend(spans.scored.iter().map(|term| (field, term.as_str())));
        }
        if let Query::Expansion(expansion) = query
            && let Expansion::PhrasePrefix { field, spans, .. } = &**expansion
        {
            self.words.extend(spans.scored.iter().map(|term| (*field, term.as_str())));
        }
        if let Query::Constant { score: ConstantScore::Boolean { field, value, .. }, .. } = *query {
            self.booleans.push((field, value));
        }
        kind.clauses().for_each(|(clause, _)| self.collect(clause));
    }

    /// The fields whose statistics they need, with repeats.
    pub fn fields(&self) -> impl Iterator<Item = FieldId> {
        self.words.iter().map(|it| it.0).chain(self.booleans.iter().map(|it| it.0))
    }

    pub fn len(&self) -> usize {
        self.words.len() + self.booleans.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn has_words(&self) -> bool {
        !self.words.is_empty()
    }

    pub fn has_booleans(&self) -> bool {
        !self.booleans.is_empty()
    }

    /// Looks the terms up in the part of each view.
    pub fn all_term_states<'v>(
        &self,
        views: impl Iterator<Item = &'v View>,
    ) -> Result<Vec<TermStates<'_>>> {
        TermStates::of_each(&self.words, self.places.as_ref(), views.map(View::part))
    }

    /// Rebuilds one part's term states from its saved lookups.
    pub fn term_states(&self, lookups: &PartLookups) -> TermStates<'_> {
        TermStates::from_lookups(&self.words, self.places.as_ref(), lookups)
    }

    /// Statistics of no docs.
    pub fn empty_statistics(&self) -> Vec<TermStatistics> {
        vec![TermStatistics::default(); self.len()]
    }

    /// Adds one part to the statistics. If the query is one term, whose visible docs are `known`, they
    /// are not counted.
    pub fn count(
        &self,
        part: QueryCompiler,
        view: &View,
        known: Option<u64>,
        cache: IndexCacheHandle,
        statistics: &mut [TermStatistics],
    ) -> Result<()> {
        let (of_words, of_booleans) = statistics.split_at_mut(self.words.len());
        for (&(field, value), sum) in self.booleans.iter().zip(of_booleans) {
            let view = &*view.of_field(field)?;
            let part = part.mapping.field(field).scope.map_or(part, |path| part.children(path));
            let count = |query: Query| {
                let matcher = CachingMatcher::new(&query, part.mapping, &[], cache).counting(true);
                matcher.find(part, view).map(|docs| docs.len())
            };
            let docs = count(Query::Exists(field))?;
            sum.field_docs += docs;
            let with = |flag: bool| {
                count(Query::Terms { field, values: [Scalar::Int(flag.into())].into() })
            };
            let term_docs = with(value)?;
            sum.term_docs += term_docs;
            // An array may have both values.
            let is_array = part.mapping.field(field).is_multi_valued;
            sum.field_length += if is_array { term_docs + with(!value)? } else { docs };
        }
        for (&(field, term), sum) in self.words.iter().zip(of_words) {
            part.deadline.spend(64)?;
            let totals = view.totals(part.mapping.token_counter(field))?;
            sum.field_docs += totals.docs;
            sum.field_length += totals.length;
            let known = known.filter(|_| part.mapping.field(field).scope.is_none());
            sum.term_docs +=
                known.map_or_else(|| visible_docs(part, (field, term), view, cache), Ok)?;
        }
        Ok(())
    }

    /// Adds up the statistics of all the leaves.
    pub fn add_up(
        &self,
        leaves: impl Iterator<Item = Vec<TermStatistics>>,
    ) -> Result<Vec<TermStatistics>> {
        let mut sums = self.empty_statistics();
        for leaf in leaves {
            if leaf.len() != sums.len() {
                return Err(malformed());
            }
            for (sum, more) in sums.iter_mut().zip(leaf) {
                sum.field_docs = sum.field_docs.saturating_add(more.field_docs);
                sum.field_length = sum.field_length.saturating_add(more.field_length);
                sum.term_docs = sum.term_docs.saturating_add(more.term_docs);
            }
        }
        Ok(sums)
    }

    /// Picks the statistics of a rewritten request from those that were `counted` for the original,
    /// and those of the terms that were `looked_up`.
    pub fn statistics_among<'t>(
        &self,
        (original, counted): (&ScoredTerms<'t>, &[TermStatistics]),
        looked_up: impl Iterator<Item = ((FieldId, &'t str), TermStatistics)>,
    ) -> Result<Vec<TermStatistics>> {
        let of_booleans = counted.get(original.words.len()..).ok_or_else(malformed)?;
        let mut of_words = vec![None; self.words.len()];
        let named = original.words.iter().copied().zip(counted.iter().copied());
        for (word, statistics) in named.chain(looked_up) {
            if let Ok(place) = self.words.binary_search(&word) {
                of_words[place] = Some(statistics);
            }
        }
        let of_words = of_words.into_iter().map(|it| it.expect("a term is named or looked up"));
        Ok(of_words.chain(of_booleans.iter().copied()).collect())
    }

    pub fn weights(&self, statistics: Vec<TermStatistics>) -> Result<QueryWeights<'_>> {
        if statistics.len() != self.len() {
            return Err(malformed());
        }
        Ok(QueryWeights { terms: self, statistics })
    }
}

impl QueryWeights<'_> {
    pub(super) fn statistics(&self) -> &[TermStatistics] {
        &self.statistics
    }

    /// The request, with the score of each boolean filled in. That score is the same in every doc,
    /// so all that is done for constant scores then applies to it.
    pub fn with_given_scores<'r>(&self, request: &'r Request) -> Cow<'r, Request> {
        let mut request = Cow::Borrowed(request);
        if self.terms.has_booleans() {
            let Request { query, nested_hits, .. } = request.to_mut();
            self.give_scores(query);
            nested_hits.iter_mut().for_each(|it| self.give_scores(&mut it.request.query));
        }
        request
    }

    fn give_scores(&self, query: &mut Query) {
        if let Query::Constant { score, .. } = query
            && let ConstantScore::Boolean { field, value, boost } = *score
// It was not counted if nothing needs this query's scores.
&& let Ok(place) = self.terms.booleans.binary_search(&(field, value))
        {
            let place = self.terms.words.len() + place;
            let bm25 = self.formula(field, boost, [self.statistics[place]].into_iter());
            *score = ConstantScore::Given(bm25.score(1, 1));
        } else if let Query::Bool(bool) = query {
            bool.must.iter_mut().chain(&mut bool.should).for_each(|it| self.give_scores(it));
        } else if let Query::FunctionScore(it) = query {
            self.give_scores(&mut it.query);
        } else if let Query::Nested(it) = query {
            self.give_scores(&mut it.query);
        } else if let Query::DisMax { queries, .. } = query {
            queries.iter_mut().for_each(|it| self.give_scores(it));
        }
    }

    /// The weight of the query's term, if the query is a single term.
    pub fn term_weight<'q>(&self, query: &'q Query) -> Option<SingleTermWeight<'q>> {
        let &Query::Word { field, word: ref term, boost } = query else { return None };
        Some(SingleTermWeight {
            field,
            term,
            bm25: self.bm25(field, std::slice::from_ref(term), boost),
        })
    }

    /// The formula for a term or a phrase of the request's query.
    pub(super) fn bm25(&self, field: FieldId, terms: &[String], boost: f32) -> Bm25 {
        self.formula(field, boost, self.statistics_of(field, terms))
    }

    /// The formula for some spans of the request's query.
    pub(super) fn spans_bm25(&self, field: FieldId, spans: &Spans, boost: f32) -> Bm25 {
        let terms = self.statistics_of(field, &spans.scored);
        match spans.kind {
            SpansKind::Synonyms => {
                self.formula(field, boost, terms.max_by_key(|it| it.term_docs).into_iter())
            }
            SpansKind::Phrase => self.formula(field, boost, terms.filter(|it| it.term_docs > 0)),
        }
    }

    fn formula(
        &self,
        field: FieldId,
        boost: f32,
        terms: impl Iterator<Item = TermStatistics>,
    ) -> Bm25 {
        Bm25::new(boost, terms).with(self.terms.request.bm25_parameters(field))
    }

    pub(super) fn statistics_of(
        &self,
        field: FieldId,
        terms: &[String],
    ) -> impl Iterator<Item = TermStatistics> {
        let places =
            terms.iter().flat_map(move |term| self.terms.words.binary_search(&(field, term)));
        places.map(|place| self.statistics[place])
    }
}
