//! Whether the session is restoring a dump, which nothing in PostgreSQL says.
//!
//! Every dump begins by turning `check_function_bodies` off and then setting `row_security`. It leaves
//! both so, and migrations often go on in the session that ran their dumped baseline. But no dump calls
//! the functions that define indexes, so such a call shows that it has ended.

use std::cell::Cell;

use pgrx::pg_sys;

use super::TableId;

thread_local! {
    static HAS_BEGUN: Cell<bool> = const { Cell::new(false) };
    /// The relation that the dump has created last. The commands that mark its columns come next.
    static LAST_CREATED: Cell<Option<TableId>> = const { Cell::new(None) };
}

/// A `SET` of this setting is about to run.
pub(super) fn note_setting(name: &str) {
    match name {
        "check_function_bodies" => HAS_BEGUN.set(false),
        "row_security" => {
            HAS_BEGUN.set(true);
            LAST_CREATED.set(None);
        }
        _ => {}
    }
}

pub(super) fn note_created(table: TableId) {
    LAST_CREATED.set(Some(table));
}

/// Whether the session is restoring a dump that has just created the table.
pub fn is_created_by_dump(table: TableId) -> bool {
    is_restoring_a_dump() && LAST_CREATED.get() == Some(table)
}

/// Whether the dump has created any relation, and so has more than data.
pub fn has_dump_created_any() -> bool {
    LAST_CREATED.get().is_some()
}

pub fn end_dump() {
    HAS_BEGUN.set(false);
}

pub fn is_restoring_a_dump() -> bool {
    // SAFETY: it is this process's own variable.
    HAS_BEGUN.get() && unsafe { !pg_sys::check_function_bodies }
}
