//! Running a round's aggregations, from cached states where there are any.
//!
//! The [`CountCache`] has one or two sets of docs for the query, its *bases*, and knows how the matches
//! differ from them. Each top-level aggregation gets its state over a base, from the cache or from a pass,
//! and is then corrected by the docs that were added and removed.
//!
//! A corrected state may not be enough: a group that the cache left out may have reached the top, or
//! the row with a `max` may be gone. That aggregation is then run again by the next [`Method`].

use std::hash::Hasher;
use std::slice;

use snapdex_query::{Aggregation, AggregationKind, Request};
use snapdex_schema::Result;
use snapdex_segment::View;

use super::collector::{Collector, Node, Planner, Replies};
use super::filter::FilterCollector;
use super::metric::MetricCollector;
use super::page::PageCollector;
use super::pass::Pass;
use super::range::RangeCollector;
use super::scan::Context;
use super::state::{StateReader, StateWriter};
use super::top::TopCollector;
use super::within::WithinCollector;
use crate::cache::{Cache, CacheKey, CountCache, Level, SavedState};
use crate::docs::Rows;
use crate::round::{Ask, Asks, Reply, malformed};

/// The rows that a query matches in one share.
pub(crate) struct Matches<'a> {
    request: &'a Request,
    rows: Rows<'a>,
    /// It is opened when something is first aggregated.
    count_cache: Option<Option<CountCache<'a>>>,
}

/// Where an aggregation's state comes from. Each is more work than the one before.
#[derive(Clone, Copy, PartialEq)]
enum Method {
    /// The cache, and then the corrections.
    Load,
    /// A pass over the base, whose result is saved, and then the corrections.
    CollectBase,
    /// A pass over the matches. This is always enough.
    CollectMatches,
}

/// A top-level aggregation that has not been answered yet.
struct Task<'a> {
    of: &'a Aggregation,
    /// Its own ask, and those that it announces.
    asks: &'a [Ask],
    first_reply: usize,
    node: Node<'a>,
    method: Method,
    /// Which base its state is over, or is to be.
    level: Level,
    key: CacheKey,
}

impl<'a> Matches<'a> {
    pub fn new(request: &'a Request, rows: Rows<'a>) -> Self {
        Matches { request, rows, count_cache: None }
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
        context: Context,
        views: &'a [View],
    ) -> Result<Vec<Reply>> {
        let open = || CountCache::open(cache, &self.request.query, &self.rows, views);
        let mut cache = self.count_cache.get_or_insert_with(open).as_mut();
        let allowance = asks.allowance.clamp(1, u32::MAX as usize);

        let mut planner = Planner::new(context, allowance, new_collector);
        planner.asks = &asks.list;
        let method = if cache.is_some() { Method::Load } else { Method::CollectMatches };
        let tasks = self.request.aggregations.iter().map(|of| Task::plan(of, method, &mut planner));
        let mut tasks = tasks.collect::<Result<Vec<_>>>()?;
        tasks.retain(|task| !task.node.is_idle());
        let list = (0..planner.replies).map(|_| Reply::Count(0)).collect();
        let mut replies = Replies { context, allowance, list, is_incomplete: false };

        while !tasks.is_empty() {
            let mut pass = Pass::new(context, &planner.filters, planner.collectors);
            let mut retries = Vec::new();
            if let Some(cache) = &mut cache {
                collect_through(cache, &mut tasks, &mut retries, &mut pass)?;
            }
            pass.collect(
                &self.rows,
                &mut nodes(&mut tasks, |it| it.method == Method::CollectMatches),
            )?;

            for mut task in tasks.drain(..) {
                task.node.reply(&mut replies)?;
                match (std::mem::take(&mut replies.is_incomplete), task.method, &mut cache) {
                    (false, Method::Load, Some(cache)) => cache.note_hit(),
                    (false, ..) => {}
                    (true, Method::Load, _) => retries.push((task, Method::CollectBase)),
                    (true, Method::CollectBase, Some(cache)) => {
                        // The base itself has an extreme that is gone, so later searches need another.
                        cache.discard();
                        retries.push((task, Method::CollectMatches));
                    }
                    (true, ..) => return Err(malformed()),
                }
            }
            for (task, method) in retries {
                planner.asks = task.asks;
                planner.replies = task.first_reply;
                tasks.push(Task::plan(task.of, method, &mut planner)?);
            }
        }
        if let Some(cache) = cache {
            cache.publish();
        }
        Ok(replies.list)
    }
}

