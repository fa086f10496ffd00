//! Whether an expression gives one row the same value for ever.
//!
//! PostgreSQL marks `concat`, `to_jsonb` and the like as `STABLE`, because some types are printed
//! according to a setting. They are taken here if their arguments have no such type. In JSON, a
//! `timestamptz` is taken too, and is printed in UTC.

use pgrx::pg_sys::{self, NodeTag, Oid};
use snapdex_schema::ColumnType;

use super::ViewResult;
use super::node::Node;
use crate::pg::{SqlType, StoredType, string};

const JSON_BUILDERS: [u32; 12] = [
    pg_sys::F_TO_JSON,
    pg_sys::F_TO_JSONB,
    pg_sys::F_ROW_TO_JSON_RECORD,
    pg_sys::F_ARRAY_TO_JSON_ANYARRAY,
    pg_sys::F_JSON_BUILD_ARRAY_,
    pg_sys::F_JSON_BUILD_ARRAY_ANY,
    pg_sys::F_JSON_BUILD_OBJECT_,
    pg_sys::F_JSON_BUILD_OBJECT_ANY,
    pg_sys::F_JSONB_BUILD_ARRAY_,
    pg_sys::F_JSONB_BUILD_ARRAY_ANY,
    pg_sys::F_JSONB_BUILD_OBJECT_,
    pg_sys::F_JSONB_BUILD_OBJECT_ANY,
];

const TEXT_BUILDERS: [u32; 8] = [
    pg_sys::F_CONCAT,
    pg_sys::F_CONCAT_WS,
    pg_sys::F_FORMAT_TEXT,
    pg_sys::F_FORMAT_TEXT_ANY,
    pg_sys::F_TEXTANYCAT,
    pg_sys::F_ANYTEXTCAT,
    pg_sys::F_ARRAY_TO_STRING_ANYARRAY_TEXT,
    pg_sys::F_ARRAY_TO_STRING_ANYARRAY_TEXT_TEXT,
];

/// Fails unless the expression depends on nothing but the columns that it names.
pub fn expect_immutable(expression: Node) -> ViewResult<()> {
    use NodeTag::*;
    for node in expression.descendants().into_iter().filter(|&it| !prints_alike(it)) {
        match node.tag() {
            T_SubLink => return Err("has a subquery within an expression or a condition".into()),
            T_Aggref => return Err("has an aggregate within an expression".into()),
            T_SQLValueFunction => {
                return Err(
                    "uses current_date, current_user or the like, which is not IMMUTABLE".into()
                );
            }
            // These are as immutable as their functions and their arguments.
            T_FuncExpr | T_OpExpr | T_DistinctExpr | T_NullIfExpr | T_ScalarArrayOpExpr
            | T_BoolExpr | T_RelabelType | T_CoerceViaIO | T_ArrayCoerceExpr | T_CaseExpr
            | T_ArrayExpr | T_RowExpr | T_RowCompareExpr | T_CoalesceExpr | T_MinMaxExpr
            | T_NullTest | T_BooleanTest | T_SubscriptingRef | T_CollateExpr | T_NamedArgExpr
            | T_CoerceToDomain => {
                for function in node.functions() {
                    // SAFETY: these only read the catalogues, and the name is null or a string.
                    let (volatility, name) = unsafe {
                        (pg_sys::func_volatile(function), string(pg_sys::get_func_name(function)))
                    };
                    if volatility as u8 != pg_sys::PROVOLATILE_IMMUTABLE {
                        let name = name.unwrap_or_default();
                        return Err(format!("calls {name}(), which is not IMMUTABLE"));
                    }
                }
            }
            // SAFETY: it only walks the expression.
            _ if unsafe { pg_sys::contain_mutable_functions(node.pointer()) } => {
                return Err("has an expression that is not IMMUTABLE".into());
            }
            _ => {}
        }
    }
    Ok(())
}

/// Whether the node only prints its arguments, in a way that no setting changes.
fn prints_alike(node: Node) -> bool {
    use ColumnType::{Date, Text, Timestamp, Timestamptz};
    // The columns of a whole row are checked where its table is known.
    let is_row = |it: &Node| it.cast::<pg_sys::Var>().is_some_and(|it| it.varattno == 0);
    let has_json = |it: &Node| is_row(it) || has_fixed_json(it.type_id());
    let has_text = |it: &Node| {
        has_fixed_json(it.type_id()) && !matches!(it.kind().element, Date | Timestamp | Timestamptz)
    };
    let is_cast_to_text = node.tag() == NodeTag::T_CoerceViaIO && node.kind().element == Text;
    let calls = |functions: &[u32]| matches!(node.functions()[..], [it] if functions.contains(&it.to_u32()));
    (calls(&JSON_BUILDERS) && node.children().iter().all(has_json))
        || ((calls(&TEXT_BUILDERS) || is_cast_to_text) && node.children().iter().all(has_text))
}

/// Whether the type's JSON depends on no setting, apart from those that an evaluation fixes.
pub fn has_fixed_json(id: Oid) -> bool {
    SqlType::of_type(id, -1).element != ColumnType::Unsupported || {
        let mut output = Oid::INVALID;
        // SAFETY: these only read the catalogues.
        unsafe {
            pg_sys::getTypeOutputInfo(id, &mut output, &mut false);
            pg_sys::func_volatile(output) as u8 == pg_sys::PROVOLATILE_IMMUTABLE
        }
    }
}
