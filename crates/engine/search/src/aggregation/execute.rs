//! Runs the aggregations of a round, starting from cached states where possible.
//!
//! For each query, the [`AggregationCache`] has one or two sets of docs, called *baselines*, and
//! knows how the current matches differ from them. Each top-level aggregation gets its state over a
//! baseline, either from the cache or from a pass. The state is then corrected with the docs that
//! were added and removed (incremental view maintenance).
//!
//! With result caches off, a state may come from a heavy term's [summary](super::summaries) instead.
//!
//! A corrected state may not be enough. For example, a group that the cache left out may now be
//! among the largest, or the row that held a `max` may be gone. The aggregation is then run again
//! with the next [`AggregationStateSource`].

use std::slice;

use snapdex_query::{Aggregation, AggregationKind, Query};
use snapdex_schema::Result;
use snapdex_segment::View;

use super::bucket_hits::BucketHitsCollector;
use super::collection_pass::CollectionPass;
use super::collector::{AggregationCollector, CollectorPlanner, ReplyBuilder, is_correctable};
use super::filter_buckets::FilterBucketsCollector;
use super::group_pages::GroupPageCollector;
use super::metric::MetricCollector;
use super::nested::NestedCollector;
use super::number_prefixes::PrefixCollector;
use super::part_scan::AggregationContext;
use super::pending::{AggregationStateSource, PendingAggregation, nodes};
use super::range_buckets::RangeBucketsCollector;
use super::range_buckets_of_lists::ListRangeCollector;
use super::saved_state::CollectorStateReader;
use super::selected_groups::SelectedGroupsCollector;
use super::summaries::{MissingSummaries, SummarisedTerm, is_shape};
use super::top_groups::TopGroupsCollector;
use crate::cache::{AggregationCache, CacheEntryLevel, IndexCacheHandle, SavedAggregationState};
use crate::lazy_doc_set::LeafDocs;
use crate::messages::{AggregationReply, AggregationRequest, AggregationRequests, malformed};

/// The matches of a query in one leaf, and the aggregations over them.
pub(crate) struct MatchAggregator<'a> {
    query: &'a Query,
    rows: LeafDocs<'a>,
    /// All the visible rows, once a `global` has needed them.
    global: Option<Box<MatchAggregator<'a>>>,
    /// The outer `Option` is filled when something is first aggregated.
    aggregation_cache: Option<Option<AggregationCache<'a>>>,
}

impl<'a> MatchAggregator<'a> {
    pub fn new(query: &'a Query, rows: LeafDocs<'a>) -> Self {
        MatchAggregator { query, rows, global: None, aggregation_cache: None }
    }

