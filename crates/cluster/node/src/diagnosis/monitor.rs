//! The searches of which this node is the root, from their start until they have been counted.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_protocol::{Network, requests};
use snapdex_query::Body;
use snapdex_schema::{ErrorKind, Result};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, timeout};
use tracing::{Instrument, debug_span};

use super::index_metrics::IndexMetrics;
use super::profile;
use super::slow_log::{FinishedSearch, SlowLog};
use super::trace::{CURRENT, SearchTrace, SharedTrace, Stage};
use crate::metrics::SearchCounts;

/// The log and the list of tasks show this much of a search.
const MAX_SOURCE_BYTES: usize = 2000;
/// A node lists only this many searches, the oldest.
const MAX_LISTED: usize = 1000;
/// How long the list waits for a search to print its body.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(500);

/// How a search arrived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SearchOrigin {
    Http,
    Sql,
}

/// Asks a node for its running searches.
#[derive(Serialize, Deserialize)]
pub struct ListSearches {
    /// Only the one with this id.
    pub id: Option<u64>,
    pub wants_sources: bool,
    /// Whether to cancel them too.
    pub cancels: bool,
}

/// A search, as `_tasks` lists it.
#[derive(Serialize, Deserialize)]
pub struct RunningSearch {
    pub id: u64,
    pub origin: SearchOrigin,
    pub age: Duration,
    pub stage: Stage,
    pub indexes: String,
    pub source: Option<String>,
    pub is_cancelled: bool,
}

requests! {
    ListSearches = 170 => Vec<RunningSearch>;
}

/// Traces, lists, cancels and counts searches.
pub struct SearchMonitor {
    tasks: Mutex<SearchTasks>,
    counts: SearchCounts,
    pub by_index: IndexMetrics,
    slow_log: SlowLog,
    /// It has the names of the leaves' nodes.
    network: Network,
}

#[derive(Default)]
struct SearchTasks {
    last_id: u64,
    running: HashMap<u64, Arc<SearchTask>>,
}

struct SearchTask {
    origin: SearchOrigin,
    began: Instant,
    trace: SharedTrace,
    /// Wakes the search, which then fills in `source` and reads `is_cancelled`.
    attention: Notify,
    source: SetOnce<String>,
    is_cancelled: AtomicBool,
}

/// Ends a task when it is dropped, which also happens if the client goes away.
struct SearchTaskGuard<'a> {
    monitor: &'a SearchMonitor,
    id: u64,
    task: Arc<SearchTask>,
    body: Option<&'a Body>,
    outcome: &'static str,
}

impl SearchOrigin {
    pub fn name(self) -> &'static str {
        match self {
            SearchOrigin::Http => "http",
            SearchOrigin::Sql => "sql",
        }
    }
}

impl SearchMonitor {
    pub fn new(counts: SearchCounts, slow_search: Duration, network: Network) -> Self {
        SearchMonitor {
            tasks: Mutex::default(),
            counts,
            by_index: IndexMetrics::default(),
            slow_log: SlowLog::new(slow_search),
            network,
        }
    }

    /// Runs a search whose result is a JSON object, and adds the profile if `body` asks for it.
    pub async fn run_search<T: AsMut<String>, F: Future<Output = Result<T>>>(
        &self,
        origin: SearchOrigin,
        body: &Body,
        search: impl FnOnce() -> F,
    ) -> Result<T> {
        let wants_profile = body.wants_profile()?;
        let mut guard = self.begin(origin, Some(body));
        let mut response = guard.run(search).await?;
        if wants_profile {
            let mut trace = guard.task.trace.lock().clone();
            trace.switch_to(Stage::Root, Instant::now());
            profile::append(response.as_mut(), &trace, &self.network);
        }
        Ok(response)
    }

    /// Runs a lookup of rows by their keys.
    pub async fn run_lookup<T, F: Future<Output = Result<T>>>(
        &self,
        lookup: impl FnOnce() -> F,
    ) -> Result<T> {
        self.begin(SearchOrigin::Http, None).run(lookup).await
    }

