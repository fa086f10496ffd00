//! A number that tells a folder from a copy of it, and from itself once a backup has been copied
//! over it. It stays the same when the folder is renamed, mounted again or given to another owner.
//!
//! It is the birth time of an empty file. A backup that is copied over the folder may leave that file
//! in place, but shows in the log's file `reach`. The empty file is then made anew.
//!
//! `reach` is replaced only every few seconds, so it cannot show a copy from a store's last moments. The
//! usual tools are therefore made to replace the empty file itself. `cp -a` replaces a file that has a
//! second name, and `rsync` one whose modification time differs, which it does after each write to the log.
//!
//! Without birth times, the id is the time of the last change to that file's inode. But a change of
//! owner or mode moves that time too. So it is saved in another file, and stays the id for as long
//! as the empty file is the same inode with the same modification time.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use snapdex_protocol::{is_damage, read_checksummed, write_checksummed};

use crate::log_store::{birth_time, is_copied};

const FILE: &str = "birthmark";
const SECOND_NAME: &str = "birthmark.link";
const SAVED_ID: &str = "birthmark.id";
/// The file's modification time counts writes, in seconds. It starts again here, so as to stay in the past.
const WRITE_COUNT_LIMIT: u64 = 1_000_000_000;

/// The empty file of a folder that is in use.
pub struct Birthmark {
    /// The folder's id.
    pub id: u64,
    /// It is left alone on a file system without birth times.
    file: Option<File>,
}

/// A folder's id, and the state of its empty file when that id was last in use.
#[derive(PartialEq, Serialize, Deserialize)]
struct SavedId {
    id: u64,
    changed_nanos: u64,
    modified_nanos: u64,
    inode: u64,
    /// Unlike an inode's number, it is not used again for another file.
    handle: Vec<u8>,
}

impl SavedId {
    fn of(file: &File) -> io::Result<SavedId> {
        let about = file.metadata()?;
        let nanos = |seconds, nanos| Duration::new(seconds as u64, nanos as u32).as_nanos() as u64;
        let changed_nanos = nanos(about.ctime(), about.ctime_nsec());
        Ok(SavedId {
            id: changed_nanos,
            changed_nanos,
            modified_nanos: nanos(about.mtime(), about.mtime_nsec()),
            inode: about.ino(),
            handle: file_handle(file),
        })
    }

    /// Some file systems number their inodes anew at each mount, so an unchanged inode is enough.
    fn is_same_file(&self, now: &SavedId) -> bool {
        self.changed_nanos == now.changed_nanos
            || (self.inode, &self.handle, self.modified_nanos)
                == (now.inode, &now.handle, now.modified_nanos)
    }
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
        let id = born.map_or_else(|| id_without_birth_time(dir, &file), Ok)?;
        if about.nlink() == 1 {
            // The store can do without it, as on a full disk.
            let _ = fs::remove_file(dir.join(SECOND_NAME));
            let _ = fs::hard_link(&path, dir.join(SECOND_NAME));
        }
        if born.is_none() {
            // The second name has changed the inode.
            save_id(dir, &SavedId { id, ..SavedId::of(&file)? })?;
        }
        File::open(dir)?.sync_all()?;
        Ok(Birthmark { id, file: born.map(|_| file) })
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

/// Whether the log that [`Consensus::open`](crate::Consensus::open) would find in `dir` is a copy. Opening
/// it removes the evidence.
pub fn is_log_copied(dir: &Path) -> io::Result<bool> {
    is_copied(&dir.join("log"))
}

fn id_without_birth_time(dir: &Path, file: &File) -> io::Result<u64> {
    let now = SavedId::of(file)?;
    if let Some(saved) = read_id(dir)?.filter(|saved| saved.is_same_file(&now)) {
        return Ok(saved.id);
    }
    save_id(dir, &now)?;
    Ok(now.id)
}

fn read_id(dir: &Path) -> io::Result<Option<SavedId>> {
    match read_checksummed(&dir.join(SAVED_ID)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => Ok(None),
        bytes => Ok(postcard::from_bytes(&bytes?).ok()),
    }
}

fn save_id(dir: &Path, id: &SavedId) -> io::Result<()> {
    if read_id(dir)?.as_ref() == Some(id) {
        return Ok(());
    }
    write_checksummed(&dir.join(SAVED_ID), &postcard::to_stdvec(id).map_err(io::Error::other)?)
}

/// What NFS would call the file. It is empty if the file system has no handles.
fn file_handle(file: &File) -> Vec<u8> {
    use nix::libc::{AT_EMPTY_PATH, MAX_HANDLE_SZ, SYS_name_to_handle_at, syscall};
    /// Linux's `struct file_handle`: the size, the type and the bytes.
    #[repr(C)]
    struct Handle(u32, i32, [u8; MAX_HANDLE_SZ as usize]);
    let mut handle = Handle(MAX_HANDLE_SZ as u32, 0, [0; _]);
    let mut mount = 0i32;
    let (fd, path) = (file.as_raw_fd(), c"".as_ptr());
    // SAFETY: the pointers are valid during the call, and the handle has the size that it states.
    let failed = unsafe {
        syscall(SYS_name_to_handle_at, fd, path, &raw mut handle, &raw mut mount, AT_EMPTY_PATH)
    };
    if failed == 0 { handle.2[..handle.0 as usize].into() } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_birth_times_a_change_of_group_keeps_the_id_and_a_copy_does_not() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(FILE);
        let id = || id_without_birth_time(dir.path(), &File::open(&path).unwrap()).unwrap();
        let changed = || SavedId::of(&File::open(&path).unwrap()).unwrap().changed_nanos;
        let about = File::create(&path).unwrap().metadata().unwrap();
        let first = id();
        assert_eq!(first, changed(), "folder format 7 has recorded this as the id");

        // The clock of a file system is coarse.
        while changed() == first {
            std::os::unix::fs::chown(&path, None, Some(about.gid())).unwrap();
        }
        assert_eq!(id(), first);

        fs::remove_file(&path).unwrap();
        File::create(&path).unwrap().set_modified(about.modified().unwrap()).unwrap();
        assert_ne!(id(), first);
    }
}
