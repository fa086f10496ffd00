//! Reads `pg_control`.

use std::mem::offset_of;

use pgrx::pg_sys;

/// Whether the control file says that the server was shut down cleanly, and needs no recovery.
pub(super) fn is_shut_down() -> bool {
    let state = offset_of!(pg_sys::ControlFileData, state);
    let shut_down = pg_sys::DBState::DB_SHUTDOWNED.to_ne_bytes();
    let control = std::fs::read("global/pg_control").unwrap_or_default();
    control.get(state..).is_some_and(|rest| rest.starts_with(&shut_down))
}
