//! Raising PostgreSQL's errors. Each unwinds Rust's frames first, so destructors run.

use pgrx::PgSqlErrorCode as Code;
use snapdex_schema::{Error, ErrorKind};

/// Fails the statement: `refuse!(UNDEFINED_TABLE, "…{name}…")`.
macro_rules! refuse {
    ($code:ident, $($words:tt)+) => {
        pgrx::ereport!(ERROR, $crate::error::code::$code, format!($($words)+))
    };
}

pub(crate) use refuse;

/// The SQLSTATEs that the extension raises itself, as opposed to those of the cluster's errors.
pub mod code {
    pub use pgrx::PgSqlErrorCode::{
        ERRCODE_ACTIVE_SQL_TRANSACTION as ACTIVE_TRANSACTION,
        ERRCODE_DATA_CORRUPTED as DATA_CORRUPTED, ERRCODE_DUPLICATE_TABLE as DUPLICATE_TABLE,
        ERRCODE_FEATURE_NOT_SUPPORTED as NOT_SUPPORTED, ERRCODE_INDEX_CORRUPTED as INDEX_CORRUPTED,
        ERRCODE_INSUFFICIENT_PRIVILEGE as NO_PRIVILEGE, ERRCODE_IO_ERROR as IO_ERROR,
        ERRCODE_LOCK_NOT_AVAILABLE as LOCK_NOT_AVAILABLE,
        ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE as WRONG_STATE,
        ERRCODE_UNDEFINED_TABLE as UNDEFINED_TABLE,
    };
}

/// Fails the statement with one of the cluster's errors.
pub fn raise(Error { kind, reason }: Error) -> ! {
    let code = match kind {
        ErrorKind::Invalid => Code::ERRCODE_INVALID_PARAMETER_VALUE,
        ErrorKind::NoIndex => Code::ERRCODE_UNDEFINED_TABLE,
        ErrorKind::SnapshotClosed => Code::ERRCODE_SNAPSHOT_TOO_OLD,
        ErrorKind::Overloaded => Code::ERRCODE_INSUFFICIENT_RESOURCES,
        ErrorKind::Unavailable | ErrorKind::Cancelled => Code::ERRCODE_QUERY_CANCELED,
        ErrorKind::Forbidden => Code::ERRCODE_INSUFFICIENT_PRIVILEGE,
    };
    pgrx::ereport!(ERROR, code, reason);
}

/// Turns a result's error into the statement's.
pub trait OrRaise<T> {
    fn or_raise(self) -> T;
}

impl<T> OrRaise<T> for Result<T, Error> {
    fn or_raise(self) -> T {
        self.unwrap_or_else(|error| raise(error))
    }
}

pub fn no_index(name: &str) -> Error {
    ErrorKind::NoIndex
        .because(format!("no such index [{name}]; create it with snapdex.create_index"))
}

pub fn stale(name: &str) -> Error {
    ErrorKind::Unavailable.because(format!(
        "index [{name}] is stale: the database was restored, promoted or replaced, it lost its \
         replication slot, or the table changed in a way that the index could not follow; unless \
         `snapdex status` shows that it is being rebuilt, call snapdex.rebuild_index"
    ))
}

pub fn too_early(name: &str) -> Error {
    ErrorKind::NoIndex.because(format!(
        "index [{name}] was created after this snapshot was taken, or its table's partitions have \
         changed since; try again"
    ))
}
