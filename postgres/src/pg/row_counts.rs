//! How many of a table's rows this transaction has changed, by PostgreSQL's own statistics.
//!
//! The heap counts a row as it stores it, before any other code can run.

use std::cell::Cell;
use std::ffi::c_int;

use pgrx::pg_sys;

use super::{LockMode, Table, TableId, transaction};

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
    /// Whether [`ChangedRowCounts::keep_by_default`] has been called.
    static IS_DEFAULT: Cell<bool> = const { Cell::new(false) };
}

/// Changes to one table since the transaction began or last truncated it, without those that were
/// rolled back.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ChangedRowCounts {
    /// Inserts less deletes. An `ON CONFLICT` that loses a race makes one of each, and fires no
    /// trigger for either.
    pub added: i64,
    pub updated: i64,
}

impl ChangedRowCounts {
    /// Rows that were changed while `track_counts` was off are left out.
    pub fn of(table: TableId) -> ChangedRowCounts {
        let mut counts = ChangedRowCounts::default();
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

    /// The tables whose rows the committing transaction has changed, apart from system catalogues.
    pub fn written_tables() -> Vec<TableId> {
        assert!(!transaction::is_in_subtransaction(), "each subtransaction has its own list");
        let mut tables = Vec::new();
        // SAFETY: the list is this process's own, and lasts until the transaction has ended.
        unsafe {
            if pg_sys::GetTopTransactionIdIfAny() == pg_sys::InvalidTransactionId {
                return tables;
            }
            let statistics = pg_sys::ffi::pg_guard_ffi_boundary(|| pgstat_get_xact_stack_level(1));
            let mut next = (*statistics).first_table;
            while let Some(entry) = next.as_ref() {
                tables.push(TableId((*entry.parent).t_id.to_u32()));
                next = entry.next;
            }
        }
        tables.retain(|table| table.0 >= pg_sys::FirstNormalObjectId);
        tables
    }

    /// Whether the changes that are made to the table just now are counted.
    pub fn are_kept_for(table: &Table) -> bool {
        table.relation().pgstat_enabled
    }

    /// Makes sure that the table's changes are counted, by turning `track_counts` on if need be.
    pub fn keep_for(table: &Table) {
        ChangedRowCounts::keep_by_default();
        if !ChangedRowCounts::are_kept_for(table) {
            // This is `SET LOCAL`, in case a superuser has turned it off for the session.
            track_counts(pg_sys::GucSource::PGC_S_SESSION, pg_sys::GucAction::GUC_ACTION_LOCAL);
            // PostgreSQL looks at the setting whenever a table is opened.
            drop(Table::open(table.id(), LockMode::Held));
        }
    }

    /// Makes `on` this process's default for `track_counts`. Neither a reload of the configuration
    /// nor `RESET ALL`, which any role may run in the middle of a statement, then turns it off.
    pub fn keep_by_default() {
        if !IS_DEFAULT.get() {
            track_counts(pg_sys::GucSource::PGC_S_OVERRIDE, pg_sys::GucAction::GUC_ACTION_SET);
            IS_DEFAULT.set(true);
        }
    }
}

fn track_counts(source: pg_sys::GucSource::Type, action: pg_sys::GucAction::Type) {
    let context = pg_sys::GucContext::PGC_SUSET;
    // SAFETY: we are in a transaction, and both strings are copied.
    unsafe {
        let name = c"track_counts".as_ptr();
        let value = c"on".as_ptr();
        pg_sys::set_config_option(name, value, context, source, action, true, 0, false);
    }
}
