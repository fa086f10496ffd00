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

/// Whether a collation, which may be the database's default, orders texts by their bytes.
pub(super) fn orders_by_bytes(collation: Oid) -> bool {
    // SAFETY: each returns null or a string. A database's `datcollate` is a text that is never NULL.
    let name = unsafe {
        if collation == pg_sys::DEFAULT_COLLATION_OID {
            let cache = pg_sys::SysCacheIdentifier::DATABASEOID as _;
            let row = pg_sys::SearchSysCache1(cache, pg_sys::MyDatabaseId.into());
            let column = |number| pg_sys::SysCacheGetAttr(cache, row, number as _, &mut false);
            let name = match column(pg_sys::Anum_pg_database_datlocprovider).value() as u8 {
                b'b' => Some("C".into()),
                b'c' => String::from_utf8(super::sql_type::bytes(column(
                    pg_sys::Anum_pg_database_datcollate,
                )))
                .ok(),
                _ => None,
            };
            pg_sys::ReleaseSysCache(row);
            name
        } else {
            string(pg_sys::get_collation_name(collation))
                .filter(|_| collation.to_u32() < pg_sys::FirstNormalObjectId)
        }
    };
    name.is_some_and(|name| BYTEWISE.contains(&name.as_str()) || name.starts_with("C."))
}
