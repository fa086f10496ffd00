//! Small files that are replaced whole.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use nix::libc::EIO;
use snapdex_runtime::open_files::wait_for_descriptor;

/// Replaces the file at `path`, so that after a crash it is whole, and either old or new.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let new = path.with_added_extension("new");
    replace(path, &new, wait_for_descriptor(|| File::create(&new))?, bytes)
}

/// Like [`write_atomically`], but only the file's owner can ever open it.
pub fn write_privately(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let new = path.with_added_extension("new");
    // A file that is there already would keep its owner and its mode.
    let _ = fs::remove_file(&new);
    replace(path, &new, File::options().write(true).create_new(true).mode(0o600).open(&new)?, bytes)
}

fn replace(path: &Path, new: &Path, mut file: File, bytes: &[u8]) -> io::Result<()> {
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(new, path)?;
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    wait_for_descriptor(|| File::open(parent.unwrap_or(Path::new("."))))?.sync_all()
}

/// Like [`write_atomically`], with a CRC-32 of `bytes` at the end.
pub fn write_checksummed(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_checksummed_with(path, |_| Ok(bytes.into()))
}

/// Like [`write_checksummed`], for bytes that depend on the new file, which is still empty.
pub fn write_checksummed_with(
    path: &Path,
    contents: impl FnOnce(&File) -> io::Result<Vec<u8>>,
) -> io::Result<()> {
    let new = path.with_added_extension("new");
    let file = wait_for_descriptor(|| File::create(&new))?;
    let bytes = with_checksum(contents(&file)?);
    replace(path, &new, file, &bytes)
}

/// Overwrites what [`write_checksummed`] wrote with as many bytes. A power cut may leave it damaged.
pub fn overwrite_checksummed(file: &File, bytes: &[u8]) -> io::Result<()> {
    file.write_all_at(&with_checksum(bytes.into()), 0)
}

fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Whether an error from *reading* a file shows that its contents are lost. Any other error, such as
/// a missing permission or a lack of descriptors, says nothing about them, and must never be a reason
/// to discard the file.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        || error.raw_os_error() == Some(EIO)
}

/// Reads what [`write_checksummed`] wrote. A damaged file is [`io::ErrorKind::InvalidData`].
pub fn read_checksummed(path: &Path) -> io::Result<Vec<u8>> {
    let found = fs::read(path).map_err(|error| match is_damage(&error) {
        true => io::Error::new(io::ErrorKind::InvalidData, error.to_string()),
        false => error,
    })?;
    match found.split_last_chunk() {
        Some((bytes, sum)) if crc32fast::hash(bytes) == u32::from_le_bytes(*sum) => {
            Ok(bytes.into())
        }
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "its checksum is wrong")),
    }
}
