//! What can be done to a cluster: its processes killed, paused and restarted, and their disks lost.

use std::fs::{self, File};
use std::net::TcpListener;
use std::process::{Command, ExitStatus};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::{Cluster, Process, ProcessGroup, wait_for};

impl Process {
    /// The pid that it last wrote in its folder.
    pub fn pid(&self) -> Result<i32> {
        Ok(fs::read_to_string(self.dir.join("pid"))?.trim().parse()?)
    }

    /// The most memory that it has had since it started.
    pub fn peak_memory_mib(&self) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid()?))?;
        let line =
            status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no peak")?;
        Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? >> 10)
    }

    /// Whether it is running or paused. A process holds its folder's lock for as long as it lives.
    pub fn is_alive(&self) -> bool {
        File::open(&self.dir)
            .is_ok_and(|dir| dir.try_lock_shared().is_err() || dir.unlock().is_err())
    }

    pub(crate) fn signal(&self, signal: Signal) -> Result<()> {
        // The pid of a dead process may be another's by now.
        ensure!(self.is_alive(), "{} is not running", self.name);
        Ok(kill(Pid::from_raw(self.pid()?), signal)?)
    }

    /// Waits until it has let go of its folder, its shared memory and its port for clients.
    pub fn wait_until_gone(&self) -> Result<()> {
        wait_for("a process to end", || {
            ensure!(!self.is_alive(), "{} is still running", self.name);
            ensure!(!self.has_attached_memory(), "the memory of {} is still attached", self.name);
            TcpListener::bind(&self.address)?;
            Ok(())
        })
    }
}

impl Cluster {
    /// Kills a process with SIGKILL, and waits until it has gone. Of PostgreSQL it kills only the
    /// postmaster, and waits for the rest to notice.
    pub fn kill(&self, name: &str) -> Result<()> {
        self.end_by(name, Signal::SIGKILL)
    }

    /// Ends a process with SIGTERM, and waits until it has gone.
    pub fn terminate(&self, name: &str) -> Result<()> {
        self.end_by(name, Signal::SIGTERM)
    }

    fn end_by(&self, name: &str, signal: Signal) -> Result<()> {
        let process = self.process(name)?;
        process.signal_children(Signal::SIGCONT);
        process.signal(signal)?;
        process.wait_until_gone()?;
        let child = self.running().children.remove(name);
        child.map(|mut child| child.wait()).transpose()?;
        Ok(())
    }

    /// Freezes a process, with its children. Its connections stay open.
    pub fn pause(&self, name: &str) -> Result<()> {
        let process = self.process(name)?;
        process.signal(Signal::SIGSTOP)?;
        wait_until_stopped(process.pid()?)?;
        process.signal_children(Signal::SIGSTOP).into_iter().try_for_each(wait_until_stopped)
    }

    /// Lets a paused process go on.
    pub fn resume(&self, name: &str) -> Result<()> {
        let process = self.process(name)?;
        process.signal_children(Signal::SIGCONT);
        process.signal(Signal::SIGCONT)
    }

    /// Deletes the folder of a process that has been killed.
    pub fn wipe(&self, name: &str) -> Result<()> {
        let process = self.process(name)?;
        ensure!(!process.is_alive(), "kill {name} before wiping it");
        process.free_shared_memory();
        Ok(fs::remove_dir_all(&process.dir)?)
    }

    /// Starts a killed process by its `command`. It has its folder on return, and may be far behind.
    pub fn restart(&self, name: &str) -> Result<()> {
        let process = self.process(name)?;
        ensure!(!process.is_alive(), "kill {name} before restarting it");
        self.spawn(name, Command::new(&process.command[0]).args(&process.command[1..]))?;
        let pid = self.running().children[name].id() as i32;
        let started = wait_for("a process to claim its folder", || {
            let exited = self.has_exited(name)?;
            ensure!(exited || process.pid()? == pid, "{name} has not written its pid");
            Ok(!exited)
        })?;
        ensure!(started, "{name} ended at once\n{}", self.logs());
        Ok(())
    }

    /// Kills every process at the same instant, `dev` among them.
    pub fn kill_all(&self) -> Result<()> {
        self.kill_backends();
        self.kill_postmasters();
        {
            let mut running = self.running();
            running.kill();
            running.group = ProcessGroup::new()?;
        }
        self.processes().iter().try_for_each(Process::wait_until_gone)
    }

    /// Sends `dev` alone a signal, and waits for it to end.
    pub fn signal_dev(&self, signal: Signal) -> Result<ExitStatus> {
        let mut dev = self.running().children.remove("dev").context("dev is not running")?;
        kill(Pid::from_raw(dev.id() as i32), signal)?;
        wait_for("dev to end", || dev.try_wait()?.context("it is still running"))
    }

    /// Runs `dev` again after it has ended, and returns when the cluster is green.
    pub fn restart_all(&self) -> Result<()> {
        self.run_dev().map(drop)
    }
}

/// On a busy machine its other threads run on until the one that got the signal has a turn.
pub(crate) fn wait_until_stopped(pid: i32) -> Result<()> {
    wait_for("every thread to stop", || {
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten() {
            let status = fs::read_to_string(thread?.path().join("status"))?;
            ensure!(status.contains("(stopped)") || status.contains("(zombie)"), "{pid} runs on");
        }
        Ok(())
    })
}
