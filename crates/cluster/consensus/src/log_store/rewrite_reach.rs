//! How far the entries that the engine has moved to other files are known to have been synced.
//!
//! They get no [numbers](super::reach), and their first copies are deleted. So their reach is
//! recorded in bytes.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use snapdex_protocol::write_checksummed;

use super::record_file::read_record;

const FILE: &str = "rewrite-reach";

/// How much of the newest file of moved entries has been synced.
#[derive(Clone)]
pub struct RewriteReach {
    pub file_name: OsString,
    pub synced_bytes: u64,
}

impl RewriteReach {
    pub fn read(dir: &Path) -> io::Result<Option<RewriteReach>> {
        let saved = read_record(&dir.join(FILE))?;
        Ok(saved.split_first_chunk().map(|(synced_bytes, name)| RewriteReach {
            file_name: OsStr::from_bytes(name).into(),
            synced_bytes: u64::from_le_bytes(*synced_bytes),
        }))
    }

    pub fn save(&self, dir: &Path) -> io::Result<()> {
        let record = [&self.synced_bytes.to_le_bytes(), self.file_name.as_bytes()].concat();
        write_checksummed(&dir.join(FILE), &record)
    }
}
