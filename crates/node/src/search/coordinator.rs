//! The node that a search arrives at: it finds the snapshot, and gathers the shares.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::try_join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use snapdex_mvcc::{Generation, ShardId, Snapshot};
use snapdex_protocol::map::{ClusterMap, Layout};
use snapdex_protocol::to_database::Grant;
use snapdex_protocol::{MemberId, Network};
use snapdex_query::{Body, Request};
use snapdex_schema::{Error, ErrorKind, Result};
use snapdex_search::{Answer, Envelope, Gather, Partial, Round, Step};
use snapdex_segment::View;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::cover::{self, Share};
use super::share::{Executor, SearchShare, Setback};
use crate::database::Database;
use crate::lease::InFlight;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// When a request began, and how long it may take.
#[derive(Clone, Copy)]
pub struct Deadline {
    began: Instant,
    timeout: Duration,
}

impl Deadline {
    /// A deadline `timeout` from now, or the default.
    pub fn after(timeout: Option<Duration>) -> Self {
        let timeout = timeout.unwrap_or(DEFAULT_TIMEOUT).min(MAX_TIMEOUT);
        Deadline { began: Instant::now(), timeout }
    }

    pub fn instant(self) -> Instant {
        self.began + self.timeout
    }

    pub fn has_passed(self) -> bool {
        Instant::now() >= self.instant()
    }

    /// Waits for the database to answer `call`.
    pub async fn database<T>(self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let late = |_| self.missed("the database has no leader that could confirm a snapshot");
        timeout_at(self.instant(), call).await.map_err(late)?
    }

    fn missed(self, problem: &str) -> Error {
        ErrorKind::Unavailable.because(format!(
            "{problem} within {:?}; try again, or run `snapdex status` to see what is down",
            self.timeout
        ))
    }
}

/// Coordinates the searches that arrive at this node.
pub struct Coordinator {
    pub me: MemberId,
    pub network: Network,
    pub database: Database,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub executor: Executor,
    pub in_flight: InFlight,
    pub restarts: Counter,
}

/// A search that has its answer.
pub struct Answered {
    answer: Answer,
    request: Arc<Request>,
    layout: Arc<Layout>,
    began: Instant,
}

impl Answered {
    pub fn total(&self) -> u64 {
        self.answer.total()
    }

    pub fn shards(&self) -> u16 {
        self.layout.definition.shards
    }

    /// The body of the response.
    pub fn to_json(&self, pit_id: Option<&str>) -> String {
        let definition = &self.layout.definition;
        let (index, shards, took) = (&definition.name, definition.shards, self.began.elapsed());
        let envelope = Envelope { index, shards, took, pit_id };
        self.answer.to_json(&self.request, &definition.mapping, &envelope)
    }
}

impl Coordinator {
    /// Searches `index` at the body's token, or else at a fresh snapshot.
    pub async fn search(
        &self,
        index: Option<&str>,
        body: &Body,
        deadline: Deadline,
    ) -> Result<Answered> {
        let Some(pit) = body.pit()? else { return self.search_fresh(index, body, deadline).await };
        let grant = deadline.database(self.database.resolve(&pit.id, pit.keep_alive)).await?;
        let has_own_writes = grant.snapshot.own.is_some();
        let answered = self.search_granted(index, body, grant, deadline).await?;
        if has_own_writes {
            // The writer may have ended during the search, and shards may have forgotten it.
            deadline.database(self.database.resolve(&pit.id, None)).await?;
        }
        Ok(answered)
    }

    /// If the lease runs out and cleanup overtakes the snapshot, a later one is just as fresh.
    async fn search_fresh(
        &self,
        index: Option<&str>,
        body: &Body,
        deadline: Deadline,
    ) -> Result<Answered> {
        loop {
            let _hold = self.in_flight.hold();
            let grant = deadline.database(self.database.fresh()).await?;
            match self.search_granted(index, body, grant, deadline).await {
                Err(error) if error.kind == ErrorKind::SnapshotClosed => _ = self.restarts.inc(),
                outcome => return outcome,
            }
        }
    }

    async fn search_granted(
        &self,
        index: Option<&str>,
        body: &Body,
        grant: Grant,
        deadline: Deadline,
    ) -> Result<Answered> {
        let index = index.or(grant.pinned_index.as_deref()).ok_or_else(|| {
            ErrorKind::Invalid.because("name one index in the path, as in /listings/_search")
        })?;
        self.search_at(grant.generation(index)?, body, grant.snapshot, deadline).await
    }

    /// Searches a generation at a snapshot that is known to be open.
    pub async fn search_at(
        &self,
        generation: Generation,
        body: &Body,
        snapshot: Snapshot,
        deadline: Deadline,
    ) -> Result<Answered> {
        let layout = self.layout(generation, deadline).await?;
        let now_micros = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |now| now.as_micros() as i64);
        let request = Arc::new(Request::parse(body, &layout.definition.mapping, now_micros)?);
        let search = Search {
            coordinator: self,
            layout: layout.clone(),
            body,
            request: request.clone(),
            now_micros,
            snapshot: Arc::new(snapshot),
            deadline,
            failed: Mutex::default(),
        };
        let answer = match timeout_at(deadline.instant(), search.run()).await {
            // A share watches the same deadline, and may be the first to notice it.
            Ok(Err(error)) if error.kind == ErrorKind::Unavailable && deadline.has_passed() => None,
            outcome => outcome.ok(),
        };
        let answer = answer.ok_or_else(|| search.lateness())??;
        Ok(Answered { answer, request, layout, began: deadline.began })
    }

    /// The generation that serves `index` now.
    pub async fn present_layout(&self, index: &str, deadline: Deadline) -> Result<Arc<Layout>> {
        let grant = deadline.database(self.database.fresh()).await?;
        self.layout(grant.generation(index)?, deadline).await
    }

    /// Where a generation lives. This node's copy of the map may need a moment to learn of it.
    pub async fn layout(&self, generation: Generation, deadline: Deadline) -> Result<Arc<Layout>> {
        let mut map = self.map.clone();
        let known = timeout_at(deadline.instant(), map.wait_for(|map| map.latest >= generation));
        match known.await {
            Ok(Ok(map)) => map.layouts.get(&generation).cloned().ok_or_else(dropped),
            _ => Err(deadline.missed("this node could not learn where the index lives")),
        }
    }
}