    pub fn rows(&self) -> &LeafDocs<'a> {
        &self.rows
    }

    pub fn into_rows(self) -> LeafDocs<'a> {
        self.rows
    }

    /// The leaf's replies to one round's requests about some aggregations.
    pub fn reply_to(
        &mut self,
        aggregations: &[Aggregation],
        requests: &AggregationRequests,
        cache: IndexCacheHandle<'a>,
        context: AggregationContext,
        views: &'a [View],
    ) -> Result<Vec<AggregationReply>> {
        let group_limit = requests.group_limit.clamp(1, u32::MAX as usize);

        let mut planner = CollectorPlanner::new(context, group_limit, new_collector);
        planner.requests = &requests.list;
        let summarised = SummarisedTerm::choose(self.query, &self.rows, cache, views, context)?;
        let tasks = aggregations.iter().map(|of| {
            let is_asked = !matches!(planner.requests.first(), Some(AggregationRequest::Skip));
            let state_source = if !is_asked || !is_correctable(of, context.mapping) {
                AggregationStateSource::CollectMatches
            } else if summarised.is_some() {
                AggregationStateSource::Summary
            } else if self.of_scope(is_global(of), views).open_cache(cache, views) {
                AggregationStateSource::Load
            } else {
                AggregationStateSource::CollectMatches
            };
            let mut task = PendingAggregation::plan(of, state_source, &mut planner)?;
            if state_source == AggregationStateSource::Summary && !is_shape(of, task.requests) {
                task.state_source = AggregationStateSource::CollectMatches;
            }
            Ok(task)
        });
        let mut tasks = tasks.collect::<Result<Vec<_>>>()?;
        tasks.retain(|task| !task.node.is_idle());
        let list = (0..planner.replies).map(|_| AggregationReply::Count(0)).collect();
        let mut replies = ReplyBuilder { context, group_limit, list, is_incomplete: false };
        let globals = tasks.extract_if(.., |task| is_global(task.of)).collect();
        for (is_global, tasks) in [(false, tasks), (true, globals)] {
            if !tasks.is_empty() {
                let summarised = summarised.as_ref().filter(|_| !is_global);
                self.of_scope(is_global, views).run(
                    tasks,
                    summarised,
                    &mut planner,
                    &mut replies,
                )?;
            }
        }
        Ok(replies.list)
    }

    /// The aggregator of all visible rows, or else this one.
    fn of_scope(&mut self, is_global: bool, views: &'a [View]) -> &mut Self {
        if !is_global {
            return self;
        }
        self.global.get_or_insert_with(|| {
            let mut rows = LeafDocs::default();
            views.iter().for_each(|view| rows.add_visible(view));
            Box::new(MatchAggregator::new(&Query::All, rows))
        })
    }

    /// Returns whether these rows are worth caching.
    fn open_cache(&mut self, cache: IndexCacheHandle<'a>, views: &'a [View]) -> bool {
        let open = || AggregationCache::open(cache, self.query, &self.rows, views);
        self.aggregation_cache.get_or_insert_with(open).is_some()
    }

    fn run<'t>(
        &mut self,
        mut tasks: Vec<PendingAggregation<'t>>,
        summarised: Option<&SummarisedTerm<'a>>,
        planner: &mut CollectorPlanner<'t, '_>,
        replies: &mut ReplyBuilder,
    ) -> Result<()> {
        let context = planner.context;
        let uses_cache = tasks.iter().any(|it| it.state_source == AggregationStateSource::Load);
        let mut cache =
            self.aggregation_cache.as_mut().and_then(Option::as_mut).filter(|_| uses_cache);
        let mut missing = MissingSummaries::default();

        // Each iteration collects all pending aggregations in one pass. An aggregation whose
        // corrected state was not enough is planned again with the next source, so there are at
        // most three iterations.
        while !tasks.is_empty() {
            let mut pass = CollectionPass::new(context, &planner.filters, planner.collectors);
            let mut retries = Vec::new();
            if let Some(cache) = &mut cache {
                collect_through(cache, &mut tasks, &mut retries, &mut pass)?;
            }
            if let Some(summarised) = summarised {
                summarised.load(&self.rows, &mut tasks, &mut missing, &mut pass)?;
            }
            pass.collect(
                &self.rows,
                &mut nodes(&mut tasks, |it| {
                    it.state_source == AggregationStateSource::CollectMatches
                }),
            )?;

            for mut task in tasks.drain(..) {
                task.node.reply(replies)?;
                match (std::mem::take(&mut replies.is_incomplete), task.state_source, &mut cache) {
                    (false, AggregationStateSource::Load, Some(cache)) => cache.record_hit(),
                    (false, AggregationStateSource::Summary, _) => {
                        context.cache.record_summary_hit()
                    }
                    (false, ..) => {}
                    (true, AggregationStateSource::Summary, _) => {
                        retries.push((task, AggregationStateSource::CollectMatches))
                    }
                    (true, AggregationStateSource::Load, _) => {
                        retries.push((task, AggregationStateSource::CollectBaseline))
                    }
                    (true, AggregationStateSource::CollectBaseline, Some(cache)) => {
                        // The baseline itself has an extreme that is gone, so later searches need a
                        // new baseline.
                        cache.discard();
                        retries.push((task, AggregationStateSource::CollectMatches));
                    }
                    (true, ..) => return Err(malformed()),
                }
            }
            for (task, state_source) in retries {
                planner.requests = task.requests;
                planner.replies = task.first_reply;
                tasks.push(PendingAggregation::plan(task.of, state_source, planner)?);
            }
        }
        if let Some(cache) = cache {
            cache.publish();
        }
        if let Some(summarised) = summarised {
            summarised.build(missing, planner);
        }
        Ok(())
    }
}

fn is_global(of: &Aggregation) -> bool {
    matches!(of.kind, AggregationKind::Global)
}

