//! The counters that backends and the relay share in memory.
//!
//! PostgreSQL zeroes them whenever a process crashes, so no count is left raised by one that died.

use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, AtomicU8, AtomicU32, AtomicU64};

use pgrx::{pg_guard, pg_sys};
use snapdex_mvcc::Incarnation;
use snapdex_protocol::record::Epoch;

use super::client_output::NonBlockingOutput;
use super::version;
use crate::epoch_obstacle::EpochObstacle;
use crate::file_times::FileTimes;
use crate::xid::Xid;

pub struct RelaySharedCounters {
    /// The number of the relay's incarnation while it serves, and otherwise 0.
    incarnation: AtomicU64,
    /// How many relays have been started since one last served.
    starts: AtomicU32,
    /// Raised whenever a generation starts or stops capturing, or may be about to.
    captures: AtomicU64,
    /// The highest id of any transaction that has announced a change to a catalogue.
    highest_editor: AtomicU64,
    /// One more than the value of `captures` for which the saved catalogues are exact, or 0.
    pub saved_catalogues: AtomicU64,
    /// The highest `xmin` of any pin so far, open or not.
    newest_pin: AtomicU64,
    /// Whether a relay has durably noted the recovery with which this memory began, or that needs no check.
    pub has_noted_recovery: AtomicBool,
    pub has_standby_worker: AtomicBool,
    /// The database in which a column marker has just left no index without marks, or 0.
    pub marked_database: AtomicU32,
    /// Whether the standby's last worker has saved its registered snapshots.
    pub has_saved_snapshots: AtomicBool,
    /// The redo point of the last restartpoint before this server's promotion, or 0.
    pub standby_redo: AtomicU64,
    /// The pid of the WAL sender to which this standby last connected.
    pub upstream_sender: AtomicI32,
    /// Whether this is a standby that may be enrolled, or was promoted from one and has since neither
    /// got the epoch nor detached. The old primary may still be answering searches.
    pub must_depose_primary: AtomicBool,
    /// The number of the last incarnation that was served.
    last_incarnation: AtomicU64,
    /// The number and the nonce of the epoch that this server has been granted, or zeros. It is
    /// nowhere on disk, so that no copy of the server has it.
    epoch: [AtomicU64; 2],
    /// The last nonce that a relay has logged, or 0. The WAL cannot have gone back since, even if the
    /// feed is lost.
    pub last_nonce: AtomicU64,
    /// An [`EpochObstacle`], or 0.
    obstacle: AtomicU8,
    /// How many superusers' builds have asked the relay to take the cluster over, and how many of
    /// those requests the map has refused.
    pub takeovers_asked: AtomicU64,
    pub takeovers_refused: AtomicU64,
}

/// Keeps the next incarnation from beginning, while a writer of this one commits.
pub struct IncarnationCommitFence {
    xid: &'static AtomicU64,
    /// A client could otherwise keep the fence for good, by reading nothing. Dropping this may
    /// wait for the client, which is after the fence has been released.
    _output: NonBlockingOutput,
}

/// What one process tells the relay. There is one for each process that can run a transaction.
pub(super) struct ProcessSlot {
    /// The id that it holds a fence for, or 0.
    fence: AtomicU64,
    /// The id of its transaction, if that is announcing a change to the catalogue, or 0.
    edit: AtomicU64,
    /// Whether its last statement left it no snapshot that it can still search at.
    pub is_done_with_snapshots: AtomicBool,
    /// Its own number for its transaction, if that has taken the only snapshot that it will have, or 0.
    pub with_only_snapshot: AtomicU32,
}

/// A process that holds an [`IncarnationCommitFence`].
pub struct FenceHolder {
    /// The transaction that it is committing or preparing.
    pub xid: Xid,
    pub pid: i32,
    pub waits_for_lock: bool,
    /// If so, its commit or its `PREPARE` is on disk.
    pub waits_for_standby: bool,
}

