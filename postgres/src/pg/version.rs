//! What differs between PostgreSQL 15, 16, 17 and 18. No other module asks which one it is built for.
//!
//! Each function has the contract of the PostgreSQL function or field that it stands for. A change
//! of signature fails to compile, but a change of meaning does not: `journal/postgres-versions.md`
//! lists what to read again for each new version.

use std::ffi::{CStr, c_char, c_int};
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Oid, PGPROC};

/// The number of the column `pg_constraint.conrelid`.
pub const CONRELID_COLUMN: u32 = if cfg!(feature = "pg18") { 9 } else { 8 };

/// Whether the setting `transaction_timeout` exists. It ends background workers too.
pub const HAS_TRANSACTION_TIMEOUT: bool = pg_sys::PG_MAJORVERSION_NUM >= 17;

/// Whether the postmaster may choose how long to sleep before it learns of a worker's exit.
pub const POSTMASTER_OVERSLEEPS: bool = pg_sys::PG_MAJORVERSION_NUM < 16;

/// Whether a generated column is stored. Until 18, all are.
pub fn is_stored(_generation: &pg_sys::Constraint) -> bool {
    cfg_select! {
        feature = "pg18" => _generation.generated_kind as u8 == pg_sys::ATTRIBUTE_GENERATED_STORED,
        _ => true,
    }
}

/// In 15, a view's stored query begins its range table with unused entries, and so is printed with
/// qualified columns. This makes another query print in the same way.
pub fn add_placeholders_of_view(query: &mut pg_sys::Query, stored: &pg_sys::Query) {
    if cfg!(feature = "pg15") {
        // SAFETY: both are range tables, and the stored one is not empty.
        query.rtable = unsafe { pg_sys::lappend(query.rtable, super::elements(stored.rtable)[0]) };
    }
}

/// Defines an `ExecutorCheckPerms_hook` that gives the range table to `$inspect`, and then calls the
/// hook `$next`.
macro_rules! permissions_hook {
    ($name:ident, $inspect:ident, $next:expr) => {
        /// It has no `pg_guard`, since it has no values to drop.
        unsafe extern "C-unwind" fn $name(
            tables: *mut pg_sys::List,
            #[cfg(not(feature = "pg15"))] permissions: *mut pg_sys::List,
            must_raise: bool,
        ) -> bool {
            // SAFETY: both get our own arguments.
            unsafe {
                $inspect(tables);
                let Some(next) = $next else { return true };
                cfg_select! {
                    feature = "pg15" => next(tables, must_raise),
                    _ => next(tables, permissions, must_raise),
                }
            }
        }
    };
}
pub(super) use permissions_hook;

/// Defines an `ExecutorRun_hook` that calls the hook `$next`, and then gives `$inspect` the query and
/// the number of rows that were asked for.
macro_rules! run_hook {
    ($name:ident, $inspect:ident, $next:expr) => {
        /// It has no `pg_guard`, since it has no values to drop.
        unsafe extern "C-unwind" fn $name(
            query: *mut pg_sys::QueryDesc,
            direction: pg_sys::ScanDirection::Type,
            rows: u64,
            #[cfg(not(feature = "pg18"))] is_only_run: bool,
        ) {
            unsafe extern "C-unwind" {
                fn standard_ExecutorRun(
                    query: *mut pg_sys::QueryDesc,
                    direction: pg_sys::ScanDirection::Type,
                    rows: u64,
                    #[cfg(not(feature = "pg18"))] is_only_run: bool,
                );
            }
            let next = $next.unwrap_or(standard_ExecutorRun);
            // SAFETY: both get our own arguments.
            unsafe {
                cfg_select! {
                    feature = "pg18" => next(query, direction, rows),
                    _ => next(query, direction, rows, is_only_run),
                }
                $inspect(query, rows);
            }
        }
    };
}
pub(super) use run_hook;

/// This process's place in PostgreSQL's array of processes.
pub fn own_process_number() -> usize {
    // SAFETY: it is set when the process starts.
    unsafe {
        cfg_select! {
            any(feature = "pg15", feature = "pg16") => (*pg_sys::MyProc).pgprocno as usize,
            _ => pg_sys::MyProcNumber as usize,
        }
    }
}

