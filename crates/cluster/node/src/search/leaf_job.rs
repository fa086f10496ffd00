//! The part of a leaf request that runs on a search thread: it makes the views of the replicas at the
//! snapshot, and runs the search engine over them.

use std::cell::Cell;
use std::sync::Arc;

use snapdex_index::{CatchUpError, Outlines, ReplicaState, Searcher};
use snapdex_mvcc::ShardId;
use snapdex_protocol::map::IndexRouting;
use snapdex_query::{AggregationParseCache, Request};
use snapdex_runtime::memory::{MemoryBudget, uncharged};
use snapdex_schema::{Error, ErrorKind, Result};
use snapdex_search::{SearchCaches, YieldCheck, outlines_suffice};
use snapdex_segment::{View, are_intact};
use tokio::time::Instant;

use super::Deadline;
use super::contexts::{SearchContext, SearchContexts};
use super::leaf_messages::{LeafError, LeafRequest, LeafResponse, LeafWork, TimedResponse};
use super::request::ParsedIndexRequest;
use super::scheduler::CorePermit;
use crate::diagnosis::{LeafTimings, SlowLog};
use crate::metrics::SearchStageTimings;
use crate::shards::LocalReplicas;

/// Where a leaf gets the search from.
pub enum RequestSource {
    /// The root is on this node, and has parsed it already.
    Local(Arc<ParsedIndexRequest>),
    Remote {
        body: Arc<str>,
        routing: Arc<IndexRouting>,
        new_name: Option<String>,
        now_micros: i64,
        deadline: Deadline,
    },
}

/// What the search threads have in common.
pub struct SharedLeafResources {
    pub memory: MemoryBudget,
    pub caches: Arc<SearchCaches>,
    pub parse_cache: AggregationParseCache,
    pub contexts: SearchContexts,
    pub stages: SearchStageTimings,
    pub slow_log: SlowLog,
}

/// A state for each of a request's shards, all of which have proved its snapshot.
pub enum ProvenStates {
    Held(Arc<[ReplicaState]>),
    /// The job takes them when it runs, and proves them again.
    Newest(Arc<LocalReplicas>),
}

/// The part of a request that runs on a search thread.
pub struct LeafJob {
    pub shared: Arc<SharedLeafResources>,
    pub request: LeafRequest,
    pub source: RequestSource,
    pub states: ProvenStates,
    /// What the last round left, if there was one and that is still here.
    pub context: Option<SearchContext>,
    pub arrived: Instant,
    pub queued: Instant,
    pub span: tracing::Span,
}

impl LeafJob {
    pub fn run(self, permit: CorePermit) -> Result<TimedResponse, LeafError> {
        let began = Instant::now();
        let shared = self.shared.clone();
        let LeafJob { arrived, queued, .. } = self;
        let shards = self.request.shards.len();
        let _span = tracing::debug_span!(parent: &self.span, "execute").entered();
        shared.stages.queue.observe((began - queued).as_secs_f64());
        let response = self.execute(permit.clone());
        shared.stages.execute.observe(began.elapsed().as_secs_f64());
        let mut timings = LeafTimings { catch_up: queued - arrived, ..permit.timings() };
        timings.queue += began - queued;
        if response.is_err() {
            shared.slow_log.unanswered_leaf_request(shards, &timings);
        }
        Ok((response?, timings))
    }

    fn execute(self, permit: CorePermit) -> Result<LeafResponse, LeafError> {
        let states = self.states.get(&self.request)?;
        let shards = self.request.shards.clone();
        let response = self.search(states.clone(), permit);
        // If a read has failed, other replicas must answer.
        expect_intact(&shards, &states)?;
        response
    }

