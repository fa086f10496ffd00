//! The triggers that capture a table's changes.
//!
//! An AFTER trigger fires when its statement ends, which is too late for a search inside the
//! statement, and out of order if statements nest. But its *condition* is evaluated as soon as the
//! row has been written. So the condition does the capturing, and is then false: nothing is queued.
//!
//! They are internal, like those of a foreign key, so dumps leave them out. They fire whatever
//! `session_replication_role` is, and their names put them before the user's own.
//!
//! Every writer must be allowed to execute the condition's function, so that function has to know
//! these conditions from anything that a user has written. Their calls have the format
//! [`CALL_FORMAT`], which the parser gives only to some functions of `pg_catalog`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Oid};

use super::table_identity::TRIGGER_ARGUMENT;
use super::{
    LockMode, Table, TableId, c_string, elements, is_in_extension, table_identity, transaction,
    version,
};
use crate::error::refuse;

/// The prefix of each trigger's name.
const PREFIX: &str = "!snapdex_";
/// No SQL text gives a call of one of our functions this format, which only affects display.
pub(super) const CALL_FORMAT: pg_sys::CoercionForm::Type = pg_sys::CoercionForm::COERCE_SQL_SYNTAX;
/// Each argument has exactly the function's type, so no overload can be chosen instead.
const TRIGGERS: [Trigger; 5] = [
    (
        "insert",
        "AFTER INSERT",
        "ROW WHEN (snapdex.capture(NEW.tableoid, NULL::pg_catalog.tid, NEW.ctid))",
    ),
    ("update", "AFTER UPDATE", "ROW WHEN (snapdex.capture(NEW.tableoid, OLD.ctid, NEW.ctid))"),
    (
        "delete",
        "AFTER DELETE",
        "ROW WHEN (snapdex.capture(OLD.tableoid, OLD.ctid, NULL::pg_catalog.tid))",
    ),
    ("truncate", "AFTER TRUNCATE", "STATEMENT"),
    ("before_truncate", "BEFORE TRUNCATE", "STATEMENT"),
];

/// A name, an event, and what follows `FOR EACH`.
type Trigger = (&'static str, &'static str, &'static str);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TriggerState {
    Absent,
    /// Some are missing or disabled.
    Partial,
    Complete,
}

thread_local! {
    /// The results of [`are_in_catalogue`].
    static IN_CATALOGUE: RefCell<BTreeMap<TableId, bool>> = const { RefCell::new(BTreeMap::new()) };
}

/// Whether the table has any of our triggers in `pg_trigger`, even if PostgreSQL does not fire
/// them. The caller's lock on the table keeps other sessions from changing the answer.
pub fn are_in_catalogue(table: TableId) -> bool {
    IN_CATALOGUE.with_borrow(|cache| cache.get(&table).copied()).unwrap_or_else(|| {
        let has_rows = table_identity::has_trigger_rows(table);
        IN_CATALOGUE.with_borrow_mut(|cache| cache.insert(table, has_rows));
        has_rows
    })
}

/// Invalidates the cached result of [`are_in_catalogue`] for one table, or with `None`, for all.
pub(super) fn forget(table: Option<TableId>) {
    // The variable is gone only while the process exits.
    let _ = IN_CATALOGUE.try_with(|cache| match table {
        Some(table) => _ = cache.borrow_mut().remove(&table),
        None => cache.borrow_mut().clear(),
    });
}

pub fn state(table: &Table) -> TriggerState {
    match ours(table) {
        all if all.is_empty() => TriggerState::Absent,
        all if all.iter().filter(|(_, always)| *always).count() == needed(table).len() => {
            TriggerState::Complete
        }
        _ => TriggerState::Partial,
    }
}

/// A partitioned table has no rows of its own. A partition's must be read before it is truncated.
fn needed(table: &Table) -> &'static [Trigger] {
    let class = table.class();
    match (class.relkind as u8, class.relispartition) {
        (pg_sys::RELKIND_PARTITIONED_TABLE, _) => &TRIGGERS[3..],
        (_, true) => &TRIGGERS,
        (_, false) => &TRIGGERS[..4],
    }
}

/// Creates the triggers, unless they all exist. That blocks writers until the transaction ends.
pub fn install(table: &Table) {
    // This runs twice if `relhastriggers` was wrongly off, since adding a trigger then reveals the
    // old ones. With both sets, each change would be captured twice.
    while state(table) != TriggerState::Complete {
        replace(table);
    }
}

