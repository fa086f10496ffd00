//! Telling the relay, through the WAL, what a committing transaction has done to the catalogue.
//!
//! The relay is connected to no database, so it cannot look for itself. There is no list of commands
//! here either. No command can alter a table without locking it and invalidating its entry in the
//! relation cache. A transaction that has done both to any table checks the [`TableIdentity`] of each
//! indexed table that it has locked so. The same goes for partitions, and for a view's tables.
//!
//! [`TableIdentity`]: crate::pg::TableIdentity

use std::cell::RefCell;
use std::collections::BTreeSet;

use crate::catalogue::{self, CatalogueChange, CatalogueRow, IndexDescriptor, StoredRow};
use crate::pg::{self, IndexesTable, LockMode, Snapshot, TableId, transaction};

/// A rolled-back subtransaction leaves its notes, since announcing too much is harmless.
#[derive(Default)]
struct Notes {
    written_rows: BTreeSet<TableId>,
    /// Whether an enum's label has been renamed, or a function changed.
    has_redefinition: bool,
    has_unknown_change: bool,
}

thread_local! {
    /// These are not in the session, because a process that is terminated while that is borrowed still
    /// drops its temporary types, and with them any columns.
    static NOTES: RefCell<Notes> = RefCell::default();
}

/// Replaces or deletes the row of a table that this transaction has locked against other builds.
pub fn write_row(table: TableId, row: Option<(&StoredRow, &str)>) {
    NOTES.with_borrow_mut(|notes| notes.written_rows.insert(table));
    catalogue::write(table, row);
}

/// As [`catalogue::amend`].
pub fn amend_row(table: TableId, change: impl FnOnce(&mut StoredRow, &mut String)) {
    NOTES.with_borrow_mut(|notes| notes.written_rows.insert(table));
    catalogue::amend(table, change);
}

/// As [`catalogue::update`].
pub fn update_row(table: TableId, change: impl FnOnce(&mut IndexDescriptor)) {
    NOTES.with_borrow_mut(|notes| notes.written_rows.insert(table));
    catalogue::update(table, change);
}

pub fn note_redefinition() {
    NOTES.with_borrow_mut(|notes| notes.has_redefinition = true);
}

/// Whether this transaction may have changed a [`pg::Dependency`] of some index.
pub fn has_redefinition() -> bool {
    NOTES.with_borrow(|notes| notes.has_redefinition)
}

/// Notes that a superuser drops the extension, or writes its tables or a system catalogue in SQL.
pub fn note_unknown_change() {
    NOTES.with_borrow_mut(|notes| notes.has_unknown_change = true);
}

pub fn forget() {
    // The variable is gone only while the process exits.
    _ = NOTES.try_with(RefCell::take);
}

/// What the relay must be told if the transaction commits.
pub fn take() -> Option<CatalogueChange> {
    let Notes { written_rows, has_redefinition, has_unknown_change } = NOTES.take();
    if !transaction::has_xid() {
        return None;
    }
    // This delivers the last command's invalidations.
    transaction::next_command();
    if has_unknown_change {
        return Some(CatalogueChange::Unknown);
    }
    if written_rows.is_empty() && !has_redefinition && !pg::has_altered_a_table() {
        return None;
    }
    // This puts the announcements of one row in order, whoever has locked its table.
    written_rows.iter().copied().for_each(IndexesTable::lock_row);
    // A redefinition locks no table. With this lock, either it sees a build or the build sees it.
    if has_redefinition && pg::has_extension() {
        pg::lock_definitions(LockMode::Write);
    } else if !written_rows.is_empty() {
        pg::lock_definitions(LockMode::Share);
    }

    let snapshot = Snapshot::latest();
    let is_locked = |table: TableId| table.is_locked(LockMode::ShareUpdateExclusive);
    let mut tables = written_rows;
    let mut rows: Vec<CatalogueRow> = Vec::new();
    let mut outdated = BTreeSet::new();
    let mut touched = catalogue::read(&snapshot);
    touched.retain(|row| {
        let mut partitions = row.descriptor.iter().flat_map(|it| it.partitions.keys().copied());
        has_redefinition
            || tables.contains(&row.table)
            || is_locked(row.table)
            || partitions.any(is_locked)
            || row.descriptor.as_ref().is_some_and(IndexDescriptor::is_locked)
    });
    // The commit must not wait for a catalogue that its commands did not need.
    if !touched.is_empty() && !pg::try_lock_system_catalogues() {
        return Some(CatalogueChange::Unknown);
    }
    for row in touched {
        // A restored table may just have got its key, and a table may have been dropped unnoticed.
        let has_no_index = || row.descriptor.is_none() || row.table.name().is_none();
        if tables.contains(&row.table) || (is_locked(row.table) && has_no_index()) {
            tables.insert(row.table);
            rows.extend(row.checked(&snapshot));
        } else if !row.matches_table(&snapshot) {
            outdated.extend(row.generation);
        }
    }
    let has_any = !tables.is_empty() || !outdated.is_empty();
    has_any.then_some(CatalogueChange::Rows { tables, rows, outdated })
}
