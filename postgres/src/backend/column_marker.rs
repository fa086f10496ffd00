//! The background worker that gives [marks](snapdex_relay::column_marks) to the indexes of earlier releases.

use std::sync::atomic::Ordering::SeqCst;

use super::{announcements, connection};
use crate::catalogue;
use crate::pg::database_worker::connect_for_task;
use crate::pg::{DatabaseId, LockMode, Snapshot, Table, TableId, worker};

/// The worker's entry point. It passes over a table that is locked, and the relay starts another later.
pub fn run() {
    let [] = connect_for_task();
    worker::give_way_in_deadlocks();
    let unmarked = || worker::in_transaction(|| catalogue::unmarked(&Snapshot::latest()));
    for table in unmarked() {
        worker::surviving_errors(|| worker::in_transaction(|| mark(table)));
    }
    if unmarked().is_empty() {
        connection::shared().marked_database.store(DatabaseId::current().0, SeqCst);
    }
}

fn mark(id: TableId) {
    let try_lock = |it: TableId| it.try_lock(LockMode::ShareUpdateExclusive);
    if !try_lock(id) {
        return;
    }
    let Some(table) = Table::open(id, LockMode::Held) else { return };
    let Some((row, _)) = catalogue::stored(id).filter(|it| it.0.lacks_marks(id)) else { return };
    let base_tables = row.descriptor(id).map(|it| it.projection.base_tables()).unwrap_or_default();
    if base_tables.iter().copied().all(try_lock) {
        announcements::amend_row(id, |row, _| {
            // The release that first wrote marks let commands change them.
            row.header.marks.as_ref().inspect(|marks| table.put_marks_back(marks));
            row.header.record_marks(&table, base_tables);
        });
    }
}
