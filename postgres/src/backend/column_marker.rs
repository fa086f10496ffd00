//! The background worker that gives [marks](snapdex_relay::column_marks) to the indexes of earlier releases.

use super::announcements;
use super::connection::Connection;
use crate::catalogue;
use crate::error::OrRaise;
use crate::pg::database_worker::connect_for_task;
use crate::pg::{LockMode, Snapshot, Table, TableId, worker};
use crate::wire::Call;

/// The worker's entry point. It passes over a table that is locked, and the relay starts another later.
pub fn run() {
    let [] = connect_for_task();
    worker::give_way_in_deadlocks();
    let unmarked = || worker::in_transaction(|| catalogue::unmarked(&Snapshot::latest()));
    for table in unmarked() {
        worker::surviving_errors(|| worker::in_transaction(|| mark(table)));
    }
    if unmarked().is_empty() {
        Connection::open().or_raise().call::<()>(Call::CompleteMarks).or_raise();
    }
}

fn mark(id: TableId) {
    let try_lock = |it: TableId| it.try_lock(LockMode::ShareUpdateExclusive);
    if !try_lock(id) {
        return;
    }
    let Some(table) = Table::open(id, LockMode::Held) else { return };
    let Some((row, _)) = catalogue::stored(id).filter(|it| it.0.lacks_marks(id)) else { return };
    let projection = row.descriptor(id).map(|it| it.projection);
    if projection.iter().flat_map(|it| it.base_tables()).all(try_lock) {
        announcements::amend_row(id, |row, _| {
            row.header.record_marks(&table);
            projection.inspect(|it| row.header.record_input_marks(it));
        });
    }
}
