//! No commit needs the threads that serve searches.

use std::fs;

use anyhow::{Result, ensure};
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use snapdex_tests::Cluster;

use crate::sample_table::{self, expect_prices, reprice};

/// One thread of another process, which is stopped until this is dropped.
struct StoppedThread(Pid);

impl StoppedThread {
    fn new(id: Pid) -> Result<StoppedThread> {
        ptrace::seize(id, ptrace::Options::empty())?;
        ptrace::interrupt(id)?;
        waitpid(id, Some(WaitPidFlag::__WALL))?;
        Ok(StoppedThread(id))
    }
}

impl Drop for StoppedThread {
    fn drop(&mut self) {
        let _ = ptrace::detach(self.0, None);
    }
}

#[test]
fn commits_go_on_while_every_nodes_threads_for_requests_are_stuck() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let mut stopped = Vec::new();
    for node in cluster.nodes() {
        for thread in fs::read_dir(format!("/proc/{}/task", node.pid()?))?.flatten() {
            if fs::read_to_string(thread.path().join("comm")).is_ok_and(|it| it == "request\n") {
                let id = thread.file_name().to_string_lossy().parse()?;
                stopped.push(StoppedThread::new(Pid::from_raw(id))?);
            }
        }
    }
    ensure!(stopped.len() >= 3, "the threads have another name");
    reprice(&cluster, 1)?;
    drop(stopped);
    expect_prices(&cluster.http(0), 1)
}
