//! A running node, and its answers to links and to other nodes.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use snapdex_mvcc::Position;
use snapdex_protocol::Router;
use snapdex_protocol::directory::Directory;
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::status::{ClusterStatus, NodeReport};
use snapdex_protocol::to_node::{
    Append, Appended, ChangeMap, Committed, LONG_POLL, NotLeader, Ping, Report, Search, WatchMap,
};
use snapdex_protocol::upkeep::{CLEANUP_ROUND, CleanUp, Cleaned};
use snapdex_schema::{ErrorKind, Result};
use tokio::time::{Instant, timeout, timeout_at};

use crate::executor::{Executor, MAX_SMALL_BODY_BYTES, offload_if};
use crate::http::CleanupRound;
use crate::map::{ChangeRoster, Keeper};
use crate::metrics::Metrics;
use crate::search::{Coordinator, Deadline, out_of_memory};
use crate::shards::Shards;
use crate::shared_survey::SharedSurvey;

/// How long a replica may take to open, or to reach a position, before it is reported as it is.
const MOMENT: Duration = Duration::from_millis(200);

/// The parts of a node.
pub struct Node {
    pub name: String,
    pub directory: Directory,
    pub keeper: Keeper,
    pub shards: Arc<Shards>,
    pub coordinator: Arc<Coordinator>,
    pub executor: Executor,
    pub metrics: Metrics,
    pub status: SharedSurvey<ClusterStatus>,
    /// The stores' metrics, in Prometheus's format.
    pub store_metrics: SharedSurvey<String>,
    pub cleanup: SharedSurvey<CleanupRound, Option<Position>>,
}

impl Node {
    /// Adds the answers to everything that links and other nodes ask.
    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        let shards = self.shards.clone();
        self.coordinator
            .routes(router)
            .request_with(self, Node::append)
            .request_with(self, Node::change_map)
            .request_with(self, Node::change_roster)
            .request_with(self, Node::watch_map)
            .request_with(self, Node::report)
            .request_with(self, Node::clean_up)
            .message(move |Committed { shard, logged }| {
                shards.get(shard).inspect(|hosted| hosted.committed(logged));
            })
            .request(async |Ping| ())
            .request_with(self, |node, search| node.executor.spawn(node.clone().search(search)))
    }

    /// The batch is proposed on the connection's own task, so that a stream's batches keep their
    /// order: one that overtakes another has to be sent again.
    fn append(
        self: Arc<Self>,
        append: Append,
    ) -> impl Future<Output = Result<Appended, NotLeader>> {
        let appending = self.shards.get(append.shard).map(|it| it.append(append.batch.clone()));
        async move {
            if let Some(appending) = appending {
                return appending.await;
            }
            let hosted = timeout(MOMENT, self.shards.wait_for(append.shard)).await;
            hosted.map_err(|_| NotLeader::default())?.append(append.batch).await
        }
    }

    async fn change_map(self: Arc<Self>, change: ChangeMap) -> Result<Arc<ClusterMap>, NotLeader> {
        self.keeper.member()?.change(change).await
    }

    async fn change_roster(
        self: Arc<Self>,
        change: ChangeRoster,
    ) -> Result<Result<Arc<ClusterMap>>, NotLeader> {
        self.keeper.member()?.change_roster(change).await
    }

    async fn watch_map(self: Arc<Self>, watch: WatchMap) -> Option<Arc<ClusterMap>> {
        let mut map = self.coordinator.map.clone();
        let later = timeout(LONG_POLL, map.wait_for(|map| map.rank() > watch.after)).await;
        Some(later.ok()?.ok()?.clone())
    }

    pub async fn report(self: Arc<Self>, Report { expected }: Report) -> NodeReport {
        let map_version = self.coordinator.map.borrow().version;
        let hosted = self.shards.all();
        let until = Instant::now() + MOMENT;
        let replicas = hosted.iter().map(|hosted| hosted.report(expected.as_ref(), until));
        NodeReport {
            boot: self.shards.boot(),
            map: self.keeper.report().await,
            map_version,
            disk: self.shards.disk.state(),
            copied_bytes: self.shards.copied_bytes(),
            replicas: join_all(replicas).await,
        }
    }

    async fn clean_up(self: Arc<Self>, CleanUp { through }: CleanUp) -> Cleaned {
        let hosted = self.shards.all();
        let until = Instant::now() + CLEANUP_ROUND;
        let each = join_all(hosted.iter().map(|hosted| hosted.clean_up(through, until))).await;
        let _ = timeout_at(until, self.shards.shrink_log()).await;
        Cleaned {
            done: each.iter().all(|replica| replica.done),
            removable_versions: each.iter().map(|replica| replica.removable_versions).sum(),
        }
    }

    async fn search(self: Arc<Self>, search: Search) -> Result<String> {
        let Coordinator { admission, request_memory, .. } = &*self.coordinator;
        let is_large = search.body.len() > MAX_SMALL_BODY_BYTES;
        let answering = pin!(self.answer_for_sql(search));
        let answering = request_memory.track(admission.track(offload_if(|| is_large, answering)));
        self.metrics.count_search(async { answering.await.map_err(out_of_memory)? }).await
    }

    async fn answer_for_sql(&self, search: Search) -> Result<String> {
        let Search { generation, body, snapshot } = search;
        let body = self.coordinator.parse(&body)?;
        if body.pit()?.is_some() {
            return Err(ErrorKind::Invalid.because(
                "[pit] cannot be used in SQL, which searches at the statement's snapshot; \
                 use SET TRANSACTION SNAPSHOT",
            ));
        }
        let deadline = Deadline::after(body.timeout()?);
        let answered = self.coordinator.search_at(generation, &body, snapshot, deadline).await?;
        Ok(answered.json)
    }
}
