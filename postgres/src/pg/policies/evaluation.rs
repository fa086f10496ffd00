//! Evaluating the parts of a policy that are the same for every row.
//!
//! Each function here must be given an expression of the rewritten policy.

use std::ptr::null_mut;

use pgrx::pg_sys::{self, Node, NodeTag};
use snapdex_schema::Value;

use crate::pg::Snapshot;
use crate::pg::sql_type::{SqlType, StoredType};

/// Whether it names no column of the policy's table, even in a subquery.
pub unsafe fn is_fixed(node: *mut Node) -> bool {
    // SAFETY: it only walks the expression.
    unsafe { !pg_sys::contain_vars_of_level(node, 0) }
}

/// The value of a fixed expression that is not an array.
pub unsafe fn value_of(node: *mut Node) -> Result<Value, &'static str> {
    // SAFETY: the caller gives such an expression.
    Ok(unsafe { values_of(node) }?.and_then(|mut values| values.pop()).unwrap_or(Value::Null))
}

/// The values that a fixed subquery of one column returns.
pub unsafe fn rows_of(subquery: *mut Node) -> Result<Option<Vec<Value>>, &'static str> {
    let mut array = pg_sys::SubLink {
        xpr: pg_sys::Expr { type_: NodeTag::T_SubLink },
        subLinkType: pg_sys::SubLinkType::ARRAY_SUBLINK,
        subselect: subquery,
        location: -1,
        ..Default::default()
    };
    let array = (&raw mut array).cast();
    // SAFETY: that is `ARRAY(subquery)`, which is copied before it is used.
    unsafe {
        if is_fixed(array) {
            values_of(array)
        } else {
            Err("has a subquery that depends on the row")
        }
    }
}

/// The elements of a fixed array, or else the expression's one value. There are none if it is NULL.
///
/// It is run as a query of its own, so that a subquery gets the checks of privileges that it would in
/// a `SELECT` of the table.
pub unsafe fn values_of(node: *mut Node) -> Result<Option<Vec<Value>>, &'static str> {
    // SAFETY: the query is `SELECT expression`, which has one row. The planner gets a copy of it, and
    // the value is read before the executor ends.
    unsafe {
        if pg_sys::contain_volatile_functions(node) {
            return Err("calls a function that is VOLATILE, and not STABLE");
        }
        let node = with_text_for_name(node);
        let kind = SqlType::of_type(pg_sys::exprType(node), -1);
        let target = pg_sys::makeTargetEntry(node.cast(), 1, null_mut(), false);
        let query = pg_sys::Query {
            type_: NodeTag::T_Query,
            commandType: pg_sys::CmdType::CMD_SELECT,
            canSetTag: true,
            hasSubLinks: true,
            jointree: pg_sys::makeFromExpr(null_mut(), null_mut()),
            targetList: pg_sys::lappend(null_mut(), target.cast()),
            ..Default::default()
        };
        let query = pg_sys::copyObjectImpl((&raw const query).cast()).cast();
        let text = c"/* a value of a row-level security policy */".as_ptr();
        let plan = pg_sys::pg_plan_query(query, text, 0, null_mut());
        let snapshot = Snapshot::executing();
        let nowhere = pg_sys::None_Receiver;
        let run = pg_sys::CreateQueryDesc(
            plan,
            text,
            snapshot.0,
            null_mut(),
            nowhere,
            null_mut(),
            null_mut(),
            0,
        );
        pg_sys::ExecutorStart(run, 0);
        let outer = pg_sys::MemoryContextSwitchTo((*(*run).estate).es_query_cxt);
        let root = (*run).planstate;
        let next_row = (*root).ExecProcNode.expect("every node of a plan has one");
        let row = pg_sys::ffi::pg_guard_ffi_boundary(|| next_row(root));
        if (*row).tts_nvalid < 1 {
            pg_sys::slot_getsomeattrs_int(row, 1);
        }
        let values = (!*(*row).tts_isnull).then(|| kind.read_each(*(*row).tts_values));
        pg_sys::MemoryContextSwitchTo(outer);
        pg_sys::ExecutorFinish(run);
        pg_sys::ExecutorEnd(run);
        pg_sys::FreeQueryDesc(run);
        values.transpose().map_err(|_| "compares a column with a value that no index can hold")
    }
}

/// `current_user` is a `name`, which no indexed column is.
unsafe fn with_text_for_name(node: *mut Node) -> *mut Node {
    // SAFETY: both casts exist.
    unsafe {
        let from = pg_sys::exprType(node);
        let to = match pg_sys::getBaseType(from) {
            pg_sys::NAMEOID => pg_sys::TEXTOID,
            pg_sys::NAMEARRAYOID => pg_sys::TEXTARRAYOID,
            _ => return node,
        };
        let context = pg_sys::CoercionContext::COERCION_EXPLICIT;
        let form = pg_sys::CoercionForm::COERCE_EXPLICIT_CAST;
        pg_sys::coerce_to_target_type(null_mut(), node, from, to, -1, context, form, -1)
    }
}
