//! Taking a command's exclusive locks early, together with those of the rebuilds that it may cause.
//!
//! They only prevent deadlocks. The command and each rebuild take their own locks again, so it does no
//! harm if a name has come to mean another table meanwhile.

use std::ffi::c_char;
use std::ptr::null_mut;

use pgrx::pg_sys::AlterTableType::{AT_AddColumn, AT_AlterColumnType};
use pgrx::pg_sys::{self, NodeTag};

use super::foreseen_changes::will_change;
use super::running_commands::with_innermost;
use super::table_identity::has_trigger_rows;
use super::{Lock, LockMode, TableId, elements, lock_together, transaction};

/// An indexed view, and a lock that is held on its account.
pub type RebuildLock = (TableId, Lock);

/// # Safety
/// The node is a utility command, and `text` is its source.
pub(super) unsafe fn take(
    command: *mut pg_sys::Node,
    text: *const c_char,
    needed: fn(&[TableId]) -> Vec<RebuildLock>,
) -> Vec<RebuildLock> {
    // SAFETY: the caller guarantees this.
    let mut exclusive = unsafe { replaced_by(command) };
    exclusive.retain(|&it| it.is_view() || has_trigger_rows(it));
    // SAFETY: it is this process's own variable.
    if exclusive.is_empty() || unsafe { pg_sys::XactReadOnly } {
        return Vec::new();
    }
    let mut locks = needed(&exclusive);
    // SAFETY: the caller guarantees this. Only a TRUNCATE has several tables.
    if !locks.is_empty() && !unsafe { will_change(command, text, exclusive[0]) } {
        return Vec::new();
    }
    if let Some(&(view, _)) = locks.first() {
        // To ask for the weaker locks on a table first would be to upgrade them.
        locks.splice(
            ..0,
            exclusive.iter().map(|&it| (view, Lock::on_table(it, LockMode::Exclusive))),
        );
        lock_together(locks.iter().map(|(_, lock)| *lock));
    }
    locks
}

/// Releases the innermost command's locks for a view whose rebuild has no more writers to wait for.
pub fn release_of(view: TableId) {
    release(|it| it == view);
}

pub(super) fn release_all() {
    release(|_| true);
}

fn release(is_done: impl Fn(TableId) -> bool) {
    let done = with_innermost(|command| {
        let is_ours = command.subtransaction == transaction::subtransaction();
        Vec::from_iter(command.early_locks.extract_if(.., |(view, _)| is_ours && is_done(*view)))
    });
    done.into_iter().flatten().for_each(|(_, lock)| lock.release());
}

/// The tables and views whose rows the command may replace, as far as this role may do that.
unsafe fn replaced_by(command: *mut pg_sys::Node) -> Vec<TableId> {
    // SAFETY: each node's type is checked before it is used, and its lists have such elements.
    unsafe {
        let name = match (*command).type_ {
            NodeTag::T_TruncateStmt => return truncated_by(&*command.cast()),
            NodeTag::T_ViewStmt => {
                let pg_sys::ViewStmt { view, replace, .. } = *command.cast();
                // It replaces no namesake in a later schema of the search path.
                let is_replaced = |found: TableId| {
                    pg_sys::get_rel_namespace(found.oid())
                        == pg_sys::RangeVarGetCreationNamespace(view)
                };
                (replace && TableId::of_name(view).is_some_and(is_replaced)).then_some(view)
            }
            NodeTag::T_RenameStmt => {
                let rename = &*command.cast::<pg_sys::RenameStmt>();
                let is_column = rename.renameType == pg_sys::ObjectType::OBJECT_COLUMN;
                is_column
                    .then_some(rename.relation)
                    .filter(|&it| TableId::of_name(it).is_some_and(TableId::is_view))
            }
            NodeTag::T_AlterTableStmt => {
                let alter = &*command.cast::<pg_sys::AlterTableStmt>();
                let mut parts = elements::<pg_sys::AlterTableCmd>(alter.cmds).into_iter();
                parts
                    .any(|it| [AT_AlterColumnType, AT_AddColumn].contains(&(*it).subtype))
                    .then_some(alter.relation)
            }
            _ => None,
        };
        Vec::from_iter(name.and_then(|it| TableId::of_name(it)).filter(|it| it.is_owned()))
    }
}

fn truncated_by(command: &pg_sys::TruncateStmt) -> Vec<TableId> {
    unsafe extern "C-unwind" {
        fn heap_truncate_find_FKs(tables: *mut pg_sys::List) -> *mut pg_sys::List;
    }
    // SAFETY: the command has a list of names, and the other lists have OIDs.
    unsafe {
        let mut tables = Vec::from_iter(
            elements(command.relations).into_iter().filter_map(|it| TableId::of_name(it)),
        );
        let mut may_have_more = command.behavior == pg_sys::DropBehavior::DROP_CASCADE;
        while may_have_more {
            let known =
                tables.iter().fold(null_mut(), |list, it| pg_sys::lappend_oid(list, it.oid()));
            let more = TableId::all_in(pg_sys::ffi::pg_guard_ffi_boundary(|| {
                heap_truncate_find_FKs(known)
            }));
            may_have_more = !more.is_empty();
            tables.extend(more);
        }
        tables.retain(|it| it.allows(pg_sys::ACL_TRUNCATE));
        tables
    }
}
