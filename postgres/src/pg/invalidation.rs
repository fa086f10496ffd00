//! Which tables' definitions may have changed.
//!
//! PostgreSQL's own caches rest on these messages, so no command can change a table without
//! sending one. A process receives its own after each command. It receives those of other
//! transactions when it begins a transaction or takes a lock, and they are sent before the
//! changed table's lock is released.

use std::cell::{Cell, RefCell};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid};

use super::{Backend, Lock, TableId, triggers};

/// Beyond so many tables, any table counts as changed.
const MAX_TABLES: usize = 256;

/// The tables whose entries in the relation cache have been invalidated.
pub enum Invalidated {
    Tables(Vec<TableId>),
    All,
}

thread_local! {
    static PENDING: RefCell<Option<Invalidated>> = const { RefCell::new(None) };
    /// The last transaction that had a strong lock on a table when that was invalidated.
    static ALTERER: Cell<Option<Backend>> = const { Cell::new(None) };
}

impl Invalidated {
    /// What has been invalidated since the last call, if anything has.
    pub fn take() -> Option<Invalidated> {
        PENDING.take()
    }

    /// Whether some table that may have changed passes the test.
    pub fn any(&self, test: impl Fn(TableId) -> bool) -> bool {
        match self {
            Invalidated::Tables(tables) => tables.iter().copied().any(test),
            Invalidated::All => true,
        }
    }
}

/// Whether this transaction may have changed the definition of some table.
pub fn has_altered_a_table() -> bool {
    ALTERER.get() == Some(Backend::current())
}

pub fn listen_for_invalidations() {
    // SAFETY: the library is being loaded, and is never unloaded.
    unsafe { pg_sys::CacheRegisterRelcacheCallback(Some(on_invalidation), Datum::null()) }
}

#[pg_guard]
extern "C-unwind" fn on_invalidation(_argument: Datum, relation: Oid) {
    let table = TableId(relation.to_u32());
    triggers::forget((relation != Oid::INVALID).then_some(table));
    // SAFETY: it reads this process's own state.
    if unsafe { pg_sys::IsTransactionState() } && table.is_locked(Lock::Manage) {
        ALTERER.set(Some(Backend::current()));
    }
    // The variable is gone only while the process exits.
    let _ = PENDING.try_with(|pending| {
        let mut pending = pending.borrow_mut();
        match pending.get_or_insert(Invalidated::Tables(Vec::new())) {
            Invalidated::Tables(tables) if tables.contains(&table) => {}
            Invalidated::Tables(tables)
                if relation != Oid::INVALID && tables.len() < MAX_TABLES =>
            {
                tables.push(table);
            }
            other => *other = Invalidated::All,
        }
    });
}
