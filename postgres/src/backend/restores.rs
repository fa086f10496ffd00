//! Keeping an index's definition through `pg_restore --clean`.
//!
//! That drops a table's primary key, drops the table, and then creates it again, all in one session.
//! A dump of the whole database also brings the row of `snapdex.indexes` back. A dump of some tables
//! or schemas does not, so the session remembers it. Either way the row has no descriptor, and the
//! relay has the index built once the table has its key.

use std::cell::RefCell;
use std::collections::BTreeMap;

use super::announcements;
use crate::catalogue::{self, CatalogueRow};
use crate::pg::{self, LockMode, Table, TableId, transaction};

struct RememberedIndex {
    former_table: TableId,
    name: String,
    body: String,
}

thread_local! {
    /// By their tables' qualified names.
    static REMEMBERED: RefCell<BTreeMap<String, RememberedIndex>> = RefCell::default();
}

/// Whether a restore has just dropped the table's primary key, which is refused to anybody else.
pub fn has_dropped_key(table: &Table) -> bool {
    transaction::is_restoring_a_dump()
        && table.key_column_indexes().is_empty()
        && !pg::is_nested_in_alteration()
}

/// Leaves only the index's definition in its row.
pub fn suspend(row: &CatalogueRow) {
    let body = catalogue::body(row.table);
    announcements::write_unbuilt_row(row.table, &row.name.text, &body);
    let index = RememberedIndex { former_table: row.table, name: row.name.text.clone(), body };
    let table = row.table.qualified_name();
    REMEMBERED.with_borrow_mut(|all| all.insert(table, index));
}

/// Gives a table that the restore has just created the index of the one that it replaces.
pub fn follow_new_table() {
    if REMEMBERED.with_borrow(BTreeMap::is_empty) || !transaction::is_restoring_a_dump() {
        return;
    }
    let Some(table) = pg::created_table().filter(|it| it.is_locked(LockMode::Exclusive)) else {
        return;
    };
    let name = table.qualified_name();
    if let Some(index) = REMEMBERED.with_borrow_mut(|all| all.remove(&name))
        && index.former_table.name().is_none()
    {
        announcements::write_unbuilt_row(table, &index.name, &index.body);
    }
}

/// A dump that drops the extension has all the rows that there are to be.
pub fn forget() {
    REMEMBERED.take();
}
