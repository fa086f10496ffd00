//! Starts aggregations from the [summaries](crate::summary) of a heavy term.
//!
//! ```text
//!   counts of the matches = counts of the term's docs − those that do not match + the other matches
//! ```
//!
//! That holds for any term and any matches. It pays if the matches are mostly the term's docs: for
//! the term alone, for the term with a lax filter, and for a disjunction or a `multi_match` in which
//! it is the commonest.

use smallvec::SmallVec;
use snapdex_query::{Aggregation, AggregationKind, Query, Scalar};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Part, View};

use super::collection_pass::CollectionPass;
use super::collector::{AggregationCollector, CollectorPlanner};
use super::part_scan::AggregationContext;
use super::pending::{AggregationStateSource, PendingAggregation, nodes};
use super::saved_state::CollectorStateReader;
use crate::cache::{
    DocSetCorrections, DocSetDifference, IndexCacheHandle, SavedAggregationState, min_lasting_size,
};
use crate::doc_set::DocSet;
use crate::lazy_doc_set::LeafDocs;
use crate::matching::{Filter, QueryCompiler, find_all};
use crate::messages::AggregationRequest;
use crate::summary::{HeavyTerm, Sweep, advance, estimated_docs};

/// Only this many of a query's terms are considered.
const MAX_CANDIDATES: usize = 16;
/// A summary is used if at least one match in this many has the term, and at most one of the term's
/// docs in this many is no match.
const MATCHES_PER_SUMMARISED_DOC: u64 = 3;
const DOCS_PER_REMOVED_DOC: u64 = 3;
/// A shape with a larger state than this has too many groups to be summarised.
const MAX_STATE_BYTES: usize = 64 << 10;

/// The heavy term whose docs are closest to a search's matches.
pub(super) struct SummarisedTerm<'a> {
    heavy: HeavyTerm<'a>,
    /// The segments that its summaries cover, in the order of the views.
    segments: Vec<&'a View>,
    views: &'a [View],
    field: FieldId,
    text: &'a str,
    /// About how many rows a summary saves counting.
    saved_rows: u64,
}

/// The aggregations that found no summary.
#[derive(Default)]
pub(super) struct MissingSummaries<'a, 't> {
    sweeps: Vec<Sweep<'a, Box<[u8]>>>,
    shapes: Vec<(&'t Aggregation, &'t [AggregationRequest])>,
}

impl<'a> SummarisedTerm<'a> {
    pub fn choose(
        query: &'a Query,
        matches: &LeafDocs,
        cache: IndexCacheHandle<'a>,
        views: &'a [View],
        context: AggregationContext,
    ) -> Result<Option<Self>> {
        let limits = cache.limits().summaries;
        if !cache.uses_summaries() || 2 * matches.len() < limits.min_term_docs {
            return Ok(None);
        }
        let segments = views.iter().filter(|it| matches!(it.part(), Part::Segment(_)));
        let sizes = segments.clone().map(|it| (it.part().len(), it.part().len().into()));
        let min_docs = min_lasting_size(sizes).max(limits.min_segment_docs);
        let segments = Vec::from_iter(segments.filter(|it| it.part().len() >= min_docs));
        let is_covered = |view: &View| segments.iter().any(|it| std::ptr::eq(*it, view));
        let covered: u64 = matches.parts().filter(|it| is_covered(it.0)).map(|it| it.1.len()).sum();
        if covered == 0 {
            return Ok(None);
        }

        let mut candidates = SmallVec::new();
        add_candidates(query, &mut candidates);
        let mut best = None;
        for term in candidates.into_iter().filter(|it| context.mapping.field(it.0).scope.is_none())
        {
            let docs = estimated_docs(&segments, term)?;
            if docs >= limits.min_term_docs && pays(docs, docs.saturating_sub(covered), matches) {
                best = best.max(Some((docs, term)));
            }
        }
        let Some((saved_rows, (field, text))) = best else { return Ok(None) };
        let heavy = HeavyTerm::find(cache, &segments, (field, text), saved_rows, context.deadline)?;
        Ok(heavy.map(|heavy| SummarisedTerm { heavy, segments, views, field, text, saved_rows }))
    }

