//! Counting what scores depend on, over visible docs only.
//!
//! A view keeps each field's totals. How many visible docs have a term cannot be kept for every
//! term and snapshot, so it is [counted](visible_docs).

use snapdex_query::{Query, Request, SortBy};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::View;

use super::bm25::Bm25;
use super::champion_list::SingleTermWeight;
use super::score_kind::ScoreKind;
use crate::cache::{IndexCacheHandle, visible_docs};
use crate::matching::{QueryCompiler, TermOrdinals, TermStates};
use crate::messages::{TermStatistics, malformed};

/// Whether the hits' order or their printing depends on scores.
pub(crate) fn needs_scores(request: &Request) -> bool {
    let sorts_by_score = request.sort.iter().any(|key| matches!(key.by, SortBy::Score));
    request.size > 0 && (request.scores || request.max_score || sorts_by_score)
}

/// The terms whose statistics a request needs, in an order that every node agrees on.
pub(crate) struct ScoredTerms<'a>(Vec<(FieldId, &'a str)>);

/// The scored terms with their statistics, from which the BM25 weights follow.
pub(crate) struct QueryWeights<'a> {
    terms: &'a ScoredTerms<'a>,
    statistics: Vec<TermStatistics>,
}

impl<'a> ScoredTerms<'a> {
    pub fn of(request: &'a Request) -> Self {
        let mut terms = ScoredTerms(Vec::new());
        if needs_scores(request) {
            terms.collect(&request.query);
        }
        terms.0.sort_unstable();
        terms.0.dedup();
        terms
    }

    fn collect(&mut self, query: &'a Query) {
        let kind = ScoreKind::of(query);
        if let ScoreKind::Bm25 { field, terms, .. } = kind {
            self.0.extend(terms.iter().map(|term| (field, term.as_str())));
        }
        kind.clauses().for_each(|(clause, _)| self.collect(clause));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Looks the terms up in the part of each view.
    pub fn all_term_states<'v>(
        &self,
        views: impl Iterator<Item = &'v View>,
    ) -> Vec<TermStates<'_>> {
        TermStates::of_each(&self.0, views.map(View::part))
    }

    /// Rebuilds one part's term states from its saved ordinals.
    pub fn term_states(&self, ordinals: &TermOrdinals) -> TermStates<'_> {
        TermStates::from_ordinals(&self.0, ordinals)
    }

    /// Statistics of no docs.
    pub fn empty_statistics(&self) -> Vec<TermStatistics> {
        vec![TermStatistics::default(); self.0.len()]
    }

    /// Adds one part to the statistics. If the term's visible docs are `known`, they are not
    /// counted.
    pub fn count(
        &self,
        part: QueryCompiler,
        view: &View,
        known: Option<u64>,
        cache: IndexCacheHandle,
        statistics: &mut [TermStatistics],
    ) -> Result<()> {
        for (&(field, term), sum) in self.0.iter().zip(statistics) {
            part.deadline.spend(64)?;
            let totals = view.totals(field);
            sum.field_docs += totals.docs;
            sum.field_length += totals.length;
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

    pub fn weights(&self, statistics: Vec<TermStatistics>) -> Result<QueryWeights<'_>> {
        if statistics.len() != self.0.len() {
            return Err(malformed());
        }
        Ok(QueryWeights { terms: self, statistics })
    }
}

impl QueryWeights<'_> {
    pub(super) fn statistics(&self) -> &[TermStatistics] {
        &self.statistics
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
        let places = terms.iter().flat_map(|term| self.terms.0.binary_search(&(field, term)));
        Bm25::new(boost, places.map(|place| self.statistics[place]))
    }
}
