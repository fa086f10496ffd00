//! Reading and writing `snapdex.indexes` directly, as PostgreSQL does its own catalogues: with no
//! privileges, search path or isolation level to get in the way.

use pgrx::IntoDatum;
use pgrx::pg_sys::{self, Oid};

use super::cells::{Cells, bytes};
use super::{Lock, Snapshot, Table, TableId, transaction};

const COLUMNS: [Oid; 4] = [pg_sys::REGCLASSOID, pg_sys::TEXTOID, pg_sys::BYTEAOID, pg_sys::TEXTOID];

/// The table, known to be a heap with those columns.
pub struct IndexesTable(Table);

impl IndexesTable {
    /// Opens it, if the extension has been created.
    pub fn open() -> Option<IndexesTable> {
        // SAFETY: these only read the catalogues.
        let (extension, table) = unsafe {
            let schema = pg_sys::get_namespace_oid(c"snapdex".as_ptr(), true);
            let extension = pg_sys::get_extension_oid(c"snapdex".as_ptr(), true);
            (extension, pg_sys::get_relname_relid(c"indexes".as_ptr(), schema))
        };
        let table = Table::open(TableId(table.to_u32()), Lock::Read)?;
        let is_ours = extension != Oid::INVALID
            && table.is_heap()
            && table.forms().iter().map(|column| column.atttypid).eq(COLUMNS);
        is_ours.then_some(IndexesTable(table))
    }

    pub fn rows(&self, snapshot: &Snapshot) -> Vec<(TableId, String, Vec<u8>)> {
        let read = |cells: &Cells| {
            // SAFETY: those are the columns' types.
            let (body, descriptor) = unsafe { (bytes(cells.raw(1)?), bytes(cells.raw(2)?)) };
            Some((table_of(cells)?, String::from_utf8(body).ok()?, descriptor))
        };
        let (mut scan, mut rows) = (self.0.scan(snapshot), Vec::new());
        while let Some(cells) = scan.next() {
            rows.extend(read(&cells));
        }
        rows
    }

    /// Deletes a table's row, if it has one.
    pub fn delete(&self, table: TableId) {
        let (_locked, snapshot) = (Table::open(self.0.id(), Lock::Write), Snapshot::latest());
        let mut scan = self.0.scan(&snapshot);
        while let Some(cells) = scan.next() {
            if table_of(&cells) == Some(table) {
                // SAFETY: the row is this heap's, which has no index to keep up.
                unsafe { pg_sys::simple_heap_delete(self.0.0, &mut cells.tid()) };
            }
        }
        transaction::next_command();
    }

    /// Adds a row. Call [`IndexesTable::delete`] first, which takes the lock.
    pub fn insert(&self, table: TableId, name: &str, body: &str, descriptor: &[u8]) {
        let datums = [
            table.oid().into_datum(),
            body.into_datum(),
            descriptor.into_datum(),
            name.into_datum(),
        ];
        let (mut datums, mut nulls) =
            (datums.map(|datum| datum.expect("none is null")), [false; 4]);
        // SAFETY: the datums have the columns' types.
        unsafe {
            let descriptor = self.0.relation().rd_att;
            let tuple =
                pg_sys::heap_form_tuple(descriptor, datums.as_mut_ptr(), nulls.as_mut_ptr());
            pg_sys::simple_heap_insert(self.0.0, tuple);
        }
        transaction::next_command();
    }
}

fn table_of(cells: &Cells) -> Option<TableId> {
    Some(TableId(cells.raw(0)?.value() as u32))
}
