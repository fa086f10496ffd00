//! A running node, and its handlers for requests from links and other nodes.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use snapdex_mvcc::{LostCommits, Position, ShardId};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::failover::{ConfirmEpoch, ListLostCommits};
use snapdex_protocol::maintenance::{CLEANUP_ROUND, CleanUp, CleanupProgress};
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::record::{Adopt, AskTerms, ChangeEnrolment, ClaimEpoch, RaiseFloors};
use snapdex_protocol::status::{ClusterStatus, NodeReport};
use snapdex_protocol::to_node::{
    AppendBatch, AppendReply, AwaitIndexing, ChangeMap, CommitNotice, GetNodeReport,
    IndexingProgress, IsReplicating, LONG_POLL, MapOffer, NotLeader, Ping, SearchAtSnapshot,
    WatchMap,
};
use snapdex_protocol::{Router, Shutdown};
use snapdex_query::{Body, HitPage};
use snapdex_schema::{ErrorKind, Result};
use tokio::time::{Instant, timeout, timeout_at};

use crate::cleanup_rounds::CleanupRound;
use crate::coalesced_poll::CoalescedPoll;
use crate::diagnosis::{SearchMonitor, SearchOrigin};
use crate::executor::{MAX_SMALL_BODY_BYTES, RequestExecutor, offload_if};
use crate::leaderless_groups::{after_elections, are_replacing_a_leader};
use crate::map::{ChangeRoster, EpochCheck, MapVoter, forwarding};
use crate::memory::MemoryShares;
use crate::metrics::Metrics;
use crate::scoped_keys::KeyRing;
use crate::search::{Coordinator, Deadline, SearchedIndex, now_micros, out_of_memory};
use crate::shards::{LocalReplicas, group_id};

/// How long to wait for a replica to open or to reach a position, before reporting its current
/// state.
const GRACE_PERIOD: Duration = Duration::from_millis(200);
/// Bulk work rests while searches wait longer than this for a core. They are refused from ten times as long.
const MAX_WAIT_BESIDE_BULK_WORK: Duration = Duration::from_millis(5);

/// The parts of a node.
pub struct Node {
    pub name: String,
    pub http_address: SocketAddr,
    pub discovery: NodeDiscovery,
    pub map_voter: Arc<MapVoter>,
    /// Commits have rounds of their own, so that no search can hold them up.
    pub commit_epochs: EpochCheck,
    /// The same for searches, which counts those that are at work.
    pub search_epochs: EpochCheck,
    pub keys: KeyRing,
    pub shards: Arc<LocalReplicas>,
    pub coordinator: Arc<Coordinator>,
    pub executor: RequestExecutor,
    /// One permit for each core.
    pub gzip_encoders: tokio::sync::Semaphore,
    /// The database keeps the changes of open writers within this.
    pub memory: MemoryShares,
    pub searches: SearchMonitor,
    pub shutdown: Shutdown,
    pub metrics: Metrics,
    pub status: CoalescedPoll<ClusterStatus>,
    /// The stores' metrics, in Prometheus's format.
    pub store_metrics: CoalescedPoll<String>,
    pub cleanup: CoalescedPoll<CleanupRound, Option<Position>>,
}

