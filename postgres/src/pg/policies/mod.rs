//! Row-level security: which of a table's rows the current role may see.
//!
//! PostgreSQL's own rewriter picks and combines the policies, as it would for a `SELECT`. Each part of
//! the result that names no column is evaluated by PostgreSQL too, at the statement's snapshot. What
//! is left must be [comparisons](comparison) of columns with those values, joined by `AND`, `OR`,
//! `NOT` and `CASE`.

mod comparison;
mod evaluation;

use std::ptr::{null, null_mut};

use pgrx::FromDatum;
use pgrx::pg_sys::{self, Node, NodeTag};
use snapdex_query::{ColumnTest, RowCondition};
use snapdex_schema::Value;

use self::comparison::ColumnOperand;
use self::evaluation::{is_fixed, value_of};
use super::{Table, TableId, c_string, elements};

/// The error says what a policy does that a search cannot.
type PolicyResult<T = RowCondition> = Result<T, &'static str>;

const NOT_A_COMPARISON: &str =
    "does more than compare columns with values that are fixed for the statement";

impl TableId {
    /// Whether it has row-level security, for any role. A view has if one of its tables has.
    pub fn has_row_security(self) -> bool {
        let is_enabled = |id: TableId| id.class().is_some_and(|class| class.relrowsecurity);
        let tables = self.is_view().then(|| Table::peek(self, Table::base_tables)).flatten();
        is_enabled(self) || tables.into_iter().flatten().any(is_enabled)
    }
}

impl Table {
    /// Tells which policies apply to the current role, if the table has row-level security.
    pub(super) fn policies_checksum(&self) -> Option<u32> {
        // SAFETY: the table is open. The roles, which are OIDs and never NULL, are copied before any lookup
        // can rebuild its policies.
        unsafe {
            let policies =
                elements::<pg_sys::RowSecurityPolicy>(self.relation().rd_rsdesc.as_ref()?.policies);
            let roles = |it: *mut pg_sys::RowSecurityPolicy| {
                Vec::<pg_sys::Oid>::from_datum((*it).roles.into(), false)
            };
            let roles = Vec::from_iter(policies.into_iter().filter_map(roles));
            let is_member = |&role: &_| pg_sys::has_privs_of_role(pg_sys::GetUserId(), role);
            let memberships = Vec::from_iter(roles.iter().map(|it| it.iter().any(is_member)));
            let state = pg_sys::check_enable_rls(self.id().oid(), pg_sys::Oid::INVALID, true);
            Some(super::dependencies::checksum(&(state, memberships)))
        }
    }

    /// The rows that the current role's policies let it see, unless it is subject to none.
    pub fn visible_rows(&self) -> Option<PolicyResult> {
        let id = self.id();
        // SAFETY: the text is one SELECT of this table, which is locked and has no rule for that.
        unsafe {
            // It raises an error if policies apply although `row_security` is off.
            let state = pg_sys::check_enable_rls(id.oid(), pg_sys::Oid::INVALID, false);
            if state as u32 != pg_sys::CheckEnableRlsResult::RLS_ENABLED {
                return None;
            }
            let text = c_string(&format!("SELECT FROM {}", id.qualified_name()));
            let parsed = elements(pg_sys::pg_parse_query(text.as_ptr()))[0];
            let queries = pg_sys::pg_analyze_and_rewrite_fixedparams(
                parsed,
                text.as_ptr(),
                null(),
                0,
                null_mut(),
            );
            let query = elements::<pg_sys::Query>(queries)[0];
            let entry = &*elements::<pg_sys::RangeTblEntry>((*query).rtable)[0];
            assert!(entry.relid == id.oid(), "the table's schema has just been renamed");
            Some(join(
                true,
                elements(entry.securityQuals).into_iter().map(|it| rows_where(it, true)),
            ))
        }
    }
}

/// The rows for which a boolean expression is `truth`. It is NULL for those that are in neither set.
///
/// # Safety
/// The node is such an expression.
unsafe fn rows_where(node: *mut Node, truth: bool) -> PolicyResult {
    // SAFETY: each node's type is checked before it is used.
    unsafe {
        pg_sys::check_stack_depth();
        if is_fixed(node) {
            return Ok(RowCondition::constant(value_of(node)? == Value::Bool(truth)));
        }
        match (*node).type_ {
            NodeTag::T_BoolExpr => {
                let node = &*node.cast::<pg_sys::BoolExpr>();
                let parts = elements::<Node>(node.args);
                if node.boolop == pg_sys::BoolExprType::NOT_EXPR {
                    return rows_where(parts[0], !truth);
                }
                let needs_all = (node.boolop == pg_sys::BoolExprType::AND_EXPR) == truth;
                join(needs_all, parts.into_iter().map(|part| rows_where(part, truth)))
            }
            NodeTag::T_CaseExpr => rows_where(chosen_branch(&*node.cast())?, truth),
            NodeTag::T_NullTest => {
                let node = &*node.cast::<pg_sys::NullTest>();
                let is_null = (node.nulltesttype == pg_sys::NullTestType::IS_NULL) == truth;
                Ok(ColumnOperand::of(node.arg.cast())?.is(Value::Null, is_null))
            }
            NodeTag::T_BooleanTest => {
                use pg_sys::BoolTestType::*;
                let node = &*node.cast::<pg_sys::BooleanTest>();
                let value = match node.booltesttype {
                    IS_TRUE | IS_NOT_TRUE => Value::Bool(true),
                    IS_FALSE | IS_NOT_FALSE => Value::Bool(false),
                    _ => Value::Null,
                };
                let is_same = matches!(node.booltesttype, IS_TRUE | IS_FALSE | IS_UNKNOWN) == truth;
                Ok(ColumnOperand::of(node.arg.cast())?.is(value, is_same))
            }
            NodeTag::T_OpExpr => comparison::with_value(&*node.cast(), truth),
            NodeTag::T_DistinctExpr => comparison::distinct(&*node.cast(), truth),
            NodeTag::T_ScalarArrayOpExpr => comparison::with_array(&*node.cast(), truth),
            NodeTag::T_SubLink => comparison::with_subquery(&*node.cast(), truth),
            _ => Ok(ColumnOperand::of(node)?.test(ColumnTest::In(vec![Value::Bool(truth)]))),
        }
    }
}

/// The result of a `CASE` whose conditions name no column.
unsafe fn chosen_branch(case: &pg_sys::CaseExpr) -> PolicyResult<*mut Node> {
    // SAFETY: a CASE has a list of WHENs, and always a default.
    unsafe {
        for branch in elements::<pg_sys::CaseWhen>(case.args) {
            let condition = (*branch).expr.cast();
            if !case.arg.is_null() || !is_fixed(condition) {
                return Err(NOT_A_COMPARISON);
            } else if value_of(condition)? == Value::Bool(true) {
                return Ok((*branch).result.cast());
            }
        }
        Ok(case.defresult.cast())
    }
}

/// The rows that pass all the conditions, or any. As in SQL, it evaluates none after one that decides.
fn join(needs_all: bool, conditions: impl Iterator<Item = PolicyResult>) -> PolicyResult {
    let decisive = Ok(RowCondition::constant(!needs_all));
    let mut parts = Vec::new();
    for condition in conditions.filter(|it| *it != Ok(RowCondition::constant(needs_all))) {
        if condition == decisive {
            return decisive;
        }
        parts.push(condition);
    }
    let parts = parts.into_iter().collect::<PolicyResult<_>>()?;
    Ok(if needs_all { RowCondition::All(parts) } else { RowCondition::Any(parts) })
}
