//! The triggers that capture a table's changes.
//!
//! An AFTER trigger fires when its statement ends, which is too late for a search inside the
//! statement, and out of order if statements nest. But its *condition* is evaluated as soon as the
//! row has been written. So the condition does the capturing, and is then false: nothing is queued.
//!
//! They are internal, like those of a foreign key, so dumps leave them out. They fire whatever
//! `session_replication_role` is, and their names put them before the user's own.

use std::ffi::CStr;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Oid};

use super::{Table, c_string, elements, transaction};

/// Begins each one's name.
const PREFIX: &str = "!snapdex_";
const TRIGGERS: [(&str, &str); 4] = [
    ("INSERT", "ROW WHEN (snapdex.capture(NEW.tableoid, NULL, NEW.ctid))"),
    ("UPDATE", "ROW WHEN (snapdex.capture(NEW.tableoid, OLD.ctid, NEW.ctid))"),
    ("DELETE", "ROW WHEN (snapdex.capture(OLD.tableoid, OLD.ctid, NULL))"),
    ("TRUNCATE", "STATEMENT"),
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fitting {
    Absent,
    /// Some are missing or disabled.
    Partial,
    Whole,
}

pub fn fitting(table: &Table) -> Fitting {
    match ours(table) {
        all if all.is_empty() => Fitting::Absent,
        all if all.iter().filter(|(_, always)| *always).count() == TRIGGERS.len() => Fitting::Whole,
        _ => Fitting::Partial,
    }
}

/// Adds them, unless they are all there. That keeps writers out until the transaction ends.
pub fn fit(table: &Table) {
    if fitting(table) == Fitting::Whole {
        return;
    }
    // A statement that is writing the table already would not use them.
    // SAFETY: the table is open, once.
    unsafe { pg_sys::CheckTableNotInUse(table.0, c"snapdex.create_index".as_ptr()) };
    remove(table);
    for (event, each) in TRIGGERS {
        let text = c_string(&format!(
            "CREATE TRIGGER \"{PREFIX}{}\" AFTER {event} ON t FOR EACH {each} \
             EXECUTE FUNCTION snapdex.truncated()",
            event.to_lowercase()
        ));
        // SAFETY: that is one CREATE TRIGGER. Its table is ignored in favour of the one passed.
        unsafe {
            let parsed = pg_sys::raw_parser(text.as_ptr(), pg_sys::RawParseMode::RAW_PARSE_DEFAULT);
            let statement = (*elements::<pg_sys::RawStmt>(parsed)[0]).stmt.cast();
            let (table, none, always) =
                (table.id().oid(), Oid::INVALID, pg_sys::TRIGGER_FIRES_ALWAYS as _);
            let (text, is_internal) = (text.as_ptr(), true);
            pg_sys::CreateTriggerFiringOn(
                statement,
                text,
                table,
                none,
                none,
                none,
                none,
                none,
                null_mut(),
                is_internal,
                false,
                always,
            );
        }
        transaction::next_command();
    }
}

/// Removes them. That keeps everybody out until the transaction ends.
pub fn remove(table: &Table) {
    for (trigger, _) in ours(table) {
        let address = pg_sys::ObjectAddress {
            classId: pg_sys::TriggerRelationId,
            objectId: trigger,
            objectSubId: 0,
        };
        let flags = pg_sys::PERFORM_DELETION_INTERNAL as _;
        // SAFETY: it takes its own locks.
        unsafe { pg_sys::performDeletion(&address, pg_sys::DropBehavior::DROP_RESTRICT, flags) };
    }
    transaction::next_command();
}

pub(super) fn is_ours(trigger: &pg_sys::Trigger) -> bool {
    // SAFETY: every trigger has a name.
    let name = || unsafe { CStr::from_ptr(trigger.tgname) };
    trigger.tgisinternal && name().to_bytes().starts_with(PREFIX.as_bytes())
}

/// Each one's id, and whether it always fires.
fn ours(table: &Table) -> Vec<(Oid, bool)> {
    // SAFETY: a table's triggers are null, or `numtriggers` of them.
    unsafe {
        let Some(all) = table.relation().trigdesc.as_ref() else { return Vec::new() };
        let all = std::slice::from_raw_parts(all.triggers, all.numtriggers as usize).iter();
        all.filter(|it| is_ours(it))
            .map(|it| (it.tgoid, it.tgenabled as u8 == pg_sys::TRIGGER_FIRES_ALWAYS))
            .collect()
    }
}
