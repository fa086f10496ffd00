//! PostgreSQL's snapshots: this process's own, and what can be seen of other processes'.

use std::collections::BTreeSet;
use std::mem::offset_of;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::fence;

use pgrx::pg_sys::{self, TransactionId};
use snapdex_relay::backend::{BackendProcess, BackendTransaction};

use super::DatabaseId;
use super::shared_memory;
use super::transaction::next_xid;
use super::version;
use crate::xid::{PgSnapshot, Xid};

/// PostgreSQL's number for a command. It is used again after a command that failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommandId(pub u32);

/// A registered snapshot, whose rows `VACUUM` leaves alone.
pub struct Snapshot(pub(super) pg_sys::Snapshot);

/// Keeps `VACUUM` away from a snapshot's rows for longer than a statement, in this database only.
/// It must be released before the transaction commits. An abort releases it anyway.
pub struct SnapshotGuard {
    snapshot: pg_sys::Snapshot,
    owner: BackendTransaction,
}

/// Why a snapshot was not imported.
pub enum ImportError {
    /// The transaction already has a snapshot.
    TooLate,
    /// The exporting transaction has just ended.
    ExporterEnded,
    /// `old_snapshot_threshold` lets `VACUUM` remove its rows, and an importer would get no error.
    RowsAreNotKept,
}

/// This process and its transaction.
pub fn current_backend() -> BackendTransaction {
    // SAFETY: only this process writes these.
    unsafe {
        BackendTransaction {
            pid: pg_sys::MyProcPid,
            transaction: version::local_transaction(pg_sys::MyProc),
        }
    }
}

/// Whether the process is still in this transaction.
pub fn is_running(backend: BackendTransaction) -> bool {
    // SAFETY: the array's entries are never freed, and each field is read in one piece. The pid is
    // read last, in case the entry has passed to another process.
    unsafe {
        let process = pg_sys::BackendPidGetProc(backend.pid);
        if process.is_null() {
            return false;
        }
        let transaction = version::local_transaction(process);
        fence(SeqCst);
        backend
            == BackendTransaction { pid: (&raw const (*process).pid).read_volatile(), transaction }
    }
}

impl SnapshotGuard {
    pub fn release(self) {
        assert!(self.owner == current_backend(), "a guard outlived its transaction");
        // SAFETY: it was registered with this transaction's owner.
        unsafe {
            pg_sys::UnregisterSnapshotFromOwner(self.snapshot, pg_sys::TopTransactionResourceOwner)
        }
    }
}

impl Snapshot {
    /// The snapshot of the calling query. For a cursor, it may be an old one.
    pub fn executing() -> Snapshot {
        // SAFETY: the active snapshot is asked for only if there is one.
        unsafe {
            match pg_sys::ActiveSnapshotSet() {
                true => Snapshot(pg_sys::RegisterSnapshot(pg_sys::GetActiveSnapshot())),
                false => Snapshot::of_transaction(),
            }
        }
    }

    /// The one that a new statement would get.
    pub fn of_transaction() -> Snapshot {
        // SAFETY: we are in a transaction, and registering makes a copy.
        Snapshot(unsafe { pg_sys::RegisterSnapshot(pg_sys::GetTransactionSnapshot()) })
    }

    /// A new snapshot, whatever the isolation level.
    pub fn latest() -> Snapshot {
        // SAFETY: as above. A parallel plan allows only catalogue snapshots, and one that is for no
        // cached catalogue is always new.
        unsafe {
            Snapshot(pg_sys::RegisterSnapshot(match pg_sys::IsInParallelMode() {
                true => pg_sys::GetCatalogSnapshot(pg_sys::Oid::INVALID),
                false => pg_sys::GetLatestSnapshot(),
            }))
        }
    }

    /// It sees its own transaction's commands before this.
    pub fn cid(&self) -> CommandId {
        // SAFETY: it is registered.
        CommandId(unsafe { (*self.0).curcid })
    }

