//! The running queries with their plans' [notes](super::plan_notes), and whether their searches agree
//! with the rest of them. The queries of a `STABLE` function count as part of the one that calls it.
//!
//! `CALL` and PL/pgSQL's simple expressions call a function with a snapshot but no query. So what is done at
//! each snapshot is also recorded by itself. Its end is never known, so it is checked after every step.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::{c_char, c_void};
use std::ptr::null;
use std::sync::OnceLock;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, NodeTag, QueryDesc};

use super::meanings::Meanings;
use super::plan_notes::{PlanNote, checksum};
use super::redefinition_notices::PlanTime;
use super::running_commands::with_innermost;
use super::snapshot_records::SnapshotRecords;
use super::transaction::{self, Isolation};
use super::{Snapshot, Table, TableId, dependencies, elements, partitions, version};

struct StartedQuery {
    /// Both are only compared.
    memory: pg_sys::MemoryContext,
    snapshot: pg_sys::Snapshot,
    reads: Reads,
}

/// What a query has done together with its functions, or what has been done at a snapshot.
struct Reads {
    /// Those of its own plan, and those of its functions' plans that are about rows.
    notes: BTreeSet<PlanNote>,
    /// Whether a function has added one since a search.
    has_late_notes: bool,
    start: PlanTime,
    /// The time of the oldest plan by which it or its functions read a table with our triggers.
    planned: Option<PlanTime>,
    /// The indexed tables and views that it has searched, or taken a token for.
    searched: BTreeSet<TableId>,
    meanings: Meanings,
}

/// A search by a query that also reads a table with our triggers.
pub struct FinishedSearch {
    pub index: TableId,
    pub planned: PlanTime,
    /// Whether a function of the query has since begun to rely on partitions or constraints.
    pub has_late_notes: bool,
    /// Whether a name has meant another table to a search than to a query, or a table had other policies.
    pub has_other_meaning: bool,
}

impl Reads {
    fn new() -> Reads {
        Reads {
            notes: BTreeSet::new(),
            has_late_notes: false,
            start: PlanTime::now(),
            planned: None,
            searched: BTreeSet::new(),
            meanings: Meanings::default(),
        }
    }

    /// Takes in a function's query that has just been started.
    fn include(&mut self, query: &Reads) {
        // It may have been planned long after the snapshot was taken.
        let times = [self.planned, query.planned, query.planned.and(Some(self.start))];
        self.planned = times.into_iter().flatten().min_by_key(|it| it.notices);
        self.meanings.add_query(&query.notes);
        let notes = query.notes.iter().copied().filter(PlanNote::is_about_rows);
        let known = self.notes.len();
        match known {
            // Each partition has some, and a whole set is built much faster than it is filled.
            0 => self.notes = notes.collect(),
            _ => self.notes.extend(notes),
        }
        self.has_late_notes |= self.notes.len() > known && !self.searched.is_empty();
    }

    fn searches_to_check(&mut self) -> Vec<FinishedSearch> {
        let Some(planned) = self.planned else { return Vec::new() };
        let has_late_notes = std::mem::take(&mut self.has_late_notes);
        let has_other_meaning = self.meanings.differ();
        let finished =
            |&index| FinishedSearch { index, planned, has_late_notes, has_other_meaning };
        self.searched.iter().map(finished).collect()
    }
}

type SearchCheck = fn(FinishedSearch);

static INSTALLED: OnceLock<(SearchCheck, pg_sys::ExecutorRun_hook_type)> = OnceLock::new();