/// The local id of a process's transaction, read in one piece.
pub unsafe fn local_transaction(process: *const PGPROC) -> u32 {
    // SAFETY: the caller gives an entry of the array of processes.
    unsafe {
        cfg_select! {
            any(feature = "pg15", feature = "pg16") => (&raw const (*process).lxid).read_volatile(),
            _ => (&raw const (*process).vxid.lxid).read_volatile(),
        }
    }
}

/// Whether a virtual transaction is one of this process's.
pub unsafe fn belongs_to(id: &pg_sys::VirtualTransactionId, process: *const PGPROC) -> bool {
    // SAFETY: the caller gives an entry of the array of processes.
    unsafe {
        cfg_select! {
            any(feature = "pg15", feature = "pg16") => {
                id.backendId == (&raw const (*process).backendId).read_volatile()
            }
            _ => id.procNumber == (&raw const (*process).vxid.procNumber).read_volatile(),
        }
    }
}

/// An entry of this transaction's copy of `pg_stat_activity`, counted from 1.
pub unsafe fn backend_status<'a>(position: c_int) -> Option<&'a pg_sys::PgBackendStatus> {
    // SAFETY: it returns null or an entry that lasts as long as the transaction.
    let entry = unsafe {
        cfg_select! {
            feature = "pg15" => pg_sys::pgstat_fetch_stat_local_beentry(position).as_ref(),
            _ => pg_sys::pgstat_get_local_beentry_by_index(position).as_ref(),
        }
    };
    entry.map(|entry| &entry.backendStatus)
}

/// `pqsignal`.
pub unsafe fn set_signal_handler(signal: u32, handler: unsafe extern "C-unwind" fn(c_int)) {
    // SAFETY: the caller's handler is safe to run at any time.
    unsafe {
        #[cfg(feature = "pg18")]
        pg_sys::pqsignal_be(signal as _, Some(handler));
        #[cfg(not(feature = "pg18"))]
        pg_sys::pqsignal(signal as _, Some(handler));
    }
}

/// All of this process's settings, until another is defined or the memory context is reset.
pub unsafe fn settings<'a>() -> &'a [*mut pg_sys::config_generic] {
    // SAFETY: the list has that many.
    unsafe {
        #[cfg(feature = "pg15")]
        let (first, count) = (pg_sys::get_guc_variables(), pg_sys::GetNumConfigOptions());
        #[cfg(not(feature = "pg15"))]
        let (first, count) = {
            let mut count = 0;
            (pg_sys::get_guc_variables(&mut count), count)
        };
        std::slice::from_raw_parts(first, count as usize)
    }
}

/// Whether `old_snapshot_threshold` is set. It was removed in 17.
pub fn has_old_snapshot_threshold() -> bool {
    cfg_select! {
        any(feature = "pg15", feature = "pg16") => {
            // SAFETY: it is set at startup.
            unsafe { pg_sys::old_snapshot_threshold >= 0 }
        }
        _ => false,
    }
}

/// This process's pending statistics for a table, or null.
#[cfg(any(feature = "pg15", feature = "pg16"))]
pub fn table_statistics(table: Oid) -> *mut pg_sys::PgStat_TableStatus {
    // SAFETY: it only looks the entry up.
    unsafe { pg_sys::find_tabstat_entry(table) }
}

/// The same. From 17 on, `find_tabstat_entry` returns a copy without the list of subtransactions.
#[cfg(any(feature = "pg17", feature = "pg18"))]
pub fn table_statistics(table: Oid) -> *mut pg_sys::PgStat_TableStatus {
    const PGSTAT_KIND_RELATION: u32 = 2;
    const _: () = assert!(pg_sys::PG_VERSION_NUM >= 170002, "update PostgreSQL to 17.2 or later");
    /// The start of `PgStat_EntryRef`, which has had `generation` since 17.2.
    #[repr(C)]
    struct EntryRef {
        shared_entry: usize,
        shared_statistics: usize,
        generation: u32,
        pending: *mut pg_sys::PgStat_TableStatus,
    }
    #[cfg(feature = "pg17")]
    type ObjectId = u32;
    #[cfg(feature = "pg18")]
    type ObjectId = u64;
    unsafe extern "C-unwind" {
        fn pgstat_fetch_pending_entry(kind: u32, database: Oid, object: ObjectId) -> *mut EntryRef;
    }
    // SAFETY: it only looks the entry up, and returns null if there is none.
    unsafe {
        let entry = pg_sys::ffi::pg_guard_ffi_boundary(|| {
            let object = table.to_u32() as ObjectId;
            pgstat_fetch_pending_entry(PGSTAT_KIND_RELATION, pg_sys::MyDatabaseId, object)
        });
        entry.as_ref().map_or(null_mut(), |entry| entry.pending)
    }
}

