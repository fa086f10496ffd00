//! PostgreSQL calls `AT TIME ZONE` immutable, although settings say what a zone such as `IST` means.
//! So a view may not name one. Any that comes from a column has its default meaning.

use std::ffi::CStr;

use pgrx::FromDatum;
use pgrx::pg_sys::{self, Oid};

use super::ViewResult;
use super::node::Node;

pub const DEFAULT_SETTING: (&CStr, &CStr) = (c"timezone_abbreviations", c"Default");

/// PostgreSQL's own lists have none that is longer.
const MAX_ABBREVIATION_BYTES: usize = 6;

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

/// Fails if some session's `SELECT` could get another value from the call than an index does. A zone
/// that comes from a column is judged by this session's setting.
pub fn expect_no_other_meaning(function: Oid, arguments: &[Node]) -> ViewResult<()> {
    let Some(&(_, place)) = ZONE_ARGUMENTS.iter().find(|it| it.0 == function.to_u32()) else {
        return Ok(());
    };
    // SAFETY: the argument is a `text`.
    let text = |it: &pg_sys::Const| unsafe { String::from_datum(it.constvalue, it.constisnull) };
    let problem = match arguments[place].cast::<pg_sys::Const>().and_then(text) {
        Some(zone) if may_be_abbreviation(&zone) => {
            format!("has the time zone '{zone}', whose meaning depends on settings")
        }
        None if !are_default() => {
            "computes a time zone, and timezone_abbreviations is not Default".into()
        }
        _ => return Ok(()),
    };
    Err(format!("{problem}; name the zone in full, as in 'Asia/Kolkata'"))
}

fn may_be_abbreviation(zone: &str) -> bool {
    zone.len() <= MAX_ABBREVIATION_BYTES
        && zone.bytes().all(|it| it.is_ascii_alphabetic())
        && !["UTC", "GMT", "Z", "ZULU"].contains(&&*zone.to_uppercase())
}
