//! Acting after a commit is durable, and before the client is told.

use std::cell::Cell;
use std::ffi::c_void;
use std::ptr::null_mut;

use pgrx::{pg_guard, pg_sys};

thread_local! {
    static PENDING: Cell<Option<fn()>> = const { Cell::new(None) };
}

pub fn install() {
    // SAFETY: the callback is never unloaded, and takes no argument.
    unsafe { pg_sys::RegisterResourceReleaseCallback(Some(on_release), null_mut()) };
}

/// Calls `work` if the current transaction commits, once it has released its locks. Nothing can cancel
/// `work`, and it must not raise an error.
pub fn run(work: fn()) {
    PENDING.set(Some(work));
}

/// Whether the process has been told to end, or the postmaster has died. Within a commit it does not
/// act on either by itself.
pub fn is_terminating() -> bool {
    let events = pg_sys::WL_TIMEOUT | pg_sys::WL_POSTMASTER_DEATH;
    // SAFETY: a signal handler writes the flag in one piece, and no latch is needed for those events.
    unsafe {
        let happened = pg_sys::WaitLatch(null_mut(), events as _, 0, pg_sys::PG_WAIT_EXTENSION);
        happened.cast_unsigned() & pg_sys::WL_POSTMASTER_DEATH != 0
            || (&raw const pg_sys::ProcDiePending).read_volatile() != 0
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn on_release(
    phase: pg_sys::ResourceReleasePhase::Type,
    is_commit: bool,
    is_top_level: bool,
    _argument: *mut c_void,
) {
    if is_top_level
        && phase == pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_AFTER_LOCKS
        && let Some(work) = PENDING.take().filter(|_| is_commit)
    {
        work();
    }
}