/// The table that these statistics are for.
pub fn counted_table(statistics: &pg_sys::PgStat_TableStatus) -> Oid {
    cfg_select! {
        feature = "pg15" => statistics.t_id,
        _ => statistics.id,
    }
}

/// Whether this process holds the lock in exactly this mode.
pub fn holds_lock(tag: &pg_sys::LOCKTAG, mode: pg_sys::LOCKMODE) -> bool {
    // SAFETY: it only looks the tag up.
    unsafe {
        cfg_select! {
            any(feature = "pg15", feature = "pg16") => pg_sys::LockHeldByMe(tag, mode),
            _ => pg_sys::LockHeldByMe(tag, mode, false),
        }
    }
}

/// Takes a lock, unless that would mean waiting, or the lock table is full.
pub fn try_lock(tag: &pg_sys::LOCKTAG, mode: pg_sys::LOCKMODE, is_for_session: bool) -> bool {
    let does_not_wait = true;
    let raises_if_full = false;
    // SAFETY: any tag can be locked.
    let outcome = unsafe {
        pg_sys::LockAcquireExtended(
            tag,
            mode,
            is_for_session,
            does_not_wait,
            raises_if_full,
            null_mut(),
            #[cfg(feature = "pg18")]
            false,
        )
    };
    outcome != pg_sys::LockAcquireResult::LOCKACQUIRE_NOT_AVAIL
}

/// The two numbers of a virtual transaction id.
pub fn virtual_id(id: &pg_sys::VirtualTransactionId) -> (c_int, u32) {
    let process = cfg_select! {
        any(feature = "pg15", feature = "pg16") => id.backendId,
        _ => id.procNumber,
    };
    (process, id.localTransactionId)
}

/// Whether the planner goes by `NOT NULL` even without `constraint_exclusion`.
pub const PLANS_BY_NOT_NULL: bool = pg_sys::PG_MAJORVERSION_NUM >= 17;

/// Keeps it from doing so for one table.
pub fn forget_not_null(_table: &mut pg_sys::RelOptInfo) {
    cfg_select! {
        any(feature = "pg15", feature = "pg16") => {}
        _ => _table.notnullattnums = null_mut(),
    }
}

/// `stringToQualifiedNameList`, which raises an error if the text is no name.
pub fn parse_name(name: &CStr) -> *mut pg_sys::List {
    // SAFETY: it copies the text.
    unsafe {
        cfg_select! {
            feature = "pg15" => pg_sys::stringToQualifiedNameList(name.as_ptr()),
            _ => pg_sys::stringToQualifiedNameList(name.as_ptr(), null_mut()),
        }
    }
}

/// Whether the current role has the rights of the table's owner.
pub fn owns_table(table: Oid) -> bool {
    // SAFETY: it raises an error if there is no such table.
    unsafe {
        cfg_select! {
            feature = "pg15" => pg_sys::pg_class_ownercheck(table, pg_sys::GetUserId()),
            _ => pg_sys::object_ownercheck(pg_sys::RelationRelationId, table, pg_sys::GetUserId()),
        }
    }
}

/// Whether the role may call the function.
pub fn may_execute(role: Oid, function: Oid) -> bool {
    let execute = pg_sys::ACL_EXECUTE as _;
    // SAFETY: it raises an error if there is no such function.
    let outcome = unsafe {
        cfg_select! {
            feature = "pg15" => pg_sys::pg_proc_aclcheck(function, role, execute),
            _ => pg_sys::object_aclcheck(pg_sys::ProcedureRelationId, function, role, execute),
        }
    };
    outcome == pg_sys::AclResult::ACLCHECK_OK
}

