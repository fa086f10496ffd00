//! Making sure that the postmaster starts another relay.
//!
//! If it learns of a worker's exit just before it goes to sleep, it has already chosen for how long, and
//! that can be a minute. So a relay that exits leaves a worker behind, which wakes it afterwards.

use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use pgrx::bgworkers::BackgroundWorkerBuilder;
use pgrx::pg_sys;

use super::{transaction, version, worker};

const INTERVAL: Duration = Duration::from_millis(100);
/// A signal is lost if it too arrives just before that sleep. These end before the next relay starts, and
/// needs workers of its own.
const SIGNALS: usize = 5;

/// Call it in a relay that is exiting.
pub(super) fn start() {
    if version::POSTMASTER_OVERSLEEPS {
        _ = BackgroundWorkerBuilder::new("snapdex postmaster waker")
            .set_library("snapdex")
            .set_function("snapdex_postmaster_waker")
            .enable_shmem_access(None)
            .set_argument(Some(std::process::id().into()))
            .load_dynamic();
    }
}

/// The worker's entry point.
pub fn run(relay: pg_sys::Datum) {
    worker::install_signal_handlers();
    // A process exists until its parent has learnt of its exit.
    while kill(Pid::from_raw(relay.value() as i32), None).is_ok() {
        transaction::pause(INTERVAL);
    }
    for _ in 0..SIGNALS {
        transaction::pause(INTERVAL);
        wake();
    }
}

/// Makes the postmaster look for workers to restart. Backends that wait for a relay call this too, since
/// no worker may have been free.
pub fn wake() {
    // SAFETY: both are set when the process starts.
    let postmaster = unsafe { pg_sys::IsUnderPostmaster.then_some(pg_sys::PostmasterPid) };
    // It does nothing else for this signal, if no reason comes with it.
    postmaster.inspect(|&pid| _ = kill(Pid::from_raw(pid), Signal::SIGUSR1));
}
