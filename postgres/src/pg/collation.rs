//! The collations of columns and databases.

use pgrx::pg_sys::{self, Oid};
use snapdex_relay::collation::{BYTEWISE, is_default_bytewise};
use snapdex_schema::TextOrder;

use super::sql_type::bytes;
use super::{Table, string};

impl Table {
    /// The name of a column's collation, unless it has none, the default, or one that compares bytes.
    pub fn declared_collation(&self, column_index: u16) -> Option<String> {
        let collation = self.forms()[usize::from(column_index)].attcollation;
        if !is_declared(collation) {
            return None;
        }
        // SAFETY: it returns null or a string.
        let name = unsafe { string(pg_sys::get_collation_name(collation)) }?;
        let is_built_in = collation.to_u32() < pg_sys::FirstNormalObjectId;
        (!is_built_in || !BYTEWISE.contains(&name.as_str())).then_some(name)
    }

    /// How SQL orders its texts.
    pub fn text_order(&self) -> TextOrder {
        let declaring = self.forms().iter().filter(|it| is_declared(it.attcollation));
        // SAFETY: a name ends with a NUL.
        let names = declaring.filter_map(|it| unsafe { string(it.attname.data.as_ptr()) });
        TextOrder::new(is_database_bytewise(), names)
    }
}

/// Whether a column with this `attcollation` has a collation of its own.
pub(super) fn is_declared(collation: Oid) -> bool {
    ![Oid::INVALID, pg_sys::DEFAULT_COLLATION_OID].contains(&collation)
}

/// Whether a collation, which may be the database's default, orders texts by their bytes.
pub(super) fn orders_by_bytes(collation: Oid) -> bool {
    if collation == pg_sys::DEFAULT_COLLATION_OID {
        return is_database_bytewise();
    }
    // SAFETY: it returns null or a string.
    let name = unsafe { string(pg_sys::get_collation_name(collation)) };
    let is_built_in = collation.to_u32() < pg_sys::FirstNormalObjectId;
    is_built_in && name.is_some_and(|it| BYTEWISE.contains(&it.as_str()) || it.starts_with("C."))
}

/// Whether the default collation in a row of `pg_database` orders texts by their bytes.
///
/// # Safety
/// `column` reads the columns of such a row, by their numbers.
pub(super) unsafe fn has_bytewise_default(column: impl Fn(u32) -> pg_sys::Datum) -> bool {
    let provider = column(pg_sys::Anum_pg_database_datlocprovider).value() as u8;
    // SAFETY: `datcollate` is a text that is never NULL.
    let locale = unsafe { bytes(column(pg_sys::Anum_pg_database_datcollate)) };
    is_default_bytewise(provider.into(), &String::from_utf8_lossy(&locale))
}

/// Whether this session's database orders texts by their bytes.
pub fn is_database_bytewise() -> bool {
    let cache = pg_sys::SysCacheIdentifier::DATABASEOID as _;
    // SAFETY: a session's database has a row, which is released after it has been read.
    unsafe {
        let row = pg_sys::SearchSysCache1(cache, pg_sys::MyDatabaseId.into());
        let is_bytewise = has_bytewise_default(|number| {
            pg_sys::SysCacheGetAttr(cache, row, number as _, &mut false)
        });
        pg_sys::ReleaseSysCache(row);
        is_bytewise
    }
}
