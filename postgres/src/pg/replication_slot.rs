//! The relay's replication slot. It keeps the WAL that the relay would need after a restart, and
//! keeps `VACUUM` away from the rows that pins can see.
//!
//! It is a physical slot, which backups and standbys do not copy. So its absence also tells a copy
//! of the server from the original.

use std::ffi::CStr;

use pgrx::pg_sys::{self, TransactionId};

use super::version;
use super::wal::Lsn;
use crate::xid::Xid;

const NAME: &CStr = c"snapdex";

/// The slot, which this process holds until it ends.
pub struct ReplicationSlot(*mut pg_sys::ReplicationSlot);

impl ReplicationSlot {
    pub fn exists() -> bool {
        // SAFETY: the name is static, and it takes its own lock.
        !unsafe { pg_sys::SearchNamedReplicationSlot(NAME.as_ptr(), true) }.is_null()
    }

    /// Takes the slot, if there is one.
    pub fn acquire() -> Option<ReplicationSlot> {
        // SAFETY: the name is static, and this process holds no slot yet.
        unsafe {
            pg_sys::CheckSlotRequirements();
            if !ReplicationSlot::exists() {
                return None;
            }
            version::acquire_slot(NAME);
            Some(ReplicationSlot(pg_sys::MyReplicationSlot))
        }
    }

    /// Drops the `old` slot, if any, and creates one that keeps the WAL from now on.
    pub fn create(old: Option<ReplicationSlot>) -> ReplicationSlot {
        old.into_iter().for_each(ReplicationSlot::remove);
        // SAFETY: the name is static, and this process holds no slot now.
        unsafe {
            version::create_slot(NAME);
            pg_sys::ReplicationSlotReserveWal();
            pg_sys::ReplicationSlotMarkDirty();
            pg_sys::ReplicationSlotSave();
            ReplicationSlot(pg_sys::MyReplicationSlot)
        }
    }

    /// Lets the slot go, and leaves it as it is.
    pub fn release(self) {
        // SAFETY: we hold the slot.
        unsafe { pg_sys::ReplicationSlotRelease() }
    }

    /// Drops the slot.
    pub fn remove(self) {
        self.release();
        // SAFETY: the name is static, and this process holds no slot now.
        unsafe { pg_sys::ReplicationSlotDrop(NAME.as_ptr(), true) }
    }

    /// The setting `max_slot_wal_keep_size`, unless it is unlimited.
    pub fn max_kept_bytes() -> Option<u64> {
        // SAFETY: it is this process's own variable.
        u64::try_from(unsafe { pg_sys::max_slot_wal_keep_size_mb }).ok().map(|mib| mib << 20)
    }

    /// Whether it has kept the WAL from `lsn` on.
    pub fn keeps(&self, lsn: Lsn) -> bool {
        self.locked(|slot| {
            !version::is_invalidated(slot) && (1..=lsn.0).contains(&slot.data.restart_lsn)
        })
    }

    /// Releases the WAL before `lsn`.
    pub fn advance(&self, lsn: Lsn) {
        self.locked(|slot| {
            if !version::is_invalidated(slot) {
                slot.data.restart_lsn = lsn.0;
            }
        });
        // SAFETY: we hold the slot.
        unsafe {
            pg_sys::ReplicationSlotMarkDirty();
            pg_sys::ReplicationSlotsComputeRequiredLSN();
        }
    }

    /// Holds `VACUUM` at `xmin`, until PostgreSQL restarts. To move it back, have a snapshot that
    /// holds it there already.
    pub fn hold(&self, xmin: Option<Xid>) {
        let xmin = xmin.map_or(TransactionId::INVALID, |xmin| (xmin.0 as u32).into());
        if self.locked(|slot| std::mem::replace(&mut slot.effective_xmin, xmin)) != xmin {
            // SAFETY: it takes its own locks.
            unsafe { pg_sys::ReplicationSlotsComputeRequiredXmin(false) };
        }
    }

    fn locked<T>(&self, touch: impl FnOnce(&mut pg_sys::ReplicationSlot) -> T) -> T {
        // SAFETY: the slot is in shared memory, and others touch these fields only under its lock.
        unsafe {
            pg_sys::SpinLockAcquire(&raw mut (*self.0).mutex);
            let outcome = touch(&mut *self.0);
            pg_sys::SpinLockRelease(&raw mut (*self.0).mutex);
            outcome
        }
    }
}
