//! Keeping an index's definition through a restore, until the index has been built.
//!
//! `--clean` drops a table's primary key, drops the table, and then creates it again. In between, the
//! index's row *awaits* a table of that name, so a restore that is interrupted loses nothing. A dump of
//! the whole database also drops and creates the extension, and a [`database_note`] carries the rows over.
//! They are then *provisional*: if the dump turns out to have the data of `snapdex.indexes`, its rows
//! replace them. In every case the row names no generation, and the relay has the index built once the
//! table has its key.
//!
//! A row is *bound* while its names are known to mean its relation's columns: it was built for that very
//! relation, or has come with it in one dump. A relation that takes an awaiting row over is not trusted
//! so. A table must have the recorded [marks](snapdex_relay::column_marks), and a view the recorded query
//! too. A dump sets the marks after it has created the table, and nothing can change them later, so a
//! table is tested at its build. The row follows renamings meanwhile.

use std::cell::Cell;

use pgrx::Spi;
use snapdex_relay::column_marks::{match_columns, other_key_error, restore_error};
use snapdex_relay::definition::Naming;
use snapdex_schema::{IndexDefinition, Result};

use super::{announcements, record_catalogue_change};
use crate::catalogue::{self, CatalogueRow, RowHeader, StoredRow, ViewRecord};
use crate::error::{OrRaise, raise};
use crate::pg::{
    self, ColumnId, IndexesTable, LockMode, Snapshot, Table, TableId, TableIdentity, database_note,
    transaction,
};

thread_local! {
    /// The restore that has written `snapdex.indexes` in this transaction, if any.
    static LOADER: Cell<Option<Loader>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, PartialEq)]
enum Loader {
    /// It loads all of a dump's data before it adds any key.
    Serial,
    /// `pg_restore` with several jobs.
    Parallel,
}

/// Whether a restore has just dropped the table's primary key, which is refused to anybody else.
pub fn has_dropped_key(table: &Table) -> bool {
    pg::is_restoring_a_dump()
        && table.key_column_indexes().is_empty()
        && !pg::is_nested_in_alteration()
}

/// Leaves only the index's definition in its row.
pub fn suspend(table: TableId) {
    announcements::amend_row(table, |row, _| *row = row.clone().unbuilt());
}

/// Renews the records of the indexed views whose texts or functions a DDL command may just have changed, so that any
/// dump has them. It passes over a view whose tables another transaction has locked against readers.
pub fn follow_views() {
    if pg::is_nested_in_alteration() {
        return;
    }
    for entry in catalogue::read(&Snapshot::latest()) {
        let Some(index) = entry.descriptor.filter(|it| it.projection.is_view()) else { continue };
        let id = index.table;
        let read = || {
            let view = id.try_lock(LockMode::Read).then(|| Table::open(id, LockMode::Held))??;
            let is_free = view.base_tables().iter().all(|it| it.try_lock(LockMode::Read));
            is_free.then(|| ViewRecord::of(&view))
        };
        if (pg::is_renaming() || announcements::has_redefinition() || index.is_locked())
            && let Some(former) = catalogue::stored(id).and_then(|(row, _)| row.header.view)
            && let Some(present) = pg::without_keeping_locks(read).filter(|it| *it != former)
        {
            record_catalogue_change();
            announcements::amend_row(id, |row, _| row.header.view = Some(present));
        }
    }
}

/// The same for a view that a restore is about to drop, even if its index has yet to be built.
pub fn before_dropping_view(id: TableId) {
    if pg::is_restoring_a_dump()
        && id.is_view()
        && id.is_owned()
        && catalogue::find(id).is_some()
        && let Some(view) = Table::open(id, LockMode::Exclusive)
    {
        announcements::amend_row(id, |StoredRow { header, .. }, _| {
            // Without an earlier record, its tables may have no marks.
            if header.is_bound && header.view.is_some() {
                header.view = Some(ViewRecord::of(&view));
            }
        });
    }
}

/// Keeps the definition of a table that has just been dropped, if a restore did that.
pub fn keep_dropped(table: TableId) {
    if pg::is_restoring_a_dump()
        && let Some(name) = pg::dropped_table(table)
        && let Some((mut row, body)) = catalogue::stored(table)
    {
        catalogue::take_awaiting(|it| it.awaited_table.as_ref() == Some(&name));
        row.header.awaited_table = Some(name);
        catalogue::add_awaiting(&row.unbuilt(), &body);
    }
}

