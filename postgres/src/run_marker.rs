//! Noticing that the data directory was copied from a server that had not been shut down.
//!
//! To PostgreSQL such a copy looks like a crash. But its files are from different moments, so a table
//! can have changes that neither the WAL nor the index has, and no node need know of them.
//!
//! The marker exists from a relay's start until the postmaster exits, and holds its own birth time.
//! No program can set that, so a copy of the file has another. A crash, a rename and a snapshot of the
//! disk all keep it, and so does a change of owner.

use std::fs::{self, Metadata};
use std::io;
use std::path::Path;
use std::time::UNIX_EPOCH;

use snapdex_protocol::{is_damage, read_checksummed, write_checksummed_with};

const FILE: &str = "snapdex/running";

/// Whether the marker is a copy. One that is missing or damaged shows nothing, and nor does one that
/// was made where there are no birth times.
pub fn is_copied() -> io::Result<bool> {
    match read_checksummed(Path::new(FILE)) {
        Ok(recorded) => Ok(!recorded.is_empty() && recorded != birth_time(&fs::metadata(FILE)?)),
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => Ok(false),
        Err(error) => Err(error),
    }
}

/// Durably replaces the marker with an original.
pub fn write() -> io::Result<()> {
    write_checksummed_with(Path::new(FILE), |file| Ok(birth_time(&file.metadata()?)))
}

/// Removes the marker, unless it is a copy that no relay has acted on yet.
pub fn remove() {
    if is_copied().is_ok_and(|is_copied| !is_copied) {
        _ = fs::remove_file(FILE);
    }
}

/// Empty if the file system does not know it.
fn birth_time(metadata: &Metadata) -> Vec<u8> {
    let since = metadata.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    let since = since.filter(|since| !since.is_zero());
    since.map_or(Vec::new(), |since| since.as_nanos().to_le_bytes().into())
}
