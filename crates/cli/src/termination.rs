//! What a node does on SIGTERM: it saves its bookmark, and then ends.

use std::os::fd::AsFd;
use std::sync::mpsc;
use std::time::Duration;
use std::{process, thread};

use anyhow::Result;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use snapdex_node::BookmarkKeeper;

/// A disk that hangs must not keep the process alive.
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Has SIGTERM close `bookmark`. It must be called before other threads start, since only later ones
/// inherit that the signal is blocked.
pub fn close_on_sigterm(bookmark: BookmarkKeeper) -> Result<()> {
    let signals = SigSet::from(Signal::SIGTERM);
    signals.thread_block()?;
    let arrivals = SignalFd::with_flags(&signals, SfdFlags::SFD_CLOEXEC)?;
    thread::Builder::new().name("termination".into()).spawn(move || {
        // The signal is left pending. If the node restarts itself meanwhile, that ends this thread,
        // and the new program finds the signal.
        let mut watched = [PollFd::new(arrivals.as_fd(), PollFlags::POLLIN)];
        while poll(&mut watched, PollTimeout::NONE) == Err(Errno::EINTR) {}
        let (closed, wait) = mpsc::channel();
        let _ = thread::Builder::new().spawn(move || {
            bookmark.close();
            closed.send(())
        });
        let _ = wait.recv_timeout(SAVE_TIMEOUT);
        let _ = signals.thread_unblock();
        // The first process of a container survives the signal. It would run on without saving a bookmark.
        process::exit(128 + Signal::SIGTERM as i32);
    })?;
    Ok(())
}
