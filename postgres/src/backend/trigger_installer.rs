//! Installing a table's triggers without blocking its writers for the length of a build.
//!
//! Creating a trigger takes a lock that lasts until the transaction ends, and other sessions do not
//! use the trigger before then. So a background worker installs the triggers in a short transaction
//! of its own. Writers queue behind it while it waits for the lock, so it uses a short
//! `lock_timeout`. After a timeout it is run again with twice as long, once the writers that
//! blocked it have ended.
//!
//! If the build then fails, the triggers stay, and capture nothing.

use std::time::Duration;

use crate::error::refuse;
use crate::pg::database_worker::{
    DatabaseWorker, WorkerKind, connect_for_task, in_brief_transaction,
};
use crate::pg::triggers::{self, TriggerState};
use crate::pg::{self, DatabaseId, LockMode, Table, TableId};

const FIRST_LOCK_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_DOUBLINGS: u32 = 4;
const MAX_ATTEMPTS: u32 = 12;

/// Installs the triggers of a table and of its leaf partitions, one table at a time.
pub fn install_triggers(table: TableId) {
    tables_with_triggers(table).into_iter().for_each(install_by_worker);
}

/// The tables that need triggers if this one is indexed.
pub fn tables_with_triggers(table: TableId) -> Vec<TableId> {
    let all = table.with_partitions().into_iter();
    all.filter(|&it| it == table || !it.is_partitioned()).collect()
}

/// Has a worker install the triggers, unless they exist or this transaction's own locks or
/// uncommitted changes would block it.
fn install_by_worker(table: TableId) {
    for attempt in 0..MAX_ATTEMPTS {
        let trigger_state = Table::peek(table, triggers::state);
        if trigger_state.is_none_or(|trigger_state| trigger_state == TriggerState::Complete)
            || table.is_locked(LockMode::Write)
            || pg::has_own_catalogue_rows(table)
        {
            return;
        }
        if attempt > 0 {
            // This wait blocks no other session, and PostgreSQL's deadlock detector sees it.
            table.wait_for_writers();
        }
        let timeout = FIRST_LOCK_TIMEOUT * (1 << attempt.min(MAX_DOUBLINGS));
        let task = [table.0, timeout.as_millis() as u32];
        let Ok(worker) =
            DatabaseWorker::start(WorkerKind::TriggerInstaller, DatabaseId::current(), &task)
        else {
            pgrx::warning!(
                "no worker is free, so writers will wait for this build; raise max_worker_processes"
            );
            return;
        };
        worker.wait();
    }
    refuse!(
        LOCK_NOT_AVAILABLE,
        "the table was never free of writers for long enough to add triggers; try again"
    );
}

/// The worker's entry point.
pub fn run() {
    let [table, timeout_ms] = connect_for_task();
    in_brief_transaction(Duration::from_millis(timeout_ms.into()), || {
        Table::open(TableId(table), LockMode::ShareRowExclusive).inspect(triggers::install);
    });
}
