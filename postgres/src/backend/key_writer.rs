//! The background worker that merges one database's `snapdex.keys` with the relay's copy of the keys.

use std::time::Duration;

use super::connection::Connection;
use crate::error::OrRaise;
use crate::pg::database_worker::{connect_for_task, in_brief_transaction};
use crate::pg::keys_table;
use crate::wire::Call;

const LOCK_TIMEOUT: Duration = Duration::from_millis(100);

/// The worker's entry point. If a lock is in the way it exits, and the relay starts another later.
pub fn run() {
    let [] = connect_for_task();
    let mut connection = Connection::open().or_raise();
    let mut has_table = false;
    let merge = |rows| connection.call(Call::MergeKeys(rows)).or_raise();
    if in_brief_transaction(LOCK_TIMEOUT, || has_table = keys_table::edit(merge)) {
        connection.call::<()>(Call::CompleteKeys { has_table }).or_raise();
    }
}
