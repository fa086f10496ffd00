//! A leaf: one node's part of a search, over some of its replicas.
//!
//! It waits until each replica proves that it is caught up to the snapshot. Then the request goes to the
//! [`Scheduler`] as a [`LeafJob`], which makes the views and runs the engine on a search thread.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_index::{CatchUpError, ReplicaState};
use snapdex_mvcc::{Generation, ShardId, Snapshot};
use snapdex_planted_bugs::Bug;
use snapdex_protocol::map::IndexRouting;
use snapdex_protocol::{Message, requests};
use snapdex_query::AggregationParseCache;
use snapdex_schema::{Error, ErrorKind, Result};
use snapdex_search::{CacheLimits, RoundRequest, RoundResponse, SearchCaches};
use snapdex_segment::{View, are_intact};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::Deadline;
use super::contexts::{ContextId, SearchContext, SearchContexts};
use super::node_loads::LoadReport;
use super::request::{BoundRequest, Response};
use super::scheduler::{CorePermit, Scheduler, SearchPriority};
use crate::metrics::SearchStages;
use crate::shards::LocalReplicas;

/// How long a replica may take to catch up before the root is told to look elsewhere.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(250);

/// Names one sending of a request to a leaf.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttemptId(u64);

/// Asks a leaf to search some of its shards.
#[derive(Serialize, Deserialize)]
pub struct LeafRequest {
    pub attempt: AttemptId,
    pub context: ContextId,
    pub generation: Generation,
    pub shards: Vec<u16>,
    pub snapshot: Arc<Snapshot>,
    /// How long ago the search began.
    pub age: Duration,
    pub work: LeafWork,
}

/// What a leaf is to do.
#[derive(Clone, Serialize, Deserialize)]
pub enum LeafWork {
    /// The whole search, since this is its only leaf.
    Whole,
    /// One round. Only the first may be refused for overload, or the earlier ones would be wasted.
    Round { round: Arc<RoundRequest>, is_first: bool },
}

/// The result of each kind of [`LeafWork`].
#[derive(Serialize, Deserialize)]
pub enum LeafResponse {
    Whole(Response),
    Partial(RoundResponse),
}

/// Why a leaf has no response.
#[derive(Debug, Serialize, Deserialize)]
pub enum LeafError {
    /// These shards have not proved that they are caught up. Other replicas may.
    Behind(Vec<u16>),
    /// This shard's replica has stopped answering. The search fails if they all have.
    Broken(u16, Error),
    /// The search has failed.
    Failed(Error),
}

/// A [`LeafRequest`] as it goes to another node.
#[derive(Serialize, Deserialize)]
pub struct RemoteLeafRequest {
    pub request: LeafRequest,
    /// The search's JSON, which the leaf parses within the same limits as the root did.
    pub body: Arc<str>,
    pub now_micros: i64,
    pub timeout: Duration,
}

/// Asks whether an attempt's replicas have caught up, so that it waits only for a core.
#[derive(Serialize, Deserialize)]
pub struct IsAttemptRunning(pub AttemptId);

/// Says that an attempt's response is no longer wanted.
#[derive(Serialize, Deserialize)]
pub struct CancelAttempt(pub AttemptId);

requests! {
    RemoteLeafRequest = 40 => (Result<LeafResponse, LeafError>, LoadReport);
    IsAttemptRunning = 58 => bool;
}

impl Message for CancelAttempt {
    const METHOD: u16 = 57;
}

/// Where a leaf gets the search from.
pub enum RequestSource {
    /// The root is on this node, and has parsed it already.
    Local(Arc<BoundRequest>),
    Remote {
        body: Arc<str>,
        routing: Arc<IndexRouting>,
        now_micros: i64,
        deadline: Deadline,
    },
}

/// What a node has to search with.
#[derive(Clone, Copy)]
pub struct SearchResources {
    pub cores: usize,
    pub cache_bytes: usize,
    /// Half is for requests and responses, and half for executing searches. They are kept apart so
    /// that clients who send or read slowly cannot stop the searches of other nodes.
    pub request_bytes: usize,
}

