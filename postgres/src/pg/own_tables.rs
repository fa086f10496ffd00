//! Using the extension's tables directly, as PostgreSQL does its own catalogues: with no privileges,
//! search path, triggers or isolation level to get in the way.
//!
//! Any role can wait for a table's lock or hold it for good, because `CREATE RULE` and others take it
//! before they check privileges. So whoever cannot have that lock takes the TOAST table's instead. Every
//! command that replaces or drops a table's storage must lock that too, and does so only after it has
//! checked privileges. `VACUUM` would shorten the file without that lock, so it is never allowed to.
//!
//! Some commands copy the rows before they lock the TOAST table. So a writer passes only those roles
//! that cannot run them.

use std::ffi::CStr;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Datum, NodeTag, Oid};
use pgrx::{is_a, pg_guard};

use super::{LockMode, Snapshot, Table, TableId, elements, is_in_extension};
use crate::error::refuse;

/// A table of the extension. It is a heap with a TOAST table, and no index.
pub(super) struct OwnTable(&'static CStr);

pub(super) const INDEXES: OwnTable = OwnTable(c"indexes");
pub(super) const KEYS: OwnTable = OwnTable(c"keys");

impl OwnTable {
    pub fn find(&self) -> Option<TableId> {
        // SAFETY: these only read the catalogues.
        let table = unsafe {
            let schema = pg_sys::get_namespace_oid(c"snapdex".as_ptr(), true);
            pg_sys::get_relname_relid(self.0.as_ptr(), schema)
        };
        (table != Oid::INVALID && is_in_extension(pg_sys::RelationRelationId, table))
            .then(|| TableId(table.to_u32()))
    }

    /// Whether `table` is this one. It is cheap enough to ask for every statement.
    pub fn is(&self, table: &Table) -> bool {
        table.name().as_bytes() == self.0.to_bytes()
            && is_in_extension(pg_sys::RelationRelationId, table.id().oid())
    }

    /// Calls `work` with the table, if it exists. As with a system catalogue, a reader does not keep
    /// its lock. Otherwise every open transaction that ran DDL would block `VACUUM FULL`.
    pub fn read<T>(&self, work: impl FnOnce(Table) -> Option<T>) -> Option<T> {
        let id = self.find()?;
        let locked = try_lock_storage(id).unwrap_or_else(|| {
            // SAFETY: any OID can be locked.
            unsafe { pg_sys::LockRelationOid(id.oid(), LockMode::Read as _) };
            id
        });
        let outcome = Table::open(id, LockMode::Held).filter(Table::is_heap).and_then(work);
        // SAFETY: we took that lock just now.
        unsafe { pg_sys::UnlockRelationOid(locked.oid(), LockMode::Read as _) };
        outcome
    }

    /// The same for `work` that writes it. That lock lasts until the transaction ends.
    pub fn write<T>(&self, work: impl FnOnce(Table) -> Option<T>) -> Option<T> {
        let id = self.find()?;
        let has_passed = !id.try_lock(LockMode::Write) && try_pass_strangers(id);
        if !has_passed {
            Table::open(id, LockMode::Write)?;
        }
        let outcome = self.read(work);
        // The strangers may have left just before we wrote.
        if has_passed && may_be_altered(id) {
            refuse!(WRONG_STATE, "{} is being altered; try again", id.qualified_name());
        }
        outcome
    }

    /// Whether this transaction may have written it.
    pub fn is_written(&self) -> bool {
        let mut locked = self.find().into_iter().flat_map(|id| [Some(id), id.toast()]).flatten();
        locked.any(|it| it.is_locked(LockMode::Write))
    }

    /// Makes sure that this transaction can read it without waiting, or returns false.
    pub fn try_lock(&self) -> bool {
        // A transaction that creates the extension is visible before it has invalidated our caches.
        // The table would seem to be missing, and the indexes that it has built would be dropped.
        let find_afresh = || {
            // SAFETY: any function may. The entries are read again when they are next needed.
            unsafe { pg_sys::ResetCatalogCaches() };
            self.find()
        };
        self.find().or_else(find_afresh).is_none_or(try_lock_with_toast)
    }
}

/// Adds a row to one of these tables.
///
/// # Safety
/// The datums have the types of its columns.
pub(super) unsafe fn insert<const N: usize>(table: &Table, datums: [Option<Datum>; N]) {
    // Storing a long value takes a snapshot, and a transaction that is committing has none.
    let _snapshot = Snapshot::latest();
    let mut datums = datums.map(|datum| datum.expect("none is null"));
    let mut nulls = [false; N];
    // SAFETY: the caller guarantees this.
    unsafe {
        let descriptor = table.relation().rd_att;
        let tuple = pg_sys::heap_form_tuple(descriptor, datums.as_mut_ptr(), nulls.as_mut_ptr());
        pg_sys::simple_heap_insert(table.0, tuple);
    }
}

/// Locks a table's TOAST table for writing, unless that means waiting or passing one who may alter it.
fn try_pass_strangers(id: TableId) -> bool {
    let lock = |toast: TableId| {
        toast.try_lock(LockMode::Write)
            && toast.try_lock(LockMode::Read)
            && id.toast() == Some(toast)
    };
    !may_be_altered(id) && id.toast().is_some_and(lock)
}

/// Whether the owner of a table or of its database holds or awaits a lock that keeps out writers.
fn may_be_altered(id: TableId) -> bool {
    let Some(owner) = id.owner() else { return true };
    let owners = [owner.0, pg_sys::ROLE_PG_DATABASE_OWNER].map(Oid::from);
    // SAFETY: the list is in the transaction's memory, and has `nelements` entries. A process's entry
    // is never freed, and its role is read in one piece.
    unsafe {
        let is_in_the_way = |lock: &&pg_sys::LockInstanceData| {
            lock.locktag.locktag_type == pg_sys::LockTagType::LOCKTAG_RELATION as u8
                && lock.locktag.locktag_field1 == pg_sys::MyDatabaseId.to_u32()
                && lock.locktag.locktag_field2 == id.0
                && (lock.holdMask | 1 << lock.waitLockMode) >= 1 << LockMode::Share as u32
        };
        // A prepared transaction has no process, and autovacuum no role.
        let is_owners = |lock: &pg_sys::LockInstanceData| {
            let process = pg_sys::BackendPidGetProc(lock.pid);
            let role = (!process.is_null()).then(|| (&raw const (*process).roleId).read_volatile());
            role.filter(|&it| it != Oid::INVALID)
                .is_none_or(|role| owners.iter().any(|&it| pg_sys::is_member_of_role(role, it)))
        };
        let all = &*pg_sys::GetLockStatusData();
        let locks = std::slice::from_raw_parts(all.locks, all.nelements as usize);
        locks.iter().filter(is_in_the_way).any(is_owners)
    }
}

/// The command itself, unless it is a `VACUUM (TRUNCATE)` that includes one of these tables. That would
/// override its `vacuum_truncate = off`, so the result is then a copy without the option.
#[pg_guard]
pub(super) unsafe extern "C-unwind" fn without_forced_truncation(
    planned: *mut pg_sys::PlannedStmt,
) -> *mut pg_sys::PlannedStmt {
    // SAFETY: the node's type is checked before it is used, and the grammar gives its lists these
    // elements. The copy is in the portal's memory, as PostgreSQL's own would be.
    unsafe {
        if !is_a((*planned).utilityStmt, NodeTag::T_VacuumStmt) {
            return planned;
        }
        let forces = |&option: &*mut pg_sys::DefElem| {
            CStr::from_ptr((*option).defname) == c"truncate" && pg_sys::defGetBoolean(option)
        };
        let find = |it: &*mut pg_sys::VacuumRelation| {
            let flags = pg_sys::RVROption::RVR_MISSING_OK;
            let name = (**it).relation;
            pg_sys::RangeVarGetRelidExtended(name, LockMode::Held as _, flags, None, null_mut())
        };
        let vacuum = &*(*planned).utilityStmt.cast::<pg_sys::VacuumStmt>();
        let tables = elements(vacuum.rels);
        let is_included =
            |id: TableId| tables.is_empty() || tables.iter().map(find).any(|it| it == id.oid());
        if !(vacuum.is_vacuumcmd
            && elements(vacuum.options).iter().any(forces)
            && [INDEXES, KEYS].iter().filter_map(OwnTable::find).any(is_included))
        {
            return planned;
        }
        pgrx::notice!(
            "this VACUUM follows each table's vacuum_truncate, because it includes \
             snapdex.indexes or snapdex.keys, which must not be shortened"
        );
        let copy = pg_sys::copyObjectImpl(planned.cast()).cast::<pg_sys::PlannedStmt>();
        let vacuum = &mut *(*copy).utilityStmt.cast::<pg_sys::VacuumStmt>();
        for option in elements(vacuum.options).into_iter().filter(forces) {
            vacuum.options = pg_sys::list_delete_ptr(vacuum.options, option.cast());
        }
        copy
    }
}

/// Locks a table for reading, with the TOAST table that has its long values and that one's indexes.
/// `REINDEX` locks only the last. It gives up and returns false instead of waiting.
fn try_lock_with_toast(id: TableId) -> bool {
    let open = |id: TableId| {
        id.try_lock(LockMode::Read).then(|| Table::open(id, LockMode::Held)).flatten()
    };
    let has_indexes = |it: Table| it.indexes().iter().all(|index| index.try_lock(LockMode::Read));
    try_lock_storage(id).is_some() && id.toast().is_none_or(|it| open(it).is_some_and(has_indexes))
}

/// Locks a table or its TOAST table for reading, and returns which. It gives up instead of waiting.
fn try_lock_storage(id: TableId) -> Option<TableId> {
    if id.try_lock(LockMode::Read) {
        return Some(id);
    }
    let toast = id.toast()?;
    // A superuser may have changed the table's option, and `VACUUM` does not lock the TOAST table.
    // But a catalogue reader must not wait once it has been told that it can read.
    let may_pass = toast.is_locked(LockMode::Read) || !id.is_being_shortened();
    if !(may_pass && toast.try_lock(LockMode::Read)) {
        return None;
    }
    if id.toast() != Some(toast) {
        // SAFETY: we took that lock just now.
        unsafe { pg_sys::UnlockRelationOid(toast.oid(), LockMode::Read as _) };
        return None;
    }
    Some(toast)
}