fn new_collector<'a>(
    of: &'a Aggregation,
    ask: &Ask,
    planner: &mut Planner<'a, '_>,
) -> Result<Box<dyn Collector<'a> + 'a>> {
    use AggregationKind::{Filter, Filters, Metric, Ranges, Terms};
    let context = planner.context;
    Ok(match (ask, &of.kind) {
        (Ask::Figures, Metric(metric)) => Box::new(MetricCollector::new(metric, context)),
        (Ask::Top { .. } | Ask::Best { .. }, Terms(_)) | (Ask::Distinct, Metric(_)) => {
            Box::new(TopCollector::new(of, context)?)
        }
        (Ask::Page { .. } | Ask::Numbers { .. }, _) => Box::new(PageCollector::new(of, context)?),
        (Ask::Within(_) | Ask::Count(_), _) => Box::new(WithinCollector::new(of, context)?),
        (Ask::Each, Ranges(ranges)) => Box::new(RangeCollector::new(of, ranges)),
        (Ask::Each, Filter(query)) => {
            Box::new(FilterCollector::new(of, slice::from_ref(query), planner))
        }
        (Ask::Each, Filters(it)) => Box::new(FilterCollector::new(of, &it.queries, planner)),
        _ => return Err(malformed()),
    })
}

impl<'a> Task<'a> {
    fn plan(of: &'a Aggregation, method: Method, planner: &mut Planner<'a, '_>) -> Result<Self> {
        let first_reply = planner.replies;
        let asks = planner.asks;
        let mut node = Node::new(of);
        node.read_ask(planner)?;
        let asks = &asks[..asks.len() - planner.asks.len()];
        let mut key = CacheKey::default();
        if method != Method::CollectMatches {
            let mut bytes = StateWriter::default();
            bytes.put(asks);
            key.write(&bytes.0);
            node.describe(&mut key);
        }
        Ok(Task { of, asks, first_reply, node, method, level: Level::Recent, key })
    }

    fn save(&self) -> Option<SavedState> {
        let mut state = StateWriter::default();
        self.node.save(&mut state)?;
        Some(SavedState::Bytes(state.0.into()))
    }
}

/// Brings the tasks that can use the cache up to date. Any that must start again go to `retries`.
fn collect_through<'a>(
    cache: &mut CountCache,
    tasks: &mut Vec<Task<'a>>,
    retries: &mut Vec<(Task<'a>, Method)>,
    pass: &mut Pass,
) -> Result<()> {
    let last = cache.last_level();
    for task in tasks.iter_mut() {
        // A task that begins again is collected over the base that is closest to the matches.
        task.level = last;
        if task.method == Method::Load {
            match cache.find(&task.key) {
                Some((level, SavedState::Bytes(bytes))) => {
                    task.level = level;
                    task.node.load(&mut StateReader { bytes, deadline: pass.context.deadline })?;
                }
                Some((_, SavedState::Uncacheable)) => task.method = Method::CollectMatches,
                None => {
                    task.level = cache.first_level();
                    task.method = Method::CollectBase;
                }
            }
        }
    }

    for level in [Level::Full, Level::Recent] {
        let is_due = |task: &Task| task.method == Method::CollectBase && task.level == level;
        if !tasks.iter().any(is_due) {
            continue;
        }
        pass.collect_base(&cache.base(level), &mut nodes(tasks, is_due))?;
        for task in std::mem::take(tasks) {
            if is_due(&task) {
                cache.note_miss(level);
                let state = task.save();
                // Rows cannot be taken out of a state that cannot be saved.
                let must_retry =
                    state.is_none() && (level != last || cache.corrections.removed.len() > 0);
                cache.keep(level, &task.key, state.unwrap_or(SavedState::Uncacheable));
                if must_retry {
                    retries.push((task, Method::CollectMatches));
                    continue;
                }
            }
            tasks.push(task);
        }
    }

    let is_behind = |task: &Task| task.method != Method::CollectMatches && task.level != last;
    if tasks.iter().any(is_behind) {
        let corrections = cache.full_to_recent();
        pass.correct(&corrections.added, &corrections.removed, &mut nodes(tasks, is_behind))?;
        // A state that has just been collected may have its rows in partitions, which a save would miss.
        // The next search loads it, and saves it here.
        for task in tasks.iter().filter(|task| is_behind(task) && task.method == Method::Load) {
            task.save().into_iter().for_each(|state| cache.keep(last, &task.key, state));
        }
    }
    let mut nodes = nodes(tasks, |task| task.method != Method::CollectMatches);
    pass.correct(&cache.corrections.added, &cache.corrections.removed, &mut nodes)
}

fn nodes<'t, 'a>(
    tasks: &'t mut [Task<'a>],
    is_wanted: impl Fn(&Task) -> bool,
) -> Vec<&'t mut dyn Collector<'a>> {
    let wanted = tasks.iter_mut().filter(|task| is_wanted(task));
    wanted.map(|task| &mut task.node as &mut dyn Collector).collect()
}
