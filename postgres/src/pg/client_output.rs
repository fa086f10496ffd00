//! Keeping a backend from waiting for its client.
//!
//! A backend blocks when it sends a notice or an error to a client that has stopped reading. No
//! cancellation ends that wait, and while an error is being sent, not even a termination does.

use std::cell::Cell;
use std::ffi::{c_char, c_int};
use std::net::Shutdown;
use std::os::fd::BorrowedFd;
use std::ptr::null;

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::{pg_guard, pg_sys};
use socket2::SockRef;

/// Notices beyond this are left out. The buffer cannot grow past 1 GiB, and the error that says so
/// would be a `PANIC` after the commit record.
const MAX_NOTICE_BYTES: usize = 64 << 20;

/// `PQcommMethods` of `libpq.h`, which pgrx does not cover.
#[repr(C)]
#[derive(Clone, Copy)]
struct Methods {
    comm_reset: unsafe extern "C-unwind" fn(),
    flush: unsafe extern "C-unwind" fn() -> c_int,
    flush_if_writable: unsafe extern "C-unwind" fn() -> c_int,
    is_send_pending: unsafe extern "C-unwind" fn() -> bool,
    putmessage: unsafe extern "C-unwind" fn(c_char, *const c_char, usize) -> c_int,
    putmessage_noblock: unsafe extern "C-unwind" fn(c_char, *const c_char, usize),
}

unsafe extern "C" {
    static mut PqCommMethods: *const Methods;
}

thread_local! {
    static BLOCKING: Cell<*const Methods> = const { Cell::new(null()) };
    static NON_BLOCKING: Cell<Option<Methods>> = const { Cell::new(None) };
    static NOTICE_BYTES: Cell<usize> = const { Cell::new(0) };
    static HAS_ERROR: Cell<bool> = const { Cell::new(false) };
    static HAS_EVER_BUFFERED: Cell<bool> = const { Cell::new(false) };
}

/// Until this is dropped, messages that the client's socket has no room for stay in the backend's
/// buffer. PostgreSQL sends them before it next says that it is ready for a query. After an error it
/// ignores a client's `Flush`, so dropping this then waits until they have been sent, unless the
/// process is exiting.
pub struct NonBlockingOutput(());

impl NonBlockingOutput {
    /// Waits until the backend's buffer is empty, if an earlier commit may have enlarged it. The
    /// buffer never shrinks, so each commit of a procedure could otherwise add to it.
    pub fn make_room() {
        if HAS_EVER_BUFFERED.get() {
            // SAFETY: PostgreSQL always has methods for sending.
            unsafe { pg_guard_ffi_boundary(|| ((*PqCommMethods).flush)()) };
        }
    }

    pub fn begin() -> NonBlockingOutput {
        // SAFETY: PostgreSQL's methods are static. Ours have no destructor, so they last as long as
        // the process.
        unsafe {
            assert!(BLOCKING.replace(PqCommMethods).is_null(), "there is one at a time");
            let usual = *PqCommMethods;
            NON_BLOCKING.set(Some(Methods { flush: usual.flush_if_writable, putmessage, ..usual }));
            PqCommMethods = NON_BLOCKING.with(|it| (*it.as_ptr()).as_ref().expect("it is set"));
        }
        NonBlockingOutput(())
    }
}

impl Drop for NonBlockingOutput {
    fn drop(&mut self) {
        NOTICE_BYTES.set(0);
        // SAFETY: these are the methods that `begin` found.
        unsafe {
            PqCommMethods = BLOCKING.replace(null());
            if HAS_ERROR.take() && !pg_sys::proc_exit_inprogress {
                pg_guard_ffi_boundary(|| ((*PqCommMethods).flush)());
            }
        }
    }
}

/// Tells the client that the outcome of its commit is unknown, and ends the session as soon as the commit
/// is over. PostgreSQL's own `FATAL` would try to abort the transaction, which is a `PANIC` by now.
pub fn end_session_in_doubt(message: &str) {
    pgrx::log!("{message}");
    let fields = format!("SFATAL\0VFATAL\0C08007\0M{message}\0\0");
    // SAFETY: a backend whose output is remote has a `Port`, whose first field is its socket. The flags
    // are those that `SIGTERM` sets.
    unsafe {
        if pg_sys::whereToSendOutput == pg_sys::CommandDest::DestRemote {
            pg_guard_ffi_boundary(|| {
                ((*PqCommMethods).putmessage_noblock)(
                    b'E' as _,
                    fields.as_ptr().cast(),
                    fields.len(),
                );
                ((*PqCommMethods).flush_if_writable)()
            });
            // The running command has chosen its destination already, and would report success.
            let socket = BorrowedFd::borrow_raw(*pg_sys::MyProcPort.cast::<c_int>());
            _ = SockRef::from(&socket).shutdown(Shutdown::Write);
        }
        pg_sys::whereToSendOutput = pg_sys::CommandDest::DestNone;
        (&raw mut pg_sys::ProcDiePending).write_volatile(1);
        (&raw mut pg_sys::InterruptPending).write_volatile(1);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn putmessage(kind: c_char, body: *const c_char, length: usize) -> c_int {
    match kind as u8 {
        b'N' if NOTICE_BYTES.get() + length > MAX_NOTICE_BYTES => return 0,
        b'N' => NOTICE_BYTES.set(NOTICE_BYTES.get() + length),
        b'E' => HAS_ERROR.set(true),
        _ => {}
    }
    HAS_EVER_BUFFERED.set(true);
    // SAFETY: the method gets our own arguments. It makes room in the buffer and then calls the
    // current `putmessage`, which must not be this one.
    unsafe {
        let ours = PqCommMethods;
        PqCommMethods = BLOCKING.get();
        pg_guard_ffi_boundary(|| ((*PqCommMethods).putmessage_noblock)(kind, body, length));
        PqCommMethods = ours;
    }
    0
}
