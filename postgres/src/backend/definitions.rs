//! Keeping each index's stored definition up with DDL, whether the index is live, stale or unbuilt.
//!
//! Its name and its row-level security are read from the table. It lists its columns by their
//! names, since a restore numbers them anew. So where no generation has their numbers,
//! they follow the command that renames or drops one.

use snapdex_query::widen_fields;
use snapdex_relay::definition::StoredDefinition;

use super::{announcements, column_marks, naming, record_catalogue_change, refuse_change_of};
use crate::catalogue::{self, CatalogueRow};
use crate::collation;
use crate::error::OrRaise;
use crate::pg::{self, LockMode, Snapshot, Table, TableId, TableIdentity};
use crate::projection::Projection;

/// An index's stored definition with its body, as a build that is given no new body takes them.
pub struct SavedIndex {
    pub definition: StoredDefinition,
    pub body: String,
}

impl SavedIndex {
    pub fn read(table: &Table, entry: &CatalogueRow) -> SavedIndex {
        let body = catalogue::body(entry.table);
        let columns = Vec::from_iter(table.attributes().into_iter().map(|it| it.column));
        let mut body = widen_fields(&body, &columns).or_raise().unwrap_or(body);
        // Before format 8, an index ignored a collation without saying so.
        if entry.format.is_some_and(|it| it < 8)
            && let Ok((it, _)) = Projection::parse(table, &body)
            && collation::conflict(table, &it.mapping).is_some()
        {
            body = collation::accept_bytewise(&body);
        }
        SavedIndex { definition: entry.definition.clone(), body }
    }

    /// Gives its columns the names that they have in `found`, and returns whether any has another.
    pub fn follow_columns(&mut self, old: &TableIdentity, found: &TableIdentity) -> bool {
        let renamed = old.renamed_columns(found);
        self.body = self.definition.rename_columns(&self.body, &renamed).or_raise();
        !renamed.is_empty()
    }
}

/// Follows what a DDL command may just have done to the names of tables and columns, and to row-level security.
pub fn altered() {
    for entry in catalogue::read(&Snapshot::latest()) {
        let id = entry.table;
        if naming::is_outdated(id, &entry.definition.name)
            && let Some(table) = Table::open(id, LockMode::ShareUpdateExclusive)
            && let Some(entry) = catalogue::find(id)
        {
            let name = naming::choose(&table, &catalogue::body(id));
            update(&entry, |it| it.name = name);
        }
        column_marks::mark_new_columns(&entry);
        if let Some(has_row_security) = changed_row_security(&entry) {
            update(&entry, |it| it.has_row_security = has_row_security);
        }
    }
}

/// Whether the table has row-level security, if this transaction has changed that.
fn changed_row_security(entry: &CatalogueRow) -> Option<bool> {
    let had = entry.definition.has_row_security;
    let may_differ = match &entry.descriptor {
        Some(descriptor) => descriptor.is_locked(),
        // A restored table that lacks it may only have yet to get it back.
        None if had && entry.generation.is_none() => false,
        // Only the view itself can say which tables it reads.
        None if entry.table.is_view() => pg::is_altering_or_truncating(),
        None => entry.table.is_locked(LockMode::Exclusive),
    };
    let has = (may_differ && entry.table.name().is_some()).then(|| entry.table.has_row_security());
    has.filter(|&has| has != had)
}

fn update(entry: &CatalogueRow, change: impl FnOnce(&mut StoredDefinition)) {
    if entry.descriptor.is_some() {
        record_catalogue_change();
    }
    announcements::amend_row(entry.table, |row, _| change(&mut row.header.definition));
}

/// Fails if the running command has dropped a column that the index reads, even if another has its name now.
pub fn expect_no_dropped_column(id: TableId, definition: &StoredDefinition) {
    if let Some(dropped) = pg::dropped_columns(id).into_iter().find(|it| definition.reads(it)) {
        refuse_change_of(id, &format!("it reads the column [{dropped}]"));
    }
}

/// Follows the running command's change to a column of a table that no generation follows.
pub fn follow_columns(id: TableId, definition: &StoredDefinition) {
    expect_no_dropped_column(id, definition);
    if let Some((from, to)) = pg::renamed_column(id).filter(|(from, _)| definition.reads(from)) {
        announcements::amend_row(id, |row, body| {
            *body = row.header.definition.rename_columns(body, &[(&from, &to)]).or_raise();
            if let Some(marks) = &mut row.header.marks {
                let mark = marks.remove(&from);
                marks.remove(&to);
                marks.extend(mark.map(|mark| (to, mark)));
            }
            // A descriptor would still have the former name, and the rename would be followed twice.
            *row = row.clone().unbuilt();
        });
    }
}
