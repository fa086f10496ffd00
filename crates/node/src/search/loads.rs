//! What a root expects of each node. It only steers: no answer depends on it.
//!
//! With every reply a node says how busy it has been and how long its queue is, and one that keeps a
//! request waiting is recorded for that too. Both fade, so a node that was slow is soon tried again.
//!
//! A request is *late* when it has taken well over the usual time, reckoned as TCP does for its
//! timeouts. Hedges are paid for out of a budget that finished requests refill, so at worst they add a
//! tenth to the work.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_protocol::MemberId;
use tokio::time::Instant;

const WAIT_HALF_LIFE: Duration = Duration::from_millis(100);
/// A load is a mean over about this long.
pub const LOAD_HALF_LIFE: Duration = Duration::from_millis(1400);
/// Until a node has been silent for this long, its load is taken to be as it said.
const LOAD_GRACE: Duration = Duration::from_millis(100);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
const MAX_WAIT: Duration = Duration::from_secs(5);
const MIN_LATENESS: Duration = Duration::from_millis(10);
const MAX_LATENESS: Duration = Duration::from_millis(100);
/// The usual time is over about this many requests.
const MEMORY: u32 = 32;
const REQUESTS_PER_HEDGE: u32 = 10;
/// Enough for all that are in flight to a node at the moment that it stops.
const MAX_SAVED_HEDGES: u32 = 1000;

/// How a node's cores are doing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LoadReport {
    /// How long a request would wait for one.
    pub wait: Duration,
    /// How many searches there have been for each, lately.
    pub load: f32,
}

/// What has been seen lately.
#[derive(Default)]
pub struct NodeLoads(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    nodes: HashMap<MemberId, (LoadReport, Instant)>,
    usual: Duration,
    deviation: Duration,
    /// The requests that must finish before the budget is full again.
    owed_requests: u32,
}

impl NodeLoads {
    /// Records what `node` says of itself.
    pub fn record(&self, node: MemberId, report: LoadReport) {
        self.revise(node, |known| LoadReport { wait: known.wait.max(report.wait), ..report });
    }

    /// Records that `node` keeps requests waiting for this long.
    pub fn record_wait(&self, node: MemberId, wait: Duration) {
        self.revise(node, |known| LoadReport { wait: known.wait.max(wait), ..known });
    }

    fn revise(&self, node: MemberId, revise: impl FnOnce(LoadReport) -> LoadReport) {
        let (now, nodes) = (Instant::now(), &mut self.0.lock().nodes);
        let known = nodes.entry(node).or_insert((LoadReport::default(), now));
        let report = revise(faded(*known, now));
        *known = (LoadReport { wait: report.wait.min(MAX_WAIT), ..report }, now);
    }

    /// What is expected of each node that has been heard of lately.
    pub fn reports(&self) -> HashMap<MemberId, LoadReport> {
        let (now, nodes) = (Instant::now(), &mut self.0.lock().nodes);
        nodes.retain(|_, known| now - known.1 < FORGOTTEN_AFTER);
        nodes.iter().map(|(&node, &known)| (node, faded(known, now))).collect()
    }

    pub fn record_latency(&self, took: Duration) {
        let (took, mut seen) = (took.min(MAX_LATENESS), self.0.lock());
        let blend = |old: Duration, new: Duration| (old * (MEMORY - 1) + new) / MEMORY;
        seen.deviation = blend(seen.deviation, took.abs_diff(seen.usual));
        seen.usual = blend(seen.usual, took);
        seen.owed_requests = seen.owed_requests.saturating_sub(1);
    }

    /// The time after which a request is late.
    pub fn lateness(&self) -> Duration {
        let seen = self.0.lock();
        (seen.usual + 4 * seen.deviation).clamp(MIN_LATENESS, MAX_LATENESS)
    }

    /// Pays for a hedge, if the budget allows.
    pub fn buy_hedge(&self) -> bool {
        let owed = &mut self.0.lock().owed_requests;
        let can_pay = *owed + REQUESTS_PER_HEDGE <= MAX_SAVED_HEDGES * REQUESTS_PER_HEDGE;
        *owed += if can_pay { REQUESTS_PER_HEDGE } else { 0 };
        can_pay
    }
}

fn faded((LoadReport { wait, load }, since): (LoadReport, Instant), now: Instant) -> LoadReport {
    let wait = wait.mul_f32(left_after(now - since, WAIT_HALF_LIFE));
    LoadReport {
        wait,
        load: load * left_after((now - since).saturating_sub(LOAD_GRACE), LOAD_HALF_LIFE),
    }
}

/// How much is left of something that fades.
pub fn left_after(time: Duration, half_life: Duration) -> f32 {
    (-time.div_duration_f32(half_life)).exp2()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn once_the_savings_are_spent_a_tenth_of_shares_are_hedged() {
        let loads = NodeLoads::default();
        assert_eq!((0..5000).filter(|_| loads.buy_hedge()).count(), 1000);
        let finish_and_hedge = |_: &u32| {
            loads.record_latency(Duration::ZERO);
            loads.buy_hedge()
        };
        assert_eq!((0..5000).filter(finish_and_hedge).count(), 500);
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
    async fn a_slow_node_is_forgiven() {
        let (loads, node) = (NodeLoads::default(), MemberId(1));
        loads.record(node, LoadReport { wait: Duration::from_millis(400), load: 1.0 });
        tokio::time::sleep(2 * WAIT_HALF_LIFE).await;
        loads.record_wait(node, Duration::from_millis(10));
        let LoadReport { wait, load } = loads.reports()[&node];
        assert!(matches!((wait.as_millis(), load), (99..=100, 0.94..0.96)));
        tokio::time::sleep(FORGOTTEN_AFTER).await;
        assert!(loads.reports().is_empty());
    }
}
