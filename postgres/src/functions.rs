//! Every way in from PostgreSQL: the SQL functions, the hooks and the workers.
//!
//! They only take their arguments apart. The `unsafe` here is in what pgrx generates, and in
//! trusting the pointers that PostgreSQL calls a function with.

use pgrx::pg_sys::{self, FunctionCallInfo, ItemPointerData};
use pgrx::prelude::*;

use crate::backend::{self, indexes, searches};
use crate::pg::{self, Hooks, Invocation, TableId};
use crate::{relay, settings};

pgrx::pg_module_magic!();

#[pg_guard]
pub extern "C-unwind" fn _PG_init() {
    if pg::is_preloading() {
        settings::define();
        pg::shared::reserve();
        pg::worker::register_relay();
    }
    pg::install_shortcut(backend::capture::in_hand, backend::audit::without_triggers);
    pg::install_planner_hook();
    pg::listen_for_invalidations();
    pg::install_hooks(Hooks {
        ending: backend::ending,
        rolled_back: backend::rolled_back,
        writing: backend::note_writing,
        before_writing: backend::capture::before_writing,
        committing_prepared: backend::committing_prepared,
        importing: searches::import,
        imported: searches::imported,
        replacing: backend::note_replaced,
        replaced: indexes::replaced,
        between_commands: backend::between_commands,
        moved: backend::note_moved,
        dropping_extension: backend::note_edit,
    });
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_relay(_argument: pg_sys::Datum) {
    relay::run();
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_fitter(_argument: pg_sys::Datum) {
    backend::fitter::run();
}

#[pg_extern]
fn create_index(table: &str, body: &str) {
    indexes::create(table, body);
}

#[pg_extern]
fn rebuild_index(table: &str) {
    indexes::rebuild(table, None);
}

#[pg_extern]
fn redefine_index(table: &str, body: &str) {
    indexes::rebuild(table, Some(body));
}

#[pg_extern]
fn drop_index(table: &str) {
    indexes::drop(table);
}

#[pg_extern]
fn start_over() {
    indexes::start_over();
}

#[pg_extern]
fn search(table: &str, body: &str) -> String {
    searches::search(table, body)
}

#[pg_extern]
fn hits(
    table: &str,
    body: &str,
) -> TableIterator<'static, (name!(key, String), name!(score, Option<f64>))> {
    TableIterator::new(searches::hits(table, body))
}

#[pg_extern]
fn snapshot() -> String {
    searches::export()
}

/// The condition of the row triggers. It is never met, so they never fire.
#[pg_extern]
fn capture(
    table: pg_sys::Oid,
    old: Option<ItemPointerData>,
    new: Option<ItemPointerData>,
    call: FunctionCallInfo,
) -> bool {
    // SAFETY: it is this call's own.
    unsafe { Invocation::new(call) }.expect_trigger_condition();
    backend::capture::stored(TableId(table.to_u32()), old, new);
    false
}

#[pg_extern]
fn truncated(call: FunctionCallInfo) {
    // SAFETY: it is this call's own.
    indexes::replaced(unsafe { Invocation::new(call) }.truncated_table());
}

#[pg_extern]
fn rewriting(call: FunctionCallInfo) {
    // SAFETY: it is this call's own.
    unsafe { Invocation::new(call) }.expect_event_trigger();
    backend::note_replaced(pg::rewritten_table());
}

#[pg_extern]
fn altered(call: FunctionCallInfo) {
    // SAFETY: it is this call's own.
    unsafe { Invocation::new(call) }.expect_event_trigger();
    backend::note_writing();
    indexes::altered();
}
