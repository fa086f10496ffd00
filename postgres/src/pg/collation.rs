//! The collation that a column declares.

use pgrx::pg_sys::{self, Oid};
use snapdex_relay::collation::BYTEWISE;

use super::{Table, string};

impl Table {
    /// The name of a column's collation, unless it has none, the default, or one that compares bytes.
    pub fn declared_collation(&self, column_index: u16) -> Option<String> {
        let collation = self.forms()[usize::from(column_index)].attcollation;
        if [Oid::INVALID, pg_sys::DEFAULT_COLLATION_OID].contains(&collation) {
            return None;
        }
        // SAFETY: it returns null or a string.
        let name = unsafe { string(pg_sys::get_collation_name(collation)) }?;
        let is_built_in = collation.to_u32() < pg_sys::FirstNormalObjectId;
        (!is_built_in || !BYTEWISE.contains(&name.as_str())).then_some(name)
    }
}
