//! Running a round's aggregations, from cached states where there are any.
//!
//! The [`CountCache`] has a set of docs for the query, the *base*, and knows how the matches differ
//! from it. Each top-level aggregation gets its state over the base, from the cache or from a pass,
//! and is then corrected by the docs that were added and removed.
//!
//! A corrected state may not be enough: a group that the cache left out may have reached the top, or
//! the row with a `max` may be gone. That aggregation is then run again by the next [`Method`].

use std::hash::Hasher;
use std::slice;

use snapdex_query::{Aggregation, AggregationKind, Request};
use snapdex_schema::Result;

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
use crate::cache::{Cache, CacheKey, CountCache, SavedState};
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
    ) -> Result<Vec<Reply>> {
        let open = || CountCache::open(cache, &self.request.query, &self.rows);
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
            pass.collect(&self.rows, &mut nodes(&mut tasks, |it| it == Method::CollectMatches))?;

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
        Ok(Task { of, asks, first_reply, node, method, key })
    }
}

/// Brings the tasks that can use the cache up to date. Any that must start again go to `retries`.
fn collect_through<'a>(
    cache: &mut CountCache,
    tasks: &mut Vec<Task<'a>>,
    retries: &mut Vec<(Task<'a>, Method)>,
    pass: &mut Pass,
) -> Result<()> {
    for task in tasks.iter_mut().filter(|task| task.method == Method::Load) {
        match cache.find(&task.key) {
            Some(SavedState::Bytes(bytes)) => {
                task.node.load(&mut StateReader { bytes, deadline: pass.context.deadline })?
            }
            Some(SavedState::Uncacheable) => task.method = Method::CollectMatches,
            None => task.method = Method::CollectBase,
        }
    }
    if tasks.iter().any(|task| task.method == Method::CollectBase) {
        pass.collect_base(&cache.base(), &mut nodes(tasks, |it| it == Method::CollectBase))?;
        for mut task in std::mem::take(tasks) {
            if task.method == Method::CollectBase {
                let mut state = StateWriter::default();
                let key = std::mem::take(&mut task.key);
                if task.node.save(&mut state).is_some() {
                    cache.keep(key, SavedState::Bytes(state.0.into()));
                } else {
                    cache.keep(key, SavedState::Uncacheable);
                    if cache.removed.len() > 0 {
                        retries.push((task, Method::CollectMatches));
                        continue;
                    }
                }
            }
            tasks.push(task);
        }
    }
    let mut nodes = nodes(tasks, |it| it != Method::CollectMatches);
    pass.correct(&cache.added, &cache.removed, &mut nodes)
}

fn nodes<'t, 'a>(
    tasks: &'t mut [Task<'a>],
    is_wanted: impl Fn(Method) -> bool,
) -> Vec<&'t mut dyn Collector<'a>> {
    let wanted = tasks.iter_mut().filter(|task| is_wanted(task.method));
    wanted.map(|task| &mut task.node as &mut dyn Collector).collect()
}