/// Runs searches over this node's replicas.
pub struct Leaf {
    shards: Arc<LocalReplicas>,
    pub scheduler: Scheduler,
    pub shared: Arc<LeafShared>,
    /// The attempts whose replicas have caught up.
    running: Mutex<HashSet<AttemptId>>,
    /// The attempts of other nodes. Dropping one's sender cancels it.
    remote: Mutex<HashMap<AttemptId, oneshot::Sender<()>>>,
}

/// What the search threads have in common.
pub struct LeafShared {
    pub caches: Arc<SearchCaches>,
    pub parse_cache: AggregationParseCache,
    pub contexts: SearchContexts,
    pub stages: SearchStages,
}

/// The part of a request that runs on a search thread.
struct LeafJob {
    shared: Arc<LeafShared>,
    request: LeafRequest,
    source: RequestSource,
    /// One for each shard. They have all been proved.
    states: Arc<[ReplicaState]>,
    /// What the last round left, if there was one and that is still here.
    context: Option<SearchContext>,
    queued: Instant,
}

/// Counts an attempt as running until it is dropped.
struct RunningGuard<'a>(&'a Leaf, AttemptId);

impl AttemptId {
    pub fn random() -> AttemptId {
        AttemptId(rand::random())
    }
}

impl LeafError {
    /// Whether it also ends a race between attempts. One node's overload is no reason to give up on
    /// the other.
    pub fn is_final(&self) -> bool {
        matches!(self, LeafError::Failed(error) if error.kind != ErrorKind::Overloaded)
    }
}

impl From<Error> for LeafError {
    fn from(error: Error) -> Self {
        LeafError::Failed(error)
    }
}

impl Leaf {
    pub fn new(
        shards: Arc<LocalReplicas>,
        resources: SearchResources,
        stages: SearchStages,
    ) -> std::io::Result<Self> {
        let SearchResources { cores, cache_bytes, request_bytes } = resources;
        // One search's groups may take a quarter of what all running searches may.
        let group_bytes = request_bytes / 8;
        let limits = CacheLimits { entry_bytes: cache_bytes, group_bytes, ..Default::default() };
        let shared = LeafShared {
            caches: Arc::new(SearchCaches::new(limits)),
            parse_cache: AggregationParseCache::default(),
            contexts: SearchContexts::new(cores),
            stages,
        };
        Ok(Leaf {
            shards,
            scheduler: Scheduler::new(cores, request_bytes / 2)?,
            shared: Arc::new(shared),
            running: Mutex::default(),
            remote: Mutex::default(),
        })
    }

    /// Whether this node's replica of `shard` is likely to answer promptly.
    pub fn seems_current(&self, shard: ShardId) -> bool {
        self.shards.get(shard).is_some_and(|handle| handle.seems_current())
    }

    /// Whether an attempt's replicas have caught up, so that it waits only for a core.
    pub fn is_running(&self, attempt: AttemptId) -> bool {
        self.running.lock().contains(&attempt)
    }

    /// Stops working on another node's attempt.
    pub fn cancel(&self, attempt: AttemptId) {
        self.remote.lock().remove(&attempt);
    }

    /// Serves a root on another node, until that cancels the request or its time is up.
    pub async fn serve(
        &self,
        remote: RemoteLeafRequest,
        routing: impl Future<Output = Option<Arc<IndexRouting>>>,
    ) -> Result<LeafResponse, LeafError> {
        let RemoteLeafRequest { request, body, now_micros, timeout } = remote;
        let attempt = request.attempt;
        let shards = request.shards.clone();
        let deadline = Deadline::resume(request.age, timeout);
        let (cancel, cancelled) = oneshot::channel();
        self.remote.lock().insert(attempt, cancel);
        let searching = async {
            let source =
                RequestSource::Remote { body, routing: routing.await?, now_micros, deadline };
            Some(self.search(request, source).await)
        };
        let outcome = tokio::select! {
            biased;
            outcome = timeout_at(deadline.instant(), searching) => outcome.ok().flatten(),
            _ = cancelled => None,
        };
        self.remote.lock().remove(&attempt);
        outcome.unwrap_or(Err(LeafError::Behind(shards)))
    }

