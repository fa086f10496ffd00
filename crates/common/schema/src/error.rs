//! The errors that a user can see, the same over HTTP and SQL.

use serde::{Deserialize, Serialize};

/// A result with a user-facing [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request got no answer. There is never a partial one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct Error {
    /// The class of the error.
    pub kind: ErrorKind,
    /// What happened and, where it helps, what to do.
    pub reason: String,
}

/// The classes of [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The request is malformed, unsupported or over a limit.
    Invalid,
    /// There is no such index, or there was none at the snapshot.
    NoIndex,
    /// The token is closed, expired or forged.
    SnapshotClosed,
    /// Too much work is waiting already.
    Overloaded,
    /// A shard or the database could not prove in time that it is caught up.
    Unavailable,
    /// The caller's key does not allow it.
    Forbidden,
    /// An operator cancelled it. Nobody should send it again unasked.
    Cancelled,
}

impl ErrorKind {
    /// An error of this kind.
    pub fn because(self, reason: impl Into<String>) -> Error {
        Error { kind: self, reason: reason.into() }
    }

    /// The HTTP status.
    pub fn status(self) -> u16 {
        match self {
            Self::Invalid | Self::Cancelled => 400,
            Self::NoIndex | Self::SnapshotClosed => 404,
            Self::Overloaded => 429,
            Self::Unavailable => 503,
            Self::Forbidden => 403,
        }
    }

    /// The SQLSTATE.
    pub fn sqlstate(self) -> &'static str {
        match self {
            Self::Invalid => "22023",
            Self::NoIndex => "42P01",
            Self::SnapshotClosed => "72000",
            Self::Overloaded => "53000",
            Self::Unavailable | Self::Cancelled => "57014",
            Self::Forbidden => "42501",
        }
    }

    /// OpenSearch's name for the error, as it appears in `error.type`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Invalid => "illegal_argument_exception",
            Self::NoIndex => "index_not_found_exception",
            Self::SnapshotClosed => "search_context_missing_exception",
            Self::Overloaded => "rejected_execution_exception",
            Self::Unavailable => "unavailable_shards_exception",
            Self::Forbidden => "security_exception",
            Self::Cancelled => "task_cancelled_exception",
        }
    }
}
