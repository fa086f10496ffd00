//! The locks and the triggers on the tables of an indexed view.
//!
//! A table has one set of triggers, however many indexes read it.

use std::collections::BTreeSet;

use super::{trigger_installer, with_session};
use crate::catalogue;
use crate::pg::triggers::{self, TriggerState};
use crate::pg::{self, LockMode, Snapshot, Table, TableId};

/// Has the missing triggers installed, so that no writer need wait for the build.
pub fn install_triggers(tables: &BTreeSet<TableId>) {
    // To repair them, a worker could wait for a lock that this transaction has taken to read.
    let has_none = |&id: &TableId| Table::peek(id, triggers::state) == Some(TriggerState::Absent);
    tables.iter().copied().filter(has_none).for_each(trigger_installer::install_triggers);
}

/// Puts the triggers in place on tables that have been locked for a build.
pub fn prepare(tables: &BTreeSet<TableId>) {
    for &id in tables {
        id.keep_locks();
        let table = Table::open(id, LockMode::Held).expect("the view depends on it");
        with_session(|session| {
            // The counts of a table that has just been emptied are reset by the build.
            if !session.transaction.index_changes.is_replaced(id) {
                session.transaction.captured_counts.expect_all_before_build(&table);
            }
        });
        triggers::install(&table);
    }
}

/// The indexed views that read a table.
pub fn views_of(table: TableId) -> Vec<TableId> {
    let indexes = catalogue::read(&Snapshot::latest()).into_iter().filter_map(|it| it.descriptor);
    indexes.filter(|it| it.projection.has_base_table(table)).map(|it| it.table).collect()
}

/// Those of the tables whose triggers only this view's index may need.
pub fn needed_only_by(view: TableId, mut tables: BTreeSet<TableId>) -> BTreeSet<TableId> {
    tables.retain(|&id| {
        triggers::are_in_catalogue(id)
            && catalogue::find(id.root()).is_none()
            && views_of(id).iter().all(|&it| it == view)
    });
    tables
}

/// Takes the triggers off those of a view's tables that no index reads any more.
pub fn remove_triggers(view: TableId, tables: BTreeSet<TableId>) {
    let tables = needed_only_by(view, tables);
    pg::lock_together(tables.iter().map(|&it| pg::Lock::on_table(it, LockMode::Exclusive)));
    // Another index may have been built during the wait.
    for id in needed_only_by(view, tables) {
        Table::open(id, LockMode::Held).inspect(triggers::remove);
    }
}