    /// What it sees of other transactions. Subtransactions do not matter, as only whole
    /// transactions are in the feed.
    pub fn to_pg_snapshot(&self) -> PgSnapshot {
        // SAFETY: it is registered, and has that many ids.
        let (snapshot, listed, own) = unsafe {
            let snapshot = &*self.0;
            // A standby lists them all as subtransactions. If that list overflows, it loses only true ones.
            let (ids, count) = match snapshot.takenDuringRecovery {
                true => (snapshot.subxip, snapshot.subxcnt as usize),
                false => (snapshot.xip, snapshot.xcnt as usize),
            };
            let listed: Vec<_> = (0..count).map(|n| *ids.add(n)).collect();
            (snapshot, listed, pg_sys::GetTopTransactionIdIfAny())
        };
        let next = next_xid();
        let widen = |xid: TransactionId| next.nearest(xid.into());
        let xmin = widen(snapshot.xmin);
        let xmax = widen(snapshot.xmax);
        let own = Some(own).filter(|own| *own != TransactionId::INVALID);
        let mut running: Vec<_> = listed.into_iter().chain(own).map(widen).collect();
        running.retain(|xid| *xid < xmax);
        running.sort_unstable();
        PgSnapshot { xmin, xmax, running }
    }

    /// Whether it takes another transaction, or a subtransaction of one, to be running.
    pub fn excludes(&self, xid: Xid) -> bool {
        // SAFETY: it is registered.
        unsafe { pg_sys::XidInMVCCSnapshot((xid.0 as u32).into(), self.0) }
    }

    pub fn guard(&self) -> SnapshotGuard {
        // SAFETY: we are in a transaction, whose owner outlives its statements and savepoints.
        let snapshot =
            unsafe { pg_sys::RegisterSnapshotOnOwner(self.0, pg_sys::TopTransactionResourceOwner) };
        SnapshotGuard { snapshot, owner: current_backend() }
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            // SAFETY: we registered it, with the same resource owner.
            unsafe { pg_sys::UnregisterSnapshot(self.0) }
        }
    }
}

/// Whether any snapshot of a running query, a cursor or the transaction takes another transaction,
/// or a subtransaction of one, to be running.
pub(super) fn any_snapshot_excludes(xid: TransactionId) -> bool {
    // SAFETY: each of those snapshots is registered, and so is a node of one pairing heap. That has
    // the executing one too, and nothing here changes it during the walk.
    unsafe {
        if pg_sys::TransactionIdPrecedes(xid, pg_sys::TransactionXmin)
            || pg_sys::TransactionIdIsCurrentTransactionId(xid)
        {
            return false;
        }
        let executing = Snapshot::executing();
        let mut root = &raw mut (*executing.0).ph_node;
        while !(*root).prev_or_parent.is_null() {
            root = (*root).prev_or_parent;
        }
        let mut pending = vec![root];
        while let Some(node) = pending.pop() {
            let snapshot = node.byte_sub(offset_of!(pg_sys::SnapshotData, ph_node));
            if pg_sys::XidInMVCCSnapshot(xid, snapshot.cast()) {
                return true;
            }
            let neighbours = [(*node).first_child, (*node).next_sibling];
            pending.extend(neighbours.into_iter().filter(|it| !it.is_null()));
        }
        false
    }
}

/// Makes the snapshot that `find` returns the transaction's. `find` also returns the pid of the
/// backend that keeps `VACUUM` behind the snapshot's `xmin`. With none, the relay's slot must do so
/// until this returns, and the caller must check afterwards that it did.
pub fn import_snapshot(
    find: impl FnOnce() -> (PgSnapshot, Option<i32>),
) -> Result<(), ImportError> {
    // SAFETY: these read this process's own state.
    let is_late = unsafe {
        pg_sys::FirstSnapshotSet
            || pg_sys::GetTopTransactionIdIfAny() != TransactionId::INVALID
            || pg_sys::IsSubTransaction()
    };
    if is_late {
        return Err(ImportError::TooLate);
    }
    if version::has_old_snapshot_threshold() {
        return Err(ImportError::RowsAreNotKept);
    }
    let (pg_snapshot, exporter) = find();
    let narrow = |xid: Xid| TransactionId::from(xid.0 as u32);
    let mut running: Vec<_> = pg_snapshot.running.iter().copied().map(narrow).collect();
    let mut snapshot = pg_sys::SnapshotData {
        snapshot_type: pg_sys::SnapshotType::SNAPSHOT_MVCC,
        xmin: narrow(pg_snapshot.xmin),
        xmax: narrow(pg_snapshot.xmax),
        xip: running.as_mut_ptr(),
        xcnt: running.len() as u32,
        // Subtransactions are then looked up by their parents.
        suboverflowed: true,
        subxip: null_mut(),
        ..Default::default()
    };
    // SAFETY: the transaction has no snapshot yet, and the ids are copied into room for one from
    // each process. PostgreSQL asks that a process already has this `xmin`, and it may be ours.
    unsafe {
        assert!(running.len() <= pg_sys::GetMaxSnapshotXidCount() as usize);
        pg_sys::InvalidateCatalogSnapshot();
        if let Some(pid) = exporter {
            // A transaction that aborts loses its `xmin` before it can close its tokens.
            let exporter = pg_sys::BackendPidGetProc(pid);
            if exporter.is_null() || !pg_sys::ProcArrayInstallRestoredXmin(snapshot.xmin, exporter)
            {
                return Err(ImportError::ExporterEnded);
            }
        } else {
            (&raw mut (*pg_sys::MyProc).xmin).write_volatile(snapshot.xmin);
        }
        pg_sys::RestoreTransactionSnapshot(&mut snapshot, pg_sys::MyProc.cast());
    }
    Ok(())
}

