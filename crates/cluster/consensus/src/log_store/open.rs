//! Opening the log, and distinguishing a crash from damage.
//!
//! The engine treats any corruption in its newest file as a torn write, and drops everything after
//! it. That is right after a crash. After damage, it would silently lose acknowledged entries and
//! destroy what is left of them. So the log keeps track of how far it has been synced ([`Reach`]), and
//! one that ends before that is damaged. The engine's repairs can also be undone
//! ([`PreRecoveryLogBackup`]), which leaves a damaged log as it was found.
//!
//! A log is damaged only if its bytes are wrong or cannot be read. If the system refuses a call, as
//! for lack of permission or of space, the log may well be intact, and the disk has failed instead.
//!
//! An entry's own checksum is verified when it is read. If that fails, the next start verifies
//! every entry.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use raft::eraftpb::Entry;
use raft_engine::ReadableSize;
use raft_engine::internals::LogQueue;
use snapdex_protocol::is_damage;
use snapdex_runtime::disk_budget::DiskSpace;

use super::engine::{
    APPEND_EXTENSION, Engine, ErrorTrackingFileSystem, FileError, REWRITE_EXTENSION, is_of_kind,
};
use super::reach::{self, Reach};
use super::rewrite_reach::RewriteReach;
use super::{BATCH_BYTES, EntryIndexAccessor, LogStore};
use crate::types::{Error, GroupId};

/// Space is freed a file at a time, so on a small disk a file is one part in this many of the reserve.
const FILES_PER_RESERVE: u64 = 8;
const MAX_FILE_BYTES: u64 = 16 << 20;
/// The engine preallocates 2 MiB at a time, which is much of the reserve of a disk with smaller files.
const MIN_PREALLOCATED_FILE_BYTES: u64 = 4 << 20;
const FILES_BEFORE_PURGE: u64 = 4;

/// This file exists from a failed read until every entry has been verified.
const VERIFY_MARKER_FILE: &str = "doubted";
const UNDO: &str = "undo";

type EngineError = raft_engine::Error;

impl LogStore {
    /// Opens the log, with files of a size that suits its disk.
    pub fn open_within(dir: &Path, space: DiskSpace) -> Result<LogStore, Error> {
        let file_bytes = MAX_FILE_BYTES.min(space.reserve_bytes / FILES_PER_RESERVE);
        LogStore::open_with(dir, file_bytes, file_bytes < MIN_PREALLOCATED_FILE_BYTES)
    }

    #[cfg(test)]
    pub fn open(dir: &Path) -> Result<LogStore, Error> {
        LogStore::open_sized(dir, MAX_FILE_BYTES)
    }

    #[cfg(test)]
    pub(super) fn open_sized(dir: &Path, file_bytes: u64) -> Result<LogStore, Error> {
        LogStore::open_with(dir, file_bytes, false)
    }

    fn open_with(
        dir: &Path,
        file_bytes: u64,
        skips_preallocation: bool,
    ) -> Result<LogStore, Error> {
        let failed = |source| Error::Log { dir: dir.into(), source };
        let damaged = |reason: String| Error::Damaged { dir: dir.into(), reason };
        let undo = PreRecoveryLogBackup::begin(dir).map_err(failed)?;
        let newest = NewestFiles::read(dir).map_err(|error| match is_damage(&error) {
            true => damaged(format!("its newest file cannot be read: {error}")),
            false => failed(error),
        })?;
        let files = ErrorTrackingFileSystem::new(
            RewriteReach::read(dir).map_err(failed)?,
            skips_preallocation,
        );
        undo.fill(&newest).map_err(failed)?;

        // The engine has assertions about its files, which a damaged folder may break.
        let recover = || LogStore::recover(dir, file_bytes, &newest, &files);
        let opened = catch_unwind(AssertUnwindSafe(recover))
            .unwrap_or_else(|_| Err(flaw("its files contradict one another")));
        // The engine takes any failed read of its newest file for a torn write, so it may have
        // opened in spite of an error.
        let error = match (opened, files.first_error()) {
            (Ok(disk), None) => {
                return undo
                    .discard()
                    .and_then(|()| sync_files(dir))
                    .map(|()| disk)
                    .map_err(failed);
            }
            (_, Some(FileError::Refused(error))) => failed(error),
            (_, Some(FileError::Unreadable(error))) => damaged(error.to_string()),
            (Err(EngineError::Io(error)), None) if error.raw_os_error().is_some() => failed(error),
            (Err(flaw), None) => damaged(flaw.to_string()),
        };
        undo.apply().map_err(failed)?;
        Err(error)
    }

