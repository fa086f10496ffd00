//! A number that tells a folder from a copy of it, and from itself once a backup has been copied
//! over it. It stays the same when the folder is renamed, mounted again or given to another owner.
//!
//! It is the birth time of an empty file. Copying a backup over the folder leaves that file in place,
//! but shows in the log's file `reach`. The empty file is then made anew.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use crate::log_store::{birth_time, is_copied};

const FILE: &str = "birthmark";

/// The id of `dir`, which gets one if it has none.
pub fn read(dir: &Path) -> io::Result<u64> {
    let path = dir.join(FILE);
    if !path.try_exists()? {
        File::create(&path)?.sync_all()?;
    }
    File::open(dir)?.sync_all()?;
    let about = path.metadata()?;
    // Without birth times, the time of the last change to the inode serves. Nothing here changes it.
    let changed = Duration::new(about.ctime() as u64, about.ctime_nsec() as u32);
    Ok(birth_time(&about).unwrap_or(changed.as_nanos() as u64))
}

/// Durably ends the id of `dir` if the files of its `log` are copies. Call it before the log is
/// opened, which removes the evidence.
pub fn renew_if_restored(dir: &Path, log: &Path) -> io::Result<()> {
    let path = dir.join(FILE);
    if path.try_exists()? && is_copied(log)? {
        fs::remove_file(path)?;
    }
    // An earlier start may have been killed before it synced the removal.
    File::open(dir)?.sync_all()
}
