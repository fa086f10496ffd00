//! Copying a checkpoint from one member to another: the data of Raft's InstallSnapshot.
//!
//! ```text
//!   fetcher                           exporter                     its caller
//!      │── OpenTransfer ────────────────►│── Event::Export ────────────►│
//!      │◄─ Offer: names and sizes ───────│◄─ provide: hard links ───────│
//!      │── ReadChunk, a few at a time ──►│
//!      │◄─ Chunk: bytes and checksum ────│
//!      │── CloseTransfer ───────────────►│
//! ```
//!
//! The receiver pulls, so it sets the pace and notices a stall. The hard links let the sender's
//! caller merge and delete its files meanwhile. Nothing here survives a restart, or needs to.
//!
//! Copies must not crowd out Raft. A chunk is a reply, so it travels against the direction in which
//! a connection carries Raft's messages, and never waits in front of one. It does share the wire
//! and the disks, so a process has only a few copies and a few megabytes on their way, and each
//! side has a throttle. Only [urgent](crate::GroupId::FIRST_URGENT) groups, which are small, are
//! exempt from both limits. Any other copy also reserves its disk space before it begins.

mod export;
mod fetch;
mod messages;
mod temp_dir;
#[cfg(test)]
mod tests;
mod throttle;

use std::io;
use std::path::Path;
use std::sync::Arc;

use snapdex_protocol::Network;
use snapdex_runtime::disk_budget::DiskBudget;

pub use self::export::{CheckpointExportRequest, CheckpointExporter};
pub use self::fetch::{CheckpointFetcher, FetchedCheckpoint};
pub use self::messages::TransferTimeouts;

/// Prepares both sides to work in `dir`, which is emptied.
pub fn open(
    dir: &Path,
    network: Network,
    timeouts: TransferTimeouts,
    budget: DiskBudget,
) -> io::Result<(Arc<CheckpointFetcher>, Arc<CheckpointExporter>)> {
    if dir.exists() {
        std::fs::remove_dir_all(dir)?;
    }
    std::fs::create_dir_all(dir)?;
    Ok((
        Arc::new(CheckpointFetcher::new(dir, network, timeouts, budget)),
        Arc::new(CheckpointExporter::new(dir, timeouts)),
    ))
}
