//! PostgreSQL calls `AT TIME ZONE` immutable, although a setting says what a zone such as `IST` means.
//! A view is always computed with the default meanings.

use std::ffi::CStr;

use pgrx::FromDatum;
use pgrx::pg_sys::{self, Oid};

use super::ViewResult;
use super::node::Node;

pub const DEFAULT_SETTING: (&CStr, &CStr) = (c"timezone_abbreviations", c"Default");

/// The functions that take a zone's name, each with that argument's place.
const ZONE_ARGUMENTS: [(u32, usize); 3] = [
    (pg_sys::F_TIMEZONE_TEXT_TIMESTAMPTZ, 0),
    (pg_sys::F_TIMEZONE_TEXT_TIMESTAMP, 0),
    (pg_sys::F_DATE_TRUNC_TEXT_TIMESTAMPTZ_TEXT, 2),
];

/// Whether this session has the default meanings. Choosing any reads a file, so that is avoided.
pub fn are_default() -> bool {
    let (name, default) = DEFAULT_SETTING;
    // SAFETY: the setting exists, and its value is a string.
    unsafe { CStr::from_ptr(pg_sys::GetConfigOption(name.as_ptr(), false, false)) == default }
}

/// Fails if the call could give this session's `SELECT` another value than it gives an index.
pub fn expect_no_other_meaning(function: Oid, arguments: &[Node]) -> ViewResult<()> {
    let place = ZONE_ARGUMENTS.iter().find(|it| it.0 == function.to_u32()).map(|it| it.1);
    if place.is_none_or(|it| are_default() || is_full_name(arguments[it])) {
        return Ok(());
    }
    Err("has a time zone that may be an abbreviation, and timezone_abbreviations is not Default; \
         name the zone in full, as in 'Asia/Kolkata'"
        .into())
}

fn is_full_name(zone: Node) -> bool {
    // SAFETY: the argument is a `text`.
    let text = |it: &pg_sys::Const| unsafe { String::from_datum(it.constvalue, it.constisnull) };
    let name = zone.cast::<pg_sys::Const>().and_then(text);
    name.is_some_and(|it| it.contains('/') || ["UTC", "GMT"].contains(&&*it.to_uppercase()))
}
