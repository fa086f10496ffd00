//! Which tables' definitions may have changed.
//!
//! PostgreSQL's own caches rest on these messages, so no command can change a table without
//! sending one. A process receives its own after each command. It receives those of other
//! transactions when it begins a transaction or takes a lock, and they are sent before the
//! changed table's lock is released.

use std::cell::{Cell, RefCell};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid};

use super::{BackendTransaction, LockMode, TableId, triggers};

/// Beyond this many tables, any table counts as changed.
const MAX_TABLES: usize = 256;

/// The tables whose entries in the relation cache have been invalidated.
pub enum InvalidatedTables {
    Tables(Vec<TableId>),
    All,
}

thread_local! {
    static PENDING: RefCell<Option<InvalidatedTables>> = const { RefCell::new(None) };
    static HAVE_DATABASES_CHANGED: Cell<bool> = const { Cell::new(false) };
    /// The last transaction that had a strong lock on a table when that was invalidated.
    static ALTERER: Cell<Option<BackendTransaction>> = const { Cell::new(None) };
}

impl InvalidatedTables {
    /// What has been invalidated since the last call, if anything has.
    pub fn take() -> Option<InvalidatedTables> {
        PENDING.take()
    }

    /// Whether some table that may have changed passes the test.
    pub fn any(&self, test: impl Fn(TableId) -> bool) -> bool {
        match self {
            InvalidatedTables::Tables(tables) => tables.iter().copied().any(test),
            InvalidatedTables::All => true,
        }
    }
}

/// Whether this transaction may have changed the definition of some table.
pub fn has_altered_a_table() -> bool {
    ALTERER.get() == Some(super::current_backend())
}

/// Whether `pg_database` may have changed since the last call.
pub fn have_databases_changed() -> bool {
    HAVE_DATABASES_CHANGED.take()
}

pub fn listen_for_invalidations() {
    // SAFETY: the library is being loaded, and is never unloaded.
    unsafe {
        pg_sys::CacheRegisterRelcacheCallback(Some(on_invalidation), Datum::null());
        let labels = pg_sys::SysCacheIdentifier::ENUMOID as _;
        pg_sys::CacheRegisterSyscacheCallback(labels, Some(on_enum_invalidation), Datum::null());
        let databases = pg_sys::SysCacheIdentifier::DATABASEOID as _;
        pg_sys::CacheRegisterSyscacheCallback(
            databases,
            Some(on_database_invalidation),
            Datum::null(),
        );
    }
}

#[pg_guard]
extern "C-unwind" fn on_database_invalidation(_argument: Datum, _cache: i32, _hash: u32) {
    HAVE_DATABASES_CHANGED.set(true);
}

/// Renaming a label changes every table that has the enum, and invalidates none of them.
#[pg_guard]
extern "C-unwind" fn on_enum_invalidation(_argument: Datum, _cache: i32, hash: u32) {
    super::redefinition_notices::receive(hash);
    // The variable is gone only while the process exits.
    let _ = PENDING.try_with(|pending| pending.replace(Some(InvalidatedTables::All)));
}

#[pg_guard]
extern "C-unwind" fn on_invalidation(_argument: Datum, relation: Oid) {
    let table = TableId(relation.to_u32());
    triggers::forget((relation != Oid::INVALID).then_some(table));
    // SAFETY: it reads this process's own state.
    if unsafe { pg_sys::IsTransactionState() } && table.is_locked(LockMode::ShareUpdateExclusive) {
        ALTERER.set(Some(super::current_backend()));
    }
    // The variable is gone only while the process exits.
    let _ = PENDING.try_with(|pending| {
        let mut pending = pending.borrow_mut();
        match pending.get_or_insert(InvalidatedTables::Tables(Vec::new())) {
            InvalidatedTables::Tables(tables) if tables.contains(&table) => {}
            InvalidatedTables::Tables(tables)
                if relation != Oid::INVALID && tables.len() < MAX_TABLES =>
            {
                tables.push(table);
            }
            other => *other = InvalidatedTables::All,
        }
    });
}
