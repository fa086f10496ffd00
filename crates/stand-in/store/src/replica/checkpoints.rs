//! The store's checkpoint file (Raft's snapshot), and when to write the next one.
//!
//! A checkpoint is due when the log since the last one is as large as that checkpoint. So each
//! logged byte causes at most about two more bytes to be written, and a restart replays no more
//! than it loads.
//!
//! An idle store also writes a checkpoint if that would free a significant part of its folder,
//! either by letting the log be truncated, or by leaving out rows that have been removed.
//!
//! No space can be freed without first writing a checkpoint, so the disk keeps space for another of
//! the same size. A checkpoint that does not fit is abandoned before the disk is full, and tried
//! again later.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use snapdex_disk::DiskMonitor;
use snapdex_protocol::Network;
use tokio::task::block_in_place;

use super::state::{CheckpointInput, LoadedCheckpoint};
use super::throttled_file::ThrottledFile;

pub const FILE: &str = "checkpoint";
const DRAFT: &str = "checkpoint.draft";

/// Less log than this is never worth a checkpoint.
const MIN_LOG_BYTES: u64 = 16 << 20;

/// An idle store writes a checkpoint if that frees at least the checkpoint's size divided by this,
/// and at least [`MIN_WASTE_BYTES`].
const WASTE_DIVISOR: u64 = 16;
const MIN_WASTE_BYTES: u64 = 64 << 10;

/// After an attempt runs out of space, the next waits this many times as long as that attempt took.
const PAUSE_PER_ATTEMPT: u32 = 10;
const MIN_PAUSE: Duration = Duration::from_secs(2);

/// Schedules checkpoints, and replaces the checkpoint file in a store's folder.
pub struct CheckpointManager {
    dir: PathBuf,
    disk: DiskMonitor,
    log_index: u64,
    size_bytes: u64,
    logged_since_bytes: u64,
    /// The approximate number of versions and feed records in the checkpoint.
    items: u64,
    postponed_until: Option<Instant>,
}

/// A complete checkpoint file that has not replaced the current one yet.
pub struct UninstalledCheckpointFile {
    path: PathBuf,
    log_index: u64,
}

/// The result of an attempt to write a checkpoint.
pub enum CheckpointOutcome {
    Complete(UninstalledCheckpointFile),
    /// The disk was too full. The fields restore the counters that the attempt had reset.
    NoSpace {
        logged_bytes: u64,
        items: u64,
        took: Duration,
    },
}

impl CheckpointManager {
    /// Reads the checkpoint in `dir`. If there is none, it writes `empty`, so that there is always
    /// a checkpoint to send to a peer. It does the same if the file is damaged and a peer has the
    /// tables.
    pub async fn open(
        dir: &Path,
        disk: &DiskMonitor,
        network: &Network,
        empty: CheckpointInput,
    ) -> Result<(CheckpointManager, LoadedCheckpoint)> {
        let mut checkpoints = CheckpointManager {
            dir: dir.into(),
            disk: disk.clone(),
            log_index: 0,
            size_bytes: 0,
            logged_since_bytes: 0,
            items: 0,
            postponed_until: None,
        };
        let _ = fs::remove_file(dir.join(DRAFT));
        let read = || UninstalledCheckpointFile::read(dir);
        let found = disk.read_checkpoint(network, &checkpoints.path(), read).await?;
        block_in_place(|| {
            let (current, loaded) = match found {
                Some(found) => found,
                None => {
                    let CheckpointOutcome::Complete(draft) = checkpoints.writer(empty, 0)()? else {
                        return Err(io::Error::from(nix::Error::ENOSPC).into());
                    };
                    checkpoints.adopt(draft)?;
                    read()?
                }
            };
            checkpoints.adopt(current)?;
            Ok((checkpoints, loaded))
        })
    }

    pub fn path(&self) -> PathBuf {
        self.dir.join(FILE)
    }

    /// The last entry that the checkpoint holds.
    pub fn log_index(&self) -> u64 {
        self.log_index
    }

    pub fn count_logged(&mut self, bytes: usize) {
        self.logged_since_bytes += bytes as u64;
    }

