//! A fast path from the executor to the capture.
//!
//! PostgreSQL parses, plans and compiles a trigger's condition again for each statement, which
//! costs a one-row statement more than the capture does. But it does not touch a condition that is
//! already compiled. So when a statement starts, we give our triggers a precompiled condition. It
//! is called at the same point, and reads the rows from the executor's slots.
//!
//! Writes that do not start the executor, such as `COPY`, evaluate the condition as it is written.

use std::ffi::c_int;
use std::mem::ManuallyDrop;
use std::sync::OnceLock;

use pgrx::{pg_guard, pg_sys};

use super::{CommandId, Table, TableId, Tuple, elements, triggers};

/// A row that has just been inserted, updated or deleted.
pub struct ChangedRow<'a> {
    pub table: &'a Table,
    pub cid: CommandId,
    pub old: Option<Tuple<'a>>,
    pub new: Option<Tuple<'a>>,
}

struct InstalledHooks {
    capture: fn(ChangedRow),
    without_triggers: fn(TableId),
    next: pg_sys::ExecutorStart_hook_type,
}

static INSTALLED: OnceLock<InstalledHooks> = OnceLock::new();

unsafe extern "C-unwind" {
    fn standard_ExecutorStart(query: *mut pg_sys::QueryDesc, flags: c_int);
}

/// `without_triggers` is called when a statement is about to write a table without our triggers.
pub fn install_trigger_fast_path(capture: fn(ChangedRow), without_triggers: fn(TableId)) {
    // SAFETY: the library is being loaded, and is never unloaded.
    unsafe {
        if INSTALLED
            .set(InstalledHooks { capture, without_triggers, next: pg_sys::ExecutorStart_hook })
            .is_ok()
        {
            pg_sys::ExecutorStart_hook = Some(on_start);
        }
    }
}

fn installed() -> &'static InstalledHooks {
    INSTALLED.get().expect("it is set before the hook")
}

/// This has no `pg_guard`, so that the executor's errors pass through it unchanged.
unsafe extern "C-unwind" fn on_start(query: *mut pg_sys::QueryDesc, flags: c_int) {
    // SAFETY: the next hook gets our own arguments, and gives the query its state.
    unsafe {
        let may_have_notes = !(*(*query).plannedstmt).invalItems.is_null();
        if may_have_notes {
            super::started_queries::query_starts(query);
        }
        super::open_queries::query_starts(query);
        installed().next.unwrap_or(standard_ExecutorStart)(query, flags);
        if may_have_notes {
            super::started_queries::query_started(query);
        }
        if !(*(*query).estate).es_opened_result_relations.is_null() {
            supply_conditions((*query).estate);
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn supply_conditions(state: *mut pg_sys::EState) {
    // SAFETY: each target with triggers has a place for each one's condition, and what is put there
    // lives as long as the query. Of a compiled condition, the executor only calls the function.
    unsafe {
        for target in elements::<pg_sys::ResultRelInfo>((*state).es_opened_result_relations) {
            let all = (*target).ri_TrigDesc;
            let mut has_ours = false;
            for at in 0..all.as_ref().map_or(0, |all| all.numtriggers as usize) {
                let trigger = &*(*all).triggers.add(at);
                if !trigger.tgqual.is_null() && triggers::is_ours(trigger) {
                    has_ours = true;
                    let room = pg_sys::MemoryContextAlloc(
                        (*state).es_query_cxt,
                        size_of::<pg_sys::ExprState>(),
                    );
                    room.cast::<pg_sys::ExprState>().write(pg_sys::ExprState {
                        type_: pg_sys::NodeTag::T_ExprState,
                        flags: pg_sys::EEO_FLAG_IS_QUAL as u8,
                        evalfunc: Some(condition),
                        evalfunc_private: (*target).ri_RelationDesc.cast(),
                        ..Default::default()
                    });
                    *(*target).ri_TrigWhenExprs.add(at) = room.cast();
                }
            }
            if !has_ours {
                (installed().without_triggers)(TableId(
                    (*(*target).ri_RelationDesc).rd_id.to_u32(),
                ));
            }
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn condition(
    compiled: *mut pg_sys::ExprState,
    context: *mut pg_sys::ExprContext,
    is_null: *mut bool,
) -> pg_sys::Datum {
    // SAFETY: the executor has the table open. For a trigger's condition, the inner row is the old
    // one and the outer the new, and either may be null.
    unsafe {
        let table = ManuallyDrop::new(Table((*compiled).evalfunc_private.cast()));
        let context = &*context;
        (installed().capture)(ChangedRow {
            table: &table,
            cid: CommandId((*context.ecxt_estate).es_output_cid),
            old: Tuple::in_slot(&table, context.ecxt_innertuple),
            new: Tuple::in_slot(&table, context.ecxt_outertuple),
        });
        *is_null = false;
    }
    false.into()
}
