//! What a page of a table says of the changes that were made to it.
//!
//! This only reads bytes, which may be damaged, so any thread may use it.

use std::mem::offset_of;

use pgrx::pg_sys::{self, HeapTupleHeaderData, ItemIdData, PageHeaderData};

use super::wal::Lsn;

pub const PAGE_BYTES: usize = pg_sys::BLCKSZ as usize;
/// A table is kept in files of this many pages.
pub const PAGES_PER_FILE: u32 = pg_sys::RELSEG_SIZE;

pub type HeapPage = [u8; PAGE_BYTES];

#[derive(Default)]
pub struct PageChanges {
    /// The end of the WAL record of its last change.
    pub lsn: Lsn,
    /// The transactions that made or ended its versions, once for each time.
    pub xids: Vec<u32>,
    /// The multixacts of which a member ended one.
    pub multixacts: Vec<u32>,
    /// The transactions that its hint bits call committed. Setting those need not change its LSN.
    pub hinted: Vec<u32>,
}

impl PageChanges {
    pub fn lsn_of(page: &HeapPage) -> Lsn {
        let halves = header(page).pd_lsn;
        Lsn(u64::from(halves.xlogid) << 32 | u64::from(halves.xrecoff))
    }

    pub fn of(page: &HeapPage) -> PageChanges {
        let lsn = PageChanges::lsn_of(page);
        let mut changes = PageChanges { lsn, ..PageChanges::default() };
        let pointers = offset_of!(PageHeaderData, pd_linp)..header(page).pd_lower.into();
        for bytes in page.get(pointers).unwrap_or_default().chunks_exact(size_of::<ItemIdData>()) {
            // SAFETY: there are enough bytes, and any of them make such a value.
            let pointer = unsafe { bytes.as_ptr().cast::<ItemIdData>().read_unaligned() };
            let start = pointer.lp_off() as usize;
            if pointer.lp_flags() == pg_sys::LP_NORMAL
                && let Some(bytes) = page.get(start..start + size_of::<HeapTupleHeaderData>())
            {
                // SAFETY: as above.
                changes
                    .add(unsafe { bytes.as_ptr().cast::<HeapTupleHeaderData>().read_unaligned() });
            }
        }
        changes.xids.retain(|&xid| xid >= pg_sys::FirstNormalTransactionId.into());
        changes
    }

    /// Adds the ids on which a version's visibility depends. The others may be of any age.
    fn add(&mut self, header: HeapTupleHeaderData) {
        let flags = u32::from(header.t_infomask);
        // SAFETY: a stored version has the heap's fields.
        let ids = unsafe { header.t_choice.t_heap };
        // Both a frozen version and an aborted one have this flag.
        if flags & pg_sys::HEAP_XMIN_INVALID == 0 {
            self.xids.push(ids.t_xmin.into());
            if flags & pg_sys::HEAP_XMIN_COMMITTED != 0 {
                self.hinted.push(ids.t_xmin.into());
            }
        }
        // A lock from before PostgreSQL 9.3, which `pg_upgrade` keeps, lacks `HEAP_XMAX_LOCK_ONLY`.
        let is_old_lock = flags & (pg_sys::HEAP_XMAX_IS_MULTI | pg_sys::HEAP_LOCK_MASK)
            == pg_sys::HEAP_XMAX_EXCL_LOCK;
        if is_old_lock || flags & (pg_sys::HEAP_XMAX_INVALID | pg_sys::HEAP_XMAX_LOCK_ONLY) != 0 {
            return;
        }
        if flags & pg_sys::HEAP_XMAX_COMMITTED != 0 {
            self.hinted.push(ids.t_xmax.into());
        }
        match flags & pg_sys::HEAP_XMAX_IS_MULTI {
            0 => self.xids.push(ids.t_xmax.into()),
            _ => self.multixacts.push(ids.t_xmax.into()),
        }
    }
}

fn header(page: &HeapPage) -> PageHeaderData {
    // SAFETY: a page is longer than its header, and any bytes make one.
    unsafe { page.as_ptr().cast::<PageHeaderData>().read_unaligned() }
}
