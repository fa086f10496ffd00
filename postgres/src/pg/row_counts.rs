//! How many of a table's rows this transaction has changed, by PostgreSQL's own statistics.
//!
//! The heap counts a row as it stores it, before any other code can run.

use pgrx::pg_sys;

use super::TableId;

/// Changes to one table since the transaction began or last truncated it, without those that were
/// rolled back.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct RowCounts {
    /// Inserts less deletes. An `ON CONFLICT` that loses a race makes one of each, and fires no
    /// trigger for either.
    pub added: i64,
    pub updated: i64,
}

impl RowCounts {
    /// There are none if `track_counts` is off.
    pub fn of(table: TableId) -> Option<RowCounts> {
        let mut counts = RowCounts::default();
        // SAFETY: the entry is this process's own, and has a list of the open subtransactions that
        // have written the table, the innermost first.
        unsafe {
            if !pg_sys::pgstat_track_counts {
                return None;
            }
            let entry = pg_sys::find_tabstat_entry(table.oid()).as_ref();
            let mut next = entry.and_then(|entry| entry.trans.as_ref());
            while let Some(level) = next {
                counts.added += level.tuples_inserted - level.tuples_deleted;
                counts.updated += level.tuples_updated;
                next = level.upper.as_ref().filter(|_| !level.truncdropped);
            }
        }
        Some(counts)
    }
}
