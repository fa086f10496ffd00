//! Locking several tables that other transactions lock in any order.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pgrx::pg_sys;

use super::{LockMode, TableId};

/// After this many attempts the tables are too busy ever to be free together.
const MAX_ATTEMPTS: usize = 8;
/// Readers can be made to wait for this long.
const BRIEF_WAIT: Duration = Duration::from_millis(500);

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

/// Waits, blocking nobody, until only brief transactions use the tables, or `try_lock` succeeds. Every
/// reader would queue behind a request for an exclusive lock, for as long as the longest one lasts.
pub fn outwait_long_readers(tables: &[TableId], try_lock: impl Fn() -> bool) {
    let mut brief = BRIEF_WAIT;
    while !try_lock() {
        let began = Instant::now();
        tables.iter().for_each(|table| table.wait_for_users());
        if began.elapsed() < brief {
            return;
        }
        // Otherwise long transactions that overlap would keep us waiting for ever.
        brief *= 4;
    }
}
