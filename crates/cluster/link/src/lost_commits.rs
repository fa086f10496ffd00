//! Counts the commits that a failover lost. The new primary never had them, so only the replicas know, and
//! each knows only those of its own shard.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use snapdex_mvcc::{Generation, Incarnation, ShardId};
use snapdex_protocol::MemberId;
use snapdex_protocol::failover::{FailoverReport, ListLostCommits};
use snapdex_protocol::map::{IndexRouting, ReplicaGroup};

use crate::generation_number::incarnation_of;
use crate::{Claimant, Index};

const TIMEOUT: Duration = Duration::from_secs(2);
/// A generation that only the old primary knew is kept for at most this long.
const HOLD_TIMEOUT: Duration = Duration::from_secs(10);

/// The union of what the replicas have told so far.
pub struct LostCommitCounter {
    promotion: Incarnation,
    indexes: Vec<Index>,
    /// What keeps the link from dropping generations, and since when.
    hold: Option<(Arc<()>, Instant)>,
    heard: HashSet<(ShardId, MemberId)>,
    /// The shards of which some replica has been repaired.
    repaired: BTreeSet<ShardId>,
    failures: BTreeMap<Generation, String>,
    undone: BTreeSet<u64>,
    in_doubt: BTreeSet<u64>,
    /// Whether no replica is left to hear from.
    pub is_finished: bool,
}

impl LostCommitCounter {
    pub(crate) fn new(promotion: Incarnation, indexes: Vec<Index>, hold: Arc<()>) -> Self {
        let (heard, repaired, failures, undone, in_doubt, is_finished) = Default::default();
        LostCommitCounter {
            promotion,
            indexes,
            hold: Some((hold, Instant::now())),
            heard,
            repaired,
            failures,
            undone,
            in_doubt,
            is_finished,
        }
    }

    /// Asks the nodes that have not told all yet, and returns the totals so far.
    pub async fn poll(&mut self, claimant: &Claimant) -> FailoverReport {
        let discovery = claimant.discovery();
        let map = discovery.map.get();
        // The old primary may have built generations that this one knows nothing of.
        let is_earlier = |it: &&Arc<IndexRouting>| {
            incarnation_of(it.generation).number() < self.promotion.number()
        };
        let routings = map.routings.values().filter(is_earlier);
        let shards = routings.flat_map(|routing| routing.iter().map(|(shard, _)| shard));
        let replicas = shards.flat_map(|shard| {
            map.replica_nodes(ReplicaGroup::Shard(shard)).iter().map(move |&node| (shard, node))
        });
        let unheard = Vec::from_iter(replicas.filter(|replica| !self.heard.contains(replica)));
        let known: Vec<_> = self.indexes.iter().map(Index::generation).collect();
        let awaits_unknown = unheard.iter().any(|(shard, _)| !known.contains(&shard.generation));
        self.hold.take_if(|(_, since)| !awaits_unknown || since.elapsed() >= HOLD_TIMEOUT);
        let awaited: HashSet<_> = unheard.into_iter().map(|(_, node)| node).collect();
        self.is_finished = awaited.is_empty();

        let mut nodes = map.nodes();
        nodes.retain(|node| awaited.contains(&node.id()));
        let request = ListLostCommits { promotion: self.promotion, known };
        for (node, replicas) in discovery.network.call_all(&nodes, &request, TIMEOUT).await {
            for (shard, lost) in replicas {
                self.heard.insert((shard, node));
                self.undone.extend(&lost.undone);
                self.in_doubt.extend(&lost.in_doubt);
                match &lost.failure {
                    Some(failure) => _ = self.failures.insert(shard.generation, failure.clone()),
                    None => _ = self.repaired.insert(shard),
                }
            }
        }

        let is_repaired =
            |index: &&Index| index.streams().iter().all(|it| self.repaired.contains(&it.shard()));
        let unrepaired: Vec<_> = self.indexes.iter().filter(|index| !is_repaired(index)).collect();
        let rebuild_reason = |index: &&Index| {
            let is_gone = !map.routings.contains_key(&index.generation());
            let dropped = is_gone.then_some("the old primary had replaced or dropped it");
            let reason = self.failures.get(&index.generation()).map(String::as_str).or(dropped)?;
            Some(format!("index {}: {reason}", index.definition().name))
        };
        FailoverReport {
            is_complete: unrepaired.is_empty(),
            lost_commits: self.undone.len() as u64,
            transactions_in_doubt: self.in_doubt.difference(&self.undone).count() as u64,
            rebuild_reasons: unrepaired.iter().filter_map(rebuild_reason).collect(),
        }
    }
}
