//! The running queries with their plans' [notes](super::plan_notes), and whether their searches agree
//! with the rest of them. The queries of a `STABLE` function count as part of the one that calls it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::{c_char, c_void};
use std::ptr::null;
use std::sync::OnceLock;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, NodeTag, QueryDesc};

use super::plan_notes::{PlanNote, checksum};
use super::redefinition_notices::PlanTime;
use super::running_commands::with_innermost;
use super::transaction::{self, Isolation};
use super::{LockMode, Snapshot, Table, TableId, dependencies, elements, partitions, version};

struct StartedQuery {
    /// Both are only compared.
    memory: pg_sys::MemoryContext,
    snapshot: pg_sys::Snapshot,
    role: pg_sys::Oid,
    /// Those of its own plan, and those of its functions' plans that are about rows.
    notes: BTreeSet<PlanNote>,
    /// Whether a function has added one since a search.
    has_late_notes: bool,
    start: PlanTime,
    /// The time of the oldest plan by which it or its functions read a table with our triggers.
    planned: Option<PlanTime>,
    /// The indexed tables and views that it has searched, or taken a token for.
    searched: BTreeSet<TableId>,
}

/// A search by a query that also reads a table with our triggers.
pub struct FinishedSearch {
    pub index: TableId,
    pub planned: PlanTime,
    /// Whether a function of the query has since begun to rely on partitions or constraints.
    pub has_late_notes: bool,
}

type SearchCheck = fn(FinishedSearch);

static INSTALLED: OnceLock<(SearchCheck, pg_sys::ExecutorRun_hook_type)> = OnceLock::new();

thread_local! {
    static QUERIES: RefCell<Vec<StartedQuery>> = const { RefCell::new(Vec::new()) };
}

version::run_hook!(on_run, query_has_run, INSTALLED.get().and_then(|it| it.1));

/// `check` is called for each index that a query has searched, if that also reads a table with our
/// triggers, whenever it has computed the rows that it was asked for.
pub fn install_hook(check: SearchCheck) {
    // SAFETY: the library is being loaded, and is never unloaded.
    unsafe {
        if INSTALLED.set((check, pg_sys::ExecutorRun_hook)).is_ok() {
            pg_sys::ExecutorRun_hook = Some(on_run);
        }
    }
}

/// Records that the queries which run at `snapshot` search the indexes that `find` returns.
pub fn note_search(snapshot: &Snapshot, find: impl FnOnce() -> Vec<TableId>) {
    if QUERIES.with_borrow(|all| all.iter().any(|it| it.snapshot == snapshot.0)) {
        let indexes = find();
        QUERIES.with_borrow_mut(|all| {
            all.iter_mut()
                .filter(|it| it.snapshot == snapshot.0)
                .for_each(|it| it.searched.extend(&indexes));
        });
    }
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
        PlanNote::Constraints(table, kind) if is_asked(table.root()) => {
            kind.has_newer(table, snapshot).then(|| table.root())
        }
        _ => None,
    };
    let tables = Vec::from_iter(notes.into_iter().filter_map(if_misplanned));
    if !tables.is_empty() {
        forget_cached_plans();
    }
    tables
}

/// Whether the query that searches a table by this name was planned when another table had the name, or when
/// other policies applied to its role. Neither a schema's renaming nor a role's grant locks the table.
pub fn has_other_meaning(snapshot: &Snapshot, table: &Table, name: &str) -> bool {
    let caller = QUERIES.with_borrow(|all| {
        let caller = all.iter().rfind(|it| it.snapshot == snapshot.0)?;
        caller.planned.map(|_| (caller.role, caller.notes.clone()))
    });
    let Some((role, notes)) = caller else { return false };
    // SAFETY: it is this process's own variable.
    let is_same_role = role == unsafe { pg_sys::GetUserId() };
    notes.into_iter().any(|note| match note {
        PlanNote::Named(id, text) => id != table.id() && text == dependencies::checksum(&name),
        PlanNote::Policies(id, planned) if is_same_role => {
            (id == table.id() || table.base_tables().contains(&id))
                && Table::open(id, LockMode::Read).and_then(|it| it.policies_checksum())
                    != Some(planned)
        }
        _ => false,
    })
}

/// Makes sure that a statement which is tried again gets a new plan.
pub fn forget_cached_plans() {
    // SAFETY: it only marks this process's cached plans as invalid.
    unsafe { pg_sys::ResetPlanCache() };
}

