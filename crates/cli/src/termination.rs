//! What a member does on SIGTERM and SIGINT.
//!
//! On SIGTERM it hands over leadership and finishes its requests. SIGINT skips that, or cuts it short.
//! After either, a node saves its bookmark.

use std::os::fd::{AsFd, BorrowedFd};
use std::{io, process, thread};

use anyhow::Result;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::Signal::{SIGINT, SIGTERM};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use snapdex_node::BookmarkKeeper;
use snapdex_protocol::Shutdown;

/// A little longer than a search may take by default.
const SHUTDOWN_TIMEOUT_MS: u16 = 12_000;
/// A disk that hangs must not keep the process alive.
const SAVE_TIMEOUT_MS: u16 = 10_000;

/// Has both signals end the process. It must be called before other threads start, since only later
/// ones inherit that the signals are blocked.
pub fn handle_signals(shutdown: Shutdown, bookmark: BookmarkKeeper) -> Result<()> {
    let signals = SIGTERM | SIGINT;
    signals.thread_block()?;
    let terminate = SignalFd::with_flags(&SIGTERM.into(), SfdFlags::SFD_CLOEXEC)?;
    let interrupt = SignalFd::with_flags(&SIGINT.into(), SfdFlags::SFD_CLOEXEC)?;
    thread::Builder::new().name("termination".into()).spawn(move || {
        // A signal is left pending. If the member restarts itself meanwhile, that ends this thread,
        // and the new program finds the signal.
        wait_for_any(&[terminate.as_fd(), interrupt.as_fd()], PollTimeout::NONE);
        let is_interrupted = wait_for_any(&[interrupt.as_fd()], PollTimeout::ZERO);
        if !is_interrupted {
            let _ = run_within(SHUTDOWN_TIMEOUT_MS, &[interrupt.as_fd()], move || {
                tracing::info!("stopping, after handing over leadership and finishing requests");
                futures::executor::block_on(shutdown.run());
            });
        }
        let _ = run_within(SAVE_TIMEOUT_MS, &[], move || bookmark.close());
        // The instrumented program of packaging/build-program writes its profile only if it exits, and
        // not if the signal ends it.
        if std::env::var_os("LLVM_PROFILE_FILE").is_none() {
            let _ = signals.thread_unblock();
        }
        // The first process of a container survives a signal for which it has no handler.
        process::exit(128 + if is_interrupted { SIGINT } else { SIGTERM } as i32);
    })?;
    Ok(())
}

/// Waits for `work` on another thread, until the time is up or one of `alarms` is readable.
fn run_within(
    timeout_ms: u16,
    alarms: &[BorrowedFd],
    work: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let (ended, running) = io::pipe()?;
    thread::Builder::new().spawn(move || {
        work();
        drop(running);
    })?;
    wait_for_any(&[alarms, &[ended.as_fd()]].concat(), timeout_ms.into());
    Ok(())
}

/// Whether one of `files` becomes readable, or is closed, in time.
fn wait_for_any(files: &[BorrowedFd], timeout: PollTimeout) -> bool {
    let mut watched = Vec::from_iter(files.iter().map(|&it| PollFd::new(it, PollFlags::POLLIN)));
    loop {
        match poll(&mut watched, timeout) {
            Err(Errno::EINTR) => {}
            ready => return ready != Ok(0),
        }
    }
}
