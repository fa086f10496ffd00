//! The registry of one server's sessions. Each has a number in place of PostgreSQL's process id.
//! With it, one connection can cancel another's statement, or see which sessions block another.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use snapdex_rows::{Database, LockOwner};
use tokio::sync::watch;

use crate::error::{Result, SqlState};

/// The maximum number of sessions on one server.
pub const MAX_SESSIONS: usize = 4096;

pub(crate) struct BackendRegistry {
    table: Mutex<BackendTable>,
    max_sessions: usize,
}

#[derive(Default)]
struct BackendTable {
    last_pid: i32,
    entries: HashMap<i32, Arc<BackendEntry>>,
}

struct BackendEntry {
    secret: i32,
    cancel: watch::Sender<()>,
    /// Its latest transaction.
    owner: Mutex<Option<LockOwner>>,
}

/// One session's entry in the registry. Dropping it removes the entry.
pub(crate) struct Backend {
    pub pid: i32,
    entry: Arc<BackendEntry>,
    all: Arc<BackendRegistry>,
}

impl BackendRegistry {
    pub fn new(max_sessions: usize) -> BackendRegistry {
        BackendRegistry { table: Mutex::default(), max_sessions }
    }

    pub fn join(self: &Arc<Self>) -> Result<Backend> {
        let mut register = self.table.lock();
        if register.entries.len() >= self.max_sessions {
            return Err(SqlState::TOO_MANY_CONNECTIONS.because("sorry, too many clients already"));
        }
        let mut pid = register.last_pid % i32::MAX + 1;
        while register.entries.contains_key(&pid) {
            pid = pid % i32::MAX + 1;
        }
        let secret = rand::random();
        let cancel = watch::Sender::new(());
        let entry = Arc::new(BackendEntry { secret, cancel, owner: Mutex::default() });
        register.last_pid = pid;
        register.entries.insert(pid, entry.clone());
        Ok(Backend { pid, entry, all: self.clone() })
    }

    pub fn cancel(&self, pid: i32, secret: i32) {
        if let Some(entry) = self.table.lock().entries.get(&pid).filter(|it| it.secret == secret) {
            entry.cancel.send_replace(());
        }
    }
}

impl Backend {
    pub fn secret(&self) -> i32 {
        self.entry.secret
    }

    /// Changes with each request to cancel.
    pub fn cancellations(&self) -> watch::Receiver<()> {
        self.entry.cancel.subscribe()
    }

    pub fn begins(&self, transaction: LockOwner) {
        *self.entry.owner.lock() = Some(transaction);
    }

    /// The sessions that hold the lock that session `pid` is waiting for.
    pub fn blocking_pids(&self, pid: i32, database: &Database) -> Vec<i32> {
        let entries = &self.all.table.lock().entries;
        let waiter = entries.get(&pid).and_then(|entry| *entry.owner.lock());
        let blockers = waiter.map(|waiter| database.blockers(waiter)).unwrap_or_default();
        let blocks =
            |entry: &BackendEntry| entry.owner.lock().is_some_and(|it| blockers.contains(&it));
        entries.iter().filter(|(_, entry)| blocks(entry)).map(|(pid, _)| *pid).collect()
    }
}

impl Drop for Backend {
    fn drop(&mut self) {
        self.all.table.lock().entries.remove(&self.pid);
    }
}