/// Lists this process in [`catalogue_editors`], until it is dropped.
pub struct CatalogueEditGuard(&'static AtomicU64);

static SHARED: AtomicPtr<RelaySharedCounters> = AtomicPtr::new(null_mut());
static NEXT_HOOKS: OnceLock<(pg_sys::shmem_request_hook_type, pg_sys::shmem_startup_hook_type)> =
    OnceLock::new();

impl RelaySharedCounters {
    /// The incarnation that is being served, without its nonce. No number is used twice while this
    /// memory exists.
    pub fn incarnation(&self) -> Option<Incarnation> {
        Some(Incarnation::new(self.incarnation.load(SeqCst), 0)).filter(|it| it.number() != 0)
    }

    pub fn set_incarnation(&self, incarnation: Option<Incarnation>) {
        let number = incarnation.unwrap_or_default().number();
        self.last_incarnation.fetch_max(number, SeqCst);
        self.incarnation.store(number, SeqCst);
    }

    pub fn last_incarnation(&self) -> Incarnation {
        Incarnation::new(self.last_incarnation.load(SeqCst), 0)
    }

    /// Only the relay may use the nonce, since another process could read it as it changes.
    pub fn epoch(&self) -> Option<Epoch> {
        let [number, nonce] = self.epoch.each_ref().map(|it| it.load(SeqCst));
        (number != 0).then_some(Epoch { number, nonce })
    }

    pub fn set_epoch(&self, epoch: Option<Epoch>) {
        let Epoch { number, nonce } = epoch.unwrap_or(Epoch { number: 0, nonce: 0 });
        self.epoch[1].store(nonce, SeqCst);
        self.epoch[0].store(number, SeqCst);
    }

    /// Whether an incarnation is being served under the epoch that this server has been granted.
    pub fn serves_with_epoch(&self) -> bool {
        self.incarnation().zip(self.epoch()).is_some_and(|(it, epoch)| it.epoch() == epoch.number)
    }

    pub fn obstacle(&self) -> Option<EpochObstacle> {
        let code = self.obstacle.load(SeqCst);
        EpochObstacle::ALL.into_iter().find(|&obstacle| obstacle as u8 == code)
    }

    pub fn set_obstacle(&self, obstacle: Option<EpochObstacle>) {
        self.obstacle.store(obstacle.map_or(0, |it| it as u8), SeqCst);
    }

    /// Counts a relay's start, and returns how many there have been since one last served.
    pub fn count_start(&self) -> u32 {
        self.starts.fetch_add(1, SeqCst).wrapping_add(1)
    }

    pub fn reset_starts(&self) {
        self.starts.store(0, SeqCst);
    }

    /// A fence for `xid`, if `incarnation` is still being served. A new relay first clears the
    /// incarnation and then looks for fences, so either it sees this one or we see that it has come.
    pub fn fence(&self, incarnation: Incarnation, xid: Xid) -> Option<IncarnationCommitFence> {
        let own = &own_slot().fence;
        assert_eq!(own.swap(xid.0, SeqCst), 0, "a process commits one transaction at a time");
        let fence = IncarnationCommitFence { xid: own, _output: NonBlockingOutput::begin() };
        Some(fence).filter(|_| self.incarnation() == Some(incarnation))
    }

    pub fn edit(&self, xid: Xid) -> CatalogueEditGuard {
        own_slot().edit.store(xid.0, SeqCst);
        self.highest_editor.fetch_max(xid.0, SeqCst);
        self.captures_changed();
        CatalogueEditGuard(&own_slot().edit)
    }

    pub fn highest_editor(&self) -> Xid {
        Xid(self.highest_editor.load(SeqCst))
    }

    pub fn record_pin(&self, xmin: Xid) {
        self.newest_pin.fetch_max(xmin.0, SeqCst);
    }

    /// Whether a pin, or any snapshot that was imported from one, can still be open, given that no
    /// open snapshot has an `xmin` before `horizon`.
    pub fn may_have_pin(&self, horizon: Xid) -> bool {
        horizon.0 <= self.newest_pin.load(SeqCst)
    }

    pub fn captures_changed(&self) {
        self.captures.fetch_add(1, SeqCst);
    }

    /// Increases whenever a backend's cached capture targets may be out of date.
    pub fn captures_version(&self) -> u64 {
        self.captures.load(SeqCst)
    }
}

impl Drop for IncarnationCommitFence {
    fn drop(&mut self) {
        self.xid.store(0, SeqCst);
    }
}

impl Drop for CatalogueEditGuard {
    fn drop(&mut self) {
        self.0.store(0, SeqCst);
    }
}

/// The shared state, unless the library was not preloaded.
pub fn get() -> Option<&'static RelaySharedCounters> {
    // SAFETY: once set it points into shared memory, which is mapped for the life of the process.
    unsafe { SHARED.load(Acquire).as_ref() }
}