    /// Gives the tasks that want a summary their states over the matches. Those that get none are
    /// left to collect the matches.
    pub fn load<'t>(
        &self,
        matches: &LeafDocs<'a>,
        tasks: &mut [PendingAggregation<'t>],
        missing: &mut MissingSummaries<'a, 't>,
        pass: &mut CollectionPass,
    ) -> Result<()> {
        let wants = |it: &PendingAggregation| it.state_source == AggregationStateSource::Summary;
        let mut corrections = None;
        for task in tasks.iter_mut().filter(|it| wants(it)) {
            let sweep = Sweep::<Box<[u8]>>::open(&self.heavy, &task.key);
            let Some(bytes) = sweep.summary() else {
                task.state_source = AggregationStateSource::CollectMatches;
                missing.sweeps.push(sweep);
                missing.shapes.push((task.of, task.requests));
                continue;
            };
            if corrections.is_none() {
                corrections = Some(self.corrections(matches, pass.context)?);
            }
            if let Some(Some(_)) = corrections {
                let deadline = pass.context.deadline;
                task.node.load(&mut CollectorStateReader { bytes: &bytes, deadline })?;
            } else {
                task.state_source = AggregationStateSource::CollectMatches;
            }
        }
        let Some(DocSetCorrections { added, removed }) = corrections.flatten() else {
            return Ok(());
        };
        pass.correct(&added, &removed, &mut nodes(tasks, wants))
    }

    /// The corrections that turn the term's docs into the matches, unless they are too many.
    fn corrections(
        &self,
        matches: &LeafDocs<'a>,
        context: AggregationContext,
    ) -> Result<Option<DocSetCorrections<'a>>> {
        let mut corrections = DocSetCorrections::default();
        let DocSetCorrections { added, removed } = &mut corrections;
        let mut term_docs = 0;
        let mut segments = self.segments.iter().peekable();
        let mut parts = matches.parts().peekable();
        for view in self.views {
            let now = parts.next_if(|it| std::ptr::eq(it.0, view)).map(|(_, docs)| docs);
            if segments.next_if(|it| std::ptr::eq(**it, view)).is_none() {
                now.into_iter().for_each(|docs| added.add(view, docs.clone()));
                continue;
            }
            if let Some((Some(visibility), others)) = now.map(|it| it.visibility_and_others())
                && visibility.term() == (self.field, self.text)
            {
                term_docs += u64::from(visibility.docs);
                removed.extend(view, &visibility.hidden);
                added.add(view, others.clone());
                continue;
            }
            let all = self.docs_in(view, self.text, context)?;
            term_docs += all.len();
            match (&all, now.map(|it| it.listed()).transpose()?) {
                (_, None) => removed.add(view, all),
                (DocSet::List { docs: before, .. }, Some(DocSet::List { docs: now, .. })) => {
                    let difference = DocSetDifference::between(before, now);
                    added.extend(view, &difference.added);
                    removed.extend(view, &difference.removed);
                }
                (_, Some(now)) => {
                    added.add(view, now.without(&all));
                    removed.add(view, all.without(now));
                }
            }
        }
        assert_eq!(
            term_docs + added.len(),
            matches.len() + removed.len(),
            "the corrections must turn the term's docs into the matches"
        );
        Ok(pays(term_docs, removed.len(), matches).then_some(corrections))
    }

    /// The docs of a segment that have a term of the field, hidden or not.
    fn docs_in(&self, view: &View, term: &str, context: AggregationContext) -> Result<DocSet> {
        let reader = view.part().reader();
        let part = QueryCompiler::new(context.mapping, &reader, context.deadline);
        let filter = part.term_cursor(self.field, term)?.map_or(Filter::None, Filter::Term);
        find_all(filter, reader.len(), context.deadline)
    }

    /// Advances the sweeps of the summaries that were missing.
    pub fn build<'t>(&self, missing: MissingSummaries<'a, 't>, planner: &CollectorPlanner<'t, '_>) {
        advance(&missing.sweeps, self.saved_rows, |term, places| {
            let mut planner = planner.restarted();
            let plan = |&place: &usize| {
                let (of, requests) = missing.shapes[place];
                planner.requests = requests;
                PendingAggregation::plan(of, AggregationStateSource::Summary, &mut planner)
            };
            let mut tasks = places.iter().map(plan).collect::<Result<Vec<_>>>()?;
            let mut rows = LeafDocs::default();
            for view in &self.segments {
                rows.add(view, self.docs_in(view, term, planner.context)?);
            }
            CollectionPass::new(planner.context, &planner.filters, planner.collectors)
                .collect_baseline(&rows, &mut nodes(&mut tasks, |_| true))?;
            let summary = |(task, &place): (&PendingAggregation, &usize)| {
                let SavedAggregationState::Bytes(state) = task.save()? else { return None };
                let size_bytes = state.len();
                // The key changes if the field's global ordinals have been started afresh.
                (size_bytes <= MAX_STATE_BYTES && task.key == *missing.sweeps[place].shape())
                    .then_some((state, size_bytes))
            };
            Ok(tasks.iter().zip(places).map(summary).collect())
        });
    }
}

