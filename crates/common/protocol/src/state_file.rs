//! A small file that holds one value: postcard, with a checksum.

use std::io;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{read_checksummed, write_checksummed};

/// Durably replaces the file at `path`.
pub fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
    write_checksummed(path, &bytes).map_err(|error| failed("write", path, error))
}

/// Reads the file at `path`, if there is one. One that is damaged is `InvalidData`.
pub fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let bytes = match read_checksummed(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.map_err(|error| failed("read", path, error))?,
    };
    let value = postcard::from_bytes(&bytes).map(Some);
    value.map_err(|error| failed("read", path, io::Error::new(io::ErrorKind::InvalidData, error)))
}

/// Keeps the system's own error as its source, since that is how a failed disk is recognised.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct FileError {
    message: String,
    source: io::Error,
}

fn failed(verb: &str, path: &Path, source: io::Error) -> io::Error {
    let message = format!("cannot {verb} {}: {source}", path.display());
    io::Error::new(source.kind(), FileError { message, source })
}

#[cfg(test)]
mod tests {
    use std::error::Error;

    use super::*;

    #[test]
    fn a_failure_keeps_the_systems_error() {
        let dir = tempfile::tempdir().unwrap();
        let error = write(&dir.path().join("missing/map"), &1).unwrap_err();
        let source = error.source().and_then(|source| source.downcast_ref::<io::Error>());
        assert!(source.is_some_and(|source| source.raw_os_error().is_some()));
    }
}
