//! Computing the horizon: the snapshots that searches may still use.
//!
//! Statements, transactions, tokens, pins and index builds all hold a snapshot in the database's
//! registry. The position of the last commit is read first, and then the registry. Any snapshot
//! that is opened later is at or after that position, or is a copy of a listed one. So a horizon
//! stays valid, however long it takes to reach the log and the replicas.
//!
//! A horizon uses up a position itself. So it never passes the last commit that changed an index.
//! Otherwise an idle cluster would log new horizons for ever.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use snapdex_link::HorizonLeases;
use snapdex_mvcc::{Horizon, Position, Snapshot};
use snapdex_protocol::Network;
use snapdex_protocol::status::{CleanupStatus, OpenSnapshot};
use snapdex_protocol::to_database::{HorizonLease, LeaseReply};
use snapdex_rows::{self as rows, RetainedSnapshotPositions};
use tokio::time::sleep;

use super::proposal_queue::{LeadershipLost, ProposalQueue};
use crate::replica::{CleanupState, LogOperation, ReplicatedState};

const INTERVAL: Duration = Duration::from_secs(1);
/// Of the snapshots at the lowest position, the one that is reported is the oldest of this many.
const HOLDERS_COMPARED: usize = 100;

/// What holds the horizon back, as far as only the leader knows it.
pub struct HorizonHolders {
    network: Network,
    leases: HorizonLeases,
    /// The oldest snapshot or search that held back the last horizon.
    oldest: Mutex<Option<OpenSnapshot>>,
    /// Held from computing a horizon until it is applied, so that each one builds on the previous
    /// one.
    advancing: tokio::sync::Mutex<()>,
}

/// The leader's operations on the horizon.
pub struct HorizonManager<'a> {
    pub holders: &'a HorizonHolders,
    pub state: &'a ReplicatedState,
    pub queue: &'a ProposalQueue,
}

impl HorizonHolders {
    pub fn inherit(network: &Network, state: &ReplicatedState) -> HorizonHolders {
        let leases = HorizonLeases::inherit(
            &network.nodes(),
            state.cleanup().horizon.position(),
            Instant::now(),
        );

        HorizonHolders {
            network: network.clone(),
            leases,
            oldest: Mutex::default(),
            advancing: Default::default(),
        }
    }
}

impl HorizonManager<'_> {
    /// Logs a horizon whenever there is a new one.
    pub async fn run(&self) -> LeadershipLost {
        loop {
            sleep(INTERVAL).await;
            if self.advance().await.is_err() {
                return LeadershipLost;
            }
        }
    }

    /// Waits for the nodes' leases to reach the last change, and advances the horizon. Returns a
    /// position at which the feed contains that horizon.
    pub async fn settle(&self) -> Result<Position, LeadershipLost> {
        let last_change = self.state.cleanup().last_change;
        self.holders.leases.reach(last_change).await;
        self.advance().await?;
        Ok(self.state.feed.head())
    }

    pub fn renew(&self, lease: HorizonLease) -> LeaseReply {
        self.holders.leases.renew(lease, Instant::now());
        LeaseReply { present: Position(self.state.database().position().0), cleanup: self.status() }
    }

    pub fn status(&self) -> CleanupStatus {
        let CleanupState { horizon, is_off, .. } = self.state.cleanup();
        let held_by = self.holders.oldest.lock().clone();
        let feed_records = self.state.feed.records_after(Position(0)) as u64;
        CleanupStatus { automatic: !is_off, horizon: horizon.position(), held_by, feed_records }
    }

    async fn advance(&self) -> Result<(), LeadershipLost> {
        let _advancing = self.holders.advancing.lock().await;
        let last = self.state.cleanup();
        let lease = self.holders.leases.oldest(Instant::now());
        let horizon =
            next(&last, &self.state.database().retained(), lease.map(|lease| lease.oldest));
        if horizon != *last.horizon {
            self.queue.push(LogOperation::Horizon(horizon.into())).await?;
        }
        *self.holders.oldest.lock() =
            self.oldest_holder().filter(|holder| holder.position < last.last_change);
        Ok(())
    }

    fn oldest_holder(&self) -> Option<OpenSnapshot> {
        let snapshot = self.state.database().oldest_snapshots(HOLDERS_COMPARED).into_iter().next();
        let search = self.holders.leases.oldest_search(&self.holders.network);
        snapshot.map(describe).into_iter().chain(search).min_by_key(|holder| holder.position)
    }
}

/// Describes an open snapshot for operators.
pub fn describe(snapshot: rows::OpenSnapshot) -> OpenSnapshot {
    OpenSnapshot {
        position: Position(snapshot.position.0),
        holder: snapshot.owner.to_string(),
        age_seconds: snapshot.since.elapsed().as_secs(),
    }
}

/// Computes the horizon that follows `last`. It never retains a snapshot that `last` gave up,
/// although two things may ask for that: an expired lease that is renewed late, and a checkpoint
/// that began while this store was a follower, which the old leader did not know about.
fn next(
    last: &CleanupState,
    retained: &RetainedSnapshotPositions,
    leased: Option<Position>,
) -> Horizon {
    let present = Position(retained.present.0).min(last.last_change);
    let position = leased.map_or(present, |leased| leased.min(present));
    let open = retained.open.iter().map(|open| Position(open.0));
    let open = open.filter(|open| last.horizon.keeps(&Snapshot::at(*open)));
    Horizon::new(position.max(last.horizon.position()), open.map(|open| open..=open))
        .limited(&last.horizon)
}

#[cfg(test)]
mod tests {
    use snapdex_rows::{CommitRecord, Database};

    use super::*;

    #[test]
    fn a_horizon_stays_small_however_many_snapshots_are_open() {
        let database = Database::new();
        let open = Vec::from_iter((0..3000).map(|_| {
            (0..2).for_each(|_| _ = database.apply(&CommitRecord::default()));
            database.snapshot("a token")
        }));
        let last = CleanupState { last_change: Position(6000), ..CleanupState::default() };
        let horizon = next(&last, &database.retained(), None);
        assert_eq!(horizon.open().len(), 1024);
        assert!((1..=open.len() as u64).all(|at| horizon.keeps(&Snapshot::at(Position(2 * at)))));
    }

    #[test]
    fn a_horizon_keeps_what_is_held_takes_nothing_back_and_comes_to_rest() {
        let database = Database::new();
        let commit = |count| (0..count).for_each(|_| _ = database.apply(&CommitRecord::default()));
        let mut last = CleanupState { last_change: Position(9), ..CleanupState::default() };
        let mut advance = |leased: Option<u64>| {
            last.horizon = next(&last, &database.retained(), leased.map(Position)).into();
            let keeps = |at: &u64| last.horizon.keeps(&Snapshot::at(Position(*at)));
            (0..=10).filter(keeps).collect::<Vec<_>>()
        };
        commit(2);
        let report = database.snapshot("a report");
        commit(7);
        assert_eq!(advance(Some(7)), [2, 7, 8, 9, 10]);
        let _late = database.snapshot_at(rows::Position(4), "a checkpoint");
        assert_eq!(advance(Some(5)), [2, 7, 8, 9, 10]);
        drop(report);
        commit(3);
        assert_eq!(advance(None), [9, 10]);
    }
}
