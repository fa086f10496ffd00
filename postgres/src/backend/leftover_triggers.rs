//! A first build that fails or is rolled back leaves its triggers. They must not make a table that has
//! no index wait for the relay, and so for the nodes.

use std::cell::RefCell;
use std::collections::BTreeMap;

use snapdex_mvcc::Incarnation;

use super::view_tables;
use crate::catalogue;
use crate::pg::{IndexesTable, Lock, TableId, shared_memory};

thread_local! {
    /// The tables that were found to have no index, each with the last relay before that. Only a later
    /// relay can have built one.
    static UNINDEXED: RefCell<BTreeMap<TableId, Incarnation>> = RefCell::default();
}

/// Whether no relay is serving, and no generation can need the changes to a table that the caller has
/// locked. A later build waits for the caller's transaction, as for any earlier writer.
pub fn can_do_without_relay(table: TableId) -> bool {
    let Some(shared) = shared_memory::get() else { return false };
    let last_relay = shared.last_incarnation();
    if shared.incarnation().is_some() {
        return false;
    }
    if UNINDEXED.with_borrow(|all| all.get(&table) == Some(&last_relay)) {
        return true;
    }
    // A builder whose commit waits for a standby has a row that we cannot see. It keeps its lock until we
    // can, so the lock is looked at first.
    let has_no_index = !Lock::of_builder(table.root()).has_other_holder()
        && is_catalogue_sound()
        && catalogue::find(table.root()).is_none()
        && view_tables::views_of(table).is_empty();
    if has_no_index {
        UNINDEXED.with_borrow_mut(|all| all.insert(table, last_relay));
    }
    has_no_index
}

/// Whether a row that `snapdex.indexes` lacks is gone for good. A superuser may have altered that table,
/// or deleted rows in this transaction, and can undo either.
fn is_catalogue_sound() -> bool {
    // A write must not queue for that table, whose lock may be held long after the next relay has started.
    IndexesTable::try_lock() && IndexesTable::with(|_| ()).is_some() && !IndexesTable::is_written()
}
