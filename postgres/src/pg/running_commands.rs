//! The utility commands that are running, one within another, and what the hooks have seen each do.

use std::cell::RefCell;

use pgrx::pg_sys::{self, NodeTag};

use super::transaction::Subtransaction;
use super::{ColumnId, TableId, string};

/// A utility command that is running.
pub(super) struct RunningUtilityCommand {
    pub subtransaction: Subtransaction,
    /// Whether it is known to keep every row as it is, if it gives a table new storage.
    pub only_moves_rows: bool,
    pub kind: NodeTag,
    /// For `CLUSTER`, the table that it has just copied by scanning an SQL index.
    pub copied_by_index: Option<TableId>,
    /// For `REINDEX CONCURRENTLY`, the SQL indexes that it has made and has yet to swap in.
    pub new_indexes: Vec<TableId>,
    /// Whether it bypassed our hook, so that we will not hear of its end.
    pub is_unannounced: bool,
    /// For `DROP TABLE`, its list of names, until it begins to delete.
    pub dropped_names: Option<*mut pg_sys::List>,
    /// The tables that it has detached from their parents, or attached.
    pub reparented: Vec<TableId>,
    /// For `CREATE TABLE` or `CREATE VIEW`, the first relation that it has made itself.
    pub created_table: Option<TableId>,
    /// For `CREATE DATABASE`, the name.
    pub new_database: Option<String>,
    /// Whether it renames a label of an enum.
    pub renames_label: bool,
    /// For `RENAME COLUMN`, the former and the new name.
    pub column_names: Option<(String, String)>,
    /// The tables in which it has altered a column.
    pub altered_tables: Vec<TableId>,
    /// For `ALTER TABLE`, each column that it has altered, and what that had in the option for its mark.
    pub former_mark_options: Vec<(ColumnId, Option<String>)>,
    /// The text of the prepared statement that it executes, or null. It is only compared.
    pub executed_text: *const std::ffi::c_char,
    /// The locks that were taken for it before it began.
    pub early_locks: Vec<super::command_locks::RebuildLock>,
    /// The relations and the columns that it has dropped.
    pub dropped: Vec<DroppedName>,
}

/// What a relation or one of its columns was called until it was dropped.
pub(super) enum DroppedName {
    Relation(TableId, String),
    Column(TableId, String),
}

thread_local! {
    /// The outermost is first. One that fails stays here until its (sub)transaction aborts.
    static COMMANDS: RefCell<Vec<RunningUtilityCommand>> = const { RefCell::new(Vec::new()) };
}

/// Whether a command such as `CLUSTER` is running, which may be copying a table to new storage.
pub fn is_moving_rows() -> bool {
    COMMANDS.with_borrow(|all| all.iter().any(|it| it.only_moves_rows))
}

/// Whether an `ALTER TABLE` or a `TRUNCATE` is running. Each can call functions before it replaces
/// the rows.
pub fn is_altering_or_truncating() -> bool {
    let kinds = [NodeTag::T_AlterTableStmt, NodeTag::T_TruncateStmt];
    COMMANDS.with_borrow(|all| all.iter().any(|it| kinds.contains(&it.kind)))
}

/// Whether the innermost command adds or renames a label of an enum.
pub fn is_altering_an_enum() -> bool {
    with_innermost(|it| it.kind == NodeTag::T_AlterEnumStmt) == Some(true)
}

/// Whether the innermost command is a `SET SCHEMA`.
pub fn is_setting_a_schema() -> bool {
    with_innermost(|it| it.kind == NodeTag::T_AlterObjectSchemaStmt) == Some(true)
}

/// Whether the innermost command gives any object another name or schema.
pub fn is_renaming() -> bool {
    is_setting_a_schema() || with_innermost(|it| it.kind == NodeTag::T_RenameStmt) == Some(true)
}

/// Whether the innermost command is a `REINDEX`.
pub fn is_reindexing() -> bool {
    with_innermost(|it| it.kind == NodeTag::T_ReindexStmt) == Some(true)
}

/// Whether the innermost command was run by an `ALTER TABLE` that has yet to finish.
pub fn is_nested_in_alteration() -> bool {
    COMMANDS
        .with_borrow(|all| all.iter().rev().skip(1).any(|it| it.kind == NodeTag::T_AlterTableStmt))
}

/// Whether the innermost command has given a table a parent, or taken that away.
pub fn has_reparented_tables() -> bool {
    with_innermost(|it| !it.reparented.is_empty()) == Some(true)
}

