//! The entry points that PostgreSQL calls: the SQL functions, the hooks and the workers.
//!
//! They only unpack their arguments. The `unsafe` code here is what pgrx generates, and the use of
//! the pointers that PostgreSQL passes to a function.

use pgrx::pg_sys::{self, FunctionCallInfo, ItemPointerData};
use pgrx::prelude::*;

use crate::backend::{self, indexes, searches};
use crate::pg::{self, FunctionCall, Hooks, TableId};
use crate::{relay, settings};

pgrx::pg_module_magic!();

#[pg_guard]
pub extern "C-unwind" fn _PG_init() {
    if pg::is_preloading() {
        settings::define();
        pg::shared_memory::reserve();
        pg::worker::register_relay();
        pg::worker::register_slot_remover();
    }
    pg::install_trigger_fast_path(
        backend::capture::from_executor,
        backend::uncaptured_write_check::without_triggers,
    );
    pg::install_planner_hook();
    pg::listen_for_invalidations();
    pg::install_hooks(Hooks {
        ending: backend::ending,
        rolled_back: backend::rolled_back,
        writing: backend::record_write,
        before_writing: backend::capture::before_writing,
        committing_prepared: backend::committing_prepared,
        importing: searches::import,
        imported: searches::imported,
        replacing: backend::record_replaced,
        replaced: indexes::replaced,
        between_commands: backend::between_commands,
        moved: backend::record_moved,
        dropping_extension: backend::record_catalogue_change,
    });
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_relay(_argument: pg_sys::Datum) {
    relay::run();
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_trigger_installer(_argument: pg_sys::Datum) {
    backend::trigger_installer::run();
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_rebuilder(_argument: pg_sys::Datum) {
    backend::rebuilder::run();
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_slot_remover(_argument: pg_sys::Datum) {
    pg::worker::slot_remover_main();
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
    unsafe { FunctionCall::new(call) }.expect_trigger_condition();
    backend::capture::stored(TableId(table.to_u32()), old, new);
    false
}

#[pg_extern]
fn truncated(call: FunctionCallInfo) {
    // SAFETY: it is this call's own.
    indexes::replaced(unsafe { FunctionCall::new(call) }.truncated_table());
}

#[pg_extern]
fn rewriting(call: FunctionCallInfo) {
    // SAFETY: it is this call's own.
    unsafe { FunctionCall::new(call) }.expect_event_trigger();
    backend::record_replaced(pg::rewritten_table());
}

#[pg_extern]
fn altered(call: FunctionCallInfo) {
    // SAFETY: it is this call's own.
    unsafe { FunctionCall::new(call) }.expect_event_trigger();
    backend::record_write();
    indexes::altered();
}
