//! Whether the session is restoring a dump, which nothing in PostgreSQL says.
//!
//! Every dump begins by turning `check_function_bodies` off and then setting `row_security`. It leaves
//! both so, and migrations often go on in the session that ran their dumped baseline. But no dump calls
//! the functions that define indexes, so such a call shows that it has ended.

use std::cell::{Cell, RefCell};

use pgrx::pg_sys;

use super::TableId;

thread_local! {
    static HAS_BEGUN: Cell<bool> = const { Cell::new(false) };
    /// The relations that the session's last dump has created, in that order.
    static CREATED: RefCell<Vec<TableId>> = const { RefCell::new(Vec::new()) };
}

/// A `SET` of this setting is about to run.
pub(super) fn note_setting(name: &str) {
    match name {
        "check_function_bodies" => HAS_BEGUN.set(false),
        "row_security" => {
            HAS_BEGUN.set(true);
            CREATED.take();
        }
        _ => {}
    }
}

pub(super) fn note_created(table: TableId) {
    if is_restoring_a_dump() {
        CREATED.with_borrow_mut(|all| all.push(table));
    }
}

/// Whether the session is restoring a dump that has just created the table. The commands that mark its
/// columns come next.
pub fn is_just_created_by_dump(table: TableId) -> bool {
    is_restoring_a_dump() && CREATED.with_borrow(|all| all.last() == Some(&table))
}

/// Whether the session's last dump has created the relation.
pub fn is_created_by_dump(table: TableId) -> bool {
    CREATED.with_borrow(|all| all.contains(&table))
}

pub fn end_dump() {
    HAS_BEGUN.set(false);
}

pub fn is_restoring_a_dump() -> bool {
    // SAFETY: it is this process's own variable.
    HAS_BEGUN.get() && unsafe { !pg_sys::check_function_bodies }
}
