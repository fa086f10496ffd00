//! What `SELECT * FROM view` asks of the current role, beyond the privilege on the view itself.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, Oid};

use super::function::AddedFunction;
use super::node::Node;
use crate::pg::{LockMode, Table, TableId, version};

impl Table {
    /// Locks a view's tables, and fails if the view's owner may not read them or the current role may not
    /// call its functions. Under `security_invoker`, it is the current role that must read the tables.
    pub fn expect_view_privileges(&self) {
        self.base_tables().into_iter().for_each(|id| _ = Table::open(id, LockMode::Read));
        let Some(tree) = self.view_query() else { return };
        for query in tree.descendants().into_iter().filter_map(Node::cast) {
            // SAFETY: the relation cache has noted in each of the view's queries whose privileges count.
            unsafe { version::expect_table_privileges(query) };
        }
        expect_function_privileges(tree);
    }

    /// Those of a view's tables whose policies apply when the current role selects from it.
    pub fn restricted_base_tables(&self) -> Vec<TableId> {
        let role = if self.is_security_invoker() { Oid::INVALID } else { self.class().relowner };
        // SAFETY: it raises an error if policies apply although `row_security` is off.
        let is_restricted = |id: &TableId| unsafe {
            pg_sys::check_enable_rls(id.oid(), role, false) as u32
                == pg_sys::CheckEnableRlsResult::RLS_ENABLED
        };
        self.base_tables().into_iter().filter(is_restricted).collect()
    }

    pub fn is_security_invoker(&self) -> bool {
        let options = self.relation().rd_options.cast::<pg_sys::ViewOptions>();
        // SAFETY: a view's options are null or those.
        self.is_view() && unsafe { options.as_ref() }.is_some_and(|it| it.security_invoker)
    }

    /// Whether its owner has the rights of the other table's.
    pub fn has_owner_of(&self, other: TableId) -> bool {
        let owner = self.class().relowner;
        // SAFETY: it only reads the catalogues.
        other.owner().is_some_and(|it| unsafe { pg_sys::has_privs_of_role(owner, it.0.into()) })
    }
}

/// Fails unless the current role may call the functions in a tree, and those in their bodies.
fn expect_function_privileges(tree: Node) {
    // SAFETY: it reads this process's own state.
    let mut pending = vec![(tree, unsafe { pg_sys::GetUserId() })];
    let mut checked = BTreeSet::new();
    while let Some((tree, role)) = pending.pop() {
        let called = tree.descendants().into_iter().flat_map(Node::functions);
        for id in called.filter(|id| checked.insert([role.to_u32(), id.to_u32()])) {
            if !version::may_execute(role, id) {
                let outcome = pg_sys::AclResult::ACLCHECK_NO_PRIV;
                let kind = pg_sys::ObjectType::OBJECT_FUNCTION;
                // SAFETY: the view depends on the function, so that has a name.
                unsafe { pg_sys::aclcheck_error(outcome, kind, pg_sys::get_func_name(id)) };
            }
            if let Some(AddedFunction { body, defaults, runs_as, .. }) = AddedFunction::read(id) {
                pending.extend(body.map(|it| (it, runs_as.unwrap_or(role))));
                pending.extend(defaults.map(|it| (it, role)));
            }
        }
    }
}
