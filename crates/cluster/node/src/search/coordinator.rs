//! The coordinator of the searches that arrive at this node. It gets each search's snapshot, and
//! then runs the search as its root.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use snapdex_mvcc::{Generation, Snapshot};
use snapdex_protocol::map::{ClusterMap, IndexRouting};
use snapdex_protocol::record::Epoch;
use snapdex_protocol::to_database::{IndexCatalogueEntry, SearchSnapshot};
use snapdex_protocol::to_node::ReachesMostNodes;
use snapdex_protocol::{Channel, MemberId, Network, Router};
use snapdex_query::{Body, PointInTime};
use snapdex_runtime::memory::MemoryBudget;
use snapdex_schema::{Error, ErrorKind, Result, TextOrder};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::admission::{AdmissionControl, AdmittedSearch};
use super::cost_estimates::SearchFingerprint;
use super::leaf::{Leaf, SearchResources};
use super::leaf_client::{BusyNotice, LeafClient};
use super::leaf_messages::{
    GetLoadReport, IsAttemptRunning, LeafError, RemoteLeafRequest, TimedResponse,
};
use super::plan::SearchPlan;
use super::replica_costs::ReplicaCosts;
use super::request::{ParsedIndexRequest, Response};
use super::{Deadline, IndexSelector, out_of_memory, root};
use crate::database::DatabaseClient;
use crate::diagnosis::{Stage, note_index};
use crate::lease::SearchHorizonLease;
use crate::memory::governor::ResizableMemory;
use crate::metrics::Metrics;
use crate::shards::LocalReplicas;

/// There must be a limit, because an index that the nodes have lost looks dropped on every attempt.
const MAX_REBUILD_RETRIES: usize = 8;

/// How long a leaf waits for its map to learn of a generation, before the root is told to try
/// another node.
const MAP_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a refusal is held back, in case a failover explains it.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a search that waits for the database checks whether this node is partitioned.
const CUT_OFF_INTERVAL: Duration = Duration::from_millis(200);
/// A search whose snapshot was of another epoch gives this node time to hear of the new holder.
const DEPOSED_PAUSE: Duration = Duration::from_millis(20);

/// An index's name, and the generation that serves it.
pub type NamedRouting = (String, Arc<IndexRouting>);

/// An index, as its database describes it for one search.
#[derive(Clone, Copy)]
pub struct SearchedIndex<'a> {
    pub generation: Generation,
    /// What the response calls it, if that may not be the name in its definition.
    pub name: Option<&'a str>,
    pub text_order: &'a TextOrder,
}

impl<'a> SearchedIndex<'a> {
    /// The one that a generation serves.
    pub fn among(entries: &'a [IndexCatalogueEntry], generation: Generation) -> Self {
        let entry = entries.iter().find(|it| it.generation == generation);
        SearchedIndex {
            generation,
            name: entry.map(|it| it.name.as_str()),
            text_order: entry.map_or(&TextOrder::Bytes, |it| &it.text_order),
        }
    }
}

/// Coordinates the searches that arrive at this node.
pub struct Coordinator {
    pub network: Network,
    pub database: DatabaseClient,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub lease: SearchHorizonLease,
    pub admission: AdmissionControl,
    /// For the bodies of requests, the replies that are gathered for them, and their responses.
    pub request_memory: MemoryBudget,
    pub(super) leaves: LeafClient,
    pub zones: super::time_zones::ZoneCache,
    restarts: Counter,
}

impl Coordinator {
    pub fn new(
        me: MemberId,
        network: Network,
        database: DatabaseClient,
        map: watch::Receiver<Arc<ClusterMap>>,
        shards: Arc<LocalReplicas>,
        resources: SearchResources,
        metrics: &Metrics,
    ) -> std::io::Result<Coordinator> {
        let leaves = LeafClient {
            me,
            network: network.on(Channel::Search),
            local: Leaf::new(shards, resources, metrics.search_stages.clone())?,
            loads: Default::default(),
            round_trips: Default::default(),
            starvation: Default::default(),
            hedges: metrics.hedges.clone(),
            retries: metrics.retries.clone(),
            rounds: metrics.rounds.clone(),
            requests: metrics.leaf_requests.clone(),
        };
        Ok(Coordinator {
            network,
            database,
            map,
            lease: SearchHorizonLease::default(),
            admission: AdmissionControl::new(resources.cores),
            request_memory: MemoryBudget::new(resources.memory.request_bytes / 2),
            leaves,
            zones: Default::default(),
            restarts: metrics.restarts.clone(),
        })
    }

