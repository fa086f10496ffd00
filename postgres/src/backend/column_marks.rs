//! Keeping each column's [mark](snapdex_relay::column_marks) as it was first written.

use snapdex_relay::column_marks::{option_name, parse_mark};

use super::view_tables;
use crate::catalogue::{self, CatalogueRow};
use crate::pg::{self, LockMode, Table, TableId};

/// Undoes whatever the running command has done to marks.
///
/// A dump may give marks only to the table that it has just created. On any other, its names may mean
/// other columns, and that table may get its index from the same dump a moment later.
pub fn undo_changes() {
    for (column, former) in pg::former_mark_options() {
        let Some(name) = column.name() else { continue };
        let present = column.mark_option();
        let [had_mark, has_mark] = [&former, &present].map(|it| is_mark(it.as_deref()));
        if present != former
            && (had_mark || (has_mark && !pg::is_just_created_by_dump(column.table)))
            && (pg::is_restoring_a_dump() || is_read_by_an_index(column.table))
        {
            column.set_mark_option(former.as_deref());
            pgrx::notice!(
                "{} of the column \"{name}\" of {} stays as it was, because Snapdex keeps the \
                 column's mark there, and ANALYZE does not read it",
                option_name(column.table.is_partitioned()),
                column.table.qualified_name()
            );
        }
    }
}

fn is_mark(option: Option<&str>) -> bool {
    option.and_then(parse_mark).is_some()
}

fn is_read_by_an_index(table: TableId) -> bool {
    catalogue::find(table).is_some() || !view_tables::views_of(table).is_empty()
}

/// Marks the columns that an `ALTER TABLE` has added to the index's tables, since a dump may be made
/// before they are mapped.
pub fn mark_new_columns(entry: &CatalogueRow) {
    if entry.generation.is_none()
        || !pg::is_altering_or_truncating()
        || pg::is_nested_in_alteration()
    {
        return;
    }
    let base_tables = entry.descriptor.iter().flat_map(|it| it.projection.base_tables());
    for id in base_tables.chain([entry.table]).filter(|it| it.is_locked(LockMode::Exclusive)) {
        if let Some(table) = Table::open(id, LockMode::Held).filter(|it| !it.is_view()) {
            table.mark_columns();
        }
    }
}
