//! Processes that cannot outlive the test that started them.
//!
//! They join a process group led by a shell, which waits for a pipe from the test to close and then
//! kills the group. The kernel closes the pipe however the test ends.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

/// A group of processes, killed with all their children when this is dropped.
#[derive(Debug)]
pub struct ProcessGroup {
    leader: Child,
}

impl ProcessGroup {
    /// An empty group.
    pub fn new() -> io::Result<Self> {
        let leader = Command::new("sh")
            .args(["-c", "trap '' HUP; read -r _; kill -KILL 0"])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(ProcessGroup { leader })
    }

    /// Starts `command` in the group.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        command.process_group(self.leader.id() as i32).stdin(Stdio::null()).spawn()
    }

    /// Kills every process in the group at the same instant. Nothing more can join it.
    pub fn kill(&mut self) {
        if let Ok(None) = self.leader.try_wait() {
            _ = killpg(Pid::from_raw(self.leader.id() as i32), Signal::SIGKILL);
            _ = self.leader.wait();
        }
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn the_group_dies_when_the_pipe_closes() {
        let mut group = ProcessGroup::new().unwrap();
        let mut child = group.spawn(Command::new("sleep").arg("100")).unwrap();
        drop(group.leader.stdin.take());
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::SIGKILL as i32));
    }
}
