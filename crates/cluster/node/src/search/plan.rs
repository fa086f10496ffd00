//! What the root knows of one search: the request, the shards to visit, and the replicas that have failed.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_mvcc::Snapshot;
use snapdex_protocol::MemberId;
use snapdex_protocol::map::IndexRouting;
use snapdex_query::Body;
use snapdex_schema::{Error, ErrorKind};

use super::leaf_client::LeafClient;
use super::leaf_messages::LeafError;
use super::request::ParsedIndexRequest;
use super::shard_pruning::shards_to_visit;

/// One search in progress, on the node that received it.
pub struct SearchPlan<'a> {
    pub leaves: &'a LeafClient,
    pub routing: &'a Arc<IndexRouting>,
    pub request: &'a Arc<ParsedIndexRequest>,
    pub snapshot: Arc<Snapshot>,
    pub failures: FailedReplicas,
    pub shards: Vec<u16>,
    /// The most time that any of its leaf requests has spent on a core.
    pub longest_execution: Mutex<Duration>,
    body: &'a Body,
    /// The body as JSON, if another node has needed it.
    text: OnceLock<Arc<str>>,
}

/// The replicas that have failed one search, each as its node and its shard.
#[derive(Default)]
pub struct FailedReplicas {
    /// Oldest first.
    all: Mutex<Vec<(MemberId, u16)>>,
    broken: Mutex<Vec<(MemberId, u16)>>,
}

impl<'a> SearchPlan<'a> {
    pub fn new(
        leaves: &'a LeafClient,
        routing: &'a Arc<IndexRouting>,
        body: &'a Body,
        request: &'a Arc<ParsedIndexRequest>,
        snapshot: Arc<Snapshot>,
    ) -> Self {
        SearchPlan {
            leaves,
            routing,
            request,
            snapshot,
            failures: FailedReplicas::default(),
            shards: shards_to_visit(&request.parsed, &routing.definition),
            longest_execution: Mutex::default(),
            body,
            text: OnceLock::new(),
        }
    }

    /// The body, as other nodes are sent it.
    pub fn text(&self) -> Arc<str> {
        self.text.get_or_init(|| self.body.to_text().into()).clone()
    }

    pub fn record_execution(&self, took: Duration) {
        let mut longest = self.longest_execution.lock();
        *longest = took.max(*longest);
    }

    /// Remembers a leaf's error. It becomes the search's failure if a shard has no replica left.
    pub fn record_failure(&self, node: MemberId, error: LeafError) -> LeafError {
        let mut all = self.failures.all.lock();
        match error {
            LeafError::Behind(ref shards) => all.extend(shards.iter().map(|&shard| (node, shard))),
            LeafError::Broken(shard, ref cause) => {
                let mut broken = self.failures.broken.lock();
                all.push((node, shard));
                broken.push((node, shard));
                // What the rows themselves cause is likely on every replica, so its error is more
                // useful than a wait for a node that is down.
                let is_left_out = |other| {
                    cause.kind == ErrorKind::Invalid
                        && other != self.leaves.me
                        && self.leaves.network.is_down(other)
                };
                let mut replica_nodes =
                    self.routing.shards.get(usize::from(shard)).into_iter().flatten();
                if replica_nodes.all(|&it| broken.contains(&(it, shard)) || is_left_out(it)) {
                    return cause.clone().into();
                }
            }
            LeafError::Failed(_) => {}
        }
        error
    }

    /// The error for when the time is up.
    pub fn timeout_error(&self) -> Error {
        let name = &self.routing.definition.name;
        self.request.deadline.missed(&match self.failures.last_shard() {
            Some(shard) => {
                format!("no replica of shard {shard} of [{name}] proved that it is caught up")
            }
            None => format!("the search of [{name}] did not finish"),
        })
    }
}

impl FailedReplicas {
    /// Each failure so far, as a node and a shard.
    pub fn list(&self) -> Vec<(MemberId, u16)> {
        self.all.lock().clone()
    }

    /// The shard of the latest failure.
    fn last_shard(&self) -> Option<u16> {
        self.all.lock().last().map(|&(_, shard)| shard)
    }
}
