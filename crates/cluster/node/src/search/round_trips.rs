//! Round-trip times to the other nodes, so that a search prefers nearby replicas.
//!
//! They are measured and not configured, because zones of one region may be only a millisecond
//! apart, and then all their replicas should share the work. Load can only add to a round trip, so
//! the minimum of the last few is used.
//!
//! Each reply has the node's load too. That is how a root learns that a node which it avoids has recovered.

use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::RwLock;
use snapdex_protocol::{MemberId, Network};
use tokio::time::{Instant, sleep, timeout};

use super::leaf_messages::GetLoadReport;
use super::node_loads::NodeLoads;

/// Each interval, this many nodes are pinged, in turn. That keeps the cost the same in any cluster.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const NODES_PER_PROBE: usize = 4;
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The first ping may have had to open the connection, so one sample alone is not believed.
const MIN_SAMPLES: usize = 2;
const MAX_SAMPLES: usize = 4;

/// The latest round trips to each node.
#[derive(Default)]
pub struct RoundTripTimes(RwLock<HashMap<MemberId, Vec<Duration>>>);

impl RoundTripTimes {
    /// The time that a message takes to `node` and back. It is zero until that is known.
    pub fn round_trip(&self, node: MemberId) -> Duration {
        let nodes = self.0.read();
        let samples = nodes.get(&node).filter(|samples| samples.len() >= MIN_SAMPLES);
        samples.into_iter().flatten().copied().min().unwrap_or_default()
    }

    /// Keeps measuring the distances to the nodes that `others` lists. It never returns.
    pub async fn measure(
        &self,
        network: &Network,
        loads: &NodeLoads,
        others: impl Fn() -> Vec<MemberId>,
    ) {
        loop {
            let others = others();
            self.0.write().retain(|node, _| others.contains(node));
            for nodes in others.chunks(NODES_PER_PROBE) {
                join_all(nodes.iter().map(|&node| self.probe(network, loads, node))).await;
                sleep(PROBE_INTERVAL).await;
            }
            if others.is_empty() {
                sleep(PROBE_INTERVAL).await;
            }
        }
    }

    async fn probe(&self, network: &Network, loads: &NodeLoads, node: MemberId) {
        let sent = Instant::now();
        if let Ok(Ok(report)) = timeout(PROBE_TIMEOUT, network.call(node, &GetLoadReport)).await {
            loads.record(node, report);
            self.record(node, sent.elapsed());
        }
    }

    fn record(&self, node: MemberId, round_trip: Duration) {
        let mut nodes = self.0.write();
        let samples = nodes.entry(node).or_default();
        if samples.len() == MAX_SAMPLES {
            samples.remove(0);
        }
        samples.push(round_trip);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_far_away_only_if_it_is_always_slow() {
        let round_trips = RoundTripTimes::default();
        let after = |millis| {
            round_trips.record(MemberId(1), Duration::from_millis(millis));
            round_trips.round_trip(MemberId(1)).as_millis()
        };
        assert_eq!([90, 1, 30, 31, 32, 33, 2].map(after), [0, 1, 1, 1, 1, 30, 2]);
    }
}
