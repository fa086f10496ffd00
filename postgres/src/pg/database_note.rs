//! One text that a database keeps for us, even while it lacks the extension.
//!
//! It is a security label of the schema `pg_catalog`. So it commits with its transaction and reaches
//! the standbys, while no dump has it and no restore drops it.

use std::ffi::CStr;
use std::ptr::null;

use pgrx::pg_sys;

use super::{Snapshot, c_string, string, transaction};

const PROVIDER: &CStr = c"snapdex";

fn labelled_schema() -> pg_sys::ObjectAddress {
    pg_sys::ObjectAddress {
        classId: pg_sys::NamespaceRelationId,
        objectId: pg_sys::PG_CATALOG_NAMESPACE.into(),
        objectSubId: 0,
    }
}

pub fn read() -> Option<String> {
    // A long label is in a TOAST table, which only a transaction with a snapshot can use.
    let _snapshot = Snapshot::latest();
    // SAFETY: it returns null or a string.
    unsafe { string(pg_sys::GetSecurityLabel(&labelled_schema(), PROVIDER.as_ptr())) }
}

/// Replaces or deletes it.
pub fn write(text: Option<&str>) {
    let _snapshot = Snapshot::latest();
    let text = text.map(c_string);
    let label = text.as_ref().map_or(null(), |it| it.as_ptr());
    // SAFETY: it copies both strings.
    unsafe { pg_sys::SetSecurityLabel(&labelled_schema(), PROVIDER.as_ptr(), label) };
    transaction::next_command();
}
