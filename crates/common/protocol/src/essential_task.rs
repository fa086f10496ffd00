//! Background tasks that a process cannot do without.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// Runs a task that nothing waits for, and ends the process if it panics. The process would otherwise
/// look healthy while its commits or searches hang. Its peers know how to go on without one that has
/// ended.
///
/// It ends by SIGTERM, because PostgreSQL restarts every backend if the relay simply exits.
pub async fn essential(task: impl Future) {
    if AssertUnwindSafe(task).catch_unwind().await.is_err() {
        tracing::error!("a task that this process needs has panicked, so the process ends");
        let _ = kill(Pid::this(), Signal::SIGTERM);
    }
}
