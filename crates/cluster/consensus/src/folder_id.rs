//! A number that tells a folder from a copy of it, and from itself once a backup has been copied
//! over it. It stays the same when the folder is renamed, mounted again or given to another owner.
//!
//! It is the birth time of an empty file. A backup that is copied over the folder may leave that file
//! in place, but shows in the log's file `reach`. The empty file is then made anew.
//!
//! `reach` is replaced only every few seconds, so it cannot show a copy from a store's last moments. The
//! usual tools are therefore made to replace the empty file itself. `cp -a` replaces a file that has a
//! second name, and `rsync` one whose modification time differs, which it does after each write to the log.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use crate::log_store::{birth_time, is_copied};

const FILE: &str = "birthmark";
const SECOND_NAME: &str = "birthmark.link";
/// The file's modification time counts writes, in seconds. It starts again here, so as to stay in the past.
const WRITE_COUNT_LIMIT: u64 = 1_000_000_000;

/// The empty file of a folder that is in use.
pub struct Birthmark {
    /// The folder's id.
    pub id: u64,
    /// It is left alone where the id is the time of its last change.
    file: Option<File>,
}

impl Birthmark {
    /// That of `dir`, which gets one if it has none.
    pub fn open(dir: &Path) -> io::Result<Birthmark> {
        let path = dir.join(FILE);
        if !path.try_exists()? {
            File::create(&path)?.sync_all()?;
        }
        let file = File::open(&path)?;
        let about = file.metadata()?;
        let born = birth_time(&about);
        if born.is_some() && about.nlink() == 1 {
            // The store can do without it, as on a full disk.
            let _ = fs::remove_file(dir.join(SECOND_NAME));
            let _ = fs::hard_link(&path, dir.join(SECOND_NAME));
        }
        File::open(dir)?.sync_all()?;
        // Without birth times, the time of the last change to the inode serves.
        let changed = Duration::new(about.ctime() as u64, about.ctime_nsec() as u32);
        Ok(Birthmark { id: born.unwrap_or(changed.as_nanos() as u64), file: born.map(|_| file) })
    }

    /// Makes the file differ from its copies so far. Call it before a write is acknowledged.
    pub fn note_write(&self) {
        let Some(file) = &self.file else { return };
        let _ = file.metadata().and_then(|about| {
            let count = (about.mtime().unsigned_abs() + 1) % WRITE_COUNT_LIMIT;
            file.set_modified(UNIX_EPOCH + Duration::from_secs(count))
        });
    }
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
