//! Starting and stopping a dev cluster's processes.
//!
//! The processes to stop are not only our children: a user may have restarted one, or an earlier
//! run may have left them behind. A pid file cannot be trusted either, because the pid may have
//! been reused, and the folder may have been emptied or restored from a copy. So processes are
//! recognised by their command lines, which name this cluster and a folder under the dev folder.

use std::ffi::{OsStr, OsString};
use std::fmt;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, Signal, System, UpdateKind};
use tokio::time::sleep;

use super::dev_folder::DevFolder;
use crate::cluster_manifest::Process;
use crate::postgres;
use crate::retry::{POLL_INTERVAL, retry};

const TERMINATE_TIMEOUT: Duration = Duration::from_secs(3);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_TAIL_LINES: usize = 5;

/// The processes of one dev cluster.
pub struct ChildProcesses {
    home: PathBuf,
    cluster: String,
    started: Vec<(String, Child)>,
}

/// The exit of a process that `dev` started.
pub struct ProcessExit {
    name: String,
    status: ExitStatus,
    log: PathBuf,
}

impl ChildProcesses {
    pub fn new(home: &DevFolder) -> Self {
        let cluster = home.topology().cluster.clone();
        ChildProcesses { home: home.path().into(), cluster, started: Vec::new() }
    }

    /// Starts `process`, and returns its pid.
    pub fn start(&mut self, process: &Process) -> Result<u32> {
        let spawn = || {
            // An error in a log may quote a statement or a row.
            let logs = self.home.join("logs");
            fs::create_dir_all(&logs)?;
            fs::set_permissions(&logs, Permissions::from_mode(0o700))?;
            let log = File::options().create(true).append(true).open(self.log(&process.name))?;
            let mut command = Command::new(&process.command[0]);
            command.args(&process.command[1..]).stdin(Stdio::null());
            command.stdout(log.try_clone()?).stderr(log).spawn()
        };
        let child = spawn().with_context(|| format!("cannot start {}", process.name))?;
        let pid = child.id();
        self.started.push((process.name.clone(), child));
        Ok(pid)
    }

    /// Waits for a child to end, and reaps it.
    pub async fn next_exit(&mut self) -> ProcessExit {
        loop {
            // Ctrl-C reaches the children too. Sleeping first lets us handle it before we report
            // their exits.
            sleep(POLL_INTERVAL).await;
            if let Some(exit) = self.reap() {
                return exit;
            }
        }
    }

    /// Stops every process of the cluster, including those that we did not start, and waits for
    /// them.
    pub async fn stop_all(&mut self) -> Result<()> {
        // SIGTERM would have members hand over to others that are stopping too, and PostgreSQL wait
        // for its clients. A paused process must be resumed before it can handle a signal.
        let signals = [Signal::Interrupt, Signal::Continue];
        let politely = retry(TERMINATE_TIMEOUT, || self.signal(&signals));
        if politely.await.is_err() {
            retry(KILL_TIMEOUT, || self.signal(&[Signal::Kill])).await?;
        }
        // An exiting process loses its command line before it releases the lock on its folder.
        for entry in fs::read_dir(&self.home).into_iter().flatten().flatten() {
            let dir = entry.path();
            if let (true, Ok(folder)) = (dir.join("pid").exists(), File::open(&dir)) {
                retry(TERMINATE_TIMEOUT, || folder.try_lock_shared()).await.map_err(|_| {
                    anyhow!("{} is still in use; stop the process in its pid file", dir.display())
                })?;
            }
        }
        Ok(())
    }

    /// Sends `signals` to every process that is left, and fails if there was any.
    fn signal(&mut self, signals: &[Signal]) -> Result<()> {
        while self.reap().is_some() {}
        let mut system = System::new()?;
        let commands = ProcessRefreshKind::nothing().without_tasks().with_cmd(UpdateKind::Always);
        system.refresh_processes_specifics(ProcessesToUpdate::All, true, commands);

        let mut left: Vec<_> = self.started.iter().map(|(_, child)| child.id()).collect();
        for (pid, process) in system.processes() {
            if left.contains(&pid.as_u32()) || self.owns(process.cmd()) {
                let is_postgres = self.is_postmaster(process.cmd());
                for &signal in signals {
                    process.kill_with(if is_postgres { for_postmaster(signal) } else { signal });
                }
                left.push(pid.as_u32());
            }
        }
        ensure!(left.is_empty(), "cannot stop the process with pid {}", left[0]);
        Ok(())
    }

    fn owns(&self, command: &[OsString]) -> bool {
        let flag =
            |name: &str| command.windows(2).find(|pair| pair[0] == name).map(|pair| &*pair[1]);
        let is_member = command
            .get(1)
            .is_some_and(|verb| verb == "node" || verb == "store" || verb == "connector")
            && flag("--cluster") == Some(OsStr::new(&self.cluster))
            && flag("--dir").and_then(|dir| Path::new(dir).parent()) == Some(&self.home);
        is_member || self.is_postmaster(command)
    }

    fn is_postmaster(&self, command: &[OsString]) -> bool {
        let start = postgres::label(&self.cluster, &self.home.join("store-"));
        matches!(command, [_, label] if label.as_encoded_bytes().starts_with(start.as_encoded_bytes()))
    }

    fn reap(&mut self) -> Option<ProcessExit> {
        let mut children = self.started.iter_mut().enumerate();
        let (at, status) =
            children.find_map(|(at, (_, child))| Some((at, child.try_wait().ok()??)))?;
        let (name, _) = self.started.remove(at);
        Some(ProcessExit { log: self.log(&name), name, status })
    }

    fn log(&self, name: &str) -> PathBuf {
        self.home.join("logs").join(format!("{name}.log"))
    }
}

/// Translates a signal for PostgreSQL. SIGKILL would leave its backends running.
fn for_postmaster(signal: Signal) -> Signal {
    match signal {
        Signal::Kill => Signal::Quit,
        other => other,
    }
}

impl ProcessExit {
    /// Describes the exit, with the end of the log, which usually has the reason.
    pub fn with_log_tail(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let last = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n  ");
        format!("{self}, which ends:\n  {last}")
    }
}

impl fmt::Display for ProcessExit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} has ended ({}); see {}", self.name, self.status, self.log.display())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_cluster_in_this_folder_is_ours() {
        let children =
            ChildProcesses { home: "/data".into(), cluster: "dev-1".into(), started: vec![] };
        let owns = |line: &str| children.owns(&line.split(' ').map(Into::into).collect::<Vec<_>>());
        assert!(owns("snapdex node --dir /data/node-1 --cluster dev-1"));
        assert!(!owns("snapdex node --dir /copy/node-1 --cluster dev-1"));
        assert!(!owns("snapdex node --dir /data/node-1 --cluster dev-2"));
        assert!(owns("postgres --dev.store=dev-1:/data/store-1"));
        assert!(owns("postgres --dev.store=dev-1:/data/store-2"));
        assert!(!owns("postgres --dev.store=dev-1:/copy/store-1"));
        assert!(!owns("grep -- --dir /data/node-1 --cluster dev-1"));
    }
}
