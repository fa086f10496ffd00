//! Tables: finding, locking, describing and reading them.

use std::ffi::{CStr, c_char};
use std::ops::Range;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Oid};
use serde::{Deserialize, Serialize};
use snapdex_relay::table::Attribute;
use snapdex_schema::Column;

use super::managed_tables::{is_hypertable, is_managed_by_extension};
use super::sql_type::{SqlType, StoredType};
use super::transaction::RoleId;
use super::tuple::{Tid, Tuple};
use super::{
    CommandId, Lock, Snapshot, TableStorage, c_string, elements, string, triggers, version,
};

unsafe extern "C-unwind" {
    fn has_superclass(table: Oid) -> bool;
    fn find_inheritance_children(table: Oid, lock: pg_sys::LOCKMODE) -> *mut pg_sys::List;
}

/// A table's OID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableId(pub u32);

/// PostgreSQL's lock modes, as far as we take them or ask about them.
#[derive(Clone, Copy)]
#[repr(u32)]
pub enum LockMode {
    /// The caller already holds a lock.
    Held = pg_sys::NoLock,
    Read = pg_sys::AccessShareLock,
    Write = pg_sys::RowExclusiveLock,
    /// Keeps out other builds and every `ALTER`, but not writers.
    ShareUpdateExclusive = pg_sys::ShareUpdateExclusiveLock,
    /// Conflicts with `Write`, and not with itself.
    Share = pg_sys::ShareLock,
    /// Keeps out writers too.
    ShareRowExclusive = pg_sys::ShareRowExclusiveLock,
    Exclusive = pg_sys::AccessExclusiveLock,
}

/// An open table. Its lock lasts until the transaction ends.
pub struct Table(pub(super) pg_sys::Relation);

/// A sequential scan of the rows that a snapshot sees, in TID order.
pub struct HeapScan<'a> {
    table: &'a Table,
    scan: pg_sys::TableScanDesc,
}

impl TableId {
    /// The table that SQL would mean by a qualified or quoted name. Any other text is a table's own
    /// name on the search path, and so is one whose dots follow no schema's name.
    pub fn find(name: &str) -> Option<TableId> {
        let text = c_string(name);
        // SAFETY: the name outlives the calls, and the parsed one is PostgreSQL's own.
        unsafe {
            if is_qualified_or_quoted(name) {
                TableId::of_name_list(version::parse_name(&text))
            } else {
                TableId::if_valid(pg_sys::RelnameGetRelid(text.as_ptr()))
            }
        }
    }

    /// # Safety
    /// `parts` is a list of the strings in a qualified name.
    pub(super) unsafe fn of_name_list(parts: *mut pg_sys::List) -> Option<TableId> {
        // SAFETY: the caller guarantees this.
        unsafe { TableId::of_name(pg_sys::makeRangeVarFromNameList(parts)) }
    }

    /// # Safety
    /// `name` is not null.
    pub(super) unsafe fn of_name(name: *mut pg_sys::RangeVar) -> Option<TableId> {
        let flags = pg_sys::RVROption::RVR_MISSING_OK;
        // SAFETY: the caller guarantees this.
        TableId::if_valid(unsafe {
            pg_sys::RangeVarGetRelidExtended(name, LockMode::Held as _, flags, None, null_mut())
        })
    }

    /// # Safety
    /// `list` is null, or a list of OIDs.
    pub(super) unsafe fn all_in(list: *mut pg_sys::List) -> Vec<TableId> {
        // SAFETY: the caller guarantees this; a list has `length` cells.
        unsafe {
            let Some(list) = list.as_ref() else { return Vec::new() };
            let cells = std::slice::from_raw_parts(list.elements, list.length as usize);
            cells.iter().map(|cell| TableId(cell.oid_value.to_u32())).collect()
        }
    }

    fn if_valid(oid: Oid) -> Option<TableId> {
        (oid != Oid::INVALID).then(|| TableId(oid.to_u32()))
    }