/// The tables that the innermost command has detached from their parents.
pub fn detached_tables() -> Vec<TableId> {
    let tables = with_innermost(|it| it.reparented.clone()).unwrap_or_default();
    tables.into_iter().filter(|&table| table.root() == table).collect()
}

/// Whether a command that has yet to finish has detached the table from its parent.
pub fn is_detaching(table: TableId) -> bool {
    COMMANDS.with_borrow(|all| all.iter().any(|it| it.reparented.contains(&table)))
        && table.root() == table
}

/// The table that the innermost command has made, if that is a `CREATE TABLE` or `CREATE VIEW`.
pub fn created_table() -> Option<TableId> {
    with_innermost(|it| it.created_table).flatten()
}

/// The former and the new name of the table's column that the innermost command has renamed.
pub fn renamed_column(table: TableId) -> Option<(String, String)> {
    with_innermost(|it| it.column_names.clone().filter(|_| it.altered_tables.contains(&table)))?
}

/// Records that the innermost command has altered a column. The catalogues still show it as it was.
pub(super) fn record_altered_column(column: ColumnId) {
    let is_first = with_innermost(|it| {
        it.altered_tables.push(column.table);
        it.kind == NodeTag::T_AlterTableStmt
            && it.former_mark_options.iter().all(|(other, _)| *other != column)
    });
    if is_first == Some(true) && column.name().is_some() {
        let former = column.mark_option();
        with_innermost(|it| it.former_mark_options.push((column, former)));
    }
}

/// The columns that the innermost command has altered, each with its former [`ColumnId::mark_option`].
pub fn former_mark_options() -> Vec<(ColumnId, Option<String>)> {
    with_innermost(|it| it.former_mark_options.clone()).unwrap_or_default()
}

/// Records that the innermost command is about to drop a relation's column, or with 0, the relation.
pub(super) fn record_drop(table: TableId, column: i16) {
    if with_innermost(|_| ()).is_none() {
        return;
    }
    let name = match column {
        0 => Some(DroppedName::Relation(table, table.qualified_name())),
        // SAFETY: it returns null or a string.
        _ => unsafe { string(pg_sys::get_attname(table.oid(), column, true)) }
            .map(|name| DroppedName::Column(table, name)),
    };
    with_innermost(|it| it.dropped.extend(name));
}

/// The qualified name of a table that the innermost command has dropped.
pub fn dropped_table(table: TableId) -> Option<String> {
    let name = |dropped: &DroppedName| match dropped {
        DroppedName::Relation(id, name) if *id == table => Some(name.clone()),
        _ => None,
    };
    with_innermost(|it| it.dropped.iter().find_map(name))?
}

/// The names of the table's columns that the innermost command has dropped.
pub fn dropped_columns(table: TableId) -> Vec<String> {
    let name = |dropped: &DroppedName| match dropped {
        DroppedName::Column(id, name) if *id == table => Some(name.clone()),
        _ => None,
    };
    with_innermost(|it| it.dropped.iter().filter_map(name).collect()).unwrap_or_default()
}

/// How many utility commands are running, one within another.
pub fn command_depth() -> usize {
    COMMANDS.with_borrow(Vec::len)
}

pub(super) fn with_innermost<T>(work: impl FnOnce(&mut RunningUtilityCommand) -> T) -> Option<T> {
    // The variable is gone only while the process exits.
    COMMANDS.try_with(|all| all.borrow_mut().last_mut().map(work)).ok().flatten()
}

/// Forgets the commands that began in an aborted subtransaction, or in any within it.
pub(super) fn forget_commands(aborted: Subtransaction) {
    // The variable is gone only while the process exits.
    let _ = COMMANDS.try_with(|all| all.borrow_mut().retain(|it| it.subtransaction < aborted));
}

/// Forgets the commands that bypassed our hook.
pub(super) fn forget_unannounced() {
    let _ = COMMANDS.try_with(|all| all.borrow_mut().retain(|it| !it.is_unannounced));
}

/// Returns how many commands were running before.
pub(super) fn push(command: RunningUtilityCommand) -> usize {
    COMMANDS.with_borrow_mut(|all| {
        all.push(command);
        all.len() - 1
    })
}

pub(super) fn truncate(depth: usize) {
    COMMANDS.with_borrow_mut(|all| all.truncate(depth));
}

/// It is false while the process exits.
pub(super) fn is_empty() -> bool {
    COMMANDS.try_with(|all| all.borrow().is_empty()) == Ok(true)
}
