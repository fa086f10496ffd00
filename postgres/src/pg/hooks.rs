//! The hooks through which PostgreSQL calls us: at the end of transactions, around commands, and
//! from triggers.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;

use pgrx::pg_sys::{self, NodeTag, Oid};
use pgrx::{is_a, pg_guard};

use super::running_commands::{
    self, RunningUtilityCommand, command_depth, forget_commands, is_reindexing, with_innermost,
};
use super::table_identity::PG_INHERITS;
use super::transaction::{self, Subtransaction};
use super::triggers::{self, TriggerState};
use super::{
    ChangedRowCounts, ColumnId, Dependency, LockMode, Table, TableId, TableStorage, all_triggers,
    command_locks, elements, open_queries, own_tables, planner, string, toast_index, version,
};

/// The backend's callbacks.
pub struct Hooks {
    pub ending: fn(TransactionEvent),
    /// A subtransaction, with all that began within it, has aborted. This must not fail.
    pub rolled_back: fn(Subtransaction),
    /// A subtransaction has changed rows of some table, or is about to.
    pub writing: fn(),
    /// A statement, which may be a `COPY`, has locked this table and is about to write it.
    pub before_writing: fn(TableId),
    /// `COMMIT PREPARED` is about to run, with this name.
    pub committing_prepared: fn(&str),
    /// `SET TRANSACTION SNAPSHOT` was given something that PostgreSQL did not export.
    pub importing: fn(&str),
    /// `SET TRANSACTION SNAPSHOT` has imported a snapshot that PostgreSQL exported.
    pub imported: fn(),
    /// A command is about to lock these tables or views exclusively. It returns what each view's
    /// rebuild would need.
    pub locks_for_rebuilds: fn(&[TableId]) -> Vec<command_locks::RebuildLock>,
    /// A command may be about to replace this table's rows. `TRUNCATE` has yet to lock it, and by
    /// then the name may mean another table.
    pub replacing: fn(TableId),
    /// `CLUSTER` has replaced the rows of a table with our triggers by those of an SQL index.
    pub replaced: fn(TableId),
    /// A utility command is about to begin or has succeeded. [`command_depth`] does not count it.
    pub between_commands: fn(),
    /// A table with our triggers has had its rows moved, unchanged, from one storage to another.
    pub moved: fn(TableId, TableStorage, TableStorage),
    /// `DROP TABLE` has locked these tables, and has yet to delete anything.
    pub dropping_tables: fn(&[TableId]),
    /// `DROP VIEW` is about to run, and has yet to lock this view or to check its owner.
    pub before_dropping_view: fn(TableId),
    /// `DROP EXTENSION` is about to run.
    pub before_dropping_extensions: fn(),
    pub dropping_extension: fn(),
    /// A command is changing what may be a [`Dependency`] of some index, and need not lock its table.
    pub redefining: fn(),
    /// `CREATE DATABASE` has made one with this name, and has yet to commit.
    pub created_database: fn(&str),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TransactionEvent {
    /// The transaction has made its last change. An error still aborts it, and so may others later.
    BeforeCommit,
    BeforePrepare,
    /// The transaction has committed, been prepared or aborted, and still holds its locks. The
    /// callback must not fail.
    Ended,
}

struct InstalledHooks {
    hooks: Hooks,
    next_utility: pg_sys::ProcessUtility_hook_type,
    next_access: pg_sys::object_access_hook_type,
    next_finish: pg_sys::ExecutorFinish_hook_type,
    next_end: pg_sys::ExecutorEnd_hook_type,
    next_permissions: pg_sys::ExecutorCheckPerms_hook_type,
}

static INSTALLED: OnceLock<InstalledHooks> = OnceLock::new();

pub fn is_preloading() -> bool {
    // SAFETY: it is this process's own variable.
    unsafe { pg_sys::process_shared_preload_libraries_in_progress }
}

/// Makes PostgreSQL refuse settings with this prefix that we have not defined.
pub fn reserve_settings(prefix: &CStr) {
    // SAFETY: it copies the string.
    unsafe { pg_sys::MarkGUCPrefixReserved(prefix.as_ptr()) }
}

pub fn install_hooks(hooks: Hooks) {
    // SAFETY: the library is being loaded, and is never unloaded.
    unsafe {
        let next_utility = pg_sys::ProcessUtility_hook;
        let next_access = pg_sys::object_access_hook;
        let next_finish = pg_sys::ExecutorFinish_hook;
        let next_end = pg_sys::ExecutorEnd_hook;
        let next_permissions = pg_sys::ExecutorCheckPerms_hook;
        let installed = InstalledHooks {
            hooks,
            next_utility,
            next_access,
            next_finish,
            next_end,
            next_permissions,
        };
        if INSTALLED.set(installed).is_ok() {
            pg_sys::ExecutorCheckPerms_hook = Some(on_permissions);
            pg_sys::ProcessUtility_hook = Some(on_utility);
            pg_sys::object_access_hook = Some(on_access);
            pg_sys::ExecutorFinish_hook = Some(on_finish);
            pg_sys::ExecutorEnd_hook = Some(on_end);
            open_queries::install_hook();
            pg_sys::RegisterXactCallback(Some(on_transaction), null_mut());
            pg_sys::RegisterSubXactCallback(Some(on_subtransaction), null_mut());
        }
    }
}

fn installed() -> &'static InstalledHooks {
    INSTALLED.get().expect("it is set before any hook")
}