fn new_collector<'a>(
    of: &'a Aggregation,
    request: &AggregationRequest,
    planner: &mut CollectorPlanner<'a, '_>,
) -> Result<Box<dyn AggregationCollector<'a> + 'a>> {
    use AggregationKind::{
        Filter, Filters, Global, Metric, MultiTerms, Nested, Percentiles, Ranges, ReverseNested,
        Terms, TopHits,
    };
    let context = planner.context;
    // A collector may allocate much, and the check is where the memory budget can stop a search.
    context.deadline.spend(1024)?;
    Ok(match (request, &of.kind) {
        (AggregationRequest::Metric, Metric(metric)) => {
            Box::new(MetricCollector::new(metric, context))
        }
        (
            AggregationRequest::TopByCount { .. } | AggregationRequest::TopByOrder { .. },
            Terms(_) | MultiTerms(_),
        )
        | (AggregationRequest::Distinct, Metric(_)) => {
            Box::new(TopGroupsCollector::new(of, context)?)
        }
        (AggregationRequest::Page { .. } | AggregationRequest::DistinctNumbers { .. }, _) => {
            Box::new(GroupPageCollector::new(of, context)?)
        }
        (AggregationRequest::EnterGroups(_) | AggregationRequest::CountGroups(_), _) => {
            Box::new(SelectedGroupsCollector::new(of, context)?)
        }
        (AggregationRequest::FixedBuckets, Ranges(ranges))
            if context.mapping.field(ranges.values.field).is_multi_valued =>
        {
            Box::new(ListRangeCollector::new(of, ranges))
        }
        (AggregationRequest::FixedBuckets, Ranges(ranges)) => {
            Box::new(RangeBucketsCollector::new(of, ranges))
        }
        (AggregationRequest::FixedBuckets, Filter(query)) => {
            Box::new(FilterBucketsCollector::new(of, slice::from_ref(query), planner))
        }
        (AggregationRequest::Hits, TopHits(it)) => Box::new(BucketHitsCollector::new(it)),
        (AggregationRequest::FixedBuckets, &(Nested(path) | ReverseNested(path))) => {
            Box::new(NestedCollector::new(of, path))
        }
        (AggregationRequest::FixedBuckets, Global) => {
            Box::new(FilterBucketsCollector::new(of, &[Query::All], planner))
        }
        (AggregationRequest::CountPrefixes(_), Percentiles(it)) => {
            Box::new(PrefixCollector::new(&it.values, planner.group_limit))
        }
        (AggregationRequest::FixedBuckets, Filters(it)) => {
            Box::new(FilterBucketsCollector::new(of, &it.queries, planner))
        }
        _ => return Err(malformed()),
    })
}

/// Brings the tasks that can use the cache up to date. Any that must start again go to `retries`.
fn collect_through<'a>(
    cache: &mut AggregationCache,
    tasks: &mut Vec<PendingAggregation<'a>>,
    retries: &mut Vec<(PendingAggregation<'a>, AggregationStateSource)>,
    pass: &mut CollectionPass,
) -> Result<()> {
    let last = cache.last_level();
    for task in tasks.iter_mut() {
        // A task that begins again is collected over the baseline that is closest to the matches.
        task.level = last;
        if task.state_source == AggregationStateSource::Load {
            match cache.find(&task.key) {
                Some((level, SavedAggregationState::Bytes(bytes))) => {
                    task.level = level;
                    task.node.load(&mut CollectorStateReader {
                        bytes,
                        deadline: pass.context.deadline,
                    })?;
                }
                Some((_, SavedAggregationState::Uncacheable)) => {
                    task.state_source = AggregationStateSource::CollectMatches
                }
                None => {
                    task.level = cache.first_level();
                    task.state_source = AggregationStateSource::CollectBaseline;
                }
            }
        }
    }

    for level in [CacheEntryLevel::Full, CacheEntryLevel::Recent] {
        let is_due = |task: &PendingAggregation| {
            task.state_source == AggregationStateSource::CollectBaseline && task.level == level
        };
        if !tasks.iter().any(is_due) {
            continue;
        }
        pass.collect_baseline(&cache.baseline(level), &mut nodes(tasks, is_due))?;
        for task in std::mem::take(tasks) {
            if is_due(&task) {
                cache.record_miss(level);
                let state = task.save();
                // Rows cannot be removed from a state that cannot be saved.
                let must_retry =
                    state.is_none() && (level != last || cache.corrections.removed.len() > 0);
                cache.insert(level, &task.key, state.unwrap_or(SavedAggregationState::Uncacheable));
                if must_retry {
                    retries.push((task, AggregationStateSource::CollectMatches));
                    continue;
                }
            }
            tasks.push(task);
        }
    }

    let is_behind = |task: &PendingAggregation| {
        task.state_source != AggregationStateSource::CollectMatches && task.level != last
    };
    if tasks.iter().any(is_behind) {
        let corrections = cache.full_to_recent();
        pass.correct(&corrections.added, &corrections.removed, &mut nodes(tasks, is_behind))?;
        // A state that has just been collected may have its rows in partitions, which a save would
        // miss. The next search loads it, and saves it here.
        for task in tasks
            .iter()
            .filter(|task| is_behind(task) && task.state_source == AggregationStateSource::Load)
        {
            task.save().into_iter().for_each(|state| cache.insert(last, &task.key, state));
        }
    }
    let mut nodes =
        nodes(tasks, |task| task.state_source != AggregationStateSource::CollectMatches);
    pass.correct(&cache.corrections.added, &cache.corrections.removed, &mut nodes)
}
