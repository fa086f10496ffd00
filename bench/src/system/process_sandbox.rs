//! The folder, ports and processes of a system that Snapdex is compared with (a *peer*).
//!
//! Neither OpenSearch nor PostgreSQL runs as root, so root runs them as `nobody`. Ports and paths are given
//! on command lines and never written into the data. So a loaded folder can be saved, and copied for each
//! of several runs.

use std::fs::{self, File};
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use serde_json::Value;
use snapdex_tests::{Ports, ProcessGroup, TIMEOUT, ends_of_logs, server_user};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::options::Options;

const FIGURES: &str = "figures.json";
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping it stops the processes and deletes the folder.
pub struct ProcessSandbox {
    /// Each process, and the signal that stops it at once.
    children: Mutex<Vec<(Child, Signal)>>,
    group: ProcessGroup,
    ports: Ports,
    dir: TempDir,
}

impl ProcessSandbox {
    /// A new folder, which is a copy of a saved one if the options name any.
    pub fn new(options: &Options) -> Result<ProcessSandbox> {
        let dir = TempDir::with_prefix_in("snapdex-peer-", std::path::absolute(&options.dir)?)?;
        if let Some(saved) = &options.start_from {
            finish(Command::new("cp").arg("-a").arg(saved.join(".")).arg(dir.path()))?;
            // Or the copy would be written out in the middle of a measurement.
            finish(Command::new("sync").arg("--file-system").arg(dir.path()))?;
        }
        let group = ProcessGroup::new()?;
        let ports = Ports::reserve()?;
        let host = ProcessSandbox { children: Mutex::default(), group, ports, dir };
        host.folder("")?;
        host.folder("logs")?;
        Ok(host)
    }

    /// The figures that a folder was saved with.
    pub fn saved_figures(saved: &Path) -> Result<Value> {
        let figures = fs::read(saved.join(FIGURES));
        let figures = figures.with_context(|| format!("nothing was saved in {saved:?}"))?;
        Ok(serde_json::from_slice(&figures)?)
    }

    pub fn port(&self, number: usize) -> u16 {
        self.ports.first() + number as u16
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Makes a folder that the processes may write in.
    pub fn folder(&self, name: &str) -> Result<PathBuf> {
        let path = self.path(name);
        fs::create_dir_all(&path)?;
        chown(&path, server_user(), server_user())?;
        Ok(path)
    }

    /// A command that runs on `cores`.
    pub fn command(&self, program: &Path, cores: &[usize]) -> Command {
        let cores: Vec<_> = cores.iter().map(usize::to_string).collect();
        let mut command = Command::new("taskset");
        command.arg("--cpu-list").arg(cores.join(",")).arg(program).current_dir(&self.dir);
        if let Some(user) = server_user() {
            command.uid(user).gid(user);
        }
        command
    }

    /// Starts a server that logs under `name`, and returns its pid.
    pub fn spawn(&self, name: &str, command: &mut Command, stop: Signal) -> Result<u32> {
        let log = File::create(self.path(&format!("logs/{name}.log")))?;
        let child = self.group.spawn(command.stdout(log.try_clone()?).stderr(log))?;
        let pid = child.id();
        self.children.lock().push((child, stop));
        Ok(pid)
    }

    /// Repeats `attempt` until it succeeds, unless a server dies or the time limit expires.
    pub async fn wait_for<F: Future<Output = Result<()>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        while let Err(error) = attempt().await {
            let has_died = |(child, _): &mut (Child, _)| !matches!(child.try_wait(), Ok(None));
            if self.children.lock().iter_mut().any(has_died) || Instant::now() > deadline {
                return Err(error.context("a server has died, or will not become ready"));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Stops every server, and moves the folder to `to`.
    pub fn save(&self, to: &Path, figures: &Value) -> Result<()> {
        self.stop();
        fs::write(self.path(FIGURES), figures.to_string())?;
        finish(Command::new("mv").arg("--no-target-directory").arg(self.dir.path()).arg(to))
    }

    pub fn logs(&self) -> String {
        ends_of_logs(&self.path("logs"))
    }

    fn stop(&self) {
        for (mut child, signal) in self.children.lock().drain(..).rev() {
            if let Ok(None) = child.try_wait() {
                _ = kill(Pid::from_raw(child.id() as i32), signal);
                _ = child.wait();
            }
        }
    }
}

impl Drop for ProcessSandbox {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Runs a command to its end, and fails with what it said unless it succeeds.
pub fn finish(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let said = [output.stdout, output.stderr].concat();
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&said));
    Ok(())
}
