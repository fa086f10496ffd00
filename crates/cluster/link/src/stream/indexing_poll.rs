//! Asks a shard's replicas how much of its stream they have indexed.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use snapdex_mvcc::{Incarnation, Serial, ShardId};
use snapdex_protocol::map::ReplicaGroup;
use snapdex_protocol::to_node::{AppliedSerial, AwaitIndexing, Backlog, LONG_POLL};
use snapdex_protocol::{CachedMap, Network};
use tokio::time::{Instant, timeout};

/// A replica has no say if its answer is later than this, after its long poll.
const MAX_LATENESS: Duration = Duration::from_secs(2);

/// The replicas of one shard.
pub trait IndexingPoll {
    /// Waits until half of those that answer have indexed the changes up to `through`, and have no more
    /// than the `tolerated` backlog. It gives up after about a second.
    async fn ask(&self, through: Serial, tolerated: Backlog) -> PollAnswer;
}

pub struct PollAnswer {
    /// How far half of them have got, unless none has answered. One with too much backlog counts as 0.
    pub indexed: Option<Serial>,
    /// Whether searches wait for a core on any of their nodes.
    pub searches_wait: bool,
}

/// The replicas of one shard, wherever the map has them.
pub struct ShardReplicas {
    network: Network,
    map: CachedMap,
    pub shard: ShardId,
    incarnation: Incarnation,
    /// The highest answer so far, and when it came.
    furthest: Mutex<(Serial, Instant)>,
}

impl ShardReplicas {
    pub fn new(
        network: Network,
        map: CachedMap,
        shard: ShardId,
        incarnation: Incarnation,
    ) -> ShardReplicas {
        ShardReplicas {
            network,
            map,
            shard,
            incarnation,
            furthest: Mutex::new((Serial(0), Instant::now())),
        }
    }

    /// When they were last found to have indexed more.
    pub fn advanced_at(&self) -> Instant {
        self.furthest.lock().1
    }
}

impl IndexingPoll for ShardReplicas {
    async fn ask(&self, through: Serial, tolerated: Backlog) -> PollAnswer {
        let request = &AwaitIndexing {
            shard: self.shard,
            through: AppliedSerial { incarnation: self.incarnation, serial: through },
            tolerated,
        };
        let hosts = self.map.get().replica_nodes(ReplicaGroup::Shard(self.shard)).to_vec();
        let call = |node| timeout(LONG_POLL + MAX_LATENESS, self.network.call(node, request));
        let mut calls = FuturesUnordered::from_iter(hosts.into_iter().map(call));
        let mut serials = Vec::new();
        let mut answer = PollAnswer { indexed: None, searches_wait: false };
        while answer.indexed < Some(through)
            && let Some(reply) = calls.next().await
        {
            if let Ok(Ok(Some(progress))) = reply {
                let counts = progress.stream.incarnation == self.incarnation
                    && progress.backlog <= tolerated;
                serials.push(if counts { progress.stream.serial } else { Serial(0) });
                answer.searches_wait |= progress.searches_wait;
            }
            answer.indexed = reached_by_half(&mut serials, calls.len());
        }
        let mut furthest = self.furthest.lock();
        if let Some(indexed) = answer.indexed.filter(|&indexed| indexed > furthest.0) {
            *furthest = (indexed, Instant::now());
        }
        answer
    }
}

/// The serial that half of the replicas are known to have reached, while some have yet to answer.
fn reached_by_half(serials: &mut [Serial], unanswered: usize) -> Option<Serial> {
    serials.sort_unstable();
    let half = (serials.len() + unanswered).div_ceil(2);
    serials.iter().copied().nth_back(half.checked_sub(1)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_or_dead_replica_holds_nobody_back_and_one_fast_one_is_not_enough() {
        let reached = |serials: &[u64], unanswered| {
            let mut serials = Vec::from_iter(serials.iter().copied().map(Serial));
            reached_by_half(&mut serials, unanswered).map(|serial| serial.0)
        };
        assert_eq!(reached(&[9], 2), None);
        assert_eq!(reached(&[9, 8], 1), Some(8));
        assert_eq!(reached(&[9, 1, 2], 0), Some(2));
        assert_eq!(reached(&[9], 1), Some(9));
        assert_eq!(reached(&[1, 9], 0), Some(9));
        assert_eq!(reached(&[], 0), None);
    }
}
