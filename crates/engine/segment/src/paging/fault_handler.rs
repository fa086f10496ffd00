//! The handler of SIGSEGV, which loads the block of a paged segment that a thread has touched.
//!
//! A handler may usually neither lock nor allocate, because it can interrupt a thread anywhere. This
//! one acts only for an instruction that reads a segment, which neither the allocator nor the block
//! cache ever does. So it is as safe as a call at that instruction would be. Any other fault
//! ends the process, as it would have done anyway.
//!
//! The kernel raises no signal for its own reads. So a segment's bytes must never be passed to a
//! system call, which would fail with `EFAULT`.

use std::ffi::{c_int, c_void};
use std::io::{self, Write};
use std::sync::OnceLock;

use nix::errno::Errno;
use nix::libc::siginfo_t;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction, signal};

use super::block_cache;

/// The `si_code` of an access to a page that is mapped, but protected.
const SEGV_ACCERR: c_int = 2;

/// Installs the handler, unless that has been done.
///
/// It runs on the thread's own stack, because the alternate stack that Rust provides is too small.
/// So from now on a stack overflow ends the process without Rust's message.
pub(super) fn install() -> io::Result<()> {
    static INSTALLED: OnceLock<nix::Result<()>> = OnceLock::new();
    let installed = INSTALLED.get_or_init(|| {
        // Without `SA_NODEFER`, the signal would stay blocked in a process that restarts from here.
        let handler = SigHandler::SigAction(on_fault);
        let action = SigAction::new(handler, SaFlags::SA_NODEFER, SigSet::empty());
        // SAFETY: see the top of this file.
        unsafe { sigaction(Signal::SIGSEGV, &action) }.map(drop)
    });
    Ok((*installed)?)
}

extern "C" fn on_fault(_: c_int, info: *mut siginfo_t, _: *mut c_void) {
    let errno = Errno::last_raw();
    // SAFETY: the kernel passes a valid description, which has an address if it has this code.
    let address = unsafe { ((*info).si_code == SEGV_ACCERR).then(|| (*info).si_addr().addr()) };
    match address.map_or(Ok(false), block_cache::load) {
        Ok(true) => {}
        Ok(false) => {
            // SAFETY: the default action has no handler. It ends the process.
            let _ = unsafe { signal(Signal::SIGSEGV, SigHandler::SigDfl) };
            let _ = raise(Signal::SIGSEGV);
        }
        // The kernel itself raises SIGBUS when it cannot provide a page, and a node then restarts.
        Err(error) => {
            let _ = writeln!(io::stderr(), "error: no memory for a block of a segment: {error}");
            let _ = raise(Signal::SIGBUS);
        }
    }
    Errno::set_raw(errno);
}