/// `ExecCheckPermissions`, for the tables of one query without its subqueries.
pub unsafe fn expect_table_privileges(query: &pg_sys::Query) {
    // SAFETY: the caller gives an analysed query.
    unsafe {
        cfg_select! {
            feature = "pg15" => pg_sys::ExecCheckRTPerms(query.rtable, true),
            _ => pg_sys::ExecCheckPermissions(query.rtable, query.rteperminfos, true),
        }
    };
}

/// Whether such a node is `JSON_OBJECT`, `JSON_ARRAY` or the like, which came with 16.
pub fn is_json_constructor(tag: pg_sys::NodeTag) -> bool {
    [
        #[cfg(not(feature = "pg15"))]
        pg_sys::NodeTag::T_JsonConstructorExpr,
    ]
    .contains(&tag)
}

/// Whether such a node is any part of the SQL standard's syntax for JSON.
pub fn is_sql_json(tag: pg_sys::NodeTag) -> bool {
    let others = [
        #[cfg(not(feature = "pg15"))]
        pg_sys::NodeTag::T_JsonValueExpr,
        #[cfg(not(feature = "pg15"))]
        pg_sys::NodeTag::T_JsonIsPredicate,
        #[cfg(any(feature = "pg17", feature = "pg18"))]
        pg_sys::NodeTag::T_JsonExpr,
        #[cfg(any(feature = "pg17", feature = "pg18"))]
        pg_sys::NodeTag::T_JsonBehavior,
    ];
    is_json_constructor(tag) || others.contains(&tag)
}

/// `flatten_join_alias_vars`.
pub unsafe fn flatten_join_columns(
    query: *mut pg_sys::Query,
    node: *mut pg_sys::Node,
) -> *mut pg_sys::Node {
    // SAFETY: the caller gives one of the query's expressions.
    unsafe {
        cfg_select! {
            feature = "pg15" => pg_sys::flatten_join_alias_vars(query, node),
            _ => pg_sys::flatten_join_alias_vars(null_mut(), query, node),
        }
    }
}

/// `ReplaceVarsFromTargetList`, for the columns of the range table's entry with this number.
pub unsafe fn replace_columns(
    node: *mut pg_sys::Node,
    number: c_int,
    entry: *mut pg_sys::RangeTblEntry,
    targets: *mut pg_sys::List,
) -> *mut pg_sys::Node {
    // SAFETY: the caller gives an expression, and a target for each of the entry's columns.
    unsafe {
        pg_sys::ReplaceVarsFromTargetList(
            node,
            number,
            0,
            entry,
            targets,
            #[cfg(feature = "pg18")]
            0,
            pg_sys::ReplaceVarsNoMatchOption::REPLACEVARS_REPORT_ERROR,
            0,
            &mut false,
        )
    }
}

/// The index of an open table's primary key, unless that is deferrable.
pub unsafe fn primary_key_index(table: pg_sys::Relation) -> Oid {
    // SAFETY: the caller has the table open.
    unsafe {
        cfg_select! {
            feature = "pg18" => pg_sys::RelationGetPrimaryKeyIndex(table, false),
            _ => pg_sys::RelationGetPrimaryKeyIndex(table),
        }
    }
}

/// `index_beginscan`, with that many conditions and no ordering operator.
pub unsafe fn begin_index_scan(
    table: pg_sys::Relation,
    index: pg_sys::Relation,
    snapshot: pg_sys::Snapshot,
    conditions: c_int,
) -> pg_sys::IndexScanDesc {
    // SAFETY: the caller has both open, and keeps the snapshot.
    unsafe {
        cfg_select! {
            feature = "pg18" => {
                pg_sys::index_beginscan(table, index, snapshot, null_mut(), conditions, 0)
            }
            _ => pg_sys::index_beginscan(table, index, snapshot, conditions, 0),
        }
    }
}

/// The columns of a descriptor, which must last for `'a`.
pub unsafe fn attributes<'a>(layout: pg_sys::TupleDesc) -> &'a [pg_sys::FormData_pg_attribute] {
    // SAFETY: it has `natts` of them. In 18 they follow as many compact ones.
    unsafe {
        let count = (*layout).natts as usize;
        let first = cfg_select! {
            feature = "pg18" => (*layout).compact_attrs.as_ptr().add(count).cast(),
            _ => (*layout).attrs.as_ptr(),
        };
        std::slice::from_raw_parts(first, count)
    }
}

