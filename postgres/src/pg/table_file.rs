//! Where a table's pages are on disk.

use std::path::PathBuf;

use pgrx::pg_sys;

use super::{TableStorage, string};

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

    pub(super) fn at(node: pg_sys::RelFileNode) -> TableFile {
        TableFile {
            tablespace: node.spcNode.to_u32(),
            database: node.dbNode.to_u32(),
            number: node.relNode.to_u32(),
        }
    }

    /// The path of its first file, within the data directory. The others end in `.1` and so on.
    pub fn path(self) -> PathBuf {
        let TableFile { tablespace, database, number } = self;
        let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
        let no_backend = -1;
        // SAFETY: it only formats a string, in the current memory context.
        let path = unsafe {
            let [database, tablespace, number] = [database, tablespace, number].map(Into::into);
            string(pg_sys::GetRelationPath(database, tablespace, number, no_backend, fork))
        };
        path.expect("it returns a string").into()
    }
}
