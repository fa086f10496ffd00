//! Space that a process holds on to, in case another program fills its disk.
//!
//! Nothing can be freed without a few writes first: the map must record a drop, and a replica a
//! checkpoint. The ballast is given up to make room for those. Its file has no name, so no backup
//! includes it, and a process that restarts finds its space free.

use std::fs::File;
use std::io;
use std::path::Path;

use nix::fcntl::{FallocateFlags, fallocate};
use snapdex_runtime::disk_budget::{DiskSpace, DiskUse};

use crate::trial_write::starting_bytes;

/// A disk with more than this free is far from full, and is spared the ballast.
const AMPLE_BYTES: u64 = 4 << 30;

#[derive(Default)]
pub struct Ballast(Option<File>);

impl Ballast {
    /// Takes the space while it can be spared, and gives it up when the disk is full or has failed.
    pub fn follow(&mut self, dir: &Path, space: DiskSpace, has_failed: bool) {
        let bytes = starting_bytes(space) * 4 / 3;
        if has_failed || space.free_bytes < bytes / 3 {
            if self.0.take().is_some() {
                tracing::warn!("releasing the space that was held for a full disk");
            }
        } else if self.0.is_none()
            && space.free_bytes < AMPLE_BYTES
            && space.room_for(DiskUse::Bulk) > 2 * bytes
        {
            self.0 = allocate(dir, bytes).ok();
        }
    }
}

fn allocate(dir: &Path, bytes: u64) -> io::Result<File> {
    let file = tempfile::tempfile_in(dir)?;
    fallocate(&file, FallocateFlags::empty(), 0, bytes as i64)?;
    Ok(file)
}
