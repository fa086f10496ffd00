//! Which snapshots the backends may yet search at.
//!
//! Any backend may search at any snapshot that it has, and all that others can see of those is
//! their least `xmin`. Each backend that has one therefore gets a *floor*, by the better of two
//! bounds, and everything from there on is kept:
//!
//! - Its snapshots include every commit whose id is below its `xmin`.
//! - If it had none at the last survey, they include all that the present did then. So a writer
//!   that stays open, and holds everybody's `xmin` back, does not hold back the horizon.
//!
//! A REPEATABLE READ transaction has only one snapshot. Once it has shown us that, by searching,
//! it is *registered*, and keeps just what it sees.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Instant;

use snapdex_mvcc::{Position, Snapshot};
use snapdex_protocol::status::OpenSnapshot;

use crate::pg::{Backend, Process};
use crate::xid::{PgSnapshot, Xid};

#[derive(Default)]
pub struct Backends {
    /// Those that had snapshots at the last survey, and are not registered.
    unknown: BTreeMap<Backend, Unknown>,
    /// By process, so that a later transaction replaces an earlier.
    registered: BTreeMap<i32, Registered>,
    /// Where the present was settled at the last survey.
    surveyed: Position,
}

struct Unknown {
    xmin: Xid,
    floor: Position,
    since: Instant,
}

struct Registered {
    backend: Backend,
    seen: PgSnapshot,
    placed: Snapshot,
    since: Instant,
}

impl Backends {
    /// Takes in the `processes` as they were after the `present` was taken.
    pub fn survey(
        &mut self,
        processes: &[Process],
        present: Position,
        floor_of: impl Fn(Xid) -> Position,
    ) {
        self.registered
            .retain(|_, it| processes.iter().any(|process| process.backend == it.backend));
        let unknown =
            processes.iter().filter(|it| !self.is_registered(it.backend)).filter_map(|process| {
                let xmin = process.xmin?;
                let known = self.unknown.get(&process.backend);
                let (floor, since) =
                    known.map_or((self.surveyed, Instant::now()), |it| (it.floor, it.since));
                Some((process.backend, Unknown { xmin, floor: floor.max(floor_of(xmin)), since }))
            });
        (self.unknown, self.surveyed) = (unknown.collect(), present);
    }

    /// Notes the one snapshot of a transaction.
    pub fn register(&mut self, backend: Backend, seen: &PgSnapshot, placed: &Snapshot) {
        if !self.is_registered(backend) {
            let since = self.unknown.remove(&backend).map_or_else(Instant::now, |it| it.since);
            let seen = seen.clone();
            let placed = placed.clone();
            self.registered.insert(backend.pid, Registered { backend, seen, placed, since });
        }
    }

    /// A snapshot's place, if anybody has registered it. The history may have forgotten that.
    pub fn place(&self, seen: &PgSnapshot) -> Option<Snapshot> {
        self.registered.values().find(|it| it.seen == *seen).map(|it| it.placed.clone())
    }

    /// No snapshot that is yet to be placed has an earlier `xmin`.
    pub fn xmin(&self) -> Option<Xid> {
        self.unknown.values().map(|it| it.xmin).min()
    }

    /// Everything from here on must be kept,
    pub fn floor(&self) -> Option<Position> {
        self.unknown.values().map(|it| it.floor).min()
    }

    /// and these too.
    pub fn spans(&self) -> impl Iterator<Item = RangeInclusive<Position>> {
        self.registered.values().map(|it| it.placed.span())
    }

    /// As an operator sees them.
    pub fn describe(&self) -> impl Iterator<Item = OpenSnapshot> {
        let unknown = self.unknown.iter().map(|(backend, it)| (backend.pid, it.floor, it.since));
        let registered =
            self.registered.iter().map(|(&pid, it)| (pid, it.placed.settled(), it.since));
        unknown.chain(registered).map(|(pid, position, since)| OpenSnapshot {
            position,
            holder: format!("backend {pid}"),
            age_seconds: since.elapsed().as_secs(),
        })
    }

    fn is_registered(&self, backend: Backend) -> bool {
        self.registered.get(&backend.pid).is_some_and(|it| it.backend == backend)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn survey(backends: &mut Backends, present: u64, transactions: &[(i32, u32)]) -> Option<u64> {
        let process = |&(pid, transaction)| Process {
            backend: Backend { pid, transaction },
            xmin: Some(Xid(5)),
            waits_for_lock: false,
        };
        let processes: Vec<_> = transactions.iter().map(process).collect();
        backends.survey(&processes, Position(present), |_| Position(2));
        backends.floor().map(|floor| floor.0)
    }

    #[test]
    fn a_backend_holds_the_horizon_from_before_its_snapshots_until_it_registers_or_ends() {
        let mut backends = Backends::default();
        assert_eq!(survey(&mut backends, 10, &[(1, 1)]), Some(2));
        assert_eq!(survey(&mut backends, 20, &[(1, 2)]), Some(10));
        assert_eq!(survey(&mut backends, 30, &[(1, 2), (2, 1)]), Some(10));

        let reporter = Backend { pid: 1, transaction: 2 };
        let placed = Snapshot::at(Position(14));
        backends.register(reporter, &PgSnapshot::default(), &placed);
        assert_eq!(survey(&mut backends, 40, &[(1, 2), (2, 1)]), Some(20));
        assert!(backends.spans().eq([placed.span()]));
        assert_eq!(survey(&mut backends, 50, &[(1, 3)]), Some(40));
        assert_eq!(backends.spans().count(), 0);
    }
}
