//! The casts that PostgreSQL's own functions call without naming them, so that `pg_depend` lacks them.
//!
//! `to_jsonb` and the like look for a cast to `json`. The functions behind `text || anything` have bodies
//! that are strings, and cast to `text`. The only others with such bodies are not immutable.

use pgrx::pg_sys::{self, HeapTuple, Oid};
use serde::Serialize;

use super::system_catalogue::{form, scan, scan_by};

// PostgreSQL has fixed these OIDs, but pgrx has no names for them.
pub(super) const PG_CAST: u32 = 2605;
const PG_CAST_OID_INDEX: u32 = 2660;
pub(super) const PG_CAST_SOURCE_INDEX: u32 = 2661;

/// The first columns of `pg_cast`.
#[derive(Clone, Copy, Serialize)]
#[repr(C)]
pub(super) struct HiddenCast {
    #[serde(skip)]
    id: u32,
    source: u32,
    target: u32,
    /// It is 0 if the cast has none.
    pub function: u32,
}

impl HiddenCast {
    pub fn find(id: Oid, snapshot: pg_sys::Snapshot) -> Option<HiddenCast> {
        scan(PG_CAST.into(), PG_CAST_OID_INDEX, 1, id, snapshot, HiddenCast::read).pop()
    }

    /// The function of the present cast between two types.
    pub fn function_between(source: Oid, target: Oid) -> Option<Oid> {
        let all = HiddenCast::from_type(source, std::ptr::null_mut()).into_iter();
        all.filter(|it| it.target == target.to_u32())
            .map(|it| it.function.into())
            .find(|&it| it != Oid::INVALID)
    }

    /// Those that have this [owner](Self::owner).
    pub fn all_of(owner: Oid, snapshot: pg_sys::Snapshot) -> Vec<HiddenCast> {
        let mut all = match owner {
            // No index begins with the target.
            pg_sys::TEXTOID => scan_by(PG_CAST.into(), 0, &mut [], snapshot, HiddenCast::read),
            _ => HiddenCast::from_type(owner, snapshot),
        };
        all.retain(|it| it.owner() == owner);
        all.sort_by_key(|it| (it.source, it.target));
        all
    }

    /// The type that it counts as a part of. That is its source, unless that is one of PostgreSQL's own,
    /// whose uses are not recorded. Every view depends on `text` instead.
    pub fn owner(self) -> Oid {
        Oid::from(if is_added(self.source) { self.source } else { self.target })
    }

    fn from_type(source: Oid, snapshot: pg_sys::Snapshot) -> Vec<HiddenCast> {
        scan(PG_CAST.into(), PG_CAST_SOURCE_INDEX, 2, source, snapshot, HiddenCast::read)
    }

    fn read(tuple: HeapTuple) -> Option<HiddenCast> {
        // SAFETY: it is given only to scans of `pg_cast`.
        let cast = unsafe { *form::<HiddenCast>(tuple) };
        let is_called = match cast.target.into() {
            pg_sys::TEXTOID => true,
            pg_sys::JSONOID => is_added(cast.source),
            _ => false,
        };
        (is_called && is_added(cast.id)).then_some(cast)
    }
}

fn is_added(object: u32) -> bool {
    object >= pg_sys::FirstNormalObjectId
}
