//! The expected cost of each replica for one search.
//!
//! The cost combines the node's queue, its round-trip time, and the search's own failures. A
//! replica that has failed the search is tried again only when the others have failed as often.

use std::time::Duration;

use foldhash::HashMap;
use snapdex_mvcc::ShardId;
use snapdex_protocol::MemberId;
use snapdex_protocol::map::IndexRouting;
use snapdex_query::Request;
use snapdex_search::query_key;

use super::leaf_client::LeafClient;
use super::node_loads::{LoadReport, NodeStatus, SPARE_BELOW_LOAD};
use super::plan::SearchPlan;
use super::replica_selection::{self, CostModel, SelectedNode};

/// The expected wait for a replica that is down or far behind.
pub const UNAVAILABLE_WAIT: Duration = Duration::from_secs(60);
/// The wait that is added each time a replica fails this search, so that replicas are tried in
/// turn.
const WAIT_PER_FAILURE: Duration = Duration::from_secs(3600);

/// What a search expects of the replicas, at one moment.
pub struct ReplicaCosts<'a> {
    leaves: &'a LeafClient,
    routing: &'a IndexRouting,
    request: &'a Request,
    nodes: HashMap<MemberId, NodeStatus>,
    failures: Vec<(MemberId, u16)>,
}

impl<'a> ReplicaCosts<'a> {
    /// The costs as they are now. Nodes that have been `tried` count as having failed.
    pub fn new(plan: &'a SearchPlan<'a>, tried: &[MemberId]) -> Self {
        let costs = Self::without_failures(plan.leaves, plan.routing, &plan.request.parsed, tried);
        ReplicaCosts { failures: plan.failures.list(), ..costs }
    }

    /// The same for a search that has not begun.
    pub fn without_failures(
        leaves: &'a LeafClient,
        routing: &'a IndexRouting,
        request: &'a Request,
        tried: &[MemberId],
    ) -> Self {
        let mut statuses = leaves.loads.statuses();
        statuses.entry(leaves.me).or_default().report = leaves.load_report();
        let mut nodes = HashMap::default();
        for &node in routing.shards.iter().flatten() {
            nodes.entry(node).or_insert_with(|| {
                let mut status = statuses.get(&node).copied().unwrap_or_default();
                let is_down = node != leaves.me && leaves.network.is_down(node);
                status.delay +=
                    leaves.round_trips.round_trip(node).max(status.overhead).max(status.transit)
                        + UNAVAILABLE_WAIT * u32::from(is_down)
                        + WAIT_PER_FAILURE * u32::from(tried.contains(&node));
                status
            });
        }
        ReplicaCosts { leaves, routing, request, nodes, failures: Vec::new() }
    }

    /// The best replicas of `shards`.
    pub fn select(&self, shards: &[u16]) -> Vec<SelectedNode> {
        let ReplicaCosts { routing, leaves, request, .. } = self;
        replica_selection::choose(
            &routing.shards,
            shards,
            leaves.me,
            query_key(&request.query),
            self,
        )
    }

    /// As `select`, but returns `None` if a chosen replica has been tried, or would delay the
    /// search by `too_long`.
    pub fn backups(&self, shards: &[u16], too_long: Duration) -> Option<Vec<SelectedNode>> {
        let is_prompt = |SelectedNode { node, shards }: &SelectedNode| {
            let wait = |shard| self.delay(*node, shard) + self.report(*node).wait;
            shards.iter().all(|&shard| wait(shard) < too_long.min(WAIT_PER_FAILURE))
        };
        Some(self.select(shards)).filter(|backups| backups.iter().all(is_prompt))
    }

    pub fn have_spare_cores(&self, selection: &[SelectedNode]) -> bool {
        selection.iter().all(|it| self.report(it.node).load < SPARE_BELOW_LOAD)
    }

    /// The longest queue among the selected nodes.
    pub fn queueing_delay(&self, selection: &[SelectedNode]) -> Duration {
        let round_trips = &self.leaves.round_trips;
        let delay = |node| self.nodes[&node].queueing_delay(round_trips.round_trip(node));
        selection.iter().map(|it| delay(it.node)).max().unwrap_or_default()
    }
}

impl CostModel for ReplicaCosts<'_> {
    fn delay(&self, node: MemberId, number: u16) -> Duration {
        let ReplicaCosts { leaves, routing, .. } = self;
        let shard = ShardId { generation: routing.generation, number };
        let is_behind = node == leaves.me && !leaves.local.seems_current(shard);
        let failures = self.failures.iter().filter(|&&failure| failure == (node, number)).count();
        self.nodes[&node].delay
            + UNAVAILABLE_WAIT * u32::from(is_behind)
            + WAIT_PER_FAILURE * failures as u32
    }

    fn report(&self, node: MemberId) -> LoadReport {
        self.nodes[&node].report
    }
}
