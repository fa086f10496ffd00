//! How one of our SQL functions was called: as a trigger, an event trigger or a trigger's condition,
//! and with which type of body.

use std::ptr::null_mut;

use pgrx::pg_sys::{self, Datum, NodeTag, Oid};
use pgrx::{AnyElement, is_a};

use super::triggers::{self, own_function};
use super::{TableId, sql_type, version};
use crate::error::refuse;

/// A call of one of our SQL functions.
pub struct FunctionCall(pg_sys::FunctionCallInfo);

impl FunctionCall {
    /// # Safety
    /// `call` is that of the function that is running.
    pub unsafe fn new(call: pg_sys::FunctionCallInfo) -> FunctionCall {
        FunctionCall(call)
    }

    /// Fails unless the call is the condition of one of the triggers that we add. Every writer
    /// needs the right to call the function, and must not be able to make changes up with it.
    pub fn expect_trigger_condition(&self) {
        // SAFETY: the node's type is checked before it is used.
        let is_condition = unsafe {
            let call = (*self.0).flinfo.as_ref().map_or(null_mut(), |function| function.fn_expr);
            is_a(call, NodeTag::T_FuncExpr)
                && (*call.cast::<pg_sys::FuncExpr>()).funcformat == triggers::CALL_FORMAT
        };
        if !is_condition {
            refuse!(NO_PRIVILEGE, "snapdex.capture is only for the triggers of an indexed table");
        }
    }

    /// Fails unless the caller is an event trigger, which only a superuser can create.
    pub fn expect_event_trigger(&self) {
        // SAFETY: the context is null or a node.
        if !unsafe { is_a((*self.0).context, NodeTag::T_EventTriggerData) } {
            refuse!(NO_PRIVILEGE, "this function is only for the extension's event triggers");
        }
    }

    /// The table whose `TRUNCATE` fired this trigger, and whether that has yet to empty it.
    pub fn truncated_table(&self) -> (TableId, bool) {
        // SAFETY: the context's type is checked before it is used.
        unsafe {
            let context = (*self.0).context;
            let trigger = is_a(context, NodeTag::T_TriggerData)
                .then(|| &*context.cast::<pg_sys::TriggerData>());
            match trigger.filter(|it| {
                it.tg_event & pg_sys::TRIGGER_EVENT_OPMASK == pg_sys::TRIGGER_EVENT_TRUNCATE
                    && triggers::is_ours(&*it.tg_trigger)
            }) {
                Some(trigger) => (
                    TableId((*trigger.tg_relation).rd_id.to_u32()),
                    trigger.tg_event & pg_sys::TRIGGER_EVENT_BEFORE != 0,
                ),
                None => {
                    refuse!(
                        NO_PRIVILEGE,
                        "snapdex.truncated is only for the triggers of an indexed table"
                    );
                }
            }
        }
    }
}

/// The text of the body of one of our functions, which has a form for `text`, `json` and `jsonb`.
///
/// The other forms need the right to call the one for `text`, so that one `REVOKE` covers all three.
pub fn body_argument(function: &str, body: &AnyElement) -> Vec<u8> {
    if body.oid() != pg_sys::TEXTOID {
        expect_right_to_call(function);
    }
    // SAFETY: PostgreSQL has given it the declared type.
    unsafe { body_text(body.oid(), body.datum()) }
}

/// Fails unless the current role may call the form `(text, text)` of one of our functions.
pub fn expect_right_to_call(function: &str) {
    let text_form = own_function(&format!("snapdex.{function}"), &[pg_sys::TEXTOID; 2]);
    // SAFETY: a backend always has a current role.
    if !version::may_execute(unsafe { pg_sys::GetUserId() }, text_form) {
        refuse!(NO_PRIVILEGE, "permission denied for function {function}");
    }
}

/// # Safety
/// The datum has this type, which is `jsonb` or is stored as `text` is.
pub(super) unsafe fn body_text(sql_type: Oid, datum: Datum) -> Vec<u8> {
    // SAFETY: the caller guarantees this.
    unsafe {
        match sql_type {
            pg_sys::JSONBOID => sql_type::output(pg_sys::F_JSONB_OUT, datum),
            _ => sql_type::bytes(datum),
        }
    }
}

/// The table that the running `table_rewrite` event is for.
pub fn rewritten_table() -> TableId {
    // SAFETY: it takes no arguments, returns an OID, and raises an error outside such an event.
    let oid = unsafe {
        pgrx::direct_function_call::<Oid>(pg_sys::pg_event_trigger_table_rewrite_oid, &[])
    };
    TableId(oid.unwrap_or_default().to_u32())
}
