//! The free space of a file system, and a test of whether it accepts writes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// The reserve is one part in this many of the file system, within these bounds.
const RESERVE_DIVISOR: u64 = 20;
const MIN_RESERVE_BYTES: u64 = 8 << 20;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
const TRIAL_BYTES: usize = 256 << 10;

/// A file system at one moment.
#[derive(Clone, Copy)]
pub struct FreeSpace {
    pub free_bytes: u64,
    pub reserve_bytes: u64,
}

impl FreeSpace {
    pub fn of(dir: &Path) -> io::Result<FreeSpace> {
        let figures = nix::sys::statvfs::statvfs(dir)?;
        let bytes = |blocks: u64| blocks.saturating_mul(figures.fragment_size());
        let share = bytes(figures.blocks()) / RESERVE_DIVISOR;
        // A file system that reports no size is not treated as full.
        let free_bytes = if share == 0 { u64::MAX } else { bytes(figures.blocks_available()) };
        Ok(FreeSpace {
            free_bytes,
            reserve_bytes: share.clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES),
        })
    }

    /// Whether the disk is low. One that `was_low` must gain a margin first, so that the state does
    /// not flap.
    pub fn is_low(self, kept_bytes: u64, was_low: bool) -> bool {
        let margin_bytes = if was_low { self.reserve_bytes / 4 } else { 0 };
        self.free_bytes < self.reserve_bytes + kept_bytes + margin_bytes
    }

    /// The space that can be used without the disk becoming low.
    pub fn spare_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes)
    }

    /// The space that a cleanup or a checkpoint may use temporarily. Half of the reserve is kept for
    /// the log.
    pub fn room_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes / 2)
    }
}

/// Fails unless `dir` has enough room to start a process, and a write and an fsync there succeed.
pub fn test_write(dir: &Path) -> io::Result<()> {
    let space = FreeSpace::of(dir)?;
    if space.free_bytes < space.reserve_bytes / 4 {
        return Err(nix::Error::ENOSPC.into());
    }
    let path = dir.join("trial");
    let written = File::create(&path).and_then(|mut file| {
        file.write_all(&vec![1; TRIAL_BYTES])?;
        file.sync_all()
    });
    written.and(fs::remove_file(path))
}
