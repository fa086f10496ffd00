//! A fast path for checking a new row's key, which reads one leaf of the primary key's B-tree.
//!
//! Setting a scan up and descending the tree cost more than inserting the entry did. But a leaf holds
//! all the entries for a key if it also has a smaller and a greater one, however we came to that leaf.
//! So we first try the leaf of the command's last row, as bulk writes often go in the order of their keys.
//!
//! This can only confirm a key. Whatever it cannot confirm is left to a scan.

use std::cell::Cell;
use std::ffi::{c_int, c_void};

use pgrx::itemptr::item_pointer_get_both;
use pgrx::pg_sys::{self, ffi::pg_guard_ffi_boundary};

use super::transaction::{self, Subtransaction};
use super::{BackendTransaction, CommandId, Table, TableId, current_backend, version};

/// These are from `nbtree.h`, as are the two structures.
const BTP_LEAF: u16 = 1 << 0;
const BTP_DELETED: u16 = 1 << 2;
const BTP_HALF_DEAD: u16 = 1 << 4;
const P_NONE: u32 = 0;
/// In a leaf it marks a posting list, which has several TIDs.
const INDEX_ALT_TID_MASK: u16 = 0x2000;

/// The start of `BTPageOpaqueData`.
#[repr(C)]
struct PageTrailer {
    previous: u32,
    next: u32,
    level: u32,
    flags: u16,
}

/// `BTScanInsertData`.
#[repr(C)]
struct SearchKey {
    flags: [bool; 5],
    tid: pg_sys::ItemPointer,
    count: c_int,
    columns: [pg_sys::ScanKeyData; 0],
}

unsafe extern "C-unwind" {
    fn _bt_mkscankey(index: pg_sys::Relation, entry: pg_sys::IndexTuple) -> *mut SearchKey;
    fn _bt_compare(
        index: pg_sys::Relation,
        key: *mut SearchKey,
        page: pg_sys::Page,
        at: u16,
    ) -> i32;
    fn _bt_freestack(stack: *mut c_void);
}

/// While this stays the same, an index keeps its file, and so still has any page that it had.
type Scope = (TableId, BackendTransaction, Subtransaction, CommandId);

thread_local! {
    static LAST_LEAF: Cell<Option<(Scope, u32)>> = const { Cell::new(None) };
}

/// Whether one leaf shows that the key has an entry for `row`, and at most one more, for `ended`.
///
/// # Safety
/// The index is a B-tree, and `values` has a datum of the right type for each column of its key.
pub(super) unsafe fn confirms(
    index: &Table,
    values: &[pg_sys::Datum],
    row: (u32, u16),
    ended: Option<(u32, u16)>,
) -> bool {
    // SAFETY: a key that is made from no entry has a NULL for each column, which we replace. Each
    // buffer is locked while it is read, and `_bt_search` returns one that is locked, or none.
    unsafe {
        let key = pg_guard_ffi_boundary(|| _bt_mkscankey(index.0, std::ptr::null_mut()));
        (*key).count = values.len() as _;
        for (at, &value) in values.iter().enumerate() {
            let column = (&raw mut (*key).columns).cast::<pg_sys::ScanKeyData>().add(at);
            (*column).sk_flags &= !(pg_sys::SK_ISNULL as c_int);
            (*column).sk_argument = value;
        }
        let inspect = |buffer| {
            let page = pg_sys::BufferGetPage(buffer);
            let is_confirmed =
                pg_guard_ffi_boundary(|| leaf_confirms(index, page, key, row, ended));
            pg_sys::UnlockReleaseBuffer(buffer);
            is_confirmed
        };
        let command = CommandId(pg_sys::GetCurrentCommandId(false));
        let scope = (index.id(), current_backend(), transaction::subtransaction(), command);
        let mut is_confirmed =
            LAST_LEAF.get().filter(|it| it.0 == scope).is_some_and(|(_, page)| {
                let buffer = pg_sys::ReadBuffer(index.0, page);
                pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as _);
                inspect(buffer)
            });
        if !is_confirmed {
            let mut buffer = 0;
            pg_guard_ffi_boundary(|| {
                _bt_freestack(version::search_btree(index.0, key.cast(), &mut buffer))
            });
            if buffer != 0 {
                LAST_LEAF.set(Some((scope, pg_sys::BufferGetBlockNumber(buffer))));
                is_confirmed = inspect(buffer);
            }
        }
        pg_sys::pfree(key.cast());
        is_confirmed
    }
}

/// # Safety
/// The page is one of the index's, and is locked. An error jumps over this frame, which has nothing to drop.
unsafe fn leaf_confirms(
    index: &Table,
    page: pg_sys::Page,
    key: *mut SearchKey,
    row: (u32, u16),
    ended: Option<(u32, u16)>,
) -> bool {
    // SAFETY: the caller guarantees this, and only the line pointers before `end` are followed.
    unsafe {
        let header = page.cast::<pg_sys::PageHeaderData>();
        let trailer = &*page.add((*header).pd_special.into()).cast::<PageTrailer>();
        if trailer.flags & (BTP_LEAF | BTP_DELETED | BTP_HALF_DEAD) != BTP_LEAF {
            return false;
        }
        let pointers = (&raw const (*header).pd_linp).cast::<pg_sys::ItemIdData>();
        let free = page.add((*header).pd_lower.into()).cast::<pg_sys::ItemIdData>();
        // Entries are numbered from 1, and all but the last leaf begin with a high key.
        let first = if trailer.next == P_NONE { 1 } else { 2 };
        let end = free.offset_from(pointers) as u16 + 1;
        let compare = |at| _bt_compare(index.0, key, page, at);

        let mut at = first;
        let mut upper = end;
        while at < upper {
            let middle = at.midpoint(upper);
            if compare(middle) > 0 { at = middle + 1 } else { upper = middle }
        }
        if at == first && trailer.previous != P_NONE {
            return false;
        }
        let mut entries_for_row = 0;
        while at < end && compare(at) == 0 {
            let start = (*pointers.add(usize::from(at) - 1)).lp_off() as usize;
            let entry = &*page.add(start).cast::<pg_sys::IndexTupleData>();
            let tuple_id = item_pointer_get_both(entry.t_tid);
            if entry.t_info & INDEX_ALT_TID_MASK != 0
                || (tuple_id != row && Some(tuple_id) != ended)
            {
                return false;
            }
            entries_for_row += u32::from(tuple_id == row);
            at += 1;
        }
        entries_for_row == 1 && (at < end || trailer.next == P_NONE)
    }
}
