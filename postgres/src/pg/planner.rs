//! Keeping a transaction that has imported a snapshot away from SQL indexes that are newer.
//!
//! `CREATE INDEX CONCURRENTLY` and `REINDEX CONCURRENTLY` leave out the rows that were already
//! dead, and then wait for every backend whose snapshot could see them. They do not wait for a pin,
//! which a replication slot holds. So a transaction that imports the pin later would miss rows in
//! such an index.
//!
//! PostgreSQL has the same problem with broken HOT chains, and this is its solution
//! (`indcheckxmin`): the planner ignores an index whose row in `pg_index` is not older than the
//! transaction's `xmin`.
//!
//! `CLUSTER` can copy a table by scanning such an index, and the pin's rows would then be gone for
//! good. It asks the planner about a B-tree, and sorts the table if the planner ignores that. It
//! always scans an index of another kind, so then it has to be refused.
//!
//! A table with our triggers is always sorted if it can be, because a damaged B-tree of any age
//! would make the copy lose or repeat versions.

use std::cell::Cell;
use std::sync::OnceLock;

use pgrx::{pg_guard, pg_sys};

use super::triggers::{self, TriggerState};
use super::{
    LockMode, Table, TableId, elements, extension, is_moving_rows, plan_notes, shared_memory,
    transaction, version,
};
use crate::error::refuse;

static NEXT_HOOK: OnceLock<pg_sys::get_relation_info_hook_type> = OnceLock::new();

thread_local! {
    /// The local id of the last transaction that imported a snapshot. No transaction has 0.
    static IMPORTER: Cell<u32> = const { Cell::new(0) };
}

pub fn install_planner_hook() {
    plan_notes::install_hook();
    // SAFETY: the library is being loaded, and is never unloaded.
    unsafe {
        if NEXT_HOOK.set(pg_sys::get_relation_info_hook).is_ok() {
            pg_sys::get_relation_info_hook = Some(on_relation_info);
        }
    }
}

/// Makes the rest of this transaction use only the SQL indexes that are older than its snapshot.
pub(super) fn avoid_newer_indexes() {
    IMPORTER.set(super::current_backend().transaction);
    // SAFETY: it only marks this process's cached plans, which may use any index, as invalid.
    unsafe { pg_sys::ResetPlanCache() }
}

/// A parallel worker cannot tell whether its leader's snapshot was imported.
fn may_have_imported() -> bool {
    IMPORTER.get() == super::current_backend().transaction
        || (transaction::is_parallel_worker()
            && transaction::isolation() != transaction::Isolation::ReadCommitted)
}

/// If only the table's older SQL indexes may be used, the id that they must precede.
fn index_horizon(table: TableId) -> Option<pg_sys::TransactionId> {
    if is_moving_rows() && table.is_locked(LockMode::Exclusive) && extension().is_some() {
        if Table::open(table, LockMode::Held)
            .is_some_and(|it| triggers::state(&it) != TriggerState::Absent)
        {
            // No id precedes this one.
            return Some(pg_sys::TransactionId::INVALID);
        }
        // SAFETY: without a table, it returns the oldest `xmin` of all backends and slots.
        return Some(unsafe { pg_sys::GetOldestNonRemovableTransactionId(std::ptr::null_mut()) });
    }
    // SAFETY: it is this process's own variable.
    may_have_imported().then_some(unsafe { pg_sys::TransactionXmin })
}

/// The SQL index that `CLUSTER` has been given for the table, if it cannot sort instead.
pub(super) fn index_that_cluster_scans(table: &Table) -> Option<Table> {
    // SAFETY: an open index has its rows of `pg_class` and `pg_index`.
    let is_scanned = |index: &Table| unsafe {
        let relation = index.relation();
        (*relation.rd_index).indisclustered && (*relation.rd_rel).relam != pg_sys::BTREE_AM_OID
    };
    table.indexes().into_iter().filter_map(|id| Table::open(id, LockMode::Read)).find(is_scanned)
}

/// Fails if `CLUSTER`, which has just scanned the index, may have left out rows that a pin sees.
pub(super) fn expect_pinned_rows_kept(table: &Table, index: &Table) {
    let Some(shared) = shared_memory::get().filter(|_| extension().is_some()) else { return };
    // SAFETY: both are open, and the second is an index.
    let may_lack_rows = unsafe {
        let horizon = pg_sys::GetOldestNonRemovableTransactionId(table.0);
        !is_older(index.relation(), horizon)
            && shared.may_have_pin(transaction::next_xid().nearest(horizon.into()))
    };
    if may_lack_rows {
        refuse!(
            WRONG_STATE,
            "cannot CLUSTER using \"{}\", because it may lack rows that an open pin sees; try \
             again when the pins and the transactions that are open now have ended",
            index.name()
        );
    }
}

/// Whether the index was last changed before `horizon`.
///
/// # Safety
/// It is an open index.
unsafe fn is_older(index: *const pg_sys::RelationData, horizon: pg_sys::TransactionId) -> bool {
    // SAFETY: an open index has its row of `pg_index`.
    unsafe {
        let xmin = version::xmin((*(*index).rd_indextuple).t_data);
        pg_sys::TransactionIdPrecedes(xmin, horizon)
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn on_relation_info(
    planner: *mut pg_sys::PlannerInfo,
    table: pg_sys::Oid,
    is_parent: bool,
    info: *mut pg_sys::RelOptInfo,
) {
    // SAFETY: the planner has locked each index in the list. The next hook gets our own arguments.
    unsafe {
        if let Some(horizon) = index_horizon(TableId(table.to_u32())) {
            for index in elements::<pg_sys::IndexOptInfo>((*info).indexlist) {
                let relation = pg_sys::index_open((*index).indexoid, LockMode::Held as _);
                let is_usable = is_older(relation, horizon);
                pg_sys::index_close(relation, LockMode::Held as _);
                if !is_usable {
                    (*info).indexlist = pg_sys::list_delete_ptr((*info).indexlist, index.cast());
                    // A cached plan is then made again when `TransactionXmin` has changed.
                    (*(*planner).glob).transientPlan = true;
                }
            }
        }
        plan_notes::note_table(&*planner, TableId(table.to_u32()), &mut *info);
        if let Some(Some(next)) = NEXT_HOOK.get() {
            pg_sys::ffi::pg_guard_ffi_boundary(|| next(planner, table, is_parent, info));
        }
    }
}
