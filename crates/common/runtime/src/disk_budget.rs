//! The budget from which everything that grows on a process's disk takes its space.
//!
//! A disk has a *reserve*. Each [`DiskUse`] must leave some multiple of it free, so as the disk fills, new
//! work stops first, and the work that frees space stops last:
//!
//! ```text
//!   free space, in reserves:   1.5       1.25       1          0.5           0
//!   ────────────────────────────┼─────────┼─────────┼───────────┼──────────┼─┤
//!   what stops here:           bulk    assembly    rows        log      checkpoints
//! ```
//!
//! A job reserves what it will write before it begins, and the disk counts as fuller by what it has yet
//! to write. Other programs reserve nothing, so the free space is measured again for each reservation.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

/// The reserve is one part in this many of the file system, within these bounds.
const RESERVE_DIVISOR: u64 = 20;
const MIN_RESERVE_BYTES: u64 = 8 << 20;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// Not even a checkpoint takes these. They are for the cluster map, and other small files.
const LAST_BYTES: u64 = 2 << 20;

/// What space is wanted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskUse {
    /// Builds, large transactions, and merges that only save time.
    Bulk,
    /// What a replica makes of bulk work that it has accepted, such as a view's documents.
    Assembly,
    /// The rows of small transactions, and copies of a peer's files.
    Rows,
    /// The rows of a database that cannot be made to refuse them. They leave five eighths of the reserve.
    CommittedRows,
    /// Entries of the Raft log, among which are aborts and deletions.
    Log,
    /// Rewriting a segment without its removable versions. It leaves half of the reserve, or half of what
    /// is free if that is less.
    Cleanup,
    /// Checkpoints, and rewrites of the log. Nothing is freed without them.
    Checkpoint,
}

/// A file system and its reservations, at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskSpace {
    /// What the file system has left.
    pub free_bytes: u64,
    /// The disk's reserve.
    pub reserve_bytes: u64,
    /// What running jobs have yet to write, apart from checkpoints.
    pub reserved_bytes: u64,
    /// Checkpoints are brief, and write far less than they must reserve. So they hold back only one
    /// another.
    checkpoint_bytes: u64,
}

/// The budget of the disk that holds a folder. Clones refer to the same.
#[derive(Clone)]
pub struct DiskBudget {
    dir: Arc<PathBuf>,
    space: Arc<Mutex<DiskSpace>>,
}

/// What one job has yet to write. It is returned when this is dropped.
pub struct DiskReservation {
    budget: DiskBudget,
    purpose: DiskUse,
    bytes: u64,
}

impl DiskSpace {
    /// A disk on which no job has reserved anything.
    pub fn unreserved(free_bytes: u64, reserve_bytes: u64) -> DiskSpace {
        DiskSpace { free_bytes, reserve_bytes, ..DiskSpace::default() }
    }

    /// How much may be written for `purpose`.
    pub fn room_for(self, purpose: DiskUse) -> u64 {
        self.free_bytes.saturating_sub(self.kept_from(purpose))
    }

    /// Whether less is free than `purpose` must leave.
    pub fn is_short_for(self, purpose: DiskUse) -> bool {
        self.free_bytes < self.kept_from(purpose)
    }

    /// How much of the free space `purpose` must leave.
    pub fn kept_from(self, purpose: DiskUse) -> u64 {
        let quarter_bytes = self.reserve_bytes / 4;
        let kept_bytes = match purpose {
            DiskUse::Bulk => 6 * quarter_bytes,
            DiskUse::Assembly => 5 * quarter_bytes,
            DiskUse::Rows => 4 * quarter_bytes,
            DiskUse::CommittedRows => 5 * quarter_bytes / 2,
            DiskUse::Log => 2 * quarter_bytes,
            DiskUse::Cleanup => self.reserve_bytes.min(self.free_bytes) / 2,
            DiskUse::Checkpoint => LAST_BYTES + self.checkpoint_bytes,
        };
        kept_bytes + self.reserved_bytes
    }

    fn total_of(&mut self, purpose: DiskUse) -> &mut u64 {
        match purpose {
            DiskUse::Checkpoint => &mut self.checkpoint_bytes,
            _ => &mut self.reserved_bytes,
        }
    }
}

impl DiskBudget {
    /// The budget of the disk that holds `dir`. One that cannot be measured has no room.
    pub fn new(dir: &Path) -> DiskBudget {
        let budget = DiskBudget { dir: Arc::new(dir.into()), space: Arc::default() };
        let _ = budget.measure();
        budget
    }

    /// The space as it was last measured. This never waits for the disk.
    pub fn space(&self) -> DiskSpace {
        *self.space.lock()
    }

    /// Asks the file system how much is free.
    pub fn measure(&self) -> io::Result<DiskSpace> {
        let figures = nix::sys::statvfs::statvfs(self.dir.as_path())?;
        let bytes = |blocks: u64| blocks.saturating_mul(figures.fragment_size());
        let (size_bytes, free_bytes) = match bytes(figures.blocks()) {
            // A file system that reports no size is not treated as full.
            0 => (u64::MAX, u64::MAX),
            size_bytes => (size_bytes, bytes(figures.blocks_available())),
        };
        let mut space = self.space.lock();
        space.free_bytes = free_bytes;
        space.reserve_bytes =
            (size_bytes / RESERVE_DIVISOR).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
        Ok(*space)
    }

    /// Reserves `bytes`, if there is room for them.
    pub fn reserve(&self, purpose: DiskUse, bytes: u64) -> Option<DiskReservation> {
        let _ = self.measure();
        let mut space = self.space.lock();
        (bytes <= space.room_for(purpose)).then(|| {
            *space.total_of(purpose) += bytes;
            DiskReservation { budget: self.clone(), purpose, bytes }
        })
    }
}

impl DiskReservation {
    /// What it still holds.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Gives back all but `bytes`, because the rest has been written.
    pub fn shrink_to(&mut self, bytes: u64) {
        if bytes < self.bytes {
            // In this order, what has been written never counts as free.
            let _ = self.budget.measure();
            *self.budget.space.lock().total_of(self.purpose) -= self.bytes - bytes;
            self.bytes = bytes;
        }
    }
}

impl Drop for DiskReservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
