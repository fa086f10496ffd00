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

use std::cell::Cell;
use std::sync::OnceLock;

use pgrx::{pg_guard, pg_sys};

use super::{Lock, elements, transaction};

static NEXT_HOOK: OnceLock<pg_sys::get_relation_info_hook_type> = OnceLock::new();

thread_local! {
    /// The local id of the last transaction that imported a snapshot. No transaction has 0.
    static IMPORTER: Cell<u32> = const { Cell::new(0) };
}

pub fn install_planner_hook() {
    // SAFETY: the library is being loaded, and is never unloaded.
    unsafe {
        if NEXT_HOOK.set(pg_sys::get_relation_info_hook).is_ok() {
            pg_sys::get_relation_info_hook = Some(on_relation_info);
        }
    }
}

/// Has the rest of this transaction use only the SQL indexes that are older than its snapshot.
pub(super) fn avoid_newer_indexes() {
    IMPORTER.set(super::Backend::current().transaction);
    // SAFETY: it only marks this process's cached plans, which may use any index, as invalid.
    unsafe { pg_sys::ResetPlanCache() }
}

/// A parallel worker cannot tell whether its leader's snapshot was imported.
fn may_have_imported() -> bool {
    IMPORTER.get() == super::Backend::current().transaction
        || (transaction::is_parallel_worker()
            && transaction::isolation() != transaction::Isolation::ReadCommitted)
}

#[pg_guard]
unsafe extern "C-unwind" fn on_relation_info(
    planner: *mut pg_sys::PlannerInfo,
    table: pg_sys::Oid,
    is_parent: bool,
    info: *mut pg_sys::RelOptInfo,
) {
    // SAFETY: the planner has locked each index in the list, and an open index has its row of
    // `pg_index`. The next in line is given what we were.
    unsafe {
        if may_have_imported() {
            for index in elements::<pg_sys::IndexOptInfo>((*info).indexlist) {
                let relation = pg_sys::index_open((*index).indexoid, Lock::Held as _);
                let xmin = pg_sys::HeapTupleHeaderGetXmin((*(*relation).rd_indextuple).t_data);
                pg_sys::index_close(relation, Lock::Held as _);
                if !pg_sys::TransactionIdPrecedes(xmin, pg_sys::TransactionXmin) {
                    (*info).indexlist = pg_sys::list_delete_ptr((*info).indexlist, index.cast());
                    // A cached plan is then made again when `TransactionXmin` has changed.
                    (*(*planner).glob).transientPlan = true;
                }
            }
        }
        if let Some(Some(next)) = NEXT_HOOK.get() {
            pg_sys::ffi::pg_guard_ffi_boundary(|| next(planner, table, is_parent, info));
        }
    }
}
