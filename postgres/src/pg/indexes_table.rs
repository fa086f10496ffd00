//! Reading and writing `snapdex.indexes` directly, as PostgreSQL does its own catalogues: with no
//! privileges, search path or isolation level to get in the way.
//!
//! A descriptor is stored with the id of the transaction that wrote it, and is valid only if that
//! is its row's `xmin`. So a row that was restored from a dump, or copied by SQL, describes no
//! index.
//!
//! A reader does not queue for the table's lock. Any role can wait for that lock or hold it for good,
//! because `CREATE RULE` and others take it before they check privileges. A reader that cannot have
//! it locks the TOAST table instead. Every command that replaces or drops a table's storage must
//! lock that too, and does so only after it has checked privileges. `VACUUM` would shorten the file
//! without that lock, so it is never allowed to.

use std::ffi::CStr;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, NodeTag, Oid};
use pgrx::{IntoDatum, is_a, pg_guard};

use super::sql_type::bytes;
use super::tuple::Tuple;
use super::{LockMode, Snapshot, Table, TableId, elements, is_in_extension, transaction, version};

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
    /// Calls `work` with the table, if the extension has been created. As with a system catalogue,
    /// a reader does not keep its lock. Otherwise every open transaction that ran DDL would block
    /// `VACUUM FULL`.
    pub fn with<T>(work: impl FnOnce(&IndexesTable) -> T) -> Option<T> {
        let id = IndexesTable::find()?;
        let locked = try_lock_storage(id).unwrap_or_else(|| {
            // SAFETY: any OID can be locked.
            unsafe { pg_sys::LockRelationOid(id.oid(), LockMode::Read as _) };
            id
        });
        let table = IndexesTable(Table::open(id, LockMode::Held)?);
        let is_usable = table.0.is_heap()
            && table.0.forms().split_first().is_some_and(|(first, rest)| {
                first.attbyval && rest.iter().map(|column| column.atttypid).eq(COLUMNS)
            });
        let outcome = is_usable.then(|| work(&table));
        drop(table);
        // SAFETY: we took that lock just now.
        unsafe { pg_sys::UnlockRelationOid(locked.oid(), LockMode::Read as _) };
        outcome
    }

    /// The same for `work` that writes it. That lock lasts until the transaction ends.
    pub fn with_write_lock<T>(work: impl FnOnce(&IndexesTable) -> T) -> Option<T> {
        Table::open(IndexesTable::find()?, LockMode::Write)?;
        IndexesTable::with(work)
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
        // A transaction that creates the extension is visible before it has invalidated our caches.
        // The table would seem to be missing, and the indexes that it has built would be dropped.
        let find_afresh = || {
            // SAFETY: any function may. The entries are read again when they are next needed.
            unsafe { pg_sys::ResetCatalogCaches() };
            IndexesTable::find()
        };
        IndexesTable::find().or_else(find_afresh).is_none_or(try_lock_with_toast)
    }

    /// Whether `table` is this one. It is cheap enough to ask for every statement.
    pub fn is(table: &Table) -> bool {
        table.name() == "indexes" && is_in_extension(pg_sys::RelationRelationId, table.id().oid())
    }

    pub fn find() -> Option<TableId> {
        // SAFETY: these only read the catalogues.
        let table = unsafe {
            let schema = pg_sys::get_namespace_oid(c"snapdex".as_ptr(), true);
            pg_sys::get_relname_relid(c"indexes".as_ptr(), schema)
        };
        (table != Oid::INVALID && is_in_extension(pg_sys::RelationRelationId, table))
            .then(|| TableId(table.to_u32()))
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
        // Storing a long value takes a snapshot, and a transaction that is committing has none.
        let _snapshot = Snapshot::latest();
        let datums = [table, body.into_datum(), stored.into_datum(), name.into_datum()];
        let mut datums = datums.map(|datum| datum.expect("none is null"));
        let mut nulls = [false; 4];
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

/// The command itself, unless it is a `VACUUM (TRUNCATE)` that includes the table. That would
/// override the table's `vacuum_truncate = off`, so the result is then a copy without the option.
#[pg_guard]
pub(super) unsafe extern "C-unwind" fn without_forced_truncation(
    planned: *mut pg_sys::PlannedStmt,
) -> *mut pg_sys::PlannedStmt {
    // SAFETY: the node's type is checked before it is used, and the grammar gives its lists these
    // elements. The copy is in the portal's memory, as PostgreSQL's own would be.
    unsafe {
        if !is_a((*planned).utilityStmt, NodeTag::T_VacuumStmt) {
            return planned;
        }
        let forces = |&option: &*mut pg_sys::DefElem| {
            CStr::from_ptr((*option).defname) == c"truncate" && pg_sys::defGetBoolean(option)
        };
        let find = |it: &*mut pg_sys::VacuumRelation| {
            let flags = pg_sys::RVROption::RVR_MISSING_OK;
            let name = (**it).relation;
            pg_sys::RangeVarGetRelidExtended(name, LockMode::Held as _, flags, None, null_mut())
        };
        let vacuum = &*(*planned).utilityStmt.cast::<pg_sys::VacuumStmt>();
        let tables = elements(vacuum.rels);
        let is_included =
            |id: TableId| tables.is_empty() || tables.iter().map(find).any(|it| it == id.oid());
        if !(vacuum.is_vacuumcmd
            && elements(vacuum.options).iter().any(forces)
            && IndexesTable::find().is_some_and(is_included))
        {
            return planned;
        }
        pgrx::notice!(
            "this VACUUM follows each table's vacuum_truncate, because it includes \
             snapdex.indexes, which must not be shortened"
        );
        let copy = pg_sys::copyObjectImpl(planned.cast()).cast::<pg_sys::PlannedStmt>();
        let vacuum = &mut *(*copy).utilityStmt.cast::<pg_sys::VacuumStmt>();
        for option in elements(vacuum.options).into_iter().filter(forces) {
            vacuum.options = pg_sys::list_delete_ptr(vacuum.options, option.cast());
        }
        copy
    }
}

/// Locks a table for reading, with the TOAST table that has its long values and that one's indexes.
/// `REINDEX` locks only the last. It gives up and returns false instead of waiting.
fn try_lock_with_toast(id: TableId) -> bool {
    let open = |id: TableId| {
        id.try_lock(LockMode::Read).then(|| Table::open(id, LockMode::Held)).flatten()
    };
    let has_indexes = |it: Table| it.indexes().iter().all(|index| index.try_lock(LockMode::Read));
    try_lock_storage(id).is_some() && id.toast().is_none_or(|it| open(it).is_some_and(has_indexes))
}

/// Locks a table or its TOAST table for reading, and returns which. It gives up instead of waiting.
fn try_lock_storage(id: TableId) -> Option<TableId> {
    if id.try_lock(LockMode::Read) {
        return Some(id);
    }
    let toast = id.toast()?;
    // A superuser may have changed the table's option, and `VACUUM` does not lock the TOAST table.
    // But a catalogue reader must not wait once it has been told that it can read.
    let may_pass = toast.is_locked(LockMode::Read) || !id.is_being_shortened();
    if !(may_pass && toast.try_lock(LockMode::Read)) {
        return None;
    }
    if id.toast() != Some(toast) {
        // SAFETY: we took that lock just now.
        unsafe { pg_sys::UnlockRelationOid(toast.oid(), LockMode::Read as _) };
        return None;
    }
    Some(toast)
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
