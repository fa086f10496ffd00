//! The background worker that reads one database's catalogue for the relay.

use super::connection::Connection;
use crate::catalogue;
use crate::error::OrRaise;
use crate::pg::database_worker::connect_for_task;
use crate::pg::{self, IndexesTable, Snapshot, shared_memory, transaction, worker};
use crate::wire::{Call, Request};

/// The worker's entry point. If a lock is in the way it exits, and the relay starts another later.
pub fn run() {
    let [] = connect_for_task();
    worker::in_transaction(|| {
        if !(pg::try_lock_system_catalogues() && IndexesTable::try_lock()) {
            return;
        }
        // This relay hears of every change that is announced from now on. An earlier one is among
        // these transactions or in the snapshot, given the order in which they are read.
        let mut connection = Connection::open().or_raise();
        let mut committing = shared_memory::catalogue_editors();
        committing.extend(transaction::prepared_in_this_database());
        let snapshot = Snapshot::latest();
        // The extension may have been created just now.
        if !IndexesTable::try_lock() {
            return;
        }
        for row in catalogue::read(&snapshot).into_iter().filter_map(|it| it.checked(&snapshot)) {
            connection.queue(&Request::CatalogueRow(Box::new(row)));
            connection.flush_if_full().or_raise();
        }
        let lacks_marks = !catalogue::unmarked(&snapshot).is_empty();
        let snapshot = snapshot.to_pg_snapshot();
        let complete = Call::CompleteCatalogue { snapshot, committing, lacks_marks };
        connection.call::<()>(complete).or_raise();
    });
}