thread_local! {
    static QUERIES: RefCell<Vec<StartedQuery>> = const { RefCell::new(Vec::new()) };
    static SNAPSHOTS: RefCell<SnapshotRecords<Reads>> = const { RefCell::new(SnapshotRecords::new()) };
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

/// Records that `indexes` are searched at `snapshot`.
pub fn note_search(snapshot: &Snapshot, indexes: &[TableId]) {
    // SAFETY: it is registered.
    unsafe {
        SNAPSHOTS.with_borrow_mut(|all| all.add(snapshot.0, Reads::new));
        for_reads_at(snapshot.0, |it| it.searched.extend(indexes));
    }
}

/// Checks a search that has just ended against the queries that have run at its snapshot.
pub fn search_has_run(snapshot: &Snapshot) {
    // SAFETY: it is registered.
    unsafe { check_at(snapshot.0, Vec::new()) }
}

pub(super) fn transaction_ends() {
    // The variable is gone only while the process exits.
    let _ = SNAPSHOTS.try_with(|all| all.borrow_mut().clear());
}

/// Visits each running query that has the snapshot, and that snapshot's own record.
///
/// # Safety
/// The snapshot is null or registered.
unsafe fn for_reads_at(snapshot: pg_sys::Snapshot, mut visit: impl FnMut(&mut Reads)) {
    QUERIES.with_borrow_mut(|all| {
        all.iter_mut().filter(|it| it.snapshot == snapshot).for_each(|it| visit(&mut it.reads));
    });
    // SAFETY: the caller guarantees this.
    SNAPSHOTS.with_borrow_mut(|all| unsafe { all.get(snapshot) }.map(visit));
}

/// Checks these searches, and all that have been made at the snapshot.
///
/// # Safety
/// The snapshot is null or registered.
unsafe fn check_at(snapshot: pg_sys::Snapshot, mut searches: Vec<FinishedSearch>) {
    SNAPSHOTS.with_borrow_mut(|all| {
        // SAFETY: the caller guarantees this.
        searches
            .extend(unsafe { all.get(snapshot) }.into_iter().flat_map(Reads::searches_to_check));
    });
    if let Some((check, _)) = INSTALLED.get() {
        searches.into_iter().for_each(check);
    }
}

/// The topmost tables of which a query that runs at `snapshot` may read other rows than that has.
pub fn misplanned_tables(snapshot: &Snapshot, is_asked: impl Fn(TableId) -> bool) -> Vec<TableId> {
    let mut notes = BTreeSet::new();
    // SAFETY: it is registered.
    unsafe { for_reads_at(snapshot.0, |it| notes.extend(&it.notes)) };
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

/// Whether the query that searches a table by this name was planned when that meant another table.
pub fn has_other_name(snapshot: &Snapshot, table: TableId, name: &str) -> bool {
    let is_other = |note: &PlanNote| match *note {
        PlanNote::Named(id, text) => id != table && text == dependencies::checksum(&name),
        _ => false,
    };
    QUERIES.with_borrow(|all| {
        let caller = all.iter().rfind(|it| it.snapshot == snapshot.0);
        caller.is_some_and(|it| it.reads.planned.is_some() && it.reads.notes.iter().any(is_other))
    })
}

/// Records the present names and policies of a locked table or view that is being searched, and of its tables.
pub fn note_meanings(snapshot: &Snapshot, table: &Table) {
    let tables = table.base_tables().into_iter().chain([table.id()]);
    let notes = Vec::from_iter(tables.flat_map(PlanNote::meanings));
    SNAPSHOTS.with_borrow_mut(|all| {
        // SAFETY: it is registered.
        unsafe { all.get(snapshot.0) }.map(|it| it.meanings.add_search(notes))
    });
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
        let snapshot = (*query).snapshot;
        let reads = Reads { notes: notes.into_iter().collect(), planned, ..Reads::new() };
        if planned.is_some() {
            SNAPSHOTS.with_borrow_mut(|all| all.add(snapshot, Reads::new));
        }
        for_reads_at(snapshot, |caller| caller.include(&reads));
        let started = StartedQuery { memory, snapshot, reads };
        QUERIES.with_borrow_mut(|all| all.push(started));
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn query_has_run(query: *mut QueryDesc, _rows: u64) {
    // SAFETY: a query that has run has its state, and has registered its snapshot.
    unsafe {
        let memory = (*(*query).estate).es_query_cxt;
        let own = QUERIES.with_borrow_mut(|all| {
            let own = all.iter_mut().find(|it| it.memory == memory)?;
            Some(own.reads.searches_to_check())
        });
        if let Some(searches) = own {
            check_at((*query).snapshot, searches);
        }
    }
}

extern "C-unwind" fn forget_query(memory: *mut c_void) {
    // The variable is gone only while the process exits.
    let _ = QUERIES.try_with(|all| all.borrow_mut().retain(|it| it.memory != memory.cast()));
}
