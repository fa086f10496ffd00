//! Which snapshots the backends may yet search at.
//!
//! Any backend may search at any snapshot that it holds, and other processes can see only the least
//! `xmin` of those snapshots. So each backend with a snapshot gets a *floor*, and cleanup keeps
//! everything from there on. The floor is the later of two bounds:
//!
//! - Its snapshots include every commit whose id is below its `xmin`.
//! - If it had none at the last poll, they include all that the latest snapshot did then. So a
//!   writer that stays open, and holds everybody's `xmin` back, does not hold back the horizon.
//!
//! A REPEATABLE READ transaction has only one snapshot, and says so once it has taken it. It then gets
//! a *ceiling* too, which is just before the first commit of any transaction that began later. So a
//! report or a dump does not make the replicas remember every commit beside it. Once it has shown us
//! its snapshot, by searching, it is *registered*, and keeps just what it sees.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Instant;

use snapdex_mvcc::{Position, Snapshot};
use snapdex_protocol::status::OpenSnapshot;

use crate::backend::{BackendProcess, BackendTransaction};
use crate::commit_order::CommitOrder;
use crate::xid::{PgSnapshot, Xid};

/// The snapshots of all backends, as of the last poll.
#[derive(Default)]
pub struct BackendSnapshots {
    /// Those that had snapshots at the last poll, and are not registered.
    unregistered: BTreeMap<BackendTransaction, UnregisteredBackend>,
    /// By process, so that a later transaction replaces an earlier.
    registered: BTreeMap<i32, RegisteredSnapshot>,
    /// The settled position of the latest snapshot, at the last poll.
    last_poll_position: Position,
}

struct UnregisteredBackend {
    xmin: Xid,
    floor: Position,
    id_after_only_snapshot: Option<Xid>,
    ceiling: Option<Position>,
    since: Instant,
}

struct RegisteredSnapshot {
    backend: BackendTransaction,
    pg_snapshot: PgSnapshot,
    feed_snapshot: Snapshot,
    since: Instant,
}

impl BackendSnapshots {
    /// Updates the floors from `processes`, which must have been read after the `latest` snapshot
    /// was taken.
    pub fn record_poll(
        &mut self,
        processes: &[BackendProcess],
        latest: Position,
        order: &CommitOrder,
    ) {
        self.registered
            .retain(|_, it| processes.iter().any(|process| process.backend == it.backend));
        let unregistered =
            processes.iter().filter(|it| !self.is_registered(it.backend)).filter_map(|process| {
                let xmin = process.xmin?;
                let known = self.unregistered.get(&process.backend);
                let (floor, since) = known
                    .map_or((self.last_poll_position, Instant::now()), |it| (it.floor, it.since));
                let floor = floor.max(order.before_any_from(xmin));
                let id_after_only_snapshot = known
                    .and_then(|it| it.id_after_only_snapshot)
                    .or(process.id_after_only_snapshot);
                let ceiling = (known.and_then(|it| it.ceiling))
                    .or_else(|| order.before_first_from(id_after_only_snapshot?));
                let backend =
                    UnregisteredBackend { xmin, floor, id_after_only_snapshot, ceiling, since };
                Some((process.backend, backend))
            });
        (self.unregistered, self.last_poll_position) = (unregistered.collect(), latest);
    }

    /// Records the one snapshot of a transaction.
    pub fn register(
        &mut self,
        backend: BackendTransaction,
        pg_snapshot: &PgSnapshot,
        feed_snapshot: &Snapshot,
    ) {
        if !self.is_registered(backend) {
            let since = self.unregistered.remove(&backend).map_or_else(Instant::now, |it| it.since);
            let pg_snapshot = pg_snapshot.clone();
            let feed_snapshot = feed_snapshot.clone();
            self.registered.insert(
                backend.pid,
                RegisteredSnapshot { backend, pg_snapshot, feed_snapshot, since },
            );
        }
    }

    /// What each registered transaction was registered with.
    pub fn registrations(
        &self,
    ) -> impl Iterator<Item = (BackendTransaction, &PgSnapshot, &Snapshot)> {
        self.registered.values().map(|it| (it.backend, &it.pg_snapshot, &it.feed_snapshot))
    }

    /// The feed snapshot for a registered snapshot. The commit order may no longer be able to
    /// compute it.
    pub fn to_feed_snapshot(&self, pg_snapshot: &PgSnapshot) -> Option<Snapshot> {
        self.registered
            .values()
            .find(|it| it.pg_snapshot == *pg_snapshot)
            .map(|it| it.feed_snapshot.clone())
    }

