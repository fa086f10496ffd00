//! What the planner tells the support function of one of our SQL functions.

use pgrx::pg_sys::{self, Node, NodeTag};
use pgrx::{Internal, is_a};

use super::sql_type::bytes;
use super::{TableId, elements, plan_notes};

/// A call of `search` or `hits` that is being planned, and whose table's name is a constant.
pub struct PlannedSearch {
    pub table_name: String,
    planner: *mut pg_sys::PlannerInfo,
}

impl PlannedSearch {
    pub fn of(request: Internal) -> Option<PlannedSearch> {
        let request = request.unwrap()?.cast_mut_ptr::<Node>();
        // SAFETY: only the planner calls a support function, and gives it a node. Each node's type is
        // checked before it is used.
        unsafe {
            let request = is_a(request, NodeTag::T_SupportRequestSimplify)
                .then(|| &*request.cast::<pg_sys::SupportRequestSimplify>())?;
            let first = *elements::<Node>((*request.fcall).args).first()?;
            let constant =
                is_a(first, NodeTag::T_Const).then(|| &*first.cast::<pg_sys::Const>())?;
            let is_text = constant.consttype == pg_sys::TEXTOID && !constant.constisnull;
            let table_name =
                String::from_utf8(is_text.then(|| bytes(constant.constvalue))?).ok()?;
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
