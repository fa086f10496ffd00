//! A test of whether a file system accepts writes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use snapdex_runtime::disk_budget::{DiskBudget, DiskSpace};

const TRIAL_BYTES: usize = 256 << 10;
const MAX_STARTING_BYTES: u64 = 36 << 20;

/// The room that a process needs to start. Opening the log copies two of its files, whose size follows
/// the reserve's.
pub fn starting_bytes(space: DiskSpace) -> u64 {
    MAX_STARTING_BYTES.min(space.reserve_bytes * 9 / 16)
}

/// Fails unless `dir` has enough room to start a process, and a write and an fsync there succeed.
pub fn test_write(dir: &Path) -> io::Result<()> {
    let space = DiskBudget::new(dir).measure()?;
    if space.free_bytes < starting_bytes(space) {
        return Err(nix::Error::ENOSPC.into());
    }
    let path = dir.join("trial");
    let written = File::create(&path).and_then(|mut file| {
        file.write_all(&vec![1; TRIAL_BYTES])?;
        file.sync_all()
    });
    written.and(fs::remove_file(path))
}