/// Makes `VACUUM` respect this process's snapshots in every database. It must be connected to none.
pub(super) fn hold_vacuum_in_every_database() {
    // SAFETY: the flags and their copy are changed together, under the lock, as a WAL sender does.
    unsafe {
        pg_sys::LWLockAcquire(process_array_lock(), pg_sys::LWLockMode::LW_EXCLUSIVE);
        let own = pg_sys::MyProc;
        (*own).statusFlags |= pg_sys::PROC_AFFECTS_ALL_HORIZONS as u8;
        *(*pg_sys::ProcGlobal).statusFlags.add((*own).pgxactoff as usize) = (*own).statusFlags;
        pg_sys::LWLockRelease(process_array_lock());
    }
}

fn process_array_lock() -> *mut pg_sys::LWLock {
    /// Its place in `lwlocknames.h`, which has been the same in every version.
    const PROC_ARRAY_LOCK: usize = 4;
    // SAFETY: the array has that entry.
    unsafe { &raw mut (*pg_sys::MainLWLockArray.add(PROC_ARRAY_LOCK)).lock }
}

/// The processes that are connected to these databases, at one instant.
pub fn processes(databases: &BTreeSet<DatabaseId>) -> Vec<BackendProcess> {
    let next = next_xid();
    // SAFETY: the array has `allProcCount` entries, and each field is read in one piece. With the
    // lock held exclusively, no snapshot is being taken or passed from one process to another.
    unsafe {
        let lock = process_array_lock();
        let all = pg_sys::ProcGlobal;
        let describe = |at: usize| {
            let it = (*all).allProcs.add(at);
            let pid = (&raw const (*it).pid).read_volatile();
            let xmin = (&raw const (*it).xmin).read_volatile();
            let database = (&raw const (*it).databaseId).read_volatile();
            let is_ours = databases.contains(&DatabaseId(database.to_u32()));
            let is_vacuum = u32::from((*it).statusFlags) & pg_sys::PROC_IN_VACUUM != 0;
            // A statement takes its snapshot before any hook can clear the flag, so that counts
            // only while the backend waits for its client. It is therefore read second.
            let is_idle = (&raw const (*it).wait_event_info).read_volatile()
                == pg_sys::WaitEventClient::WAIT_EVENT_CLIENT_READ;
            fence(SeqCst);
            let slot = shared_memory::slots().get(at);
            let is_done = is_idle && slot.is_some_and(|it| it.is_done_with_snapshots.load(SeqCst));
            let transaction = version::local_transaction(it);
            let has_only_snapshot = transaction != 0
                && slot.is_some_and(|it| it.with_only_snapshot.load(SeqCst) == transaction);
            (is_ours && pid != 0 && !is_vacuum).then(|| BackendProcess {
                backend: BackendTransaction { pid, transaction },
                id_after_only_snapshot: has_only_snapshot.then_some(next),
                xmin: (xmin != TransactionId::INVALID && !is_done)
                    .then(|| next.nearest(xmin.into())),
                waits_for_lock: !(&raw const (*it).waitLock).read_volatile().is_null(),
            })
        };
        pg_sys::LWLockAcquire(lock, pg_sys::LWLockMode::LW_EXCLUSIVE);
        let mut processes = Vec::from_iter((0..(*all).allProcCount as usize).filter_map(describe));
        pg_sys::LWLockRelease(lock);
        // A snapshot may have been taken since `next` was read.
        let later = next_xid();
        processes
            .iter_mut()
            .flat_map(|it| &mut it.id_after_only_snapshot)
            .for_each(|it| *it = later);
        processes
    }
}
