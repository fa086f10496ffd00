//! What a statement's plan assumes about tables, so that a search in that statement can agree with it.
//!
//! A plan is made from the session's caches, before the statement takes its snapshot. `ATTACH PARTITION`
//! and `DETACH CONCURRENTLY` wait for no reader, so they can commit in between. The planner also relies on
//! constraints that are newer than the snapshot. A search has the rows of the snapshot either way.
//!
//! A plan has no field for extensions. So the notes are among its `invalItems`, which are copied and cached
//! with it, under cache ids that no invalidation has.

use std::ffi::{c_char, c_int};
use std::ptr::null_mut;
use std::sync::OnceLock;

use pgrx::pg_sys::{self, NodeTag};
use pgrx::{PgBox, pg_guard};

use super::newer_constraints::ConstraintKind;
use super::redefinition_notices::PlanTime;
use super::table_identity::has_trigger_rows;
use super::transaction::{self, Isolation};
use super::triggers::{self, TriggerState};
use super::views::Node;
use super::{LockMode, Snapshot, Table, TableId, elements};

/// The cache ids. A note is two items with a number each, and the second also says which kind it is.
const FIRST: c_int = -9300;
const PARTITIONS: c_int = -9301;
const CONSTRAINTS: c_int = -9302;
const SEARCHED: c_int = -9303;
const READS_INDEXED: c_int = -9304;
const PLANNED: c_int = -9305;
const NAMED: c_int = -9306;
const POLICIES: c_int = -9307;
const CALLED: c_int = -9308;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PlanNote {
    /// The table's own partitions have this checksum.
    Partitions(TableId, u32),
    /// The table's rows all meet its constraints of this kind.
    Constraints(TableId, ConstraintKind),
    /// A search needs a lock on the table.
    Searched(TableId),
    /// Some table has our triggers.
    ReadsIndexed,
    /// Such a plan has the labels and the functions of this time.
    Planned(PlanTime),
    /// A search names the table by a text with this checksum.
    Named(TableId, u32),
    /// The table's policies that apply to the role have this checksum.
    Policies(TableId, u32),
    /// The table's qualified name has this checksum.
    Called(TableId, u32),
}

/// What [`on_plan`] keeps while the planner runs.
#[derive(Clone, Copy)]
#[repr(C)]
struct Planning {
    time: PlanTime,
    /// The level of settings that it has begun, or 0.
    level: c_int,
}

static NEXT_HOOK: OnceLock<pg_sys::planner_hook_type> = OnceLock::new();

/// Notes what the planner has just learnt about a table.
///
/// # Safety
/// The arguments are those of `get_relation_info_hook`.
pub(super) unsafe fn note_table(
    planner: &pg_sys::PlannerInfo,
    id: TableId,
    info: &mut pg_sys::RelOptInfo,
) {
    let is_partitioned = !info.part_scheme.is_null();
    // SAFETY: the planner has locked the table. Its directory has each table with a partitioning scheme.
    unsafe {
        if let Some(table) = is_partitioned.then(|| Table::open(id, LockMode::Held)).flatten() {
            let all =
                &*pg_sys::PartitionDirectoryLookup((*planner.glob).partition_directory, table.0);
            let ids = (0..all.nparts as usize).map(|at| TableId((*all.oids.add(at)).into()));
            PlanNote::Partitions(id, checksum(ids)).add_to(planner);
        }
        // Of the partitioned tables in a tree, only the topmost has our triggers.
        let is_indexed = match is_partitioned {
            true => has_trigger_rows(id.root()),
            false => Table::open(id, LockMode::Held)
                .is_some_and(|it| triggers::state(&it) != TriggerState::Absent),
        };
        if !is_indexed {
            return;
        }
        PlanNote::ReadsIndexed.add_to(planner);
        // A query does not name the partitions that it reads through their table, and there may be many.
        let is_named = info.reloptkind != pg_sys::RelOptKind::RELOPT_OTHER_MEMBER_REL
            || !pg_sys::get_rel_relispartition(id.oid());
        let name = is_named.then(|| PlanNote::name(id));
        PlanNote::policies(id).into_iter().chain(name).for_each(|note| note.add_to(planner));
        let kept = (has_one_snapshot() && pg_sys::ActiveSnapshotSet()).then(Snapshot::executing);
        for kind in ConstraintKind::ALL {
            if !kind.matters(planner, info) {
                continue;
            }
            match kept.as_ref().is_some_and(|snapshot| kind.has_newer(id, snapshot)) {
                true => {
                    kind.hide(info);
                    // A cached plan is then made again when `TransactionXmin` has changed.
                    (*planner.glob).transientPlan = true;
                }
                false => PlanNote::Constraints(id, kind).add_to(planner),
            }
        }
    }
}

/// Otherwise a statement takes its snapshot after it has been planned, unless a function runs it.
fn has_one_snapshot() -> bool {
    transaction::isolation() != Isolation::ReadCommitted
}

/// Has a cached plan lock the table before its statement takes a snapshot, and be made again if the table
/// changes, as if it read that.
pub(super) fn note_search(planner: &pg_sys::PlannerInfo, table: TableId) {
    PlanNote::Searched(table).add_to(planner);
}

/// Notes which table a search's name means to the rest of its statement.
pub(super) fn note_name(planner: &pg_sys::PlannerInfo, table: TableId, name: &str) {
    PlanNote::Named(table, super::dependencies::checksum(&name)).add_to(planner);
}