    /// No snapshot that is yet to be mapped to the feed has an earlier `xmin`.
    pub fn xmin(&self) -> Option<Xid> {
        self.unregistered.values().map(|it| it.xmin).min()
    }

    /// Cleanup must keep everything from this position on.
    pub fn floor(&self) -> Option<Position> {
        self.unregistered.values().filter(|it| it.ceiling.is_none()).map(|it| it.floor).min()
    }

    /// The spans of the transactions that have only one snapshot, which cleanup must keep too.
    pub fn spans(&self) -> impl Iterator<Item = RangeInclusive<Position>> {
        let bounded = self.unregistered.values().filter_map(|it| Some(it.floor..=it.ceiling?));
        self.registered.values().map(|it| it.feed_snapshot.span()).chain(bounded)
    }

    /// The backends' snapshots, for status reports.
    pub fn describe(&self) -> impl Iterator<Item = OpenSnapshot> {
        let unregistered =
            self.unregistered.iter().map(|(backend, it)| (backend.pid, it.floor, it.since));
        let registered =
            self.registered.iter().map(|(&pid, it)| (pid, it.feed_snapshot.settled(), it.since));
        unregistered.chain(registered).map(|(pid, position, since)| OpenSnapshot {
            position,
            holder: format!("backend {pid}"),
            age_seconds: since.elapsed().as_secs(),
        })
    }

    fn is_registered(&self, backend: BackendTransaction) -> bool {
        self.registered.get(&backend.pid).is_some_and(|it| it.backend == backend)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Commits, each with its position and its id.
    fn order_of(commits: &[(u64, u64)]) -> CommitOrder {
        let mut order = CommitOrder::new(Default::default(), Xid(0), BTreeMap::new(), |_| true);
        commits.iter().for_each(|&(position, xid)| order.push(Position(position), Xid(xid)));
        order
    }

    #[test]
    fn an_only_snapshot_keeps_nothing_from_the_first_commit_that_began_after_it() {
        let mut backends = BackendSnapshots::default();
        let commits = [(1, 4), (2, 6), (3, 5), (4, 8), (5, 7), (6, 9)];
        for (read, next_id) in [(2, 8), (3, 9), (4, 10), (6, 10)] {
            let report = BackendProcess {
                backend: BackendTransaction { pid: 1, transaction: 1 },
                xmin: Some(Xid(5)),
                id_after_only_snapshot: Some(Xid(next_id)),
                waits_for_lock: false,
            };
            backends.record_poll(&[report], Position(read as u64), &order_of(&commits[..read]));
            let has_ceiling = read >= 4;
            assert_eq!(backends.floor(), (!has_ceiling).then_some(Position(1)));
            assert!(backends.spans().eq(has_ceiling.then_some(Position(1)..=Position(3))));
        }
    }

    fn record_poll(
        backends: &mut BackendSnapshots,
        latest: u64,
        transactions: &[(i32, u32)],
    ) -> Option<u64> {
        let process = |&(pid, transaction)| BackendProcess {
            backend: BackendTransaction { pid, transaction },
            xmin: Some(Xid(5)),
            id_after_only_snapshot: None,
            waits_for_lock: false,
        };
        let processes: Vec<_> = transactions.iter().map(process).collect();
        backends.record_poll(&processes, Position(latest), &order_of(&[(2, 4)]));
        backends.floor().map(|floor| floor.0)
    }

    #[test]
    fn a_backend_holds_the_horizon_from_before_its_snapshots_until_it_registers_or_ends() {
        let mut backends = BackendSnapshots::default();
        assert_eq!(record_poll(&mut backends, 10, &[(1, 1)]), Some(2));
        assert_eq!(record_poll(&mut backends, 20, &[(1, 2)]), Some(10));
        assert_eq!(record_poll(&mut backends, 30, &[(1, 2), (2, 1)]), Some(10));

        let reporter = BackendTransaction { pid: 1, transaction: 2 };
        let feed_snapshot = Snapshot::at(Position(14));
        backends.register(reporter, &PgSnapshot::default(), &feed_snapshot);
        assert_eq!(record_poll(&mut backends, 40, &[(1, 2), (2, 1)]), Some(20));
        assert!(backends.spans().eq([feed_snapshot.span()]));
        assert_eq!(record_poll(&mut backends, 50, &[(1, 3)]), Some(40));
        assert_eq!(backends.spans().count(), 0);
    }
}