    fn recover(
        dir: &Path,
        file_bytes: u64,
        newest: &NewestFiles,
        files: &ErrorTrackingFileSystem,
    ) -> Result<LogStore, EngineError> {
        let (reach, last_synced) = Reach::find(dir, newest.appended_to())?;
        let config = raft_engine::Config {
            dir: dir.to_str().ok_or(io::Error::from(nix::Error::EILSEQ))?.into(),
            target_file_size: ReadableSize(file_bytes),
            purge_threshold: ReadableSize(file_bytes * FILES_BEFORE_PURGE),
            // Files that are kept for reuse can never be given back, and a crash loses track of them.
            enable_log_recycle: false,
            ..Default::default()
        };
        let engine = Engine::open(config, files)?;
        let batches = reach::last_batch(&engine);
        if batches < last_synced {
            return Err(flaw(&format!(
                "it ends at batch {batches}, and had reached {last_synced}"
            )));
        }
        let engine = Arc::new(engine);
        let batches = Arc::new(batches.into());
        let (writes, purging, failure, timing) = Default::default();
        let disk = LogStore {
            engine,
            writes,
            purging,
            batches,
            reach,
            acknowledged: Arc::default(),
            failure,
            timing,
            has_read: Arc::default(),
        };
        disk.groups()
            .try_for_each(|group| disk.load(group).map(drop))
            .map_err(EngineError::Corruption)?;
        if dir.join(VERIFY_MARKER_FILE).exists() {
            disk.groups().try_for_each(|group| disk.read_all(group, |_| {}))?;
            fs::remove_file(dir.join(VERIFY_MARKER_FILE))?;
        }
        Ok(disk)
    }

    /// Saves the number of the last synced batch, if it differs from `noted`, and how far moved
    /// entries reach. It fails if the newest log file has been deleted, because writes to a deleted
    /// file would keep succeeding.
    pub(super) fn record_last_batch(&self, noted: &mut u64) -> io::Result<()> {
        let _purging = self.purging.lock();
        let dir = Path::new(self.engine.path());
        let last_batch = self.batches.load(SeqCst);
        if std::mem::replace(noted, last_batch) != last_batch {
            self.reach.save(dir, last_batch)?;
        }
        if let Some(reach) = self.engine.take_rewrite_reach() {
            reach.save(dir)?;
        }
        let (_, newest) = self.engine.file_span(LogQueue::Append);
        dir.join(format!("{newest:016}.{APPEND_EXTENSION}")).metadata().map(drop)
    }

    /// Makes the next start verify every entry, and treat no corruption as a torn write. If this
    /// fails, the damage is simply found again.
    pub(super) fn verify_at_next_start(&self) {
        let _ = self.record_last_batch(&mut 0);
        let _ = File::create(Path::new(self.engine.path()).join(VERIFY_MARKER_FILE));
    }

    /// Passes each of a group's entries to `visit`, in order.
    pub fn read_all(
        &self,
        GroupId(id): GroupId,
        mut visit: impl FnMut(&Entry),
    ) -> Result<(), EngineError> {
        let mut next = self.engine.first_index(id).unwrap_or(1);
        let end = self.engine.last_index(id).unwrap_or(0) + 1;
        while next < end {
            let most = Some(BATCH_BYTES);
            let entries = &mut Vec::new();
            next +=
                self.engine.fetch_entries_to::<EntryIndexAccessor>(id, next, end, most, entries)?
                    as u64;
            entries.iter().for_each(&mut visit);
        }
        Ok(())
    }
}