fn replace(table: &Table) {
    // A statement that is writing the table already would not use them.
    if table.is_in_use() {
        // SAFETY: the table is open.
        unsafe { pg_sys::CheckTableNotInUse(table.0, c"snapdex.create_index".as_ptr()) };
    }
    own_function("snapdex.capture", &[pg_sys::OIDOID, pg_sys::TIDOID, pg_sys::TIDOID]);
    own_function("snapdex.truncated", &[]);
    remove(table);
    for (name, event, each) in needed(table) {
        let text = c_string(&format!(
            "CREATE TRIGGER \"{PREFIX}{name}\" {event} ON t FOR EACH {each} \
             EXECUTE FUNCTION snapdex.truncated('{TRIGGER_ARGUMENT}')"
        ));
        // SAFETY: that is one CREATE TRIGGER, whose condition is missing or is a call. Its
        // table is ignored in favour of the one passed.
        unsafe {
            let parsed = pg_sys::raw_parser(text.as_ptr(), pg_sys::RawParseMode::RAW_PARSE_DEFAULT);
            let statement: *mut pg_sys::CreateTrigStmt =
                (*elements::<pg_sys::RawStmt>(parsed)[0]).stmt.cast();
            if let Some(call) = (*statement).whenClause.cast::<pg_sys::FuncCall>().as_mut() {
                call.funcformat = CALL_FORMAT;
            }
            let table = table.id().oid();
            let none = Oid::INVALID;
            let always = pg_sys::TRIGGER_FIRES_ALWAYS as _;
            let text = text.as_ptr();
            let is_internal = true;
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

/// Drops the triggers. That locks the table exclusively until the transaction ends.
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
}

/// If the trigger that PostgreSQL is about to drop is ours, gives its table's row in `pg_class` a
/// new version, with the same contents.
///
/// `ANALYZE` clears `relhastriggers` in place if it finds no triggers, and an abort does not undo
/// that. The triggers would come back and never fire, so the index would become stale. This way it
/// clears the flag in a version that the abort discards.
///
/// [`remove`] is not the only way to drop them. A table's owner can make them depend on another
/// extension, and then drop that.
pub(super) fn before_drop(trigger: Oid) {
    let Some(id) = table_identity::captured_table(trigger) else { return };
    transaction::expect_no_lazy_vacuum();
    let Some(table) = Table::open(id, LockMode::Exclusive) else { return };
    let class = Table::open(TableId(pg_sys::RelationRelationId.to_u32()), LockMode::Write);
    let class = class.expect("pg_class exists");
    // SAFETY: the table is locked exclusively, so nobody else changes its row, which we have
    // copied.
    unsafe {
        let cache = pg_sys::SysCacheIdentifier::RELOID as _;
        let none = pg_sys::Datum::null();
        let row = pg_sys::SearchSysCacheCopy(cache, table.id().oid().into(), none, none, none);
        assert!(!row.is_null(), "an open table has a row in pg_class");
        pg_sys::CatalogTupleUpdate(class.0, &raw mut (*row).t_self, row);
        pg_sys::heap_freetuple(row);
    }
}

/// Whether another trigger's condition is evaluated between a row's change and its capture. That
/// condition could search the table or write it again.
pub(super) fn has_earlier_condition(table: &Table) -> bool {
    let all = all(table);
    let last_of_ours = all.iter().rposition(is_ours).unwrap_or(0);
    all.iter().enumerate().any(|(index, trigger)| {
        // SAFETY: every trigger has a name.
        let name = unsafe { CStr::from_ptr(trigger.tgname) }.to_bytes();
        let is_earlier =
            index < last_of_ours || name.iter().take(PREFIX.len()).le(PREFIX.as_bytes());
        let timing = trigger.tgtype as u32 & pg_sys::TRIGGER_TYPE_TIMING_MASK;
        is_earlier
            && timing == pg_sys::TRIGGER_TYPE_AFTER
            && !trigger.tgqual.is_null()
            && !is_ours(trigger)
    })
}

/// The names of the table's internal triggers that are not ours, such as those of foreign keys.
pub(super) fn other_internal_names(table: &Table) -> Vec<CString> {
    let others = all(table).iter().filter(|it| it.tgisinternal && !is_ours(it));
    // SAFETY: every trigger has a name.
    others.map(|it| unsafe { CStr::from_ptr(it.tgname) }.into()).collect()
}

pub(super) fn is_ours(trigger: &pg_sys::Trigger) -> bool {
    // SAFETY: it is read only if the trigger has an argument.
    let argument = || unsafe { CStr::from_ptr(*trigger.tgargs) };
    trigger.tgisinternal
        && trigger.tgnargs == 1
        && argument().to_bytes() == TRIGGER_ARGUMENT.as_bytes()
}

/// The function with this name and these argument types. It fails unless that is the extension's.
pub(super) fn own_function(name: &str, arguments: &[Oid]) -> Oid {
    // SAFETY: the name and the types outlive the calls.
    let function = unsafe {
        let parts = version::parse_name(&c_string(name));
        pg_sys::LookupFuncName(parts, arguments.len() as _, arguments.as_ptr(), true)
    };
    if !is_in_extension(pg_sys::ProcedureRelationId, function) {
        refuse!(WRONG_STATE, "{name} is not the extension's function; create the extension again");
    }
    function
}

/// The OID of each of our triggers, and whether it always fires.
fn ours(table: &Table) -> Vec<(Oid, bool)> {
    let ours = all(table).iter().filter(|it| is_ours(it));
    ours.map(|it| (it.tgoid, it.tgenabled as u8 == pg_sys::TRIGGER_FIRES_ALWAYS)).collect()
}

/// The table's triggers, in the order in which they fire. Any call into PostgreSQL may free them.
fn all(table: &Table) -> &[pg_sys::Trigger] {
    // SAFETY: a table's triggers are null, or `numtriggers` of them.
    unsafe {
        let Some(all) = table.relation().trigdesc.as_ref() else { return &[] };
        std::slice::from_raw_parts(all.triggers, all.numtriggers as usize)
    }
}
