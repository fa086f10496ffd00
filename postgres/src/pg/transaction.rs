//! The current transaction and session.

use std::ptr::null_mut;
use std::time::Duration;

use pgrx::pg_sys;
pub use snapdex_relay::backend::RoleId;

use super::{DatabaseId, c_string, string};
use crate::error::refuse;
use crate::xid::Xid;

unsafe extern "C" {
    static max_prepared_xacts: std::ffi::c_int;
    fn IsLogicalWorker() -> bool;
    fn ShareSerializableXact() -> *mut std::ffi::c_void;
}

/// A subtransaction's number. One that begins later has a higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subtransaction(pub u32);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Isolation {
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// The top-level transaction's id, which it is given now if it has none.
pub fn xid() -> Xid {
    // SAFETY: it raises an error outside a transaction.
    Xid(unsafe { pg_sys::GetTopFullTransactionId() }.value)
}

/// Whether it has an id, as any transaction does that has written something.
pub fn has_xid() -> bool {
    // SAFETY: it reads this process's own state.
    unsafe { pg_sys::GetTopTransactionIdIfAny() != pg_sys::TransactionId::INVALID }
}

/// Commits, and begins another transaction. It is for a command that no transaction block may contain.
pub fn commit_and_begin() {
    // SAFETY: such a command is at the top level, where `VACUUM` does the same.
    unsafe {
        if pg_sys::ActiveSnapshotSet() {
            pg_sys::PopActiveSnapshot();
        }
        pg_sys::CommitTransactionCommand();
        pg_sys::StartTransactionCommand();
    }
}

/// The id that the next transaction to need one will get.
pub fn next_xid() -> Xid {
    // SAFETY: it takes its own lock.
    Xid(unsafe { pg_sys::ReadNextFullTransactionId() }.value)
}

/// No snapshot of this server, now or later, has an earlier `xmin`.
pub fn oldest_xmin() -> Xid {
    // SAFETY: it takes its own lock, and needs no database.
    next_xid().nearest(unsafe { pg_sys::GetOldestTransactionIdConsideredRunning() }.into())
}

/// Whether a standby takes sessions yet. Only then does it know which transactions are running.
pub fn is_hot_standby() -> bool {
    // SAFETY: it takes its own lock.
    unsafe { pg_sys::HotStandbyActive() }
}

/// Whether `xid` has logged its commit. It must be running, or some backend's `xmin` must be at or
/// before it.
pub fn has_committed(xid: Xid) -> bool {
    // SAFETY: PostgreSQL remembers that for as long as any snapshot could ask.
    unsafe { pg_sys::TransactionIdDidCommit((xid.0 as u32).into()) }
}

pub fn subtransaction() -> Subtransaction {
    // SAFETY: it reads this process's own state.
    Subtransaction(unsafe { pg_sys::GetCurrentSubTransactionId() })
}

pub fn is_in_subtransaction() -> bool {
    // SAFETY: it reads this process's own state.
    unsafe { pg_sys::IsSubTransaction() }
}

/// Whether it can have more statements than one.
pub fn is_block() -> bool {
    // SAFETY: it reads this process's own state.
    unsafe { pg_sys::IsTransactionBlock() }
}

pub fn isolation() -> Isolation {
    // SAFETY: it is this process's own variable.
    match unsafe { pg_sys::XactIsoLevel } as u32 {
        pg_sys::XACT_SERIALIZABLE => Isolation::Serializable,
        pg_sys::XACT_REPEATABLE_READ => Isolation::RepeatableRead,
        _ => Isolation::ReadCommitted,
    }
}

/// Whether PostgreSQL must know what the transaction reads: it is SERIALIZABLE, and has not waited
/// for a snapshot that no anomaly can touch.
pub fn must_declare_reads() -> bool {
    // SAFETY: these read this process's own state.
    let is_safe = || unsafe {
        pg_sys::XactDeferrable && pg_sys::XactReadOnly && ShareSerializableXact().is_null()
    };
    isolation() == Isolation::Serializable && !is_safe()
}

/// Makes later snapshots see what the transaction has done so far.
pub fn next_command() {
    // SAFETY: any function may do this in a transaction.
    unsafe { pg_sys::CommandCounterIncrement() }
}

