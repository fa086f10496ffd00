//! Background workers that connect to one database, do one task and exit.
//!
//! None of them keeps a database from being dropped, renamed or copied: whoever waits for a worker
//! ends it when such a command asks for its database.

use std::ffi::CStr;
use std::time::{Duration, Instant};

use pgrx::bgworkers::{BackgroundWorker, BackgroundWorkerStatus, DynamicBackgroundWorker};
use pgrx::pg_sys::{self, Oid};
use pgrx::{PgMemoryContexts, PgSqlErrorCode, PgTryBuilder};

use super::worker::{builder, in_transaction, install_signal_handlers, set, set_lock_timeout};
use super::{Database, DatabaseId, Snapshot, transaction};

const CONNECTION_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A command locks a database before it checks privileges, so a brief lock does not count.
const VACATE_DELAY: Duration = Duration::from_millis(200);

/// What a worker is for.
#[derive(Clone, Copy)]
pub enum WorkerKind {
    CatalogueReader,
    TriggerInstaller,
    Rebuilder,
    CopyBuilder,
    KeyWriter,
    ColumnMarker,
}

impl WorkerKind {
    fn name(self) -> &'static str {
        match self {
            WorkerKind::CatalogueReader => "snapdex catalogue reader",
            WorkerKind::TriggerInstaller => "snapdex trigger installer",
            WorkerKind::Rebuilder => "snapdex rebuilder",
            WorkerKind::CopyBuilder => "snapdex copy builder",
            WorkerKind::KeyWriter => "snapdex key writer",
            WorkerKind::ColumnMarker => "snapdex column marker",
        }
    }

    /// Whether such a worker is connected to any database.
    pub fn is_at_work(self) -> bool {
        let databases = Database::list(&Snapshot::latest()).into_iter().map(|it| it.id);
        // SAFETY: it returns null or a string.
        let kind = |pid| unsafe { super::string(pg_sys::GetBackgroundWorkerTypeByPid(pid)) };
        let processes = super::processes(&databases.collect());
        processes.iter().any(|it| kind(it.backend.pid).as_deref() == Some(self.name()))
    }
}

pub struct DatabaseWorker {
    handle: DynamicBackgroundWorker,
    pub database: DatabaseId,
    /// Since when some command has been waiting for it to leave the database.
    in_the_way_since: Option<Instant>,
}

impl DatabaseWorker {
    /// Starts a worker, to which [`connect_for_task`] returns these arguments.
    pub fn start(
        kind: WorkerKind,
        database: DatabaseId,
        arguments: &[u32],
    ) -> Result<DatabaseWorker, &'static str> {
        let name = kind.name();
        let task: Vec<_> = [database.0].iter().chain(arguments).map(u32::to_string).collect();
        let builder = builder(name, &name.replace(' ', "_")).set_extra(&task.join(" "));
        // SAFETY: the handle is allocated in this context, so it outlives the transaction.
        let handle =
            unsafe { PgMemoryContexts::TopMemoryContext.switch_to(|_| builder.load_dynamic()) };
        let handle = handle.map_err(|_| "no worker is free; raise max_worker_processes")?;
        Ok(DatabaseWorker { handle, database, in_the_way_since: None })
    }

    /// Call this often, since it also ends a worker that is in a command's way.
    pub fn is_running(&mut self) -> bool {
        let since = self.in_the_way_since.unwrap_or_else(Instant::now);
        self.in_the_way_since = self.database.must_be_vacated().then_some(since);
        if self.in_the_way_since.is_some_and(|since| since.elapsed() >= VACATE_DELAY) {
            self.terminate();
        }
        matches!(self.handle.pid(), Ok(_) | Err(BackgroundWorkerStatus::NotYetStarted))
    }

    /// Waits until it has exited. If the statement is cancelled, the worker is ended too.
    pub fn wait(mut self) {
        while self.is_running() {
            transaction::pause(POLL_INTERVAL);
        }
        // SAFETY: any function may. Taking a lock that we have already would not process them.
        unsafe { pg_sys::AcceptInvalidationMessages() };
    }

    /// Whether it is waiting in the lock manager, as it does for another transaction's end.
    pub fn waits_for_lock(&self) -> bool {
        // SAFETY: the entries of the array of processes are never freed, and the field is read in one
        // piece.
        self.handle.pid().is_ok_and(|pid| unsafe {
            let process = pg_sys::BackendPidGetProc(pid);
            !process.is_null() && !(&raw const (*process).waitLock).read_volatile().is_null()
        })
    }

    pub fn terminate(&self) {
        // SAFETY: the handle is a pointer that pgrx never frees, so a copy of it is as good.
        unsafe { std::ptr::read(&self.handle) }.terminate();
    }
}

impl Drop for DatabaseWorker {
    fn drop(&mut self) {
        self.terminate();
    }
}

/// Connects a worker to its database, as a superuser, and returns its arguments.
pub fn connect_for_task<const N: usize>() -> [u32; N] {
    let task: Vec<u32> = BackgroundWorker::get_extra().split(' ').flat_map(str::parse).collect();
    let (&database, arguments) = task.split_first().expect("DatabaseWorker::start wrote that");
    install_signal_handlers();
    set_lock_timeout(CONNECTION_LOCK_TIMEOUT);
    let flags = pg_sys::BGWORKER_BYPASS_ALLOWCONN;
    // SAFETY: this is a worker that has not connected yet.
    unsafe {
        pg_sys::BackgroundWorkerInitializeConnectionByOid(database.into(), Oid::INVALID, flags)
    };
    set(c"search_path", c"pg_catalog");
    set(c"default_transaction_isolation", c"read committed");
    set(c"default_transaction_read_only", c"off");
    // `ALTER DATABASE … SET role` applies to workers too.
    set(c"role", c"none");
    in_transaction(let_owner_terminate);
    arguments.try_into().expect("each kind of worker is given its number of arguments")
}

/// `DROP DATABASE … (FORCE)` fails unless its role may end every process in the database.
fn let_owner_terminate() {
    let mut databases = Database::list(&Snapshot::executing()).into_iter();
    if let Some(own) = databases.find(|it| it.id == DatabaseId::current()) {
        // SAFETY: only this process writes the field, which decides nothing but who may signal it.
        unsafe { (*pg_sys::MyProc).roleId = own.owner.0.into() };
    }
}

/// Runs a worker's transaction that writers queue behind. It returns false if that waited for a lock
/// for `timeout`. The worker must then exit, which aborts the transaction.
pub fn in_brief_transaction(timeout: Duration, work: impl FnOnce()) -> bool {
    set_lock_timeout(timeout);
    let run = std::panic::AssertUnwindSafe(|| {
        in_transaction(|| {
            // This is how soon an autovacuum is told to make way.
            set_local(c"deadlock_timeout", c"100ms");
            set_local(c"synchronous_commit", c"local");
            work();
        });
        true
    });
    PgTryBuilder::new(run)
        .catch_when(PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE, |_| false)
        .execute()
}

/// As `SET LOCAL`.
fn set_local(name: &CStr, value: &CStr) {
    let context = pg_sys::GucContext::PGC_SUSET;
    let source = pg_sys::GucSource::PGC_S_SESSION;
    let action = pg_sys::GucAction::GUC_ACTION_LOCAL;
    // SAFETY: both strings are copied.
    unsafe {
        pg_sys::set_config_option(
            name.as_ptr(),
            value.as_ptr(),
            context,
            source,
            action,
            true,
            0,
            false,
        )
    };
}
