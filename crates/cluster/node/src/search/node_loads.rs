//! The load that a root expects on each node, for adaptive replica selection. No answer depends on
//! it.
//!
//! With every reply, a node reports how busy it has been and how long its queue is. But a node
//! whose host starves it, or whose links are congested, can look idle in that report. So the root
//! also measures each request's *overhead*: its time in transit and waiting for replicas. A node that
//! blocks a request for anything but a core gets a penalty too. All of these decay exponentially,
//! so a node that was slow is soon tried again.
//!
//! A request is *late* when it has taken much longer than usual, computed like TCP's retransmission
//! timeout (RFC 6298). Hedges are paid for from budgets that finished requests refill, like gRPC's
//! retries.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_protocol::MemberId;
use tokio::time::Instant;

const WAIT_HALF_LIFE: Duration = Duration::from_millis(100);
/// Hosts starve a node for seconds at a time, and each search that tries it too soon is slow.
const OVERHEAD_HALF_LIFE: Duration = Duration::from_secs(1);
/// A node's overhead is a moving average over about this many requests.
const OVERHEAD_MEMORY: u32 = 8;
/// A longer round trip is taken for a queue that the pings have been in too.
const MAX_DISTANCE: Duration = Duration::from_millis(100);
/// A load is a mean over about this long.
pub const LOAD_HALF_LIFE: Duration = Duration::from_millis(1400);
/// A node's reported load starts to decay once it has been silent for this long.
const LOAD_GRACE: Duration = Duration::from_millis(100);
/// A node has cores to spare while its load is below this.
pub const SPARE_BELOW_LOAD: f32 = 0.7;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
const MAX_DELAY: Duration = Duration::from_secs(5);
pub const MIN_LATENESS: Duration = Duration::from_millis(10);
const MAX_LATENESS: Duration = Duration::from_millis(100);
/// The usual latency is a moving average over about this many requests.
const MEMORY: u32 = 32;

/// The load on a node's cores.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LoadReport {
    /// How long a request would wait for a core.
    pub wait: Duration,
    /// The recent mean number of searches per core.
    pub load: f32,
    /// How much of its machine's time the host steals.
    pub stolen_percent: u32,
    /// Whether that is far more than the other nodes lose.
    pub is_starved: bool,
}

/// What is expected of one node.
#[derive(Clone, Copy, Default)]
pub struct NodeStatus {
    pub report: LoadReport,
    /// The recent time for which it blocked requests before they joined its queue.
    pub delay: Duration,
    /// The mean time that its recent requests took, apart from queueing and executing.
    pub overhead: Duration,
    /// The mean time for which they were in transit, which includes the queues of sockets.
    pub transit: Duration,
}

/// Why an attempt is worth hedging.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HedgeReason {
    /// Its node is silent, or is waiting for a replica to catch up. A hedge repeats no work.
    Blocked,
    /// It is queued or running, but far behind the other leaves. A hedge doubles its work.
    Slow,
    /// The same, but other replicas have cores to spare for that work.
    SlowBesideIdleCores,
}

/// The recent load and latency of the nodes, and the budgets for hedges.
#[derive(Default)]
pub struct NodeLoads(Mutex<LoadHistory>);

#[derive(Default)]
struct LoadHistory {
    nodes: HashMap<MemberId, (NodeStatus, Instant)>,
    usual: Duration,
    deviation: Duration,
    /// For each kind of [`HedgeReason`], the requests that must finish before its budget is full again.
    owed_requests: [u32; 3],
}

impl NodeStatus {
    /// How long requests queue for the node. If the threads that read its sockets cannot keep up,
    /// that is before they reach the queue that it reports.
    pub fn queueing_delay(&self, round_trip: Duration) -> Duration {
        self.report.wait + self.transit.saturating_sub(round_trip.min(MAX_DISTANCE))
    }
}

impl HedgeReason {
    /// How many requests must finish to pay for one hedge.
    fn requests_per_hedge(self) -> u32 {
        match self {
            HedgeReason::Blocked => 10,
            HedgeReason::Slow => 100,
            HedgeReason::SlowBesideIdleCores => 25,
        }
    }

    /// How many hedges can be saved up.
    fn max_burst(self) -> u32 {
        match self {
            // This is enough for all that are in flight to a node at the moment that it stops.
            HedgeReason::Blocked => 1000,
            HedgeReason::Slow => 10,
            HedgeReason::SlowBesideIdleCores => 50,
        }
    }
}

impl NodeLoads {
    /// Records what `node` says of itself.
    pub fn record(&self, node: MemberId, report: LoadReport) {
        self.revise(node, |status| status.report = report);
    }

    /// Records that `node` keeps requests out of its queue for this long.
    pub fn record_delay(&self, node: MemberId, delay: Duration) {
        self.revise(node, |status| status.delay = status.delay.max(delay.min(MAX_DELAY)));
    }

    /// Records the overhead of one request to `node`, and the part of it in `transit` if that is known.
    pub fn record_overhead(&self, node: MemberId, overhead: Duration, transit: Option<Duration>) {
        let blend = |old: Duration, new| (old * (OVERHEAD_MEMORY - 1) + new) / OVERHEAD_MEMORY;
        self.revise(node, |status| {
            status.overhead = blend(status.overhead, overhead.min(MAX_LATENESS));
            status.transit =
                blend(status.transit, transit.unwrap_or(status.transit).min(MAX_DELAY));
        });
    }

    fn revise(&self, node: MemberId, revise: impl FnOnce(&mut NodeStatus)) {
        let now = Instant::now();
        let mut seen = self.0.lock();
        let known = seen.nodes.entry(node).or_insert((NodeStatus::default(), now));
        *known = (faded(*known, now), now);
        revise(&mut known.0);
    }