/// `HeapTupleHeaderGetRawXmin`. In 18 pgrx has two functions of that name, and two of the next one's.
pub unsafe fn raw_xmin(header: pg_sys::HeapTupleHeader) -> pg_sys::TransactionId {
    // SAFETY: the caller gives a stored row's header.
    unsafe { (*header).t_choice.t_heap.t_xmin }
}

/// `HeapTupleHeaderGetXmin`.
pub unsafe fn xmin(header: pg_sys::HeapTupleHeader) -> pg_sys::TransactionId {
    // SAFETY: the caller gives a stored row's header.
    let (flags, raw) = unsafe { (u32::from((*header).t_infomask), raw_xmin(header)) };
    let is_frozen = flags & pg_sys::HEAP_XMIN_FROZEN == pg_sys::HEAP_XMIN_FROZEN;
    if is_frozen { pg_sys::FrozenTransactionId } else { raw }
}

/// Whether a column is generated when it is read, as 18 allows. Its stored value is always NULL.
pub fn is_virtual(column: &pg_sys::FormData_pg_attribute) -> bool {
    column.attgenerated == b'v' as c_char
}

/// Whether this transaction has truncated or rewritten the table.
pub fn has_new_file(table: &pg_sys::RelationData) -> bool {
    cfg_select! {
        feature = "pg15" => table.rd_firstRelfilenodeSubid != 0,
        _ => table.rd_firstRelfilelocatorSubid != 0,
    }
}

/// The database, the tablespace and the number of the file that has a WAL record's block.
pub fn file_of(block: &pg_sys::DecodedBkpBlock) -> [Oid; 3] {
    cfg_select! {
        feature = "pg15" => [block.rnode.dbNode, block.rnode.spcNode, block.rnode.relNode],
        _ => [block.rlocator.dbOid, block.rlocator.spcOid, block.rlocator.relNumber],
    }
}

/// The path of such a file's main fork, within the data directory.
pub fn file_path([database, tablespace, number]: [Oid; 3]) -> String {
    let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
    let no_backend = -1;
    // SAFETY: it only formats a string, which ends with a NUL.
    unsafe {
        let path = pg_sys::GetRelationPath(database, tablespace, number, no_backend, fork);
        #[cfg(feature = "pg18")]
        let path = path.str_.as_ptr();
        CStr::from_ptr(path).to_string_lossy().into_owned()
    }
}

/// Takes a slot without waiting, even one that is invalidated. This process must hold none.
pub unsafe fn acquire_slot(name: &CStr) {
    // SAFETY: the caller guarantees this.
    unsafe {
        cfg_select! {
            feature = "pg18" => pg_sys::ReplicationSlotAcquire(name.as_ptr(), true, false),
            _ => pg_sys::ReplicationSlotAcquire(name.as_ptr(), true),
        }
    }
}

/// Creates and takes a persistent physical slot. This process must hold none.
pub unsafe fn create_slot(name: &CStr) {
    let lasting = pg_sys::ReplicationSlotPersistency::RS_PERSISTENT;
    // SAFETY: the caller guarantees this.
    unsafe {
        cfg_select! {
            any(feature = "pg15", feature = "pg16") => {
                pg_sys::ReplicationSlotCreate(name.as_ptr(), false, lasting, false)
            }
            _ => pg_sys::ReplicationSlotCreate(name.as_ptr(), false, lasting, false, false, false),
        }
    }
}

/// Whether PostgreSQL has given the slot up, so that it holds back neither the WAL nor `VACUUM`. One
/// that passes 18's `idle_replication_slot_timeout` still shows its position.
pub fn is_invalidated(slot: &pg_sys::ReplicationSlot) -> bool {
    cfg_select! {
        feature = "pg15" => slot.data.restart_lsn == 0,
        _ => slot.data.invalidated != pg_sys::ReplicationSlotInvalidationCause::RS_INVAL_NONE,
    }
}

/// From 18, the meanings of abbreviations depend on the session's time zone, and are cached.
pub fn forget_zone_abbreviations() {
    #[cfg(feature = "pg18")]
    {
        unsafe extern "C" {
            safe fn ClearTimeZoneAbbrevCache();
        }
        ClearTimeZoneAbbrevCache();
    }
}
