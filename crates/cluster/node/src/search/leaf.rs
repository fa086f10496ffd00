//! A leaf: one node's part of a search, over some of its replicas.
//!
//! It waits until each replica proves that it is caught up to the snapshot. Then the request goes to the
//! [`Scheduler`] as a [`LeafJob`], which makes the views and runs the engine on a search thread.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::Mutex;
use snapdex_index::{CatchUpError, ReplicaState};
use snapdex_mvcc::ShardId;
use snapdex_planted_bugs::Bug;
use snapdex_protocol::map::IndexRouting;
use snapdex_query::AggregationParseCache;
use snapdex_schema::Result;
use snapdex_search::{CacheLimits, SearchCaches};
use tokio::time::{Instant, timeout_at};

use super::Deadline;
use super::contexts::SearchContexts;
use super::leaf_job::{
    LeafJob, ProvenStates, RequestSource, SharedLeafResources, expect_intact, leaf_error,
};
use super::leaf_messages::{
    AttemptId, LeafError, LeafRequest, LeafWork, RemoteLeafRequest, TimedResponse,
};
use super::scheduler::{Scheduler, SearchPriority};
use crate::diagnosis::SlowLog;
use crate::memory::MemoryShares;
use crate::metrics::SearchStageTimings;
use crate::shards::LocalReplicas;

/// How long a replica may take to catch up before the root is told to look elsewhere.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(250);

/// A replica's state keeps its tail alive, even after that has been sealed. So a search that will wait
/// longer than this for a core gives its states up, and takes the newest when it runs.
const MAX_WAIT_WITH_STATES: Duration = Duration::from_millis(50);

/// What a node has to search with.
#[derive(Clone, Copy)]
pub struct SearchResources {
    pub cores: usize,
    /// Of the requests' share, half is for requests and responses, and half for executing searches.
    /// They are kept apart so that clients who send or read slowly cannot stop the searches of other
    /// nodes.
    pub memory: MemoryShares,
    /// A search that takes this long is logged.
    pub slow_search: Duration,
}

/// Runs searches over this node's replicas.
pub struct Leaf {
    shards: Arc<LocalReplicas>,
    pub scheduler: Scheduler,
    pub shared: Arc<SharedLeafResources>,
    /// The attempts whose replicas have caught up.
    running: Mutex<HashSet<AttemptId>>,
}

/// Counts an attempt as running until it is dropped.
struct RunningAttemptGuard<'a>(&'a Leaf, AttemptId);

impl Leaf {
    pub fn new(
        shards: Arc<LocalReplicas>,
        resources: SearchResources,
        stages: SearchStageTimings,
    ) -> std::io::Result<Self> {
        let SearchResources { cores, memory, slow_search } = resources;
        let MemoryShares { cache_bytes: entry_bytes, ordinal_bytes, request_bytes, .. } = memory;
        // One search's groups may take a quarter of what all running searches may.
        let group_bytes = request_bytes / 8;
        let limits = CacheLimits { entry_bytes, ordinal_bytes, group_bytes, ..Default::default() };
        let scheduler = Scheduler::new(cores, request_bytes / 2)?;
        let shared = SharedLeafResources {
            memory: scheduler.memory().clone(),
            caches: Arc::new(SearchCaches::new(limits)),
            parse_cache: AggregationParseCache::default(),
            contexts: SearchContexts::new(memory.context_bytes),
            stages,
            slow_log: SlowLog::new(slow_search),
        };
        Ok(Leaf { shards, scheduler, shared: Arc::new(shared), running: Mutex::default() })
    }

    /// Whether this node's replica of `shard` is likely to answer promptly.
    pub fn seems_current(&self, shard: ShardId) -> bool {
        self.shards.get(shard).is_some_and(|handle| handle.seems_current())
    }

    /// Whether an attempt's replicas have caught up, so that it waits only for a core.
    pub fn is_running(&self, attempt: AttemptId) -> bool {
        self.running.lock().contains(&attempt)
    }

