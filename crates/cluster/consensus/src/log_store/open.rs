//! Opening the log, and distinguishing a crash from damage.
//!
//! The engine treats any corruption in its newest file as a torn write, and drops everything after
//! it. That is right after a crash. After damage, it would silently lose acknowledged entries and
//! destroy what is left of them. So batches are numbered, and every few seconds the number of the
//! last synced batch is saved in a separate file. A log that ends before that batch is damaged. The
//! engine's repairs can also be undone ([`PreRecoveryLogBackup`]), which leaves a damaged log as it was
//! found.
//!
//! An entry's own checksum is verified when it is read. If that fails, the next start verifies
//! every entry.

use std::fs::{self, File};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use raft_engine::internals::LogQueue;
use raft_engine::{LogBatch, ReadableSize};
use snapdex_protocol::{read_checksummed, write_checksummed};

use super::engine::{Engine, SyncTrackingFileSystem};
use super::{BATCH_BYTES, EntryIndexAccessor, LogStore};
use crate::types::{Error, GroupId};

const FILE_BYTES: u64 = 16 << 20;
const FILES_BEFORE_PURGE: u64 = 4;

/// Batches are numbered under an id that no group has.
const NUMBERING: u64 = u64::MAX;
const NUMBER_KEY: &[u8] = b"batch";

const LAST_BATCH_FILE: &str = "reach";
/// This file exists from a failed read until every entry has been verified.
const VERIFY_MARKER_FILE: &str = "doubted";
const UNDO: &str = "undo";

type EngineError = raft_engine::Error;

impl LogStore {
    pub fn open(dir: &Path) -> Result<LogStore, Error> {
        LogStore::open_sized(dir, FILE_BYTES)
    }

    pub(super) fn open_sized(dir: &Path, file_bytes: u64) -> Result<LogStore, Error> {
        let failed = |source| Error::Log { dir: dir.into(), source };
        let undo = PreRecoveryLogBackup::prepare(dir).map_err(failed)?;
        // The engine has assertions about its files, which a damaged folder may break.
        let files = SyncTrackingFileSystem::default();
        let opened = catch_unwind(AssertUnwindSafe(|| LogStore::recover(dir, file_bytes, &files)));
        match opened.unwrap_or_else(|_| Err(flaw("its files contradict one another"))) {
            Ok(disk) => {
                undo.discard().and_then(|()| sync_files(dir)).map(|()| disk).map_err(failed)
            }
            Err(flaw) => {
                undo.apply().map_err(failed)?;
                Err(match (flaw, files.failed_sync()) {
                    (_, Some(error)) => failed(error),
                    (EngineError::Io(error), _)
                        if error.raw_os_error().is_some_and(is_unrelated_to_contents) =>
                    {
                        failed(error)
                    }
                    (flaw, _) => Error::Damaged { dir: dir.into(), reason: flaw.to_string() },
                })
            }
        }
    }

    fn recover(
        dir: &Path,
        file_bytes: u64,
        files: &SyncTrackingFileSystem,
    ) -> Result<LogStore, EngineError> {
        let config = raft_engine::Config {
            dir: dir.to_str().ok_or(io::Error::from(nix::Error::EILSEQ))?.into(),
            target_file_size: ReadableSize(file_bytes),
            purge_threshold: ReadableSize(file_bytes * FILES_BEFORE_PURGE),
            // Files that are kept for reuse can never be given back, and a crash loses track of them.
            enable_log_recycle: false,
            ..Default::default()
        };
        let engine = Engine::open(config, files)?;
        let number = |bytes: Vec<u8>| bytes.try_into().map_or(0, u64::from_le_bytes);
        let batches = engine.get(NUMBERING, NUMBER_KEY).map_or(0, number);
        let last_batch = read_checksummed(&dir.join(LAST_BATCH_FILE)).map_or(0, number);
        if batches < last_batch {
            return Err(flaw(&format!("it ends at batch {batches}, and had reached {last_batch}")));
        }
        let engine = Arc::new(engine);
        let batches = Arc::new(batches.into());
        let (writes, purging, failure) = Default::default();
        let disk = LogStore { engine, writes, purging, batches, failure, timing: Arc::default() };
        disk.groups()
            .try_for_each(|group| disk.load(group).map(drop))
            .map_err(EngineError::Corruption)?;
        if dir.join(VERIFY_MARKER_FILE).exists() {
            disk.groups().try_for_each(|group| disk.read_all(group))?;
            fs::remove_file(dir.join(VERIFY_MARKER_FILE))?;
        }
        Ok(disk)
    }

