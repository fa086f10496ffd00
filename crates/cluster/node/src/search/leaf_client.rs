//! The root's client for leaves. It calls this node's leaf directly, and the others over the
//! network.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use prometheus_client::metrics::counter::Counter;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::to_node::Ping;
use snapdex_protocol::{MemberId, Message, Network};
use snapdex_query::limits::response_too_large;
use snapdex_runtime::stolen_time;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::leaf::Leaf;
use super::leaf_job::RequestSource;
use super::leaf_messages::{
    AttemptId, IsAttemptRunning, LeafError, LeafRequest, RemoteLeafRequest, TimedResponse,
};
use super::node_loads::{LoadReport, NodeLoads};
use super::request::ParsedIndexRequest;
use super::round_trips::RoundTripTimes;
use super::starvation::Starvation;

const REPORT_INTERVAL: Duration = Duration::from_millis(25);
const STARVATION_INTERVAL: Duration = Duration::from_secs(1);
/// A shorter wait is not worth reporting unasked.
const NOTABLE_WAIT: Duration = Duration::from_millis(3);
/// The limit on nodes that get an unrequested load report. In a larger cluster every node is always
/// receiving requests, and reports with its responses.
const MAX_NODES_TOLD: usize = 4;
/// A leaf goes on for this much longer than its root, so that the root is the one to notice a timeout.
const TIMEOUT_SLACK: Duration = Duration::from_millis(20);

/// Tells other nodes that this node has a queue.
#[derive(Serialize, Deserialize)]
pub struct BusyNotice {
    pub node: MemberId,
    pub report: LoadReport,
}

impl Message for BusyNotice {
    const METHOD: u16 = 59;
}

/// Sends leaf requests, and tracks the other nodes' load. All the searches of one root share it.
pub struct LeafClient {
    pub me: MemberId,
    pub network: Network,
    pub local: Leaf,
    pub loads: NodeLoads,
    pub round_trips: RoundTripTimes,
    pub starvation: Starvation,
    pub hedges: Counter,
    pub retries: Counter,
    pub rounds: Counter,
    pub requests: Counter,
}

impl LeafClient {
    /// Sends one request of a search to a leaf. Another node needs the `body` as text.
    /// Dropping the future cancels the request.
    pub async fn search(
        &self,
        node: MemberId,
        request: LeafRequest,
        bound: &Arc<ParsedIndexRequest>,
        body: impl FnOnce() -> Arc<str>,
    ) -> Result<TimedResponse, LeafError> {
        if node == self.me {
            return self.local.search(request, RequestSource::Local(bound.clone())).await;
        }
        let remote = RemoteLeafRequest {
            request,
            body: body(),
            new_name: bound.new_name.clone(),
            now_micros: bound.now_micros,
            timeout: bound.deadline.remaining() + TIMEOUT_SLACK,
        };
        let reply = self.network.call(node, &remote).await;
        let (response, report) = reply.map_err(|error| {
            if error.is_reply_too_large() {
                LeafError::Failed(response_too_large())
            } else {
                error.overload().map_or(LeafError::Behind(remote.request.shards), LeafError::Failed)
            }
        })?;
        self.loads.record(node, report);
        response
    }

    /// A delay on this node would hold a search up wherever its leaves were, so it is not recorded.
    pub fn record_overhead(&self, node: MemberId, overhead: Duration, transit: Option<Duration>) {
        if node != self.me {
            self.loads.record_overhead(node, overhead, transit);
        }
    }

    /// Whether a leaf says, within `time_limit`, that an attempt waits for nothing but a core.
    pub async fn is_running(
        &self,
        node: MemberId,
        attempt: AttemptId,
        time_limit: Duration,
    ) -> bool {
        if node == self.me {
            return self.local.is_running(attempt);
        }
        let reply = timeout(time_limit, self.network.call(node, &IsAttemptRunning(attempt))).await;
        matches!(reply, Ok(Ok(true)))
    }

    /// Whether none of these nodes was reached at the last try.
    pub fn are_all_down(&self, nodes: &[MemberId]) -> bool {
        nodes.iter().all(|&node| node != self.me && self.network.is_down(node))
    }

    /// Returns as soon as one of these nodes answers, and never if none does.
    pub async fn reach_any(&self, nodes: &[MemberId]) {
        let mut pings: FuturesUnordered<_> =
            nodes.iter().map(|&node| self.network.call(node, &Ping)).collect();
        while let Some(reply) = pings.next().await {
            if reply.is_ok() {
                return;
            }
        }
        pending().await
    }

    /// What this node says of itself.
    pub fn load_report(&self) -> LoadReport {
        LoadReport {
            stolen_percent: stolen_time::percent(),
            is_starved: self.starvation.is_starved(),
            ..self.local.scheduler.load_report()
        }
    }

    /// Keeps this node and the others informed about one another. It never returns.
    pub async fn exchange_load_reports(&self, map: &watch::Receiver<Arc<ClusterMap>>) {
        let measuring = self.round_trips.measure(&self.network, &self.loads, || self.others());
        tokio::join!(measuring, self.report_when_busy(), self.watch_for_starvation(map));
    }

    async fn watch_for_starvation(&self, map: &watch::Receiver<Arc<ClusterMap>>) {
        loop {
            sleep(STARVATION_INTERVAL).await;
            let map = map.borrow().clone();
            let member = |node: &MemberId| map.roster.get(node).map(|entry| &entry.info.member);
            let Some(me) = member(&self.me) else { continue };
            let others: Vec<_> = (self.loads.statuses().into_iter())
                .filter(|&(node, _)| node != self.me && !self.network.is_down(node))
                .filter_map(|(node, status)| Some((member(&node)?, status.report.stolen_percent)))
                .collect();
            let was_starved = self.starvation.is_starved();
            let stolen = stolen_time::percent();
            self.starvation.check(me, stolen, &others);
            match (was_starved, self.starvation.is_starved()) {
                (false, true) => tracing::warn!(
                    "this node's host steals {stolen}% of its time, so searches will avoid it"
                ),
                (true, false) => tracing::info!("searches no longer avoid this node"),
                _ => {}
            }
        }
    }

    async fn report_when_busy(&self) {
        loop {
            sleep(REPORT_INTERVAL).await;
            let busy = BusyNotice { node: self.me, report: self.load_report() };
            if busy.report.wait >= NOTABLE_WAIT {
                let mut others = self.others();
                others.shuffle(&mut rand::rng());
                let peers = others.into_iter().filter_map(|node| self.network.peer(node));
                peers.take(MAX_NODES_TOLD).for_each(|peer| peer.send(&busy));
            }
        }
    }

    /// Whether this node reaches nobody, though there are too many others for that to be chance.
    pub fn is_cut_off(&self) -> bool {
        let others = self.others();
        let stores = self.network.stores().into_iter().map(|store| store.id());
        others.len() > 1 && stores.chain(others).all(|member| self.network.is_unreachable(member))
    }

    /// Whether this node and those that it reaches are most of the nodes.
    pub fn reaches_most_nodes(&self) -> bool {
        let others = self.others();
        2 * others.iter().filter(|&&node| self.network.is_down(node)).count() <= others.len()
    }

    fn others(&self) -> Vec<MemberId> {
        self.network.nodes().iter().map(|node| node.id()).filter(|&node| node != self.me).collect()
    }
}
