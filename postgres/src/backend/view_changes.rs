//! Following the commands that change an indexed view, one of its tables, or a function or a type that it uses.
//!
//! The index's identity covers all of those. If a command has changed it, the view is read again. One
//! that can no longer be indexed has the command refused. Otherwise the index is rebuilt within the
//! command, unless the change makes no difference to it.
//!
//! As for a table, a command that goes unnoticed here makes the index stale.

use std::collections::BTreeSet;

use super::announcements::has_redefinition;
use super::definitions::SavedIndex;
use super::indexes::{self, live_generation};
use super::{refuse_change, restores, view_tables, with_session};
use crate::catalogue::{self, CatalogueRow, IndexDescriptor};
use crate::index_projection::{IndexProjection, Unindexable};
use crate::pg::triggers::{self, TriggerState};
use crate::pg::{self, LockMode, Snapshot, Table, TableId, TableIdentity};

/// Checks the indexed views that a DDL command may just have changed.
pub fn altered() {
    // The outer command may have changed only half of a table. It comes here too when it ends.
    if pg::is_nested_in_alteration() {
        return expect_nothing_replaced();
    }
    let snapshot = Snapshot::latest();
    for entry in catalogue::read(&snapshot) {
        let Some(old) = entry.descriptor.as_ref().filter(|it| it.projection.is_view()) else {
            continue;
        };
        let may_differ = old.is_locked() || pg::is_altering_an_enum() || has_redefinition();
        if old.table.name().is_none() {
            if old.table.is_locked(LockMode::Exclusive) {
                indexes::forget(&entry);
                view_tables::remove_triggers(old.table, old.projection.base_tables());
            }
        } else if replaced_views().contains(&old.table)
            || (may_differ && old.identity_at(&snapshot) != Some(expected_identity(old)))
        {
            with_locked(old.table, review);
        }
    }
}

/// Rebuilds the indexes of the views whose tables the running command has emptied, or copied from an SQL
/// index.
pub fn replaced(table: TableId) {
    if pg::command_depth() == 0 {
        record_replicated_truncation(table);
    }
    if pg::is_nested_in_alteration() {
        expect_nothing_replaced();
    }
    for view in replaced_views() {
        with_locked(view, |view, entry, _| indexes::renew(view, entry));
    }
}

/// A subscription truncates with no command, and no hook says which tables. They are among those that it
/// has locked against readers.
fn record_replicated_truncation(table: TableId) {
    for view in view_tables::views_of(table) {
        let tables = Table::peek(view, Table::base_tables).into_iter().flatten();
        for id in tables.filter(|it| it.is_locked(LockMode::Exclusive)) {
            with_session(|session| session.transaction.index_changes.record_replaced(id, view));
        }
    }
}

fn replaced_views() -> BTreeSet<TableId> {
    with_session(|session| session.transaction.index_changes.replaced_views())
}

fn expect_nothing_replaced() {
    if let Some(index) =
        replaced_views().pop_first().and_then(catalogue::find).and_then(|it| it.descriptor)
    {
        refuse_change(
            &index,
            "a function that ALTER TABLE calls cannot replace a table of its view",
        );
    }
}

fn with_locked(id: TableId, work: impl FnOnce(&Table, &CatalogueRow, &IndexDescriptor)) {
    if let Some(view) = Table::open(id, LockMode::ShareUpdateExclusive)
        && let Some(entry) = catalogue::find(id)
        && let Some(descriptor) = &entry.descriptor
    {
        work(&view, &entry, descriptor);
    }
    indexes::settle(id);
}

fn expected_identity(index: &IndexDescriptor) -> TableIdentity {
    with_session(|session| session.transaction.index_changes.expected_identity(index))
}

fn review(view: &Table, entry: &CatalogueRow, old: &IndexDescriptor) {
    let found = old.identity_at(&Snapshot::latest()).expect("the view is locked");
    let expected = expected_identity(old);
    let mut saved = SavedIndex::read(view, entry);
    let has_renamed_columns = saved.follow_columns(&old.identity, &found);
    let body = &saved.body;
    let is_same = || IndexProjection::parse(view, body).is_ok_and(|it| it.1 == old.projection);
    if !replaced_views().contains(&old.table)
        && found.has_inputs_of(&expected)
        && (found.has_query_of(&expected) || is_same())
    {
        return indexes::update_row(old, found);
    }
    let tables = old.projection.base_tables();
    let lacks_triggers =
        |&id: &TableId| Table::peek(id, triggers::state) != Some(TriggerState::Complete);
    let problem = match IndexProjection::parse(view, body) {
        Err(Unindexable::Relation(reason)) => Some(format!("its view then {reason}")),
        Err(Unindexable::Collation(reason) | Unindexable::Unowned(reason)) => Some(reason),
        Err(Unindexable::Body(error)) => Some(error.reason),
        Ok(_) => tables
            .iter()
            .any(lacks_triggers)
            .then(|| "it needs all its triggers, always enabled".into()),
    };
    match problem {
        // `--clean` drops the tables' keys before it drops the view.
        Some(_) if pg::is_restoring_a_dump() => {
            indexes::retire(entry);
            restores::suspend(old.table);
        }
        Some(problem) if live_generation(entry).is_some() => refuse_change(old, &problem),
        _ if has_renamed_columns => {
            indexes::follow_renamed_columns(view, entry, saved, found.clone())
        }
        _ => {
            indexes::renew(view, entry);
            view_tables::remove_triggers(old.table, &tables - &view.base_tables());
        }
    }
}
