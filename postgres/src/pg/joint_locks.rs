//! Locking several tables that other transactions lock in any order.

use std::collections::BTreeSet;

use pgrx::pg_sys;

use super::{LockMode, TableId};

/// After this many attempts the tables are too busy ever to be free together.
const MAX_ATTEMPTS: usize = 8;

/// Locks them all until the transaction ends. As far as it can, it holds none while it waits for another,
/// since that invites a deadlock.
pub fn lock_together(tables: &BTreeSet<TableId>, lock: LockMode) {
    lock_each_together(tables, |_| lock);
}

/// The same, with a mode for each table.
pub fn lock_each_together(tables: &BTreeSet<TableId>, lock: impl Fn(TableId) -> LockMode) {
    // SAFETY: any OID can be locked.
    let wait_for =
        |table: &TableId| unsafe { pg_sys::LockRelationOid(table.oid(), lock(*table) as _) };
    // SAFETY: it is called only for locks that were taken here.
    let release =
        |table: &TableId| unsafe { pg_sys::UnlockRelationOid(table.oid(), lock(*table) as _) };
    let mut awaited = None;
    for _ in 0..MAX_ATTEMPTS {
        let Some(busy) = tables.iter().find(|&&it| !it.try_lock(lock(it))) else { return };
        tables.range(..busy).chain(awaited.replace(busy)).for_each(release);
        wait_for(busy);
    }
    tables.iter().for_each(wait_for);
}
