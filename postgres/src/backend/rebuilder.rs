//! The background workers that build indexes which nobody has asked for: those that the cluster has
//! lost, and those of a restored dump or a copied database.
//!
//! The relay runs one at a time, and ends one that keeps others waiting. After a failure the link decides
//! when to try again. A copy's worker has no limits, since it may have to wait for the relay's whole build.

use std::time::{Duration, Instant};

use snapdex_relay::definition::Naming;

use super::{announcements, connection, indexes, restores, trigger_installer};
use crate::pg::database_worker::{
    DatabaseWorker, WorkerKind, connect_for_task, in_brief_transaction,
};
use crate::pg::triggers::{self, TriggerState};
use crate::pg::{Database, LockMode, Snapshot, Table, TableId, transaction, worker};
use crate::{catalogue, settings};

/// This is longer than the default `deadlock_timeout`, after which an autovacuum makes way.
const TABLE_LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const TRIGGER_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const WORKER_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long a rebuild waits for its table's locks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TableLocks {
    Timed,
    Untimed,
}

/// The entry point of the worker that the relay starts for one table.
pub fn run() {
    let [table] = connect_for_task();
    worker::give_way_in_deadlocks();
    rebuild(TableId(table), TableLocks::Timed);
}

/// Commits `CREATE DATABASE`, and waits until the indexes that came with its template are built. If
/// that fails, the relay has them built later.
pub fn created_database(name: &str) {
    if !connection::has_relay() {
        return;
    }
    transaction::commit_and_begin();
    let created = Database::list(&Snapshot::latest()).into_iter().find(|it| it.name == name);
    let Some(database) = created else { return };
    let mut deadline = Instant::now() + settings::timeout();
    loop {
        match DatabaseWorker::start(WorkerKind::CopyBuilder, database.id, &[]) {
            Ok(worker) => return worker.wait(),
            // Another copy's worker will be free when its builds end, however long they take.
            Err(_) if WorkerKind::CopyBuilder.is_at_work() => {
                deadline = Instant::now() + settings::timeout()
            }
            Err(_) if Instant::now() < deadline => {}
            Err(reason) => {
                return pgrx::warning!(
                    "any indexes of \"{name}\" will be built later, because {reason}"
                );
            }
        }
        transaction::pause(WORKER_POLL_INTERVAL);
    }
}

/// The entry point of the worker that `CREATE DATABASE` starts.
pub fn build_copies() {
    let [] = connect_for_task();
    worker::give_way_in_deadlocks();
    let rows = worker::in_transaction(|| catalogue::read(&Snapshot::executing()));
    // From now on a dump has the copy's own names, even if the builds fail.
    for row in rows.iter().filter(|it| it.definition.name.naming == Naming::SettingOfCopy) {
        worker::in_transaction(|| announcements::amend_row(row.table, |_, _| ()));
    }
    for row in rows {
        worker::surviving_errors(|| rebuild(row.table, TableLocks::Untimed));
    }
}

fn rebuild(id: TableId, locks: TableLocks) {
    let limit = |timeout| if locks == TableLocks::Timed { timeout } else { Duration::ZERO };
    // A restored table has no triggers. If the build added them, writers would wait for its end.
    let heaps = worker::in_transaction(|| {
        let is_ready =
            |it: &Table| it.unsupported_reason().is_none() && catalogue::find(id).is_some();
        match Table::peek(id, is_ready) {
            Some(true) => trigger_installer::tables_with_triggers(id),
            _ => Vec::new(),
        }
    });
    let add_triggers = |heap: TableId| {
        if Table::peek(heap, triggers::state) == Some(TriggerState::Absent) {
            let table = Table::open(heap, LockMode::ShareRowExclusive);
            table.filter(|_| catalogue::find(id).is_some()).inspect(triggers::install);
        }
    };
    if !heaps
        .into_iter()
        .all(|it| in_brief_transaction(limit(TRIGGER_LOCK_TIMEOUT), || add_triggers(it)))
    {
        pgrx::warning!("cannot rebuild an index yet, because its table {} is locked", id.0);
        return;
    }
    worker::in_transaction(|| {
        worker::set_lock_timeout(limit(TABLE_LOCK_TIMEOUT));
        let Some(_table) = Table::open(id, LockMode::ShareUpdateExclusive) else { return };
        worker::set_lock_timeout(Duration::ZERO);
        // Somebody may have rebuilt or dropped the index meanwhile.
        let Some(row) = catalogue::find(id) else { return };
        if let Some(step) = restores::awaited_step(&row) {
            return pgrx::warning!(
                "the index of {} is not built until {step}; to build it without that, call \
                 snapdex.rebuild_index",
                id.qualified_name()
            );
        }
        if indexes::live_generation(&row).is_none() {
            indexes::rebuild(&id.qualified_name(), None);
        }
    });
}
