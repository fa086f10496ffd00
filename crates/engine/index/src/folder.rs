//! A replica's files, and the rules that make them safe in a crash.
//!
//! ```text
//!   dir/3/                      the folder in use: the one with the highest number
//!         41.segment            a part's rows
//!         41.origin             the part's state when it was written
//!         41.unresolved         the changes of writers that had no outcome then
//!         41.52.history         undo records of later commits, written by checkpoint 52
//!         57.manifest           the checkpoint: the manifest with the highest number
//!   dir/damaged/                a folder that failed to open, kept until a peer's replaces it
//!   dir/staging/                a folder that is being assembled
//! ```
//!
//! No file changes once it has its name, so one checkpoint can be sent to a peer while the next is
//! being written. Every change takes effect through a single rename, after everything that it needs
//! is on disk. A checkpoint renames a manifest, and a new or installed replica renames a whole
//! folder. Files that a crash leaves behind are in no manifest, and are deleted.

use std::ffi::OsString;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use snapdex_runtime::open_files::wait_for_descriptor;

use crate::error::{IndexError, Result};

/// The version of the layout of every file but segments, which have their own.
const FORMAT: u32 = 5;

const STAGING: &str = "staging";
const DAMAGED: &str = "damaged";

/// The number of a part or of a manifest. Later ones have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId(pub u64);

/// The name of a file within a folder.
pub enum FileName {
    Segment(FileId),
    Origin(FileId),
    Unresolved(FileId),
    History {
        part: FileId,
        manifest: FileId,
    },
    Manifest(FileId),
    /// A manifest that has not been published yet.
    Draft(FileId),
}

/// A folder with one replica's files.
pub struct ReplicaFolder(PathBuf);

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            FileName::Segment(FileId(id)) => write!(f, "{id}.segment"),
            FileName::Origin(FileId(id)) => write!(f, "{id}.origin"),
            FileName::Unresolved(FileId(id)) => write!(f, "{id}.unresolved"),
            FileName::History { part, manifest } => write!(f, "{}.{}.history", part.0, manifest.0),
            FileName::Manifest(FileId(id)) => write!(f, "{id}.manifest"),
            FileName::Draft(FileId(id)) => write!(f, "{id}.draft"),
        }
    }
}

impl ReplicaFolder {
    /// The folder in use in `dir`, if there is one. Any others are deleted.
    pub fn current(dir: &Path) -> Result<Option<ReplicaFolder>> {
        create_durably(dir)?;
        let Some(newest) = newest_folder(dir)? else { return Ok(None) };
        // A crash may have come just after the rename that created it, and before that was synced.
        sync(dir)?;
        remove_folders_before(dir, newest)?;
        remove_folder(&dir.join(STAGING))?;
        Ok(Some(ReplicaFolder(dir.join(newest.to_string()))))
    }

    /// Creates an empty folder in `dir`, which is ignored until it is promoted.
    pub fn stage(dir: &Path) -> Result<ReplicaFolder> {
        create_durably(dir)?;
        let path = dir.join(STAGING);
        remove_folder(&path)?;
        fs::create_dir(&path).map_err(IndexError::io(&path))?;
        Ok(ReplicaFolder(path))
    }

    /// Makes a staged folder the one in use in `dir`.
    pub fn promote(self, dir: &Path) -> Result<ReplicaFolder> {
        self.sync()?;
        let number = newest_folder(dir)?.map_or(1, |newest| newest.saturating_add(1));
        let path = dir.join(number.to_string());
        fs::rename(&self.0, &path).map_err(IndexError::io(&path))?;
        sync(dir)?;
        // A job of the replaced replica may still be writing there. The next start tries again.
        let _ = remove_folders_before(dir, number);
        Ok(ReplicaFolder(path))
    }

    /// Takes the current folder in `dir` out of use. If a damaged folder has been set aside
    /// already, that one is kept, because the second began empty.
    pub fn set_aside(dir: &Path) -> Result<()> {
        let (Some(ReplicaFolder(path)), aside) = (ReplicaFolder::current(dir)?, dir.join(DAMAGED))
        else {
            return Ok(());
        };
        match aside.exists() {
            true => remove_folder(&path),
            false => fs::rename(&path, aside).map_err(IndexError::io(&path)),
        }
    }

    /// Deletes what was set aside in `dir`.
    pub fn remove_set_aside(dir: &Path) -> Result<()> {
        remove_folder(&dir.join(DAMAGED))
    }

    /// Adds every file in `source`, by a hard link where possible.
    pub fn import(&self, source: &Path) -> Result<()> {
        for name in list(source)? {
            let from = source.join(&name);
            let to = self.0.join(&name);
            fs::hard_link(&from, &to)
                .or_else(|_| fs::copy(&from, &to).map(drop))
                .map_err(IndexError::io(&from))?;
            sync(&to)?;
        }
        Ok(())
    }

    pub fn dir(&self) -> &Path {
        &self.0
    }

