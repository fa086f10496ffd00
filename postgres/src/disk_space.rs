//! How much room PostgreSQL has. Commits fail once it has none, so health must not stay green.

use std::fs;
use std::path::{Path, PathBuf};

use nix::sys::statvfs::statvfs;
use snapdex_protocol::status::{DiskReport, DiskState};
use tokio::task::spawn_blocking;

/// The disk is low when less than this fraction of it is free, within the bounds below.
const RESERVE_DIVISOR: u64 = 20;
/// PostgreSQL needs room for a whole new segment of the WAL, which is usually 16 MiB.
const MIN_RESERVE_BYTES: u64 = 32 << 20;
const MAX_RESERVE_BYTES: u64 = 1 << 30;

/// Reports on the fullest of the file systems that hold the data, the WAL and the tablespaces.
pub async fn report() -> DiskReport {
    let measure_all = || {
        // Every PostgreSQL process runs in the data directory.
        let tablespaces = fs::read_dir("pg_tblspc").into_iter().flatten().flatten();
        let dirs = [".", "pg_wal"].map(PathBuf::from).into_iter();
        let reports = dirs.chain(tablespaces.map(|it| it.path())).filter_map(|dir| measure(&dir));
        reports.min_by_key(|report| report.free_bytes.saturating_sub(report.reserve_bytes))
    };
    spawn_blocking(measure_all).await.ok().flatten().unwrap_or_default()
}

/// Whether the disk of this folder is still far from low, so that it can take what is optional.
pub fn has_plenty(dir: &Path) -> bool {
    measure(dir).is_none_or(|report| report.free_bytes >= 2 * report.reserve_bytes)
}

fn measure(dir: &Path) -> Option<DiskReport> {
    // A file system that gives no size is not thereby full.
    let figures = statvfs(dir).ok().filter(|figures| figures.blocks() > 0)?;
    let bytes = |blocks: u64| blocks.saturating_mul(figures.fragment_size());
    let free_bytes = bytes(figures.blocks_available());
    let reserve_bytes =
        (bytes(figures.blocks()) / RESERVE_DIVISOR).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
    let mut report = DiskReport { free_bytes, reserve_bytes, has_log: true, ..Default::default() };
    if free_bytes < reserve_bytes {
        report.state = DiskState::Low;
        report.reason = Some(format!(
            "only {} MiB is free for {}, and PostgreSQL's commits fail when there is none; make room",
            free_bytes >> 20,
            dir.canonicalize().unwrap_or_else(|_| dir.into()).display()
        ));
    }
    Some(report)
}
