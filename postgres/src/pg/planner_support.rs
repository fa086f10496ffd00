//! What the planner tells the support function of one of our SQL functions.

use pgrx::pg_sys::{self, Datum, Node, NodeTag};
use pgrx::{Internal, is_a};

use super::function_call::body_text;
use super::{TableId, elements, plan_notes};

/// The argument of a support function.
pub struct SupportRequest(*mut Node);

impl SupportRequest {
    pub fn new(argument: Internal) -> SupportRequest {
        SupportRequest(argument.unwrap().unwrap_or(Datum::null()).cast_mut_ptr())
    }
}

/// A call of `search` or `hits` that is being planned, and whose table's name is a constant.
pub struct PlannedSearch {
    pub table_name: String,
    planner: *mut pg_sys::PlannerInfo,
}

impl PlannedSearch {
    pub fn of(&SupportRequest(request): &SupportRequest) -> Option<PlannedSearch> {
        // SAFETY: only the planner calls a support function, and gives it a node. Each node's type is
        // checked before it is used.
        unsafe {
            let request = is_a(request, NodeTag::T_SupportRequestSimplify)
                .then(|| &*request.cast::<pg_sys::SupportRequestSimplify>())?;
            let table_name = constant_text(*elements((*request.fcall).args).first()?)?;
            Some(PlannedSearch { table_name, planner: request.root })
        }
    }

    /// Records the table that has the name now.
    pub fn resolve_to(&self, table: TableId) {
        // SAFETY: the planner is null, or is the caller of the support function.
        unsafe { self.planner.as_ref() }
            .inspect(|planner| plan_notes::note_name(planner, table, &self.table_name));
    }

    /// Has the plan lock a table whenever it is used again.
    pub fn depend_on(&self, table: TableId) {
        // SAFETY: the planner is null, or is the caller of the support function.
        unsafe { self.planner.as_ref() }.inspect(|planner| plan_notes::note_search(planner, table));
    }
}

/// A call of `hits` whose rows are to be estimated, and whose table's name is known.
pub struct PlannedHits {
    pub table_name: String,
    /// The body, if that is known too.
    pub body: Option<String>,
    request: *mut pg_sys::SupportRequestRows,
}

impl PlannedHits {
    pub fn of(&SupportRequest(request): &SupportRequest) -> Option<PlannedHits> {
        // SAFETY: as for a search.
        unsafe {
            let request = is_a(request, NodeTag::T_SupportRequestRows)
                .then(|| request.cast::<pg_sys::SupportRequestRows>())?;
            let pg_sys::SupportRequestRows { root, node, .. } = *request;
            let call = (is_a(node, NodeTag::T_FuncExpr) && !root.is_null())
                .then(|| &*node.cast::<pg_sys::FuncExpr>())?;
            let [table, body] = elements(call.args)[..] else { return None };
            let known = |it| constant_text(pg_sys::estimate_expression_value(root, it));
            Some(PlannedHits { table_name: known(table)?, body: known(body), request })
        }
    }

    /// Returns what the support function must return.
    pub fn answer(self, rows: f64) -> Datum {
        // SAFETY: the request lasts for the support function's call.
        unsafe { (*self.request).rows = rows };
        self.request.into()
    }
}

/// # Safety
/// It is an argument of `search` or `hits`.
unsafe fn constant_text(argument: *mut Node) -> Option<String> {
    // SAFETY: the node's type is checked before it is used, and so is the constant's.
    unsafe {
        let constant =
            is_a(argument, NodeTag::T_Const).then(|| &*argument.cast::<pg_sys::Const>())?;
        let types = [pg_sys::TEXTOID, pg_sys::JSONOID, pg_sys::JSONBOID];
        let is_text = types.contains(&constant.consttype) && !constant.constisnull;
        String::from_utf8(is_text.then(|| body_text(constant.consttype, constant.constvalue))?).ok()
    }
}