/// Whether it is quicker to start from a term's docs, of which some are no matches.
fn pays(term_docs: u64, removed: u64, matches: &LeafDocs) -> bool {
    DOCS_PER_REMOVED_DOC * removed <= term_docs
        && MATCHES_PER_SUMMARISED_DOC * (term_docs - removed) >= matches.len()
}

/// Adds the terms whose docs may be most of a query's matches.
#[allow(clippy::wildcard_enum_match_arm, reason = "a term that is passed over only costs time")]
fn add_candidates<'q>(
    query: &'q Query,
    terms: &mut SmallVec<[(FieldId, &'q str); MAX_CANDIDATES]>,
) {
    match query {
        _ if terms.len() >= MAX_CANDIDATES => {}
        Query::Word { field, word, .. } => terms.push((*field, word)),
        Query::Terms { field, values } => {
            for value in values.iter().take(MAX_CANDIDATES - terms.len()) {
                if let Scalar::Text(text) = value {
                    terms.push((*field, text));
                }
            }
        }
        Query::Constant { filter, .. } => add_candidates(filter, terms),
        Query::FunctionScore(it) => add_candidates(&it.query, terms),
        Query::DisMax { queries, .. } => queries.iter().for_each(|it| add_candidates(it, terms)),
        Query::Bool(bool) => {
            let should = bool.should.iter().filter(|_| bool.minimum_should_match > 0);
            bool.must
                .iter()
                .chain(&bool.filter)
                .chain(should)
                .for_each(|it| add_candidates(it, terms));
        }
        _ => {}
    }
}

/// Whether an aggregation and its requests are only a shape. They are not if they have a query of
/// their own, or name groups that an earlier round or page has found.
pub(super) fn is_shape(of: &Aggregation, requests: &[AggregationRequest]) -> bool {
    fn has_query(of: &Aggregation) -> bool {
        use AggregationKind::{Filter, Filters, Global};
        matches!(of.kind, Filter(_) | Filters(_) | Global) || of.subs.iter().any(has_query)
    }
    use AggregationRequest::{Distinct, FixedBuckets, Metric, Page, Skip, TopByCount, TopByOrder};
    let names_no_group = |request: &AggregationRequest| {
        matches!(
            request,
            Skip | Metric
                | Distinct
                | FixedBuckets
                | TopByCount { .. }
                | TopByOrder { .. }
                | Page { after: None, .. }
        )
    };
    !has_query(of) && requests.iter().all(names_no_group)
}
