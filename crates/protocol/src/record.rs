//! A small file that holds one value: postcard, with a checksum.

use std::io;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{read_summed, write_summed};

/// Durably replaces the file at `path`.
pub fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
    write_summed(path, &bytes).map_err(|error| failed("write", path, &error))
}

/// Reads the file at `path`, if there is one. One that is damaged is `InvalidData`.
pub fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let bytes = match read_summed(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.map_err(|error| failed("read", path, &error))?,
    };
    let value = postcard::from_bytes(&bytes).map(Some);
    value.map_err(|error| failed("read", path, &io::Error::new(io::ErrorKind::InvalidData, error)))
}

fn failed(verb: &str, path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {verb} {}: {error}", path.display()))
}