/// The processes that hold fences just now.
pub fn fence_holders() -> Vec<FenceHolder> {
    let describe = |(number, slot): (usize, &ProcessSlot)| {
        let xid = Some(Xid(slot.fence.load(SeqCst))).filter(|xid| xid.0 != 0)?;
        // SAFETY: PostgreSQL has an entry for each of these numbers, and each field is read in one
        // piece.
        unsafe {
            let process = (*pg_sys::ProcGlobal).allProcs.add(number);
            let waits_for_lock = !(&raw const (*process).waitLock).read_volatile().is_null();
            let pid = (&raw const (*process).pid).read_volatile();
            let waits_for_standby = (&raw const (*process).syncRepState).read_volatile() != 0;
            Some(FenceHolder { xid, pid, waits_for_lock, waits_for_standby })
        }
    };
    slots().iter().enumerate().filter_map(describe).collect()
}

/// Lets later incarnations begin while `xid` is still committing.
pub fn revoke_fence(xid: Xid) {
    slots().iter().for_each(|slot| _ = slot.fence.compare_exchange(xid.0, 0, SeqCst, SeqCst));
}

/// The transactions that have announced a change to some catalogue, and may not have ended.
pub fn catalogue_editors() -> Vec<Xid> {
    slots().iter().map(|slot| Xid(slot.edit.load(SeqCst))).filter(|xid| xid.0 != 0).collect()
}

pub(super) fn own_slot() -> &'static ProcessSlot {
    &slots()[version::own_process_number()]
}

/// They follow the counters in memory, in the order of PostgreSQL's own array of processes.
pub(super) fn slots() -> &'static [ProcessSlot] {
    let shared = SHARED.load(Acquire);
    assert!(!shared.is_null(), "the library was preloaded");
    // SAFETY: that many were allocated there, and the counters have the same alignment.
    unsafe { std::slice::from_raw_parts(shared.add(1).cast(), pg_sys::MaxBackends as usize) }
}

fn size_bytes() -> usize {
    // SAFETY: it is set before shared memory is requested.
    let processes = unsafe { pg_sys::MaxBackends } as usize;
    size_of::<RelaySharedCounters>() + processes * size_of::<ProcessSlot>()
}

/// Requests the shared memory. Call it only while the library is being preloaded.
pub fn reserve() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        NEXT_HOOKS.get_or_init(|| (pg_sys::shmem_request_hook, pg_sys::shmem_startup_hook));
        pg_sys::shmem_request_hook = Some(request);
        pg_sys::shmem_startup_hook = Some(start);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn request() {
    // SAFETY: this is the hook in which these calls belong.
    unsafe {
        if let Some((Some(next), _)) = NEXT_HOOKS.get() {
            pg_sys::ffi::pg_guard_ffi_boundary(|| next());
        }
        pg_sys::RequestAddinShmemSpace(size_bytes());
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn start() {
    // SAFETY: the postmaster calls this before any other process exists, and what it allocates is
    // aligned to a cache line.
    unsafe {
        if let Some((_, Some(next))) = NEXT_HOOKS.get() {
            pg_sys::ffi::pg_guard_ffi_boundary(|| next());
        }
        let mut existed = false;
        let shared = pg_sys::ShmemInitStruct(c"snapdex".as_ptr(), size_bytes(), &mut existed);
        if !existed {
            shared.cast::<u8>().write_bytes(0, size_bytes());
        }
        SHARED.store(shared.cast(), Release);
    }
    // This is also the one hook that runs before the recovery from a backend's crash.
    if super::control_file::is_shut_down() {
        // It recovers all the same if it is started as a standby.
        get().inspect(|shared| shared.has_noted_recovery.store(true, SeqCst));
    } else {
        FileTimes::note();
    }
}
