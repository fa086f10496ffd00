//! Reads the small files that record how far the log reaches.

use std::io;
use std::path::Path;

use snapdex_protocol::{is_damage, read_checksummed};

/// A record that is missing or damaged shows nothing, so it reads as empty.
pub fn read_record(path: &Path) -> io::Result<Vec<u8>> {
    match read_checksummed(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => Ok(vec![]),
        saved => saved,
    }
}
