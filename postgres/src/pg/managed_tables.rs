//! Tables that look ordinary, although another extension keeps their rows in other relations.
//!
//! Our triggers never see those rows, so such a table cannot be indexed.

use std::ffi::CStr;

use pgrx::pg_sys::{self, HeapTuple, Oid};

use super::system_catalogue::{dependencies, scan_by};
use super::{LockMode, Snapshot, Table, TableId};

/// Whether the table has a normal dependency on an extension. No SQL command makes one. Citus
/// records it for each table that it distributes, replicates or adds to its metadata.
pub(super) fn is_managed_by_extension(table: TableId, snapshot: &Snapshot) -> bool {
    let all = dependencies(pg_sys::RelationRelationId, table.oid(), snapshot.0);
    all.iter().any(|(class, _)| *class == pg_sys::ExtensionRelationId)
}

/// Whether TimescaleDB lists the table, which the caller has locked, as a hypertable.
///
/// An index need not watch that list. A hypertable has no rows until it has a chunk, and a chunk
/// inherits from it, which changes the table's identity.
pub(super) fn is_hypertable(table: TableId) -> bool {
    let Some(list) = hypertable_list() else { return false };
    let attributes = list.attributes();
    let number = |name: &str| {
        let column = attributes.iter().find(|it| it.column.name == name)?.column_index;
        (list.forms()[usize::from(column)].atttypid == pg_sys::NAMEOID)
            .then(|| i32::from(column) + 1)
    };
    let (Some(schema_column), Some(name_column)) = (number("schema_name"), number("table_name"))
    else {
        return false;
    };
    // SAFETY: the table exists, so it has both names.
    let (schema, name) = unsafe {
        let schema = pg_sys::get_namespace_name(pg_sys::get_rel_namespace(table.oid()));
        (CStr::from_ptr(schema), CStr::from_ptr(pg_sys::get_rel_name(table.oid())))
    };
    // SAFETY: the tuple is a row of the list, and both columns are names, which end with a NUL.
    let has = |tuple: HeapTuple, column, wanted: &CStr| unsafe {
        let mut is_null = false;
        let value = pg_sys::heap_getattr(tuple, column, list.relation().rd_att, &mut is_null);
        !is_null && CStr::from_ptr(value.cast_mut_ptr()) == wanted
    };
    let read =
        |tuple| (has(tuple, schema_column, schema) && has(tuple, name_column, name)).then_some(());
    let no_index = 0;
    !scan_by(list.id().oid(), no_index, &mut [], Snapshot::latest().0, read).is_empty()
}

/// TimescaleDB's catalogue of hypertables. A namesake that belongs to no extension does not count,
/// since any role could make one.
fn hypertable_list() -> Option<Table> {
    // SAFETY: these only read the catalogues, and return 0 for what does not exist.
    let list = unsafe {
        let schema = pg_sys::get_namespace_oid(c"_timescaledb_catalog".as_ptr(), true);
        let list = pg_sys::get_relname_relid(c"hypertable".as_ptr(), schema);
        (list != Oid::INVALID
            && pg_sys::getExtensionOfObject(pg_sys::RelationRelationId, list) != Oid::INVALID)
            .then_some(list)?
    };
    Table::open(TableId(list.to_u32()), LockMode::Read).filter(Table::is_heap)
}