    /// Saves the number of the last synced batch, if it differs from `noted`. It fails if the
    /// newest log file has been deleted, because writes to a deleted file would keep succeeding.
    pub(super) fn record_last_batch(&self, noted: &mut u64) -> io::Result<()> {
        let _purging = self.purging.lock();
        let dir = Path::new(self.engine.path());
        let last_batch = self.batches.load(SeqCst);
        if std::mem::replace(noted, last_batch) != last_batch {
            write_checksummed(&dir.join(LAST_BATCH_FILE), &last_batch.to_le_bytes())?;
        }
        let (_, newest) = self.engine.file_span(LogQueue::Append);
        dir.join(format!("{newest:016}.raftlog")).metadata().map(drop)
    }

    /// Makes the next start verify every entry, and treat no corruption as a torn write. If this
    /// fails, the damage is simply found again.
    pub(super) fn verify_at_next_start(&self) {
        let _ = self.record_last_batch(&mut 0);
        let _ = File::create(Path::new(self.engine.path()).join(VERIFY_MARKER_FILE));
    }

    fn read_all(&self, GroupId(id): GroupId) -> Result<(), EngineError> {
        let mut next = self.engine.first_index(id).unwrap_or(1);
        let end = self.engine.last_index(id).unwrap_or(0) + 1;
        while next < end {
            let most = Some(BATCH_BYTES);
            let entries = &mut Vec::new();
            next +=
                self.engine.fetch_entries_to::<EntryIndexAccessor>(id, next, end, most, entries)?
                    as u64;
        }
        Ok(())
    }
}

pub(super) fn number_batch(batch: &mut LogBatch, number: u64) -> raft_engine::Result<()> {
    batch.put(NUMBERING, NUMBER_KEY.into(), number.to_le_bytes().into())
}

/// A backup of the log's files from before the engine's recovery. It has a copy of the newest file
/// of each kind, which the engine may truncate, and hard links to the others, which it may only
/// delete.
struct PreRecoveryLogBackup {
    log: PathBuf,
    kept: PathBuf,
}

impl PreRecoveryLogBackup {
    fn prepare(log: &Path) -> io::Result<PreRecoveryLogBackup> {
        if let Ok(lock) = File::open(log.join("LOCK")) {
            lock.try_lock().map_err(|_| io::Error::other("it is open already"))?;
        }
        let undo = PreRecoveryLogBackup { log: log.into(), kept: log.join(UNDO) };
        if undo.kept.exists() {
            undo.discard()?;
        }
        sync_files(log)?;
        let files = files(log)?;
        fs::create_dir(&undo.kept)?;
        let keep = |file: &PathBuf| {
            let kept = undo.kept.join(file.file_name().unwrap_or_default());
            let is_later = |other: &PathBuf| other.extension() == file.extension() && other > file;
            match files.iter().any(is_later) {
                true => fs::hard_link(file, kept),
                false => fs::copy(file, kept).map(drop),
            }
        };
        files.iter().try_for_each(keep).inspect_err(|_| drop(undo.discard()))?;
        Ok(undo)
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

/// Whether an OS error, such as a full disk, says nothing about the contents of the files.
fn is_unrelated_to_contents(code: i32) -> bool {
    code != nix::libc::EIO
}

fn flaw(reason: &str) -> EngineError {
    EngineError::Corruption(reason.into())
}
