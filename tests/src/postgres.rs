//! What is different about a cluster whose store is PostgreSQL: it is a family of processes, any of
//! which can be killed.

use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use nix::libc::{FUTEX_PRIVATE_FLAG, FUTEX_WAIT_BITSET, SYS_futex};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::faults::wait_until_stopped;
use crate::{Cluster, Process, wait_for};

/// What a statement's error says if the relay ends while it runs.
const RELAY_LOST: &str = "has lost its connection to the Snapdex relay";

/// Makes a second attempt if the relay ends during the first. That of a restored database may start
/// again once, to repair its incarnation.
pub fn again_if_relay_is_lost<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    match attempt() {
        Err(error) if format!("{error:#}").contains(RELAY_LOST) => attempt(),
        outcome => outcome,
    }
}

impl Process {
    /// Whether it is a real PostgreSQL.
    pub fn is_postgres(&self) -> bool {
        self.command.iter().any(|word| word == "--postgres")
    }

    /// The pids of its children, which only PostgreSQL has.
    pub fn children(&self) -> Result<Vec<i32>> {
        let parent = format!("PPid:\t{}", self.pid()?);
        let is_child = |pid: &i32| {
            let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
            status.lines().any(|line| line == parent)
        };
        let names = fs::read_dir("/proc")?.flatten().map(|entry| entry.file_name());
        Ok(names.filter_map(|name| name.to_str()?.parse().ok()).filter(is_child).collect())
    }

    /// Signals the children of a PostgreSQL that is alive, and returns them. Each leads a session of
    /// its own, so no signal to a group reaches them.
    pub(crate) fn signal_children(&self, signal: Signal) -> Vec<i32> {
        let is_running = self.is_postgres() && self.is_alive();
        let children = if is_running { self.children().unwrap_or_default() } else { Vec::new() };
        children.iter().for_each(|&child| _ = kill(Pid::from_raw(child), signal));
        children
    }

    /// Removes the System V memory of a PostgreSQL that was killed. It is a few bytes, but the
    /// machine has room for only some thousands of such segments.
    pub(crate) fn free_shared_memory(&self) {
        if let Some([_, id]) = self.shared_memory() {
            _ = std::process::Command::new("ipcrm").args(["-m", &id]).output();
        }
    }

    /// Whether that memory is still attached, in which case PostgreSQL refuses to start. It can be
    /// after all its processes have ended: whoever reads about one in `/proc` keeps its memory.
    pub(crate) fn has_attached_memory(&self) -> bool {
        const ATTACHMENTS_COLUMN: usize = 6;
        let Some([key, id]) = self.shared_memory() else { return false };
        let segments = fs::read_to_string("/proc/sysvipc/shm").unwrap_or_default();
        let mut segments = segments.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        segments.any(|it| it.starts_with(&[&key, &id]) && it[ATTACHMENTS_COLUMN] != "0")
    }

    /// The key and the id of the System V memory that its lock file names.
    fn shared_memory(&self) -> Option<[String; 2]> {
        let lock = fs::read_to_string(self.dir.join("data/postmaster.pid")).ok()?;
        let words = lock.lines().nth(6)?.split_whitespace().map(String::from);
        Vec::from_iter(words).try_into().ok()
    }
}

impl Cluster {
    /// Whether its store is PostgreSQL.
    pub fn is_postgres(&self) -> bool {
        self.processes().iter().any(Process::is_postgres)
    }

    /// The pid of the extension's relay, once it runs.
    pub fn relay_pid(&self) -> Result<i32> {
        let is_relay = |pid: &i32| {
            fs::read_to_string(format!("/proc/{pid}/cmdline"))
                .is_ok_and(|title| title.contains("snapdex relay"))
        };
        wait_for("the relay to start", || {
            self.stores()[0].children()?.into_iter().find(is_relay).context("there is none")
        })
    }

    /// Stops the relay with SIGSTOP while it holds none of PostgreSQL's internal locks, and returns it.
    /// Any process that is stopped with one, as while it flushes the WAL, stops the whole server.
    pub fn pause_relay(&self) -> Result<Pid> {
        let relay = Pid::from_raw(self.relay_pid()?);
        wait_for("the relay to be stopped while it is idle", || {
            kill(relay, Signal::SIGSTOP)?;
            wait_until_stopped(relay.as_raw())?;
            if is_known_to_be_busy(relay)? {
                kill(relay, Signal::SIGCONT)?;
                bail!("it was busy");
            }
            Ok(relay)
        })
    }

    /// Kills the children of a postmaster that is about to be killed. It is stopped first, so that it
    /// neither starts nor mourns any meanwhile.
    pub(crate) fn kill_backends(&self) {
        for store in self.processes().iter().filter(|store| store.is_postgres()) {
            _ = store.signal(Signal::SIGSTOP);
            store.signal_children(Signal::SIGKILL);
        }
    }

    /// Kills the postmasters that are outside the harness's process group, as Patroni's are.
    pub(crate) fn kill_postmasters(&self) {
        let stores = self.processes().iter().filter(|store| store.is_postgres());
        stores.for_each(|store| _ = store.signal(Signal::SIGKILL));
    }

    /// Kills a backend or the relay with SIGKILL. The postmaster then ends all its other children,
    /// and this returns once they have gone. It recovers by itself.
    pub fn kill_child(&self, pid: i32) -> Result<()> {
        let postmaster = self.stores()[0];
        let before = postmaster.children()?;
        ensure!(before.contains(&pid), "{pid} is no child of the postmaster");
        kill(Pid::from_raw(pid), Signal::SIGKILL)?;
        wait_for("the postmaster to end its children", || {
            let now = postmaster.children()?;
            ensure!(!now.iter().any(|child| before.contains(child)), "some are left: {now:?}");
            Ok(())
        })
    }
}

/// Whether a relay's main thread was stopped anywhere but in a wait for its other threads. PostgreSQL's
/// own waits are between processes, so their futexes are not private. Only a user who may trace the
/// relay can tell.
fn is_known_to_be_busy(relay: Pid) -> Result<bool> {
    let call = match fs::read_to_string(format!("/proc/{relay}/syscall")) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(false),
        call => call?,
    };
    let private_wait = format!("{:#x}", FUTEX_WAIT_BITSET | FUTEX_PRIVATE_FLAG);
    Ok(match Vec::from_iter(call.split_whitespace())[..] {
        [number, _, operation, ..] => number != SYS_futex.to_string() || operation != private_wait,
        _ => true,
    })
}