/// The current command, which then counts as having written, so that the next has a higher id.
pub fn use_command() -> super::CommandId {
    // SAFETY: we are in a transaction.
    super::CommandId(unsafe { pg_sys::GetCurrentCommandId(true) })
}

/// Forces the commit record to disk before the commit becomes visible, whatever
/// `synchronous_commit` is.
pub fn commit_synchronously() {
    // SAFETY: it sets a flag.
    unsafe { pg_sys::ForceSyncCommit() }
}

/// Fails, naming `function`, if the transaction is read-only.
pub fn expect_writable(function: &str) {
    // SAFETY: the name outlives the call.
    unsafe { pg_sys::PreventCommandIfReadOnly(c_string(function).as_ptr()) }
}

/// Changes a setting until the current level of settings ends, as a function's `SET` clause does.
pub(super) fn set_for_level(name: &std::ffi::CStr, value: &std::ffi::CStr) {
    let context = pg_sys::GucContext::PGC_USERSET;
    let source = pg_sys::GucSource::PGC_S_SESSION;
    let action = pg_sys::GucAction::GUC_ACTION_SAVE;
    let (name, value) = (name.as_ptr(), value.as_ptr());
    // SAFETY: both strings are copied.
    unsafe { pg_sys::set_config_option(name, value, context, source, action, true, 0, false) };
}

/// The setting `temp_file_limit`, unless it is unlimited.
pub fn temp_file_limit_bytes() -> Option<u64> {
    // SAFETY: it is this process's own variable.
    u64::try_from(unsafe { pg_sys::temp_file_limit }).ok().map(|kib| kib << 10)
}

pub fn can_prepare() -> bool {
    // SAFETY: it is set at startup.
    unsafe { max_prepared_xacts > 0 }
}

/// The id of the transaction that was prepared under this name.
pub fn prepared_xid(name: &str) -> Option<Xid> {
    prepared().into_iter().find(|(_, other, _)| other == name).map(|(xid, ..)| xid)
}

pub fn prepared_in_this_database() -> impl Iterator<Item = Xid> {
    let own = prepared().into_iter().filter(|(.., database)| *database == DatabaseId::current());
    own.map(|(xid, ..)| xid)
}

/// The prepared transactions, with their names. It calls the function behind the view
/// `pg_prepared_xacts`, since a query would need a privilege and a snapshot.
fn prepared() -> Vec<(Xid, String, DatabaseId)> {
    // SAFETY: the function returns one row for each call, whose first columns are an id and a text,
    // and whose fifth is an OID. None is null. It is called until it is done.
    unsafe {
        let mut function = pg_sys::FmgrInfo::default();
        pg_sys::fmgr_info(pg_sys::F_PG_PREPARED_XACT.into(), &mut function);
        let mut rows = pg_sys::ReturnSetInfo {
            type_: pg_sys::NodeTag::T_ReturnSetInfo,
            econtext: pg_sys::CreateStandaloneExprContext(),
            ..Default::default()
        };
        let rows = &raw mut rows;
        let mut call = pg_sys::FunctionCallInfoBaseData {
            flinfo: &mut function,
            resultinfo: rows.cast(),
            ..Default::default()
        };
        let mut found = Vec::new();
        loop {
            let row = pg_sys::pg_prepared_xact(&mut call);
            if (*rows).isDone == pg_sys::ExprDoneCond::ExprEndResult {
                break;
            }
            let column = |number| pg_sys::GetAttributeByNum(row.cast_mut_ptr(), number, &mut false);
            let xid = next_xid().nearest(column(1).value() as u32);
            let name = string(pg_sys::text_to_cstring(column(2).cast_mut_ptr()));
            found.push((xid, name.unwrap_or_default(), DatabaseId(column(5).value() as u32)));
        }
        pg_sys::FreeExprContext((*rows).econtext, true);
        found
    }
}

/// The role that the session belongs to, which `SET ROLE` does not change.
pub fn session_role() -> RoleId {
    // SAFETY: it reads this process's own state.
    RoleId(unsafe { pg_sys::GetSessionUserId() }.to_u32())
}

pub fn is_superuser() -> bool {
    // SAFETY: it reads the catalogues, in a transaction.
    unsafe { pg_sys::superuser() }
}

