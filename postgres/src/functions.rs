//! The entry points that PostgreSQL calls: the SQL functions, the hooks and the workers.
//!
//! They only unpack their arguments. The `unsafe` code here is what pgrx generates, and the use of
//! the pointers that PostgreSQL passes to a function.

use std::ffi::CStr;

use pgrx::pg_sys::{self, FunctionCallInfo, ItemPointerData};
use pgrx::prelude::*;
use pgrx::{AnyElement, Internal};

use crate::backend::{self, indexes, searches};
use crate::error::refuse;
use crate::folder::Folder;
use crate::pg::{self, FunctionCall, Hooks, TableId, body_argument};
use crate::{relay, settings, standby};

pgrx::pg_module_magic!();

#[pg_guard]
pub extern "C-unwind" fn _PG_init() {
    if pg::is_preloading() {
        settings::define();
        pg::shared_memory::reserve();
        pg::time_zones::locate();
        pg::worker::register_relay();
        pg::worker::register_standby();
        if let Err(error) = Folder::note_start() {
            pgrx::error!("Snapdex cannot note that this server is a standby or a backup: {error}");
        }
        pg::worker::track_shutdowns();
    }
    pg::install_trigger_fast_path(
        backend::capture::from_executor,
        backend::uncaptured_write_check::without_triggers,
    );
    pg::surgery::install_hooks(backend::stale_indexes::before_surgery);
    pg::install_planner_hook();
    pg::started_queries::install_hook(backend::searches::expect_agreement);
    pg::after_commit::install();
    pg::listen_for_invalidations();
    pg::install_hooks(Hooks {
        ending: backend::ending,
        rolled_back: backend::rolled_back,
        writing: backend::record_write,
        before_writing: backend::capture::before_writing,
        committing_prepared: backend::committing_prepared,
        importing: searches::import,
        imported: searches::imported,
        locks_for_rebuilds: backend::build_locks::for_command,
        replacing: backend::record_replaced,
        replaced: backend::replaced,
        between_commands: backend::between_commands,
        moved: backend::record_moved,
        dropping_tables: backend::partitions::before_drop,
        before_dropping_view: backend::restores::before_dropping_view,
        before_dropping_extensions: backend::restores::before_dropping_extensions,
        dropping_extension: backend::dropping_extension,
        redefining: backend::redefinitions::record,
        created_database: backend::rebuilder::created_database,
    });
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_relay(_argument: pg_sys::Datum) {
    relay::run();
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_postmaster_waker(relay: pg_sys::Datum) {
    pg::postmaster_waker::run(relay);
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
pub extern "C-unwind" fn snapdex_copy_builder(_argument: pg_sys::Datum) {
    backend::rebuilder::build_copies();
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_catalogue_reader(_argument: pg_sys::Datum) {
    backend::catalogue_reader::run();
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_key_writer(_argument: pg_sys::Datum) {
    backend::key_writer::run();
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_column_marker(_argument: pg_sys::Datum) {
    backend::column_marker::run();
}

#[pg_guard]
#[unsafe(no_mangle)]
pub extern "C-unwind" fn snapdex_standby(_argument: pg_sys::Datum) {
    standby::run();
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn snapdex_writer_scan(
    segment: *mut pg_sys::dsm_segment,
    contents: *mut pg_sys::shm_toc,
) {
    // SAFETY: this is that task's entry point.
    unsafe { pg::parallel::serve::<backend::earlier_writers::WriterScan>(segment, contents) }
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn snapdex_backfill_scan(
    segment: *mut pg_sys::dsm_segment,
    contents: *mut pg_sys::shm_toc,
) {
    // SAFETY: this is that task's entry point.
    unsafe { pg::parallel::serve::<backend::backfill::BackfillScan>(segment, contents) }
}

#[pg_extern]
fn create_index(table: &[u8], body: AnyElement) {
    pg::end_dump();
    indexes::create(text(table), text(&body_argument("create_index", &body)));
}

#[pg_extern]
fn rebuild_index(table: &[u8]) {
    pg::end_dump();
    indexes::rebuild(text(table), None);
}

#[pg_extern]
fn redefine_index(table: &[u8], body: AnyElement) {
    pg::end_dump();
    indexes::rebuild(text(table), Some(text(&body_argument("rebuild_index", &body))));
}

#[pg_extern]
fn alter_index(table: &[u8], body: AnyElement) {
    pg::end_dump();
    // It does a part of what that function does, so a `REVOKE` of that covers it.
    pg::expect_right_to_call("rebuild_index");
    backend::alterations::alter(text(table), text(&body_argument("alter_index", &body)));
}

#[pg_extern]
fn drop_index(table: &[u8]) {
    pg::end_dump();
    indexes::drop(text(table));
}

#[pg_extern]
fn suspend_index(table: &[u8]) {
    indexes::suspend(text(table));
}

#[pg_extern]
fn start_over() {
    indexes::start_over();
}

#[pg_extern]
fn search(table: &[u8], body: AnyElement) -> String {
    searches::search(text(table), &search_body("search", &body))
}

#[pg_extern]
fn hits(table: &[u8], body: AnyElement, call: FunctionCallInfo) {
    // SAFETY: it is this call's own, and the extension's scripts declare that result.
    let mut rows = unsafe { pg::HitRows::new(call) };
    backend::hits::search(text(table), &search_body("hits", &body), &mut rows);
}

fn search_body(function: &str, body: &AnyElement) -> String {
    let given = body_argument(function, body);
    match body.oid() {
        pg_sys::JSONBOID => snapdex_query::mark_as_jsonb(text(&given)),
        _ => text(&given).into(),
    }
}

/// The support function of `search` and `hits`. A null pointer leaves the plan as it is.
#[pg_extern]
fn planning(request: Internal) -> Internal {
    let request = pg::SupportRequest::new(request);
    pg::PlannedSearch::of(&request).inspect(searches::planning);
    let estimate = pg::PlannedHits::of(&request).and_then(|call| {
        let rows = backend::hits::estimate(&call.table_name, call.body.as_deref())?;
        Some(call.answer(rows))
    });
    Some(estimate.unwrap_or(pg_sys::Datum::null())).into()
}

#[pg_extern]
fn snapshot() -> String {
    searches::export()
}

/// Reads a table's name in a dump of `snapdex.indexes`. The dump may have left that table out.
#[pg_extern]
fn relation_in(name: &CStr) -> i32 {
    // pgrx would turn the invalid OID into NULL, which an input function may not return.
    pg::relation_named(name).to_u32().cast_signed()
}

/// The condition of the row triggers. It is never met, so they never fire.
#[pg_extern]
fn capture(
    table: Option<pg_sys::Oid>,
    old: Option<ItemPointerData>,
    new: Option<ItemPointerData>,
    call: FunctionCallInfo,
) -> bool {
    // SAFETY: it is this call's own.
    unsafe { FunctionCall::new(call) }.expect_trigger_condition();
    let table = table.expect("a trigger's condition names its table");
    backend::capture::stored(TableId(table.to_u32()), old, new);
    false
}

#[pg_extern]
fn truncated(call: FunctionCallInfo) {
    // SAFETY: it is this call's own.
    match unsafe { FunctionCall::new(call) }.truncated_table() {
        (table, true) => indexes::truncating(table),
        (table, false) => backend::replaced(table),
    }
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
    // Since PostgreSQL 17 a `REINDEX` comes here too, and it changes nothing that an index reads.
    if !pg::is_reindexing() {
        backend::record_write();
        backend::column_marks::undo_changes();
        backend::definitions::altered();
        backend::build_locks::lock_redefined_indexes();
        backend::view_changes::altered();
        indexes::altered();
        backend::restores::follow_views();
    }
}

/// An argument of type `text`. It is taken as bytes, because the database may have another encoding.
fn text(argument: &[u8]) -> &str {
    str::from_utf8(argument).unwrap_or_else(|_| {
        refuse!(NOT_SUPPORTED, "Snapdex takes only text in UTF-8");
    })
}
