//! The rows that a transaction has changed although one of its snapshots cannot see them.
//!
//! Under READ COMMITTED, a statement that has waited for a row's lock changes the newest version,
//! which its snapshot does not see. The next statement has a new snapshot, so that usually does not
//! matter. But the actions of a rule share one snapshot, and each sees the changes of those before
//! it. A later action then sees the row twice: the version of its snapshot, and its own.
//!
//! A side record names a key and not a version, so the index would end the older version too. A
//! search at such a snapshot is refused instead.

use std::collections::BTreeMap;

use crate::pg::transaction::{self, Subtransaction};
use crate::pg::{CommandId, Snapshot, TableId};
use crate::xid::Xid;

/// For each table, and each concurrent (sub)transaction that made such a version, the first command
/// that ended one.
#[derive(Default)]
pub struct ConcurrentOverwrites(BTreeMap<(TableId, Xid), (CommandId, Subtransaction)>);

impl ConcurrentOverwrites {
    pub fn record(&mut self, table: TableId, inserter: Xid, cid: CommandId) {
        let (first, _) =
            self.0.entry((table, inserter)).or_insert((cid, transaction::subtransaction()));
        *first = cid.min(*first);
    }

    pub fn roll_back(&mut self, subtransaction: Subtransaction) {
        self.0.retain(|_, (_, within)| *within < subtransaction);
    }

    /// The tables in which `snapshot` sees the end of a version, and not its beginning.
    pub fn seen_by(&self, snapshot: &Snapshot) -> impl Iterator<Item = TableId> {
        self.0
            .iter()
            .filter(|((_, inserter), (cid, _))| {
                *cid < snapshot.cid() && snapshot.excludes(*inserter)
            })
            .map(|((table, _), _)| *table)
    }
}
