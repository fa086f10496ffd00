//! Sparing large tables the check after a crash, by the times at which their files last changed.
//!
//! No program can set a file's change time, so a copy has a later one than its original. The
//! postmaster notes those times before recovery writes anything. The relay logs the time every
//! second while the WAL grows, so the recovered WAL says when it ended. A file is not newer than the
//! WAL if either of these holds:
//!
//! - It last changed well before the WAL's end.
//! - It is on the WAL's file system, so that no snapshot can have the two from different moments,
//!   and neither it nor the WAL changed after that end, as they would if a copy had been put back.
//!
//! A clock that was set back can spoil this, so the files that are quick to read are always read.

use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

const MIN_SPARED_BYTES: u64 = 256 << 20;
/// A snapshot of a disk can have a file's new contents with its old time, by up to the interval of
/// the file system's journal.
const MAX_TIME_LAG: Duration = Duration::from_secs(60);
/// How long a crash can follow the last time in the WAL.
const MAX_CRASH_DELAY: Duration = Duration::from_secs(2);

/// The postmaster's children inherit it.
static BEFORE_RECOVERY: Mutex<Option<FileTimes>> = Mutex::new(None);

#[derive(Clone, Default)]
pub struct FileTimes {
    /// The file of the WAL that changed last.
    wal: Option<LastChange>,
    large_files: HashMap<PathBuf, LastChange>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct LastChange {
    /// Since 1970.
    at: Duration,
    device: u64,
}

impl FileTimes {
    /// The postmaster calls this at each start that needs a recovery.
    pub fn note() {
        let mut times = FileTimes::default();
        let wal = entries(Path::new("pg_wal")).filter(|(_, file)| file.is_file());
        times.wal = wal.map(|(_, file)| LastChange::of(&file)).max();
        let versions = entries(Path::new("pg_tblspc")).flat_map(|(path, _)| entries(&path));
        let tablespaces = versions.map(|(path, _)| path).chain([PathBuf::from("base")]);
        let files = tablespaces.flat_map(|it| entries(&it)).flat_map(|(path, _)| entries(&path));
        let large = files.filter(|(_, file)| file.len() >= MIN_SPARED_BYTES);
        times.large_files = large.map(|(path, file)| (path, LastChange::of(&file))).collect();
        *BEFORE_RECOVERY.lock().expect("the postmaster has one thread") = Some(times);
    }

    /// What it noted.
    pub fn before_recovery() -> FileTimes {
        BEFORE_RECOVERY.lock().expect("nothing panics under it").clone().unwrap_or_default()
    }

    /// Whether a file cannot be newer than a WAL whose last logged time is `wal_end`.
    pub fn is_spared(&self, path: &Path, wal_end: Duration) -> bool {
        let Some(file) = self.large_files.get(path) else { return false };
        let stopped_with_wal = |wal: LastChange| {
            wal.device == file.device && wal.at.max(file.at) < wal_end + MAX_CRASH_DELAY
        };
        file.at + MAX_TIME_LAG < wal_end || self.wal.is_some_and(stopped_with_wal)
    }
}

impl LastChange {
    fn of(file: &Metadata) -> LastChange {
        let at = Duration::new(file.ctime().unsigned_abs(), file.ctime_nsec() as u32);
        LastChange { at, device: file.dev() }
    }
}

/// The entries of a folder that can be read. A file that is left out is not spared.
fn entries(folder: &Path) -> impl Iterator<Item = (PathBuf, Metadata)> + use<> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter_map(|path| fs::metadata(&path).ok().map(|file| (path, file)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The WAL's last logged time is 1000, and it is on device 1.
    fn is_spared(wal_changed: u64, file_changed: u64, device: u64) -> bool {
        let change = |at, device| LastChange { at: Duration::from_secs(at), device };
        let large_files = [("table".into(), change(file_changed, device))].into();
        let times = FileTimes { wal: Some(change(wal_changed, 1)), large_files };
        assert!(!times.is_spared(Path::new("small"), Duration::from_secs(1000)));
        times.is_spared(Path::new("table"), Duration::from_secs(1000))
    }

    #[test]
    fn a_file_is_spared_after_a_crash_but_not_after_a_copy() {
        assert!(is_spared(1001, 1001, 1), "a crash under load");
        assert!(is_spared(5000, 900, 2), "a file that was quiet");
        assert!(!is_spared(1001, 1001, 2), "snapshots of two disks");
        assert!(!is_spared(1000, 5000, 1), "the table was put back");
        assert!(!is_spared(5000, 1001, 1), "the WAL was put back");
    }
}
