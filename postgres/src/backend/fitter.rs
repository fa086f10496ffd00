//! Adding a table's triggers without keeping its writers out for the length of a build.
//!
//! A trigger is added under a lock that lasts until its transaction ends, and nobody uses it before
//! then. So a worker, the *fitter*, adds them in a short transaction of its own. Writers queue
//! behind it while it waits for the lock, so it soon gives up. It is run again, with twice the
//! patience, once the writers that were in its way have ended.
//!
//! If the build then fails, the triggers stay. They find nothing to capture for.

use std::time::Duration;

use crate::error::refuse;
use crate::pg::triggers::{self, Fitting};
use crate::pg::{Lock, Table, TableId, worker};

const FIRST_PATIENCE: Duration = Duration::from_millis(300);
const MAX_DOUBLINGS: u32 = 4;
const MAX_ATTEMPTS: u32 = 12;

/// Has the triggers fitted, unless they are there or this transaction's own locks are in the way.
pub fn send_for(table: TableId) {
    for attempt in 0..MAX_ATTEMPTS {
        let fitting = Table::peek(table, triggers::fitting);
        if fitting.is_none_or(|fitting| fitting == Fitting::Whole) || table.is_locked(Lock::Write) {
            return;
        }
        if attempt > 0 {
            // This wait holds up nobody, and PostgreSQL sees it if it is part of a deadlock.
            table.wait_for_writers();
        }
        if !worker::run_fitter(table, FIRST_PATIENCE * (1 << attempt.min(MAX_DOUBLINGS))) {
            pgrx::warning!(
                "no worker is free, so writers will wait for this build; raise max_worker_processes"
            );
            return;
        }
    }
    refuse!(
        LOCK_NOT_AVAILABLE,
        "the table was never free of writers for long enough to add triggers; try again"
    );
}

/// The fitter's life.
pub fn run() {
    worker::be_fitter(|table| _ = Table::open(table, Lock::AddTriggers).inspect(triggers::fit));
}