/// One search in progress.
struct Search<'a> {
    coordinator: &'a Coordinator,
    layout: Arc<Layout>,
    body: &'a Body,
    request: Arc<Request>,
    now_micros: i64,
    snapshot: Arc<Snapshot>,
    deadline: Deadline,
    /// The replicas that have let this search down, oldest first.
    failed: Mutex<Vec<(MemberId, u16)>>,
}

impl Search<'_> {
    async fn run(&self) -> Result<Answer> {
        for attempts in 1.. {
            let promising = |node, shard| self.is_promising(node, shard);
            let cover = cover::choose(&self.layout.shards, self.coordinator.me, promising);
            match self.attempt(&cover).await {
                Ok(answer) => return Ok(answer),
                Err(Setback::Failed(error)) => return Err(error),
                Err(Setback::Behind(_)) => {}
            }
            if self.coordinator.map.borrow().has_dropped(self.layout.generation) {
                break;
            }
            if attempts > 1 {
                sleep(RETRY_PAUSE).await;
            }
        }
        Err(dropped())
    }

    fn is_promising(&self, node: MemberId, number: u16) -> bool {
        let Coordinator { me, network, executor, .. } = self.coordinator;
        let failed = self.failed.lock();
        let tries = |node| failed.iter().filter(|&&failure| failure == (node, number)).count();
        let holders = &self.layout.shards[usize::from(number)];
        // Once every replica of a shard has failed, they take turns.
        if !failed.is_empty() && holders.iter().any(|&other| tries(other) > 0) {
            return holders.iter().all(|&other| tries(node) <= tries(other));
        }
        let shard = ShardId { generation: self.layout.generation, number };
        if node == *me { executor.seems_current(shard) } else { !network.is_down(node) }
    }

    async fn attempt(&self, cover: &[Share]) -> Result<Answer, Setback> {
        let mapping = &self.layout.definition.mapping;
        if let [share] = cover
            && share.node == self.coordinator.me
        {
            let (request, layout) = (self.request.clone(), self.layout.clone());
            let deadline = self.deadline.instant().into_std();
            let answer = self.locally(share, move |views| {
                snapdex_search::answer(&request, &layout.definition.mapping, views, deadline)
            });
            return answer.await.inspect_err(|setback| self.blame(share, setback));
        }
        let (mut gather, mut round) = Gather::new(&self.request, mapping, cover.len());
        loop {
            let partials = try_join_all(cover.iter().map(|share| self.ask(share, &round))).await?;
            match gather.absorb(partials)? {
                Step::Again(next) => round = next,
                Step::Done(answer) => return Ok(answer),
            }
        }
    }

    async fn ask(&self, share: &Share, round: &Round) -> Result<Partial, Setback> {
        let (round, deadline) = (round.clone(), self.deadline.instant());
        let partial = if share.node == self.coordinator.me {
            let (request, layout) = (self.request.clone(), self.layout.clone());
            self.locally(share, move |views| {
                let mapping = &layout.definition.mapping;
                snapdex_search::execute(&request, mapping, &round, views, deadline.into_std())
            })
            .await
        } else {
            let request = SearchShare {
                generation: self.layout.generation,
                shards: share.shards.clone(),
                snapshot: Snapshot::clone(&self.snapshot),
                body: self.body.to_text(),
                now_micros: self.now_micros,
                round,
                timeout: deadline.saturating_duration_since(Instant::now()),
            };
            let reply = self.coordinator.network.call(share.node, &request).await;
            reply.unwrap_or_else(|_| Err(Setback::Behind(share.shards.clone())))
        };
        partial.inspect_err(|setback| self.blame(share, setback))
    }

    async fn locally<T: Send + 'static>(
        &self,
        share: &Share,
        work: impl FnOnce(&[View]) -> Result<T> + Send + 'static,
    ) -> Result<T, Setback> {
        let executor = &self.coordinator.executor;
        executor.run(self.layout.generation, &share.shards, self.snapshot.clone(), work).await
    }

    fn blame(&self, share: &Share, setback: &Setback) {
        if let Setback::Behind(shards) = setback {
            self.failed.lock().extend(shards.iter().map(|&shard| (share.node, shard)));
        }
    }

    fn lateness(&self) -> Error {
        let name = &self.layout.definition.name;
        self.deadline.missed(&match self.failed.lock().last() {
            Some((_, shard)) => {
                format!("no replica of shard {shard} of [{name}] proved that it is caught up")
            }
            None => format!("the search of [{name}] did not finish"),
        })
    }
}

fn dropped() -> Error {
    ErrorKind::NoIndex.because("the index has been dropped")
}
