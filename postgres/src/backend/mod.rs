//! The code that runs in a session's backend: capturing changes, searching, building and
//! committing.
//!
//! ```text
//!   last change ─► close tokens ─► shards have the changes ─► WAL record ─► fence ─► commit
//! ```
//!
//! Any failure before the last step is an abort, which needs no cleanup: a writer with no commit in
//! the WAL stays invisible. A backend starts no threads, and each of its waits has a timeout and
//! can be cancelled. A backend that touches no indexed table never waits for Snapdex.

pub mod alterations;
pub mod announcements;
pub mod backfill;
mod build;
pub mod build_locks;
pub mod capture;
pub mod catalogue_reader;
pub mod column_marker;
pub mod column_marks;
mod command_numbering;
mod concurrent_overwrites;
mod connection;
pub mod definitions;
pub mod earlier_writers;
mod epoch_confirmation;
mod heap;
pub mod hits;
mod index_changes;
pub mod indexes;
pub mod key_writer;
mod leftover_triggers;
mod naming;
mod own_indexes;
mod page_ranges;
mod partition_changes;
pub mod partitions;
pub mod rebuilder;
pub mod redefinitions;
pub mod restores;
mod row_security;
pub mod searches;
mod session;
pub mod stale_indexes;
mod stale_views;
mod standby_searches;
pub mod trigger_installer;
mod triggerless_tables;
mod uncaptured_rows;
pub mod uncaptured_write_check;
pub mod view_changes;
mod view_rows;
mod view_tables;

use std::cell::{Cell, RefCell};

use self::session::BackendSession;
use crate::catalogue::IndexDescriptor;
use crate::error::{OrRaise, refuse};
use crate::pg::shared_memory::{self, CatalogueEditGuard, IncarnationCommitFence};
use crate::pg::transaction::{self, Subtransaction};
use crate::pg::triggers::{self, TriggerState};
use crate::pg::{
    self, CommandId, DatabaseId, LockMode, Table, TableId, TableStorage, TransactionEvent, wal,
};
use crate::wal_record::WalRecord;
use crate::{catalogue, spool};

thread_local! {
    static SESSION: RefCell<BackendSession> = RefCell::default();
    /// These guards are not in the session. A process that is told to terminate exits without
    /// unwinding, and must release them even if the session is borrowed.
    static COMMIT_GUARDS: Cell<(Option<IncarnationCommitFence>, Option<CatalogueEditGuard>)> =
        const { Cell::new((None, None)) };
}

fn with_session<T>(work: impl FnOnce(&mut BackendSession) -> T) -> T {
    SESSION.with_borrow_mut(work)
}

/// Used during an abort, which can happen inside `with_session`. In that case the process is
/// exiting, so `work` is skipped and the relay cleans up when the socket closes.
fn with_session_if_free(work: impl FnOnce(&mut BackendSession)) {
    let _ = SESSION.try_with(|session| session.try_borrow_mut().map(|mut it| work(&mut it)));
}

/// Fails unless `name` still means the table, which may have lost it while we waited for the lock.
fn expect_named(table: TableId, name: &str) {
    if TableId::find(name) != Some(table) {
        refuse!(UNDEFINED_TABLE, "table \"{name}\" has just been renamed or replaced; try again");
    }
}

/// Fails the running command, which the index could not follow.
fn refuse_change(index: &IndexDescriptor, problem: &str) -> ! {
    refuse_change_of(index.table, problem)
}

fn refuse_change_of(table: TableId, problem: &str) -> ! {
    let name = catalogue::find(table).map(|it| it.definition.name.text).unwrap_or_default();
    refuse!(
        NOT_SUPPORTED,
        "this would break index [{name}]: {problem}; call snapdex.drop_index first, and create it \
         again afterwards"
    );
}

