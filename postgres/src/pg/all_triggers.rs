//! Keeping our triggers out of `ALTER TABLE … DISABLE TRIGGER ALL` and `ENABLE TRIGGER ALL`.
//!
//! Fixtures and `pg_restore --disable-triggers` use these to suspend foreign keys. They leave SQL
//! indexes working, and so they do ours: `ALL` is replaced by `USER` and the name of each other
//! internal trigger. The command then needs the same privileges as it does without an index.

use std::ptr::null_mut;

use pgrx::pg_sys::AlterTableType::{
    AT_DisableTrig, AT_DisableTrigAll, AT_DisableTrigUser, AT_EnableTrig, AT_EnableTrigAll,
    AT_EnableTrigUser,
};
use pgrx::pg_sys::{self, AlterTableCmd, AlterTableStmt, NodeTag, PlannedStmt};
use pgrx::{is_a, pg_guard};

use super::{LockMode, Table, TableId, elements, triggers};

/// The command itself, or a copy of it that does not touch our triggers.
#[pg_guard]
pub(super) unsafe extern "C-unwind" fn sparing_ours(planned: *mut PlannedStmt) -> *mut PlannedStmt {
    // SAFETY: the node's type is checked before it is used, and it has a list of subcommands. The
    // copies are in the portal's memory, as PostgreSQL's own would be.
    unsafe {
        if !is_a((*planned).utilityStmt, NodeTag::T_AlterTableStmt) || pg_sys::XactReadOnly {
            return planned;
        }
        let replacements = |part: *mut AlterTableCmd| {
            let all = [
                (AT_DisableTrigAll, AT_DisableTrigUser, AT_DisableTrig),
                (AT_EnableTrigAll, AT_EnableTrigUser, AT_EnableTrig),
            ];
            all.into_iter().find(|it| it.0 == (*part).subtype)
        };
        let parts = elements((*(*planned).utilityStmt.cast::<AlterTableStmt>()).cmds);
        if !parts.into_iter().any(|part| replacements(part).is_some()) {
            return planned;
        }

        // This checks privileges and takes the lock, just as the command is about to.
        let copy = pg_sys::copyObjectImpl(planned.cast()).cast::<PlannedStmt>();
        let command = (*copy).utilityStmt.cast::<AlterTableStmt>();
        let lock = pg_sys::AlterTableGetLockLevel((*command).cmds);
        let id = TableId(pg_sys::AlterTableLookupRelation(command, lock).to_u32());
        if !triggers::are_in_catalogue(id) {
            return planned;
        }
        let table = Table::open(id, LockMode::Held).expect("it is locked");
        let others = triggers::other_internal_names(&table);

        for part in elements(std::mem::replace(&mut (*command).cmds, null_mut())) {
            (*command).cmds = pg_sys::lappend((*command).cmds, part);
            let part = part.cast::<AlterTableCmd>();
            let Some((_, of_users, by_name)) = replacements(part) else { continue };
            (*part).subtype = of_users;
            for name in &others {
                let named = pg_sys::copyObjectImpl(part.cast()).cast::<AlterTableCmd>();
                (*named).subtype = by_name;
                (*named).name = pg_sys::pstrdup(name.as_ptr());
                (*command).cmds = pg_sys::lappend((*command).cmds, named.cast());
            }
        }
        copy
    }
}