    /// What is expected of each node that has been heard of lately.
    pub fn statuses(&self) -> HashMap<MemberId, NodeStatus> {
        let now = Instant::now();
        let mut seen = self.0.lock();
        seen.nodes.retain(|_, known| now - known.1 < FORGOTTEN_AFTER);
        seen.nodes.iter().map(|(&node, &known)| (node, faded(known, now))).collect()
    }

    pub fn record_latency(&self, took: Duration) {
        let took = took.min(MAX_LATENESS);
        let mut seen = self.0.lock();
        let blend = |old: Duration, new: Duration| (old * (MEMORY - 1) + new) / MEMORY;
        seen.deviation = blend(seen.deviation, took.abs_diff(seen.usual));
        seen.usual = blend(seen.usual, took);
        seen.owed_requests = seen.owed_requests.map(|owed| owed.saturating_sub(1));
    }

    /// The time after which a request is late.
    pub fn lateness(&self) -> Duration {
        let seen = self.0.lock();
        (seen.usual + 4 * seen.deviation).clamp(MIN_LATENESS, MAX_LATENESS)
    }

    /// Takes one hedge from the budget. Returns false if the budget is empty.
    pub fn buy_hedge(&self, stall: HedgeReason) -> bool {
        let price = stall.requests_per_hedge();
        let owed = &mut self.0.lock().owed_requests[stall as usize];
        let can_pay = *owed + price <= stall.max_burst() * price;
        *owed += if can_pay { price } else { 0 };
        can_pay
    }
}

fn faded((status, since): (NodeStatus, Instant), now: Instant) -> NodeStatus {
    let age = now.saturating_duration_since(since);
    let of_waits = left_after(age, WAIT_HALF_LIFE);
    let of_overhead = left_after(age, OVERHEAD_HALF_LIFE);
    let of_load = left_after(age.saturating_sub(LOAD_GRACE), LOAD_HALF_LIFE);
    let LoadReport { wait, load, .. } = status.report;
    NodeStatus {
        report: LoadReport { wait: wait.mul_f32(of_waits), load: load * of_load, ..status.report },
        delay: status.delay.mul_f32(of_waits),
        overhead: status.overhead.mul_f32(of_overhead),
        transit: status.transit.mul_f32(of_overhead),
    }
}

/// The fraction that is left after `time` of exponential decay.
pub fn left_after(time: Duration, half_life: Duration) -> f32 {
    (-time.div_duration_f32(half_life)).exp2()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn once_the_savings_are_spent_only_a_small_part_of_requests_are_hedged() {
        let loads = NodeLoads::default();
        for (stall, saved, earned) in
            [(HedgeReason::Slow, 10, 50), (HedgeReason::Blocked, 1000, 500)]
        {
            assert_eq!((0..5000).filter(|_| loads.buy_hedge(stall)).count(), saved);
            let finish_and_hedge = |_: &u32| {
                loads.record_latency(Duration::ZERO);
                loads.buy_hedge(stall)
            };
            assert_eq!((0..5000).filter(finish_and_hedge).count(), earned);
        }
    }

    #[test]
    fn lateness_follows_the_usual_time() {
        let loads = NodeLoads::default();
        let lateness_after = |millis| {
            (0..1000).for_each(|_| loads.record_latency(Duration::from_millis(millis)));
            loads.lateness().as_millis()
        };
        assert!(matches!([1, 40, 5000].map(lateness_after), [10, 39..=41, 99..=100]));
    }

    #[tokio::test(start_paused = true)]
    async fn the_overhead_is_little_moved_by_one_request_and_outlasts_a_queue() {
        let loads = NodeLoads::default();
        let node = MemberId(1);
        let after = |requests| {
            (0..requests)
                .for_each(|_| loads.record_overhead(node, Duration::from_millis(24), None));
            loads.statuses()[&node].overhead.as_millis()
        };
        assert_eq!([1, 50].map(after), [3, 23]);
        tokio::time::sleep(10 * WAIT_HALF_LIFE).await;
        assert_eq!(after(0), 11);
    }

    #[tokio::test(start_paused = true)]
    async fn time_in_transit_is_a_queue_unless_it_is_distance_or_a_replica_catching_up() {
        let queueing_millis = |transit, round_trip| {
            let loads = NodeLoads::default();
            let node = MemberId(1);
            let transit = Some(Duration::from_millis(transit));
            (0..100).for_each(|_| loads.record_overhead(node, Duration::from_secs(1), transit));
            loads.statuses()[&node].queueing_delay(Duration::from_millis(round_trip)).as_millis()
        };
        assert_eq!([queueing_millis(2, 2), queueing_millis(80, 80)], [0, 0]);
        assert_eq!([queueing_millis(900, 2), queueing_millis(900, 900)], [897, 799]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_node_is_forgiven() {
        let loads = NodeLoads::default();
        let node = MemberId(1);
        loads.record(
            node,
            LoadReport { wait: Duration::from_millis(400), load: 1.0, ..Default::default() },
        );
        loads.record_delay(node, Duration::from_millis(800));
        tokio::time::sleep(2 * WAIT_HALF_LIFE).await;
        loads.record_delay(node, Duration::from_millis(10));
        let NodeStatus { report: LoadReport { wait, load, .. }, delay, .. } =
            loads.statuses()[&node];
        assert!(matches!((wait.as_millis(), load), (99..=100, 0.94..0.96)));
        assert!(matches!(delay.as_millis(), 199..=200));
        tokio::time::sleep(FORGOTTEN_AFTER).await;
        assert!(loads.statuses().is_empty());
    }
}