/// The text of the prepared statement that a command executes, even under `EXPLAIN` or `CREATE TABLE AS`.
/// It is null if there is none.
///
/// # Safety
/// The pointer is null, or a command's.
pub(super) unsafe fn executed_text(command: *mut pg_sys::Node) -> *const c_char {
    // SAFETY: each node's type is checked before it is used.
    unsafe {
        executed_text(match command.as_ref().map(|it| it.type_) {
            Some(NodeTag::T_ExplainStmt) => (*command.cast::<pg_sys::ExplainStmt>()).query,
            Some(NodeTag::T_CreateTableAsStmt) => {
                (*command.cast::<pg_sys::CreateTableAsStmt>()).query
            }
            Some(NodeTag::T_Query) => (*command.cast::<pg_sys::Query>()).utilityStmt,
            Some(NodeTag::T_ExecuteStmt) => {
                let name = (*command.cast::<pg_sys::ExecuteStmt>()).name;
                let prepared = pg_sys::FetchPreparedStatement(name, false).as_ref();
                return prepared.map_or(null(), |it| (*it.plansource).query_string);
            }
            _ => return null(),
        })
    }
}

/// SQL's `EXECUTE` keeps the snapshot that it took before it locked its plan's tables, and a search at that
/// would be refused after any wait for a migration. So it gets a new one, as a driver's statement does.
#[pg_guard]
pub(super) unsafe extern "C-unwind" fn query_starts(query: *mut QueryDesc) {
    // SAFETY: the portal is null or valid. One that is being started has pushed its query's snapshot, and
    // so has an EXPLAIN. That query has registered it.
    unsafe {
        let is_starting = |it: &pg_sys::PortalData| {
            it.status == pg_sys::PortalStatus::PORTAL_DEFINED
                && !it.visible
                && elements(it.stmts) == [(*query).plannedstmt]
        };
        let is_search = |note: &PlanNote| matches!(note, PlanNote::Searched(_));
        if let Some(text) = with_innermost(|it| it.executed_text).filter(|it| !it.is_null())
            && transaction::isolation() == Isolation::ReadCommitted
            && ((*query).sourceText == text
                || pg_sys::ActivePortal.as_ref().is_some_and(is_starting))
            && PlanNote::all_of((*(*query).plannedstmt).invalItems).iter().any(is_search)
        {
            pg_sys::UnregisterSnapshot((*query).snapshot);
            pg_sys::PopActiveSnapshot();
            pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
            (*query).snapshot = pg_sys::RegisterSnapshot(pg_sys::GetActiveSnapshot());
        }
    }
}

/// Remembers the notes of a query that has just been started, until its memory is freed.
#[pg_guard]
pub(super) unsafe extern "C-unwind" fn query_started(query: *mut QueryDesc) {
    // SAFETY: the query has a plan and a state. The callback lives in the memory that calls it.
    unsafe {
        let notes = PlanNote::all_of((*(*query).plannedstmt).invalItems);
        let memory = (*(*query).estate).es_query_cxt;
        let callback: *mut pg_sys::MemoryContextCallback =
            pg_sys::MemoryContextAllocZero(memory, size_of::<pg_sys::MemoryContextCallback>())
                .cast();
        (*callback).func = Some(forget_query);
        (*callback).arg = memory.cast();
        pg_sys::MemoryContextRegisterResetCallback(memory, callback);
        let planned = notes.iter().find_map(|note| match note {
            PlanNote::Planned(time) => Some(*time),
            _ => None,
        });
        let started = StartedQuery {
            memory,
            snapshot: (*query).snapshot,
            role: pg_sys::GetUserId(),
            notes: notes.into_iter().collect(),
            has_late_notes: false,
            start: PlanTime::now(),
            planned,
            searched: BTreeSet::new(),
        };
        QUERIES.with_borrow_mut(|all| {
            for caller in all.iter_mut().filter(|it| it.snapshot == started.snapshot) {
                // The function's query may have been planned long after the caller took its snapshot.
                let times = [caller.planned, planned, planned.and(Some(caller.start))];
                caller.planned = times.into_iter().flatten().min_by_key(|it| it.notices);
                for &note in started.notes.iter().filter(|it| it.is_about_rows()) {
                    caller.has_late_notes |=
                        caller.notes.insert(note) && !caller.searched.is_empty();
                }
            }
            all.push(started);
        });
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn query_has_run(query: *mut QueryDesc, _rows: u64) {
    // SAFETY: a query that has run has its state.
    let memory = unsafe { (*(*query).estate).es_query_cxt };
    let searches = QUERIES.with_borrow_mut(|all| {
        let own = all.iter_mut().find(|it| it.memory == memory && !it.searched.is_empty())?;
        Some((own.searched.clone(), own.planned?, std::mem::take(&mut own.has_late_notes)))
    });
    if let Some(((indexes, planned, has_late_notes), (check, _))) = searches.zip(INSTALLED.get()) {
        indexes
            .into_iter()
            .for_each(|index| check(FinishedSearch { index, planned, has_late_notes }));
    }
}

extern "C-unwind" fn forget_query(memory: *mut c_void) {
    // The variable is gone only while the process exits.
    let _ = QUERIES.try_with(|all| all.borrow_mut().retain(|it| it.memory != memory.cast()));
}
