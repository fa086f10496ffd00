//! The background workers that last: the relay, and the one that enrols a standby.

use std::cell::Cell;
use std::ffi::{CStr, c_int};
use std::panic::AssertUnwindSafe;
use std::path::Path;
use std::ptr::null;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pgrx::bgworkers::{BackgroundWorker, BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::pg_sys;

use super::control_file::is_shut_down;
use super::{c_string, shared_memory, snapshot, version};
use crate::run_marker;
use crate::single_user_recovery::SingleUserRecovery;
use crate::standby::newer_tables;

const RESTART_DELAY: Duration = Duration::from_secs(1);
const CONNECTION_LOCK_TIMEOUT: Duration = Duration::from_secs(1);

unsafe extern "C-unwind" {
    fn die(signal: c_int);
    fn SignalHandlerForConfigReload(signal: c_int);
}

/// Registers the relay, which PostgreSQL starts once the server takes writes, and again whenever it
/// stops.
pub fn register_relay() {
    // `pg_upgrade` starts servers of its own, whose WAL and slots must stay as they are.
    // SAFETY: it is set from the command line.
    if unsafe { pg_sys::IsBinaryUpgrade } {
        return;
    }
    builder("snapdex relay", "snapdex_relay").set_restart_time(Some(RESTART_DELAY)).load();
}

/// Checks the last shutdown against the run marker, and has the postmaster record the next. Its
/// children do not inherit the callback.
pub fn track_shutdowns() {
    unsafe extern "C-unwind" fn on_exit(_: c_int, _: pg_sys::Datum) {
        if is_shut_down() {
            run_marker::record_shutdown();
        }
    }
    run_marker::check_shutdown(is_shut_down());
    // SAFETY: it is set before any library is loaded.
    let is_single_user = !unsafe { pg_sys::IsPostmasterEnvironment };
    if is_single_user && !is_shut_down() {
        track_single_user_recovery();
    }
    // SAFETY: it only records the callback, which does not call PostgreSQL.
    unsafe { pg_sys::on_proc_exit(Some(on_exit), pg_sys::Datum::null()) }
}

/// The folder counts as a copy until this recovery has been noted, in case this process dies.
fn track_single_user_recovery() {
    unsafe extern "C-unwind" fn on_exit(_: c_int, _: pg_sys::Datum) {
        if is_shut_down()
            && let Some(end) = super::wal::recovery_end()
        {
            let recovery = SingleUserRecovery { end, next_xid: super::transaction::next_xid() };
            _ = recovery.save().and_then(|()| run_marker::write());
        }
    }
    if run_marker::is_copied().is_ok_and(|is_copied| !is_copied) {
        // SAFETY: it only records the callback. PostgreSQL registers its shutdown later, so that runs first.
        unsafe { pg_sys::before_shmem_exit(Some(on_exit), pg_sys::Datum::null()) };
    }
    if let Err(error) = run_marker::distrust() {
        pgrx::warning!("rebuild every Snapdex index, since this recovery cannot be noted: {error}");
    }
}

/// Registers the standby's worker, if this server starts as a standby. It needs no database, so it
/// also runs without `hot_standby`.
pub fn register_standby() {
    if Path::new("standby.signal").exists() {
        if super::control_file::has_crashed()
            && let Err(error) = newer_tables::suspect()
        {
            pgrx::warning!("Snapdex cannot note this standby's crash: {error}");
        }
        super::replication::track_upstream_sender();
        BackgroundWorkerBuilder::new("snapdex standby")
            .set_library("snapdex")
            .set_function("snapdex_standby")
            .enable_shmem_access(None)
            .set_start_time(BgWorkerStartTime::PostmasterStart)
            .set_restart_time(Some(RESTART_DELAY))
            .load();
    }
}

/// Keeps the relay from starting until this process has ended. The caller must check afterwards
/// that the server is still a standby.
pub fn begin_standby() {
    unsafe extern "C-unwind" fn on_exit(_: c_int, _: pg_sys::Datum) {
        shared_memory::get().inspect(|shared| shared.has_standby_worker.store(false, SeqCst));
    }
    // SAFETY: it only records the callback.
    unsafe { pg_sys::before_shmem_exit(Some(on_exit), pg_sys::Datum::null()) };
    shared_memory::get().inspect(|shared| shared.has_standby_worker.store(true, SeqCst));
}

/// Has `work` run when this process ends, as at a shutdown. It must not call PostgreSQL.
pub fn before_exit(work: impl FnOnce() + 'static) {
    thread_local!(static WORK: Cell<Option<Box<dyn FnOnce()>>> = const { Cell::new(None) });
    unsafe extern "C-unwind" fn on_exit(_: c_int, _: pg_sys::Datum) {
        WORK.take().into_iter().for_each(|work| work());
    }
    WORK.set(Some(Box::new(work)));
    // SAFETY: it only records the callback.
    unsafe { pg_sys::before_shmem_exit(Some(on_exit), pg_sys::Datum::null()) };
}

/// Limits each of this worker's later waits for a lock.
pub fn set_lock_timeout(timeout: Duration) {
    set(c"lock_timeout", &c_string(&timeout.as_millis().to_string()));
}

/// Makes this worker the one that fails in a deadlock. PostgreSQL aborts whoever notices it, and each
/// waiter looks only once, after `deadlock_timeout`. The worker looks several times in each such period.
pub fn give_way_in_deadlocks() {
    const CHECKS_PER_TIMEOUT: c_int = 5;
    const MIN_INTERVAL_MS: c_int = 10;
    /// Any id beyond PostgreSQL's own timers asks for a free one.
    const NEW_TIMER: c_int = c_int::MAX;
    unsafe extern "C-unwind" {
        fn CheckDeadLockAlert();
        fn RegisterTimeout(id: c_int, handler: unsafe extern "C-unwind" fn()) -> c_int;
        fn enable_timeout_every(id: c_int, first: pg_sys::TimestampTz, interval_ms: c_int);
    }
    // Each check would be logged.
    set(c"log_lock_waits", c"off");
    // SAFETY: that is PostgreSQL's own handler. It sets a flag, which only a wait for a lock reads.
    unsafe {
        let interval_ms = (pg_sys::DeadlockTimeout / CHECKS_PER_TIMEOUT).max(MIN_INTERVAL_MS);
        let now = pg_sys::GetCurrentTimestamp();
        pg_sys::ffi::pg_guard_ffi_boundary(|| {
            enable_timeout_every(RegisterTimeout(NEW_TIMER, CheckDeadLockAlert), now, interval_ms)
        });
    }
}

/// Connects the relay to the shared catalogues alone. It fails instead of waiting long for a lock,
/// since it cannot release the WAL while it waits.
pub fn begin_relay() {
    unsafe extern "C-unwind" fn on_exit(_: c_int, _: pg_sys::Datum) {
        shared_memory::get().inspect(|shared| shared.set_incarnation(None));
        super::postmaster_waker::start();
    }
    set_lock_timeout(CONNECTION_LOCK_TIMEOUT);
    // SAFETY: this is a worker that has not connected yet, and the strings are copied.
    unsafe {
        pg_sys::BackgroundWorkerInitializeConnection(null(), null(), 0);
        pg_sys::before_shmem_exit(Some(on_exit), pg_sys::Datum::null());
        set(c"default_transaction_isolation", c"read committed");
        set(c"lock_timeout", c"0");
    }
    snapshot::hold_vacuum_in_every_database();
}

/// Does what signals have asked for since the last call. The process ends here if it was told to,
/// or if the postmaster has died.
pub fn handle_signals() {
    let events = pg_sys::WL_LATCH_SET | pg_sys::WL_TIMEOUT | pg_sys::WL_EXIT_ON_PM_DEATH;
    // SAFETY: this is a worker's main loop, outside any transaction.
    unsafe {
        pg_sys::WaitLatch(pg_sys::MyLatch, events as _, 0, pg_sys::PG_WAIT_EXTENSION);
        pg_sys::ResetLatch(pg_sys::MyLatch);
        pgrx::check_for_interrupts!();
        if (&raw const pg_sys::ConfigReloadPending).read_volatile() != 0 {
            pg_sys::ConfigReloadPending = 0;
            pg_sys::ProcessConfigFile(pg_sys::GucContext::PGC_SIGHUP);
        }
    }
}

/// Cancels what a backend is doing. Call it outside any transaction.
pub fn cancel_backend(pid: i32) {
    // SAFETY: the function takes a pid and returns a boolean. It only warns if there is no such
    // backend.
    in_transaction(|| unsafe {
        pgrx::direct_function_call::<bool>(pg_sys::pg_cancel_backend, &[Some(pid.into())])
    });
}

/// Runs `work` in a transaction. If it fails, the process ends.
pub fn in_transaction<T>(work: impl FnOnce() -> T) -> T {
    BackgroundWorker::transaction(AssertUnwindSafe(work))
}

/// Runs a worker's transactions. An error aborts the one that is open, and is only logged.
pub fn surviving_errors(work: impl FnOnce()) {
    let run = AssertUnwindSafe(|| {
        work();
        None
    });
    let Some(error) = pgrx::PgTryBuilder::new(run).catch_others(Some).execute() else { return };
    // SAFETY: no frame that used the transaction is left.
    unsafe { pg_sys::AbortOutOfAnyTransaction() };
    use pg_sys::panic::CaughtError::{ErrorReport, PostgresError, RustPanic};
    let (PostgresError(report) | ErrorReport(report) | RustPanic { ereport: report, .. }) = error;
    pgrx::warning!("{}", report.message());
}

pub(super) fn builder(name: &str, function: &str) -> BackgroundWorkerBuilder {
    BackgroundWorkerBuilder::new(name)
        .set_library("snapdex")
        .set_function(function)
        .enable_spi_access()
}

/// Threads that were started before this take none of PostgreSQL's signals, and nor do any that
/// they start.
pub fn install_signal_handlers() {
    // Unlike the other timeouts, this one's alarm would end a worker. It is meant for clients.
    if version::HAS_TRANSACTION_TIMEOUT {
        set(c"transaction_timeout", c"0");
    }
    // SAFETY: these handlers only set flags, and signals are blocked until they are in place.
    unsafe {
        version::set_signal_handler(pg_sys::SIGTERM, die);
        version::set_signal_handler(pg_sys::SIGHUP, SignalHandlerForConfigReload);
        pg_sys::BackgroundWorkerUnblockSignals();
    }
}

pub(super) fn set(name: &CStr, value: &CStr) {
    let context = pg_sys::GucContext::PGC_SUSET;
    let source = pg_sys::GucSource::PGC_S_OVERRIDE;
    // SAFETY: both strings are copied.
    unsafe { pg_sys::SetConfigOption(name.as_ptr(), value.as_ptr(), context, source) }
}
