//! Whether an expression gives one row the same value, until an object that it depends on is redefined.
//!
//! Only the listed kinds of nodes are taken, and only functions for which PostgreSQL records what they
//! use. It does not for a body that is a string, whose names are looked up at each call. A parsed body
//! must pass the same checks as the view, whatever it is declared to be. A compiled one is trusted.
//!
//! PostgreSQL marks `concat`, `to_jsonb` and the like as `STABLE`, because some types are printed
//! according to a setting. They are taken here if their arguments have no such type. In JSON, a
//! `timestamptz` is taken too, and is printed in UTC.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, NodeTag, Oid};
use snapdex_schema::ColumnType;

use super::function::AddedFunction;
use super::node::Node;
use super::row_arguments::expect_fixed_fields;
use super::{ViewResult, relations_of, zone_abbreviations};
use crate::pg::dependencies::{Dependency, DependencyKind};
use crate::pg::hidden_casts::HiddenCast;
use crate::pg::{Snapshot, SqlType, StoredType, string, version};

const JSON_BUILDERS: [u32; 16] = [
    pg_sys::F_JSON_AGG,
    pg_sys::F_JSONB_AGG,
    pg_sys::F_JSON_OBJECT_AGG,
    pg_sys::F_JSONB_OBJECT_AGG,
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

/// Fails unless the expression depends on nothing but the columns and the objects that it names.
pub fn expect_immutable(expression: Node) -> ViewResult<()> {
    ImmutabilityCheck::default().tree(expression, Within::View)
}

/// The same for whatever turns a value of this type into JSON.
pub fn expect_immutable_json(type_id: Oid) -> ViewResult<()> {
    ImmutabilityCheck::default().cast_to_json(type_id)
}

#[derive(Default)]
struct ImmutabilityCheck {
    /// The functions that have been entered. One may call itself.
    entered: BTreeSet<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Within {
    View,
    Function,
}

impl ImmutabilityCheck {
    fn tree(&mut self, root: Node, within: Within) -> ViewResult<()> {
        // SAFETY: it only raises an error.
        unsafe { pg_sys::check_stack_depth() };
        for node in root.descendants() {
            expect_known_kind(node, within)?;
            if calls(node, &JSON_BUILDERS) || version::is_json_constructor(node.tag()) {
                arguments(node).iter().try_for_each(|it| self.cast_to_json(it.type_id()))?;
            }
            if calls(node, &[pg_sys::F_TEXTANYCAT, pg_sys::F_ANYTEXTCAT]) {
                arguments(node)
                    .iter()
                    .try_for_each(|it| self.hidden_cast(it.type_id(), pg_sys::TEXTOID))?;
            }
            node.cast().map_or(Ok(()), expect_no_thesaurus)?;
            if !prints_alike(node, within) {
                node.functions().into_iter().try_for_each(|it| self.call(node, it))?;
            }
        }
        Ok(())
    }

    /// Checks one of the functions that `node` calls.
    fn call(&mut self, node: Node, function: Oid) -> ViewResult<()> {
        let name = function_name(function);
        let arguments = arguments(node);
        if arguments.iter().any(|&it| is_text_search_object(it) && !is_literal_choice(it)) {
            return Err(format!(
                "gives {name}() a text search configuration or dictionary that is not a literal; name \
                 each one, as in CASE WHEN ... THEN 'english'::regconfig END"
            ));
        }
        zone_abbreviations::expect_no_other_meaning(function, &arguments)?;
        if AddedFunction::read(function).is_some_and(|it| it.is_compiled) {
            expect_fixed_fields(&name, node, &arguments)?;
        }
        if JSON_BUILDERS.contains(&function.to_u32()) {
            return Err(not_immutable(&name));
        }
        // These are STABLE because a label or a dictionary can be redefined, which an index follows.
        let is_dictionary_lookup = || {
            arguments.first().is_some_and(|it| it.type_id() == pg_sys::REGDICTIONARYOID)
                && volatility(function) == pg_sys::PROVOLATILE_STABLE
                && AddedFunction::read(function).is_some_and(|it| it.is_compiled)
        };
        if function.to_u32() == pg_sys::F_ENUM_IN || is_dictionary_lookup() {
            return Ok(());
        }
        self.function(function)
    }

    fn function(&mut self, id: Oid) -> ViewResult<()> {
        let name = function_name(id);
        if volatility(id) != pg_sys::PROVOLATILE_IMMUTABLE {
            return Err(not_immutable(&name));
        }
        let function = self.entered.insert(id.to_u32()).then(|| AddedFunction::read(id));
        let Some(function) = function.flatten() else { return Ok(()) };
        if function.is_aggregate {
            return Err(format!("calls {name}(), which is not one of PostgreSQL's own aggregates"));
        }
        if function.body.is_none() && !function.is_compiled && !function.is_of_citext {
            return Err(format!(
                "calls {name}(), whose body is a string, so PostgreSQL does not record what it uses; \
                 write it as LANGUAGE sql IMMUTABLE RETURN expression, without quotes"
            ));
        }
        let mut trees = function.body.into_iter().chain(function.defaults);
        trees
            .try_for_each(|tree| self.tree(tree, Within::Function))
            .map_err(|problem| format!("calls {name}(), which {problem}"))
    }

    fn hidden_cast(&mut self, source: Oid, target: Oid) -> ViewResult<()> {
        // SAFETY: it only reads the catalogues.
        let base = unsafe { pg_sys::getBaseType(source) };
        HiddenCast::function_between(base, target).map_or(Ok(()), |it| self.function(it))
    }

    fn cast_to_json(&mut self, type_id: Oid) -> ViewResult<()> {
        // SAFETY: it only reads the catalogues.
        let base = unsafe { pg_sys::getBaseType(type_id) };
        // SAFETY: as above.
        match unsafe { pg_sys::get_element_type(base) } {
            _ if base.to_u32() < pg_sys::FirstNormalObjectId => Ok(()),
            Oid::INVALID => self.hidden_cast(base, pg_sys::JSONOID),
            element => self.cast_to_json(element),
        }
    }
}

/// Fails unless the node is as immutable as its functions and its arguments.
fn expect_known_kind(node: Node, within: Within) -> ViewResult<()> {
    use NodeTag::*;
    match node.tag() {
        T_SubLink if within == Within::View => {
            Err("has a subquery within an expression or a condition".into())
        }
        T_Aggref if within == Within::View => Err("has an aggregate within an expression".into()),
        T_SQLValueFunction => {
            Err("uses current_date, current_user or the like, which is not IMMUTABLE".into())
        }
        T_XmlExpr | T_TableFunc => Err("builds XML, which depends on settings".into()),
        T_Query => {
            let query = node.cast::<pg_sys::Query>().expect("it has that tag");
            match query.resultRelation != 0 || relations_of(query).next().is_some() {
                true => Err("uses a table; join that in the view instead".into()),
                false => Ok(()),
            }
        }
        T_Var | T_Const | T_Param | T_FuncExpr | T_OpExpr | T_DistinctExpr | T_NullIfExpr
        | T_ScalarArrayOpExpr | T_BoolExpr | T_RelabelType | T_CoerceViaIO | T_ArrayCoerceExpr
        | T_CaseExpr | T_CaseTestExpr | T_ArrayExpr | T_RowExpr | T_RowCompareExpr
        | T_CoalesceExpr | T_MinMaxExpr | T_NullTest | T_BooleanTest | T_SubscriptingRef
        | T_CollateExpr | T_NamedArgExpr | T_CoerceToDomain | T_FieldSelect => Ok(()),
        // The parts of a function's query.
        T_List | T_TargetEntry | T_FromExpr | T_JoinExpr | T_RangeTblRef | T_RangeTblFunction
        | T_CommonTableExpr | T_SetOperationStmt | T_SortGroupClause | T_SubLink | T_Aggref
        | T_WindowFunc => Ok(()),
        // SAFETY: it only walks the expression.
        tag if version::is_sql_json(tag)
            && !unsafe { pg_sys::contain_mutable_functions(node.pointer()) } =>
        {
            Ok(())
        }
        _ => Err("has an expression that is not IMMUTABLE, or not known to be".into()),
    }
}

/// Whether the node only prints its arguments, in a way that no setting changes.
fn prints_alike(node: Node, within: Within) -> bool {
    use ColumnType::{Date, Text, Timestamp, Timestamptz};
    // The columns of a whole row are checked where its table is known.
    let is_row = |it: &Node| {
        within == Within::View && it.cast::<pg_sys::Var>().is_some_and(|it| it.varattno == 0)
    };
    let has_json = |it: &Node| is_row(it) || has_fixed_json(it.type_id());
    let has_text = |it: &Node| {
        has_fixed_json(it.type_id()) && !matches!(it.kind().element, Date | Timestamp | Timestamptz)
    };
    let is_cast_to_text = node.tag() == NodeTag::T_CoerceViaIO && node.kind().element == Text;
    (calls(node, &JSON_BUILDERS) && arguments(node).iter().all(has_json))
        || ((calls(node, &TEXT_BUILDERS) || is_cast_to_text)
            && arguments(node).iter().all(has_text))
}

fn calls(node: Node, functions: &[u32]) -> bool {
    matches!(node.functions()[..], [it] if functions.contains(&it.to_u32()))
}

/// The expressions just below a node that calls a function.
fn arguments(node: Node) -> Vec<Node> {
    let expression = |child: Node| match child.tag() {
        NodeTag::T_TargetEntry | NodeTag::T_SortGroupClause => child.children().pop(),
        _ => Some(child),
    };
    node.children().into_iter().filter_map(expression).collect()
}

fn is_text_search_object(node: Node) -> bool {
    [pg_sys::REGCONFIGOID, pg_sys::REGDICTIONARYOID].contains(&node.type_id())
}

/// Whether each text search object that the node can give is a literal, and so is in `pg_depend`. A
/// function's parameter is checked at its call.
fn is_literal_choice(node: Node) -> bool {
    match node.tag() {
        NodeTag::T_Const | NodeTag::T_Param => true,
        NodeTag::T_CaseExpr | NodeTag::T_NamedArgExpr => node
            .children()
            .into_iter()
            .filter(|&it| is_text_search_object(it))
            .all(is_literal_choice),
        _ => false,
    }
}

fn expect_no_thesaurus(literal: &pg_sys::Const) -> ViewResult<()> {
    let kind = match literal.consttype {
        pg_sys::REGCONFIGOID => DependencyKind::TextSearchConfiguration,
        pg_sys::REGDICTIONARYOID => DependencyKind::Dictionary,
        _ => return Ok(()),
    };
    let snapshot = Snapshot::latest();
    let used = Dependency::closure(vec![kind.object(literal.constvalue.value() as u32)], &snapshot);
    match used.iter().any(|it| it.is_thesaurus(&snapshot)) {
        true => {
            Err("uses a thesaurus, whose own dictionary PostgreSQL does not record; store the \
                     result in a column"
                .into())
        }
        false => Ok(()),
    }
}

fn not_immutable(name: &str) -> String {
    let advice = match name {
        "unaccent" => " unless it is given its dictionary, as in unaccent('unaccent', text)",
        _ => "",
    };
    format!("calls {name}(), which is not IMMUTABLE{advice}")
}

fn volatility(function: Oid) -> u8 {
    // SAFETY: it only reads the catalogues.
    unsafe { pg_sys::func_volatile(function) as u8 }
}

fn function_name(function: Oid) -> String {
    // SAFETY: it returns null or a string.
    unsafe { string(pg_sys::get_func_name(function)) }.unwrap_or_default()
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
