//! What a statement's plan assumes about tables, so that a search in that statement can agree with it.
//!
//! A plan is made from the session's caches, before the statement takes its snapshot. `ATTACH PARTITION`
//! and `DETACH CONCURRENTLY` wait for no reader, so they can commit in between. The planner also relies on
//! constraints that are newer than the snapshot. A search has the rows of the snapshot either way.
//!
//! A plan has no field for extensions. So the notes are among its `invalItems`, which are copied and cached
//! with it, under cache ids that no invalidation has.

use std::cell::RefCell;
use std::ffi::{c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;

use pgrx::pg_sys::{self, NodeTag};
use pgrx::{PgBox, pg_guard};

use super::system_catalogue::{datum, form, scan};
use super::table_identity::{self, PG_CONSTRAINT, PG_CONSTRAINT_TABLE_INDEX};
use super::version::CONRELID_COLUMN;
use super::{LockMode, Snapshot, Table, TableId, elements, partitions};

/// The cache ids. A note is two items: the first has its table, and the second its kind and any checksum.
const TABLE: c_int = -9300;
const PARTITIONS: c_int = -9301;
const CONSTRAINTS: c_int = -9302;
const SEARCHED: c_int = -9303;

#[derive(Clone, Copy)]
enum PlanNote {
    /// The table's own partitions have this checksum.
    Partitions(TableId, u32),
    /// Rows that break one of the table's `CHECK` constraints may be left out.
    Constraints(TableId),
    /// A search needs a lock on the table.
    Searched(TableId),
}

/// A query whose executor has been started, and whose plan has notes.
struct StartedQuery {
    /// Both are only compared.
    memory: pg_sys::MemoryContext,
    snapshot: pg_sys::Snapshot,
    notes: Vec<PlanNote>,
}

static NEXT_HOOK: OnceLock<pg_sys::planner_hook_type> = OnceLock::new();

thread_local! {
    static QUERIES: RefCell<Vec<StartedQuery>> = const { RefCell::new(Vec::new()) };
}

/// The topmost tables of which a query that runs at `snapshot` may read other rows than that has.
pub fn misplanned_tables(snapshot: &Snapshot, is_asked: impl Fn(TableId) -> bool) -> Vec<TableId> {
    let notes = QUERIES.with_borrow(|all| {
        Vec::from_iter(
            all.iter().filter(|it| it.snapshot == snapshot.0).flat_map(|it| it.notes.clone()),
        )
    });
    let if_misplanned = |note| match note {
        // A plan with the latest partitions agrees with the index, which itself refuses older snapshots.
        PlanNote::Partitions(table, planned) if is_asked(table.root()) => {
            let differs =
                |at: &Snapshot| checksum(partitions::own_partitions(table, at)) != planned;
            (differs(snapshot) && differs(&Snapshot::latest())).then(|| table.root())
        }
        PlanNote::Constraints(table) if is_asked(table.root()) => {
            has_newer_checks(table, snapshot).then(|| table.root())
        }
        _ => None,
    };
    let tables = Vec::from_iter(notes.into_iter().filter_map(if_misplanned));
    if !tables.is_empty() {
        // SAFETY: it only marks this process's cached plans as invalid, so that a retry gets a new one.
        unsafe { pg_sys::ResetPlanCache() };
    }
    tables
}

/// Notes what the planner has just learnt about a table.
///
/// # Safety
/// The arguments are those of `get_relation_info_hook`.
pub(super) unsafe fn note_table(
    planner: &pg_sys::PlannerInfo,
    id: TableId,
    info: &pg_sys::RelOptInfo,
) {
    use pg_sys::ConstraintExclusionType::{CONSTRAINT_EXCLUSION_OFF, CONSTRAINT_EXCLUSION_ON};
    // SAFETY: the planner has locked the table. Its directory has each table with a partitioning scheme,
    // and its arrays have the parent of each member of an append relation.
    unsafe {
        let may_exclude = match pg_sys::constraint_exclusion as u32 {
            CONSTRAINT_EXCLUSION_OFF => false,
            CONSTRAINT_EXCLUSION_ON => true,
            _ if info.reloptkind != pg_sys::RelOptKind::RELOPT_OTHER_MEMBER_REL => false,
            // A partition is about to get its parent's conditions, and only those can exclude it.
            _ => {
                let parent = (**planner.append_rel_array.add(info.relid as usize)).parent_relid;
                !(**planner.simple_rel_array.add(parent as usize)).baserestrictinfo.is_null()
            }
        };
        let is_partitioned = !info.part_scheme.is_null();
        let table = (may_exclude || is_partitioned).then(|| Table::open(id, LockMode::Held));
        let Some(table) = table.flatten() else { return };
        if may_exclude
            && (*table.relation().rd_att).constr.as_ref().is_some_and(|it| it.num_check > 0)
        {
            PlanNote::Constraints(id).add_to(planner);
        }
        if is_partitioned {
            let all =
                &*pg_sys::PartitionDirectoryLookup((*planner.glob).partition_directory, table.0);
            let ids = (0..all.nparts as usize).map(|at| TableId((*all.oids.add(at)).into()));
            PlanNote::Partitions(id, checksum(ids)).add_to(planner);
        }
    }
}

/// Has a cached plan lock the table before its statement takes a snapshot, and be made again if the table
/// changes, as if it read that.
pub(super) fn note_search(planner: &pg_sys::PlannerInfo, table: TableId) {
    PlanNote::Searched(table).add_to(planner);
}

/// Remembers the notes of a query that has just been started, until its memory is freed.
#[pg_guard]
pub(super) unsafe extern "C-unwind" fn query_started(query: *mut pg_sys::QueryDesc) {
    // SAFETY: the query has a plan and a state. The callback lives in the memory that calls it.
    unsafe {
        let mut notes = PlanNote::all_of(&*(*query).plannedstmt);
        notes.retain(|it| !matches!(it, PlanNote::Searched(_)));
        if notes.is_empty() {
            return;
        }
        let memory = (*(*query).estate).es_query_cxt;
        let callback: *mut pg_sys::MemoryContextCallback =
            pg_sys::MemoryContextAllocZero(memory, size_of::<pg_sys::MemoryContextCallback>())
                .cast();
        (*callback).func = Some(forget_query);
        (*callback).arg = memory.cast();
        pg_sys::MemoryContextRegisterResetCallback(memory, callback);
        QUERIES.with_borrow_mut(|all| {
            all.push(StartedQuery { memory, snapshot: (*query).snapshot, notes })
        });
    }
}

extern "C-unwind" fn forget_query(memory: *mut c_void) {
    // The variable is gone only while the process exits.
    let _ = QUERIES.try_with(|all| all.borrow_mut().retain(|it| it.memory != memory.cast()));
}

impl PlanNote {
    fn add_to(self, planner: &pg_sys::PlannerInfo) {
        let (table, kind, value) = match self {
            PlanNote::Partitions(table, checksum) => (table, PARTITIONS, checksum),
            PlanNote::Constraints(table) => (table, CONSTRAINTS, 0),
            PlanNote::Searched(table) => (table, SEARCHED, 0),
        };
        // SAFETY: the planner's global state is null or valid. It adds its own items in the same way.
        unsafe {
            let Some(global) = planner.glob.as_mut() else { return };
            for (cache, value) in [(TABLE, table.0), (kind, value)] {
                let mut item = PgBox::<pg_sys::PlanInvalItem>::alloc_node(NodeTag::T_PlanInvalItem);
                item.cacheId = cache;
                item.hashValue = value;
                global.invalItems = pg_sys::lappend(global.invalItems, item.into_pg().cast());
            }
        }
    }

    fn all_of(plan: &pg_sys::PlannedStmt) -> Vec<PlanNote> {
        // SAFETY: that is a list of such items.
        let items = unsafe { elements::<pg_sys::PlanInvalItem>(plan.invalItems) };
        let read = |pair: &[*mut pg_sys::PlanInvalItem]| {
            // SAFETY: as above.
            let [first, second] = [pair[0], pair[1]].map(|it| unsafe { *it });
            let table = (first.cacheId == TABLE).then_some(TableId(first.hashValue))?;
            match second.cacheId {
                PARTITIONS => Some(PlanNote::Partitions(table, second.hashValue)),
                CONSTRAINTS => Some(PlanNote::Constraints(table)),
                SEARCHED => Some(PlanNote::Searched(table)),
                _ => None,
            }
        };
        items.windows(2).filter_map(read).collect()
    }
}

/// It does not depend on their order.
fn checksum(partitions: impl Iterator<Item = TableId>) -> u32 {
    let mut ids = Vec::from_iter(partitions);
    ids.sort_unstable();
    super::dependencies::checksum(&ids)
}

/// Whether the table has got a valid `CHECK` constraint since the snapshot, whose rows may break that.
fn has_newer_checks(table: TableId, snapshot: &Snapshot) -> bool {
    const KIND_COLUMN: u32 = 4;
    const IS_VALID_COLUMN: u32 = CONRELID_COLUMN - 1;
    let catalogue = PG_CONSTRAINT.into();
    // SAFETY: the tuple is a row of `pg_constraint`, which begins with its OID. Both columns are one byte.
    let read = |tuple| unsafe {
        let byte = |column| datum(catalogue, tuple, column).map(|it| it.value() as u8);
        (byte(KIND_COLUMN)? == b'c' && byte(IS_VALID_COLUMN)? != 0).then(|| *form::<u32>(tuple))
    };
    let checks = |at: &Snapshot| {
        scan(catalogue, PG_CONSTRAINT_TABLE_INDEX, CONRELID_COLUMN, table.oid(), at.0, read)
    };
    let known = checks(snapshot);
    checks(&Snapshot::latest()).iter().any(|it| !known.contains(it))
        && table_identity::class(table, snapshot.0).is_some()
}

pub(super) fn install_hook() {
    // SAFETY: the library is being loaded, and is never unloaded.
    unsafe {
        if NEXT_HOOK.set(pg_sys::planner_hook).is_ok() {
            pg_sys::planner_hook = Some(on_plan);
        }
    }
}

unsafe extern "C-unwind" {
    fn standard_planner(
        query: *mut pg_sys::Query,
        text: *const c_char,
        options: c_int,
        parameters: pg_sys::ParamListInfo,
    ) -> *mut pg_sys::PlannedStmt;
}

/// This has no `pg_guard`, so that the planner's errors pass through it unchanged.
unsafe extern "C-unwind" fn on_plan(
    query: *mut pg_sys::Query,
    text: *const c_char,
    options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    let next = NEXT_HOOK.get().copied().flatten().unwrap_or(standard_planner);
    // SAFETY: the next hook gets our own arguments, and returns a plan.
    unsafe {
        let plan = next(query, text, options, parameters);
        if !(*plan).invalItems.is_null() {
            add_searched_tables(plan);
        }
        plan
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn add_searched_tables(plan: *mut pg_sys::PlannedStmt) {
    // SAFETY: no node of the plan names the new entries, as none names the entry that a view leaves.
    unsafe {
        for note in PlanNote::all_of(&*plan) {
            let PlanNote::Searched(table) = note else { continue };
            let mut entry = PgBox::<pg_sys::RangeTblEntry>::alloc_node(NodeTag::T_RangeTblEntry);
            entry.rtekind = pg_sys::RTEKind::RTE_RELATION;
            entry.relid = table.oid();
            entry.relkind = pg_sys::get_rel_relkind(table.oid());
            entry.rellockmode = LockMode::Read as _;
            entry.eref = pg_sys::makeAlias(c"searched".as_ptr(), null_mut());
            (*plan).rtable = pg_sys::lappend((*plan).rtable, entry.into_pg().cast());
            (*plan).relationOids = pg_sys::lappend_oid((*plan).relationOids, table.oid());
        }
    }
}
