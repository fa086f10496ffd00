//! The disk under a node's segments: how fast it is, and what the page cache has of it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

/// Direct reads must be aligned to this.
const PAGE_BYTES: usize = 4 << 10;
const LARGE_READ_BYTES: usize = 64 << 10;
const READS_AT_ONCE: usize = 32;
/// A block that is read twice within this time can still come from the page cache.
const SWEEP_INTERVAL: Duration = Duration::from_millis(10);

/// What the disk gives to random reads that do nothing else.
pub struct DiskLimit {
    pub small_reads_per_second: f64,
    /// In reads of [`LARGE_READ_BYTES`].
    pub bytes_per_second: f64,
}

/// Keeps a node's segments out of the page cache, until it is dropped.
pub struct PageCacheSweeper {
    _running: mpsc::Sender<()>,
}

impl DiskLimit {
    /// Reads the largest segment under `folder`, for `length` with each size of read.
    pub fn measure(folder: &Path, length: Duration) -> Result<DiskLimit> {
        let size = |path: &PathBuf| path.metadata().map_or(0, |metadata| metadata.len());
        let path = segments(folder).into_iter().max_by_key(size).context("there is no segment")?;
        let file = File::options().read(true).custom_flags(nix::libc::O_DIRECT).open(&path)?;
        let pages = size(&path).div_ceil(PAGE_BYTES as u64);
        let read_for = |read_bytes: usize| -> io::Result<f64> {
            let mut buffer = vec![0; read_bytes + PAGE_BYTES];
            let start = buffer.as_ptr().align_offset(PAGE_BYTES);
            let began = Instant::now();
            let mut total_bytes = 0;
            while began.elapsed() < length {
                let offset = rand::random_range(0..pages) * PAGE_BYTES as u64;
                total_bytes += file.read_at(&mut buffer[start..][..read_bytes], offset)?;
            }
            Ok(total_bytes as f64 / began.elapsed().as_secs_f64())
        };
        let bytes_per_second = |read_bytes| {
            thread::scope(|scope| {
                let readers =
                    [(); READS_AT_ONCE].map(|()| scope.spawn(move || read_for(read_bytes)));
                readers
                    .into_iter()
                    .map(|it| it.join().expect("it does not panic"))
                    .sum::<io::Result<f64>>()
            })
        };
        Ok(DiskLimit {
            small_reads_per_second: bytes_per_second(PAGE_BYTES)? / PAGE_BYTES as f64,
            bytes_per_second: bytes_per_second(LARGE_READ_BYTES)?,
        })
    }
}

impl PageCacheSweeper {
    pub fn start(folder: &Path) -> PageCacheSweeper {
        let (running, stopped) = mpsc::channel();
        let folder = folder.to_owned();
        let sweep = move || {
            for file in segments(&folder).iter().flat_map(File::open) {
                _ = posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
            }
        };
        sweep();
        thread::spawn(move || {
            while stopped.recv_timeout(SWEEP_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                sweep();
            }
        });
        PageCacheSweeper { _running: running }
    }
}

/// Reads every segment under `folder` once.
pub fn fill_page_cache(folder: &Path) -> io::Result<()> {
    let mut files = segments(folder).into_iter().flat_map(File::open);
    files.try_for_each(|mut file| io::copy(&mut file, &mut io::sink()).map(drop))
}

fn segments(path: &Path) -> Vec<PathBuf> {
    if path.extension().is_some_and(|extension| extension == "segment") {
        return vec![path.into()];
    }
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries.flat_map(|entry| segments(&entry.path())).collect()
}