    pub(super) fn oid(self) -> Oid {
        Oid::from(self.0)
    }

    /// Its name, unless it has been dropped.
    pub fn name(self) -> Option<String> {
        // SAFETY: it returns null or a string.
        unsafe { string(pg_sys::get_rel_name(self.oid())) }
    }

    /// Its schema's name, unless it has been dropped.
    pub fn schema_name(self) -> Option<String> {
        // SAFETY: it returns null or a string.
        unsafe { string(pg_sys::get_namespace_name(pg_sys::get_rel_namespace(self.oid()))) }
    }

    /// Its name with its schema, as SQL would write it. The caller must have locked it.
    pub fn qualified_name(self) -> String {
        // SAFETY: the table exists, so each of these returns a string.
        let name = unsafe {
            let schema = pg_sys::get_namespace_name(pg_sys::get_rel_namespace(self.oid()));
            string(pg_sys::quote_qualified_identifier(schema, pg_sys::get_rel_name(self.oid())))
        };
        name.unwrap_or_default()
    }

    pub fn is_owned(self) -> bool {
        version::owns_table(self.oid())
    }

    pub fn may_select(self) -> bool {
        self.allows(pg_sys::ACL_SELECT)
    }

    /// Whether the current role has this privilege on it.
    pub(super) fn allows(self, privilege: u32) -> bool {
        // SAFETY: it raises an error if there is no such table.
        unsafe {
            pg_sys::pg_class_aclcheck(self.oid(), pg_sys::GetUserId(), privilege as _)
                == pg_sys::AclResult::ACLCHECK_OK
        }
    }

    /// Whether this transaction holds `lock` on it, or a stronger one.
    pub fn is_locked(self, lock: LockMode) -> bool {
        (lock as u32..=LockMode::Exclusive as u32).any(|mode| self.holds(mode))
    }

    /// Whether this transaction holds a lock under which it can have written rows.
    pub(super) fn is_locked_for_writing(self) -> bool {
        self.holds(LockMode::Write as u32) || self.holds(LockMode::Exclusive as u32)
    }

    /// Makes the locks that keep others from changing it last as long as the current subtransaction.
    /// Those of a cursor would go if a later fetch failed, although the work of this one stays.
    pub fn keep_locks(self) {
        let modes =
            [LockMode::ShareUpdateExclusive, LockMode::ShareRowExclusive, LockMode::Exclusive];
        // Taking a lock that is held only adds an owner.
        modes
            .map(|it| Lock::on_table(self, it))
            .iter()
            .filter(|it| it.is_held())
            .for_each(Lock::acquire);
    }

    fn holds(self, mode: u32) -> bool {
        version::holds_lock(&self.tag(), mode as _)
    }

    /// Locks it until the transaction ends, unless that would mean waiting, or PostgreSQL's lock
    /// table is full.
    pub fn try_lock(self, lock: LockMode) -> bool {
        let is_for_session = false;
        let is_locked = version::try_lock(&self.tag(), lock as _, is_for_session);
        // SAFETY: any function may. As after any new lock, the caches must be brought up to date.
        unsafe { pg_sys::AcceptInvalidationMessages() };
        is_locked
    }

    /// Waits for the writers of the table and its partitions while readers go on, and then locks them
    /// exclusively as far as that takes no wait. It keeps no weaker lock, since waiting to upgrade one
    /// would deadlock with a reader that goes on to write.
    pub fn try_lock_after_writers(self) {
        let tables = self.with_partitions();
        for table in &tables {
            // SAFETY: any OID can be locked.
            unsafe { pg_sys::LockRelationOid(table.oid(), LockMode::ShareRowExclusive as _) };
        }
        if let Some(busy) = tables.iter().position(|table| !table.try_lock(LockMode::Exclusive)) {
            for table in &tables[..busy] {
                // SAFETY: we took that lock just now.
                unsafe { pg_sys::UnlockRelationOid(table.oid(), LockMode::Exclusive as _) };
            }
        }
        for table in &tables {
            // SAFETY: we took that lock just now.
            unsafe { pg_sys::UnlockRelationOid(table.oid(), LockMode::ShareRowExclusive as _) };
        }
    }