    pub fn is_due(&self) -> bool {
        self.logged_since_bytes >= self.size_bytes.max(MIN_LOG_BYTES)
    }

    /// Records how many items the newest checkpoint holds.
    pub fn count_items(&mut self, items: u64) {
        self.items = items;
    }

    /// Whether a new checkpoint with this many `items` would free enough space for an idle store to
    /// write it.
    pub fn is_wasteful(&self, items: u64) -> bool {
        let removed_bytes =
            self.items.saturating_sub(items) * (self.size_bytes / self.items.max(1));
        self.logged_since_bytes + removed_bytes
            >= MIN_WASTE_BYTES.max(self.size_bytes / WASTE_DIVISOR)
    }

    /// Whether it is too soon to retry after an attempt that ran out of space.
    pub fn is_postponed(&self) -> bool {
        self.postponed_until.is_some_and(|until| Instant::now() < until)
    }

    /// Returns a closure that writes `input`, which has this many `items`, on another thread. Only
    /// one may run at a time.
    pub fn writer(
        &mut self,
        input: CheckpointInput,
        items: u64,
    ) -> impl FnOnce() -> Result<CheckpointOutcome> + use<> {
        let logged_bytes = std::mem::take(&mut self.logged_since_bytes);
        let items = std::mem::replace(&mut self.items, items);
        let draft =
            UninstalledCheckpointFile { path: self.dir.join(DRAFT), log_index: input.log_index() };
        let disk = self.disk.clone();
        let expected_bytes = self.size_bytes;
        let applied = input.applied();
        move || {
            let began = Instant::now();
            let write = || {
                let mut out =
                    ThrottledFile::new(File::create(&draft.path)?, disk, expected_bytes, applied);
                input.write(&mut out)?;
                out.finish()
            };
            match write().inspect_err(|_| drop(fs::remove_file(&draft.path))) {
                Ok(()) => Ok(CheckpointOutcome::Complete(draft)),
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                    Ok(CheckpointOutcome::NoSpace { logged_bytes, items, took: began.elapsed() })
                }
                Err(error) => Err(error).context(format!("cannot write {}", draft.path.display())),
            }
        }
    }

    /// Handles the result of a closure from [`Self::writer`].
    pub fn finish(&mut self, written: CheckpointOutcome) -> Result<()> {
        match written {
            CheckpointOutcome::Complete(draft) => return self.adopt(draft),
            CheckpointOutcome::NoSpace { logged_bytes, items, took } => {
                tracing::warn!("there is no room for a checkpoint, so the log cannot be truncated");
                self.logged_since_bytes += logged_bytes;
                self.items = items;
                self.postponed_until = Some(Instant::now() + MIN_PAUSE + took * PAUSE_PER_ATTEMPT);
                self.disk.keep_free(self.size_bytes);
            }
        }
        Ok(())
    }

    /// Makes `draft` the checkpoint, unless a later one has come from a peer meanwhile.
    pub fn adopt(&mut self, draft: UninstalledCheckpointFile) -> Result<()> {
        if draft.log_index < self.log_index {
            return Ok(fs::remove_file(draft.path)?);
        }
        let file = File::open(&draft.path)?;
        file.sync_all()?;
        // Freeing a gigabyte takes half a second, and commits would wait for it. The thread that
        // closes the old file last does that work, so we keep the file open and close it on another
        // thread.
        let old = File::open(self.path());
        fs::rename(&draft.path, self.path())?;
        File::open(&self.dir)?.sync_all()?;
        std::thread::spawn(move || drop(old));
        self.size_bytes = file.metadata()?.len();
        self.log_index = draft.log_index;
        self.disk.keep_free(self.size_bytes);
        Ok(())
    }
}

impl UninstalledCheckpointFile {
    /// Reads, and so verifies, the checkpoint in `dir`.
    pub fn read(dir: &Path) -> Result<(UninstalledCheckpointFile, LoadedCheckpoint)> {
        let path = dir.join(FILE);
        let read = || LoadedCheckpoint::read(&mut BufReader::new(File::open(&path)?));
        let loaded = read().with_context(|| format!("cannot read {}", path.display()))?;
        Ok((UninstalledCheckpointFile { path, log_index: loaded.log_index() }, loaded))
    }
}
