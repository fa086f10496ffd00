//! Restarting the process in place, under the same pid, so that it needs no external supervisor.
//!
//! This also handles SIGBUS, which is raised when a page cannot be provided: there is no memory for
//! a block of a segment, or the program's own file cannot be read.

use std::ffi::{CString, OsString, c_char, c_int};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;

use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

static ARMED: OnceLock<ProcessRestart> = OnceLock::new();

/// The command that started this process, prepared so that a signal handler can run it.
pub struct ProcessRestart {
    program: CString,
    /// Ends with a null.
    arguments: Vec<Option<&'static c_char>>,
}

impl ProcessRestart {
    /// Records the command, and has it run on SIGBUS.
    pub fn arm() -> io::Result<&'static ProcessRestart> {
        let text = |text: OsString| CString::new(text.into_vec());
        let mut arguments = Vec::new();
        for argument in std::env::args_os() {
            let bytes =
                text(argument)?.into_bytes_with_nul().into_iter().map(|byte| byte as c_char);
            arguments.push(Vec::leak(bytes.collect()).first());
        }
        arguments.push(None);
        let program = text(std::env::current_exe()?.into())?;
        let restart = ARMED.get_or_init(|| ProcessRestart { program, arguments });
        // Without `SA_NODEFER`, the signal would stay blocked in the restarted process.
        let handler = SigHandler::Handler(on_bus_error);
        let action = SigAction::new(handler, SaFlags::SA_NODEFER, SigSet::empty());
        // SAFETY: the handler allocates nothing, and calls only what a handler may.
        unsafe { sigaction(Signal::SIGBUS, &action) }?;
        Ok(restart)
    }

    /// Replaces the process, and returns only if that fails.
    pub fn run(&self) -> io::Error {
        // `raft_engine` opens its files without `O_CLOEXEC`, and they would keep their space for ever.
        // SAFETY: this only sets a flag on each descriptor after the standard three.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
        // SAFETY: the strings end with a zero and the list with a null, which is what `None` is.
        unsafe { libc::execv(self.program.as_ptr(), self.arguments.as_ptr().cast()) };
        io::Error::last_os_error()
    }
}

extern "C" fn on_bus_error(_: c_int) {
    let said = b"error: a page of memory cannot be provided; starting again\n";
    // SAFETY: the bytes are there to be read.
    unsafe { libc::write(libc::STDERR_FILENO, said.as_ptr().cast(), said.len()) };
    ARMED.get().map(ProcessRestart::run);
    std::process::abort();
}