    /// Whether a plain `VACUUM` has locked it exclusively, which that does only to shorten its file.
    pub(super) fn is_being_shortened(self) -> bool {
        // SAFETY: the list is allocated for us, and has `count` entries. The array has
        // `allProcCount`, and each field is read in one piece.
        unsafe {
            let mut count = 0;
            let holders = pg_sys::GetLockConflicts(&self.tag(), LockMode::Read as _, &mut count);
            let holders = std::slice::from_raw_parts(holders, count as usize);
            let all = pg_sys::ProcGlobal;
            (0..(*all).allProcCount as usize).any(|at| {
                let process = (*all).allProcs.add(at);
                let flags = (&raw const (*process).statusFlags).read_volatile();
                u32::from(flags) & pg_sys::PROC_IN_VACUUM != 0
                    && holders.iter().any(|holder| version::belongs_to(holder, process))
            })
        }
    }

    /// The table that has its long values.
    pub(super) fn toast(self) -> Option<TableId> {
        let toast = self.class()?.reltoastrelid;
        (toast != Oid::INVALID).then(|| TableId(toast.to_u32()))
    }

    /// Its owner, unless it has been dropped.
    pub fn owner(self) -> Option<RoleId> {
        Some(RoleId(self.class()?.relowner.to_u32()))
    }

    /// Its row in `pg_class`, which needs no lock on it.
    pub(super) fn class(self) -> Option<pg_sys::FormData_pg_class> {
        // SAFETY: the cache returns null or such a row, which is copied before it is released.
        unsafe {
            let cache = pg_sys::SysCacheIdentifier::RELOID as _;
            let row = pg_sys::SearchSysCache1(cache, self.oid().into()).as_mut()?;
            let class = pg_sys::GETSTRUCT(row).cast::<pg_sys::FormData_pg_class>().read();
            pg_sys::ReleaseSysCache(row);
            Some(class)
        }
    }

    /// Waits until every other transaction that has written it so far has ended.
    pub fn wait_for_writers(self) {
        // SAFETY: it waits in the lock manager, which sees deadlocks and cancellations.
        unsafe { pg_sys::WaitForLockers(self.tag(), pg_sys::ShareLock as _, false) }
    }

    /// Waits for the transactions that have any lock on it now.
    pub(super) fn wait_for_users(self) {
        // SAFETY: it waits in the lock manager, which sees deadlocks and cancellations.
        unsafe { pg_sys::WaitForLockers(self.tag(), LockMode::Exclusive as _, false) }
    }

    pub(super) fn tag(self) -> pg_sys::LOCKTAG {
        pg_sys::LOCKTAG {
            // SAFETY: it is set when the session begins.
            locktag_field1: unsafe { pg_sys::MyDatabaseId }.to_u32(),
            locktag_field2: self.0,
            locktag_type: pg_sys::LockTagType::LOCKTAG_RELATION as u8,
            locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as u8,
            ..Default::default()
        }
    }
}

/// Whether SQL reads the text as a quoted name, or as a name in a schema that exists. A table that
/// is called `shop.items` must then not stand in for the one in `shop`, even if that one is missing.
fn is_qualified_or_quoted(name: &str) -> bool {
    let mut parts = null_mut();
    // SAFETY: only a copy of the name is split, into a list of strings.
    unsafe {
        let is_schema = |schema| {
            pg_sys::get_namespace_oid(schema, true) != Oid::INVALID
                || CStr::from_ptr(schema) == c"pg_temp"
        };
        name.contains(['.', '"'])
            && pg_sys::SplitIdentifierString(
                pg_sys::pstrdup(c_string(name).as_ptr()),
                b'.' as _,
                &mut parts,
            )
            && match elements::<c_char>(parts)[..] {
                [_] => name.trim_start().starts_with('"'),
                [schema, _] | [_, schema, _] => is_schema(schema),
                _ => false,
            }
    }
}

