//! The server's databases. A process that is connected to none of them can use all of this.

use pgrx::pg_sys::{self, Oid};
use serde::{Deserialize, Serialize};

use super::collation::has_bytewise_default;
use super::system_catalogue::{form, scan_by};
use super::transaction::RoleId;
use super::{LockMode, Snapshot, TableId, string};

/// The `datconnlimit` of a database whose `DROP DATABASE` has begun to delete it.
const INVALID_CONNECTION_LIMIT: i32 = -2;

/// A database's OID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DatabaseId(pub u32);

/// A table of any database. A copy of a database has the same table OIDs as the original.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ServerTable {
    pub database: DatabaseId,
    pub table: TableId,
}

/// A row of `pg_database`.
#[derive(Clone, PartialEq)]
pub struct Database {
    pub id: DatabaseId,
    pub name: String,
    pub allows_connections: bool,
    /// Whether its default collation orders texts by their bytes.
    pub is_bytewise: bool,
    pub(super) owner: RoleId,
    pub(super) tablespace: u32,
}

impl DatabaseId {
    /// The database that this process is connected to.
    pub fn current() -> DatabaseId {
        // SAFETY: it is set when the session begins.
        DatabaseId(unsafe { pg_sys::MyDatabaseId }.to_u32())
    }

    /// Whether a command has locked it in order to drop, rename, move or copy it. Such a command
    /// waits 5 s for other processes to leave, and then fails.
    pub(super) fn must_be_vacated(self) -> bool {
        let tag = pg_sys::LOCKTAG {
            locktag_field2: pg_sys::DatabaseRelationId.to_u32(),
            locktag_field3: self.0,
            locktag_type: pg_sys::LockTagType::LOCKTAG_OBJECT as u8,
            locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as u8,
            ..Default::default()
        };
        let mut holders = 0;
        // SAFETY: it returns a list that it has allocated for us.
        unsafe {
            pg_sys::pfree(pg_sys::GetLockConflicts(&tag, LockMode::Write as _, &mut holders).cast())
        };
        holders > 0
    }
}

impl Database {
    /// The databases that `snapshot` sees.
    pub fn list(snapshot: &Snapshot) -> Vec<Database> {
        // SAFETY: the tuple is a row of `pg_database`, and a name ends with a NUL.
        let read = |tuple| unsafe {
            let row = &*form::<pg_sys::FormData_pg_database>(tuple);
            // `Table::open` would look in `pg_class`, which needs a database.
            let catalogue = pg_sys::table_open(pg_sys::DatabaseRelationId, LockMode::Held as _);
            let is_bytewise = has_bytewise_default(|column| {
                pg_sys::heap_getattr(tuple, column as _, (*catalogue).rd_att, &mut false)
            });
            pg_sys::table_close(catalogue, LockMode::Held as _);
            (row.datconnlimit != INVALID_CONNECTION_LIMIT).then_some(Database {
                id: DatabaseId(row.oid.to_u32()),
                name: string(row.datname.data.as_ptr())?,
                allows_connections: row.datallowconn,
                is_bytewise,
                owner: RoleId(row.datdba.to_u32()),
                tablespace: row.dattablespace.to_u32(),
            })
        };
        let no_index = 0;
        scan_by(pg_sys::DatabaseRelationId, no_index, &mut [], snapshot.0, read)
    }

    /// The same, unless that would mean waiting for a lock.
    pub fn try_list(snapshot: &Snapshot) -> Option<Vec<Database>> {
        let catalogue = TableId(Oid::to_u32(pg_sys::DatabaseRelationId));
        catalogue.try_lock(LockMode::Read).then(|| Database::list(snapshot))
    }
}