    fn begin<'a>(&'a self, origin: SearchOrigin, body: Option<&'a Body>) -> SearchTaskGuard<'a> {
        let began = Instant::now();
        let task = Arc::new(SearchTask {
            origin,
            began,
            trace: Arc::new(Mutex::new(SearchTrace::new(began))),
            attention: Notify::new(),
            source: SetOnce::new(),
            is_cancelled: AtomicBool::new(false),
        });
        let mut tasks = self.tasks.lock();
        tasks.last_id += 1;
        let id = tasks.last_id;
        tasks.running.insert(id, task.clone());
        SearchTaskGuard { monitor: self, id, task, body, outcome: "abandoned" }
    }

    pub async fn list(&self, request: ListSearches) -> Vec<RunningSearch> {
        let ListSearches { id: wanted, wants_sources, cancels } = request;
        let mut tasks = Vec::from_iter(self.tasks.lock().running.clone());
        tasks.retain(|&(id, _)| wanted.is_none_or(|wanted| wanted == id));
        if cancels {
            for (_, task) in &tasks {
                task.is_cancelled.store(true, Relaxed);
                task.attention.notify_one();
            }
        }
        tasks.sort_unstable_by_key(|&(id, _)| id);
        tasks.truncate(MAX_LISTED);
        join_all(tasks.iter().map(|(id, task)| task.describe(*id, wants_sources))).await
    }
}

impl SearchTask {
    async fn describe(&self, id: u64, wants_source: bool) -> RunningSearch {
        let mut source = None;
        if wants_source {
            self.attention.notify_one();
            source = timeout(SOURCE_TIMEOUT, self.source.wait()).await.ok().cloned();
        }
        let trace = self.trace.lock();
        RunningSearch {
            id,
            origin: self.origin,
            age: self.began.elapsed(),
            stage: trace.stage,
            indexes: trace.index_names(),
            source,
            is_cancelled: self.is_cancelled.load(Relaxed),
        }
    }
}

impl SearchTaskGuard<'_> {
    /// The future is made here for two reasons. It has some kilobytes, which each move would copy.
    /// And it must be dropped before the guard, so that the trace has the requests that it abandons.
    async fn run<T, F: Future<Output = Result<T>>>(
        &mut self,
        search: impl FnOnce() -> F,
    ) -> Result<T> {
        let task = &self.task;
        let span = debug_span!("search", task = self.id, origin = task.origin.name());
        let search = pin!(search());
        let mut search = pin!(CURRENT.scope(task.trace.clone(), search).instrument(span));
        let result = loop {
            tokio::select! {
                biased;
                () = task.attention.notified() => {
                    let _ = task.source.set(source_of(self.body));
                    if task.is_cancelled.load(Relaxed) {
                        break Err(ErrorKind::Cancelled.because("an operator cancelled the search"));
                    }
                }
                result = &mut search => break result,
            }
        };
        self.outcome = result.as_ref().map_or_else(|error| error.kind.name(), |_| "ok");
        result
    }
}

impl Drop for SearchTaskGuard<'_> {
    fn drop(&mut self) {
        let SearchTaskGuard { monitor, id, ref task, body, outcome } = *self;
        monitor.tasks.lock().running.remove(&id);
        let trace = &mut *task.trace.lock();
        trace.switch_to(Stage::Root, Instant::now());
        monitor.counts.count(outcome, trace.total());
        monitor.by_index.count(trace, outcome == "ok");
        let search = FinishedSearch { id, origin: task.origin.name(), outcome, trace };
        monitor.slow_log.search(&search, &monitor.network, || source_of(body));
    }
}

fn source_of(body: Option<&Body>) -> String {
    let Some(body) = body else { return "rows by their keys".into() };
    let text = body.to_text_without_token();
    match text.floor_char_boundary(MAX_SOURCE_BYTES) {
        end if end < text.len() => format!("{}…", &text[..end]),
        _ => text,
    }
}
