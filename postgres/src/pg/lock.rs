//! A request to PostgreSQL's lock manager, for a table or for an object of our own.

use pgrx::pg_sys::{self, Oid};

use super::{DatabaseId, LockMode, TableId, version};

/// PostgreSQL's own locks on objects have the `objsubid` 0, so they never conflict with ours.
const OWN_SUBID: u16 = 1;

#[derive(Clone, Copy)]
pub struct Lock {
    tag: pg_sys::LOCKTAG,
    mode: LockMode,
}

impl Lock {
    pub fn on_table(table: TableId, mode: LockMode) -> Lock {
        Lock { tag: table.tag(), mode }
    }

    /// What each build holds for its table or view, and for that view's tables. It keeps nobody out, and
    /// only tells a builder from the other holders of the table's own lock, such as `ANALYZE`.
    pub fn of_builder(table: TableId) -> Lock {
        Lock::on_object(pg_sys::RelationRelationId, table.0, LockMode::Share)
    }

    pub(super) fn on_object(catalogue: Oid, object: u32, mode: LockMode) -> Lock {
        let tag = pg_sys::LOCKTAG {
            locktag_field1: DatabaseId::current().0,
            locktag_field2: catalogue.to_u32(),
            locktag_field3: object,
            locktag_field4: OWN_SUBID,
            locktag_type: pg_sys::LockTagType::LOCKTAG_OBJECT as u8,
            locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as u8,
        };
        Lock { tag, mode }
    }

    /// It lasts as long as the current subtransaction's work, even if a cursor takes it and fails.
    pub fn acquire(&self) {
        let (is_for_session, does_not_wait) = (false, false);
        // SAFETY: any tag can be locked. As after any new lock, the caches must be brought up to date.
        as_subtransaction(|| unsafe {
            let is_new = !self.is_held();
            pg_sys::LockAcquire(&self.tag, self.mode as _, is_for_session, does_not_wait);
            if is_new {
                pg_sys::AcceptInvalidationMessages();
            }
        });
    }

    /// Whether this transaction has it in just this mode.
    pub(super) fn is_held(&self) -> bool {
        version::holds_lock(&self.tag, self.mode as _)
    }

    /// Whether another transaction has it in any mode.
    pub fn has_other_holder(&self) -> bool {
        let mut others = 0;
        // SAFETY: it only counts them, and allocates their list in the current memory context.
        unsafe { pg_sys::GetLockConflicts(&self.tag, LockMode::Exclusive as _, &mut others) };
        others > 0
    }
}

/// Makes the current subtransaction, and not the running statement, the owner of the locks in `work`.
fn as_subtransaction<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: they are this process's own variables. An abort resets the current owner.
    unsafe {
        let owner = pg_sys::CurrentResourceOwner;
        pg_sys::CurrentResourceOwner = pg_sys::CurTransactionResourceOwner;
        let outcome = work();
        pg_sys::CurrentResourceOwner = owner;
        outcome
    }
}
