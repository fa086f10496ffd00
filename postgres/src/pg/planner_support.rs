//! What the planner tells the support function of one of our SQL functions.

use pgrx::pg_sys::{self, Node, NodeTag};
use pgrx::{Internal, is_a};

use super::elements;
use super::sql_type::bytes;

/// The first argument of a call that is being planned, if that is a constant text.
pub fn planned_first_argument(request: Internal) -> Option<String> {
    let request = request.unwrap()?.cast_mut_ptr::<Node>();
    // SAFETY: only the planner calls a support function, and gives it a node. Each node's type is
    // checked before it is used.
    unsafe {
        let request = is_a(request, NodeTag::T_SupportRequestSimplify)
            .then(|| &*request.cast::<pg_sys::SupportRequestSimplify>())?;
        let first = *elements::<Node>((*request.fcall).args).first()?;
        let constant = is_a(first, NodeTag::T_Const).then(|| &*first.cast::<pg_sys::Const>())?;
        let is_text = constant.consttype == pg_sys::TEXTOID && !constant.constisnull;
        String::from_utf8(is_text.then(|| bytes(constant.constvalue))?).ok()
    }
}