impl Table {
    /// Opens it, unless it has been dropped.
    pub fn open(id: TableId, lock: LockMode) -> Option<Table> {
        // SAFETY: it returns null or an open relation.
        let relation = unsafe { pg_sys::try_relation_open(id.oid(), lock as _) };
        (!relation.is_null()).then(|| Table(relation))
    }

    /// Calls `look` with the table, and releases the lock afterwards.
    pub fn peek<T>(id: TableId, look: impl FnOnce(&Table) -> T) -> Option<T> {
        let pg_snapshot = look(&Table::open(id, LockMode::Read)?);
        // SAFETY: we took that lock just now.
        unsafe { pg_sys::UnlockRelationOid(id.oid(), LockMode::Read as _) };
        Some(pg_snapshot)
    }

    pub fn id(&self) -> TableId {
        TableId(self.relation().rd_id.to_u32())
    }

    pub fn name(&self) -> String {
        // SAFETY: a name ends with a NUL.
        unsafe { string(self.class().relname.data.as_ptr()) }.unwrap_or_default()
    }

    /// The reason why the table cannot be indexed, if there is one.
    pub fn unsupported_reason(&self) -> Option<&'static str> {
        let class = self.class();
        let oid = self.id().oid();
        // SAFETY: these only read the catalogues.
        let inherits = || unsafe {
            pg_sys::ffi::pg_guard_ffi_boundary(|| {
                has_superclass(oid)
                    || !find_inheritance_children(oid, LockMode::Held as _).is_null()
            })
        };
        if class.relispartition {
            return Some("is a partition, and only the whole partitioned table can have an index");
        }
        self.unsupported_storage_reason().or_else(|| {
            (!self.id().is_partitioned() && inherits()).then_some("inherits or is inherited from")
        })
    }

    /// Those of the reasons that hold for a partition too.
    pub fn unsupported_storage_reason(&self) -> Option<&'static str> {
        let class = self.class();
        let is_partitioned = self.id().is_partitioned();
        if class.relkind as u8 == pg_sys::RELKIND_FOREIGN_TABLE {
            Some("is a foreign table")
        } else if (class.relkind as u8 != pg_sys::RELKIND_RELATION && !is_partitioned)
            || self.id().0 < pg_sys::FirstNormalObjectId
        {
            Some("is not an ordinary table")
        } else if !self.is_heap() && !is_partitioned {
            Some("has another access method than heap")
        } else if class.relpersistence as u8 != pg_sys::RELPERSISTENCE_PERMANENT {
            Some("is unlogged or temporary")
        } else if self.is_taken_over() {
            Some("keeps its rows in other tables, as a hypertable or a table of Citus does")
        } else if self.key_column_indexes().is_empty() {
            Some("has no primary key that is not DEFERRABLE")
        } else if triggers::has_earlier_condition(self) {
            Some("has an AFTER trigger with a WHEN condition, whose name sorts before Snapdex's")
        } else {
            None
        }
    }

    /// How many rows the last `ANALYZE` or `VACUUM` found, if it found any.
    pub fn estimated_rows(&self) -> Option<f64> {
        // SAFETY: an open table has its row of `pg_class`.
        Some(unsafe { (*self.relation().rd_rel).reltuples }.into()).filter(|&rows| rows > 0.0)
    }

    pub fn is_partition(&self) -> bool {
        self.class().relispartition
    }

    pub fn storage(&self) -> TableStorage {
        TableStorage::of(&self.class())
    }

    /// Whether another extension has taken over its rows, as Citus and TimescaleDB do.
    pub fn is_taken_over(&self) -> bool {
        is_managed_by_extension(self.id(), &Snapshot::latest()) || is_hypertable(self.id())
    }

    pub fn attributes(&self) -> Vec<Attribute> {
        let describe = |(column_index, it): (u16, &pg_sys::FormData_pg_attribute)| {
            // SAFETY: a name ends with a NUL.
            let name = unsafe { string(it.attname.data.as_ptr()) }?;
            let SqlType { element, is_array } = SqlType::of(it);
            Some(Attribute {
                column_index,
                column: Column { is_array, ..Column::new(name, element) },
                is_virtual: version::is_virtual(it),
            })
        };
        // Looking a type up can rebuild the table's descriptor, so we work on a copy.
        let forms = self.forms().to_vec();
        (0..).zip(&forms).filter(|(_, it)| !it.attisdropped).filter_map(describe).collect()
    }

    /// The indexes of the primary key's columns, in its order. There are none if it is deferrable.
    pub fn key_column_indexes(&self) -> Vec<u16> {
        // SAFETY: the table is open. The entry is a row of `pg_index`, whose `indkey` has at least
        // `indnkeyatts` numbers, and it is read before it is released.
        unsafe {
            let id = version::primary_key_index(self.0);
            let entry =
                pg_sys::SearchSysCache1(pg_sys::SysCacheIdentifier::INDEXRELID as _, id.into());
            if entry.is_null() {
                return Vec::new();
            }
            let index = pg_sys::GETSTRUCT(entry).cast::<pg_sys::FormData_pg_index>();
            let numbers = (&raw const (*index).indkey.values).cast::<i16>();
            let count = if (*index).indimmediate { (*index).indnkeyatts as usize } else { 0 };
            let indexes = (0..count).map(|at| (*numbers.add(at) - 1) as u16).collect();
            pg_sys::ReleaseSysCache(entry);
            indexes
        }
    }

    /// Whether a running statement or an open cursor has it open too.
    pub fn is_in_use(&self) -> bool {
        self.relation().rd_refcnt > 1
    }

    pub fn pages(&self) -> u32 {
        assert!(self.is_heap());
        // SAFETY: a heap has storage.
        unsafe { pg_sys::RelationGetNumberOfBlocksInFork(self.0, pg_sys::ForkNumber::MAIN_FORKNUM) }
    }

    /// A version that an open snapshot of this transaction sees.
    pub fn version(&self, tid: Tid) -> Tuple<'_> {
        Tuple::fetch(self, tid)
    }

    /// A version that this transaction has just made, and the command that did.
    pub fn made(&self, tid: Tid) -> (Tuple<'_>, CommandId) {
        let tuple = Tuple::fetch(self, tid);
        // SAFETY: its page is pinned. Only the transaction that wrote a command id can decode it.
        let cid = unsafe {
            // `COPY FREEZE` leaves only the raw `xmin` to say who made it.
            let inserter = version::raw_xmin(tuple.header());
            assert!(pg_sys::TransactionIdIsCurrentTransactionId(inserter), "another made this row");
            CommandId(pg_sys::HeapTupleHeaderGetCmin(tuple.header()))
        };
        // Even the snapshot of the `COPY FREEZE` itself sees its rows.
        let cid = if tuple.is_frozen() { CommandId(0) } else { cid };
        (tuple, cid)
    }

    /// A version that this transaction has just ended, and the command that did.
    pub fn ended(&self, tid: Tid) -> (Tuple<'_>, CommandId) {
        let tuple = Tuple::fetch(self, tid);
        // SAFETY: as above. `xmax` is a multixact if others have a key-share lock on the row.
        let cid = unsafe {
            let header = tuple.header();
            let flags = u32::from((*header).t_infomask);
            let is_ended = flags & (pg_sys::HEAP_XMAX_INVALID | pg_sys::HEAP_XMAX_LOCK_ONLY) == 0;
            let deleter = || match flags & pg_sys::HEAP_XMAX_IS_MULTI {
                0 => (*header).t_choice.t_heap.t_xmax,
                _ => pg_sys::HeapTupleGetUpdateXid(header),
            };
            let is_ours = is_ended && pg_sys::TransactionIdIsCurrentTransactionId(deleter());
            assert!(is_ours, "this transaction has not ended this row");
            CommandId(pg_sys::HeapTupleHeaderGetCmax(header))
        };
        (tuple, cid)
    }

    pub fn scan<'a>(&'a self, snapshot: &'a Snapshot) -> HeapScan<'a> {
        use pg_sys::ScanOptions::{SO_ALLOW_PAGEMODE, SO_ALLOW_STRAT, SO_TYPE_SEQSCAN};
        assert!(self.is_heap());
        let flags = SO_TYPE_SEQSCAN | SO_ALLOW_STRAT | SO_ALLOW_PAGEMODE;
        // SAFETY: the scan borrows both the heap and the snapshot.
        let scan =
            unsafe { pg_sys::heap_beginscan(self.0, snapshot.0, 0, null_mut(), null_mut(), flags) };
        HeapScan { table: self, scan }
    }

    /// Its SQL indexes.
    pub(super) fn indexes(&self) -> Vec<TableId> {
        // SAFETY: the table is open, and the list has OIDs.
        unsafe { TableId::all_in(pg_sys::RelationGetIndexList(self.0)) }
    }

    pub(super) fn is_heap(&self) -> bool {
        let class = self.class();
        class.relkind as u8 == pg_sys::RELKIND_RELATION && class.relam == pg_sys::HEAP_TABLE_AM_OID
    }

    /// Whether this transaction has created, truncated or rewritten it.
    pub(super) fn has_new_storage(&self) -> bool {
        let relation = self.relation();
        relation.rd_createSubid != 0 || version::has_new_file(relation)
    }

    pub(super) fn relation(&self) -> &pg_sys::RelationData {
        // SAFETY: it is open. Callers hold the reference across no call that could rebuild it.
        unsafe { &*self.0 }
    }

    pub(super) fn forms(&self) -> &[pg_sys::FormData_pg_attribute] {
        // SAFETY: it has `natts` attributes. Callers hold the reference across no call that could
        // rebuild it, which `ALTER COLUMN SET STATISTICS` causes even while the table is written.
        unsafe { version::attributes(self.relation().rd_att) }
    }

    pub(super) fn class(&self) -> pg_sys::FormData_pg_class {
        // SAFETY: an open relation has one.
        unsafe { *self.relation().rd_rel }
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            // SAFETY: we opened it.
            unsafe { pg_sys::relation_close(self.0, LockMode::Held as _) }
        }
    }
}