impl PlanNote {
    /// A locked table's name and policies, which can both change without a lock on it.
    pub fn meanings(id: TableId) -> impl Iterator<Item = PlanNote> {
        PlanNote::policies(id).into_iter().chain([PlanNote::name(id)])
    }

    fn name(id: TableId) -> PlanNote {
        PlanNote::Called(id, super::dependencies::checksum(&id.qualified_name()))
    }

    fn policies(id: TableId) -> Option<PlanNote> {
        Some(PlanNote::Policies(id, Table::open(id, LockMode::Held)?.policies_checksum()?))
    }

    /// Whether it decides which rows the plan reads.
    pub fn is_about_rows(&self) -> bool {
        matches!(self, PlanNote::Partitions(..) | PlanNote::Constraints(..))
    }

    fn add_to(self, planner: &pg_sys::PlannerInfo) {
        // SAFETY: the planner's global state is null or valid.
        if let Some(global) = unsafe { planner.glob.as_mut() } {
            self.append(&mut global.invalItems);
        }
    }

    fn append(self, items: &mut *mut pg_sys::List) {
        let (kind, first, second) = match self {
            PlanNote::Partitions(table, checksum) => (PARTITIONS, table.0, checksum),
            PlanNote::Constraints(table, kind) => (CONSTRAINTS, table.0, kind as u32),
            PlanNote::Searched(table) => (SEARCHED, table.0, 0),
            PlanNote::ReadsIndexed => (READS_INDEXED, 0, 0),
            PlanNote::Planned(PlanTime { notices, xmin }) => (PLANNED, notices, xmin),
            PlanNote::Named(table, checksum) => (NAMED, table.0, checksum),
            PlanNote::Policies(table, checksum) => (POLICIES, table.0, checksum),
            PlanNote::Called(table, checksum) => (CALLED, table.0, checksum),
        };
        for (cache, value) in [(FIRST, first), (kind, second)] {
            // SAFETY: the planner adds its own items in the same way.
            unsafe {
                let mut item = PgBox::<pg_sys::PlanInvalItem>::alloc_node(NodeTag::T_PlanInvalItem);
                item.cacheId = cache;
                item.hashValue = value;
                *items = pg_sys::lappend(*items, item.into_pg().cast());
            }
        }
    }

    /// # Safety
    /// The list is a plan's `invalItems`.
    pub unsafe fn all_of(items: *mut pg_sys::List) -> Vec<PlanNote> {
        // SAFETY: the caller guarantees this.
        let items = unsafe { elements::<pg_sys::PlanInvalItem>(items) };
        let read = |pair: &[*mut pg_sys::PlanInvalItem]| {
            // SAFETY: as above.
            let [head, tail] = [pair[0], pair[1]].map(|it| unsafe { *it });
            let first = (head.cacheId == FIRST).then_some(head.hashValue)?;
            let second = tail.hashValue;
            Some(match tail.cacheId {
                PARTITIONS => PlanNote::Partitions(TableId(first), second),
                CONSTRAINTS => {
                    PlanNote::Constraints(TableId(first), ConstraintKind::ALL[second as usize])
                }
                SEARCHED => PlanNote::Searched(TableId(first)),
                READS_INDEXED => PlanNote::ReadsIndexed,
                PLANNED => PlanNote::Planned(PlanTime { notices: first, xmin: second }),
                NAMED => PlanNote::Named(TableId(first), second),
                POLICIES => PlanNote::Policies(TableId(first), second),
                CALLED => PlanNote::Called(TableId(first), second),
                _ => return None,
            })
        };
        items.windows(2).filter_map(read).collect()
    }
}

/// It does not depend on their order.
pub(super) fn checksum(partitions: impl Iterator<Item = TableId>) -> u32 {
    let mut ids = Vec::from_iter(partitions);
    ids.sort_unstable();
    super::dependencies::checksum(&ids)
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
        let planning = begin_planning(query);
        let plan = next(query, text, options, parameters);
        end_planning(planning, plan);
        plan
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn begin_planning(query: *mut pg_sys::Query) -> Planning {
    // SAFETY: a query is a node. After an error, the abort ends the level.
    unsafe {
        Planning {
            time: PlanTime::before(Node::new(query).expect("the planner has a query")),
            level: if has_one_snapshot() { pg_sys::NewGUCNestLevel() } else { 0 },
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn end_planning(planning: Planning, plan: *mut pg_sys::PlannedStmt) {
    // SAFETY: no node of the plan names the new entries, as none names the entry that a view leaves.
    unsafe {
        if planning.level != 0 {
            pg_sys::AtEOXact_GUC(true, planning.level);
        }
        let notes = PlanNote::all_of((*plan).invalItems);
        if notes.iter().any(|it| matches!(it, PlanNote::ReadsIndexed)) {
            PlanNote::Planned(planning.time).append(&mut (*plan).invalItems);
            // The planner never looks a view up, but each leaves an entry, and is locked.
            let entries = elements::<pg_sys::RangeTblEntry>((*plan).rtable);
            for entry in entries.iter().map(|&it| &*it) {
                if entry.relkind as u8 == pg_sys::RELKIND_VIEW && entry.relid != pg_sys::InvalidOid
                {
                    PlanNote::name(TableId(entry.relid.to_u32())).append(&mut (*plan).invalItems);
                }
            }
        }
        for note in notes {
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
