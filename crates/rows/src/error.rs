//! Errors as a SQL client sees them.

use std::fmt;

/// A result with a SQL [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a statement failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// PostgreSQL's code for it.
    pub state: SqlState,
    /// What happened.
    pub message: String,
    /// The particulars, such as the key that was taken.
    pub detail: Option<String>,
}

/// One of PostgreSQL's five-character error codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SqlState(pub &'static str);

#[allow(missing_docs, reason = "the names are PostgreSQL's")]
impl SqlState {
    pub const TRANSACTION_RESOLUTION_UNKNOWN: Self = Self("08007");
    pub const FEATURE_NOT_SUPPORTED: Self = Self("0A000");
    pub const CARDINALITY_VIOLATION: Self = Self("21000");
    pub const NUMERIC_VALUE_OUT_OF_RANGE: Self = Self("22003");
    pub const NOT_NULL_VIOLATION: Self = Self("23502");
    pub const UNIQUE_VIOLATION: Self = Self("23505");
    pub const ACTIVE_SQL_TRANSACTION: Self = Self("25001");
    pub const SERIALIZATION_FAILURE: Self = Self("40001");
    pub const DEADLOCK_DETECTED: Self = Self("40P01");
    pub const DUPLICATE_COLUMN: Self = Self("42701");
    pub const DATATYPE_MISMATCH: Self = Self("42804");
    pub const UNDEFINED_TABLE: Self = Self("42P01");
    pub const DUPLICATE_TABLE: Self = Self("42P07");
    pub const PROGRAM_LIMIT_EXCEEDED: Self = Self("54000");
    pub const TOO_MANY_COLUMNS: Self = Self("54011");
    pub const CANNOT_CONNECT_NOW: Self = Self("57P03");
    pub const INTERNAL_ERROR: Self = Self("XX000");
    pub const DATA_CORRUPTED: Self = Self("XX001");

    /// An error with this code.
    pub fn because(self, message: impl Into<String>) -> Error {
        Error { state: self, message: message.into(), detail: None }
    }
}

impl Error {
    /// The same error, with its particulars.
    pub fn with_detail(self, detail: impl Into<String>) -> Error {
        Error { detail: Some(detail.into()), ..self }
    }
}

impl fmt::Display for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0)
    }
}

impl From<snapdex_schema::Error> for Error {
    fn from(error: snapdex_schema::Error) -> Error {
        SqlState(error.kind.sqlstate()).because(error.reason)
    }
}
