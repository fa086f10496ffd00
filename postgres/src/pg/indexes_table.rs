//! Reading and writing `snapdex.indexes`.
//!
//! A descriptor is stored with the id of the transaction that wrote it, and is valid only if that
//! is its row's `xmin`. So a row that was restored from a dump, or copied by SQL, describes no
//! index.

use std::ffi::CStr;

use pgrx::IntoDatum;
use pgrx::pg_sys::{self, Oid};

use super::own_tables::{self, INDEXES};
use super::sql_type::bytes;
use super::tuple::Tuple;
use super::{LockMode, Snapshot, Table, TableId, transaction, version};

/// The types of the columns after the first, which holds an OID.
const COLUMNS: [Oid; 3] = [pg_sys::TEXTOID, pg_sys::BYTEAOID, pg_sys::TEXTOID];

/// The table, known to be a heap with those columns.
pub struct IndexesTable(Table);

/// A row without its body.
pub struct IndexesRow {
    /// It has none while it awaits one, or if it came from a dump that left its table out.
    pub table: Option<TableId>,
    pub name: String,
    /// What follows the `xmin` in its descriptor.
    pub bytes: Vec<u8>,
    /// Whether the extension has written it, as its `xmin` shows.
    pub is_own: bool,
    /// Whether this transaction has added it.
    pub is_uncommitted: bool,
}

impl IndexesTable {
    /// Calls `work` with the table, if the extension has been created.
    pub fn with<T>(work: impl FnOnce(&IndexesTable) -> T) -> Option<T> {
        INDEXES.read(|table| IndexesTable::checked(table).as_ref().map(work))
    }

    /// The same for `work` that writes it. That lock lasts until the transaction ends.
    pub fn with_write_lock<T>(work: impl FnOnce(&IndexesTable) -> T) -> Option<T> {
        INDEXES.write(|table| IndexesTable::checked(table).as_ref().map(work))
    }

    fn checked(table: Table) -> Option<IndexesTable> {
        let (first, rest) = table.forms().split_first()?;
        let is_usable = first.attbyval && rest.iter().map(|column| column.atttypid).eq(COLUMNS);
        is_usable.then_some(IndexesTable(table))
    }

    /// Locks a table's row against other callers of this, until the transaction ends.
    pub fn lock_row(table: TableId) {
        let Some(indexes) = IndexesTable::find() else { return };
        // SAFETY: any object can be locked.
        unsafe {
            pg_sys::LockDatabaseObject(indexes.oid(), table.oid(), 0, LockMode::Exclusive as _)
        }
    }

    /// Makes sure that this transaction can read it without waiting, or returns false.
    pub fn try_lock() -> bool {
        INDEXES.try_lock()
    }

    pub fn is(table: &Table) -> bool {
        INDEXES.is(table)
    }

    /// Whether this transaction may have written it.
    pub fn is_written() -> bool {
        INDEXES.is_written()
    }

    pub fn find() -> Option<TableId> {
        INDEXES.find()
    }

    pub fn rows(&self, snapshot: &Snapshot) -> Vec<IndexesRow> {
        self.scan(snapshot, row_of)
    }

    /// A table's rows, or those that have none, with their bodies.
    pub fn rows_of(
        &self,
        table: Option<TableId>,
        is_wanted: impl Fn(&IndexesRow) -> bool,
    ) -> Vec<(IndexesRow, String)> {
        self.scan(&Snapshot::latest(), |tuple| {
            let row = (table_of(tuple) == table).then(|| row_of(tuple))?.filter(&is_wanted)?;
            // SAFETY: that is the column's type.
            Some((row, String::from_utf8(unsafe { bytes(tuple.raw(1)?) }).ok()?))
        })
    }

    fn scan<T>(&self, snapshot: &Snapshot, read: impl Fn(&Tuple) -> Option<T>) -> Vec<T> {
        let mut scan = self.0.scan(snapshot);
        let mut rows = Vec::new();
        while let Some(tuple) = scan.next() {
            rows.extend(read(&tuple));
        }
        rows
    }

    /// Deletes some of those, under the write lock.
    pub fn delete(&self, table: Option<TableId>, is_unwanted: impl Fn(&IndexesRow) -> bool) {
        let snapshot = Snapshot::latest();
        let mut scan = self.0.scan(&snapshot);
        while let Some(tuple) = scan.next() {
            if table_of(&tuple) == table && row_of(&tuple).is_some_and(|row| is_unwanted(&row)) {
                // SAFETY: the row is this heap's, which has no index to keep up.
                unsafe { pg_sys::simple_heap_delete(self.0.0, &mut tuple.tid()) };
            }
        }
        transaction::next_command();
    }

    /// Adds a row, under the write lock.
    pub fn insert(&self, table: Option<TableId>, name: &str, body: &str, descriptor: &[u8]) {
        // SAFETY: we are in a transaction that may write.
        let xmin = u32::from(unsafe { pg_sys::GetCurrentTransactionId() });
        let stored = [&xmin.to_le_bytes(), descriptor].concat();
        // pgrx would turn the invalid OID into NULL.
        let table = Some(pg_sys::Datum::from(table.map_or(0, |it| it.0)));
        let datums = [table, body.into_datum(), stored.into_datum(), name.into_datum()];
        // SAFETY: those are the columns' types.
        unsafe { own_tables::insert(&self.0, datums) };
        transaction::next_command();
    }
}

/// The relation with a name that `regclass` has printed, or else the invalid OID.
pub fn relation_named(name: &CStr) -> Oid {
    // SAFETY: the parsed name is PostgreSQL's own.
    unsafe { TableId::of_name_list(version::parse_name(name)) }.map_or(Oid::INVALID, TableId::oid)
}

fn table_of(tuple: &Tuple) -> Option<TableId> {
    Some(TableId(tuple.raw(0)?.value() as u32)).filter(|it| it.oid() != Oid::INVALID)
}

fn row_of(tuple: &Tuple) -> Option<IndexesRow> {
    // SAFETY: those are the columns' types.
    let (stored, name) = unsafe { (bytes(tuple.raw(2)?), bytes(tuple.raw(3)?)) };
    // SAFETY: the scan has the row's page pinned.
    let xmin = u32::from(unsafe { version::raw_xmin(tuple.header()) });
    Some(IndexesRow {
        table: table_of(tuple),
        name: String::from_utf8(name).ok()?,
        bytes: stored.get(size_of_val(&xmin)..).unwrap_or_default().to_vec(),
        is_own: stored.starts_with(&xmin.to_le_bytes()),
        // SAFETY: as above.
        is_uncommitted: unsafe {
            pg_sys::TransactionIdIsCurrentTransactionId(version::xmin(tuple.header()))
        },
    })
}
