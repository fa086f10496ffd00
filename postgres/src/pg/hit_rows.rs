//! The result of `snapdex.hits`. It is a tuplestore, which spills to a file beyond `work_mem`.
//!
//! All its rows are made in one call. If they were made on demand, a cursor's later pages could be
//! searched with another role, search path or policy than its first.

use pgrx::pg_sys::{self, Datum, NodeTag, SetFunctionReturnMode};
use pgrx::{IntoDatum, PgMemoryContexts, is_a};

use crate::error::refuse;

pub struct HitRows {
    store: *mut pg_sys::Tuplestorestate,
    columns: pg_sys::TupleDesc,
}

impl HitRows {
    /// Makes an empty result that of the call.
    ///
    /// # Safety
    /// `call` is that of the running function, which returns a set of `(text, double precision)`.
    pub unsafe fn new(call: pg_sys::FunctionCallInfo) -> HitRows {
        // SAFETY: the node's type is checked before it is used. The store and the descriptor are in
        // the query's memory, and the executor frees them.
        unsafe {
            let node = (*call).resultinfo;
            let result = is_a(node, NodeTag::T_ReturnSetInfo)
                .then(|| &mut *node.cast::<pg_sys::ReturnSetInfo>());
            let Some(result) = result.filter(|it| {
                allows(it, SetFunctionReturnMode::SFRM_Materialize) && !it.expectedDesc.is_null()
            }) else {
                refuse!(NOT_SUPPORTED, "snapdex.hits was called where a set is not allowed");
            };
            let is_scrollable = allows(result, SetFunctionReturnMode::SFRM_Materialize_Random);
            let expected = result.expectedDesc;
            let mut memory = PgMemoryContexts::For((*result.econtext).ecxt_per_query_memory);
            let rows = memory.switch_to(|_| HitRows {
                store: pg_sys::tuplestore_begin_heap(is_scrollable, false, pg_sys::work_mem),
                columns: pg_sys::CreateTupleDescCopy(expected),
            });
            result.returnMode = SetFunctionReturnMode::SFRM_Materialize;
            result.setResult = rows.store;
            result.setDesc = rows.columns;
            rows
        }
    }

    pub fn push(&mut self, key: &str, score: Option<f64>) {
        pgrx::check_for_interrupts!();
        let key = key.into_datum().expect("a text is not NULL");
        let mut values = [key, score.into_datum().unwrap_or(Datum::null())];
        let mut nulls = [false, score.is_none()];
        // SAFETY: the values have the descriptor's types, and the store copies them.
        unsafe {
            let values = values.as_mut_ptr();
            pg_sys::tuplestore_putvalues(self.store, self.columns, values, nulls.as_mut_ptr());
            pg_sys::pfree(key.cast_mut_ptr());
        }
    }
}

fn allows(result: &pg_sys::ReturnSetInfo, mode: SetFunctionReturnMode::Type) -> bool {
    result.allowedModes.cast_unsigned() & mode != 0
}
