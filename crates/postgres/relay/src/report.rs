//! The status of a database that the nodes see as one store.

use snapdex_mvcc::Incarnation;
use snapdex_protocol::status::{GroupReport, OpenSnapshot, StoreReport, TableVersionCounts};
use snapdex_protocol::{MemberId, Membership};

/// A report lists no more snapshots than this, oldest first.
const MAX_REPORTED_SNAPSHOTS: usize = 1000;

/// A report that says only whether the store leads, which it does if it has an `incarnation`.
pub fn lone_store_report(me: MemberId, incarnation: Option<Incarnation>) -> StoreReport {
    let group = GroupReport {
        term: incarnation.map_or(0, Incarnation::number),
        leading: incarnation.is_some(),
        voting: true,
        all_in_sync: true,
        settled: true,
        paired: false,
        holds_promise: false,
        obstacle: None,
        membership: Membership::initial(&[me]),
    };
    StoreReport {
        tables: Vec::new(),
        group,
        present: None,
        snapshots: Vec::new(),
        cleanup: None,
        builds: Default::default(),
        rebuilds: Vec::new(),
        versions: TableVersionCounts { live: 0, pinned: 0, removable: 0 },
        lock_waits: 0,
        awaits_catalogue: false,
        outage: None,
        warnings: Vec::new(),
        replication: Default::default(),
    }
}

/// Those of the `open` snapshots that a report lists.
pub fn oldest_snapshots(open: impl Iterator<Item = OpenSnapshot>) -> Vec<OpenSnapshot> {
    let mut snapshots = Vec::from_iter(open);
    snapshots.sort_by_key(|snapshot| snapshot.position);
    snapshots.truncate(MAX_REPORTED_SNAPSHOTS);
    snapshots
}