/// A command is about to drop some extensions, and ours may be among them. If not, the rows come back
/// at its end.
pub fn before_dropping_extensions() {
    if pg::is_restoring_a_dump() && IndexesTable::find().is_some() {
        take_back_carried_rows();
        let rows = catalogue::take_awaiting(|_| true);
        if !rows.is_empty() {
            let note = serde_json::to_string(&rows).expect("plain data always encodes");
            database_note::write(Some(&note));
        }
    }
}

/// Gives a table that the restore has just created the index of the one that it replaces.
pub fn follow_new_table() {
    take_back_carried_rows();
    let Some(table) = pg::created_table().filter(|it| it.is_locked(LockMode::Exclusive)) else {
        return;
    };
    let name = table.qualified_name();
    // A table that anybody else creates under that name has nothing to do with the dropped one.
    let awaiting = catalogue::take_awaiting(|it| it.awaited_table.as_ref() == Some(&name)).pop();
    if let Some((mut row, body)) = awaiting.filter(|_| pg::is_restoring_a_dump()) {
        row.header.awaited_table = None;
        let view = Table::open(table, LockMode::Held).filter(Table::is_view);
        row.header.is_bound = view.is_some_and(|it| expect_match(&row.header, &it).is_ok());
        announcements::write_row(table, Some((&row, &body)));
    }
}

/// Moves the rows that have outlived the extension into the new `snapdex.indexes`.
fn take_back_carried_rows() {
    if database_note::read().is_none() || IndexesTable::find().is_none() {
        return;
    }
    // Another session may be doing the same.
    IndexesTable::lock_row(TableId(0));
    let Some(note) = database_note::read() else { return };
    database_note::write(None);
    for (mut row, body) in
        serde_json::from_str::<Vec<(StoredRow, String)>>(&note).unwrap_or_default()
    {
        row.header.is_provisional = true;
        catalogue::add_awaiting(&row, &body);
    }
}

/// Fails unless a relation that has been made anew is as the header has recorded.
fn expect_match(header: &RowHeader, table: &Table) -> Result<()> {
    match (&header.view, table.is_view()) {
        (Some(record), true) => record.expect_same(table),
        (None, false) if header.marks.is_some() => {
            let found = table.marked_columns();
            let recorded = header.recorded_columns(&found);
            let mut places = recorded.iter().zip(match_columns(&recorded, &found));
            places.try_for_each(|((name, _), it)| it.map(drop).map_err(|it| it.error(name)))
        }
        _ => Err(restore_error("the index has recorded no marks to compare with it")),
    }
}

/// Calls `describe` for the stored body's fields, and fails if a restore may have given those, or the key,
/// other columns than the index showed.
pub fn describe_if_unchanged(
    table: &Table,
    describe: impl FnOnce() -> IndexDefinition,
) -> IndexDefinition {
    let Some(StoredRow { header, .. }) = unbuilt_row(table) else { return describe() };
    if !header.is_bound {
        expect_match(&header, table).or_raise();
    }
    let described = describe();
    let stored = &header.definition;
    let mut key = described.mapping.key.columns.iter().map(|(name, _)| name);
    if let Some(column) = key.find(|it| !stored.columns.is_empty() && !stored.reads(it)) {
        raise(other_key_error(column));
    }
    described
}

/// Whether a restore may have given the stored body's names to other columns.
pub fn may_have_other_columns(table: &Table) -> bool {
    unbuilt_row(table)
        .is_some_and(|it| !it.header.is_bound && expect_match(&it.header, table).is_err())
}

fn unbuilt_row(table: &Table) -> Option<StoredRow> {
    catalogue::stored(table.id()).map(|it| it.0).filter(|it| it.generation(table.id()).is_none())
}

/// A superuser's statement is about to write `snapdex.indexes`.
pub fn note_written_catalogue() {
    if pg::is_restoring_a_dump() && LOADER.get().is_none() {
        LOADER.set(Some(if restore_sessions() > 1 { Loader::Parallel } else { Loader::Serial }));
    }
}