    pub fn path(&self, name: &FileName) -> PathBuf {
        self.0.join(name.to_string())
    }

    /// The id of the current manifest.
    pub fn newest_manifest(&self) -> Result<FileId> {
        let id = |name: &OsString| name.to_str()?.strip_suffix(".manifest")?.parse().ok();
        let newest = list(&self.0)?.iter().filter_map(id).max();
        newest.map(FileId).ok_or_else(|| IndexError::damaged(&self.0, "it has no manifest"))
    }

    /// Writes a file: the format, the value, and a checksum of both. Its contents are durable on
    /// return, and its name after the next [`sync`](Self::sync).
    pub fn write(&self, name: &FileName, value: &impl Serialize) -> Result<()> {
        let path = self.path(name);
        let write = || {
            let header = FORMAT.to_le_bytes().to_vec();
            let mut bytes = postcard::to_extend(value, header).map_err(io::Error::other)?;
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            let mut file = wait_for_descriptor(|| File::create_new(&path))?;
            file.write_all(&bytes)?;
            file.sync_all()
        };
        write().map_err(IndexError::io(&path))
    }

    /// Reads what [`write`](Self::write) wrote.
    pub fn read<T: DeserializeOwned>(&self, name: &FileName) -> Result<T> {
        let path = self.path(name);
        let bytes = wait_for_descriptor(|| fs::read(&path))
            .map_err(|error| IndexError::unreadable(&path, error))?;
        let (format, value) = bytes
            .split_last_chunk()
            .filter(|(body, checksum)| crc32fast::hash(body) == u32::from_le_bytes(**checksum))
            .and_then(|(body, _)| body.split_first_chunk())
            .ok_or_else(|| IndexError::damaged(&path, "its checksum is wrong"))?;
        match u32::from_le_bytes(*format) {
            FORMAT => {
                postcard::from_bytes(value).map_err(|error| IndexError::damaged(&path, error))
            }
            found => Err(IndexError::Format { path, found }),
        }
    }

    /// Writes a manifest and makes it the current one. The files that it names must have been
    /// written.
    pub fn publish(&self, id: FileId, manifest: &impl Serialize) -> Result<()> {
        self.write(&FileName::Draft(id), manifest)?;
        self.sync()?;
        let path = self.path(&FileName::Manifest(id));
        fs::rename(self.path(&FileName::Draft(id)), &path).map_err(IndexError::io(&path))?;
        self.sync()
    }

    /// Every file except those in `named`, and those whose id `is_in_use`.
    pub fn obsolete_files(
        &self,
        named: &[PathBuf],
        is_in_use: impl Fn(FileId) -> bool,
    ) -> Vec<PathBuf> {
        let id = |name: &OsString| name.to_str()?.split('.').next()?.parse().ok().map(FileId);
        let names = list(&self.0).unwrap_or_default().into_iter();
        let paths =
            names.filter(|name| !id(name).is_some_and(&is_in_use)).map(|name| self.0.join(name));
        paths.filter(|path| !named.contains(path)).collect()
    }

    /// Makes the names of the folder's files durable.
    pub fn sync(&self) -> Result<()> {
        sync(&self.0)
    }
}

/// Deletes obsolete files. A file that remains does no harm, and is found again after the next
/// checkpoint.
pub fn discard(obsolete_files: &[PathBuf]) {
    for path in obsolete_files {
        let _ = fs::remove_file(path);
    }
}

/// Whether a file in a replica's folder is a segment.
pub fn is_segment(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "segment")
}

fn list(dir: &Path) -> Result<Vec<OsString>> {
    wait_for_descriptor(|| fs::read_dir(dir))
        .and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect())
        .map_err(IndexError::io(dir))
}

fn folders(dir: &Path) -> Result<impl Iterator<Item = u64>> {
    Ok(list(dir)?.into_iter().filter_map(|name| name.to_str()?.parse().ok()))
}

fn newest_folder(dir: &Path) -> Result<Option<u64>> {
    Ok(folders(dir)?.max())
}

fn remove_folders_before(dir: &Path, newest: u64) -> Result<()> {
    let mut older = folders(dir)?.filter(|&number| number < newest);
    older.try_for_each(|number| remove_folder(&dir.join(number.to_string())))
}

fn remove_folder(path: &Path) -> Result<()> {
    match wait_for_descriptor(|| fs::remove_dir_all(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(IndexError::io(path)),
    }
}

/// Creates `dir` and any missing parents, so that a power cut cannot take them away again.
fn create_durably(dir: &Path) -> Result<()> {
    if dir.is_dir() {
        return Ok(());
    }
    let parent = dir.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
    create_durably(parent)?;
    fs::create_dir_all(dir).map_err(IndexError::io(dir))?;
    sync(parent)
}

fn sync(path: &Path) -> Result<()> {
    wait_for_descriptor(|| File::open(path))
        .and_then(|file| file.sync_all())
        .map_err(IndexError::io(path))
}
