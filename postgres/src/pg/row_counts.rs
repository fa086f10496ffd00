//! How many of a table's rows this transaction has changed, by PostgreSQL's own statistics.
//!
//! The heap counts a row as it stores it, before any other code can run.

use std::cell::Cell;
use std::ffi::{CStr, c_int};

use pgrx::pg_sys;

use super::{LockMode, Table, TableId, version};

/// PostgreSQL's `PgStat_SubXactStatus`, for which pgrx has no binding.
#[repr(C)]
struct TransactionStatistics {
    nest_level: c_int,
    outer: *mut TransactionStatistics,
    pending_drops: pg_sys::dlist_head,
    pending_drops_count: c_int,
    first_table: *mut pg_sys::PgStat_TableXactStatus,
}

unsafe extern "C-unwind" {
    fn pgstat_get_xact_stack_level(nest_level: c_int) -> *mut TransactionStatistics;
}

thread_local! {
    /// Whether [`ChangedRowCounts::keep_always`] has been called.
    static IS_FORCED: Cell<bool> = const { Cell::new(false) };
}

/// Changes to one table since the transaction began or last truncated it, without those that were
/// rolled back.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ChangedRowCounts {
    pub inserted: i64,
    pub deleted: i64,
    pub updated: i64,
}

impl ChangedRowCounts {
    /// Rows are left out if they were changed with `track_counts` off, before this process first
    /// wrote an indexed table.
    pub fn of(table: TableId) -> ChangedRowCounts {
        let mut counts = ChangedRowCounts::default();
        // SAFETY: the entry is this process's own, and has a list of the open subtransactions that
        // have written the table, the innermost first.
        unsafe {
            let entry = version::table_statistics(table.oid()).as_ref();
            let mut next = entry.and_then(|entry| entry.trans.as_ref());
            while let Some(level) = next {
                counts.inserted += level.tuples_inserted;
                counts.deleted += level.tuples_deleted;
                counts.updated += level.tuples_updated;
                next = level.upper.as_ref().filter(|_| !level.truncdropped);
            }
        }
        counts
    }

    /// Whether any change to the table is counted. A lock would not tell: a cursor that fails in a
    /// subtransaction releases the locks of its earlier fetches too, though their changes stay.
    pub fn has_any(table: TableId) -> bool {
        ChangedRowCounts::of(table) != ChangedRowCounts::default()
    }

    /// The tables whose rows this transaction has changed, apart from system catalogues.
    pub fn written_tables() -> Vec<TableId> {
        let mut tables = Vec::new();
        // SAFETY: the list is this process's own, and lasts until the transaction has ended.
        unsafe {
            if pg_sys::GetTopTransactionIdIfAny() == pg_sys::InvalidTransactionId {
                return tables;
            }
            let depth = pg_sys::GetCurrentTransactionNestLevel();
            let mut level =
                pg_sys::ffi::pg_guard_ffi_boundary(|| pgstat_get_xact_stack_level(depth));
            while let Some(statistics) = level.as_ref() {
                let mut next = statistics.first_table;
                while let Some(entry) = next.as_ref() {
                    tables.push(TableId(version::counted_table(&*entry.parent).to_u32()));
                    next = entry.next;
                }
                level = statistics.outer;
            }
        }
        tables.retain(|table| table.0 >= pg_sys::FirstNormalObjectId);
        tables
    }

    /// Whether they are equal but for pairs of an insert and a delete. An `ON CONFLICT` that loses a
    /// race makes such a pair, and fires no trigger for either.
    pub fn has_same_net_effect(self, other: ChangedRowCounts) -> bool {
        self.inserted - self.deleted == other.inserted - other.deleted
            && self.updated == other.updated
    }

    /// Makes sure that the table's changes are counted from now on.
    pub fn keep_for(table: &Table) {
        ChangedRowCounts::keep_always();
        if !table.relation().pgstat_enabled {
            // PostgreSQL looks at the setting whenever a table is opened.
            drop(Table::open(table.id(), LockMode::Held));
        }
    }

    /// Makes this process count from now on, whatever `track_counts` is set to. The setting is
    /// given a variable of its own, so no `SET`, rollback or reload reaches the one that is obeyed.
    pub fn keep_always() {
        if IS_FORCED.get() {
            return;
        }
        // SAFETY: the settings are this process's own, and this one is a boolean.
        unsafe {
            let all = version::settings();
            let setting = all.iter().find(|&&it| CStr::from_ptr((*it).name) == c"track_counts");
            let setting = setting.expect("PostgreSQL has it").cast::<pg_sys::config_bool>();
            (*setting).variable = Box::leak(Box::new(pg_sys::pgstat_track_counts));
            pg_sys::pgstat_track_counts = true;
        }
        IS_FORCED.set(true);
    }
}
