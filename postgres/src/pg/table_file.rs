//! Where a table's pages are on disk.

use std::path::PathBuf;

use pgrx::pg_sys;

use super::{Database, TableStorage, version};

/// The main fork of a relation, as the WAL names it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableFile {
    tablespace: u32,
    database: u32,
    number: u32,
}

impl TableFile {
    pub fn of(database: &Database, storage: TableStorage) -> TableFile {
        let tablespace =
            if storage.tablespace == 0 { database.tablespace } else { storage.tablespace };
        TableFile { tablespace, database: database.id.0, number: storage.relfilenode }
    }

    pub(super) fn at(block: &pg_sys::DecodedBkpBlock) -> TableFile {
        let [database, tablespace, number] = version::file_of(block).map(pg_sys::Oid::to_u32);
        TableFile { tablespace, database, number }
    }

    /// The path of its first file, within the data directory. The others end in `.1` and so on.
    pub fn path(self) -> PathBuf {
        version::file_path([self.database, self.tablespace, self.number].map(Into::into)).into()
    }
}
