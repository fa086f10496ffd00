//! PostgreSQL's internals, behind safe functions.
//!
//! Three rules hold throughout this module, and the `SAFETY` comments assume them:
//!
//! - All of this runs on a process's first thread. pgrx checks that at each call into PostgreSQL.
//!   The exception is [`shared`], whose atomics any thread may use.
//! - An error in PostgreSQL becomes a panic, so no frame of Rust is jumped over. While that
//!   unwinds, destructors leave PostgreSQL's resources alone: the abort that follows frees them.
//! - A [`Table`], a [`Snapshot`] or anything borrowed from them lives no longer than the call from
//!   PostgreSQL in which it was made.
//!
//! What differs between versions of PostgreSQL is in [`version`] and nowhere else.

pub mod after_commit;
mod all_triggers;
mod client_output;
mod collation;
mod column_marks;
pub mod command_locks;
mod control_file;
mod database;
pub mod database_note;
pub mod database_worker;
mod dependencies;
mod dependency_locks;
mod dump_session;
mod foreseen_changes;
mod function_call;
mod future_changes;
pub mod heap_page;
mod hidden_casts;
mod hit_rows;
mod hooks;
mod indexes_table;
mod invalidation;
mod joint_locks;
pub mod keys_table;
mod lock;
mod lock_reserve;
mod logged_changes;
mod managed_tables;
mod meanings;
mod newer_constraints;
mod open_queries;
mod own_tables;
pub mod parallel;
mod partitions;
mod plan_notes;
mod planner;
mod planner_support;
mod policies;
pub mod postmaster_waker;
mod primary_key_check;
mod progress;
pub mod redefinition_notices;
pub mod replication;
mod replication_slot;
mod row_counts;
mod running_commands;
pub mod shared_memory;
mod snapshot;
mod snapshot_records;
mod sql_type;
pub mod started_queries;
pub mod surgery;
mod system_catalogue;
mod table;
mod table_file;
mod table_identity;
pub mod time_zones;
mod toast_index;
pub mod transaction;
mod trigger_fast_path;
pub mod triggers;
mod tuple;
pub mod unfinished_writers;
mod version;
pub mod views;
pub mod wal;
mod wal_files;
pub mod worker;

use std::ffi::{CStr, CString, c_char};

use pgrx::pg_sys;
pub use snapdex_relay::backend::{BackendProcess, BackendTransaction};
pub use snapdex_relay::table::{Attribute, MappedColumn};

pub use self::client_output::{NonBlockingOutput, end_session_in_doubt};
pub use self::collation::is_database_bytewise;
pub use self::column_marks::ColumnId;
pub use self::database::{Database, DatabaseId, ServerTable};
pub use self::dependencies::Dependency;
pub use self::dump_session::{
    end_dump, is_created_by_dump, is_just_created_by_dump, is_restoring_a_dump,
};
pub use self::function_call::{FunctionCall, body_argument, expect_right_to_call, rewritten_table};
pub use self::future_changes::{RunningTransactions, updaters};
pub use self::hit_rows::HitRows;
pub use self::hooks::{Hooks, TransactionEvent, install_hooks, is_preloading, reserve_settings};
pub use self::indexes_table::{IndexesRow, IndexesTable, relation_named};
pub use self::invalidation::{
    InvalidatedTables, has_altered_a_table, have_databases_changed, listen_for_invalidations,
};
pub use self::joint_locks::{lock_together, outwait_long_readers};
pub use self::lock::{Lock, without_keeping_locks};
pub use self::lock_reserve::try_reserve_locks;
pub use self::logged_changes::LoggedChange;
pub use self::partitions::{PartitionIdentity, Partitions};
pub use self::planner::install_planner_hook;
pub use self::planner_support::{PlannedHits, PlannedSearch, SupportRequest};
pub use self::primary_key_check::{
    KeyCollector, KeyHasher, PrimaryKeyCheck, ScannedKeys, is_only_row_with_key,
};
pub use self::progress::BuildProgress;
pub use self::replication_slot::ReplicationSlot;
pub use self::row_counts::ChangedRowCounts;
pub use self::running_commands::{
    command_depth, created_table, detached_tables, dropped_columns, dropped_table,
    former_mark_options, has_reparented_tables, is_altering_an_enum, is_altering_or_truncating,
    is_detaching, is_moving_rows, is_nested_in_alteration, is_reindexing, is_renaming,
    is_setting_a_schema, renamed_column,
};
pub use self::snapshot::{
    CommandId, ImportError, Snapshot, SnapshotGuard, current_backend, import_snapshot, is_running,
    processes,
};
use self::sql_type::{SqlType, StoredType};
pub use self::table::{HeapScan, LockMode, Table, TableId};
pub use self::table_file::TableFile;
pub use self::table_identity::{
    TableIdentity, TableStorage, has_own_catalogue_rows, is_source_of_identity, lock_definitions,
    try_lock_system_catalogues,
};
pub use self::trigger_fast_path::{ChangedRow, install_trigger_fast_path};
pub use self::tuple::{Tid, Tuple};

/// Whether an object is a member of the extension. A name in its schema proves nothing, because
/// the schema can be renamed, and any role that may create schemas can then make another.
fn is_in_extension(class: pg_sys::Oid, object: pg_sys::Oid) -> bool {
    // SAFETY: it only reads the catalogues.
    extension().is_some_and(|ours| unsafe { pg_sys::getExtensionOfObject(class, object) } == ours)
}

/// Whether the extension has been created in this database.
pub fn has_extension() -> bool {
    extension().is_some()
}

/// The extension's OID, if it has been created in this database.
fn extension() -> Option<pg_sys::Oid> {
    // SAFETY: it only reads the catalogues.
    let extension = unsafe { pg_sys::get_extension_oid(c"snapdex".as_ptr(), true) };
    (extension != pg_sys::Oid::INVALID).then_some(extension)
}

/// Text that came from SQL, and so has no NUL.
fn c_string(text: &str) -> CString {
    CString::new(text).expect("SQL's text has no NUL")
}

/// # Safety
/// `text` is null, or ends with a NUL.
unsafe fn string(text: *const c_char) -> Option<String> {
    // SAFETY: the caller guarantees this.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_string_lossy().into_owned())
}

/// The elements of a list of pointers.
///
/// # Safety
/// `list` is null, or a list of pointers to `T`.
unsafe fn elements<T>(list: *mut pg_sys::List) -> Vec<*mut T> {
    // SAFETY: the caller guarantees this; a list has `length` cells.
    unsafe {
        let Some(list) = list.as_ref() else { return Vec::new() };
        (0..list.length as usize).map(|at| (*list.elements.add(at)).ptr_value.cast()).collect()
    }
}