pub fn forget_transaction() {
    LOADER.set(None);
}

/// Decides what becomes of the rows that have come from elsewhere in the committing transaction.
pub fn before_commit() {
    if let Some(loader) = LOADER.take() {
        adopt_loaded_rows(loader);
    } else if transaction::is_replication_worker()
        && transaction::has_xid()
        && IndexesTable::find().is_some_and(|it| it.is_locked(LockMode::Write))
    {
        // A publication of all tables includes the publisher's catalogue, which says nothing of ours.
        transaction::next_command();
        catalogue::discard_loaded();
    }
}

/// Leaves each table one row. An index that the database has already keeps its own definition.
fn adopt_loaded_rows(loader: Loader) {
    transaction::next_command();
    catalogue::take_awaiting(|it| it.is_provisional);
    for table in catalogue::read(&Snapshot::latest()).into_iter().map(|it| it.table) {
        IndexesTable::lock_row(table);
        let Some((present, body)) = catalogue::stored(table) else { continue };
        if !present.is_own || present.header.is_provisional {
            let loaded = catalogue::loaded(table).map(|(mut row, body)| {
                keep_naming(&present, &mut row);
                row.header.is_provisional = false;
                row.header.is_bound &= has_come_with(&row.header, table, loader);
                (row, body)
            });
            announcements::write_row(
                table,
                loaded.as_ref().map(|(row, body)| (row, body.as_str())),
            );
        } else if catalogue::loaded(table).is_some() {
            announcements::write_row(table, Some((&present, &body)));
        }
    }
}

/// Whether a loaded row is from the dump that has made its relation. Another session may have done that,
/// and it cannot be known for certain. So a row that has anything to be compared by is then compared.
fn has_come_with(header: &RowHeader, table: TableId, loader: Loader) -> bool {
    if pg::is_created_by_dump(table) {
        return true;
    }
    let snapshot = Snapshot::latest();
    let lacks_key = |it: TableId| {
        TableIdentity::read(it, &[], &snapshot).is_some_and(|it| it.key_constraint.is_none())
    };
    // A table that `--clean` could not drop has lost its key too, but has marks of its own.
    let has_mark = |name: &String| ColumnId::find(table, name).and_then(ColumnId::mark).is_some();
    let tables = if table.is_view() { table.selected_tables(&snapshot) } else { [table].into() };
    header.marks.is_none()
        && header.view.is_none()
        && (loader == Loader::Parallel || tables.into_iter().all(lacks_key))
        && !header.definition.columns.iter().any(has_mark)
}

/// A database that is restored from its copy's dump, or the other way round, keeps its indexes' names.
fn keep_naming(replaced: &StoredRow, loaded: &mut StoredRow) {
    let is_set = |it: Naming| matches!(it, Naming::Setting | Naming::SettingOfCopy);
    let former = &replaced.header.definition.name;
    let name = &mut loaded.header.definition.name;
    if former.text == name.text && is_set(former.naming) && is_set(name.naming) {
        name.naming = former.naming;
        loaded.header.built_in.clone_from(&replaced.header.built_in);
    }
}

/// What a restore has yet to do before the index may be built unasked, if anything.
pub fn awaited_step(entry: &CatalogueRow) -> Option<&'static str> {
    // A restore turns that on long after it has added the key, and an index that was built meanwhile
    // would show every row over HTTP.
    if entry.generation.is_none()
        && entry.definition.has_row_security
        && !entry.table.has_row_security()
    {
        return Some("the table has row-level security, as it had before the restore");
    }
    // With several jobs, a table can get its key before the dump's own definition has been loaded.
    let is_provisional =
        catalogue::stored(entry.table).is_some_and(|it| it.0.header.is_provisional);
    (is_provisional && restore_sessions() > 0).then_some("pg_restore has finished")
}

/// How many sessions `pg_restore` has in this database.
fn restore_sessions() -> i64 {
    let count = "SELECT pg_catalog.count(*) FROM pg_catalog.pg_stat_activity
        WHERE datname OPERATOR(pg_catalog.=) pg_catalog.current_database()
            AND application_name OPERATOR(pg_catalog.=) 'pg_restore'";
    Spi::get_one(count).ok().flatten().unwrap_or(0)
}
