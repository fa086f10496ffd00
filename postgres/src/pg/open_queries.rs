//! Telling the relay whether an idle backend can still search at a snapshot that it has taken, and
//! whether its transaction will take no other.
//!
//! Its `xmin` does not say so. A token's guard keeps that set, and so does a driver's last portal, which
//! stays open after its last row. Under READ COMMITTED, only a query that can still be run uses an old
//! snapshot again, unless the transaction has exported one.

use std::cell::RefCell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, NodeTag, QueryDesc};

use super::shared_memory::{self, own_slot};
use super::transaction::{self, Isolation, Subtransaction};
use super::{running_commands, version};

thread_local! {
    /// The queries that may compute another row, each with the subtransaction in which it started.
    static OPEN: RefCell<Vec<(*mut QueryDesc, Subtransaction)>> = const { RefCell::new(Vec::new()) };
}

static NEXT_RUN: OnceLock<pg_sys::ExecutorRun_hook_type> = OnceLock::new();

version::run_hook!(on_run, query_has_run, NEXT_RUN.get().copied().flatten());

/// Call it once, while the library is being loaded.
pub(super) fn install_hook() {
    // SAFETY: the library is never unloaded.
    unsafe {
        NEXT_RUN.get_or_init(|| pg_sys::ExecutorRun_hook);
        pg_sys::ExecutorRun_hook = Some(on_run);
    }
}

#[pg_guard]
pub(super) unsafe extern "C-unwind" fn query_starts(query: *mut QueryDesc) {
    let subtransaction = transaction::subtransaction();
    with_open(|open| open.push((query, subtransaction)));
    statement_begins();
}

/// `wanted` is the number of rows that it was asked for, or 0 for all.
#[pg_guard]
unsafe extern "C-unwind" fn query_has_run(query: *mut QueryDesc, wanted: u64) {
    let scrolls = pg_sys::EXEC_FLAG_REWIND | pg_sys::EXEC_FLAG_BACKWARD;
    // SAFETY: a query that has run has its state and its plan's, whose type is checked first.
    unsafe {
        let state = &*(*query).estate;
        let plan = (*query).planstate;
        // Some drivers ask for just one row of a `SELECT` that has no `FROM`.
        let is_exhausted = wanted == 0
            || state.es_processed < wanted
            || ((*plan).type_ == NodeTag::T_ResultState
                && (*plan.cast::<pg_sys::ResultState>()).rs_done);
        if is_exhausted
            && state.es_direction == pg_sys::ScanDirection::ForwardScanDirection
            && state.es_top_eflags as u32 & scrolls == 0
        {
            query_ends(query);
        }
    }
}

#[pg_guard]
pub(super) unsafe extern "C-unwind" fn query_ends(query: *mut QueryDesc) {
    with_open(|open| open.retain(|&(it, _)| it != query));
    statement_ends();
}

/// Records that a subtransaction has aborted, and with it the queries that started within it.
pub(super) fn roll_back(aborted: Subtransaction) {
    with_open(|open| open.retain(|&(_, it)| it < aborted));
    statement_ends();
}

/// The next transaction may be REPEATABLE READ, and take its snapshot before any hook runs.
pub(super) fn transaction_ends() {
    with_open(Vec::clear);
    publish(false);
    if shared_memory::get().is_some() {
        own_slot().with_only_snapshot.store(0, SeqCst);
    }
}

pub(super) fn statement_begins() {
    publish(false);
    // SAFETY: these read this process's own state.
    unsafe {
        if transaction::isolation() != Isolation::ReadCommitted
            && pg_sys::FirstSnapshotSet
            && shared_memory::get().is_some()
        {
            own_slot().with_only_snapshot.store(version::local_transaction(pg_sys::MyProc), SeqCst);
        }
    }
}

pub(super) fn statement_ends() {
    publish(
        with_open(|open| open.is_empty())
            // `COPY` waits for its client between the statements of its triggers.
            && running_commands::is_empty()
            && transaction::isolation() == Isolation::ReadCommitted
            // SAFETY: it reads this process's own state.
            && !unsafe { pg_sys::XactHasExportedSnapshots() },
    );
}

/// The list is gone only while the process exits.
fn with_open<T: Default>(work: impl FnOnce(&mut Vec<(*mut QueryDesc, Subtransaction)>) -> T) -> T {
    OPEN.try_with(|open| work(&mut open.borrow_mut())).unwrap_or_default()
}

fn publish(is_done_with_snapshots: bool) {
    if shared_memory::get().is_some() {
        own_slot().is_done_with_snapshots.store(is_done_with_snapshots, SeqCst);
    }
}