impl HeapScan<'_> {
    /// Begins again, and reads only these pages. It keeps its ring of buffers, so it does not fill
    /// the cache as many short scans would.
    pub fn restart_at(&mut self, pages: Range<u32>) {
        // SAFETY: it is a heap's scan, and is not synchronised with others.
        unsafe {
            pg_sys::heap_rescan(self.scan, null_mut(), false, false, false, false);
            let all = (*self.scan.cast::<pg_sys::HeapScanDescData>()).rs_nblocks;
            assert!(!pages.is_empty() && pages.end <= all, "the scan would wrap around");
            pg_sys::heap_setscanlimits(self.scan, pages.start, pages.end - pages.start);
        }
    }

    pub fn next(&mut self) -> Option<Tuple<'_>> {
        pgrx::check_for_interrupts!();
        // SAFETY: the scan keeps the tuple's page pinned until it is next used.
        unsafe {
            let tuple =
                pg_sys::heap_getnext(self.scan, pg_sys::ScanDirection::ForwardScanDirection);
            tuple.as_ref().map(|tuple| Tuple::of(self.table, *tuple, None))
        }
    }
}

impl Drop for HeapScan<'_> {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            // SAFETY: we began it.
            unsafe { pg_sys::heap_endscan(self.scan) }
        }
    }
}
