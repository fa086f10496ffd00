//! Opening a node's folder of format 7. Its maps are read as they are, and are written in the present
//! format with their next change.

use std::{fs, io};

use snapdex_protocol::DataFolder;

/// What that release kept of the stores' moves and of its seeds. The map's record replaces it.
const UNUSED_FILES: [&str; 3] = ["known-seeds", "store-addresses", "store-moves"];

pub fn migrate(folder: &DataFolder) -> io::Result<()> {
    for name in UNUSED_FILES.iter().filter(|_| folder.migrating_from().is_some()) {
        match fs::remove_file(folder.path().join(name)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    folder.finish_migration()
}
