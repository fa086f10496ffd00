//! Finding changes in a table's file that this server has not made.
//!
//! A plain copy of a running server can have tables that are newer than its WAL. Their rows name
//! transactions that the copy has not begun. It hands those ids out again, and a row appears or
//! vanishes when the id's new owner commits. Nothing is written then, so nothing is captured.
//!
//! A build therefore reads every version's header, whether it is visible or not. Each id is one of:
//!
//! - *Ended.* Its effect is final, whatever the hint bits say, and the backfill will have it.
//! - *Running.* It may be a real writer or the new owner of an id. The build waits for it to end
//!   before it takes its snapshot. It must wait for a real writer too, which may have lost its lock.
//! - *The builder's own,* which cannot be waited for. It is real only if the builder has locked the
//!   table for writing, or its statistics count a change to it.
//! - *Not yet handed out.* The build is refused.
//!
//! So is a page with an LSN beyond the end of the WAL, since a recovery would skip its changes.

use std::collections::BTreeSet;
use std::ptr::null_mut;

use pgrx::pg_sys;

use super::wal::{self, Lsn};
use super::{ChangedRowCounts, Snapshot, Table, transaction};
use crate::xid::Xid;

/// The other transactions that a table's rows name, and that had not ended when it was read.
pub struct RunningTransactions(BTreeSet<Xid>);

/// What one page says of the changes that were made to it.
struct PageChanges {
    lsn: Lsn,
    /// The transactions that made or ended its versions.
    xids: Vec<u32>,
    /// The multixacts of which a member ended one.
    multixacts: Vec<u32>,
}

impl RunningTransactions {
    /// Reads the whole table, which the caller's lock keeps `VACUUM` from shortening. An error says
    /// what it has that this server cannot have written.
    pub fn find(table: &Table) -> Result<RunningTransactions, String> {
        let snapshot = Snapshot::latest();
        let may_have_written = table.id().is_locked_for_writing()
            || ChangedRowCounts::has_any(table.id())
            || table.has_new_storage();
        // SAFETY: it only allocates, in the current memory context.
        let strategy =
            unsafe { pg_sys::GetAccessStrategy(pg_sys::BufferAccessStrategyType::BAS_BULKREAD) };
        let mut running = BTreeSet::new();
        for page in 0..table.pages() {
            pgrx::check_for_interrupts!();
            // Each counter is read after the page, so it is beyond whatever a real writer put there.
            let PageChanges { lsn, mut xids, multixacts } =
                PageChanges::read(table, page, strategy);
            for multixact in multixacts {
                let Some(updaters) = updaters(multixact) else {
                    return Err(format!(
                        "page {page} names multixact {multixact}, which has not been created"
                    ));
                };
                xids.extend(updaters);
            }
            xids.retain(|&xid| xid >= pg_sys::FirstNormalTransactionId.into());
            xids.dedup();
            let next = transaction::next_xid();
            for low_bits in xids {
                let xid = next.nearest(low_bits);
                // SAFETY: it reads this process's own state.
                let is_own =
                    unsafe { pg_sys::TransactionIdIsCurrentTransactionId(low_bits.into()) };
                if xid >= next || (is_own && !may_have_written) {
                    return Err(format!(
                        "page {page} names transaction {low_bits}, which cannot have written it yet"
                    ));
                }
                if !is_own && snapshot.excludes(xid) {
                    running.insert(xid);
                }
            }
            if lsn > wal::end() {
                return Err(format!("page {page} has an LSN beyond the end of the WAL"));
            }
        }
        // SAFETY: we allocated it, and no buffer is pinned through it.
        unsafe { pg_sys::FreeAccessStrategy(strategy) };
        Ok(RunningTransactions(running))
    }

    /// Waits until they have all ended.
    pub fn wait(self) {
        for xid in self.0 {
            let operation = pg_sys::XLTW_Oper::XLTW_None;
            // SAFETY: it waits in the lock manager, and needs no row for that operation.
            unsafe {
                pg_sys::XactLockTableWait((xid.0 as u32).into(), null_mut(), null_mut(), operation)
            }
        }
    }
}

impl PageChanges {
    fn read(table: &Table, page: u32, strategy: pg_sys::BufferAccessStrategy) -> PageChanges {
        let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
        let mode = pg_sys::ReadBufferMode::RBM_NORMAL;
        // SAFETY: the page exists, and is locked while it is read. Each normal line pointer of a
        // heap's page leads to a header.
        unsafe {
            let buffer = pg_sys::ReadBufferExtended(table.0, fork, page, mode, strategy);
            pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as _);
            let page = pg_sys::BufferGetPage(buffer);
            let halves = (*page.cast::<pg_sys::PageHeaderData>()).pd_lsn;
            let lsn = Lsn(u64::from(halves.xlogid) << 32 | u64::from(halves.xrecoff));
            let mut changes = PageChanges { lsn, xids: Vec::new(), multixacts: Vec::new() };
            for offset in 1..=pg_sys::PageGetMaxOffsetNumber(page) {
                let pointer = pg_sys::PageGetItemId(page, offset);
                if (*pointer).lp_flags() == pg_sys::LP_NORMAL {
                    changes.add(pg_sys::PageGetItem(page, pointer).cast());
                }
            }
            pg_sys::UnlockReleaseBuffer(buffer);
            changes
        }
    }

    /// Adds the ids on which a version's visibility depends. The others may be of any age.
    ///
    /// # Safety
    /// `header` is in a page that is locked.
    unsafe fn add(&mut self, header: pg_sys::HeapTupleHeader) {
        // SAFETY: the caller guarantees this, and a stored version has the heap's fields.
        let (flags, ids) = unsafe { (u32::from((*header).t_infomask), (*header).t_choice.t_heap) };
        // Both a frozen version and an aborted one have this flag.
        if flags & pg_sys::HEAP_XMIN_INVALID == 0 {
            self.xids.push(ids.t_xmin.into());
        }
        // A lock from before PostgreSQL 9.3, which `pg_upgrade` keeps, lacks `HEAP_XMAX_LOCK_ONLY`.
        let is_old_lock = flags & (pg_sys::HEAP_XMAX_IS_MULTI | pg_sys::HEAP_LOCK_MASK)
            == pg_sys::HEAP_XMAX_EXCL_LOCK;
        if is_old_lock || flags & (pg_sys::HEAP_XMAX_INVALID | pg_sys::HEAP_XMAX_LOCK_ONLY) != 0 {
            return;
        }
        match flags & pg_sys::HEAP_XMAX_IS_MULTI {
            0 => self.xids.push(ids.t_xmax.into()),
            _ => self.multixacts.push(ids.t_xmax.into()),
        }
    }
}

/// The members of a multixact that changed a row, or `None` if it has not been created.
fn updaters(multixact: u32) -> Option<Vec<u32>> {
    // SAFETY: the members are allocated for us if there are any, and are copied before they are freed.
    unsafe {
        if !pg_sys::MultiXactIdPrecedes(multixact.into(), pg_sys::ReadNextMultiXactId()) {
            return None;
        }
        let mut members = null_mut();
        let count = pg_sys::GetMultiXactIdMembers(multixact.into(), &mut members, false, false);
        if count <= 0 {
            return Some(Vec::new());
        }
        let updaters = std::slice::from_raw_parts(members, count as usize)
            .iter()
            .filter(|it| it.status > pg_sys::MultiXactStatus::MultiXactStatusForUpdate)
            .map(|it| it.xid.into())
            .collect();
        pg_sys::pfree(members.cast());
        Some(updaters)
    }
}
