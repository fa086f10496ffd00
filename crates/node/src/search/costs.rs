//! What one search expects each replica to cost it.
//!
//! That is the node's queue and its distance, and the search's own experience too: a replica that has
//! failed it is tried again only when the others have failed as often.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use snapdex_mvcc::ShardId;
use snapdex_protocol::MemberId;
use snapdex_protocol::map::Layout;
use snapdex_search::query_key;

use super::leaf::LeafError;
use super::loads::{LoadReport, NodeStatus};
use super::root::Root;
use super::selection::{self, CostModel, Selected};

/// The wait that is expected of a replica that is down or far behind.
pub const UNPROMISING: Duration = Duration::from_secs(60);
/// The same for each time that it has failed this search, so that replicas take turns.
const WAIT_PER_FAILURE: Duration = Duration::from_secs(3600);

/// The replicas that have failed one search, each as its node and its shard.
#[derive(Default)]
pub struct Failures {
    /// Oldest first.
    all: Mutex<Vec<(MemberId, u16)>>,
    broken: Mutex<Vec<(MemberId, u16)>>,
}

/// What a search expects of the replicas, at one moment.
pub struct ReplicaCosts<'a> {
    root: &'a Root<'a>,
    nodes: HashMap<MemberId, NodeStatus>,
    failures: Vec<(MemberId, u16)>,
}

impl Failures {
    /// Remembers a leaf's error. It becomes the search's failure if a shard has no replica left.
    pub fn record(&self, layout: &Layout, node: MemberId, error: LeafError) -> LeafError {
        let mut all = self.all.lock();
        match error {
            LeafError::Behind(ref shards) => all.extend(shards.iter().map(|&shard| (node, shard))),
            LeafError::Broken(shard, ref cause) => {
                let mut broken = self.broken.lock();
                all.push((node, shard));
                broken.push((node, shard));
                let mut holders = layout.shards.get(usize::from(shard)).into_iter().flatten();
                if holders.all(|&holder| broken.contains(&(holder, shard))) {
                    return cause.clone().into();
                }
            }
            LeafError::Failed(_) => {}
        }
        error
    }

    /// The shard of the latest failure.
    pub fn last_shard(&self) -> Option<u16> {
        self.all.lock().last().map(|&(_, shard)| shard)
    }
}

impl<'a> ReplicaCosts<'a> {
    /// The costs as they are now. Nodes that have been `tried` count as having failed.
    pub fn new(root: &'a Root<'a>, tried: &[MemberId]) -> Self {
        let leaves = root.leaves;
        let mut statuses = leaves.loads.statuses();
        statuses.entry(leaves.me).or_default().report = leaves.local.scheduler.load_report();
        let mut nodes = HashMap::default();
        for &node in root.layout.shards.iter().flatten() {
            nodes.entry(node).or_insert_with(|| {
                let mut status = statuses.get(&node).copied().unwrap_or_default();
                let is_down = node != leaves.me && leaves.network.is_down(node);
                status.delay += leaves.distances.round_trip(node)
                    + UNPROMISING * u32::from(is_down)
                    + WAIT_PER_FAILURE * u32::from(tried.contains(&node));
                status
            });
        }
        ReplicaCosts { root, nodes, failures: root.failures.all.lock().clone() }
    }

    /// The best replicas of `shards`.
    pub fn select(&self, shards: &[u16]) -> Vec<Selected> {
        let Root { layout, leaves, request, .. } = self.root;
        selection::choose(&layout.shards, shards, leaves.me, query_key(&request.parsed.query), self)
    }

    /// The same, unless one of them has been tried, or would keep the search waiting for `too_long`.
    pub fn backups(&self, shards: &[u16], too_long: Duration) -> Option<Vec<Selected>> {
        let is_prompt = |Selected { node, shards }: &Selected| {
            let wait = |shard| self.delay(*node, shard) + self.report(*node).wait;
            shards.iter().all(|&shard| wait(shard) < too_long.min(WAIT_PER_FAILURE))
        };
        Some(self.select(shards)).filter(|backups| backups.iter().all(is_prompt))
    }

    /// The longest wait for a core among the nodes that would be selected.
    pub fn queueing_delay(&self, shards: &[u16]) -> Duration {
        let selection = self.select(shards);
        selection.iter().map(|it| self.nodes[&it.node].report.wait).max().unwrap_or_default()
    }
}

impl CostModel for ReplicaCosts<'_> {
    fn delay(&self, node: MemberId, number: u16) -> Duration {
        let Root { leaves, layout, .. } = self.root;
        let shard = ShardId { generation: layout.generation, number };
        let is_behind = node == leaves.me && !leaves.local.seems_current(shard);
        let failures = self.failures.iter().filter(|&&failure| failure == (node, number)).count();
        self.nodes[&node].delay
            + UNPROMISING * u32::from(is_behind)
            + WAIT_PER_FAILURE * failures as u32
    }

    fn report(&self, node: MemberId) -> LoadReport {
        self.nodes[&node].report
    }
}
