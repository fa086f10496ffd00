//! Keeping an index's definition through a restore, until the index has been built.
//!
//! `--clean` drops a table's primary key, drops the table, and then creates it again, all in one session.
//! A dump of the whole database also brings the row of `snapdex.indexes` back. A dump of some tables
//! or schemas does not, so the session remembers it. Either way the row names no generation, and the
//! relay has the index built once the table has its key.

use std::cell::RefCell;
use std::collections::BTreeMap;

use snapdex_query::rename_column;

use super::announcements;
use crate::catalogue::{self, IndexDescriptor};
use crate::error::OrRaise;
use crate::pg::{self, LockMode, Table, TableId, transaction};

struct RememberedIndex {
    former: IndexDescriptor,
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
pub fn suspend(former: &IndexDescriptor) {
    let body = catalogue::body(former.table);
    announcements::write_unbuilt_row(former.table, &body, former);
    let index = RememberedIndex { former: former.clone(), body };
    let table = former.table.qualified_name();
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
        && index.former.table.name().is_none()
    {
        announcements::write_unbuilt_row(table, &index.body, &index.former);
    }
}

/// Whether the table had row-level security, and has yet to get it back. A restore turns that on long
/// after it has added the key, and an index that was built meanwhile would show every row over HTTP.
pub fn awaits_row_security(table: TableId) -> bool {
    catalogue::dumped_descriptor(table).is_some_and(|it| it.identity.has_row_security)
        && !table.has_row_security()
}

/// Keeps a restored index buildable if a migration renames a column before its turn has come.
pub fn follow_renamed_column(table: TableId) {
    if let Some((from, to)) = pg::renamed_column(table)
        && let Some(dumped) = catalogue::dumped_descriptor(table)
    {
        let body = rename_column(&catalogue::body(table), &dumped.columns(), &from, &to);
        announcements::write_unbuilt_row(table, &body.or_raise(), &dumped);
    }
}

/// A dump that drops the extension has all the rows that there are to be.
pub fn forget() {
    REMEMBERED.take();
}