/// The contents of the newest log file of each kind, which are those that the engine may truncate.
struct NewestFiles(BTreeMap<PathBuf, Vec<u8>>);

impl NewestFiles {
    fn read(dir: &Path) -> io::Result<NewestFiles> {
        let files = files(dir)?;
        let newest = |kind| files.iter().filter(|file| is_of_kind(file, kind)).max();
        let paths = [APPEND_EXTENSION, REWRITE_EXTENSION].into_iter().filter_map(newest);
        let read = paths.map(|path| Ok((path.clone(), fs::read(path)?)));
        read.collect::<io::Result<_>>().map(NewestFiles)
    }

    /// The file to which batches were last appended.
    fn appended_to(&self) -> &[u8] {
        let found = self.0.iter().find(|(path, _)| is_of_kind(path, APPEND_EXTENSION));
        found.map_or(&[], |(_, bytes)| bytes)
    }
}

/// A backup of the log's files from before the engine's recovery. It has a copy of the newest file
/// of each kind, which the engine may truncate, and hard links to the others, which can only be
/// deleted or replaced.
struct PreRecoveryLogBackup {
    log: PathBuf,
    kept: PathBuf,
}

impl PreRecoveryLogBackup {
    /// Makes the log durable, and clears away the backup of an earlier start.
    fn begin(log: &Path) -> io::Result<PreRecoveryLogBackup> {
        if let Ok(lock) = File::open(log.join("LOCK")) {
            lock.try_lock().map_err(|_| io::Error::other("it is open already"))?;
        }
        let undo = PreRecoveryLogBackup { log: log.into(), kept: log.join(UNDO) };
        if undo.kept.exists() {
            undo.discard()?;
        }
        sync_files(log)?;
        Ok(undo)
    }

    fn fill(&self, newest: &NewestFiles) -> io::Result<()> {
        let files = files(&self.log)?;
        fs::create_dir(&self.kept)?;
        let keep = |file: &PathBuf| {
            let kept = self.kept.join(file.file_name().unwrap_or_default());
            let Some(bytes) = newest.0.get(file) else { return fs::hard_link(file, kept) };
            fs::write(&kept, bytes)?;
            fs::set_permissions(kept, file.metadata()?.permissions())
        };
        files.iter().try_for_each(keep).inspect_err(|_| drop(self.discard()))
    }

    fn apply(&self) -> io::Result<()> {
        files(&self.kept)?.iter().try_for_each(|file| File::open(file)?.sync_all())?;
        for file in files(&self.log)? {
            if !self.kept.join(file.file_name().unwrap_or_default()).exists() {
                fs::remove_file(file)?;
            }
        }
        for file in files(&self.kept)? {
            fs::rename(&file, self.log.join(file.file_name().unwrap_or_default()))?;
        }
        self.discard()
    }

    fn discard(&self) -> io::Result<()> {
        fs::remove_dir_all(&self.kept)
    }
}

/// Makes what is read from the log durable. A killed process may have left a batch only in the page
/// cache, and a failed fsync may have left pages there that will never be written. The next process
/// would read them and tell its peers that those entries are durable. So this syncs the first kind
/// of page, and drops the second.
fn sync_files(dir: &Path) -> io::Result<()> {
    for path in files(dir)? {
        let file = File::open(path)?;
        file.sync_all()?;
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    }
    File::open(dir)?.sync_all()
}

fn files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths: Vec<_> =
        fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    paths.retain(|path| path.is_file());
    Ok(paths)
}

fn flaw(reason: &str) -> EngineError {
    EngineError::Corruption(reason.into())
}