    fn search(
        self,
        states: Arc<[ReplicaState]>,
        permit: CorePermit,
    ) -> Result<LeafResponse, LeafError> {
        let LeafJob { shared, request, source, context, .. } = self;
        let (bound, views, saved_matches) = match context {
            Some(context) => (context.request, context.views, Some(context.saved_matches)),
            None => {
                let bound = source.bind(&shared, &permit)?;
                let views = views_at(&states, &request, &bound, &permit, &shared.memory)?;
                let views = bound.restrict(views, permit.clone())?;
                (bound, views, None)
            }
        };
        let LeafWork::Round { round, .. } = request.work else {
            return Ok(LeafResponse::Whole(bound.answer(&views, permit)?));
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

impl ProvenStates {
    fn get(&self, request: &LeafRequest) -> Result<Arc<[ReplicaState]>, LeafError> {
        let replicas = match self {
            ProvenStates::Held(states) => return Ok(states.clone()),
            ProvenStates::Newest(replicas) => replicas,
        };
        let prove = |&number: &u16| {
            let handle = replicas.get(ShardId { generation: request.generation, number });
            let proven =
                handle.map_or(Err(CatchUpError::Behind), |it| it.proven_now(&request.snapshot));
            proven.map_err(|error| leaf_error(number, error))
        };
        let states: Arc<[_]> = request.shards.iter().map(prove).collect::<Result<_, _>>()?;
        expect_intact(&request.shards, &states).map(|()| states)
    }
}

impl RequestSource {
    fn bind(
        self,
        shared: &SharedLeafResources,
        permit: &CorePermit,
    ) -> Result<Arc<ParsedIndexRequest>> {
        match self {
            RequestSource::Local(request) => Ok(request),
            RequestSource::Remote { body, routing, new_name, now_micros, deadline } => {
                let body = shared.parse_cache.parse(&body)?.made_by_node();
                let caches = shared.caches.clone();
                let mapping = &routing.definition.mapping;
                let parsed =
                    Request::parse_checked(&body, mapping, now_micros, &|_| permit.check())?;
                ParsedIndexRequest::new(
                    &body, parsed, routing, new_name, now_micros, deadline, caches,
                )
                .map(Arc::new)
            }
        }
    }
}

/// A search, as the replicas see it while they make its views.
struct ScheduledSearcher<'a> {
    permit: &'a CorePermit,
    memory: &'a MemoryBudget,
    /// Why it may not go on.
    refusal: Cell<Option<Error>>,
}

impl Searcher for ScheduledSearcher<'_> {
    fn memory(&self) -> &MemoryBudget {
        self.memory
    }

    fn may_go_on(&self) -> bool {
        self.permit.give_way().map_err(|error| self.refusal.set(Some(error))).is_ok()
    }

    fn run_aside(&self, work: &mut dyn FnMut()) {
        self.permit.without_core(work);
    }
}

fn views_at(
    states: &[ReplicaState],
    request: &LeafRequest,
    bound: &ParsedIndexRequest,
    permit: &CorePermit,
    memory: &MemoryBudget,
) -> Result<Vec<View>, LeafError> {
    let searcher = ScheduledSearcher { permit, memory, refusal: Cell::new(None) };
    let mut views = Vec::new();
    for (state, &number) in states.iter().zip(&request.shards) {
        // The replica caches the views that it computes for pins and writers. Charging those to the
        // search would reject the first search of a writer that has made a very large edit.
        let seen = match uncharged(|| state.views_within(&request.snapshot, &searcher)) {
            Ok(seen) => seen,
            Err(CatchUpError::Behind) => return Err(LeafError::Behind(vec![number])),
            Err(CatchUpError::OversizedDocument(id)) => {
                return Err(oversized_error(number, id, bound));
            }
            Err(error) => {
                return Err(searcher.refusal.take().unwrap_or_else(|| proof_error(error)).into());
            }
        };
        views.extend(seen.views);
        if let Some(Outlines { first_id, view }) = seen.oversized {
            if !outlines_suffice(&bound.parsed, bound.mapping(), &view, permit.clone())? {
                return Err(oversized_error(number, first_id, bound));
            }
            views.push(view);
        }
        if request.snapshot.own.is_some() {
            permit.give_way()?;
        }
    }
    Ok(views)
}

/// The limit depends on the node's memory, so another replica may have the document.
fn oversized_error(shard: u16, id: String, bound: &ParsedIndexRequest) -> LeafError {
    // The document may be one that the caller is not allowed to see.
    let is_restricted = bound.parsed.restriction.is_some();
    let id = if is_restricted { "whose id is in the nodes' logs".into() } else { id };
    LeafError::Broken(shard, proof_error(CatchUpError::OversizedDocument(id)))
}

/// Fails if a replica has a damaged segment, so that the result is discarded and other replicas are
/// tried.
pub fn expect_intact(shards: &[u16], states: &[ReplicaState]) -> Result<(), LeafError> {
    if are_intact(states.iter().flat_map(ReplicaState::segments)) {
        return Ok(());
    }
    let damaged = shards.iter().zip(states).filter(|(_, state)| !state.is_intact());
    Err(LeafError::Behind(damaged.map(|(&number, _)| number).collect()))
}

/// What the root is told of a shard that cannot prove a snapshot.
pub fn leaf_error(shard: u16, error: CatchUpError) -> LeafError {
    match error {
        CatchUpError::Behind => LeafError::Behind(vec![shard]),
        CatchUpError::Closed => proof_error(error).into(),
        failed => LeafError::Broken(shard, proof_error(failed)),
    }
}

pub fn proof_error(error: CatchUpError) -> Error {
    let kind = match error {
        CatchUpError::RepeatedKey(_)
        | CatchUpError::InvalidDocument(_)
        | CatchUpError::OversizedDocument(_) => ErrorKind::Invalid,
        CatchUpError::TooManyDocuments => ErrorKind::Overloaded,
        CatchUpError::Closed => ErrorKind::SnapshotClosed,
        CatchUpError::Behind
        | CatchUpError::Interrupted
        | CatchUpError::Failed(_)
        | CatchUpError::AmbiguousJoin(_) => ErrorKind::Unavailable,
    };
    kind.because(error.to_string())
}
