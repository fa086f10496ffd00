//! Completing a TOAST index that `REINDEX CONCURRENTLY` has rebuilt.
//!
//! The new index lacks the chunks that had been deleted, and the command waits neither for a pin
//! nor for a transaction that imports a token while it is waiting. The planner avoids other such
//! indexes (see [`super::planner`]), but a long value is always read through its TOAST index.
//! `VACUUM FULL` also reads those of all recently dead rows, and a pin keeps them in every database.
//!
//! So before the new index replaces the old one, it gets an entry for each recently dead chunk, as
//! it would from a plain `REINDEX`. That does not depend on which snapshots are open.

use std::ptr::null_mut;

use pgrx::itemptr::item_pointer_get_both;
use pgrx::pg_sys::{self, ScanDirection::ForwardScanDirection};

use super::{LockMode, Table, TableId, version};

/// Whether this transaction sees an index as valid. For one that `REINDEX CONCURRENTLY` has made,
/// that is first so in the transaction that swaps it for the old one.
pub(super) fn is_valid(index: TableId) -> bool {
    // SAFETY: it only reads the catalogues.
    unsafe { pg_sys::get_index_isvalid(index.oid()) }
}

/// If it is a TOAST index, adds the entries that it lacks for recently dead chunks.
pub(super) fn add_recently_dead_chunks(id: TableId) {
    use pg_sys::ScanOptions::{SO_ALLOW_STRAT, SO_TYPE_SEQSCAN};
    // SAFETY: these only read the catalogues.
    let table = unsafe { pg_sys::IndexGetRelation(id.oid(), false) };
    // SAFETY: as above.
    if unsafe { pg_sys::get_rel_relkind(table) } as u8 != pg_sys::RELKIND_TOASTVALUE {
        return;
    }
    // The command has this lock already. It keeps `VACUUM` from freeing a TID for another chunk.
    let table = Table::open(TableId(table.to_u32()), LockMode::ShareUpdateExclusive)
        .expect("the command has locked the table");
    let index = Table::open(id, LockMode::Write).expect("the command has locked the index");
    // SAFETY: `heap_getnext` refuses anything but a heap. The scan keeps each chunk's page pinned,
    // and it is locked while the chunk's state is read. A chunk has three columns, of which the
    // first two are the index's key.
    unsafe {
        // This counts every database's transactions, so no later pin has an older `xmin`.
        let horizon = pg_sys::GetOldestNonRemovableTransactionId(null_mut());
        let info = pg_sys::BuildIndexInfo(index.0);
        let any = &raw mut pg_sys::SnapshotAnyData;
        let flags = SO_TYPE_SEQSCAN | SO_ALLOW_STRAT;
        let scan = pg_sys::heap_beginscan(table.0, any, 0, null_mut(), null_mut(), flags);
        while let Some(chunk) = pg_sys::heap_getnext(scan, ForwardScanDirection).as_mut() {
            pgrx::check_for_interrupts!();
            let buffer = (*scan.cast::<pg_sys::HeapScanDescData>()).rs_cbuf;
            pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as _);
            let state = pg_sys::HeapTupleSatisfiesVacuum(chunk, horizon, buffer);
            pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_UNLOCK as _);
            // The inserter of such a chunk has ended, so nobody else is about to add its entry.
            if state != pg_sys::HTSV_Result::HEAPTUPLE_RECENTLY_DEAD {
                continue;
            }
            let mut values = [pg_sys::Datum::null(); 3];
            let mut nulls = [false; 3];
            let columns = table.relation().rd_att;
            pg_sys::heap_deform_tuple(chunk, columns, values.as_mut_ptr(), nulls.as_mut_ptr());
            if !has_entry(&table, &index, [values[0], values[1]], chunk.t_self) {
                let is_unchanged = false;
                pg_sys::index_insert(
                    index.0,
                    values.as_mut_ptr(),
                    nulls.as_mut_ptr(),
                    &raw mut chunk.t_self,
                    table.0,
                    pg_sys::IndexUniqueCheck::UNIQUE_CHECK_NO,
                    is_unchanged,
                    info,
                );
            }
        }
        pg_sys::heap_endscan(scan);
    }
}

/// Whether the index leads from a value's id and a chunk's number to this TID.
///
/// # Safety
/// They are a TOAST table and its index.
unsafe fn has_entry(
    table: &Table,
    index: &Table,
    [value_id, chunk_number]: [pg_sys::Datum; 2],
    tid: pg_sys::ItemPointerData,
) -> bool {
    // SAFETY: the index is a B-tree of an OID and an integer.
    unsafe {
        let mut keys = [pg_sys::ScanKeyData::default(); 2];
        let equal = pg_sys::BTEqualStrategyNumber as _;
        pg_sys::ScanKeyInit(&mut keys[0], 1, equal, pg_sys::F_OIDEQ.into(), value_id);
        pg_sys::ScanKeyInit(&mut keys[1], 2, equal, pg_sys::F_INT4EQ.into(), chunk_number);
        let any = &raw mut pg_sys::SnapshotAnyData;
        let scan = version::begin_index_scan(table.0, index.0, any, 2);
        // The chunk may have become dead meanwhile, and a B-tree must not get one entry twice.
        (*scan).ignore_killed_tuples = false;
        pg_sys::index_rescan(scan, keys.as_mut_ptr(), 2, null_mut(), 0);
        let is_found = std::iter::from_fn(|| {
            pg_sys::index_getnext_tid(scan, ForwardScanDirection).as_ref().copied()
        })
        .any(|found| item_pointer_get_both(found) == item_pointer_get_both(tid));
        pg_sys::index_endscan(scan);
        is_found
    }
}
