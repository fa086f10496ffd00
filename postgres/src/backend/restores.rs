//! Keeping an index's definition through a restore, until the index has been built.
//!
//! `--clean` drops a table's primary key, drops the table, and then creates it again. In between, the
//! index's row *awaits* a table of that name, so a restore that is interrupted loses nothing. A dump of
//! the whole database also drops and creates the extension, and a [`database_note`] carries the rows over.
//! They are then *provisional*: if the dump turns out to have the data of `snapdex.indexes`, its rows
//! replace them. In every case the row names no generation, and the relay has the index built once the
//! table has its key.

use std::cell::Cell;

use pgrx::Spi;
use snapdex_relay::column_places::doubtful_columns;
use snapdex_relay::definition::{Naming, StoredDefinition, doubtful_column_error};
use snapdex_schema::{ErrorKind, Result};

use super::announcements;
use super::definitions::SavedIndex;
use crate::catalogue::{self, CatalogueRow, RowHeader, StoredRow};
use crate::error::{OrRaise, raise};
use crate::index_projection::IndexProjection;
use crate::pg::{
    self, IndexesTable, LockMode, Snapshot, Table, TableId, database_note, transaction,
};

thread_local! {
    /// Whether a restore has written `snapdex.indexes` in this transaction.
    static HAS_LOADED_ROWS: Cell<bool> = const { Cell::new(false) };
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

/// Keeps the definition of a table that has just been dropped, if a restore did that.
pub fn keep_dropped(table: TableId) {
    if pg::is_restoring_a_dump()
        && let Some((name, columns)) = pg::dropped_table(table)
        && let Some((mut row, body)) = catalogue::stored(table)
    {
        catalogue::take_awaiting(|it| it.awaited_table.as_ref() == Some(&name));
        row.header.awaited_table = Some(name);
        if row.header.doubtful_column.is_none() {
            row.header.awaited_columns = columns;
        }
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
        compare_columns(table, &mut row);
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

/// Records whether a name that the index reads may mean another column in the restored table.
fn compare_columns(table: TableId, StoredRow { header, .. }: &mut StoredRow) {
    // The dump sets the marks after it has created the table, so those are compared before the build.
    if header.marks.is_some() {
        return header.awaited_columns.clear();
    }
    let columns = Table::open(table, LockMode::Held).map(|it| it.attributes()).unwrap_or_default();
    let names = Vec::from_iter(columns.iter().map(|it| it.column.name.as_str()));
    let mut doubtful =
        doubtful_columns(&header.awaited_columns, &header.renames, &names).into_iter();
    header.doubtful_column = doubtful.find(|it| header.definition.reads(it)).map(Into::into);
    if header.doubtful_column.is_none() {
        header.awaited_columns.clear();
    }
}

/// The header of a row that has never been built for this very table. Any other follows the table's DDL.
fn restored_header(table: TableId) -> Option<RowHeader> {
    let (row, _) = catalogue::stored(table)?;
    row.generation(table).is_none().then_some(row.header)
}

/// Gives a stored definition the names that its columns have in a restored table, and returns the body
/// that has those.
pub fn follow_marks(
    table: &Table,
    definition: &mut StoredDefinition,
    body: &str,
) -> Result<String> {
    match restored_header(table.id()).and_then(|it| it.marks) {
        Some(marks) => definition.follow_marks(body, &marks, &table.column_marks()),
        None => Ok(body.into()),
    }
}

/// Fails if the index's stored body may name a column that it never read. The caller has locked the table.
pub fn expect_known_columns(id: TableId) {
    let (Some(header), Some(entry)) = (restored_header(id), catalogue::find(id)) else { return };
    if let Some(column) = &header.doubtful_column {
        raise(doubtful_column_error(column));
    }
    let table = Table::open(id, LockMode::Held).expect("it is locked");
    follow_marks(&table, &mut entry.definition.clone(), &catalogue::body(id)).or_raise();
    if let Some(known) = &header.input_marks
        && let Ok((_, view)) =
            IndexProjection::parse(&table, &SavedIndex::read(&table, &entry).body)
        && let Some((column, _)) = (view.input_marks(Table::column_marks).into_iter())
            .find(|(_, mark)| mark.is_none_or(|it| !known.contains(&it)))
    {
        raise(ErrorKind::Invalid.because(format!(
            "the view has been restored, and it is not certain that its index had the column \
             [{column}]; give snapdex.rebuild_index a body"
        )));
    }
}

/// A superuser's statement is about to write `snapdex.indexes`.
pub fn note_written_catalogue() {
    HAS_LOADED_ROWS.set(HAS_LOADED_ROWS.get() || pg::is_restoring_a_dump());
}

pub fn forget_transaction() {
    HAS_LOADED_ROWS.set(false);
}

/// Decides what becomes of the rows that have come from elsewhere in the committing transaction.
pub fn before_commit() {
    if HAS_LOADED_ROWS.take() {
        adopt_loaded_rows();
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
fn adopt_loaded_rows() {
    transaction::next_command();
    catalogue::take_awaiting(|it| it.is_provisional);
    for table in catalogue::read(&Snapshot::latest()).into_iter().map(|it| it.table) {
        IndexesTable::lock_row(table);
        let Some((present, body)) = catalogue::stored(table) else { continue };
        if !present.is_own || present.header.is_provisional {
            let loaded = catalogue::loaded(table).map(|(mut row, body)| {
                keep_naming(&present, &mut row);
                row.header.is_provisional = false;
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
    let restoring = "SELECT EXISTS (SELECT FROM pg_stat_activity
        WHERE datname = current_database() AND application_name = 'pg_restore')";
    (is_provisional && Spi::get_one(restoring) == Ok(Some(true)))
        .then_some("pg_restore has finished")
}