pub fn ending(ending: TransactionEvent) {
    if ending == TransactionEvent::Ended {
        _ = COMMIT_GUARDS.try_with(Cell::take);
        announcements::forget();
        restores::forget_transaction();
        with_session_if_free(BackendSession::end);
        return;
    }
    // A process that is terminated inside `with_session` still drops its temporary tables, in a
    // transaction of their own. That one cannot have written an indexed table.
    if SESSION.with(|session| session.try_borrow_mut().is_err()) {
        return COMMIT_GUARDS.set((None, announce_catalogue_change()));
    }
    uncaptured_write_check::before_commit();
    indexes::before_commit();
    restores::before_commit();
    COMMIT_GUARDS.set((None, announce_catalogue_change()));
    with_session(|session| {
        let has_index_changes = session.transaction.index_changes.has_any();
        if has_index_changes && ending == TransactionEvent::BeforePrepare {
            refuse!(
                NOT_SUPPORTED,
                "cannot PREPARE a transaction that has built, moved or dropped a Snapdex index, as \
                 TRUNCATE, commands on partitions and some forms of ALTER TABLE do; \
                 commit that by itself"
            );
        }
        if has_index_changes {
            connection::await_deposition().or_raise();
        }
        let fence = session.prepare(ending).or_raise();
        if fence.is_some() || has_index_changes {
            transaction::commit_synchronously();
            COMMIT_GUARDS.set((fence, COMMIT_GUARDS.take().1));
        }
    });
}

/// Logs what the committing transaction has done to the catalogue, if anything.
fn announce_catalogue_change() -> Option<CatalogueEditGuard> {
    let shared = shared_memory::get()?;
    let change = announcements::take()?;
    let xid = transaction::xid();
    let guard = shared.edit(xid);
    wal::write(&WalRecord::CatalogueChanged(xid, DatabaseId::current(), change.encode()));
    transaction::commit_synchronously();
    Some(guard)
}

pub fn rolled_back(subtransaction: Subtransaction) {
    with_session_if_free(|session| session.roll_back(subtransaction));
}

/// Makes sure that the shards have the transaction's changes, and keep them until it has committed.
pub fn committing_prepared(name: &str) {
    if pg::has_extension() {
        epoch_confirmation::confirm_if_promoted().or_raise();
    }
    // PostgreSQL refuses it in a subtransaction, whose abort would not release the fence.
    if transaction::can_prepare()
        && !transaction::is_in_subtransaction()
        && let Some(xid) = transaction::prepared_xid(name).filter(|&xid| spool::path(xid).exists())
    {
        COMMIT_GUARDS.set((Some(with_session(|session| session.resume(xid)).or_raise()), None));
    }
}

/// Records a command that may send no change. Rolling it back must still close the tokens that
/// include it.
pub fn record_write() {
    with_session(|it| it.transaction.commands.number(CommandId(0), transaction::subtransaction()));
}

/// Records that `snapdex.indexes` changes without an index being built or dropped.
pub fn record_catalogue_change() {
    with_session(|session| session.transaction.index_changes.record_other());
}

pub fn dropping_extension() {
    record_catalogue_change();
    announcements::note_unknown_change();
}

pub fn record_moved(table: TableId, from: TableStorage, to: TableStorage) {
    with_session(|session| session.transaction.index_changes.record_moved(table, from, to));
}

pub fn between_commands() {
    with_session_if_free(|session| {
        session.transaction.stale_views.clear();
        session.transaction.index_changes.forget_abandoned_replacements()
    });
}

/// Records that the running command truncates or rewrites a table.
pub fn record_replaced(table: TableId) {
    Table::open(table, LockMode::Held).inspect(capture::guard_catalogue);
    epoch_confirmation::note_target(table);
    // Without the triggers there is no index, and nothing would settle this replacement.
    let has_triggers = |table: Table| triggers::state(&table) != TriggerState::Absent;
    if Table::open(table, LockMode::Held).is_some_and(has_triggers) {
        let own = catalogue::find(table).map(|_| table);
        for indexed in view_tables::views_of(table).into_iter().chain(own) {
            with_session(|session| {
                session.transaction.index_changes.record_replaced(table, indexed)
            });
        }
    }
}

/// Replaces the indexes that read a table which has just been emptied, or copied from an SQL index.
pub fn replaced(table: TableId) {
    view_changes::replaced(table);
    indexes::replaced(table);
}
