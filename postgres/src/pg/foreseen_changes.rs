//! Whether a command that has yet to run will rewrite a table, or change a view.
//!
//! These are forecasts, by the rules in PostgreSQL's manual. They decide only which locks are
//! [taken early](super::command_locks), so one that is wrong cannot make an index wrong. Parsing a part
//! of the command may fail, and then the command would have failed in the same way.

use std::ffi::c_char;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, AlterTableType, ConstrType, NodeTag, Oid, ParseExprKind, ParseState};

use super::views::Node;
use super::{Table, TableId, elements, version, without_keeping_locks};

/// # Safety
/// The node is a utility command on this table or view, and `text` is its source.
pub(super) unsafe fn will_change(
    command: *mut pg_sys::Node,
    text: *const c_char,
    id: TableId,
) -> bool {
    // SAFETY: each node's type is checked before it is used, and its lists have such elements.
    unsafe {
        let check: unsafe fn(*mut ParseState, &Table, *mut pg_sys::Node) -> bool =
            match (*command).type_ {
                NodeTag::T_AlterTableStmt => rewrites,
                NodeTag::T_ViewStmt => has_other_query,
                _ => return true,
            };
        let parser = pg_sys::make_parsestate(null_mut());
        (*parser).p_sourcetext = text;
        // The parser may change the nodes that it is given.
        let copy = pg_sys::copyObjectImpl(command.cast()).cast();
        without_keeping_locks(|| Table::peek(id, |table| check(parser, table, copy))) == Some(true)
    }
}

unsafe fn rewrites(parser: *mut ParseState, table: &Table, command: *mut pg_sys::Node) -> bool {
    // SAFETY: it is an ALTER TABLE, and both kinds of subcommand define a column.
    unsafe {
        let lock = pg_sys::AccessShareLock as _;
        let entry =
            pg_sys::addRangeTableEntryForRelation(parser, table.0, lock, null_mut(), false, true);
        pg_sys::addNSItemToQuery(parser, entry, false, true, true);
        let parts = (*command.cast::<pg_sys::AlterTableStmt>()).cmds;
        let number_of = |name| pg_sys::get_attnum(table.id().oid(), name);
        elements::<pg_sys::AlterTableCmd>(parts).into_iter().any(|part| {
            let column = (*part).def.cast::<pg_sys::ColumnDef>();
            match (*part).subtype {
                AlterTableType::AT_AddColumn => {
                    number_of((*column).colname) == 0 && is_computed_for_each_row(parser, &*column)
                }
                AlterTableType::AT_AlterColumnType => {
                    let number = number_of((*part).name);
                    number > 0 && !keeps_values(conversion(parser, table, number, &*column), number)
                }
                _ => false,
            }
        })
    }
}

/// Whether a new column's value has to be computed or checked for each row.
unsafe fn is_computed_for_each_row(parser: *mut ParseState, column: &pg_sys::ColumnDef) -> bool {
    // SAFETY: the column has a type's name, and a list of constraints.
    unsafe {
        let is_computed = |it: *mut pg_sys::Constraint| match (*it).contype {
            ConstrType::CONSTR_IDENTITY => true,
            ConstrType::CONSTR_GENERATED => version::is_stored(&*it),
            ConstrType::CONSTR_DEFAULT => {
                let kind = ParseExprKind::EXPR_KIND_COLUMN_DEFAULT;
                let default = pg_sys::transformExpr(parser, (*it).raw_expr, kind);
                pg_sys::contain_volatile_functions(simplified(parser, default))
            }
            _ => false,
        };
        let may_be_missing = true;
        let kind = pg_sys::LookupTypeNameOid(parser, column.typeName, may_be_missing);
        // No type is called `serial`.
        kind == Oid::INVALID
            || pg_sys::DomainHasConstraints(kind)
            || elements(column.constraints).into_iter().any(is_computed)
    }
}

