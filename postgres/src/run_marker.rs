//! Noticing that the data directory was copied from a server that had not been shut down.
//!
//! To PostgreSQL such a copy looks like a crash. But its files are from different moments, so a table
//! can have changes that neither the WAL nor the index has, and no node need know of them.
//!
//! From a relay's start, the marker holds its own birth time. No program can set that, so a copy of
//! the file has another. A crash, a rename and a snapshot of the disk all keep it, and so does a change
//! of owner.
//!
//! A backup that is copied *over* the directory may leave the file in place. So the marker is made anew
//! with each of the relay's checkpoints. For a backup from after the last one, the usual tools are made
//! to replace it: `cp -a` replaces a file that has a second name, and `rsync` one whose modification
//! time differs.
//!
//! From a clean shutdown until the next start, the marker says so instead. If PostgreSQL's control file
//! disagrees, the server was shut down while it was being copied.

use std::fs::{self, File, Metadata};
use std::io;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use snapdex_protocol::{is_damage, read_checksummed, write_checksummed, write_checksummed_with};

const FOLDER: &str = "snapdex";
const FILE: &str = "snapdex/running";
const SECOND_NAME: &str = "snapdex/running.link";

/// Neither is a birth time, so a relay that finds one takes it for a copy.
const SHUT_DOWN: &[u8] = b"shut down";
const COPIED: &[u8] = b"copied";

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
    write_checksummed_with(Path::new(FILE), |file| Ok(birth_time(&file.metadata()?)))?;
    // The relay can do without it, as on a full disk.
    _ = fs::remove_file(SECOND_NAME);
    _ = fs::hard_link(FILE, SECOND_NAME);
    Ok(())
}

/// Makes the marker differ from its copies so far. `rsync` compares whole seconds, so the present time
/// would not do, and it gets a random one in the past.
pub fn touch() {
    if let (Ok(file), Ok(random)) = (File::open(FILE), getrandom::u32()) {
        _ = file.set_modified(UNIX_EPOCH + Duration::from_secs((random >> 2).into()));
    }
}

/// Records a clean shutdown, unless the marker is a copy that no relay has acted on yet.
pub fn record_shutdown() {
    if is_copied().is_ok_and(|is_copied| !is_copied) {
        _ = fs::remove_file(SECOND_NAME);
        // A server whose disk is full may be about to be copied to a larger one.
        _ = write_checksummed(Path::new(FILE), SHUT_DOWN).or_else(|_| fs::remove_file(FILE));
    }
}

/// Has the next relay take the folder for a copy.
pub fn distrust() -> io::Result<()> {
    match Path::new(FOLDER).exists() {
        true => write_checksummed(Path::new(FILE), COPIED),
        false => Ok(()),
    }
}

/// Compares a recorded shutdown with what the control file says. Call it before the server changes
/// that file, or a crash would make them disagree too.
pub fn check_shutdown(is_shut_down: bool) {
    if read_checksummed(Path::new(FILE)).is_ok_and(|recorded| recorded == SHUT_DOWN) {
        // A failure costs at most a rebuild.
        _ = match is_shut_down {
            true => fs::remove_file(FILE).and_then(|()| File::open(FOLDER)?.sync_all()),
            false => write_checksummed(Path::new(FILE), COPIED),
        };
    }
}

/// Empty if the file system does not know it.
fn birth_time(metadata: &Metadata) -> Vec<u8> {
    let since = metadata.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    let since = since.filter(|since| !since.is_zero());
    since.map_or(Vec::new(), |since| since.as_nanos().to_le_bytes().into())
}