    /// Serves a root on another node, until the future is dropped or its time is up.
    pub async fn serve(
        &self,
        remote: RemoteLeafRequest,
        routing: impl Future<Output = Option<Arc<IndexRouting>>>,
    ) -> Result<TimedResponse, LeafError> {
        let RemoteLeafRequest { request, body, new_name, now_micros, timeout } = remote;
        let shards = request.shards.clone();
        let deadline = Deadline::resume(request.age, timeout);
        let searching = async {
            let source = RequestSource::Remote {
                body,
                routing: routing.await?,
                new_name,
                now_micros,
                deadline,
            };
            Some(self.search(request, source).await)
        };
        let outcome = timeout_at(deadline.instant(), searching).await.ok().flatten();
        outcome.unwrap_or(Err(LeafError::Behind(shards)))
    }

    /// Searches what the snapshot sees in all of the request's shards, or fails. Dropping the future
    /// stops the work.
    pub async fn search(
        &self,
        request: LeafRequest,
        source: RequestSource,
    ) -> Result<TimedResponse, LeafError> {
        let arrived = Instant::now();
        let span = tracing::debug_span!("leaf", attempt = request.attempt.0);
        // A later round reuses the states of the first, if its context is still here.
        let context = match request.work {
            LeafWork::Round { is_first: false, .. } => self.shared.contexts.take(request.context),
            _ => None,
        };
        let states = match &context {
            Some(context) => context.states.clone(),
            None => self.prove(&request).await?.into(),
        };
        let queued = Instant::now();
        self.shared.stages.catch_up.observe((queued - arrived).as_secs_f64());
        let shards = request.shards.clone();
        expect_intact(&shards, &states)?;
        let is_first =
            matches!(request.work, LeafWork::Whole | LeafWork::Round { is_first: true, .. });
        let states = match is_first && self.scheduler.admit()? > MAX_WAIT_WITH_STATES {
            true => {
                drop(states);
                ProvenStates::Newest(self.shards.clone())
            }
            false => ProvenStates::Held(states),
        };

        self.running.lock().insert(request.attempt);
        let _running = RunningAttemptGuard(self, request.attempt);
        let priority =
            SearchPriority { age: request.age, is_writer: request.snapshot.own.is_some() };
        let shared = self.shared.clone();
        let job = LeafJob { shared, request, source, states, context, arrived, queued, span };
        let response = self.scheduler.run(priority, |permit| Ok(job.run(permit))).await;
        // A panic may be due to something that only this node has, so other replicas are tried.
        response.map_err(|panic| match shards.first() {
            Some(&shard) => LeafError::Broken(shard, panic),
            None => panic.into(),
        })?
    }

    /// Waits until each replica has a state that is caught up to the request's snapshot.
    async fn prove(&self, request: &LeafRequest) -> Result<Vec<ReplicaState>, LeafError> {
        let until = Instant::now() + CATCH_UP_TIMEOUT;
        let mut states = Vec::with_capacity(request.shards.len());
        let mut behind = Vec::new();
        for &number in &request.shards {
            let shard = ShardId { generation: request.generation, number };
            let handle = match self.shards.get(shard) {
                Some(handle) => Ok(handle),
                None => timeout_at(until, self.shards.wait_for(shard)).await,
            };
            let proven = match handle {
                Ok(handle) => handle.proven(&request.snapshot, until).await,
                Err(_) => Err(CatchUpError::Behind),
            };
            match proven {
                Ok(state) => states.push(state),
                Err(CatchUpError::Behind) if Bug::FailedShardLeftOut.is_planted() => {}
                Err(CatchUpError::Behind) => behind.push(number),
                Err(error) => return Err(leaf_error(number, error)),
            }
        }
        assert!(
            states.len() + behind.len() == request.shards.len()
                || Bug::FailedShardLeftOut.is_planted(),
            "no shard is left out of a search"
        );
        if behind.is_empty() { Ok(states) } else { Err(LeafError::Behind(behind)) }
    }
}

impl Drop for RunningAttemptGuard<'_> {
    fn drop(&mut self) {
        self.0.running.lock().remove(&self.1);
    }
}