impl Node {
    /// Adds the answers to everything that links and other nodes ask.
    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        let shards = self.shards.clone();
        let voter = &self.map_voter;
        let router = forwarding::routes(voter, router);
        self.coordinator
            .routes(KeyRing::routes(voter, EpochCheck::routes(voter, router)))
            .request_with(voter, async |it, ask: AskTerms| it.member()?.terms(&ask).await)
            .request_with(voter, async |it, claim: ClaimEpoch| it.member()?.grant(claim).await)
            .request_with(voter, async |it, raise: RaiseFloors| {
                it.member()?.raise_floors(raise).await
            })
            .request_with(voter, async |it, change: ChangeEnrolment| {
                it.member()?.change_enrolment(change).await
            })
            .request_with(voter, async |it, adopt: Adopt| it.member()?.adopt(adopt).await)
            .request_with(self, Node::append)
            .request_with(self, Node::await_indexing)
            .request_with(self, Node::change_map)
            .request_with(self, Node::change_roster)
            .request_with(self, Node::watch_map)
            .request_with(self, Node::report)
            .request_with(self, Node::clean_up)
            .request_with(self, Node::lost_commits)
            .request_with(&self.commit_epochs, async |it, ConfirmEpoch(epoch)| {
                it.begin().confirms(epoch).await
            })
            .message(move |CommitNotice { shard, logged }| {
                shards.get(shard).inspect(|handle| handle.committed(logged));
            })
            .request_with(self, async |node, request| node.searches.list(request).await)
            .request(async |Ping| ())
            .request_with(&self.discovery.network, async |network, IsReplicating(shard)| {
                network.is_sending(group_id(shard).flow())
            })
            .request_with(self, Node::queue_search)
            .cancellable::<SearchAtSnapshot>()
            .with_reply_memory(self.coordinator.request_memory.clone())
    }

    /// The batch is proposed on the connection's own task, so that a stream's batches stay in
    /// order. A batch that overtook another would have to be sent again.
    fn append(
        self: Arc<Self>,
        append: AppendBatch,
    ) -> impl Future<Output = Result<AppendReply, NotLeader>> {
        let _span =
            tracing::debug_span!(target: "commit", "batch", shard = %append.shard).entered();
        let appending = self.shards.get(append.shard).map(|it| it.append(append.batch.clone()));
        async move {
            let (applied, logged) = match appending {
                Some(appending) => appending.await?,
                None => {
                    let handle = timeout(GRACE_PERIOD, self.shards.wait_for(append.shard)).await;
                    handle.map_err(|_| NotLeader::default())?.append(append.batch).await?
                }
            };
            Ok(AppendReply { applied, logged, is_busy: self.search_epochs.is_busy() })
        }
    }

    async fn await_indexing(
        self: Arc<Self>,
        AwaitIndexing { shard, through, tolerated }: AwaitIndexing,
    ) -> Option<IndexingProgress> {
        let until = Instant::now() + LONG_POLL;
        let handle = timeout(GRACE_PERIOD, self.shards.wait_for(shard)).await.ok()?;
        let (stream, backlog) = handle.indexed(through, tolerated, until).await?;
        let searches_wait = self.coordinator.wait_for_core() > MAX_WAIT_BESIDE_BULK_WORK;
        Some(IndexingProgress { stream, backlog, searches_wait })
    }

    async fn change_map(self: Arc<Self>, change: ChangeMap) -> Result<Arc<ClusterMap>, NotLeader> {
        self.map_voter.member()?.change(change).await
    }

    async fn change_roster(
        self: Arc<Self>,
        change: ChangeRoster,
    ) -> Result<Result<Arc<ClusterMap>>, NotLeader> {
        self.map_voter.member()?.change_roster(change).await
    }

    async fn watch_map(self: Arc<Self>, watch: WatchMap) -> Option<MapOffer> {
        timeout(LONG_POLL, self.map_voter.offer(&watch)).await.ok()
    }

    /// The cluster's status. If a node has just been lost, the others may first elect new leaders.
    pub async fn cluster_status(&self) -> Result<Arc<ClusterStatus>> {
        let is_electing =
            |status: &Result<Arc<_>>| status.as_deref().is_ok_and(are_replacing_a_leader);
        after_elections(|| self.status.get(), is_electing).await
    }

    pub async fn report(
        self: Arc<Self>,
        GetNodeReport { expected, aborted }: GetNodeReport,
    ) -> NodeReport {
        self.shards.abort_early(&aborted);
        let map_version = self.coordinator.map.borrow().version;
        let handle = self.shards.all();
        let until = Instant::now() + GRACE_PERIOD;
        let replicas = handle.iter().map(|handle| handle.report(expected.as_ref(), until));
        let (map_group_nonce, map) = self.map_voter.report().await.unzip();
        NodeReport {
            boot: self.shards.boot(),
            map,
            map_version,
            disk: self.shards.disk.state(),
            copied_bytes: self.shards.copied_bytes(),
            change_memory_bytes: self.memory.change_bytes as u64,
            memory_bytes: self.memory.process_bytes.unwrap_or(usize::MAX) as u64,
            replicas: join_all(replicas).await,
            unusable_shards: self.shards.unusable(),
            map_group_nonce,
            awaited_witnesses: self.map_voter.witnesses.awaited(),
            http: self.http_address.to_string(),
        }
    }

    async fn lost_commits(
        self: Arc<Self>,
        ListLostCommits { promotion, known }: ListLostCommits,
    ) -> Vec<(ShardId, Arc<LostCommits>)> {
        let handles = self.shards.all();
        let each = handles.iter().filter_map(|handle| {
            Some((handle.shard, handle.lost_commits(known.contains(&handle.shard.generation))?))
        });
        each.filter(|(_, lost)| lost.incarnation == promotion).collect()
    }

    async fn clean_up(self: Arc<Self>, CleanUp { through }: CleanUp) -> CleanupProgress {
        let handle = self.shards.all();
        let until = Instant::now() + CLEANUP_ROUND;
        let each = join_all(handle.iter().map(|handle| handle.clean_up(through, until))).await;
        let _ = timeout_at(until, self.shards.shrink_log()).await;
        CleanupProgress {
            done: each.iter().all(|replica| replica.done),
            removable_versions: each.iter().map(|replica| replica.removable_versions).sum(),
            is_stuck: each.iter().any(|replica| replica.is_stuck),
        }
    }

    /// The body is charged before it waits in the executor's queue. If there is no room, it is
    /// dropped at once.
    fn queue_search(
        self: Arc<Self>,
        search: SearchAtSnapshot,
    ) -> impl Future<Output = Result<String>> {
        let memory = self.coordinator.request_memory.reserve(search.body.len());
        let charged = memory.map(|memory| (search, memory)).map_err(out_of_memory);
        let node = self.clone();
        self.executor.spawn(async move {
            let (search, _memory) = charged.inspect_err(|it| node.metrics.searches.refuse(it))?;
            node.search(search).await
        })
    }

    async fn search(&self, search: SearchAtSnapshot) -> Result<String> {
        let Coordinator { admission, request_memory, .. } = &*self.coordinator;
        let is_large = search.body.len() > MAX_SMALL_BODY_BYTES;
        let answering = pin!(self.answer_for_sql(search));
        let answering = request_memory.track(admission.track(offload_if(|| is_large, answering)));
        answering.await.map_err(out_of_memory)?
    }

    async fn answer_for_sql(&self, search: SearchAtSnapshot) -> Result<String> {
        let SearchAtSnapshot { index, generation, text_order, body, snapshot, zone_files } = search;
        self.coordinator.zones.offer(zone_files)?;
        let body = Body::from_sql(&body, |text| self.coordinator.parse(text));
        let body = body.inspect_err(|it| self.metrics.searches.refuse(it))?;
        if body.pit()?.is_some() {
            return Err(ErrorKind::Invalid.because(
                "[pit] cannot be used in SQL, which searches at the statement's snapshot; \
                 use SET TRANSACTION SNAPSHOT",
            ));
        }
        let deadline = Deadline::after(body.timeout()?);
        let index = SearchedIndex { generation, name: index.as_deref(), text_order: &text_order };
        let page = HitPage::of(&body, now_micros());
        if let Some(page) = page.inspect_err(|it| self.metrics.searches.refuse(it))? {
            let searched = page.search()?;
            let search =
                || Box::pin(self.coordinator.search_hit_page(index, page, snapshot, deadline));
            return Ok(self.searches.run_search(SearchOrigin::Sql, &searched, search).await?.json);
        }
        let search = || self.coordinator.search_at(index, &body, snapshot, now_micros(), deadline);
        Ok(self.searches.run_search(SearchOrigin::Sql, &body, search).await?.json)
    }
}
