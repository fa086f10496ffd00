//! Reserving disk space for merges, across all of a node's replicas.
//!
//! A merge writes a second copy of its inputs before it can free the first. So it starts only once
//! that much is reserved, and the disk counts as fuller by what the running merges have yet to
//! write. If new data takes the rest, the node stops accepting it while the merges can still finish.
//!
//! ```text
//!   ├── used ──┼── reserved ──┼──── for merges ────┼ new data ┼── the disk's reserve ──┤
//!                             ├──────────── for cleanup ──────────────────┤   the log
//! ```

use std::sync::Arc;

use parking_lot::Mutex;
use snapdex_disk::DiskMonitor;
use snapdex_index::MergeRoom;

/// One part in this many of the space above the reserve is left for data that arrives meanwhile.
const NEW_DATA_DIVISOR: u64 = 4;

/// The space that a node's merges share. Clones refer to the same.
#[derive(Clone)]
pub struct MergeSpace {
    disk: DiskMonitor,
    unwritten_bytes: Arc<Mutex<u64>>,
}

/// What one merge has yet to write. It is returned when this is dropped.
pub struct MergeReservation {
    space: MergeSpace,
    bytes: u64,
}

impl MergeSpace {
    pub fn new(disk: DiskMonitor) -> Self {
        MergeSpace { disk, unwritten_bytes: Arc::default() }
    }

    /// What a new merge could reserve now.
    pub fn room(&self) -> MergeRoom {
        self.room_beside(*self.unwritten_bytes.lock())
    }

    /// Reserves `bytes`, if the present room `fits` the merge.
    pub fn reserve(
        &self,
        bytes: u64,
        fits: impl FnOnce(MergeRoom) -> bool,
    ) -> Option<MergeReservation> {
        let mut unwritten_bytes = self.unwritten_bytes.lock();
        fits(self.room_beside(*unwritten_bytes)).then(|| {
            *unwritten_bytes += bytes;
            self.disk.keep_free(*unwritten_bytes);
            MergeReservation { space: self.clone(), bytes }
        })
    }

    fn room_beside(&self, unwritten_bytes: u64) -> MergeRoom {
        let spare_bytes = self.disk.spare_bytes().saturating_sub(unwritten_bytes);
        MergeRoom {
            merge_bytes: spare_bytes - spare_bytes / NEW_DATA_DIVISOR,
            cleanup_bytes: self.disk.room_bytes().saturating_sub(unwritten_bytes),
        }
    }
}

impl MergeReservation {
    /// Gives back all but `bytes`, because the rest has been written.
    pub fn shrink_to(&mut self, bytes: u64) {
        let returned_bytes = self.bytes.saturating_sub(bytes);
        self.bytes -= returned_bytes;
        let mut unwritten_bytes = self.space.unwritten_bytes.lock();
        *unwritten_bytes -= returned_bytes;
        self.space.disk.keep_free(*unwritten_bytes);
    }
}

impl Drop for MergeReservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
