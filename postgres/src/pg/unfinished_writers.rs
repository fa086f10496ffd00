//! The transactions that have logged a change to some table, and no outcome.
//!
//! After a crash none of them has committed. If `pg_xact` or a hint bit says that one has, that file is
//! newer than the WAL.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, RmgrIds};
use serde::{Deserialize, Serialize};

use crate::xid::Xid;

/// Their ids, and those of their subtransactions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UnfinishedWriters(pub BTreeSet<Xid>);

impl UnfinishedWriters {
    pub(super) fn apply(&mut self, record: &pg_sys::DecodedXLogRecord, near: Xid) {
        let widen = |xid: pg_sys::TransactionId| near.nearest(xid.into());
        let header = &record.header;
        let operation = u32::from(header.xl_info) & pg_sys::XLOG_XACT_OPMASK;
        match (u32::from(header.xl_rmid), operation) {
            (RmgrIds::RM_HEAP_ID | RmgrIds::RM_HEAP2_ID, _) if u32::from(header.xl_xid) != 0 => {
                self.0.insert(widen(header.xl_xid));
            }
            (RmgrIds::RM_XACT_ID, pg_sys::XLOG_XACT_ABORT) => {
                self.0.remove(&widen(header.xl_xid));
            }
            (RmgrIds::RM_XACT_ID, pg_sys::XLOG_XACT_COMMIT | pg_sys::XLOG_XACT_COMMIT_PREPARED) => {
                let mut parsed = Default::default();
                // SAFETY: it is a commit record.
                unsafe {
                    pg_sys::ParseCommitRecord(header.xl_info, record.main_data.cast(), &mut parsed)
                };
                // SAFETY: it has that many subtransactions.
                let children =
                    (0..parsed.nsubxacts as usize).map(|at| unsafe { *parsed.subxacts.add(at) });
                for xid in children.chain([header.xl_xid, parsed.twophase_xid]) {
                    self.0.remove(&widen(xid));
                }
            }
            _ => {}
        }
    }

    /// Forgets those before `xmin`, which a crash has ended.
    pub fn forget_before(&mut self, xmin: Xid) {
        self.0 = self.0.split_off(&xmin);
    }
}

/// Whether `pg_xact` says that `xid` has committed. The id may be of any age. Call it in a transaction.
pub fn is_marked_committed(xid: Xid) -> bool {
    // SAFETY: the function takes a 64-bit id that has been handed out, and returns text or NULL.
    let status = unsafe {
        pgrx::direct_function_call::<String>(pg_sys::pg_xact_status, &[Some(xid.0.into())])
    };
    status.as_deref() == Some("committed")
}
