//! Keeps the segments within their share of the process's open files.
//!
//! A segment keeps its descriptor if the share has room, as it nearly always has. Any other opens its
//! file for each read that misses the block cache, and keeps it once there is room.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use parking_lot::Mutex;
use snapdex_runtime::open_files::{OpenFileShares, wait_for_descriptor};

static MAX_KEPT_FILES: LazyLock<usize> = LazyLock::new(|| OpenFileShares::current().segments);
static KEPT_FILES: AtomicUsize = AtomicUsize::new(0);

/// A file that can be read at any time, whether or not it is open.
pub(crate) struct FileHandle {
    path: Mutex<PathBuf>,
    kept: OnceLock<Arc<File>>,
}

impl FileHandle {
    /// Opens nothing yet.
    pub fn new(path: &Path) -> Arc<FileHandle> {
        Arc::new(FileHandle { path: Mutex::new(path.into()), kept: OnceLock::new() })
    }

    pub fn path(&self) -> PathBuf {
        self.path.lock().clone()
    }

    pub fn set_path(&self, path: PathBuf) {
        *self.path.lock() = path;
    }

    /// The open file, which the caller should drop soon.
    pub fn open(&self) -> io::Result<Arc<File>> {
        self.open_and_keep_below(*MAX_KEPT_FILES)
    }

    /// Keeps the file open from now on, even if the share is full.
    pub fn keep_open(&self) -> io::Result<()> {
        self.open_and_keep_below(usize::MAX).map(drop)
    }

    fn open_and_keep_below(&self, max_kept: usize) -> io::Result<Arc<File>> {
        if let Some(file) = self.kept.get() {
            return Ok(file.clone());
        }
        // The lock keeps the file from being kept and deleted between the check and the opening.
        let path = self.path.lock();
        if let Some(file) = self.kept.get() {
            return Ok(file.clone());
        }
        let file = Arc::new(wait_for_descriptor(|| File::open(&*path))?);
        // We know better than the kernel what to read ahead.
        let _ = posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM);
        let count = |kept| (kept < max_kept).then_some(kept + 1);
        if KEPT_FILES.try_update(Relaxed, Relaxed, count).is_ok() {
            self.kept.get_or_init(|| file.clone());
        }
        Ok(file)
    }
}

impl Drop for FileHandle {
    fn drop(&mut self) {
        if self.kept.get().is_some() {
            KEPT_FILES.fetch_sub(1, Relaxed);
        }
    }
}
