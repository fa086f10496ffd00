//! The lease that keeps cleanup from removing versions that this node's fresh searches need.
//!
//! A search takes a [`LeaseGuard`] before it asks for a snapshot, at a position that the database
//! is known to have reached. So it never has a snapshot without a guard. The oldest guard's
//! position is sent to the database twice per second, however many searches there are.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use snapdex_mvcc::{Position, Snapshot};
use snapdex_protocol::MemberId;
use snapdex_protocol::status::CleanupStatus;
use snapdex_protocol::to_database::HorizonLease;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::database::DatabaseClient;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// Tracks the fresh searches in progress, for the node's lease on the horizon.
#[derive(Default)]
pub struct SearchHorizonLease(Mutex<LeaseState>);

#[derive(Default)]
struct LeaseState {
    /// No fresh snapshot that is requested from now on is before this position.
    floor: Position,
    last_number: u64,
    /// The open guards by number, which is also the order of their start times.
    open: BTreeMap<u64, (Position, Instant)>,
}

/// Keeps one search covered by the lease, until it is dropped.
pub struct LeaseGuard<'a> {
    search_lease: &'a SearchHorizonLease,
    number: u64,
}

impl SearchHorizonLease {
    /// Covers any fresh snapshot that is asked for after this call.
    pub fn hold(&self) -> LeaseGuard<'_> {
        let mut holds = self.0.lock();
        holds.last_number += 1;
        let number = holds.last_number;
        let floor = holds.floor;
        holds.open.insert(number, (floor, Instant::now()));
        LeaseGuard { search_lease: self, number }
    }

    /// Renews the lease for ever, and passes on what the database says of cleanup in return.
    pub async fn renew(
        &self,
        node: MemberId,
        database: &DatabaseClient,
        cleanup: &watch::Sender<CleanupStatus>,
    ) {
        loop {
            if let Ok(terms) = database.renew(self.lease(node)).await {
                self.set_floor(terms.present);
                cleanup.send_replace(terms.cleanup);
            }
            sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// The floor moves back if the database has been restored.
    fn set_floor(&self, present: Position) {
        self.0.lock().floor = present;
    }

    fn lease(&self, node: MemberId) -> HorizonLease {
        let holds = self.0.lock();
        let oldest = holds.open.values().map(|&(position, _)| position).fold(holds.floor, Ord::min);
        let searching_for = holds.open.values().next().map(|(_, began)| began.elapsed());
        HorizonLease { node, oldest, searching_for }
    }
}

impl LeaseGuard<'_> {
    /// Covers only the snapshot that the search has got. Each commit after the lease's position must
    /// have its documents assembled separately in a view, and the search would wait for all of them.
    pub fn narrow_to(&self, snapshot: &Snapshot) {
        if let Some((position, _)) = self.search_lease.0.lock().open.get_mut(&self.number) {
            *position = snapshot.settled().max(*position);
        }
    }
}

impl Drop for LeaseGuard<'_> {
    fn drop(&mut self) {
        self.search_lease.0.lock().open.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lease_reaches_back_to_the_oldest_search_and_no_further() {
        let search_lease = SearchHorizonLease::default();
        let oldest = || search_lease.lease(MemberId(1)).oldest.0;
        search_lease.set_floor(Position(3));
        let first = search_lease.hold();
        search_lease.set_floor(Position(5));
        let second = search_lease.hold();
        search_lease.set_floor(Position(8));
        assert_eq!(oldest(), 3);
        drop(first);
        assert_eq!(oldest(), 5);
        second.narrow_to(&Snapshot::at(Position(7)));
        assert_eq!(oldest(), 7);
        drop(second);
        assert_eq!(oldest(), 8);
        let _before_a_restore = search_lease.hold();
        search_lease.set_floor(Position(2));
        assert_eq!(oldest(), 2);
    }
}
