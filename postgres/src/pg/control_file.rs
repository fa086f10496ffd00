//! Reads `pg_control`.

use std::mem::offset_of;

use pgrx::pg_sys;

/// Whether the control file says that the server was shut down cleanly, and needs no recovery.
pub(super) fn is_shut_down() -> bool {
    has_state(pg_sys::DBState::DB_SHUTDOWNED)
}

/// Whether it was shut down neither as a primary nor as a standby.
pub(super) fn has_crashed() -> bool {
    !is_shut_down() && !has_state(pg_sys::DBState::DB_SHUTDOWNED_IN_RECOVERY)
}

fn has_state(expected: pg_sys::DBState::Type) -> bool {
    let state = offset_of!(pg_sys::ControlFileData, state);
    let control = std::fs::read("global/pg_control").unwrap_or_default();
    control.get(state..).is_some_and(|rest| rest.starts_with(&expected.to_ne_bytes()))
}
