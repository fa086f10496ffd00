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
use serde::{Deserialize, Serialize};

use super::heap_page::PageChanges;
use super::{ChangedRowCounts, Snapshot, Table, transaction, wal};
use crate::xid::Xid;

/// The other transactions that a table's rows name, and that had not ended when it was read.
#[derive(Default, Serialize, Deserialize)]
pub struct RunningTransactions(BTreeSet<Xid>);

impl Table {
    /// Whether this transaction's id in a row can be real. A parallel worker cannot tell.
    pub fn may_have_own_changes(&self) -> bool {
        self.id().is_locked_for_writing()
            || ChangedRowCounts::has_any(self.id())
            || self.has_new_storage()
    }
}

impl RunningTransactions {
    /// Finds those that `snapshot` takes to be running, in some pages of a table that the builder's
    /// lock keeps `VACUUM` from shortening. An error says what this server cannot have written.
    pub fn find(
        table: &Table,
        pages: impl Iterator<Item = u32>,
        snapshot: &Snapshot,
        may_have_written: bool,
    ) -> Result<RunningTransactions, String> {
        // SAFETY: it only allocates, in the current memory context.
        let strategy =
            unsafe { pg_sys::GetAccessStrategy(pg_sys::BufferAccessStrategyType::BAS_BULKREAD) };
        let mut running = BTreeSet::new();
        for page in pages {
            pgrx::check_for_interrupts!();
            // Each counter is read after the page, so it is beyond whatever a real writer put there.
            let PageChanges { lsn, mut xids, multixacts, .. } = read_page(table, page, strategy);
            for multixact in multixacts {
                let Some(updaters) = updaters(multixact) else {
                    return Err(format!(
                        "page {page} names multixact {multixact}, which has not been created"
                    ));
                };
                xids.extend(updaters);
            }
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

    pub fn extend(&mut self, more: RunningTransactions) {
        self.0.extend(more.0);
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

/// Reads a page through the shared buffers.
fn read_page(table: &Table, page: u32, strategy: pg_sys::BufferAccessStrategy) -> PageChanges {
    let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
    let mode = pg_sys::ReadBufferMode::RBM_NORMAL;
    // SAFETY: the page exists, and is locked while it is read.
    unsafe {
        let buffer = pg_sys::ReadBufferExtended(table.0, fork, page, mode, strategy);
        pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as _);
        let changes = PageChanges::of(&*pg_sys::BufferGetPage(buffer).cast());
        pg_sys::UnlockReleaseBuffer(buffer);
        changes
    }
}

/// The members of a multixact that changed a row, or `None` if it has not been created.
pub fn updaters(multixact: u32) -> Option<Vec<u32>> {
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
