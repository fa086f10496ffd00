//! Keeping an index's definition through a restore, until the index has been built.
//!
//! `--clean` drops a table's primary key, drops the table, and then creates it again. In between, the
//! index's row *awaits* a table of that name, so a restore that is interrupted loses nothing. A dump of
//! the whole database also drops and creates the extension, and the session carries the rows over that.
//! They are then *provisional*: if the dump turns out to have the data of `snapdex.indexes`, its rows
//! replace them. In every case the row names no generation, and the relay has the index built once the
//! table has its key.

use std::cell::{Cell, RefCell};

use pgrx::Spi;
use snapdex_relay::definition::Naming;

use super::announcements;
use crate::catalogue::{self, CatalogueRow, StoredRow};
use crate::pg::{self, IndexesTable, LockMode, Snapshot, Table, TableId, transaction};

/// The rows of a `snapdex.indexes` that a restore is dropping, with their bodies.
struct CarriedRows {
    catalogue: TableId,
    rows: Vec<(StoredRow, String)>,
}

thread_local! {
    static CARRIED: RefCell<Option<CarriedRows>> = const { RefCell::new(None) };
    /// Whether a restore has written `snapdex.indexes` in this transaction.
    static HAS_LOADED_ROWS: Cell<bool> = const { Cell::new(false) };
}

/// Whether a restore has just dropped the table's primary key, which is refused to anybody else.
pub fn has_dropped_key(table: &Table) -> bool {
    transaction::is_restoring_a_dump()
        && table.key_column_indexes().is_empty()
        && !pg::is_nested_in_alteration()
}

/// Leaves only the index's definition in its row.
pub fn suspend(table: TableId) {
    announcements::amend_row(table, |row, _| *row = row.clone().unbuilt());
}

/// Keeps the definition of a table that has just been dropped, if a restore did that.
pub fn keep_dropped(table: TableId) {
    if transaction::is_restoring_a_dump()
        && let Some(name) = pg::dropped_table_name(table)
        && let Some((mut row, body)) = catalogue::stored(table)
    {
        catalogue::take_awaiting(|it| it.awaited_table.as_ref() == Some(&name));
        row.header.awaited_table = Some(name);
        catalogue::add_awaiting(&row.unbuilt(), &body);
    }
}

/// A command is about to drop some extensions, and ours may be among them.
pub fn before_dropping_extensions() {
    if transaction::is_restoring_a_dump()
        && let Some(catalogue) = IndexesTable::find()
    {
        CARRIED.set(Some(CarriedRows { catalogue, rows: catalogue::awaiting() }));
    }
}

/// Gives a table that the restore has just created the index of the one that it replaces.
pub fn follow_new_table() {
    if let Some(carried) = CARRIED.take().filter(|it| Some(it.catalogue) != IndexesTable::find()) {
        for (mut row, body) in carried.rows {
            row.header.is_provisional = true;
            catalogue::add_awaiting(&row, &body);
        }
    }
    let Some(table) = pg::created_table().filter(|it| it.is_locked(LockMode::Exclusive)) else {
        return;
    };
    let name = table.qualified_name();
    // A table that anybody else creates under that name has nothing to do with the dropped one.
    let awaiting = catalogue::take_awaiting(|it| it.awaited_table.as_ref() == Some(&name)).pop();
    if let Some((mut row, body)) = awaiting.filter(|_| transaction::is_restoring_a_dump()) {
        row.header.awaited_table = None;
        announcements::write_row(table, Some((&row, &body)));
    }
}

/// A superuser's statement is about to write `snapdex.indexes`.
pub fn note_written_catalogue() {
    HAS_LOADED_ROWS.set(HAS_LOADED_ROWS.get() || transaction::is_restoring_a_dump());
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
