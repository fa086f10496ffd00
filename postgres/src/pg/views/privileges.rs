//! What `SELECT * FROM view` asks of the current role, beyond the privilege on the view itself.

use std::ptr::null_mut;

use pgrx::pg_sys::{self, HeapTuple, Oid};

use super::node::Node;
use super::reachable::Reachable;
use crate::pg::system_catalogue::{dependencies, scan};
use crate::pg::table_identity::PG_REWRITE;
use crate::pg::{LockMode, Table, TableId, version};

impl Table {
    /// Locks a view's tables, and fails if the view's owner may not read them or the current role may not
    /// call its functions. Under `security_invoker`, it is the current role that must read the tables.
    pub fn expect_view_privileges(&self) {
        self.base_tables().into_iter().for_each(|id| _ = Table::open(id, LockMode::Read));
        for node in self.view_query().map(Node::descendants).unwrap_or_default() {
            if let Some(query) = node.cast() {
                // SAFETY: the relation cache has noted in each of the view's queries whose privileges count.
                unsafe { version::expect_table_privileges(query) };
            }
            for function in node.functions().into_iter().filter(|&it| !version::may_execute(it)) {
                let (outcome, kind) =
                    (pg_sys::AclResult::ACLCHECK_NO_PRIV, pg_sys::ObjectType::OBJECT_FUNCTION);
                // SAFETY: the view depends on the function, so that has a name.
                unsafe { pg_sys::aclcheck_error(outcome, kind, pg_sys::get_func_name(function)) };
            }
        }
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

    /// Whether this transaction has made or changed a function, a type or the like that the view uses.
    /// No other can then evaluate the view's expressions.
    pub fn uses_uncommitted_objects(&self) -> bool {
        // SAFETY: the tuple's page is pinned.
        let if_own = |tuple: HeapTuple| unsafe {
            pg_sys::TransactionIdIsCurrentTransactionId(version::xmin((*tuple).t_data))
                .then_some(())
        };
        let is_own = |(class, object): (Oid, Oid)| {
            // SAFETY: each catalogue of such objects has an index on their OIDs, in its first column.
            let index = unsafe { pg_sys::get_object_oid_index(class) }.to_u32();
            class != pg_sys::RelationRelationId
                && !scan(class, index, 1, object, null_mut(), if_own).is_empty()
        };
        // SAFETY: a view has `numLocks` rules.
        let rules = unsafe {
            let all = &*self.relation().rd_rules;
            Vec::from_iter((0..all.numLocks as usize).map(|at| (**all.rules.add(at)).ruleId))
        };
        let used =
            rules.into_iter().flat_map(|rule| dependencies(PG_REWRITE.into(), rule, null_mut()));
        let (functions, others): (Vec<_>, _) =
            used.partition(|it| it.0 == pg_sys::ProcedureRelationId);
        let Reachable { functions, .. } =
            Reachable::from(functions.into_iter().map(|it| it.1), [], null_mut());
        functions.iter().map(|it| (pg_sys::ProcedureRelationId, it.0)).chain(others).any(is_own)
    }
}
