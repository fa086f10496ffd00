//! What a session's own process does: capturing, searching, building, and committing.
//!
//! ```text
//!   last change ─► close tokens ─► shards have the changes ─► fence ─► note ─► PostgreSQL commits
//! ```
//!
//! Any failure before the last step is an abort, which needs nothing from anybody: a writer with no
//! commit in the WAL is invisible for ever. A backend starts no thread, and each of its waits is
//! bounded and can be cancelled. One that touches no indexed table never waits at all.

pub mod audit;
mod build;
pub mod capture;
mod captured;
mod commands;
mod connection;
mod edits;
pub mod fitter;
pub mod indexes;
mod overwrites;
pub mod searches;
mod session;

use std::cell::{Cell, RefCell};

use self::session::Session;
use crate::error::{OrRaise, refuse};
use crate::pg::shared::{self, Editing, Fence};
use crate::pg::transaction::{self, Subtransaction};
use crate::pg::triggers::{self, Fitting};
use crate::pg::{Cid, Ending, Lock, Storage, Table, TableId};
use crate::{catalogue, spool};

thread_local! {
    static SESSION: RefCell<Session> = RefCell::default();
    /// Apart from the session, because a process that is told to end does so without unwinding,
    /// and must let go of these even if the session is borrowed.
    static HELD: Cell<(Option<Fence>, Option<Editing>)> = const { Cell::new((None, None)) };
}

fn with_session<T>(work: impl FnOnce(&mut Session) -> T) -> T {
    SESSION.with_borrow_mut(work)
}

/// For when the transaction is aborting, perhaps from within `with_session`. The process is then
/// ending, and the relay will hear of that.
fn with_session_if_free(work: impl FnOnce(&mut Session)) {
    let _ = SESSION.try_with(|session| session.try_borrow_mut().map(|mut it| work(&mut it)));
}

/// Fails unless `name` still means the table, which may have lost it while we waited for the lock.
fn expect_named(table: TableId, name: &str) {
    if TableId::find(name) != Some(table) {
        refuse!(UNDEFINED_TABLE, "table \"{name}\" has just been renamed or replaced; try again");
    }
}

pub fn ending(ending: Ending) {
    if ending == Ending::Ended {
        let has_edited = HELD.try_with(|held| held.take().1.is_some()).unwrap_or(false);
        with_session_if_free(Session::end);
        if has_edited {
            session::await_catalogue_read();
        }
        return;
    }
    audit::before_commit();
    indexes::record_moves();
    with_session(|session| {
        let has_edits = session.transaction.edits.are_made();
        if has_edits && ending == Ending::BeforePrepare {
            refuse!(
                NOT_SUPPORTED,
                "cannot PREPARE a transaction that has built, moved or dropped a Snapdex index, as \
                 TRUNCATE and some forms of ALTER TABLE do; commit that by itself"
            );
        }
        let fence = session.prepare(ending).or_raise();
        if fence.is_some() || has_edits {
            transaction::commit_synchronously();
            HELD.set((fence, shared::get().filter(|_| has_edits).map(|shared| shared.edit())));
        }
    });
}

pub fn rolled_back(subtransaction: Subtransaction) {
    with_session_if_free(|session| session.roll_back(subtransaction));
}

/// Makes sure that the shards have the transaction's changes, and keep them until it has committed.
pub fn committing_prepared(name: &str) {
    // PostgreSQL refuses it in a subtransaction, whose abort would not release the fence.
    if transaction::can_prepare()
        && !transaction::is_in_subtransaction()
        && let Some(xid) = transaction::prepared_xid(name).filter(|&xid| spool::path(xid).exists())
    {
        HELD.set((Some(with_session(|session| session.resume(xid)).or_raise()), None));
    }
}

/// Notes a command that may send nothing. Rolling it back still closes the tokens that include it.
pub fn note_writing() {
    with_session(|it| it.transaction.commands.number(Cid(0), transaction::subtransaction()));
}

/// Notes that the catalogue is changed by other means than ours.
pub fn note_edit() {
    with_session(|session| session.transaction.edits.note_other());
}

pub fn note_moved(table: TableId, from: Storage, to: Storage) {
    with_session(|session| session.transaction.edits.note_moved(table, from, to));
}

pub fn between_commands() {
    with_session_if_free(|session| session.transaction.edits.forget_abandoned_replacements());
}

/// Notes that the running command truncates or rewrites a table.
pub fn note_replaced(table: TableId) {
    // Without the triggers there is no index to follow, and nothing would take the note back.
    let has_triggers = |table: Table| triggers::fitting(&table) != Fitting::Absent;
    if Table::open(table, Lock::Held).is_some_and(has_triggers) && catalogue::find(table).is_some()
    {
        with_session(|session| session.transaction.edits.note_replaced(table));
    }
}