/// The expression that gives a column's values their new type, unless there is no such cast.
unsafe fn conversion(
    parser: *mut ParseState,
    table: &Table,
    number: i16,
    new: &pg_sys::ColumnDef,
) -> Option<Node> {
    // SAFETY: the table has that column, and the definition has a type's name and perhaps a USING.
    unsafe {
        let (mut kind, mut modifier, mut collation) = Default::default();
        let value = if new.raw_default.is_null() {
            let table = table.id().oid();
            pg_sys::get_atttypetypmodcoll(table, number, &mut kind, &mut modifier, &mut collation);
            pg_sys::makeVar(1, number, kind, modifier, collation, 0).cast()
        } else {
            pg_sys::transformExpr(
                parser,
                new.raw_default,
                ParseExprKind::EXPR_KIND_ALTER_COL_TRANSFORM,
            )
        };
        pg_sys::typenameTypeIdAndMod(parser, new.typeName, &mut kind, &mut modifier);
        let cast = Node::new(pg_sys::coerce_to_target_type(
            parser,
            value,
            pg_sys::exprType(value),
            kind,
            modifier,
            pg_sys::CoercionContext::COERCION_ASSIGNMENT,
            pg_sys::CoercionForm::COERCE_IMPLICIT_CAST,
            -1,
        ))?;
        Node::new(simplified(parser, cast.pointer()))
    }
}

/// The planner inlines functions, and leaves out a cast that only raises a limit.
unsafe fn simplified(parser: *mut ParseState, value: *mut pg_sys::Node) -> *mut pg_sys::Node {
    // SAFETY: it is an expression that this parser has made.
    unsafe {
        pg_sys::assign_expr_collations(parser, value);
        pg_sys::expression_planner(value.cast()).cast()
    }
}

/// Whether the expression gives just the bytes that the column has.
fn keeps_values(conversion: Option<Node>, number: i16) -> bool {
    let zone_casts = [pg_sys::F_TIMESTAMPTZ_TIMESTAMP, pg_sys::F_TIMESTAMP_TIMESTAMPTZ];
    // SAFETY: each node's type is checked before it is used.
    conversion.into_iter().flat_map(Node::descendants).all(|node| unsafe {
        match node.tag() {
            NodeTag::T_Var => (*node.pointer::<pg_sys::Var>()).varattno == number,
            NodeTag::T_RelabelType => true,
            NodeTag::T_FuncExpr => {
                zone_casts.contains(&(*node.pointer::<pg_sys::FuncExpr>()).funcid.to_u32())
                    && !pg_sys::TimestampTimestampTzRequiresRewrite()
            }
            _ => false,
        }
    })
}

/// It compares the queries as SQL, since their trees also differ if a table has gained a column.
unsafe fn has_other_query(
    parser: *mut ParseState,
    view: &Table,
    command: *mut pg_sys::Node,
) -> bool {
    let Some(old) = view.view_query().map(Node::pointer::<pg_sys::Query>) else { return false };
    // SAFETY: it is a CREATE VIEW, which has a SELECT and a list of strings.
    unsafe {
        let command = &*command.cast::<pg_sys::ViewStmt>();
        let mut raw = pg_sys::RawStmt {
            type_: NodeTag::T_RawStmt,
            stmt: command.query,
            ..Default::default()
        };
        let new = pg_sys::transformTopLevelStmt(parser, &mut raw);
        // PostgreSQL will refuse a SELECT INTO.
        if (*new).commandType != pg_sys::CmdType::CMD_SELECT {
            return false;
        }
        let columns = elements::<pg_sys::TargetEntry>((*new).targetList);
        for (column, name) in columns.into_iter().zip(elements::<pg_sys::String>(command.aliases)) {
            (*column).resname = (*name).sval;
        }
        version::add_placeholders_of_view(&mut *new, &*old);
        let [old, new] = [old, new].map(|it| super::string(pg_sys::pg_get_querydef(it, false)));
        old != new
    }
}
