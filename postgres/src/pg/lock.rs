//! A request to PostgreSQL's lock manager, for a table or for an object of our own.

use std::cell::Cell;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, Oid};
use pgrx::{PgSqlErrorCode, PgTryBuilder};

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
        !self.holders_against(LockMode::Exclusive).is_empty()
    }

    /// As [`Lock::acquire`], but it leaves the queue after this long. Returns whether it has the lock.
    pub(super) fn acquire_within(&self, limit: Duration) -> bool {
        let is_for_session = false;
        if as_subtransaction(|| version::try_lock(&self.tag, self.mode as _, is_for_session)) {
            // SAFETY: any function may.
            unsafe { pg_sys::AcceptInvalidationMessages() };
            return true;
        }
        let limit_ms = i32::try_from(limit.as_millis()).unwrap_or(i32::MAX);
        limit_ms > 0 && with_lock_timeout(limit_ms, || self.acquire())
    }

    /// Undoes one acquisition that the current subtransaction has made.
    pub(super) fn release(&self) {
        let is_for_session = false;
        // SAFETY: it only warns if the lock is not held.
        as_subtransaction(|| unsafe {
            pg_sys::LockRelease(&self.tag, self.mode as _, is_for_session)
        });
    }

    /// If it keeps a table's writers out, waits for those that there are now, and blocks no new one.
    pub(super) fn wait_for_writers(&self) {
        let is_on_table = u32::from(self.tag.locktag_type) == pg_sys::LockTagType::LOCKTAG_RELATION;
        if !is_on_table || (self.mode as u32) < LockMode::Share as u32 {
            return;
        }
        // An autovacuum is among these, and makes way only for a request that is in the queue.
        let maintainers = self.holders_against(LockMode::ShareUpdateExclusive);
        let maintainers = Vec::from_iter(maintainers.iter().map(version::virtual_id));
        for holder in self.holders_against(LockMode::Share) {
            if !maintainers.contains(&version::virtual_id(&holder)) {
                // SAFETY: it waits in the lock manager, which sees deadlocks and cancellations.
                unsafe { pg_sys::VirtualXactLock(holder, true) };
            }
        }
    }

    /// The other transactions whose locks on the object conflict with `mode`.
    fn holders_against(&self, mode: LockMode) -> Vec<pg_sys::VirtualTransactionId> {
        let mut count = 0;
        // SAFETY: the list has `count` entries.
        unsafe {
            let holders = pg_sys::GetLockConflicts(&self.tag, mode as _, &mut count);
            std::slice::from_raw_parts(holders, count as usize).to_vec()
        }
    }
}

/// Releases the locks that `look` takes when it returns. It must change nothing, and leave nothing open.
pub fn without_keeping_locks<T>(look: impl FnOnce() -> T) -> T {
    use pg_sys::ResourceReleasePhase::*;
    // SAFETY: after an error, the abort releases the owner with its parent, and resets the current one.
    unsafe {
        let parent = pg_sys::CurrentResourceOwner;
        let owner = pg_sys::ResourceOwnerCreate(parent, c"Snapdex".as_ptr());
        pg_sys::CurrentResourceOwner = owner;
        let outcome = look();
        pg_sys::CurrentResourceOwner = parent;
        let (is_commit, is_top_level) = (false, false);
        for phase in
            [RESOURCE_RELEASE_BEFORE_LOCKS, RESOURCE_RELEASE_LOCKS, RESOURCE_RELEASE_AFTER_LOCKS]
        {
            pg_sys::ResourceOwnerRelease(owner, phase, is_commit, is_top_level);
        }
        pg_sys::ResourceOwnerDelete(owner);
        outcome
    }
}

/// Returns whether `wait` ended in time. PostgreSQL ends a wait only with an error, so that takes a
/// subtransaction. If the session's own `lock_timeout` is shorter, its error is raised.
fn with_lock_timeout(limit_ms: i32, wait: impl FnOnce()) -> bool {
    // SAFETY: the variable is this process's own.
    let set_timeout = |ms| unsafe { pg_sys::LockTimeout = ms };
    // SAFETY: as above.
    let own_ms = unsafe { pg_sys::LockTimeout };
    if (1..=limit_ms).contains(&own_ms) {
        wait();
        return true;
    }
    let timed = || {
        set_timeout(limit_ms);
        PgTryBuilder::new(AssertUnwindSafe(wait)).finally(|| set_timeout(own_ms)).execute()
    };
    unless_it_fails(|code| code == PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE, timed).is_some()
}

/// Runs `work` in a subtransaction, and returns `None` if it fails with an error that `is_expected`.
pub(super) fn unless_it_fails<T>(
    is_expected: fn(PgSqlErrorCode) -> bool,
    work: impl FnOnce() -> T,
) -> Option<T> {
    // SAFETY: this is how PL/pgSQL runs a block that catches errors. The variables are this process's own.
    unsafe {
        let memory = pg_sys::CurrentMemoryContext;
        let owner = pg_sys::CurrentResourceOwner;
        pg_sys::BeginInternalSubTransaction(std::ptr::null());
        let has_ended = Cell::new(false);
        let attempt = AssertUnwindSafe(|| {
            let outcome = work();
            has_ended.set(true);
            Some(outcome)
        });
        PgTryBuilder::new(attempt)
            .catch_others(|error| match &error {
                CaughtError::PostgresError(it) if is_expected(it.sql_error_code()) => None,
                _ => error.rethrow(),
            })
            .finally(|| {
                match has_ended.get() {
                    true => pg_sys::ReleaseCurrentSubTransaction(),
                    false => pg_sys::RollbackAndReleaseCurrentSubTransaction(),
                }
                pg_sys::CurrentMemoryContext = memory;
                pg_sys::CurrentResourceOwner = owner;
            })
            .execute()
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