    /// Adds the handlers for requests from other nodes' roots.
    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        let listening = self.clone();
        self.database
            .routes(router)
            .request_with(self, async |this, request| {
                (this.serve(request).await, this.leaves.load_report())
            })
            .cancellable::<RemoteLeafRequest>()
            .request_with(self, async |this, IsAttemptRunning(id)| this.leaves.local.is_running(id))
            .request_with(self, async |this, GetLoadReport| this.leaves.load_report())
            .request_with(self, async |this, ReachesMostNodes| this.leaves.reaches_most_nodes())
            .message(move |BusyNotice { node, report }| listening.leaves.loads.record(node, report))
    }

    async fn serve(&self, remote: RemoteLeafRequest) -> Result<TimedResponse, LeafError> {
        let routing = self.routing(remote.request.generation, Deadline::after(Some(MAP_TIMEOUT)));
        let _memory = self.request_memory.reserve(remote.body.len()).map_err(out_of_memory)?;
        self.leaves.local.serve(remote, async { routing.await.ok() }).await
    }

    /// Whether this node's host steals so much of its time that clients should use other nodes.
    pub fn is_starved(&self) -> bool {
        self.leaves.starvation.is_starved()
    }

    /// How long a search of this node's replicas would wait for a core.
    pub fn wait_for_core(&self) -> Duration {
        self.leaves.local.scheduler.load_report().wait
    }

    /// How this node's caches are doing.
    pub fn cache_report(&self) -> snapdex_search::CacheStatistics {
        self.leaves.local.shared.caches.report()
    }

    /// The budget for executing searches on this node's replicas.
    pub fn execution_memory(&self) -> &MemoryBudget {
        self.leaves.local.scheduler.memory()
    }

    /// What the memory's governor may resize.
    pub fn resizable_memory(&self) -> ResizableMemory {
        ResizableMemory {
            caches: self.leaves.local.shared.caches.clone(),
            requests: [self.request_memory.clone(), self.execution_memory().clone()],
        }
    }

    /// Exchanges load reports and expires search contexts. It never returns.
    pub async fn run_background_tasks(&self) {
        tokio::join!(
            self.leaves.exchange_load_reports(&self.map),
            self.leaves.local.shared.contexts.sweep()
        );
    }

    /// Reads a search's body.
    pub fn parse(&self, text: &str) -> Result<Body> {
        self.leaves.local.shared.parse_cache.parse(text)
    }

    /// Runs `search` at the token's snapshot, or else at a fresh one. If a rebuild takes over
    /// meanwhile, it starts again with the new generation.
    pub async fn at_snapshot<T, F: Future<Output = Result<T>>>(
        &self,
        pit: Option<&PointInTime>,
        deadline: Deadline,
        search: impl Fn(SearchSnapshot) -> F,
    ) -> Result<T> {
        let searching = pin!(retry_across_rebuilds(|| self.search_once(pit, deadline, &search)));
        self.admission.track(searching).await
    }

    async fn search_once<T, F: Future<Output = Result<T>>>(
        &self,
        pit: Option<&PointInTime>,
        deadline: Deadline,
        search: impl Fn(SearchSnapshot) -> F,
    ) -> Result<T> {
        let Some(pit) = pit else { return self.search_fresh(deadline, search).await };
        let search_snapshot = self
            .wait_for_snapshot(self.database.resolve(&pit.id, pit.keep_alive), deadline)
            .await?;
        let has_own_writes = search_snapshot.snapshot.own.is_some();
        let response = search(search_snapshot).await?;
        if has_own_writes {
            // The writer may have ended during the search, and shards may have forgotten it.
            self.wait_for_snapshot(self.database.resolve(&pit.id, None), deadline).await?;
        }
        Ok(response)
    }

    /// Searches at a fresh snapshot. If the lease expires and cleanup passes that snapshot, or if the
    /// database turns out to have been deposed, the search starts again at a later one.
    async fn search_fresh<T, F: Future<Output = Result<T>>>(
        &self,
        deadline: Deadline,
        search: impl Fn(SearchSnapshot) -> F,
    ) -> Result<T> {
        loop {
            let hold = self.lease.hold();
            let pending = self.database.check_epoch();
            let asking = self.database.unconfirmed_snapshot();
            let (epoch, search_snapshot) = self.wait_for_snapshot(asking, deadline).await?;
            hold.narrow_to(&search_snapshot.snapshot);
            let outcome = search(search_snapshot).await;
            // A refusal says nothing about the data, but "no such index" does.
            let is_refusal =
                |it: &Error| matches!(it.kind, ErrorKind::Unavailable | ErrorKind::Overloaded);
            if !outcome.as_ref().is_err_and(is_refusal) {
                let _stage = Stage::Epoch.enter();
                let late =
                    |_| deadline.missed("the map's voters could not confirm the database's epoch");
                if !timeout_at(deadline.instant(), pending.confirms(epoch)).await.map_err(late)? {
                    if deadline.has_passed() {
                        return Err(deadline.missed("no database with the map's epoch answered"));
                    }
                    self.restarts.inc();
                    sleep(DEPOSED_PAUSE).await;
                    continue;
                }
            }
            match outcome {
                Err(error) if error.kind == ErrorKind::SnapshotClosed => _ = self.restarts.inc(),
                // The shards refuse a snapshot with commits that a failover has lost.
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && self.has_ended(epoch, deadline).await =>
                {
                    self.restarts.inc();
                }
                outcome => return outcome,
            }
        }
    }

    /// Whether the map promptly says that another epoch has followed this one.
    async fn has_ended(&self, epoch: Epoch, deadline: Deadline) -> bool {
        let until = deadline.instant().min(Instant::now() + EPOCH_TIMEOUT);
        !deadline.has_passed()
            && timeout_at(until, self.database.check_epoch().confirms(epoch)).await == Ok(false)
    }

    /// Waits for the database's snapshot. If this node is partitioned it fails early, so that the
    /// client can try another node.
    async fn wait_for_snapshot<T>(
        &self,
        call: impl Future<Output = Result<T>>,
        deadline: Deadline,
    ) -> Result<T> {
        let _stage = Stage::Snapshot.enter();
        let asked = Instant::now();
        let mut call = pin!(call);
        loop {
            let until = deadline.instant().min(Instant::now() + CUT_OFF_INTERVAL);
            if let Ok(search_snapshot) = timeout_at(until, &mut call).await {
                self.leaves.local.shared.stages.snapshot.observe(asked.elapsed().as_secs_f64());
                return search_snapshot;
            } else if deadline.has_passed() {
                return deadline.database(call).await;
            } else if self.leaves.is_cut_off() {
                return Err(ErrorKind::Unavailable.because(
                    "this node reaches neither the database nor any other node; try another",
                ));
            }
        }
    }

    /// Searches a generation at a snapshot that is known to be open.
    pub fn search_at(
        &self,
        index: SearchedIndex<'_>,
        body: &Body,
        snapshot: Snapshot,
        now_micros: i64,
        deadline: Deadline,
    ) -> impl Future<Output = Result<Response>> {
        self.admit_and_search(None, index, body, snapshot, now_micros, deadline)
    }

    /// The same for a search that may have been admitted `early`.
    pub(super) async fn admit_and_search(
        &self,
        early: Option<&AdmittedSearch<'_>>,
        index: SearchedIndex<'_>,
        body: &Body,
        snapshot: Snapshot,
        now_micros: i64,
        deadline: Deadline,
    ) -> Result<Response> {
        let generation = index.generation;
        let with_rules = self.with_zone_rules(body, deadline).await?;
        let body = with_rules.as_ref().unwrap_or(body);
        let mut routing = self.routing(generation, deadline).await?;
        note_index(index.name.unwrap_or(&routing.definition.name), generation);
        let caches = self.leaves.local.shared.caches.clone();
        let new_name = index.name.filter(|&it| it != routing.definition.name).map(String::from);
        let request = Arc::new(ParsedIndexRequest::new(
            body,
            self.bind(body, &routing, index.text_order, now_micros, deadline).await?,
            routing.clone(),
            new_name,
            now_micros,
            deadline,
            caches,
        )?);
        if snapshot.own.is_some() && body.has_search_after() {
            let sort = &request.parsed.sort;
            let check =
                self.expect_no_tied_versions(index, body, sort, &snapshot, now_micros, deadline);
            Box::pin(check).await?;
        }
        let snapshot = Arc::new(snapshot);
        loop {
            let plan = SearchPlan::new(&self.leaves, &routing, body, &request, snapshot.clone());
            let waiting =
                timeout_at(deadline.instant(), root::wait_for_dead_shards(&plan, &self.map));
            if !waiting.await.map_err(|_| plan.timeout_error())? {
                routing = self.routing(generation, deadline).await?;
                continue;
            }
            let costs = ReplicaCosts::new(&plan, &[]);
            let selection = costs.select(&plan.shards);
            // A writer holds row locks while it searches, and would have to roll back if refused.
            let admitted = (early.is_none() && snapshot.own.is_none()).then(|| {
                let search = SearchFingerprint::of(generation, &request.parsed);
                self.admission.admit(search, || costs.queueing_delay(&selection))
            });
            let admitted = admitted.transpose()?;
            let running = root::run(&plan, selection, &self.map);
            match timeout_at(deadline.instant(), running)
                .await
                .map_err(|_| plan.timeout_error())??
            {
                Some(response) => {
                    early
                        .or(admitted.as_ref())
                        .inspect(|it| it.finish(*plan.longest_execution.lock()));
                    return Ok(response);
                }
                None => routing = self.routing(generation, deadline).await?,
            }
        }
    }

    /// The generations that serve some indexes now. They show no row, so the epoch is confirmed only
    /// if the database has no index of exactly that name.
    pub async fn present_routings(
        &self,
        indexes: IndexSelector<'_>,
        deadline: Deadline,
    ) -> Result<Vec<NamedRouting>> {
        let attempt = || async move {
            let at = match deadline.database(self.database.unconfirmed_snapshot()).await {
                Ok((_, at)) if indexes.names.is_some_and(|name| at.generation(name).is_ok()) => at,
                _ => deadline.database(self.database.logged()).await?,
            };
            self.routings_at(indexes, at, deadline).await
        };
        retry_across_rebuilds(attempt).await
    }

    /// The same at a fresh snapshot, for a caller that will show their rows. Which indexes an alias or a
    /// pattern stands for is then a part of the answer.
    pub async fn fresh_routings(
        &self,
        indexes: IndexSelector<'_>,
        deadline: Deadline,
    ) -> Result<Vec<NamedRouting>> {
        let select = |at| self.routings_at(indexes, at, deadline);
        retry_across_rebuilds(|| self.search_fresh(deadline, select)).await
    }

    async fn routings_at(
        &self,
        indexes: IndexSelector<'_>,
        at: SearchSnapshot,
        deadline: Deadline,
    ) -> Result<Vec<NamedRouting>> {
        let mut routings = Vec::new();
        for (name, generation) in indexes.generations(&at)? {
            routings.push((name.to_owned(), self.routing(generation, deadline).await?));
        }
        Ok(routings)
    }

    /// A generation's routing table. It waits if this node's copy of the map does not have it yet.
    pub async fn routing(
        &self,
        generation: Generation,
        deadline: Deadline,
    ) -> Result<Arc<IndexRouting>> {
        if let Some(routing) = self.map.borrow().routings.get(&generation) {
            return Ok(routing.clone());
        }
        let mut map = self.map.clone();
        let known = timeout_at(deadline.instant(), map.wait_for(|map| map.latest >= generation));
        match known.await {
            Ok(Ok(map)) => map.routings.get(&generation).cloned().ok_or_else(dropped),
            _ => Err(deadline.missed("this node could not learn where the index lives")),
        }
    }
}

/// How many shards some indexes have together.
pub fn shards_of(indexes: &[NamedRouting]) -> usize {
    indexes.iter().map(|(_, routing)| usize::from(routing.definition.shards)).sum()
}

/// Repeats `attempt`, which asks the database for a generation, while the map says that the
/// generation has been dropped. If the database keeps returning it, the nodes have lost the index.
async fn retry_across_rebuilds<T, F: Future<Output = Result<T>>>(
    attempt: impl Fn() -> F,
) -> Result<T> {
    for _ in 0..MAX_REBUILD_RETRIES {
        match attempt().await {
            Err(error) if error == dropped() => {}
            outcome => return outcome,
        }
    }
    Err(ErrorKind::Unavailable.because("the nodes have lost this index; run `snapdex rebuild`"))
}

fn dropped() -> Error {
    ErrorKind::NoIndex.because("the index has been dropped")
}
