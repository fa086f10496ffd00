//! Errors that are used in many places. Where PostgreSQL has the same error, we use its wording,
//! because programs match on it.

use std::fmt::Display;

pub(crate) use snapdex_rows::{Error, Result, SqlState};

pub(crate) fn unsupported(what: impl Display) -> Error {
    SqlState::FEATURE_NOT_SUPPORTED
        .because(format!("{what} is not supported; docs/sql.md lists what is"))
}

/// Fails on the first of these features that a statement uses.
pub(crate) fn refuse<const N: usize>(features: [(bool, &str); N]) -> Result<()> {
    features.iter().find(|(is_used, _)| *is_used).map_or(Ok(()), |(_, what)| Err(unsupported(what)))
}

pub(crate) fn syntax(message: impl Into<String>) -> Error {
    SqlState::SYNTAX_ERROR.because(message)
}

pub(crate) fn too_complex() -> Error {
    SqlState::STATEMENT_TOO_COMPLEX
        .because("statement is nested too deeply; for a long chain of ORs, use IN or = ANY")
}

pub(crate) fn invalid_text(kind: impl Display, text: &str) -> Error {
    SqlState::INVALID_TEXT_REPRESENTATION
        .because(format!("invalid input syntax for type {kind}: \"{text}\""))
}

pub(crate) fn out_of_range(kind: impl Display) -> Error {
    SqlState::NUMERIC_VALUE_OUT_OF_RANGE.because(format!("{kind} out of range"))
}

pub(crate) fn division_by_zero() -> Error {
    SqlState::DIVISION_BY_ZERO.because("division by zero")
}