/// Whether the limit on one owner's replicas is lifted for a table's first generation. A worker that
/// builds a copy's index acts for the table's owner.
pub fn builds_as_superuser(owner: RoleId) -> bool {
    // SAFETY: it reads the catalogues, in a transaction.
    is_superuser() && (!is_background_worker() || unsafe { pg_sys::superuser_arg(owner.0.into()) })
}

pub fn is_background_worker() -> bool {
    // SAFETY: it is this process's own variable.
    unsafe { pg_sys::MyBackendType == pg_sys::BackendType::B_BG_WORKER }
}

pub fn is_parallel_worker() -> bool {
    // SAFETY: it is this process's own variable.
    unsafe { pg_sys::ParallelWorkerNumber >= 0 }
}

/// Fails within a plain `VACUUM`, which evaluates the expressions of BRIN indexes. Other processes
/// leave its transaction out of their snapshots. They would take its changes for aborted ones, and
/// mark them so for good, although it then commits.
pub fn expect_no_lazy_vacuum() {
    // SAFETY: only this process writes its flags.
    if u32::from(unsafe { (*pg_sys::MyProc).statusFlags }) & pg_sys::PROC_IN_VACUUM != 0 {
        refuse!(
            NOT_SUPPORTED,
            "a function that VACUUM calls cannot change or search an indexed table, because other \
             sessions do not know that its transaction is running"
        );
    }
}

/// Whether this process applies a subscription's changes, or copies its tables.
pub fn is_replication_worker() -> bool {
    // SAFETY: it reads this process's own state.
    unsafe { IsLogicalWorker() }
}

/// A client's `statement_timeout`, if it has set one. Background workers do not obey that.
pub fn statement_timeout() -> Option<Duration> {
    // SAFETY: they are this process's own variables.
    let timeout_ms = unsafe {
        (pg_sys::MyBackendType == pg_sys::BackendType::B_BACKEND)
            .then_some(pg_sys::StatementTimeout)?
    };
    (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms.unsigned_abs().into()))
}

pub fn is_standby() -> bool {
    // SAFETY: it may be asked at any time.
    unsafe { pg_sys::RecoveryInProgress() }
}

pub fn database_name() -> String {
    // SAFETY: it returns null or a string.
    unsafe { string(pg_sys::get_database_name(pg_sys::MyDatabaseId)) }.unwrap_or_default()
}

/// Whether the database's text is UTF-8, or may be.
pub fn has_unicode() -> bool {
    // SAFETY: it reads this process's own state.
    let encoding = unsafe { pg_sys::GetDatabaseEncoding() } as u32;
    matches!(encoding, pg_sys::pg_enc::PG_UTF8 | pg_sys::pg_enc::PG_SQL_ASCII)
}

/// Sleeps, if only for no time. If the postmaster has died the process ends here, as PostgreSQL
/// cannot start again before it has. But it first finishes a commit or an abort, whose waits are short,
/// since to exit after the commit record is a `PANIC`.
pub fn pause(length: Duration) {
    // SAFETY: only this thread changes the count.
    let may_exit = unsafe { (&raw const pg_sys::InterruptHoldoffCount).read_volatile() } == 0;
    let on_death = if may_exit { pg_sys::WL_EXIT_ON_PM_DEATH } else { pg_sys::WL_POSTMASTER_DEATH };
    let events = pg_sys::WL_TIMEOUT | on_death;
    let length_ms = length.as_millis();
    // SAFETY: no latch is needed for those events.
    unsafe {
        pg_sys::WaitLatch(null_mut(), events as _, length_ms as _, pg_sys::PG_WAIT_EXTENSION)
    };
    pgrx::check_for_interrupts!();
}

/// Runs `wait`, which must be short, as `pg_stat_activity`'s wait event `Extension`. Then it lets
/// the statement be cancelled, unless the transaction is past that.
pub fn waiting<T>(wait: impl FnOnce() -> T) -> T {
    // SAFETY: the pointer is always to a word that only this process writes.
    let report = |event| unsafe { pg_sys::my_wait_event_info.write_volatile(event) };
    report(pg_sys::PG_WAIT_EXTENSION);
    let outcome = wait();
    report(0);
    pgrx::check_for_interrupts!();
    outcome
}
