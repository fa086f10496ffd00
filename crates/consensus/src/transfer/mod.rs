//! Copying a checkpoint from one member to another.
//!
//! ```text
//!   fetcher                           exporter                     its caller
//!      │── Open ────────────────────────►│── Event::Export ────────────►│
//!      │◄─ Offer: names and sizes ───────│◄─ provide: hard links ───────│
//!      │── Read, a few at a time ───────►│
//!      │◄─ Chunk: bytes and checksum ────│
//!      │── Close ───────────────────────►│
//! ```
//!
//! The receiver pulls, so it sets the pace and notices a stall. The hard links let the sender's
//! caller merge and delete its files meanwhile. Nothing here survives a restart, or needs to.

mod export;
mod fetch;
mod messages;
mod scratch;
mod throttle;

use std::io;
use std::path::Path;
use std::sync::Arc;

use snapdex_protocol::Network;

pub use self::export::{Export, Exporter};
pub use self::fetch::{Fetched, Fetcher};

/// Prepares both sides to work in `dir`, which is emptied.
pub fn open(dir: &Path, network: Network) -> io::Result<(Arc<Fetcher>, Arc<Exporter>)> {
    if dir.exists() {
        std::fs::remove_dir_all(dir)?;
    }
    std::fs::create_dir_all(dir)?;
    Ok((Arc::new(Fetcher::new(dir, network)), Arc::new(Exporter::new(dir))))
}