#[pg_guard]
unsafe extern "C-unwind" fn on_transaction(event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    use pg_sys::XactEvent::*;
    if matches!(event, XACT_EVENT_ABORT | XACT_EVENT_PARALLEL_ABORT) {
        forget_commands(Subtransaction(0));
    }
    if event == XACT_EVENT_COMMIT {
        running_commands::forget_unannounced();
    }
    // No hook precedes the rows that logical replication applies, but each of its workers commits a
    // transaction while it starts.
    if event == XACT_EVENT_PRE_COMMIT && transaction::is_replication_worker() {
        ChangedRowCounts::keep_always();
    }
    if event == XACT_EVENT_PRE_COMMIT {
        complete_swapped_indexes();
    }
    (installed().hooks.ending)(match event {
        XACT_EVENT_PRE_COMMIT => TransactionEvent::BeforeCommit,
        XACT_EVENT_PRE_PREPARE => TransactionEvent::BeforePrepare,
        XACT_EVENT_PARALLEL_PRE_COMMIT => return,
        _ => {
            open_queries::transaction_ends();
            super::started_queries::transaction_ends();
            TransactionEvent::Ended
        }
    });
}

/// `REINDEX CONCURRENTLY` commits after each of its steps, one of which swaps the new indexes in.
fn complete_swapped_indexes() {
    let new_indexes = with_innermost(|it| std::mem::take(&mut it.new_indexes)).unwrap_or_default();
    for index in new_indexes {
        if toast_index::is_valid(index) {
            toast_index::add_recently_dead_chunks(index);
        } else {
            with_innermost(|it| it.new_indexes.push(index));
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn on_subtransaction(
    event: pg_sys::SubXactEvent::Type,
    subtransaction: pg_sys::SubTransactionId,
    _parent: pg_sys::SubTransactionId,
    _argument: *mut c_void,
) {
    if event == pg_sys::SubXactEvent::SUBXACT_EVENT_ABORT_SUB {
        forget_commands(Subtransaction(subtransaction));
        open_queries::roll_back(Subtransaction(subtransaction));
        (installed().hooks.rolled_back)(Subtransaction(subtransaction));
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn on_access(
    access: pg_sys::ObjectAccessType::Type,
    class: Oid,
    object: Oid,
    part: c_int,
    argument: *mut c_void,
) {
    if let Some(next) = installed().next_access {
        // SAFETY: the next hook gets our own arguments.
        unsafe {
            pg_sys::ffi::pg_guard_ffi_boundary(|| next(access, class, object, part, argument))
        };
    }
    if access == pg_sys::ObjectAccessType::OAT_POST_CREATE && class == pg_sys::RelationRelationId {
        notice_unannounced_vacuum();
    }
    if access == pg_sys::ObjectAccessType::OAT_DROP {
        report_dropped_tables();
        if class == pg_sys::RelationRelationId {
            running_commands::record_drop(TableId(object.to_u32()), part as i16);
        }
    }
    if let Some(redefined) = Dependency::redefined_by(access, class, object, part) {
        redefined.lock(LockMode::Write).acquire();
        (installed().hooks.redefining)();
    }
    // SAFETY: it only reads the catalogues.
    let is_ours = || object == unsafe { pg_sys::get_extension_oid(c"snapdex".as_ptr(), true) };
    if access == pg_sys::ObjectAccessType::OAT_DROP
        && class == pg_sys::ExtensionRelationId
        && is_ours()
    {
        (installed().hooks.dropping_extension)();
    } else if access == pg_sys::ObjectAccessType::OAT_DROP && class == pg_sys::TriggerRelationId {
        triggers::before_drop(object);
    } else if access == pg_sys::ObjectAccessType::OAT_POST_CREATE
        && class == pg_sys::RelationRelationId
        && is_reindexing()
    {
        with_innermost(|it| it.new_indexes.push(TableId(object.to_u32())));
    } else if access == pg_sys::ObjectAccessType::OAT_POST_ALTER && class == PG_INHERITS.into() {
        with_innermost(|it| it.reparented.push(TableId(object.to_u32())));
    } else if access == pg_sys::ObjectAccessType::OAT_POST_CREATE
        && class == pg_sys::RelationRelationId
        && with_innermost(|it| matches!(it.kind, NodeTag::T_CreateStmt | NodeTag::T_ViewStmt))
            == Some(true)
    {
        let first = with_innermost(|it| *it.created_table.get_or_insert(TableId(object.to_u32())));
        first.into_iter().for_each(super::dump_session::note_created);
    } else if access == pg_sys::ObjectAccessType::OAT_POST_ALTER
        && class == pg_sys::RelationRelationId
        && part > 0
    {
        let table = TableId(object.to_u32());
        running_commands::record_altered_column(ColumnId { table, number: part as i16 });
    } else if access == pg_sys::ObjectAccessType::OAT_TRUNCATE {
        (installed().hooks.replacing)(TableId(object.to_u32()));
    } else if access == pg_sys::ObjectAccessType::OAT_POST_ALTER
        && class == pg_sys::RelationRelationId
        && with_innermost(|it| it.only_moves_rows) == Some(true)
    {
        report_move(TableId(object.to_u32()));
    } else if access == pg_sys::ObjectAccessType::OAT_DROP
        && let Some(table) = with_innermost(|it| it.copied_by_index.take()).flatten()
    {
        // `CLUSTER` is dropping the old storage, so the new one and its TOAST table are in place.
        (installed().hooks.replaced)(table);
    }
}

/// A table's own turn to be dropped comes too late to read it, as its TOAST table has gone by then.
fn report_dropped_tables() {
    let Some(names) = with_innermost(|it| it.dropped_names.take()).flatten() else { return };
    // SAFETY: the running command has this list, of lists of strings.
    let find = |name| unsafe { TableId::of_name_list(name) };
    // SAFETY: as above.
    let tables = unsafe { elements(names) }.into_iter().filter_map(find);
    let locked = Vec::from_iter(tables.filter(|table| table.is_locked(LockMode::Exclusive)));
    (installed().hooks.dropping_tables)(&locked);
}

/// Records a `VACUUM FULL` that an earlier hook runs without calling ours, as TimescaleDB's does.
///
/// A `VACUUM` can only be a client's own statement. For each table it begins a transaction and creates
/// the new heap, which brings us here before any user's code can run or open another portal.
fn notice_unannounced_vacuum() {
    // SAFETY: the portal is null or running, and one with that tag has one utility statement.
    unsafe {
        let Some(portal) = pg_sys::ActivePortal.as_ref() else { return };
        if portal.commandTag == pg_sys::CommandTag::CMDTAG_VACUUM && command_depth() == 0 {
            begin_command(
                (*elements::<pg_sys::PlannedStmt>(portal.stmts)[0]).utilityStmt,
                portal.sourceText,
            );
            with_innermost(|it| it.is_unannounced = true);
        }
    }
}

version::permissions_hook!(on_permissions, report_written_tables, installed().next_permissions);

/// The executor and `COPY` both call this with their tables locked, before they touch a row.
#[pg_guard]
unsafe extern "C-unwind" fn report_written_tables(tables: *mut pg_sys::List) {
    // SAFETY: the list is a range table.
    unsafe {
        for entry in elements::<pg_sys::RangeTblEntry>(tables) {
            if (*entry).rtekind == pg_sys::RTEKind::RTE_RELATION
                && (*entry).rellockmode == LockMode::Write as c_int
            {
                (installed().hooks.before_writing)(TableId((*entry).relid.to_u32()));
            }
        }
    }
}

/// The command has changed the table's row in `pg_class`, but still sees the old storage.
fn report_move(id: TableId) {
    let is_cluster = with_innermost(|it| it.kind == NodeTag::T_ClusterStmt) == Some(true);
    let Some(table) = Table::open(id, LockMode::Held) else { return };
    let scanned = is_cluster.then(|| planner::index_that_cluster_scans(&table)).flatten();
    if let Some(index) = &scanned {
        planner::expect_pinned_rows_kept(&table, index);
    }
    if triggers::state(&table) == TriggerState::Absent {
        return;
    }
    if scanned.is_some() {
        // A damaged SQL index loses or repeats versions, so this copy counts as a rewrite.
        (installed().hooks.replacing)(id);
        with_innermost(|it| it.copied_by_index = Some(id));
    } else if let Some((from, to)) = TableStorage::before_and_after(id) {
        (installed().hooks.moved)(id, from, to);
    }
}

/// Records that a command begins, and returns how many were running before.
#[pg_guard]
unsafe extern "C-unwind" fn begin_command(
    command: *mut pg_sys::Node,
    text: *const c_char,
) -> usize {
    // SAFETY: each node's type is checked before it is used, and an ALTER TABLE has a list of
    // subcommands.
    let only_moves_rows = unsafe {
        match (*command).type_ {
            NodeTag::T_VacuumStmt | NodeTag::T_ClusterStmt | NodeTag::T_AlterTableMoveAllStmt => {
                true
            }
            NodeTag::T_AlterTableStmt => {
                elements::<pg_sys::AlterTableCmd>((*command.cast::<pg_sys::AlterTableStmt>()).cmds)
                    .into_iter()
                    .all(|part| (*part).subtype == pg_sys::AlterTableType::AT_SetTableSpace)
            }
            _ => false,
        }
    };
    // SAFETY: it is a node.
    let kind = unsafe { (*command).type_ };
    // SAFETY: its type is checked first.
    let drop =
        (kind == NodeTag::T_DropStmt).then(|| unsafe { &*command.cast::<pg_sys::DropStmt>() });
    if drop.is_some_and(|it| it.removeType == pg_sys::ObjectType::OBJECT_EXTENSION) {
        (installed().hooks.before_dropping_extensions)();
    }
    if let Some(drop) = drop.filter(|it| it.removeType == pg_sys::ObjectType::OBJECT_VIEW) {
        // SAFETY: it has a list of lists of strings.
        let views =
            unsafe { elements(drop.objects).into_iter().map(|it| TableId::of_name_list(it)) };
        views.flatten().for_each(installed().hooks.before_dropping_view);
    }
    let drop = drop.filter(|it| it.removeType == pg_sys::ObjectType::OBJECT_TABLE);
    // SAFETY: its type is checked first, and its names are null or strings.
    let column_names = (kind == NodeTag::T_RenameStmt)
        .then(|| unsafe { &*command.cast::<pg_sys::RenameStmt>() })
        .filter(|it| it.renameType == pg_sys::ObjectType::OBJECT_COLUMN)
        .and_then(|it| unsafe { string(it.subname).zip(string(it.newname)) });
    // SAFETY: its type is checked first.
    let renames_label = kind == NodeTag::T_AlterEnumStmt
        && !unsafe { (*command.cast::<pg_sys::AlterEnumStmt>()).oldVal }.is_null();
    // SAFETY: its type is checked first, and its name is a string.
    let new_database = (kind == NodeTag::T_CreatedbStmt)
        .then(|| unsafe { string((*command.cast::<pg_sys::CreatedbStmt>()).dbname) })
        .flatten();
    // SAFETY: its type is checked first, and its name is null or a string.
    let setting = (kind == NodeTag::T_VariableSetStmt)
        .then(|| unsafe { string((*command.cast::<pg_sys::VariableSetStmt>()).name) });
    setting.flatten().inspect(|name| super::dump_session::note_setting(name));
    (installed().hooks.between_commands)();
    open_queries::statement_begins();
    let subtransaction = transaction::subtransaction();
    let command = RunningUtilityCommand {
        subtransaction,
        only_moves_rows,
        kind,
        copied_by_index: None,
        new_indexes: Vec::new(),
        is_unannounced: false,
        dropped_names: drop.map(|it| it.objects),
        reparented: Vec::new(),
        created_table: None,
        new_database,
        renames_label,
        column_names,
        altered_tables: Vec::new(),
        former_mark_options: Vec::new(),
        dropped: Vec::new(),
        // SAFETY: it is a command.
        executed_text: unsafe { super::started_queries::executed_text(command) },
        // SAFETY: it is a command.
        early_locks: unsafe {
            command_locks::take(command, text, installed().hooks.locks_for_rebuilds)
        },
    };
    running_commands::push(command)
}

/// Records that a command has succeeded. `depth` is what [`begin_command`] returned for it.
#[pg_guard]
unsafe extern "C-unwind" fn end_command(depth: usize) {
    let new_database = with_innermost(|it| it.new_database.take()).flatten();
    command_locks::release_all();
    running_commands::truncate(depth);
    (installed().hooks.between_commands)();
    open_queries::statement_ends();
    new_database.inspect(|name| (installed().hooks.created_database)(name));
}

/// This has no `pg_guard`, so that the errors of other commands pass through it unchanged. That is
/// safe because it has no values to drop while it runs them.
unsafe extern "C-unwind" fn on_utility(
    planned: *mut pg_sys::PlannedStmt,
    text: *const c_char,
    is_read_only: bool,
    context: pg_sys::ProcessUtilityContext::Type,
    parameters: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
    destination: *mut pg_sys::DestReceiver,
    completion: *mut pg_sys::QueryCompletion,
) {
    // SAFETY: the next hook gets our own arguments, or a copy of the command.
    unsafe {
        before_command((*planned).utilityStmt);
        let planned = import_token(planned);
        let planned = own_tables::without_forced_truncation(planned);
        let planned = all_triggers::sparing_ours(planned);
        let depth = begin_command((*planned).utilityStmt, text);
        let imports = snapshot_argument((*planned).utilityStmt).is_some();
        let next = installed().next_utility.unwrap_or(standard_ProcessUtility);
        next(
            planned,
            text,
            is_read_only,
            context,
            parameters,
            environment,
            destination,
            completion,
        );
        // `planned` may have been freed by now, as it is when a procedure rolls back.
        if imports {
            report_import();
        }
        end_command(depth);
    }
}

/// Like [`on_utility`], this has no `pg_guard`, so that errors pass through it unchanged.
unsafe extern "C-unwind" fn on_finish(query: *mut pg_sys::QueryDesc) {
    // SAFETY: the query has run, and the next hook gets it.
    unsafe {
        let has_rows = (*query).operation != pg_sys::CmdType::CMD_SELECT
            && (*(*query).estate).es_processed > 0;
        if has_rows || (*(*query).plannedstmt).hasModifyingCTE {
            record_write();
        }
        installed().next_finish.unwrap_or(standard_ExecutorFinish)(query);
    }
}

/// Like [`on_utility`], this has no `pg_guard`.
unsafe extern "C-unwind" fn on_end(query: *mut pg_sys::QueryDesc) {
    // SAFETY: the next hook gets our own argument.
    unsafe {
        installed().next_end.unwrap_or(standard_ExecutorEnd)(query);
        open_queries::query_ends(query);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn record_write() {
    if transaction::is_in_subtransaction() {
        (installed().hooks.writing)();
    }
}

unsafe extern "C-unwind" {
    fn standard_ExecutorFinish(query: *mut pg_sys::QueryDesc);
    fn standard_ExecutorEnd(query: *mut pg_sys::QueryDesc);
    fn standard_ProcessUtility(
        planned: *mut pg_sys::PlannedStmt,
        text: *const c_char,
        is_read_only: bool,
        context: pg_sys::ProcessUtilityContext::Type,
        parameters: pg_sys::ParamListInfo,
        environment: *mut pg_sys::QueryEnvironment,
        destination: *mut pg_sys::DestReceiver,
        completion: *mut pg_sys::QueryCompletion,
    );
}

#[pg_guard]
unsafe extern "C-unwind" fn before_command(command: *mut pg_sys::Node) {
    let hooks = &installed().hooks;
    // SAFETY: each node's type is checked before it is used.
    unsafe {
        if is_a(command, NodeTag::T_TransactionStmt) {
            let command = &*command.cast::<pg_sys::TransactionStmt>();
            if command.kind == pg_sys::TransactionStmtKind::TRANS_STMT_COMMIT_PREPARED {
                (hooks.committing_prepared)(&string(command.gid).unwrap_or_default());
            }
        } else if is_a(command, NodeTag::T_TruncateStmt)
            || (is_a(command, NodeTag::T_CopyStmt) && (*command.cast::<pg_sys::CopyStmt>()).is_from)
        {
            record_write();
        }
    }
}

/// The string that the command has, if it is `SET TRANSACTION SNAPSHOT`.
unsafe fn snapshot_argument(command: *mut pg_sys::Node) -> Option<*const c_char> {
    // SAFETY: the node's type is checked before it is used, and the grammar gives this SET a name
    // and one string.
    unsafe {
        let command = is_a(command, NodeTag::T_VariableSetStmt)
            .then(|| &*command.cast::<pg_sys::VariableSetStmt>())?;
        (command.kind == pg_sys::VariableSetKind::VAR_SET_MULTI
            && CStr::from_ptr(command.name) == c"TRANSACTION SNAPSHOT")
            .then(|| (*elements::<pg_sys::A_Const>(command.args)[0]).val.sval.sval.cast_const())
    }
}

/// Returns the command itself, unless it imports one of our tokens, which PostgreSQL would refuse.
/// That is done here, and the later hooks get a `SET TRANSACTION` that has its text and no effect.
#[pg_guard]
unsafe extern "C-unwind" fn import_token(
    planned: *mut pg_sys::PlannedStmt,
) -> *mut pg_sys::PlannedStmt {
    // SAFETY: the copy is of that SET, and is in the portal's memory.
    unsafe {
        let argument = snapshot_argument((*planned).utilityStmt).and_then(|it| string(it));
        let Some(token) = argument.filter(|it| !it.contains('-')) else { return planned };
        (installed().hooks.importing)(&token);
        planner::avoid_newer_indexes();
        let copy = pg_sys::copyObjectImpl(planned.cast()).cast::<pg_sys::PlannedStmt>();
        let command = &mut *(*copy).utilityStmt.cast::<pg_sys::VariableSetStmt>();
        command.name = pg_sys::pstrdup(c"TRANSACTION".as_ptr());
        command.args = null_mut();
        copy
    }
}

/// PostgreSQL has imported one of its own snapshots, which may have come from a pin.
#[pg_guard]
unsafe extern "C-unwind" fn report_import() {
    (installed().hooks.imported)();
    planner::avoid_newer_indexes();
}
