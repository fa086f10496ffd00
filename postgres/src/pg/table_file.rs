//! Where a table's pages are on disk.

use std::path::PathBuf;

use pgrx::pg_sys;

use super::{TableStorage, version};

/// The main fork of a relation, as the WAL names it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableFile {
    tablespace: u32,
    database: u32,
    number: u32,
}

impl TableFile {
    /// The file of a table in this database.
    pub fn of(storage: TableStorage) -> TableFile {
        // SAFETY: they are set when the session begins.
        let (database, usual) = unsafe { (pg_sys::MyDatabaseId, pg_sys::MyDatabaseTableSpace) };
        let tablespace = if storage.tablespace == 0 { usual.to_u32() } else { storage.tablespace };
        TableFile { tablespace, database: database.to_u32(), number: storage.relfilenode }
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
