//! The one checkpoint file, and when to write the next.
//!
//! A checkpoint is due when the log since the last is as large as that checkpoint was. So each byte
//! logged causes at most about two more to be written, and a restart replays no more than it loads.
//!
//! At rest there is time to do better. Then one is written if it would free a fair share of the
//! folder: by letting the log be cut, or by leaving out what has been removed since the last.

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use snapdex_disk::Disk;

use super::state::{Frozen, Thawed};

const FILE: &str = "checkpoint";
const DRAFT: &str = "checkpoint.draft";

/// Less log than this is never worth a checkpoint.
const MIN_LOG_BYTES: u64 = 16 << 20;

/// At rest, a checkpoint is worth writing if it frees one part in this many, and at least so much.
const WASTE_SHARE: u64 = 16;
const MIN_WASTE_BYTES: u64 = 64 << 10;

/// Flushing this often keeps the log's own fsyncs from queueing behind a gigabyte of ours.
const SYNC_EVERY_BYTES: usize = 8 << 20;

/// The durable checkpoint in a store's folder.
pub struct Checkpoints {
    dir: PathBuf,
    log_index: u64,
    size_bytes: u64,
    logged_since_bytes: u64,
    /// About how many versions and records of the feed it holds.
    items: u64,
}

/// A whole checkpoint file that is not yet the folder's.
pub struct Draft {
    path: PathBuf,
    log_index: u64,
}

struct PacedFile {
    file: File,
    unsynced_bytes: usize,
    /// The file ends with this, for the scrubber.
    sum: crc32fast::Hasher,
}

impl Checkpoints {
    /// Reads the checkpoint in `dir`. If there is none it writes `empty`, so that there is always
    /// one to give a peer. So it does if that is damaged, and a peer can make up for it.
    pub fn open(
        dir: &Path,
        disk: &Disk,
        empty: Frozen,
        has_peers: bool,
    ) -> Result<(Checkpoints, Thawed)> {
        let mut checkpoints = Checkpoints {
            dir: dir.into(),
            log_index: 0,
            size_bytes: 0,
            logged_since_bytes: 0,
            items: 0,
        };
        let _ = fs::remove_file(dir.join(DRAFT));
        let found = checkpoints.path().try_exists()?.then(|| Draft::read(dir));
        if let Some(Err(damage)) = &found {
            if !has_peers {
                bail!("{damage:#}. There is no other copy: restore this folder from a backup");
            }
            disk.note_damage(&format!("{FILE} is damaged: {damage:#}"));
            disk.set_aside(&checkpoints.path())?;
        }
        let (current, thawed) = match found {
            Some(Ok(found)) => found,
            _ => {
                let draft = checkpoints.writer(empty)()?;
                checkpoints.adopt(draft)?;
                Draft::read(dir)?
            }
        };
        checkpoints.adopt(current)?;
        Ok((checkpoints, thawed))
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

    /// Notes how many items the newest checkpoint holds, or will hold once it is written.
    pub fn count_items(&mut self, items: u64) {
        self.items = items;
    }

    /// Whether a checkpoint of so many `items` would free enough to be worth an idle store's while.
    pub fn is_wasteful(&self, items: u64) -> bool {
        let removed_bytes =
            self.items.saturating_sub(items) * (self.size_bytes / self.items.max(1));
        self.logged_since_bytes + removed_bytes
            >= MIN_WASTE_BYTES.max(self.size_bytes / WASTE_SHARE)
    }

    /// About the most that a checkpoint of so many `items` would take.
    pub fn next_bytes(&self, items: u64) -> u64 {
        let most_bytes = self.size_bytes + self.logged_since_bytes;
        (most_bytes / self.items.max(1) + 1).saturating_mul(items).min(most_bytes)
    }

    /// The work of writing `frozen`, for another thread. Only one may run at a time.
    pub fn writer(&mut self, frozen: Frozen) -> impl FnOnce() -> Result<Draft> + use<> {
        self.logged_since_bytes = 0;
        let draft = Draft { path: self.dir.join(DRAFT), log_index: frozen.log_index() };
        move || {
            let write = || {
                let (file, sum) = (File::create(&draft.path)?, Default::default());
                let mut out = PacedFile { file, unsynced_bytes: 0, sum };
                frozen.write(&mut out)?;
                out.file.write_all(&out.sum.finalize().to_le_bytes())?;
                out.file.sync_all()
            };
            let written = write().inspect_err(|_| drop(fs::remove_file(&draft.path)));
            written.with_context(|| format!("cannot write {}", draft.path.display()))?;
            Ok(draft)
        }
    }

    /// Makes `draft` the checkpoint, unless a later one has come from a peer meanwhile.
    pub fn adopt(&mut self, draft: Draft) -> Result<()> {
        if draft.log_index < self.log_index {
            return Ok(fs::remove_file(draft.path)?);
        }
        let file = File::open(&draft.path)?;
        file.sync_all()?;
        // Freeing a gigabyte takes half a second, which commits would wait for. It is done by
        // whoever closes the old file last.
        let old = File::open(self.path());
        fs::rename(&draft.path, self.path())?;
        File::open(&self.dir)?.sync_all()?;
        std::thread::spawn(move || drop(old));
        (self.log_index, self.size_bytes) = (draft.log_index, file.metadata()?.len());
        Ok(())
    }
}

impl Draft {
    /// Reads, and so verifies, the checkpoint in `dir`.
    pub fn read(dir: &Path) -> Result<(Draft, Thawed)> {
        let path = dir.join(FILE);
        let read = || Thawed::read(&mut BufReader::new(File::open(&path)?));
        let thawed = read().with_context(|| format!("cannot read {}", path.display()))?;
        Ok((Draft { path, log_index: thawed.log_index() }, thawed))
    }
}

impl Write for PacedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.flush()?;
        }
        let written = self.file.write(bytes)?;
        self.unsynced_bytes += written;
        self.sum.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.file.sync_data()
    }
}
