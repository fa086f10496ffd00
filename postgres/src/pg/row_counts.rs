//! How many of a table's rows this transaction has changed, by PostgreSQL's own statistics.
//!
//! The heap counts a row as it stores it, before any other code can run.

use pgrx::pg_sys;

use super::{Lock, Table, TableId};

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
    /// Rows that were changed while `track_counts` was off are left out.
    pub fn of(table: TableId) -> RowCounts {
        let mut counts = RowCounts::default();
        // SAFETY: the entry is this process's own, and has a list of the open subtransactions that
        // have written the table, the innermost first.
        unsafe {
            let entry = pg_sys::find_tabstat_entry(table.oid()).as_ref();
            let mut next = entry.and_then(|entry| entry.trans.as_ref());
            while let Some(level) = next {
                counts.added += level.tuples_inserted - level.tuples_deleted;
                counts.updated += level.tuples_updated;
                next = level.upper.as_ref().filter(|_| !level.truncdropped);
            }
        }
        counts
    }

    /// Whether the changes that are made to the table just now are counted.
    pub fn are_kept_for(table: &Table) -> bool {
        table.relation().pgstat_enabled
    }

    /// Has the table's changes counted, by turning `track_counts` on for this transaction if need be.
    pub fn keep_for(table: &Table) {
        if RowCounts::are_kept_for(table) {
            return;
        }
        // SAFETY: this is `SET LOCAL`, in a transaction. Both strings are copied.
        unsafe {
            pg_sys::set_config_option(
                c"track_counts".as_ptr(),
                c"on".as_ptr(),
                pg_sys::GucContext::PGC_SUSET,
                pg_sys::GucSource::PGC_S_SESSION,
                pg_sys::GucAction::GUC_ACTION_LOCAL,
                true,
                0,
                false,
            );
        }
        // PostgreSQL looks at the setting whenever a table is opened.
        drop(Table::open(table.id(), Lock::Held));
    }
}