    /// Searches what the snapshot sees in all of the request's shards, or fails. Dropping the future
    /// stops the work.
    pub async fn search(
        &self,
        request: LeafRequest,
        source: RequestSource,
    ) -> Result<LeafResponse, LeafError> {
        let arrived = Instant::now();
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
        if matches!(request.work, LeafWork::Whole | LeafWork::Round { is_first: true, .. }) {
            self.scheduler.admit()?;
        }

        self.running.lock().insert(request.attempt);
        let _running = RunningGuard(self, request.attempt);
        let priority =
            SearchPriority { age: request.age, is_writer: request.snapshot.own.is_some() };
        let shared = self.shared.clone();
        let job = LeafJob { shared, request, source, states: states.clone(), context, queued };
        let response = self.scheduler.run(priority, |permit| job.run(permit)).await;
        expect_intact(&shards, &states)?;
        Ok(response?)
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
                Err(CatchUpError::Closed) => return Err(proof_error(CatchUpError::Closed).into()),
                Err(failed) => return Err(LeafError::Broken(number, proof_error(failed))),
            }
        }
        if behind.is_empty() { Ok(states) } else { Err(LeafError::Behind(behind)) }
    }
}

impl LeafJob {
    fn run(self, permit: CorePermit) -> Result<LeafResponse> {
        let began = Instant::now();
        let shared = self.shared.clone();
        shared.stages.queue.observe((began - self.queued).as_secs_f64());
        let response = self.execute(permit);
        shared.stages.execute.observe(began.elapsed().as_secs_f64());
        response
    }

    fn execute(self, permit: CorePermit) -> Result<LeafResponse> {
        let LeafJob { shared, request, source, states, context, .. } = self;
        let (bound, views, saved_matches) = match context {
            Some(context) => (context.request, context.views, Some(context.saved_matches)),
            None => (source.bind(&shared)?, views_at(&states, &request.snapshot)?, None),
        };
        let LeafWork::Round { round, .. } = request.work else {
            return bound.answer(&views, permit).map(LeafResponse::Whole);
        };
        let mut leaf_search = bound.leaf_search(&views, permit);
        if let Some(saved_matches) = saved_matches {
            leaf_search.resume(saved_matches);
        }
        let partial = leaf_search.reply(&round)?;
        if partial.awaits_statistics()
            && let Some(saved_matches) = leaf_search.into_saved_matches()
        {
            let context = SearchContext {
                request: bound.clone(),
                states,
                views: views.clone(),
                saved_matches,
            };
            shared.contexts.keep(request.context, context);
        }
        Ok(LeafResponse::Partial(partial))
    }
}

impl RequestSource {
    fn bind(self, shared: &LeafShared) -> Result<Arc<BoundRequest>> {
        match self {
            RequestSource::Local(request) => Ok(request),
            RequestSource::Remote { body, routing, now_micros, deadline } => {
                let body = shared.parse_cache.parse(&body)?;
                let caches = shared.caches.clone();
                BoundRequest::new(&body, routing, now_micros, deadline, caches).map(Arc::new)
            }
        }
    }
}

impl Drop for RunningGuard<'_> {
    fn drop(&mut self) {
        self.0.running.lock().remove(&self.1);
    }
}

fn views_at(states: &[ReplicaState], snapshot: &Snapshot) -> Result<Vec<View>> {
    let mut views = Vec::new();
    for state in states {
        // The replica caches the views that it computes for pins and writers. Charging those to the
        // search would reject the first search of a writer that has made a very large edit.
        views.extend(
            snapdex_runtime::memory::uncharged(|| state.views(snapshot)).map_err(proof_error)?,
        );
    }
    Ok(views)
}

/// Fails if a replica has a damaged segment, so that the result is discarded and other replicas are
/// tried.
fn expect_intact(shards: &[u16], states: &[ReplicaState]) -> Result<(), LeafError> {
    if are_intact(states.iter().flat_map(ReplicaState::segments)) {
        return Ok(());
    }
    let damaged = shards.iter().zip(states).filter(|(_, state)| !state.is_intact());
    Err(LeafError::Behind(damaged.map(|(&number, _)| number).collect()))
}

fn proof_error(error: CatchUpError) -> Error {
    let kind = match error {
        CatchUpError::Closed => ErrorKind::SnapshotClosed,
        CatchUpError::Behind | CatchUpError::Failed(_) => ErrorKind::Unavailable,
    };
    kind.because(error.to_string())
}
