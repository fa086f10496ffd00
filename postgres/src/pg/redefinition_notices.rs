//! Telling readers that an index's enum, function or the like has been redefined.
//!
//! SQL gets labels and functions from the session's caches, whatever its snapshot. Those are refreshed by a
//! new lock, and filled whenever they lack something. So a statement can have the former definitions after
//! the commit, or the new ones at an earlier snapshot, and then differs from its own search.
//!
//! The rebuild therefore sends a *notice* with its invalidations, which also reach standbys. It is the
//! invalidation of a label that does not exist, and has the OID of the table. A statement that has both
//! read and searched is refused if a notice has come since it was planned.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Datum, NodeTag};

use super::views::Node;
use super::{BackendTransaction, Lock, LockMode, Table, TableId, current_backend, transaction};
use crate::xid::Xid;

/// Real labels are counted too, so the list needs a bound.
const MAX_NOTICES: usize = 4096;

/// When a plan was made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C)]
pub struct PlanTime {
    /// How many notices had been received.
    pub(super) notices: u32,
    /// All transactions before this one had ended.
    pub(super) xmin: u32,
}

#[derive(Default)]
struct ReceivedNotices {
    count: u32,
    /// The number of the last one with each hash value.
    numbers: BTreeMap<u32, u32>,
    /// Any may be missing up to this number, because PostgreSQL's queue or our list has overflowed.
    lost_until: u32,
    /// The count before the first that a transaction has received since it last planned.
    unplanned: Option<(BackendTransaction, u32)>,
}

thread_local! {
    static RECEIVED: RefCell<ReceivedNotices> = RefCell::default();
}

/// Sends one for an indexed table or view, if this transaction commits.
pub fn send(table: TableId) {
    sender_lock(table).acquire();
    let labels = Table::open(TableId(pg_sys::EnumRelationId.into()), LockMode::Read)
        .expect("pg_enum exists");
    let name = pg_sys::NameData::default();
    let mut values =
        [table.oid().into(), table.oid().into(), Datum::null(), Datum::from(&raw const name)];
    // SAFETY: `pg_enum` has two OIDs, a `real` and a name. The row is only hashed.
    unsafe {
        let row = pg_sys::heap_form_tuple(
            labels.relation().rd_att,
            values.as_mut_ptr(),
            [false; 4].as_mut_ptr(),
        );
        pg_sys::CacheInvalidateHeapTuple(labels.0, row, null_mut());
    }
}

/// Takes in the invalidation of a label, or with the hash value 0, of all labels.
pub(super) fn receive(hash: u32) {
    // The variable is gone only while the process exits.
    let _ = RECEIVED.try_with(|received| {
        let received = &mut *received.borrow_mut();
        // SAFETY: it reads this process's own state.
        if unsafe { pg_sys::IsTransactionState() }
            && received.unplanned.is_none_or(|it| it.0 != current_backend())
        {
            received.unplanned = Some((current_backend(), received.count));
        }
        received.count = received.count.wrapping_add(1);
        received.numbers.insert(hash, received.count);
        if hash == 0 || received.numbers.len() > MAX_NOTICES {
            received.numbers.clear();
            received.lost_until = received.count;
        }
    });
}

impl PlanTime {
    /// The time that the caches have reached, without refreshing them.
    pub(super) fn now() -> PlanTime {
        // SAFETY: it is this process's own variable.
        let xmin = unsafe { pg_sys::RecentXmin }.into();
        PlanTime { notices: RECEIVED.with_borrow(|it| it.count), xmin }
    }

    /// Refreshes the caches for a query that is about to be planned, although it may have taken no new lock.
    pub(super) fn before(query: Node) -> PlanTime {
        // SAFETY: any function may.
        unsafe { pg_sys::AcceptInvalidationMessages() };
        let (count, unplanned) = RECEIVED.with_borrow_mut(|it| (it.count, it.unplanned.take()));
        // Its literals and parameters have been looked up already, perhaps by their former labels.
        let earlier = unplanned.filter(|it| it.0 == current_backend() && has_labels(query));
        // SAFETY: it is this process's own variable.
        let xmin = unsafe { pg_sys::RecentXmin }.into();
        PlanTime { notices: earlier.map_or(count, |it| it.1), xmin }
    }

    /// Whether the table's index may have been redefined since. `builder` finds the transaction that last
    /// built it.
    pub fn is_overtaken(self, table: TableId, builder: impl Fn() -> Option<Xid>) -> bool {
        // SAFETY: the wait is in the lock manager, and any function may call the others.
        let hash = unsafe {
            // A commit is visible before it has sent its invalidations, and keeps its locks until then.
            if let Some(xid) = sender_lock(table).has_other_holder().then(&builder).flatten() {
                pg_sys::XactLockTableWait(
                    (xid.0 as u32).into(),
                    null_mut(),
                    null_mut(),
                    pg_sys::XLTW_Oper::XLTW_None,
                );
            }
            pg_sys::AcceptInvalidationMessages();
            let none = Datum::null();
            pg_sys::GetSysCacheHashValue(
                pg_sys::SysCacheIdentifier::ENUMOID as _,
                table.oid().into(),
                none,
                none,
                none,
            )
        };
        let (number, lost_until) =
            RECEIVED.with_borrow(|it| (it.numbers.get(&hash).copied(), it.lost_until));
        number.is_some_and(|it| it > self.notices)
            || (lost_until > self.notices
                && builder().is_some_and(|it| it >= transaction::next_xid().nearest(self.xmin)))
    }
}

fn sender_lock(table: TableId) -> Lock {
    Lock::on_object(pg_sys::EnumRelationId, table.0, LockMode::Share)
}

fn has_labels(query: Node) -> bool {
    // SAFETY: these only read the catalogues.
    let is_enum = |node: Node| unsafe {
        let types = [node.type_id(), pg_sys::get_base_element_type(node.type_id())];
        types
            .into_iter()
            .any(|it| it != pg_sys::Oid::INVALID && pg_sys::type_is_enum(pg_sys::getBaseType(it)))
    };
    let is_value = |node: &Node| matches!(node.tag(), NodeTag::T_Const | NodeTag::T_Param);
    query.descendants().into_iter().filter(is_value).any(is_enum)
}
