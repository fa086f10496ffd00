//! Leases, by which nodes hold back the horizon for searches that name no snapshot.
//!
//! This is like PostgreSQL's `hot_standby_feedback`. A fresh snapshot is not registered in the
//! database, because that would cost a second message per search. Instead each node periodically
//! reports the oldest position that its searches may use, and the horizon stays behind it. A node
//! that stops reporting is ignored once its lease expires.
//!
//! Leases only avoid wasted work. If a lease expires during a search, replicas reject the snapshot
//! and the search restarts, so no answer depends on these clocks.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use snapdex_mvcc::Position;
use snapdex_protocol::status::OpenSnapshot;
use snapdex_protocol::to_database::{HorizonLease, LEASE};
use snapdex_protocol::{Member, MemberId, Network};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One incarnation's record of the leases, and of when each was renewed.
pub struct HorizonLeases(Mutex<HashMap<MemberId, (HorizonLease, Instant)>>);

impl HorizonLeases {
    /// Assumes that every node still has a lease from the previous incarnation, which left the
    /// horizon at `horizon`. Each holds the horizon there until its node renews it or it expires.
    pub fn inherit(nodes: &[Member], horizon: Position, now: Instant) -> HorizonLeases {
        let inherited =
            |node| (node, (HorizonLease { node, oldest: horizon, searching_for: None }, now));
        HorizonLeases(Mutex::new(nodes.iter().map(|node| inherited(node.id())).collect()))
    }

    /// Replaces a node's lease. Expired leases are removed, since their nodes may have left.
    pub fn renew(&self, lease: HorizonLease, now: Instant) {
        let mut leases = self.0.lock();
        leases.retain(|_, (_, renewed)| now.duration_since(*renewed) < LEASE);
        leases.insert(lease.node, (lease, now));
    }

    /// Waits until no lease holds anything before `position`, but for at most the length of a
    /// lease.
    pub async fn reach(&self, position: Position) {
        let deadline = Instant::now() + LEASE;
        let is_held = |now| self.oldest(now).is_some_and(|lease| lease.oldest < position);
        while Instant::now() < deadline && is_held(Instant::now()) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// The oldest fresh search that is known to be running, as an operator sees it.
    pub fn oldest_search(&self, network: &Network) -> Option<OpenSnapshot> {
        let HorizonLease { node, oldest, searching_for } = self.oldest(Instant::now())?;
        let holder = format!("a fresh search on {}", network.name_of(node));
        Some(OpenSnapshot { position: oldest, holder, age_seconds: searching_for?.as_secs() })
    }

    /// The unexpired lease with the oldest position.
    pub fn oldest(&self, now: Instant) -> Option<HorizonLease> {
        let leases = self.0.lock();
        let aged = leases.values().map(|(lease, renewed)| (lease, now.duration_since(*renewed)));
        let (lease, age) = aged.filter(|(_, age)| *age < LEASE).min_by_key(|(l, _)| l.oldest)?;
        let searching_for = lease.searching_for.map(|then| Duration::saturating_add(then, age));
        Some(HorizonLease { searching_for, ..*lease })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_waits_for_each_node_until_it_speaks_or_its_lease_runs_out() {
        let member = |name: &str| Member { name: name.into(), address: String::new() };
        let nodes = vec![member("prompt"), member("silent")];
        let node = nodes[0].id();
        let start = Instant::now();
        let leases = HorizonLeases::inherit(&nodes, Position(5), start);
        let oldest = |after| leases.oldest(start + after).map(|lease| lease.oldest.0);

        leases.renew(
            HorizonLease { node, oldest: Position(9), searching_for: None },
            start + LEASE / 2,
        );
        assert_eq!(oldest(LEASE / 2), Some(5));
        assert_eq!(oldest(LEASE), Some(9));
        assert_eq!(oldest(LEASE * 2), None);

        let joined = HorizonLease {
            node: MemberId::of("joined"),
            oldest: Position(11),
            searching_for: None,
        };
        leases.renew(joined, start + LEASE * 2);
        assert_eq!(oldest(LEASE * 2), Some(11));
    }
}
