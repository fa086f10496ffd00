//! What a node does on SIGTERM: it saves its bookmark, and then ends.

use std::sync::mpsc;
use std::time::Duration;
use std::{process, thread};

use anyhow::Result;
use nix::sys::signal::{SigSet, Signal, raise};
use snapdex_node::BookmarkKeeper;

/// A disk that hangs must not keep the process alive.
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Has SIGTERM close `bookmark`. It must be called before other threads start, since only later ones
/// inherit that the signal is blocked.
pub fn close_on_sigterm(bookmark: BookmarkKeeper) -> Result<()> {
    let signals = SigSet::from(Signal::SIGTERM);
    signals.thread_block()?;
    thread::Builder::new().name("termination".into()).spawn(move || {
        let _ = signals.wait();
        let (closed, wait) = mpsc::channel();
        let _ = thread::Builder::new().spawn(move || {
            bookmark.close();
            closed.send(())
        });
        let _ = wait.recv_timeout(SAVE_TIMEOUT);
        let _ = signals.thread_unblock().and_then(|()| raise(Signal::SIGTERM));
        // The first process of a container survives that. It would run on without saving a bookmark.
        process::exit(128 + Signal::SIGTERM as i32);
    })?;
    Ok(())
}
