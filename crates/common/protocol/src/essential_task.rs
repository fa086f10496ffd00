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

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    /// The test runs itself again, in a process that may end.
    #[tokio::test]
    async fn a_panic_ends_the_process() {
        const IS_CHILD: &str = "SNAPDEX_TEST_MAY_END";
        if std::env::var_os(IS_CHILD).is_some() {
            let _ = tokio::spawn(essential(async { panic!("on purpose") })).await;
            return;
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        let ended = child.arg("a_panic_ends_the_process").env(IS_CHILD, "1").output().unwrap();
        assert_eq!(ended.status.signal(), Some(Signal::SIGTERM as i32));
    }
}
