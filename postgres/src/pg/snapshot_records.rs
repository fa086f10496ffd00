//! A value for each of a transaction's snapshots, which ends with that snapshot.
//!
//! Nothing announces that a snapshot is freed, and the next one often gets its address. So a snapshot with
//! a value is marked, in a member that only dirty snapshots use. A new snapshot at that address lacks the mark.

use std::collections::BTreeMap;

use pgrx::pg_sys;

pub(super) struct SnapshotRecords<T> {
    last_mark: u32,
    by_address: BTreeMap<pg_sys::Snapshot, (u32, T)>,
}

impl<T> SnapshotRecords<T> {
    pub const fn new() -> Self {
        SnapshotRecords { last_mark: 0, by_address: BTreeMap::new() }
    }

    /// # Safety
    /// The snapshot is null or registered.
    pub unsafe fn get(&mut self, snapshot: pg_sys::Snapshot) -> Option<&mut T> {
        let (mark, value) = self.by_address.get_mut(&snapshot)?;
        // SAFETY: the caller guarantees this, and a null one has no value.
        (*mark == unsafe { (*snapshot).speculativeToken }).then_some(value)
    }

    /// Gives the snapshot a value, unless it has one.
    ///
    /// # Safety
    /// The snapshot is null or registered, so that it is a copy and none of PostgreSQL's static ones.
    pub unsafe fn add(&mut self, snapshot: pg_sys::Snapshot, new: impl FnOnce() -> T) {
        // SAFETY: the caller guarantees this.
        unsafe {
            if self.get(snapshot).is_none()
                && let Some(data) = snapshot.as_mut()
                && data.snapshot_type == pg_sys::SnapshotType::SNAPSHOT_MVCC
            {
                self.last_mark = self.last_mark.checked_add(1).unwrap_or(1);
                data.speculativeToken = self.last_mark;
                self.by_address.insert(snapshot, (self.last_mark, new()));
            }
        }
    }

    pub fn clear(&mut self) {
        self.by_address.clear();
    }
}
