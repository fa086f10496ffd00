//! Reading and writing [`snapdex.keys`](snapdex_relay::key_table).

use pgrx::{IntoDatum, pg_sys};
use snapdex_relay::key_table::{KeyRow, KeyTableEdit};

use super::own_tables::{self, KEYS};
use super::sql_type::bytes;
use super::{Snapshot, Table};

pub fn is(table: &Table) -> bool {
    KEYS.is(table)
}

/// Makes the edit that `merge` returns for the table's rows. Returns whether there is such a table.
pub fn edit(merge: impl FnOnce(Vec<KeyRow>) -> KeyTableEdit) -> bool {
    let edited = KEYS.write(|table| {
        if !table.forms().iter().map(|column| column.atttypid).eq([pg_sys::BYTEAOID; 2]) {
            return None;
        }
        let snapshot = Snapshot::latest();
        let mut scan = table.scan(&snapshot);
        let mut rows = Vec::new();
        let mut tids = Vec::new();
        while let Some(tuple) = scan.next() {
            // SAFETY: that is the columns' type.
            let [hash, sealed] = [0, 1]
                .map(|column| tuple.raw(column).map_or(Vec::new(), |it| unsafe { bytes(it) }));
            rows.push(KeyRow { hash, sealed });
            tids.push(tuple.tid());
        }
        let KeyTableEdit { deleted, inserted } = merge(rows);
        for at in deleted {
            // SAFETY: the row is this heap's, which has no index to keep up.
            unsafe { pg_sys::simple_heap_delete(table.0, &mut tids[at]) };
        }
        for KeyRow { hash, sealed } in inserted {
            // SAFETY: those are the columns' types.
            unsafe { own_tables::insert(&table, [hash.into_datum(), sealed.into_datum()]) };
        }
        Some(())
    });
    edited.is_some()
}
